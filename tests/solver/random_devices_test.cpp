// Unkind random networks, with islands and DC lines, get taps, shunts and schemes. Each is solved cut and uncut.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "solver/controls/devices.hpp"
#include "solver/islands/settled_area.hpp"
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

class CutAndWhole {
 public:
  explicit CutAndWhole(RandomStudy study) : study_(std::move(study)) {
    grid::Grid grid = study_.grid;
    cut_ = Federation(grid, study_.outages, study_.conditions).solve();
    for (grid::Bus& bus : grid.buses) {
      bus.area = 1;
    }
    whole_ = Federation(grid, study_.outages, study_.conditions).solve();
  }

  [[nodiscard]] bool is_refused() const {
    EXPECT_EQ(cut_->base().refusal() == peer::REASON_NONE, whole_->base().refusal() == peer::REASON_NONE);
    return cut_->base().refusal() != peer::REASON_NONE || whole_->base().refusal() != peer::REASON_NONE;
  }

  [[nodiscard]] bool moves_a_device(const grid::Outage& outage) const {
    return cut_->settled(outage.id).rounds() + whole_->settled(outage.id).rounds() > 0 || !outage.further.empty();
  }

  [[nodiscard]] bool is_undetermined_in_either(const grid::Outage& outage) const {
    return cut_->settled(outage.id).no_solution() == peer::REASON_UNDETERMINED ||
           whole_->settled(outage.id).no_solution() == peer::REASON_UNDETERMINED;
  }

  /// Of the settled stages. Empty if they agree.
  [[nodiscard]] std::string difference(const grid::Outage& outage) const {
    const peer::OutageResult& one = cut_->settled(outage.id);
    const peer::OutageResult& other = whole_->settled(outage.id);
    const double apart_pu =
        one.no_solution() == 0 && other.no_solution() == 0 ? distance_pu(cut_->report(one), whole_->report(other)) : 0;
    return one.no_solution() == other.no_solution() && one.connected() == other.connected() && apart_pu <= 1e-4
               ? ""
               : fmt::format("{}: reasons {} and {} after {} and {} rounds, {:.0e} pu apart", outage.id,
                             +one.no_solution(), +other.no_solution(), one.rounds(), other.rounds(), apart_pu);
  }

  /// Each edge in force moves out by the accuracy of a state, so only a value that lay so near one steps otherwise.
  [[nodiscard]] CutAndWhole with_edges_moved() const {
    constexpr double accuracy_pu = 1e-4;
    const auto equipment = std::make_shared<grid::Equipment>(*study_.grid.equipment);
    const auto widen = [&](grid::TableRow device, double& low, double& high) {
      if (const Watch* watch = watch_of(device)) {
        const double scale = watch->gauge ? study_.grid.base_mva : 1;
        low = (watch->band.low - accuracy_pu) * scale;
        high = (watch->band.high + accuracy_pu) * scale;
      }
    };
    for (int row = 0; grid::TapChanger & tap : equipment->taps) {
      widen({grid::Table::tap, row++}, tap.low, tap.high);
    }
    for (int row = 0; grid::Shunt & shunt : equipment->shunts) {
      widen({grid::Table::shunt, row++}, shunt.low_pu, shunt.high_pu);
    }
    for (int row = 0; grid::Scheme & scheme : equipment->schemes) {
      widen({grid::Table::scheme, row++}, scheme.low, scheme.high);
    }
    RandomStudy study = study_;
    study.grid.equipment = equipment;
    return CutAndWhole(std::move(study));
  }

 private:
  [[nodiscard]] const Watch* watch_of(grid::TableRow device) const {
    const auto& area = dynamic_cast<const SettledArea&>(*whole_->centers().begin()->second.bases.front());
    for (const SettledArea::OwnIsland& island : area.islands()) {
      const auto devices = island.base ? island.base->area()->base()->devices : nullptr;
      if (const Watch* watch = devices ? devices->watch_of(device) : nullptr) {
        return watch;
      }
    }
    return nullptr;
  }

  RandomStudy study_;
  std::unique_ptr<Solve> cut_;
  std::unique_ptr<Solve> whole_;
};

void compare_cuts_from(int first_seed) {
  int compared = 0;
  std::vector<std::string> differing;
  for (int seed = first_seed; seed < first_seed + 20; ++seed) {
    SCOPED_TRACE(seed);
    RandomStudy study = random_study(seed);
    study.grid = with_random_devices(study, seed).grid;
    study.conditions.physics.settles = study.conditions.lanes = true;
    const CutAndWhole runs(study);
    if (runs.is_refused()) {
      continue;
    }
    for (const grid::Outage& outage : study.outages) {
      if (!runs.moves_a_device(outage)) {
        continue;
      }
      ++compared;
      if (const std::string difference = runs.difference(outage); !difference.empty()) {
        differing.push_back(fmt::format("{} {}", seed, difference));
        EXPECT_FALSE(runs.is_undetermined_in_either(outage)) << difference;
        EXPECT_EQ(runs.with_edges_moved().difference(outage), "") << "no band's edge explains " << difference;
      }
    }
  }
  EXPECT_GT(compared, 300);
  EXPECT_LE(200 * differing.size(), compared) << ::testing::PrintToString(differing);
}

TEST(RandomDevices, TheCutMakesNoDifference) {
  compare_cuts_from(first_seed_with_features);
  // In one of these a scheme sheds so much that another island becomes the center's largest.
  compare_cuts_from(first_seed_with_features + 80);
  // In one of these a scheme cuts off most of its center's load, after other centers' outages.
  compare_cuts_from(first_seed_with_features + 500);
}

}  // namespace
}  // namespace tieline::solver::testing
