#include <gtest/gtest.h>

#include <mutex>

#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {
namespace {

struct Traffic {
  int changes = 0;
  int lacking = 0;
  std::size_t bytes_of_changes = 0;
  std::size_t whole_bytes = 0;
  int wholes = 0;
};

/// Successive exchanges go to different `replicas`.
Traffic traffic_with(int replicas) {
  grid::Grid grid = random_grid(150, 3);
  cut_at_random(grid, 4, 3);
  Traffic traffic;
  std::mutex mutex;
  const Tap tap = [&](CenterId, const peer::Question& question, const peer::Answer& answer) {
    const std::scoped_lock lock(mutex);
    const peer::BatchQuestion& batch = question.batch();
    (batch.has_after() ? traffic.changes : traffic.wholes) += batch.keys_size();
    (batch.has_after() ? traffic.bytes_of_changes : traffic.whole_bytes) += batch.boundaries().size();
    traffic.lacking += answer.batch().lacks_earlier() ? batch.keys_size() : 0;
  };
  const auto solve = Federation(grid, single_and_busbar_outages(grid), {.replicas = replicas, .tap = &tap}).solve();
  EXPECT_EQ(solve->base().refusal(), peer::REASON_NONE);
  return traffic;
}

TEST(LaterQuestions, GiveOnlyTheChanges) {
  const Traffic traffic = traffic_with(1);
  ASSERT_GT(traffic.changes, 100);
  EXPECT_EQ(traffic.lacking, 0);
  EXPECT_LT(traffic.bytes_of_changes / traffic.changes, 0.75 * traffic.whole_bytes / traffic.wholes);
}

TEST(LaterQuestions, AreAskedAgainWholeAtAnotherReplica) {
  const Traffic one = traffic_with(1);
  const Traffic two = traffic_with(2);
  EXPECT_GT(two.lacking, 0);
  EXPECT_EQ(two.lacking, two.changes);
  EXPECT_EQ(two.wholes, one.wholes + one.changes) << "the outages take the same course";
}

}  // namespace
}  // namespace tieline::solver::testing
