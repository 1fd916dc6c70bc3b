// Which areas a hard outage asks about the points of its curve.

#include <gmock/gmock.h>

#include "grid/split/split.hpp"
#include "solver/side_by_side.hpp"
#include "solver/small_grids.hpp"
#include "solver_support/audit.hpp"
#include "synth/synth.hpp"

namespace tieline::solver::testing {
namespace {

struct Asked {
  int on_the_way = 0;  ///< Questions that conclude nothing.
  std::map<std::string, std::pair<peer::Reason, bool>> verdicts;
};

void tell_of_opposed_plants(peer::Answer& answer) {
  if (answer.has_several()) {
    std::ranges::for_each(*answer.mutable_several()->mutable_each(), tell_of_opposed_plants);
  } else if (answer.has_path()) {
    answer.mutable_path()->set_has_opposed_plants(true);
  }
}

/// If `are_some_opposed`, about half of the areas say that they are frail, and answers tell of opposed plants.
Asked ask(bool are_all_frail, bool are_some_opposed = false) {
  synth::Options options;
  options.areas = 12;
  options.buses = 3000;
  options.ties = 120;
  options.contingencies = 30;
  options.collapse_share = 0.2;
  const synth::Study study = synth::make_study(options);
  Asked asked;
  const Tap tap = [&](CenterId, peer::Question question, const peer::Answer&) {
    for_each_question(question, [&](peer::Question& each) {
      asked.on_the_way += each.path().outage() != 0 && !each.path().concludes() ? 1 : 0;
    });
  };
  const Tamper tamper = [&](google::protobuf::Message& message) {
    if (auto* equivalent = dynamic_cast<peer::Equivalent*>(&message); equivalent != nullptr) {
      if (are_all_frail || (are_some_opposed && equivalent->outline().halves_size() % 2 == 0)) {
        equivalent->set_is_frail(true);
      }
    }
    if (auto* answer = dynamic_cast<peer::Answer*>(&message); answer != nullptr && are_some_opposed) {
      tell_of_opposed_plants(*answer);
    }
  };
  const auto run = Federation(study.grid, study.outages, {.lanes = false, .tap = &tap, .tamper = &tamper}).solve();
  if (!are_all_frail) {
    EXPECT_THAT(audit(*run, study.grid, study.outages, {}).faults, ::testing::IsEmpty());
  }
  for (const grid::Outage& outage : study.outages) {
    asked.verdicts[outage.id] = {run->outage(outage.id).no_solution(), run->outage(outage.id).connected()};
  }
  return asked;
}

TEST(DistantAreas, AreSparedTheWayUnlessTheyAreFrail) {
  const Asked firm = ask(false);
  const Asked frail = ask(true);
  EXPECT_EQ(firm.verdicts, frail.verdicts);
  EXPECT_LT(firm.on_the_way, 0.85 * frail.on_the_way);
}

TEST(DistantAreas, AreNotSparedWhereOthersHaveOpposedPlants) {
  EXPECT_EQ(ask(false, true).on_the_way, ask(true, true).on_the_way);
}

// The owner has a live X-node, and nobody to ask.
TEST(DistantAreas, AreNoneIfTheOnlyTieIsOpenAtItsFarEnd) {
  SmallGrid grid(3);
  grid.set_areas({1, 1, 2});
  grid.unit(1, 50);
  grid.load(2, 50, 10);
  grid.line(1, 2);
  grid.line(1, 2);
  grid.line(2, 3).b_pu = 0.05;
  grid.unit(3, 10);
  grid.load(3, 10, 0);
  PerCenter<grid::Model> models = grid::split(grid, std::vector{branch_outage(1)});
  models.at(CenterId{2}).grid.ties.front().circuit.in_service = false;
  const auto run = Federation(models, {.lanes = false}).solve();
  EXPECT_EQ(run->outage("branch-1").no_solution(), peer::REASON_NONE);
}

TEST(DistantAreas, SayThatTheyAreFrailIfTheyHaveOpposedPlants) {
  for (const double x_pu : {0.02, -0.02}) {
    SmallGrid grid(3);
    grid.set_areas({1, 2, 2});
    for (const int bus : {1, 2, 3}) {
      grid.unit(bus, 10);
      grid.load(bus, 10, 0);
    }
    grid.line(1, 2);
    grid.line(2, 3).x_pu = x_pu;
    bool has_told = false;
    const Tamper tamper = [&](google::protobuf::Message& message) {
      const auto* equivalent = dynamic_cast<peer::Equivalent*>(&message);
      has_told = has_told || (equivalent != nullptr && equivalent->is_frail());
    };
    ASSERT_EQ(Federation(grid, {}, {.tamper = &tamper}).solve()->base().refusal(), peer::REASON_NONE);
    EXPECT_EQ(has_told, x_pu < 0);
  }
}

// Its nose is at 500 MW.
TEST(DistantAreas, SayThatTheyAreFrail) {
  for (const auto& [load_mw, is_frail] : {std::pair(300, false), {498, true}}) {
    SmallGrid grid(3);
    grid.set_areas({1, 2, 2});
    grid.unit(1, load_mw);
    grid.line(1, 2, 0.001);
    grid.line(2, 3, 0.099);
    grid.load(3, load_mw, 0);
    bool has_told = false;
    const Tamper tamper = [&](google::protobuf::Message& message) {
      const auto* equivalent = dynamic_cast<peer::Equivalent*>(&message);
      has_told = has_told || (equivalent != nullptr && equivalent->is_frail());
    };
    ASSERT_EQ(Federation(grid, {}, {.tamper = &tamper}).solve()->base().refusal(), peer::REASON_NONE);
    EXPECT_EQ(has_told, is_frail) << load_mw;
  }
}

}  // namespace
}  // namespace tieline::solver::testing
