#include <gtest/gtest.h>

#include <mutex>

#include "solver/area/jacobian.hpp"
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

// When a replica fails, its siblings are asked its last questions again, under the IDs of its answers.
TEST(LaterQuestions, NameTheAnswerBeforeThemByItsContent) {
  grid::Grid grid = random_grid(150, 3);
  cut_at_random(grid, 4, 3);
  std::map<std::uint64_t, peer::Question> questions;
  std::optional<std::pair<CenterId, peer::Question>> second;
  const Tap tap = [&](CenterId center, const peer::Question& question, const peer::Answer& answer) {
    questions[answer.id()] = question;
    if (!second && question.batch().has_after()) {
      second.emplace(center, question);
    }
  };
  const auto solve = Federation(grid, single_and_busbar_outages(grid), {.tap = &tap}).solve();
  const auto& [center, later] = second.value();
  const AreaBase& area = *solve->centers().at(center).bases.front();
  const auto lacks_earlier_after = [&, &later = later](const peer::Question& first) {
    (void)area.answer(first, AnswerId{later.batch().after()});
    return area.answer(later, AnswerId{}).answer.batch().lacks_earlier();
  };
  peer::Question first = questions.at(later.batch().after());
  EXPECT_FALSE(lacks_earlier_after(first));
  // So it is answered by a sibling whose equivalent differs in a bit.
  first.mutable_batch()->set_equivalent(first.batch().equivalent() + 1);
  EXPECT_TRUE(lacks_earlier_after(first));
}

Matrix stiff_jacobian(int x_count, double stiffness_pu) {
  Matrix jacobian(2 * x_count, 2 * x_count + 1);
  for (int row = 0; row < jacobian.rows(); ++row) {
    std::fill_n(jacobian[row], jacobian.columns(), -stiffness_pu);
  }
  return jacobian;
}

TEST(AJacobian, IsNamedByAllThatIsSentAndNoMore) {
  constexpr int x_count = 20;
  const auto with = [](Matrix jacobian, double change) {
    jacobian[0][5] += change;
    return pack(jacobian);
  };
  const Matrix soft = stiff_jacobian(x_count, 10);
  EXPECT_NE(pack(soft).id(), rounded(pack(soft), x_count).id());
  EXPECT_EQ(rounded(pack(soft), x_count).SerializeAsString(), rounded(with(soft, 2e-6), x_count).SerializeAsString());
  const Matrix stiff = stiff_jacobian(x_count, 1e7);
  EXPECT_NE(pack(stiff).id(), with(stiff, 1e-3).id()) << "they differ in their remainders";
}

}  // namespace
}  // namespace tieline::solver::testing
