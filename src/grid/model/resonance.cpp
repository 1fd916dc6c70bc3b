#include "grid/model/resonance.hpp"

#include <bit>
#include <numbers>
#include <random>

#include <fmt/format.h>

#include <Eigen/SparseCholesky>
#include <Eigen/SparseLU>
#include <optional>

#include "base/check.hpp"
#include "grid/model/fields.hpp"

namespace tieline::grid {
namespace {

using Complex = std::complex<double>;
using Ties = LoopIteration::Ties;

constexpr double common_base_mva = 100;
/// Of the sum of the sizes of a loop's impedances. The tightest loops of public cases have 0.22.
constexpr double least_net_impedance = 0.05;
/// The start has at least this much of any loop's current, which is about 1 in each of its capacitors.
constexpr double least_start = 1e-3;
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
  double phase = 0;  ///< Of its first current.
};

/// Several times as fast as std::abs, which guards against overflow.
double size_of(Complex value) {
  return std::sqrt(std::norm(value));
}

/// Peers see these phases, so they follow from the whole of the private network, and tell no row's place. `tag` keeps
/// the first currents of two areas that mirror each other from cancelling.
void draw_phases(std::span<Link> links, std::uint32_t tag) {
  std::vector<std::uint64_t> words{tag};
  for (const Link& link : links) {
    const auto bits = std::bit_cast<std::uint64_t>(link.impedance.imag());
    words.insert(words.end(),
                 {std::uint64_t(link.from), std::uint64_t(link.to), std::uint64_t(link.element), bits >> 32});
  }
  std::seed_seq seed(words.begin(), words.end());
  std::mt19937 random(seed);
  for (Link& link : links) {
    link.phase = 2 * std::numbers::pi * std::ldexp(random(), -32);
  }
}

/// The X-nodes follow the buses.
std::vector<Link> links_of(const Grid& grid, Ties ties) {
  std::vector<Link> links;
  const auto add = [&](int from, int to, const Circuit& circuit, double part, std::int32_t element) {
    const auto is_there = [&](int bus) {
      return bus >= std::ssize(grid.buses) || grid.buses[bus].type != BusType::isolated;
    };
    const Complex impedance = part * common_base_mva / grid.base_mva * Complex(circuit.r_pu, circuit.x_pu);
    const double size = size_of(impedance);
    if (circuit.in_service && from != to && is_there(from) && is_there(to) && std::isfinite(size)) {
      links.push_back({from, to, size < least_impedance_pu ? least_impedance_pu : impedance, element});
    }
  };
  for (const Branch& branch : grid.branches) {
    add(branch.from, branch.to, branch.circuit, 1, branch.element);
  }
  int x_node = static_cast<int>(grid.buses.size());
  for (const HalfTie& tie : std::span(grid.ties).first(ties == Ties::open ? 0 : grid.ties.size())) {
    add(tie.bus, ties == Ties::held ? x_node++ : x_node, tie.circuit, tie.own_half ? 1 : 0.5, tie.element);
  }
  return links;
}

Eigen::SparseMatrix<Complex> admittances_of(std::span<const Link> links, int node_count) {
  std::vector<Eigen::Triplet<Complex>> entries;
  std::vector<double> largest(node_count);
  for (const auto& [from, to, impedance, element, phase] : links) {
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

bool is_negative(const Link& link) {
  return link.impedance.real() < 0;
}

/// The loops' matrix of real impedances is positive definite just if the nodes' has as many negative eigenvalues as
/// there are negative ones.
bool has_positive_loops(std::span<const Link> links, int node_count) {
  const Eigen::SimplicialLDLT<Eigen::SparseMatrix<double>> factors(admittances_of(links, node_count).real());
  return factors.info() == Eigen::Success &&
         (factors.vectorD().array() < 0).count() == std::ranges::count_if(links, is_negative);
}

/// With a short circuit among all nodes that lie further from every negative link. That only lowers the loops'
/// impedances, so what passes here passes whole, and this is a small part of the work.
bool has_positive_loops_within(int hops, std::vector<Link> links, int node_count) {
  std::vector<int> places(node_count);
  int count = 1;
  for (int hop = 0; hop <= hops; ++hop) {
    const auto is_near = [&, known = count](int node) { return places[node] > 0 && places[node] < known; };
    for (const Link& link : links) {
      if (is_negative(link) || is_near(link.from) || is_near(link.to)) {
        for (const int end : {link.from, link.to}) {
          places[end] = places[end] > 0 ? places[end] : count++;
        }
      }
    }
  }
  for (Link& link : links) {
    link.from = places[link.from];
    link.to = places[link.to];
  }
  std::erase_if(links, [](const Link& link) { return link.from == link.to; });
  return has_positive_loops(links, count);
}

}  // namespace

// With positive loops of these weights, the sum of z|I|² has the least net impedance in one direction, for any current.
bool may_resonate(const Grid& grid) {
  const auto is_capacitor = [](const auto& each) { return each.circuit.in_service && each.circuit.x_pu < 0; };
  if (std::ranges::none_of(grid.branches, is_capacitor) && std::ranges::none_of(grid.ties, is_capacitor)) {
    return false;
  }
  const Complex direction = std::polar(1.0, 1.4);  // Short of a right angle, so that a resistance weighs something.
  std::vector<Link> links = links_of(grid, Ties::joined);
  for (Link& link : links) {
    link.impedance = (link.impedance * std::conj(direction)).real() - least_net_impedance * size_of(link.impedance);
  }
  const int node_count = static_cast<int>(grid.buses.size()) + 1;
  return !has_positive_loops_within(1, links, node_count) && !has_positive_loops(links, node_count);
}

struct LoopIteration::Circuitry {
  std::vector<Link> links;
  int free = 0;
  int held = 0;
  Eigen::SparseMatrix<Complex> admittances;
  Eigen::SparseLU<Eigen::SparseMatrix<Complex>> factors;  ///< Of the free nodes.

  [[nodiscard]] Eigen::VectorXcd voltages(const Eigen::VectorXcd& injections, const Eigen::VectorXcd& at_held) const {
    Eigen::VectorXcd all = Eigen::VectorXcd::Zero(free + held);
    all.tail(held) = at_held;
    if (factors.info() == Eigen::Success) {
      all.head(free) = factors.solve((injections - admittances * all).head(free).eval()).eval();
    }
    return all;
  }

  /// Turns each current into that of its EMF on a short circuit, and sums them at the nodes.
  Eigen::VectorXcd excite(Eigen::VectorXcd& currents) const {
    Eigen::VectorXcd injections = Eigen::VectorXcd::Zero(free + held);
    for (int index = 0; const Link& link : links) {
      currents[index] *= std::abs(link.impedance) / link.impedance;
      injections[link.from] += currents[index];
      injections[link.to] -= currents[index++];
    }
    return injections;
  }
};

LoopIteration::LoopIteration(const Grid& grid, Ties ties) {
  const auto made = std::make_shared<Circuitry>();
  made->links = links_of(grid, ties);
  draw_phases(made->links, grid.ties.empty() ? 0 : raw(grid.ties.front().peer));
  made->free = static_cast<int>(grid.buses.size()) + (ties == Ties::joined ? 1 : 0);
  made->held = ties == Ties::held ? static_cast<int>(grid.ties.size()) : 0;
  made->admittances = admittances_of(made->links, made->free + made->held);
  made->factors.compute(made->admittances.topLeftCorner(made->free, made->free));
  circuitry_ = made;
}

LoopIteration::Phasors LoopIteration::reduced_admittances() const {
  const auto& [links, free, held, admittances, factors] = *circuitry_;
  Phasors reduced;
  for (int column = 0; column < held; ++column) {
    const Eigen::VectorXcd drawn =
        admittances * circuitry_->voltages(Eigen::VectorXcd::Zero(free + held), Eigen::VectorXcd::Unit(held, column));
    reduced.insert(reduced.end(), drawn.begin() + free, drawn.end());
  }
  return reduced;
}

LoopIteration::Progress LoopIteration::after(int steps, std::span<const Complex> voltages) const {
  const auto& [links, free, held, admittances, factors] = *circuitry_;
  Eigen::VectorXcd currents(links.size());
  Eigen::VectorXd sizes(links.size());
  for (int index = 0; const Link& link : links) {
    sizes[index] = std::abs(link.impedance);
    currents[index] = link.impedance.imag() < 0 ? std::polar<double>(1 / std::sqrt(sizes[index]), link.phase) : 0;
    ++index;
  }
  const auto size_of = [&sizes](const Eigen::VectorXcd& each) { return std::sqrt(sizes.dot(each.cwiseAbs2())); };
  double before = 0;
  for (int step = 0; step < steps; ++step) {
    before = size_of(currents);
    const Eigen::VectorXcd at =
        circuitry_->voltages(circuitry_->excite(currents), Eigen::VectorXcd::Map(voltages.data() + step * held, held));
    for (int index = 0; const Link& link : links) {
      currents[index++] -= (at[link.from] - at[link.to]) / link.impedance;
    }
  }
  const double size = size_of(currents);
  Progress progress{.has_faded = steps > 0 && size * std::pow(least_net_impedance, steps) < least_start};
  const bool resonates = !progress.has_faded && size * least_net_impedance > before;
  for (int index = 0; resonates && index < std::ssize(links); ++index) {
    if (sizes[index] * std::norm(currents[index] / size) > named_share) {
      progress.loop.push_back(links[index].element);
    }
  }
  progress.resonates = resonates;
  Eigen::VectorXcd injections = circuitry_->excite(currents);
  injections -= (admittances * circuitry_->voltages(injections, Eigen::VectorXcd::Zero(held))).eval();
  progress.injections.assign(injections.begin() + free, injections.end());
  return progress;
}

struct JoinedAreas::System {
  std::vector<Eigen::Triplet<Complex>> entries;
  LoopIteration::Phasors injections;
  std::optional<Eigen::SparseLU<Eigen::SparseMatrix<Complex>>> factors;
};

JoinedAreas::JoinedAreas() : system_(std::make_shared<System>()) {}

void JoinedAreas::add_admittances(std::span<const int> x_nodes, const LoopIteration::Phasors& reduced) {
  auto entry = reduced.begin();
  for (const int column : x_nodes) {
    system_->injections.resize(std::max<std::size_t>(system_->injections.size(), column + 1));
    for (const int row : x_nodes) {
      system_->entries.emplace_back(row, column, *entry++);
    }
  }
}

void JoinedAreas::inject(std::span<const int> x_nodes, const LoopIteration::Phasors& injections) {
  for (std::size_t half = 0; half < x_nodes.size(); ++half) {
    system_->injections[x_nodes[half]] += injections[half];
  }
}

LoopIteration::Phasors JoinedAreas::solve() {
  auto& [entries, injections, factors] = *system_;
  const auto count = std::ssize(injections);
  if (!factors && count > 0) {
    Eigen::SparseMatrix<Complex> matrix(count, count);
    matrix.setFromTriplets(entries.begin(), entries.end());
    factors.emplace(matrix);
  }
  LoopIteration::Phasors voltages(count);
  if (factors && factors->info() == Eigen::Success) {
    Eigen::VectorXcd::Map(voltages.data(), count) =
        factors->solve(Eigen::VectorXcd::Map(injections.data(), count).eval()).eval();
  }
  std::ranges::fill(injections, 0);
  return voltages;
}

std::vector<std::int32_t> resonant_loop(const Grid& grid) {
  if (!may_resonate(grid)) {
    return {};
  }
  const auto with = [&](Ties ties) { return LoopIteration(grid, ties).after(LoopIteration::most_steps, {}); };
  const LoopIteration::Progress alone = with(Ties::open);
  return alone.resonates && (grid.ties.empty() || with(Ties::joined).resonates) ? alone.loop
                                                                                : std::vector<std::int32_t>();
}

void refuse_resonant_loops(const Grid& grid, std::string_view name) {
  if (const std::vector<std::int32_t> loop = resonant_loop(grid); !loop.empty()) {
    throw InputError(fmt::format(
        "{}: the reactances of branches {} cancel round a loop, to under {:.0f}%, so the network has no one "
        "solution; check the negative ones, or take one out of service",
        name, fmt::join(loop, ", "), 100 * least_net_impedance));
  }
}

void refuse_resonant_loops(const Grid& model, const Snapshot& snapshot, std::string_view name) {
  const auto is_of_an_injection = [](const Reading& reading) {
    const Table table = info(reading.field).table;
    return table == Table::bus || table == Table::gen || table == Table::load || is_measurement(reading.field);
  };
  if (std::ranges::any_of(model.branches, [](const Branch& branch) { return branch.circuit.x_pu < 0; }) &&
      !std::ranges::all_of(snapshot.readings, is_of_an_injection)) {
    refuse_resonant_loops(with_snapshot(model, snapshot), name);
  }
}

}  // namespace tieline::grid
