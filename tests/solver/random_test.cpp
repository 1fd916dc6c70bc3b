#include <gmock/gmock.h>

#include <algorithm>

#include "solver_support/audit.hpp"
#include "solver_support/kept_case.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {
namespace {

class RandomNetworks : public ::testing::TestWithParam<int> {};

constexpr int seeds_per_test = 25;

Audit audit_study(const KeptCase& kept) {
  const auto& [grid, outages, conditions] = kept.study;
  Audit found = survey(*Federation(grid, outages, conditions).solve(), grid, outages, conditions);
  found.demand_solutions(kept.may_collapse);
  return found;
}

TEST_P(RandomNetworks, SatisfyTheRulesAndMatchTheCentralSolver) {
  int solved = 0;
  for (int seed = GetParam() * seeds_per_test; seed < (GetParam() + 1) * seeds_per_test; ++seed) {
    const Audit found = audit_study({random_study(seed)});
    EXPECT_THAT(found.faults, ::testing::IsEmpty()) << "seed " << seed;
    solved += found.both_solved;
  }
  EXPECT_GT(solved, 10 * seeds_per_test);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomNetworks, ::testing::Range(0, 16));
INSTANTIATE_TEST_SUITE_P(WithIslandsAndDcLines, RandomNetworks,
                         ::testing::Range(first_seed_with_features / seeds_per_test,
                                          first_seed_with_features / seeds_per_test + 12));

// Modest ones. The continuation leaps back and forth over a plant beside a stiff tie, or a unit's PMAX.
TEST(LargerNetworks, AreSolvedThoughTheContinuationStalls) {
  for (const auto& [seed, id] : {std::pair(64'000'016, "branch-246"), std::pair(64'000'050, "branch-10")}) {
    RandomStudy study = random_study(seed, 250);
    std::erase_if(study.outages, [wanted = id](const grid::Outage& outage) { return outage.id != wanted; });
    study.conditions.lanes = false;
    const Audit found = audit_study({study});
    EXPECT_THAT(found.faults, ::testing::IsEmpty()) << "seed " << seed;
    EXPECT_EQ(found.both_solved + found.only_federation_solved, 2) << "seed " << seed;
  }
}

// The audit allows `undetermined` where there is no solution, so these name their results.
std::unique_ptr<Solve> solve_kept(const std::string& name) {
  const RandomStudy study = read_kept_case(TIELINE_SOURCE_DIR "/tests/solver/cases/" + name).study;
  return Federation(study.grid, study.outages, study.conditions).solve();
}

// The curve ends at 12 pu, with no voltage held.
TEST(RareCurves, GiveWayToAnOrdinaryStateWhereTheVoltagesRunAway) {
  const AreaReport report = solve_kept("curve-runs-away/174000855.m")->report("busbar-127");
  EXPECT_NEAR(std::ranges::max(report.buses, {}, &BusReport::vm_pu).vm_pu, 1.077, 1e-3);
}

TEST(RareCurves, CollapseWhereAVoltageFallsToZero) {
  EXPECT_EQ(solve_kept("voltage-falls-to-zero/174000996.m")->outage("busbar-109").no_solution(), peer::REASON_COLLAPSE);
}

TEST(RareCurves, ReachTheirEndThoughAPlantWasSwitchedTooEarly) {
  // It turns at 0.001. Only beyond that turn, which is 0.012 pu wide, does the headroom end.
  EXPECT_EQ(solve_kept("switched-too-early/174001354.m")->outage("busbar-10").no_solution(), peer::REASON_COLLAPSE);
  EXPECT_EQ(solve_kept("switched-too-early/174004984.m")->outage("busbar-28").no_solution(), peer::REASON_COLLAPSE);
}

TEST(RareCurves, DoNotCircleRoundALimitThatTheyGraze) {
  EXPECT_LT(solve_kept("switched-too-early/74008499.m")->hard_outages.at("branch-1").exchanges, 60);
}

// What is left has its plant at a limit, and no equation gives its voltage.
TEST(RareCurves, RunToTheSetpointFromAVerticalStart) {
  EXPECT_EQ(solve_kept("no-plant-regulates/174006013.m")->outage("generator-13").no_solution(), peer::REASON_SHORTFALL);
}

// The curve ends within the band of the limit rules, and the only other root is at 0.42 pu.
TEST(RareCurves, GiveNoDistantRootForANoseAtTheWholeOutage) {
  RandomStudy study = random_study(70'633'722);
  std::erase_if(study.outages, [](const grid::Outage& outage) { return outage.id != "busbar-37"; });
  const auto run = Federation(study.grid, study.outages, study.conditions).solve();
  EXPECT_EQ(run->outage("busbar-37").no_solution(), peer::REASON_UNDETERMINED);
}

class RareNetwork : public ::testing::TestWithParam<std::filesystem::path> {};

TEST_P(RareNetwork, SatisfiesTheRulesAndMatchesTheCentralSolver) {
  const KeptCase kept = read_kept_case(GetParam());
  const Audit found = audit_study(kept);
  EXPECT_THAT(found.faults, ::testing::IsEmpty());
  const std::string kind = GetParam().parent_path().filename();
  EXPECT_EQ(found.both_solved + found.only_federation_solved == 0,
            kind == "no-plausible-root" || kind == "only-a-lower-root");
}

/// A case's folder says what it once showed, and its name is the seed that drew it.
std::string name_of(const ::testing::TestParamInfo<std::filesystem::path>& each) {
  std::string name = each.param.parent_path().filename().string() + "_" + each.param.stem().string();
  std::ranges::replace(name, '-', '_');
  return name;
}

INSTANTIATE_TEST_SUITE_P(Kept, RareNetwork,
                         ::testing::ValuesIn(kept_case_files(TIELINE_SOURCE_DIR "/tests/solver/cases")), name_of);

}  // namespace
}  // namespace tieline::solver::testing
