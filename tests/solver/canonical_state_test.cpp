// Where the limit rules allow several base states, the borders do not choose.

#include <gmock/gmock.h>

#include <set>

#include "grid/split/split.hpp"
#include "solver/side_by_side.hpp"
#include "solver/small_grids.hpp"
#include "solver_support/narrow_ranges.hpp"
#include "solver_support/other_cuts.hpp"

namespace tieline::solver::testing {
namespace {

void expect_one_base_state(RandomStudy study) {
  study.outages.clear();
  EXPECT_THAT(differences_among_cuts(study, 4), ::testing::IsEmpty());
}

TEST(CanonicalState, IsThatOfEveryCutWherePlantsAreOpposed) {
  // In the last three, a droop resonates with a series capacitor.
  for (const auto& [seed, more_buses] : {std::pair(91'000'007, 0),
                                         {92'000'002, 150},
                                         {93'000'219, 80},
                                         {91'002'093, 0},
                                         {92'000'197, 150},
                                         {195'007'193, 0}}) {
    SCOPED_TRACE(seed);
    expect_one_base_state(random_study(seed, more_buses));
  }
}

TEST(CanonicalState, IsThatOfEveryCutWhereTheLevelCanRestOnOtherPlants) {
  for (const int seed : {91'000'775, 91'001'116, 91'003'670}) {
    SCOPED_TRACE(seed);
    expect_one_base_state(narrow_range_study(seed));
  }
}

TEST(CanonicalState, IsThatOfEveryCutOfRandomNetworks) {
  for (int seed = 91'000'100; seed < 91'000'300; ++seed) {
    SCOPED_TRACE(seed);
    expect_one_base_state(random_study(seed));
  }
}

TEST(ReasonForARefusal, IsThatOfEveryCutUnderTwiceTheLoad) {
  for (int seed = 61'000'370; seed < 61'000'400; ++seed) {
    SCOPED_TRACE(seed);
    RandomStudy study = random_study(seed);
    for (grid::Bus& bus : study.grid.buses) {
      bus.pd_mw *= 2;
    }
    expect_one_base_state(std::move(study));
  }
}

// Its base states lie close together, but the curves from one meet a turn far sooner.
TEST(CanonicalState, LeavesTheSameOutagesConnectedInEveryCut) {
  RandomStudy study = random_study(92'000'011, 150);
  study.outages.resize(60);
  grid::partition(study.grid, 2);
  EXPECT_THAT(differences_among_cuts(study, 3), ::testing::IsEmpty());
}

/// Of two plants that are joined by a line and a series capacitor. The first `own` buses lie in one area.
bool some_area_has_opposed_plants(double capacitor_pu, int own) {
  SmallGrid grid(4);
  for (int bus = 1; bus <= 4; ++bus) {
    grid.bus(bus).area = bus <= own ? 1 : 2;
  }
  grid.line(1, 2, 0.1);
  grid.line(2, 3, -capacitor_pu);
  grid.line(3, 4, 0.1);
  grid.load(4, 50, 10);
  grid.unit(1, 25, 100);
  grid.unit(3, 25, 100);
  bool are_opposed = false;
  const Tap tap = [&](CenterId, const peer::Question&, const peer::Answer& answer) {
    are_opposed = are_opposed || answer.path().has_opposed_plants();
  };
  EXPECT_EQ(Federation(grid, {}, {.tap = &tap}).solve()->base().refusal(), peer::REASON_NONE);
  return are_opposed;
}

TEST(OpposedPlants, AreSeenWhereverTheBorderRuns) {
  for (const int own : {1, 2, 3}) {
    EXPECT_TRUE(some_area_has_opposed_plants(0.13, own)) << own;
  }
}

TEST(OpposedPlants, AreNotThoseAtTheEndsOfACompensatedLine) {
  EXPECT_FALSE(some_area_has_opposed_plants(0.07, 3));
}

struct Beginning {
  bool has_ties = false;
  bool has_hint = false;
  bool is_canonical = false;  ///< That sequence follows the answer about the reactances.
};

Beginning beginning_of(const grid::Grid& grid, Conditions conditions) {
  Beginning seen;
  bool has_stepped = false;
  const auto note = [&](const peer::Question& question) {
    const auto& moves = question.path().moves();
    seen.has_ties = seen.has_ties || !moves.empty();
    if (question.path().has_reactances()) {
      seen.has_hint = true;
    } else if (seen.has_hint && !moves.empty() && *moves.rbegin()->boundary().rbegin() != 0 &&
               !std::exchange(has_stepped, true)) {
      seen.is_canonical = moves.rbegin()->newton().resets_plants();
    }
  };
  const Tap tap = [&](CenterId, peer::Question question, const peer::Answer&) { for_each_question(question, note); };
  conditions.tap = &tap;
  (void)Federation(grid, {}, conditions).solve();
  return seen;
}

/// Two plants across a series capacitor of 0.1 pu, and beside it a path of that reactance through the other area.
Beginning beginning_with_bypass(double bypass_pu) {
  SmallGrid grid(3);
  grid.bus(1).area = grid.bus(2).area = 1;
  grid.bus(3).area = 2;
  grid.line(1, 2, -0.1);
  grid.line(1, 3, bypass_pu / 2);
  grid.line(3, 2, bypass_pu / 2);
  grid.load(3, 50, 10);
  grid.unit(1, 25, 100);
  grid.unit(2, 25, 100);
  return beginning_of(grid, {});
}

TEST(OpposedPlants, AreThoseOfTheIslandAndNotOfAnAreaWithItsTiesOpen) {
  EXPECT_TRUE(beginning_with_bypass(0.2).is_canonical);
  EXPECT_FALSE(beginning_with_bypass(0.05).is_canonical);
}

TEST(OpposedPlants, SteerABaseCaseAlikeInEveryCut) {
  int opposed = 0;
  int feigned = 0;
  for (int seed = 91'000'300; seed < 91'000'400; ++seed) {
    RandomStudy study = random_study(seed);
    std::set<bool> choices;
    for (int areas = 2; areas <= 5; ++areas) {
      cut_at_random(study.grid, areas, areas);
      const Beginning seen = beginning_of(study.grid, study.conditions);
      if (seen.has_ties) {
        choices.insert(seen.is_canonical);
      }
      opposed += seen.is_canonical ? 1 : 0;
      feigned += seen.has_hint && !seen.is_canonical ? 1 : 0;
    }
    EXPECT_LE(choices.size(), 1) << seed;
  }
  EXPECT_GT(opposed, 10);
  EXPECT_GT(feigned, 10);
}

}  // namespace
}  // namespace tieline::solver::testing
