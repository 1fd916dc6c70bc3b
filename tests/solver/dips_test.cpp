// A voltage may dip on an outage's curve, and come back. That counts only if it could take some bus to its nose.

#include <gmock/gmock.h>

#include <random>

#include "base/malformed.hpp"
#include "solver/area/near_nose.hpp"
#include "solver/small_grids.hpp"

namespace tieline::solver::testing {
namespace {

const std::vector<grid::Outage> both{{.id = "both", .generators = {3, 4}}};

/// Unit 4 makes reactive power beside bus 2, and unit 5 absorbs twice as much beside bus 3. As both are lost, bus 2
/// falls until the plant at bus 3 stops at QMIN, and then comes back. Bus 7 hangs on it by a long feeder.
SmallGrid with_a_dip(double qmax_mvar, double qmin_mvar, bool has_plant, int spare_buses = 0) {
  SmallGrid grid(7 + spare_buses);
  grid.line(1, 2);
  grid.line(2, 3);
  grid.line(2, 4, 0.001);
  grid.line(3, 5, 0.001);
  grid.line(2, 6, 0.002);
  grid.line(6, 7, 2);
  grid.load(7, has_plant ? 30.7 : 30, 0);
  grid.bus(7).bs_mvar = 10;
  grid.unit(1, 31);
  grid.unit(6, 0).qmax_mvar = qmax_mvar;
  grid.bus(6).type = has_plant ? grid::BusType::pv : grid::BusType::pq;
  grid.unit(3, 0).qmin_mvar = qmin_mvar;
  for (const auto& [bus, mvar] : {std::pair(4, 100), {5, -200}}) {
    grid.unit(bus, 0).qg_mvar = grid.bus(bus).qd_mvar = mvar;
    grid.bus(bus).type = grid::BusType::pq;
  }
  return grid;
}

TEST(FastPath, HandsOnAnOutageWhoseVoltagesDipAndComeBack) {
  for (const std::vector<int>& areas :
       {std::vector(7, 1), {1, 1, 1, 1, 1, 1, 2}, {1, 1, 1, 1, 1, 2, 2}, {1, 2, 1, 1, 1, 2, 2}}) {
    const auto solved = [&](SmallGrid grid) {
      grid.set_areas(areas);
      return Federation(grid, both).solve();
    };
    const auto is_handed_on = [&](const SmallGrid& grid) { return solved(grid)->hard_outages.contains("both"); };
    EXPECT_TRUE(is_handed_on(with_a_dip(32, -85, true)));
    EXPECT_TRUE(is_handed_on(with_a_dip(0, -40, false)));
    const SmallGrid shielded = with_a_dip(300, -190, true);
    EXPECT_TRUE(solved(shielded)->outage("both").connected());
    if (areas[5] == 1) {
      EXPECT_FALSE(is_handed_on(shielded)) << "the owner sees that its plant shields the weak feeder";
    }
    // Where bus 2 is a neighbour's too, the owner must infer the dip from its ties' flows.
    SmallGrid sound = areas[1] == 1 ? shielded : with_a_dip(300, -197, true);
    sound.bus(7).pd_mw = 28;
    EXPECT_FALSE(is_handed_on(sound)) << "the dip is shallow, and no bus is near its nose";
  }
}

// The first dip is of 0.00015 pu and the second of 0.001 pu. The feeder that hangs on it is another area's.
TEST(Dips, AreWeighedAgainstTheFrailtyOfAnotherArea) {
  for (const auto& [qmin_mvar, harms] : {std::pair(-185.0, false), {-100.0, true}}) {
    SmallGrid grid = with_a_dip(300, qmin_mvar, true, 2);
    grid.set_areas({1, 1, 1, 1, 1, 1, 1, 2, 2});
    grid.bus(7).pd_mw = 10;
    grid.line(2, 8, 0.01);
    grid.line(8, 9, 2);
    grid.load(9, 24.7, 0);
    std::uint32_t frailty = 0;
    const Tap tap = [&](CenterId, const peer::Question&, const peer::Answer& answer) {
      frailty = std::max(frailty, answer.batch().frailty());
    };
    EXPECT_EQ(Federation(grid, both, {.tap = &tap}).solve()->hard_outages.contains("both"), harms) << qmin_mvar;
    EXPECT_EQ(frailty, 3);
  }
}

// A quarter of them skip the lanes, so that the links weigh them.
TEST(Dips, OfAnyDepthHideNoNoseOfAFeederAtAnyLoad) {
  const std::vector<std::vector<int>> cuts{std::vector(7, 1),     {1, 1, 1, 1, 1, 1, 2}, {1, 1, 1, 1, 1, 2, 2},
                                           {1, 2, 1, 1, 1, 2, 2}, {1, 2, 3, 1, 1, 2, 2}, {1, 2, 3, 1, 1, 4, 5}};
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same in every run.
  const auto between = [&](double low, double high) {
    return low * std::pow(high / low, std::generate_canonical<double, 32>(random));
  };
  int turned = 0;
  for (int variant = 0; variant < 240; ++variant) {
    const bool has_plant = variant / 6 % 2 == 0;
    const double qmax_mvar = 16 + between(0.2, 30);
    SmallGrid grid = with_a_dip(qmax_mvar, (has_plant ? 2 * (16 - qmax_mvar) : 0) - between(0.3, 60), has_plant);
    grid.bus(7).pd_mw = (has_plant ? 31.25 : 30.6) * std::pow(1 - between(0.0002, 0.03), 2);
    grid.set_areas(cuts[variant % 6]);
    const Conditions conditions{.lanes = variant / 12 % 4 != 0};
    const auto run = Federation(grid, both, conditions).solve();
    if (run->base().refusal() == peer::REASON_NONE) {
      EXPECT_THAT(survey(*run, grid, both, conditions).faults, ::testing::IsEmpty()) << variant;
      turned += run->outage("both").connected() ? 0 : 1;
    }
  }
  EXPECT_GT(turned, 10);
}

/// A shallow dip, a member whose only plant has 0.01 pu left, and some areas that hold their voltages firmly.
SmallGrid with_a_spent_member(int firm_areas) {
  SmallGrid grid = with_a_dip(300, -150, true, 1 + firm_areas);
  grid.set_areas(std::vector(7, 1));
  grid.bus(7).pd_mw = 10;
  grid.line(2, 8, 1);
  grid.unit(8, 0).qmax_mvar = 1;
  for (int bus = 9; bus < 9 + firm_areas; ++bus) {
    grid.line(1, bus, 0.05);
    grid.unit(bus, 0);
  }
  return grid;
}

TEST(Dips, CountNearASpentMemberOnlyIfFewAreasHoldTheVoltageWhicheverReplicaAnswers) {
  for (const int firm_areas : {1, 5}) {
    for (const bool siblings_reduce : {false, true}) {
      const auto run =
          Federation(with_a_spent_member(firm_areas), both, {.replicas = 2, .siblings_reduce = siblings_reduce})
              .solve();
      EXPECT_EQ(run->hard_outages.contains("both"), firm_areas == 1) << firm_areas << ", " << siblings_reduce;
    }
  }
}

TEST(Grades, RoundUpToAFactorOfTwoAndEndWhereEverythingHarms) {
  for (const double dip_pu : {1.1e-4, 2e-4, 7e-4, 4e-3}) {
    const double told_pu = value_of_grade(grade_of(dip_pu, least_dip_pu), least_dip_pu);
    EXPECT_THAT(told_pu, ::testing::AllOf(::testing::Ge(dip_pu), ::testing::Lt(2 * dip_pu)));
  }
  EXPECT_EQ(grade_of(least_dip_pu, least_dip_pu), 0);
  const std::uint32_t highest = grade_of(std::nan(""), least_frailty);
  EXPECT_TRUE(is_harmful(1.01 * least_dip_pu, value_of_grade(highest, least_frailty)));
  EXPECT_TRUE(is_harmful(value_of_grade(highest, least_dip_pu), least_frailty));
  EXPECT_THROW(value_of_grade(highest + 1, least_dip_pu), Malformed);
}

}  // namespace
}  // namespace tieline::solver::testing
