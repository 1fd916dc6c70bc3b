// Retention among three replicas, beside refused snapshots whose IDs are far from the live ones.

#include "store/center.hpp"

namespace tieline::store {
namespace {

constexpr std::uint64_t live = 1'000;
constexpr std::uint64_t high = 1'000'000;
/// More than one step erases.
constexpr std::uint64_t strays = 300;

void refuse_strays(SimulatedCenter& center, std::uint64_t first) {
  for (std::uint64_t snapshot = first; snapshot < first + strays; ++snapshot) {
    ASSERT_EQ(center.submit(0, snapshot, submission_of(snapshot)), Saved::yes);
    center.settle(snapshot, std::nullopt);
  }
  center.world.run_for(2s);
}

TEST(StrayIds, HighOnesGoBeforeLaterSolutionsAlsoAfterRestartsAndOnNewDisks) {
  for (const bool new_disks : {false, true}) {
    SimulatedCenter center({});
    ASSERT_TRUE(center.start_all());
    refuse_strays(center, high);
    for (std::uint64_t snapshot = live; snapshot < live + 5; ++snapshot) {
      center.publish(snapshot);
    }
    for (std::uint32_t index = 0; index < center.size(); ++index) {
      center.world.run_for(10s);
      center.set_retention(index, {.solution_bytes = 5 * 500});
      new_disks ? center.restart_with(index, {}) : center.machine(index).restart();
    }
    center.world.run_for(30s);
    EXPECT_EQ(center.holders(submission_of(live)), 3) << new_disks;
    EXPECT_EQ(center.holders(submission_of(high + strays - 1)), 0) << new_disks;
  }
}

TEST(StrayIds, YoungLowOnesStayAndHoldUpNoOldSolution) {
  // Below all solutions, and between two.
  for (const std::uint64_t first : {std::uint64_t{1}, live + 1}) {
    SimulatedCenter center({.retention = {.solution_age = 2min}});
    ASSERT_TRUE(center.start_all());
    for (const std::uint64_t snapshot : {live, 2 * live, 3 * live}) {
      center.publish(snapshot);
    }
    center.world.run_for(100s);
    refuse_strays(center, first);
    for (std::uint32_t index = 0; index < center.size(); ++index) {
      center.machine(index).restart();
    }
    center.world.run_for(1min);
    EXPECT_EQ(center.holders(submission_of(2 * live)), 0) << first;
    EXPECT_EQ(center.holders(submission_of(first)), 3) << first;
    center.world.run_for(2min);
    EXPECT_EQ(center.holders(submission_of(first + strays - 1)), 0) << first;
  }
}

}  // namespace
}  // namespace tieline::store
