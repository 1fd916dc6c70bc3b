// A center grows, and has no majority without replicas that lack its history.

#include <gmock/gmock.h>

#include "store/center.hpp"

namespace tieline::store {
namespace {

constexpr std::uint64_t solutions = 150;

class Growth : public testing::Test {
 protected:
  /// Three become five beside a dead one, and one old blob does not get through.
  void SetUp() override {
    ASSERT_TRUE(center.start_all());
    for (std::uint64_t snapshot = 1; snapshot <= solutions; ++snapshot) {
      center.publish(snapshot);
    }
    ASSERT_EQ(center.submit(0, solutions + 1, submission_of(solutions + 1)), Saved::yes);
    center.world.run_for(5s);
    center.network.drop_if(
        [this](ReplicaId, ReplicaId, const auto& message) { return message.request().get() == slow.digest.bytes(); });
    center.grow_to(5);
    center.machine(2).crash();
    center.adopt_size(2);
    for (const std::uint32_t index : {0, 1}) {
      const auto end = center.await<std::optional<center::LogCursor>>(
          [&](const auto& done) { center.store(index).hand_over(done); });
      ASSERT_TRUE(end);
      center.adopt_size(index);
      center.machine(index).restart();
      center.store(index).carry_on_from(end.value_or(center::LogCursor()));
    }
    center.machine(3).start();
    center.machine(4).start();
    center.world.run_for(10s);
  }

  SimulatedCenter center{{}};
  const Blob slow = bundle_of(solutions).seal;
};

TEST_F(Growth, NewcomersVoteAtOnceAndAreHealthyOnlyWithTheHistory) {
  EXPECT_EQ(center.holders(submission_of(solutions + 1)), 5);
  EXPECT_EQ(center.submit(0, solutions + 2, submission_of(solutions + 2)), Saved::yes);
  center.world.run_for(1min);
  for (const std::uint32_t index : {3, 4}) {
    EXPECT_FALSE(center.healthy(index));
    EXPECT_TRUE(center.store(index).ailment());
  }
  center.network.drop_if({});
  ASSERT_TRUE(center.await_healthy(3, 1min) && center.await_healthy(4, 1min));
  EXPECT_FALSE(center.store(3).ailment());
  for (std::uint64_t snapshot = 1; snapshot <= solutions; ++snapshot) {
    EXPECT_GE(center.holders(bundle_of(snapshot).seal), 4);  // One is dead.
  }
}

TEST_F(Growth, AlsoIfTheyRestartMeanwhile) {
  for (const std::uint32_t index : {3, 4}) {
    center.machine(index).restart();
    center.world.run_for(10s);
  }
  EXPECT_EQ(center.submit(0, solutions + 2, submission_of(solutions + 2)), Saved::yes);
  EXPECT_FALSE(center.healthy(3) || center.healthy(4));
}

TEST(GrowthBesideLostDisks, ANewcomerMakesNoMajorityForThem) {
  SimulatedCenter center({});
  ASSERT_TRUE(center.start_all());
  const Blob model = blob_of("model", 1);
  ASSERT_EQ(center.add_model(0, model), Saved::yes);
  center.world.run_for(1s);
  center.grow_to(5);
  for (const std::uint32_t index : {0, 1, 2}) {
    center.adopt_size(index);
    center.machine(index).crash();
  }
  for (const std::uint32_t index : {0, 1, 3}) {
    center.restart_with(index, {});
  }
  center.world.run_for(1min);
  EXPECT_FALSE(center.store(3).serves());
  ASSERT_TRUE(center.start_all(10s));
  EXPECT_EQ(center.list_models(3), std::vector{model.digest});
}

TEST_F(Growth, AnOldReplicaThatLosesItsDiskStillCopiesFirst) {
  center.restart_with(2, {});
  center.world.run_for(1min);
  EXPECT_FALSE(center.store(2).serves());
}

}  // namespace
}  // namespace tieline::store
