// Among many ties, a root is first tested by the two ends of its blends.

#include <gtest/gtest.h>

#include "solver/side_by_side.hpp"
#include "solver/small_grids.hpp"
#include "solver_support/federation.hpp"
#include "solver_support/padding.hpp"
#include "solver_support/random_grids.hpp"
#include "synth/synth.hpp"

namespace tieline::solver::testing {
namespace {

void for_each_answer(peer::Answer& answer, const std::function<void(peer::PathAnswer&)>& visit) {
  for (int each = 0; each < answer.several().each_size(); ++each) {
    for_each_answer(*answer.mutable_several()->mutable_each(each), visit);
  }
  if (answer.has_path()) {
    visit(*answer.mutable_path());
  }
}

struct Tested {
  std::size_t ends_bytes = 0;
  std::size_t blends_bytes = 0;
  std::unique_ptr<Solve> run;
};

Tested solve(const grid::Grid& grid, bool says_all_may_be_past_a_nose) {
  Tested tested;
  const Tamper tamper = [&](google::protobuf::Message& message) {
    if (auto* answer = dynamic_cast<peer::Answer*>(&message)) {
      for_each_answer(*answer, [&](peer::PathAnswer& path) {
        if (says_all_may_be_past_a_nose && path.has_ends()) {
          path.mutable_ends()->Clear();
        }
        tested.ends_bytes += path.ends().ByteSizeLong();
        for (const peer::Blend& blend : path.blends()) {
          tested.blends_bytes += blend.ByteSizeLong();
        }
      });
    }
  };
  tested.run = Federation(grid, {}, {.tamper = &tamper}).solve();
  return tested;
}

TEST(TheBriefTest, TakesUnderAThirdOfTheBytesOfTheWholeOneWhichFollowsIfItFails) {
  synth::Options options;
  options.areas = 4;
  options.buses = 2000;
  options.ties = 200;
  options.contingencies = 1;
  const grid::Grid grid = synth::make_study(options).grid;
  const Tested brief = solve(grid, false);
  const Tested whole = solve(grid, true);
  ASSERT_EQ(brief.run->base().refusal(), peer::REASON_NONE);
  ASSERT_EQ(whole.run->base().refusal(), peer::REASON_NONE);
  EXPECT_EQ(brief.blends_bytes, 0);
  EXPECT_LT(3 * brief.ends_bytes, whole.blends_bytes);
  EXPECT_EQ(whole.run->base_case.exchanges, brief.run->base_case.exchanges + 1);
}

// The border decides whether the reversed mode is an area's own or the boundary system's.
TEST(TheBriefTest, PassesNoLowerRootThatTheModelStartsFrom) {
  for (const int area_of_the_load : {1, 2}) {
    SmallGrid grid = one_line(1);
    grid.bus(2).qd_mvar = 240;
    grid.bus(1).area = 1;
    grid.bus(2).area = area_of_the_load;
    grid.bus(2).vm_pu = 0.4;
    const PaddedGrid padded(grid, {.ties = 101});
    const Tested tested = solve(padded.whole(), false);
    ASSERT_EQ(tested.run->base().refusal(), peer::REASON_NONE);
    EXPECT_GT(tested.blends_bytes, 0);
    for (const auto& bus : tested.run->report().buses) {
      EXPECT_GT(bus.vm_pu, 0.599);
    }
  }
}

}  // namespace
}  // namespace tieline::solver::testing
