// The settled stage, against rounds that this file takes by itself on base cases of the uncut network.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "grid/formats/named_text.hpp"
#include "grid/model/equipment.hpp"
#include "solver_support/federation.hpp"
#include "synth/synth.hpp"

namespace tieline::solver::testing {
namespace {

using grid::Field;
using grid::Table;
using grid::TableRow;

constexpr Physics settling{.settles = true};

/// Its shunts step as soon as they may, some taps step over their bands, and others shift the phase.
synth::Study study_of(int seed) {
  synth::Study study = synth::make_study({.areas = 5,
                                          .buses = 500,
                                          .ties = 24,
                                          .contingencies = 250,
                                          .seed = static_cast<std::uint64_t>(seed),
                                          .steps = true});
  const auto equipment = std::make_shared<grid::Equipment>(*study.grid.equipment);
  for (grid::Shunt& shunt : equipment->shunts) {
    shunt.low_pu = shunt.high_pu = study.grid.buses[shunt.bus].vm_pu;
  }
  for (grid::TapStep& step : equipment->tap_steps) {
    grid::TapChanger& tap = equipment->taps[step.tap];
    step.ratio += step.tap % 3 == 0 ? 3 * (step.ratio - 1) : 0;
    if (step.tap % 10 == 1) {
      step = {.tap = step.tap, .position = step.position, .shift_deg = 0.5 * step.position};
      tap = {.element = tap.element,
             .branch = tap.branch,
             .regulates = true,
             .controls = grid::TapControl::power,
             .low = -30,
             .high = 30};
    }
  }
  study.grid.equipment = equipment;
  return study;
}

grid::Grid uncut(grid::Grid grid) {
  for (grid::Bus& bus : grid.buses) {
    bus.area = 1;
  }
  return grid;
}

/// Of a synthetic study, whose devices start at 0, and whose taps stand at the bus that they watch.
class CentralRounds {
 public:
  explicit CentralRounds(const grid::Grid& whole) : grid_(uncut(whole)), federation_(grid_, {}) {
    for (int row = 0; const grid::TapChanger& tap : grid_.equipment->taps) {
      const bool raises = tap.regulated_bus == grid_.branches[tap.branch].from;
      devices_.push_back(
          {{Table::tap, row++}, tap.branch, tap.regulated_bus, tap.low, tap.high, raises ? 1 : -1, -8, 8});
    }
    for (int row = 0; const grid::Shunt& shunt : grid_.equipment->shunts) {
      devices_.push_back({{Table::shunt, row++}, -1, shunt.bus, shunt.low_pu, shunt.high_pu, 1, -2, 3});
    }
    const AreaReport base = federation_.solve_base()->report();
    for (Device& device : devices_) {
      const double value = device.value_in(base);
      const double clearance = device.bus < 0 ? std::max(0.02 * std::abs(value), 0.1) : 0.005;
      device.low = std::min(device.low, value - clearance);
      device.high = std::max(device.high, value + clearance);
    }
  }

  struct Result {
    AreaReport state;
    std::map<TableRow, int> positions;
    int rounds = 0;
    bool hunts = false;
    bool is_close_call = false;  ///< A value was within the solver's tolerance of the edge of a band.
  };

  [[nodiscard]] Result settle(const grid::Outage& outage) const {
    Result result;
    std::map<int, std::pair<const Device*, double>> last;
    for (std::set<int> hunting;; ++result.rounds) {
      result.state = solve(outage, result.positions);
      std::map<int, std::pair<const Device*, double>> steps;
      for (const auto& [watched, step] : last) {
        const auto& [device, before] = step;
        const double now = device->value_in(result.state);
        if (const double middle = std::midpoint(device->low, device->high); device->way(now) == -device->way(before)) {
          hunting.insert(watched);
          if (std::abs(before - middle) < std::abs(now - middle)) {
            steps[watched] = {device, now};
          }
        }
      }
      choose(outage, hunting, result, steps);
      for (const auto& [watched, step] : steps) {
        result.positions[step.first->row] += step.first->sense * step.first->way(step.second);
      }
      if (steps.empty()) {
        result.hunts = !hunting.empty();
        return result;
      }
      last = std::move(steps);
      std::erase_if(last, [&](const auto& step) { return hunting.contains(step.first); });
    }
  }

 private:
  struct Device {
    TableRow row;
    int branch;
    int bus;
    double low;
    double high;
    int sense;
    int least;
    int most;

    [[nodiscard]] int watched() const { return bus < 0 ? -1 - branch : bus; }
    [[nodiscard]] int way(double value) const { return (value < low ? 1 : 0) - (value > high ? 1 : 0); }
    [[nodiscard]] double value_in(const AreaReport& state) const {
      return bus < 0 ? state.branches[branch].from_mva.real() : state.buses[bus].vm_pu;
    }
  };

  void choose(const grid::Outage& outage, const std::set<int>& hunting, Result& result,
              std::map<int, std::pair<const Device*, double>>& steps) const {
    const auto position_of = [&](const Device& each) {
      return result.positions.contains(each.row) ? result.positions[each.row] : 0;
    };
    for (const Device& device : devices_) {
      const double value = device.value_in(result.state);
      if (std::ranges::count(outage.branches, device.branch) > 0 || hunting.contains(device.watched())) {
        continue;
      }
      result.is_close_call |=
          std::min(std::abs(value - device.low), std::abs(value - device.high)) < (device.bus < 0 ? 0.02 : 2e-5);
      const auto rank = [&](const Device& each) {
        return std::pair(each.row.table == Table::shunt, each.way(value) * each.sense * position_of(each));
      };
      const int next = position_of(device) + device.sense * device.way(value);
      if (device.way(value) != 0 && next >= device.least && next <= device.most &&
          (!steps.contains(device.watched()) || rank(device) < rank(*steps[device.watched()].first))) {
        steps[device.watched()] = {&device, value};
      }
    }
  }

  [[nodiscard]] AreaReport solve(const grid::Outage& outage, const std::map<TableRow, int>& positions) const {
    grid::Snapshot snapshot;
    for (const int unit : outage.generators) {
      snapshot.readings.push_back({Field::gen_status, unit, 0});
    }
    for (const int branch : outage.branches) {
      snapshot.readings.push_back({Field::branch_status, branch, 0});
    }
    for (const auto& [device, position] : positions) {
      snapshot.readings.push_back(
          {device.table == Table::tap ? Field::tap_position : Field::shunt_position, device.position, 1.0 * position});
    }
    return federation_.solve_base(snapshot)->report();
  }

  grid::Grid grid_;
  Federation federation_;
  std::vector<Device> devices_;
};

std::map<std::int64_t, double> voltages_of(const AreaReport& report) {
  std::map<std::int64_t, double> voltages;
  for (const BusReport& bus : report.buses) {
    voltages[bus.bus] = bus.vm_pu;
  }
  return voltages;
}

void expect_same_voltages(const AreaReport& expected, const AreaReport& found) {
  const auto voltages = voltages_of(found);
  for (const auto& [bus, vm_pu] : voltages_of(expected)) {
    ASSERT_NEAR(voltages.at(bus), vm_pu, 5e-5) << "bus " << bus;
  }
}

struct Moved {
  std::map<TableRow, int> positions;  ///< By the rows of the whole model.
  bool hunts = false;
  bool abroad = false;
};

Moved moved_by(const Solve& run, const peer::OutageResult& result) {
  Moved moved;
  for (const auto& [id, center] : run.centers()) {
    const grid::Equipment& own = *center.solver->model().grid.equipment;
    for (const MoveReport& row : report_outage(*center.solver, center.snapshot, center.record.results, result,
                                               center.states_after(OutageKey{result.key()}))
                                     .moved) {
      const auto [table, place] = row.device;
      moved.positions[{table, (table == Table::tap ? own.taps[place].element : own.shunts[place].element) - 1}] =
          row.position.value();
      moved.hunts |= row.is_hunting;
      moved.abroad |= raw(id) != result.center();
    }
  }
  return moved;
}

TEST(Settling, EveryOutageEndsWhereCentralRoundsEnd) {
  int moving = 0;
  int abroad = 0;
  int hunting = 0;
  int shifting = 0;
  for (const int seed : {1, 2, 3}) {
    const synth::Study study = study_of(seed);
    const auto equipment = study.grid.equipment;
    const CentralRounds central(study.grid);
    const auto run = Federation(study.grid, study.outages, {.physics = settling}).solve();
    for (const grid::Outage& outage : study.outages) {
      SCOPED_TRACE(std::to_string(seed) + " " + outage.id);
      if (run->outage(outage.id).islanding() || run->outage(outage.id).no_solution() != peer::REASON_NONE) {
        continue;
      }
      if (run->settled(outage.id).rounds() > 0) {
        EXPECT_TRUE(moved_by(*run, run->outage(outage.id)).positions.empty());
      }
      const CentralRounds::Result expected = central.settle(outage);
      if (expected.is_close_call) {
        continue;
      }
      const peer::OutageResult& result = run->settled(outage.id);
      ASSERT_EQ(result.no_solution(), peer::REASON_NONE);
      EXPECT_EQ(result.rounds(), expected.rounds);
      if (const Moved moved = expected.rounds > 0 ? moved_by(*run, result) : Moved(); expected.rounds > 0) {
        EXPECT_EQ(moved.positions, expected.positions);
        EXPECT_EQ(moved.hunts, expected.hunts);
        expect_same_voltages(expected.state, run->report(result));
        ++moving;
        abroad += moved.abroad ? 1 : 0;
        hunting += moved.hunts ? 1 : 0;
        shifting += static_cast<int>(std::ranges::count_if(moved.positions, [&](const auto& each) {
          return each.first.table == Table::tap && equipment->taps[each.first.position].regulated_bus < 0;
        }));
      }
    }
  }
  EXPECT_GT(moving, 50);
  EXPECT_GT(abroad, 5);
  EXPECT_GT(hunting, 0);
  EXPECT_GT(shifting, 0);
}

/// Both owners of a tie list it.
std::set<std::pair<int, std::int64_t>> violated_in(const AreaReport& report) {
  std::set<std::pair<int, std::int64_t>> elements;
  for (const ViolationReport& each : report.violations) {
    elements.emplace(each.standing ? -1 : each.kind, each.element);
  }
  return elements;
}

void expect_same_settling(const synth::Study& study, const Solve& expected, const Solve& found) {
  const CentralRounds central(study.grid);
  for (const grid::Outage& outage : study.outages) {
    SCOPED_TRACE(outage.id);
    const peer::OutageResult& result = expected.settled(outage.id);
    if (result.rounds() + found.settled(outage.id).rounds() > 0 && central.settle(outage).is_close_call) {
      continue;
    }
    ASSERT_EQ(found.settled(outage.id).no_solution(), result.no_solution());
    EXPECT_EQ(found.settled(outage.id).rounds(), result.rounds());
    if (result.rounds() > 0 && result.no_solution() == peer::REASON_NONE) {
      const AreaReport one = expected.report(result);
      const AreaReport other = found.report(found.settled(outage.id));
      expect_same_voltages(one, other);
      EXPECT_EQ(violated_in(one), violated_in(other));
    }
  }
}

TEST(Settling, DoesNotDependOnTheCut) {
  const synth::Study study = study_of(4);
  expect_same_settling(study, *Federation(uncut(study.grid), study.outages, {.physics = settling}).solve(),
                       *Federation(study.grid, study.outages, {.physics = settling}).solve());
}

// Each round but the last has a solution, and adds one small step. So the last holds for nearly all of its moves.
TEST(Settling, ATapThatRunsAwayCollapsesOnlyNearItsLastStep) {
  std::string model = R"(tieline model,1
base_mva,100
[bus]
name,base_kv,area,reference
Hill,220,1,1
Vale,220,2,
Town,110,2,
[branch]
name,from_bus,to_bus,r_pu,x_pu
North,Hill,Vale,0,0.2
South,Hill,Vale,0,0.2
T1,Vale,Town,0,0.001
[gen]
name,bus,pg_mw,pmax_mw,vg_pu,qmin_mvar,qmax_mvar
Dam,Hill,270,900,1,-900,900
[load]
name,bus,p_mw,q_mvar,p_impedance
Works,Town,270,0,0.3
[tap]
name,branch,position,regulates,regulated_bus,low,high
Changer,T1,0,1,Town,0.95,1.05
[tap_step]
tap,position,ratio
)";
  for (int position = 0; position < 30; ++position) {
    model += fmt::format("Changer,{},{}\n", position, 1 - 0.01 * position);
  }
  const grid::Grid grid = grid::read_named_text(model + "[end]\n", "case.csv", {});
  const std::vector<grid::Outage> outages{{.id = "lost", .branches = {0}}};
  for (const grid::Grid& each : {grid, uncut(grid)}) {
    const auto run = Federation(each, outages, {.physics = settling}).solve();
    EXPECT_EQ(run->outage("lost").no_solution(), peer::REASON_NONE);
    EXPECT_EQ(run->settled("lost").no_solution(), peer::REASON_COLLAPSE);
    EXPECT_GT(run->settled("lost").rounds(), 10);
    EXPECT_GT(run->settled("lost").margin(), 0.95);
  }
}

TEST(Settling, LeavesTheInstantStageAsItIs) {
  const synth::Study study = study_of(4);
  const auto plain = Federation(study.grid, study.outages).solve();
  const auto run = Federation(study.grid, study.outages, {.physics = settling}).solve();
  for (const grid::Outage& outage : study.outages) {
    if (run->settled(outage.id).rounds() > 0) {
      EXPECT_EQ(plain->settled(outage.id).rounds(), 0);
      expect_same_voltages(plain->report(outage.id), run->report(outage.id));
      EXPECT_EQ(plain->report(outage.id).violations.size(), run->report(outage.id).violations.size());
    }
  }
}

TEST(Settling, AnyReplicaCanAnswerAnyRound) {
  const synth::Study study = study_of(5);
  int caught_up = 0;
  const Tap tap = [&](CenterId, const peer::Question& question, const peer::Answer&) {
    caught_up += question.settling().history().empty() ? 0 : 1;
  };
  expect_same_settling(
      study, *Federation(study.grid, study.outages, {.physics = settling}).solve(),
      *Federation(study.grid, study.outages, {.physics = settling, .replicas = 3, .tap = &tap}).solve());
  EXPECT_GT(caught_up, 0);
}

TEST(Settling, ARoundThatAnAreaCannotRestoreIsNeverPublished) {
  const synth::Study study = study_of(5);
  const auto expected = Federation(study.grid, study.outages, {.physics = settling}).solve();
  for (const int spoilt : {1, 1000}) {
    std::set<std::uint64_t> keys;
    const Tamper tamper = [&](google::protobuf::Message& message) {
      if (auto* question = dynamic_cast<peer::Question*>(&message); question != nullptr && question->has_settling()) {
        for (peer::Round& round : *question->mutable_settling()->mutable_rounds()) {
          if (std::ssize(keys) < spoilt || keys.contains(round.key())) {
            keys.insert(round.key());
            round.set_earlier_answer(0);
          }
        }
      }
    };
    const auto run = Federation(study.grid, study.outages, {.physics = settling, .tamper = &tamper}).solve();
    ASSERT_FALSE(keys.empty());
    if (spoilt == 1) {
      expect_same_settling(study, *expected, *run);
      continue;
    }
    for (const grid::Outage& outage : study.outages) {
      if (const auto& result = expected->settled(outage.id);
          result.rounds() > 0 && moved_by(*expected, result).abroad) {
        EXPECT_EQ(run->settled(outage.id).no_solution(), peer::REASON_UNDETERMINED) << outage.id;
      }
    }
  }
}

TEST(Settling, TheGeneralPathTakesTheSameRounds) {
  synth::Study study = study_of(6);
  // Stepping transformers are then overloaded, which each path judges by itself.
  for (const grid::TapChanger& tap : study.grid.equipment->taps) {
    study.grid.branches[tap.branch].circuit.ratings = {1.05 * study.flows_mva[tap.branch]};
  }
  int in_rounds = 0;
  const Tamper tamper = [&](google::protobuf::Message& message) {
    if (const auto* question = dynamic_cast<peer::Question*>(&message)) {
      in_rounds = question->settling().rounds().empty() ? 0 : question->batch().keys_size();
    }
    if (auto* answer = dynamic_cast<peer::Answer*>(&message);
        answer != nullptr && answer->has_batch() && answer->batch().failed().empty()) {
      for (int place = 0; place < in_rounds; ++place) {
        answer->mutable_batch()->add_failed(place);
      }
    }
  };
  int on_paths = 0;
  const Tap tap = [&](CenterId, const peer::Question& question, const peer::Answer&) {
    on_paths += question.ShortDebugString().find(" round: ") == std::string::npos ? 0 : 1;
  };
  expect_same_settling(
      study, *Federation(study.grid, study.outages, {.physics = settling}).solve(),
      *Federation(study.grid, study.outages, {.physics = settling, .tap = &tap, .tamper = &tamper}).solve());
  EXPECT_GT(on_paths, 0);
}

}  // namespace
}  // namespace tieline::solver::testing
