// Storing every bus's voltage after each outage, against solving for it again when it is read.
//
//   stored_states STUDY

#include <fmt/core.h>

#include <chrono>
#include <map>
#include <numbers>

#include "grid/formats/study.hpp"
#include "solver/codec/boundary_code.hpp"
#include "solver_support/federation.hpp"
#include "store/compression.hpp"

namespace tieline::solver {
namespace {

constexpr std::size_t outages_between_samples = 30;

template <typename Work>
auto timed(double& total_ms, Work work) {
  const auto start = std::chrono::steady_clock::now();
  auto result = work();
  total_ms += std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start).count();
  return result;
}

/// As for an X-node, a step drives at most 3e-5 pu through the bus's lines, so that flows can be read from it.
BoundaryGrid grid_for_flows(const grid::Grid& grid, const AreaReport& base) {
  std::map<std::int64_t, double> admittances_pu;
  for (const grid::Branch& branch : grid.branches) {
    const double admittance_pu = 1 / std::max(std::hypot(branch.circuit.r_pu, branch.circuit.x_pu), 1e-7);
    admittances_pu[grid.buses[branch.from].number] += admittance_pu;
    admittances_pu[grid.buses[branch.to].number] += admittance_pu;
  }
  std::string exponents;
  for (const BusReport& bus : base.buses) {
    exponents += BoundaryGrid::exponent_for(admittances_pu[bus.bus], false);
  }
  return BoundaryGrid(exponents);
}

std::vector<double> changes(const AreaReport& base, const AreaReport& after) {
  std::vector<double> values;
  for (std::size_t bus = 0; bus < base.buses.size(); ++bus) {
    const bool lit = after.buses[bus].energised;
    values.push_back(lit ? (after.buses[bus].va_deg - base.buses[bus].va_deg) * std::numbers::pi / 180 : 0);
    values.push_back(lit ? after.buses[bus].vm_pu - base.buses[bus].vm_pu : 0);
  }
  values.push_back(0);
  return values;
}

struct Format {
  std::string name;
  BoundaryGrid grid;
  double bytes = 0;
  double write_ms = 0;
  double read_ms = 0;

  void add(const std::vector<double>& values) {
    const std::string stored = timed(write_ms, [&] { return store::compress(grid.pack(values)); });
    bytes += static_cast<double>(stored.size());
    timed(read_ms, [&] { return grid.unpack(store::decompress(stored).value()); });
  }
};

void compare(const grid::Study& study) {
  const auto solve = testing::Federation(study.grid, study.outages).solve();
  const AreaReport base = solve->report();
  constexpr char coarse_bits = 20;
  std::vector<Format> formats{{"stored, good for flows", grid_for_flows(study.grid, base)},
                              {"stored to 1e-6 pu", BoundaryGrid(std::string(base.buses.size(), coarse_bits))}};
  int count = 0;
  double rebuild_ms = 0;
  double report_ms = 0;
  for (std::size_t index = 0; index < study.outages.size(); index += outages_between_samples) {
    const std::string& id = study.outages[index].id;
    if (solve->outage(id).no_solution() == peer::REASON_NONE) {
      const std::vector<double> values = changes(base, timed(rebuild_ms, [&] { return solve->report(id); }));
      timed(report_ms, [&] { return solve->report(); });
      for (Format& format : formats) {
        format.add(values);
      }
      ++count;
    }
  }
  fmt::print("For one outage in all areas, the mean of {}:\n", count);
  fmt::print("  solved again: read in {:.1f} ms; a report of a known state takes {:.1f} ms\n", rebuild_ms / count,
             report_ms / count);
  for (const Format& format : formats) {
    fmt::print("  {}: {:.1f} kB, written in {:.2f} ms, decoded in {:.2f} ms\n", format.name, format.bytes / 1e3 / count,
               format.write_ms / count, format.read_ms / count);
  }
}

}  // namespace
}  // namespace tieline::solver

int main(int argc, char** argv) try {
  tieline::solver::compare(tieline::grid::read_study(argc > 1 ? argv[1] : ""));
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
