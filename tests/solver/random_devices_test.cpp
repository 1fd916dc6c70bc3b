// Unkind random networks, with islands and DC lines, get taps, shunts and schemes. Each is solved cut and uncut.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "solver_support/random_devices.hpp"

namespace tieline::solver::testing {
namespace {

double distance_pu(const AreaReport& one, const AreaReport& other) {
  std::map<std::int64_t, double> voltages;
  for (const BusReport& bus : one.buses) {
    voltages[bus.bus] = bus.vm_pu;
  }
  double most_pu = 0;
  for (const BusReport& bus : other.buses) {
    most_pu = std::max(most_pu, std::abs(voltages.at(bus.bus) - bus.vm_pu));
  }
  return most_pu;
}

void compare_cuts_from(int first_seed) {
  int compared = 0;
  std::vector<std::string> differing;
  for (int seed = first_seed; seed < first_seed + 20; ++seed) {
    SCOPED_TRACE(seed);
    RandomStudy study = random_study(seed);
    study.grid = with_random_devices(study, seed).grid;
    study.conditions.physics.settles = study.conditions.lanes = true;
    const auto cut = Federation(study.grid, study.outages, study.conditions).solve();
    for (grid::Bus& bus : study.grid.buses) {
      bus.area = 1;
    }
    const auto whole = Federation(study.grid, study.outages, study.conditions).solve();
    if (cut->base().refusal() != peer::REASON_NONE || whole->base().refusal() != peer::REASON_NONE) {
      continue;
    }
    for (const grid::Outage& outage : study.outages) {
      const peer::OutageResult& one = cut->settled(outage.id);
      const peer::OutageResult& other = whole->settled(outage.id);
      if (one.rounds() + other.rounds() == 0 && outage.further.empty()) {
        continue;
      }
      ++compared;
      const double apart_pu =
          one.no_solution() == 0 && other.no_solution() == 0 ? distance_pu(cut->report(one), whole->report(other)) : 0;
      if (one.no_solution() != other.no_solution() || one.connected() != other.connected() || apart_pu > 1e-4) {
        differing.push_back(fmt::format("{} {}: reasons {} and {} after {} and {} rounds, {:.0e} pu apart", seed,
                                        outage.id, +one.no_solution(), +other.no_solution(), one.rounds(),
                                        other.rounds(), apart_pu));
      }
    }
  }
  EXPECT_GT(compared, 300);
  // Where a value lies within the tolerance of the edge of a band, either step is right.
  EXPECT_LE(200 * differing.size(), compared) << ::testing::PrintToString(differing);
}

TEST(RandomDevices, TheCutMakesNoDifference) {
  compare_cuts_from(first_seed_with_features);
  // In one of these a scheme sheds so much that another island becomes the center's largest.
  compare_cuts_from(first_seed_with_features + 80);
}

}  // namespace
}  // namespace tieline::solver::testing
