#include <gmock/gmock.h>

#include "solver_support/audit.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {
namespace {

class RandomNetworks : public ::testing::TestWithParam<int> {};

constexpr int seeds_per_test = 25;

Audit audit_seed(int seed) {
  const auto [grid, outages, conditions] = random_study(seed);
  return audit(*Federation(grid, outages, conditions).solve(), grid, outages, conditions);
}

TEST_P(RandomNetworks, SatisfyTheRulesAndMatchTheCentralSolver) {
  int solved = 0;
  for (int seed = GetParam() * seeds_per_test; seed < (GetParam() + 1) * seeds_per_test; ++seed) {
    const Audit found = audit_seed(seed);
    EXPECT_THAT(found.faults, ::testing::IsEmpty()) << "seed " << seed;
    solved += found.both_solved;
  }
  EXPECT_GT(solved, 10 * seeds_per_test);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomNetworks, ::testing::Range(0, 16));

class RareNetwork : public ::testing::TestWithParam<int> {};

TEST_P(RareNetwork, SatisfiesTheRulesAndMatchesTheCentralSolver) {
  const Audit found = audit_seed(GetParam());
  EXPECT_THAT(found.faults, ::testing::IsEmpty());
  EXPECT_GT(found.both_solved + found.only_federation_solved, 0);
}

INSTANTIATE_TEST_SUITE_P(LowRootWithEveryPlantAtALimit, RareNetwork,
                         ::testing::Values(2339, 3445, 4292, 5330, 6330, 27306, 37815, 4188105, 4282084));
INSTANTIATE_TEST_SUITE_P(TangledLimits, RareNetwork,
                         ::testing::Values(3812, 4218, 5773, 6081, 9850, 10876, 11328, 11927, 11998, 13113, 15186,
                                           33150, 35388));
INSTANTIATE_TEST_SUITE_P(LowRootInTheLanes, RareNetwork, ::testing::Values(2966));
INSTANTIATE_TEST_SUITE_P(WeakNetwork, RareNetwork,
                         ::testing::Values(2074, 3972, 5336, 9434, 11720, 24792, 28645, 32358, 35370));
INSTANTIATE_TEST_SUITE_P(Resonance, RareNetwork,
                         ::testing::Values(1200, 2848, 8906, 8980, 11344, 23118, 191228, 204804));
INSTANTIATE_TEST_SUITE_P(TwinRootAtTheSameXNodes, RareNetwork, ::testing::Values(17446, 23846, 1107062));
INSTANTIATE_TEST_SUITE_P(HeadroomOnlyTheOtherWay, RareNetwork, ::testing::Values(2782, 17134, 19871));
INSTANTIATE_TEST_SUITE_P(FalseNose, RareNetwork,
                         ::testing::Values(33581, 34867, 42282, 43021, 48335, 52004, 59117, 156584, 195215));
INSTANTIATE_TEST_SUITE_P(LongWayAmongLimits, RareNetwork,
                         ::testing::Values(20360, 27268, 35185, 48615, 52721, 56884, 66958, 71094, 82374, 91694,
                                           234038));
INSTANTIATE_TEST_SUITE_P(WorstBreachInAnotherArea, RareNetwork, ::testing::Values(62235, 109853));
INSTANTIATE_TEST_SUITE_P(NewtonWandersFirst, RareNetwork,
                         ::testing::Values(6177, 16390, 44652, 46671, 53946, 107630, 109887));
INSTANTIATE_TEST_SUITE_P(LimitsCoupledAcrossABorder, RareNetwork,
                         ::testing::Values(1423, 8956, 17561, 34624, 57280, 71200, 122062, 124367));
INSTANTIATE_TEST_SUITE_P(DetourWithNoVoltageHeld, RareNetwork, ::testing::Values(145873, 317654, 317946, 390721));
INSTANTIATE_TEST_SUITE_P(ShortfallOnlyAtAnotherRoot, RareNetwork,
                         ::testing::Values(311718, 381434, 4210932, 6818944, 10809079));
INSTANTIATE_TEST_SUITE_P(ReadOfAnAreaAlone, RareNetwork, ::testing::Values(247100, 280952, 296920, 364140));
INSTANTIATE_TEST_SUITE_P(ReadOfWhatWasChecked, RareNetwork,
                         ::testing::Values(50170, 143484, 531640, 543726, 550852, 582998, 747382, 747426));
INSTANTIATE_TEST_SUITE_P(ReadOnlyByReplay, RareNetwork, ::testing::Values(5081384, 5138546));
INSTANTIATE_TEST_SUITE_P(ReadOfAResonantOwner, RareNetwork, ::testing::Values(2356560, 6113906));
INSTANTIATE_TEST_SUITE_P(ReadOfAResonanceThatTheOutageMade, RareNetwork, ::testing::Values(6856862, 6859794, 7504394));
INSTANTIATE_TEST_SUITE_P(LanesPastAFold, RareNetwork, ::testing::Values(3068366, 5140814));
INSTANTIATE_TEST_SUITE_P(NoseOfFailedEquivalents, RareNetwork, ::testing::Values(545292, 545548, 582945, 895879));
INSTANTIATE_TEST_SUITE_P(OnlyTheLotteryFindsIt, RareNetwork,
                         ::testing::Values(500336, 512803, 753499, 4116540, 5322436, 7391622, 7793935));
INSTANTIATE_TEST_SUITE_P(LegalStateBehindANose, RareNetwork,
                         ::testing::Values(5200753, 5241476, 5258753, 7338161, 7674795));
INSTANTIATE_TEST_SUITE_P(RootOfTheUndividedEquations, RareNetwork,
                         ::testing::Values(4152280, 5214000, 7466525, 7677164));
INSTANTIATE_TEST_SUITE_P(InteriorMovesMoreThanTheXNodes, RareNetwork, ::testing::Values(705692, 754498));
INSTANTIATE_TEST_SUITE_P(ReadJustPastAFold, RareNetwork, ::testing::Values(839596));
INSTANTIATE_TEST_SUITE_P(RootAtAShortCircuit, RareNetwork, ::testing::Values(895644, 902290));
INSTANTIATE_TEST_SUITE_P(LimitsSettleOnlyByRelaxing, RareNetwork,
                         ::testing::Values(618149, 818986, 823756, 855994, 899462, 910229, 1123503, 2017339, 2125016,
                                           2127458, 2159555, 2204412, 2248669, 2262616, 2314749));
INSTANTIATE_TEST_SUITE_P(NoseThatLimitsExplain, RareNetwork, ::testing::Values(1314295));
INSTANTIATE_TEST_SUITE_P(HigherStateByRelaxing, RareNetwork, ::testing::Values(2142137));
INSTANTIATE_TEST_SUITE_P(LegalStateAtHalfVoltage, RareNetwork, ::testing::Values(144100, 524934, 2126788));
INSTANTIATE_TEST_SUITE_P(LegalStatePastAFold, RareNetwork,
                         ::testing::Values(173491, 910969, 2144735, 2284479, 2755535, 3039831));
INSTANTIATE_TEST_SUITE_P(HigherTwinCloseToTheCentralSolvers, RareNetwork, ::testing::Values(2181504, 5023079));
INSTANTIATE_TEST_SUITE_P(BaseSolutionPastAFold, RareNetwork, ::testing::Values(751862, 5016510));
INSTANTIATE_TEST_SUITE_P(FoldInAnotherArea, RareNetwork, ::testing::Values(7761323));
INSTANTIATE_TEST_SUITE_P(OvervoltageIsNoBetter, RareNetwork, ::testing::Values(7609110, 7956363));
INSTANTIATE_TEST_SUITE_P(BaseCaseOnlyByLottery, RareNetwork, ::testing::Values(7168779));
INSTANTIATE_TEST_SUITE_P(VoltagesSoarWithEveryPlantAtALimit, RareNetwork,
                         ::testing::Values(8010177, 8018608, 8045285, 8078470));
INSTANTIATE_TEST_SUITE_P(RampFromNothingFindsTheWorseRoot, RareNetwork, ::testing::Values(7820560, 8351366));
INSTANTIATE_TEST_SUITE_P(LegalStateBehindAnEarlyNose, RareNetwork, ::testing::Values(8440584));
INSTANTIATE_TEST_SUITE_P(DeepSagInTheLanes, RareNetwork, ::testing::Values(8481874));
INSTANTIATE_TEST_SUITE_P(SunkWhereTheOwnerCannotSee, RareNetwork, ::testing::Values(9000620, 9289375, 9986230));
INSTANTIATE_TEST_SUITE_P(BaseSolutionNearItsNose, RareNetwork,
                         ::testing::Values(9547771, 9915666, 10377346, 10643297, 10946150, 10987799));
INSTANTIATE_TEST_SUITE_P(NoPlantRegulates, RareNetwork, ::testing::Values(9010687));
INSTANTIATE_TEST_SUITE_P(RootFromTheScheduledPowers, RareNetwork, ::testing::Values(11768218));
INSTANTIATE_TEST_SUITE_P(SlowConvergenceNearAFold, RareNetwork, ::testing::Values(835486, 6472736, 7226135));
INSTANTIATE_TEST_SUITE_P(KinkInTheSlack, RareNetwork, ::testing::Values(376, 1781, 12461));
INSTANTIATE_TEST_SUITE_P(LoopOfStiffTies, RareNetwork, ::testing::Values(25591, 75549, 114469));
INSTANTIATE_TEST_SUITE_P(TwoLegalStatesAtNormalVoltages, RareNetwork, ::testing::Values(36870, 50055, 56240, 62694));

}  // namespace
}  // namespace tieline::solver::testing
