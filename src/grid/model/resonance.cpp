#include "grid/model/resonance.hpp"

#include <fmt/format.h>

#include <Eigen/SparseLU>
#include <complex>
#include <span>

#include "base/check.hpp"

namespace tieline::grid {
namespace {

using Complex = std::complex<double>;

/// Of the sum of the sizes of a loop's impedances. The tightest loops of public cases have 0.22.
constexpr double least_net_impedance = 0.05;
constexpr int iterations = 12;
constexpr double least_impedance_pu = 1e-9;
/// From each bus to ground, so that no island floats: this part of its largest admittance.
constexpr double leak = 1e-11;
/// A branch is named if it has this part of the loop's reactive power.
constexpr double named_share = 0.02;

struct Link {
  int from = 0;
  int to = 0;
  Complex impedance;
  std::int32_t element = 0;
};

/// The last node stands for all X-nodes.
std::vector<Link> links_of(const Grid& grid, bool joins_ties) {
  std::vector<Link> links;
  const auto add = [&](int from, int to, const Circuit& circuit, double part, std::int32_t element) {
    const auto is_there = [&](int bus) {
      return bus == std::ssize(grid.buses) || grid.buses[bus].type != BusType::isolated;
    };
    const Complex impedance = part * Complex(circuit.r_pu, circuit.x_pu);
    if (circuit.in_service && from != to && is_there(from) && is_there(to) && std::isfinite(std::abs(impedance))) {
      links.push_back({from, to, std::abs(impedance) < least_impedance_pu ? least_impedance_pu : impedance, element});
    }
  };
  for (const Branch& branch : grid.branches) {
    add(branch.from, branch.to, branch.circuit, 1, branch.element);
  }
  for (const HalfTie& tie : std::span(grid.ties).first(joins_ties ? grid.ties.size() : 0)) {
    add(tie.bus, static_cast<int>(grid.buses.size()), tie.circuit, tie.own_half ? 1 : 0.5, tie.element);
  }
  return links;
}

Eigen::SparseMatrix<Complex> admittances_of(std::span<const Link> links, int node_count) {
  std::vector<Eigen::Triplet<Complex>> entries;
  std::vector<double> largest(node_count);
  for (const auto& [from, to, impedance, element] : links) {
    const Complex admittance = 1.0 / impedance;
    for (const auto& [near, far] : {std::pair(from, to), {to, from}}) {
      entries.insert(entries.end(), {{near, near, admittance}, {near, far, -admittance}});
      largest[near] = std::max(largest[near], std::abs(admittance));
    }
  }
  for (int node = 0; node < node_count; ++node) {
    entries.emplace_back(node, node, largest[node] > 0 ? leak * largest[node] : 1);
  }
  Eigen::SparseMatrix<Complex> matrix(node_count, node_count);
  matrix.setFromTriplets(entries.begin(), entries.end());
  return matrix;
}

/// Each branch gets an EMF of its current times the size of its impedance, again and again. The currents that this
/// drives grow fastest round the loop that cancels most, by the inverse of its net impedance.
std::vector<std::int32_t> resonant_loop(std::span<const Link> links, int node_count) {
  const Eigen::SparseLU<Eigen::SparseMatrix<Complex>> factors(admittances_of(links, node_count));
  if (factors.info() != Eigen::Success) {
    return {};
  }
  Eigen::VectorXcd currents(links.size());
  Eigen::VectorXd sizes(links.size());
  for (int index = 0; index < std::ssize(links); ++index) {
    sizes[index] = std::abs(links[index].impedance);
    currents[index] = links[index].impedance.imag() < 0 ? std::polar<double>(1 / std::sqrt(sizes[index]), index) : 0;
  }
  double growth = 0;
  for (int iteration = 0; iteration < iterations; ++iteration) {
    Eigen::VectorXcd injections = Eigen::VectorXcd::Zero(node_count);
    for (int index = 0; const Link& link : links) {
      currents[index] *= sizes[index] / link.impedance;
      injections[link.from] += currents[index];
      injections[link.to] -= currents[index++];
    }
    const Eigen::VectorXcd voltages = factors.solve(injections);
    for (int index = 0; const Link& link : links) {
      currents[index++] -= (voltages[link.from] - voltages[link.to]) / link.impedance;
    }
    growth = std::sqrt(sizes.dot(currents.cwiseAbs2()));
    if (!(growth > 1e-3)) {
      return {};  // No capacitor lies in a loop.
    }
    currents /= growth;
  }
  std::vector<std::int32_t> elements;
  for (int index = 0; growth * least_net_impedance > 1 && index < std::ssize(links); ++index) {
    if (sizes[index] * std::norm(currents[index]) > named_share) {
      elements.push_back(links[index].element);
    }
  }
  return elements;
}

}  // namespace

void refuse_resonant_loops(const Grid& grid, std::string_view name) {
  if (std::ranges::none_of(grid.branches, [](const Branch& branch) { return branch.circuit.x_pu < 0; })) {
    return;
  }
  const int node_count = static_cast<int>(grid.buses.size()) + 1;
  const std::vector<std::int32_t> loop = resonant_loop(links_of(grid, false), node_count);
  if (!loop.empty() && (grid.ties.empty() || !resonant_loop(links_of(grid, true), node_count).empty())) {
    throw InputError(fmt::format(
        "{}: the reactances of branches {} cancel round a loop, to under {:.0f}%, so the network has no one "
        "solution; check the negative ones, or take one out of service",
        name, fmt::join(loop, ", "), 100 * least_net_impedance));
  }
}

}  // namespace tieline::grid
