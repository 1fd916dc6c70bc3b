// Schedules that random faults are too unlikely to find. Each fails if one rule of the store is removed.

#include <gmock/gmock.h>

#include "store/center.hpp"

namespace tieline::store {
namespace {

using Message = center::StoreMessage;

template <std::uint32_t replicas>
class Race : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(center.start_all());
    ASSERT_EQ(center.add_model(0, blob_of("model", 1)), Saved::yes);
    center.world.run_for(2s);
  }

  /// Only the messages that `passes` arrive.
  void allow(std::function<bool(std::uint32_t from, std::uint32_t to, const Message&)> passes) {
    center.network.drop_if([passes = std::move(passes)](ReplicaId from, ReplicaId to, const Message& message) {
      return !passes(from.index, to.index, message);
    });
  }

  /// Begins a refusal, whose answer `refused` will hold.
  void begin_refusal(std::uint32_t at) {
    center.store(at).refuse(SnapshotId{1}, [this](Saved saved) { refused = saved; });
  }

  SimulatedCenter center{{.replicas = replicas}};
  std::optional<Saved> refused;
};

using RaceOfThree = Race<3>;
using RaceOfFive = Race<5>;

bool is_pull(const Message& message) {
  return message.request().has_pull();
}

// Replica 1 acknowledges `sealed`, loses its disk, and catches up while no other disk has that mark: the writer's own
// disk is full. Counting the old acknowledgement would let both marks reach a majority.
TEST_F(RaceOfThree, AnAcknowledgementFromBeforeALostDiskDoesNotCount) {
  center.disk(0).set_full(true);
  ASSERT_EQ(center.submit(0, 1, submission_of(1)), Saved::yes);
  center.network.drop_if([&](ReplicaId from, ReplicaId to, const auto& message) {
    return from == center.id(0) && to == center.id(2) && message.request().has_write();
  });
  std::optional<Saved> sealed;
  center.store(0).seal(SnapshotId{2}, bundle_of(2), [&](Saved saved) { sealed = saved; });
  center.world.run_for(20ms);
  center.disk(0).set_full(false);
  center.network.drop_if([&](ReplicaId from, ReplicaId, const auto& message) {
    return from == center.id(0) && message.request().has_write();
  });
  center.restart_with(1, {});
  ASSERT_TRUE(center.await_healthy(1));
  allow([](auto from, auto to, const Message& message) {
    return message.has_reply() || (from == 1 && to == 0 && !is_pull(message));
  });
  ASSERT_EQ(center.refuse(1, 2), Saved::yes);
  allow(
      [](auto from, auto, const Message& message) { return message.has_reply() || (from == 0 && !is_pull(message)); });
  center.world.run_for(10s);
  EXPECT_NE(sealed.value(), Saved::yes);
}

// The same, but the acknowledgement is on its way until replica 1 has caught up and helped to refuse.
TEST_F(RaceOfThree, AnAcknowledgementThatArrivesAfterALostDiskDoesNotCount) {
  center.disk(0).set_full(true);
  ASSERT_EQ(center.submit(0, 1, submission_of(1)), Saved::yes);
  center.world.run_for(20ms);
  std::optional<Message> held;
  allow([&](auto from, auto to, const Message& message) {
    if (from == 1 && message.reply().verdict() == center::StoreReply::YES) {
      held = message;
    }
    return from == 0 && to == 1 && message.request().has_write();
  });
  std::optional<Saved> sealed;
  center.store(0).seal(SnapshotId{2}, bundle_of(2), [&](Saved saved) { sealed = saved; });
  center.world.run_for(20ms);
  center.disk(0).set_full(false);
  allow([](auto from, auto, const Message& message) { return from != 0 || !message.request().has_write(); });
  center.restart_with(1, {});
  ASSERT_TRUE(center.await_healthy(1));
  allow([](auto from, auto to, const Message& message) {
    return message.has_reply() || (from == 1 && to == 0 && !is_pull(message));
  });
  ASSERT_EQ(center.refuse(1, 2), Saved::yes);
  center.network.inject(center.id(1), center.id(0), held.value());
  allow(
      [](auto from, auto, const Message& message) { return message.has_reply() || (from == 0 && !is_pull(message)); });
  center.world.run_for(10s);
  EXPECT_NE(sealed.value(), Saved::yes);
}

// Replicas 0 and 1 have not heard that the center has grown, and go on confirming writes between them. If the others
// took them for witnesses, they would be a majority of five that knows nothing of such a write.
TEST_F(RaceOfThree, AReplicaOfTheOldSizeIsNoWitnessForTheNew) {
  center.grow_to(5);
  center.adopt_size(2);
  center.machine(2).restart();
  center.machine(3).start();
  center.machine(4).start();
  center.world.run_for(70s);
  EXPECT_EQ(center.seal(0, 1, bundle_of(1)), Saved::yes);
  EXPECT_FALSE(center.healthy(2) || center.healthy(3) || center.healthy(4));
  for (const std::uint32_t index : {0, 1}) {
    center.adopt_size(index);
    center.machine(index).restart();
  }
  ASSERT_TRUE(center.start_all());
  EXPECT_GE(center.holders(bundle_of(1).seal), 3);
  center.machine(0).crash();
  center.machine(1).crash();
  EXPECT_NE(center.refuse(3, 1), Saved::yes);
}

// The writer, 4, casts no vote: its disk is full. Replica 0 acknowledges and loses its disk. It polls 1 and 2 before
// the write reaches them, and the writer only after the write has had time to finish.
TEST_F(RaceOfFive, AWriteThatRacesAStartIsVoided) {
  center.disk(4).set_full(true);
  ASSERT_THAT(center.read_position(4, 1), testing::Optional(1));
  center.world.run_for(20ms);
  allow([](auto, auto to, const Message& message) { return message.has_reply() || (to == 0 && !is_pull(message)); });
  begin_refusal(4);
  center.world.run_for(20ms);
  allow([](auto from, auto to, const Message& message) { return message.has_reply() || (from == 0 && to != 4); });
  center.restart_with(0, {});
  center.world.run_for(20ms);
  allow([](auto from, auto to, const Message& message) {
    return message.has_reply() || (from == 4 && (to == 1 || to == 2) && !is_pull(message));
  });
  EXPECT_FALSE(center.world.run_until([&] { return refused == Saved::yes; }, 1s));
  allow([](auto from, auto to, const Message& message) {
    return message.has_reply() || (from == 0 && (!message.request().has_write() || to >= 3));
  });
  ASSERT_TRUE(center.await_healthy(0));
  center.disk(4).set_full(false);
  EXPECT_NE(center.seal(0, 1, bundle_of(1)), Saved::yes);
}

// Only 0, 1 and 2 have the seal, and never more than two of them are without it. But 0 reads 1 while that is empty, and
// reads 2 after 1 has caught up and 2 has lost its disk in turn. So its first poll of all four finds nothing.
TEST_F(RaceOfFive, TheSecondPollFindsASealWhoseHoldersWereEachReadWhileEmpty) {
  allow([](auto from, auto to, const Message&) { return from < 3 && to < 3; });
  ASSERT_EQ(center.seal(1, 1, bundle_of(1)), Saved::yes);
  center.machine(0).crash();
  center.machine(1).crash();
  allow([](auto from, auto to, const Message& message) { return message.has_reply() || (from == 0 && to != 2); });
  center.restart_with(1, {});
  center.restart_with(0, {});
  center.world.run_for(50ms);
  allow([](auto from, auto, const Message& message) { return message.has_reply() || from == 1; });
  ASSERT_TRUE(center.await_healthy(1));
  allow([](auto from, auto to, const Message& message) {
    return message.has_reply() || (from == 0 && (to != 1 || !is_pull(message)));
  });
  center.restart_with(2, {});
  center.world.run_for(500ms);
  allow([](auto from, auto, const Message& message) { return message.has_reply() || from == 0; });
  ASSERT_TRUE(center.await_healthy(0));
  EXPECT_TRUE(center.disk(0).holds(bundle_of(1).seal.digest));
  center.machine(1).crash();
  EXPECT_NE(center.refuse(0, 1), Saved::yes);
}

// Replica 0 has had its two answers from replica 1. If 1 then restarts, it may have been empty at the second.
TEST_F(RaceOfFive, CatchingUpBeginsAgainWhenASiblingRestarts) {
  bool model_arrives = false;
  allow([&](auto, auto to, const Message& message) {
    return to != 0 || model_arrives || !message.has_reply() || message.reply().content().empty();
  });
  center.restart_with(0, {});
  center.world.run_for(50ms);
  center.restart_with(1, {});
  center.world.run_for(300ms);
  ASSERT_FALSE(center.healthy(0));
  model_arrives = true;
  ASSERT_TRUE(center.await_healthy(0, 5s));
  EXPECT_EQ(center.world.counted("catch_up_repeated"), 1);
}

// The writer, 4, is paused with the acknowledgement of 0. That one loses its disk and catches up without the writer,
// from three that the seal has yet to reach. One of them, the seal's third vote, must pass on that 0 has restarted.
TEST_F(RaceOfFive, AWriterThatMissedAStartCountsNoAcknowledgementFromBeforeIt) {
  center.world.run_for(4s);
  allow([](auto from, auto to, const Message& message) { return message.has_reply() || (from == 4 && to == 0); });
  std::optional<Saved> sealed;
  center.store(4).seal(SnapshotId{1}, bundle_of(1), [&](Saved saved) { sealed = saved; });
  center.world.run_for(20ms);
  center.machine(4).pause();
  allow([](auto from, auto to, const Message&) { return from != 4 && to != 4; });
  center.restart_with(0, {});
  ASSERT_TRUE(center.await_healthy(0, 3s));
  allow([](auto from, auto to, const Message& message) { return message.has_reply() || (from == 4 && to == 1); });
  center.machine(4).resume();
  center.world.run_for(10s);
  EXPECT_EQ(sealed, Saved::unavailable);
}

// Replica 2 knows the decision, but of the attempts only the unused one. It shares a blob with the named one.
TEST_F(RaceOfThree, UnusedAttemptsStayUntilTheNamedOneIsKnown) {
  ASSERT_EQ(center.seal(0, 1, bundle_of(1, 0)), Saved::yes);
  center.world.run_for(20ms);
  center.isolate(2);
  ASSERT_EQ(center.seal(0, 1, bundle_of(1, 1)), Saved::yes);
  center.settle(1, bundle_of(1, 1).seal.digest);
  center.world.run_for(5s);
  EXPECT_EQ(center.holders(bundle_of(1, 1).kept.back()), 3);
}

// Replica 2 holds a blob of snapshot 2 only because an attempt at snapshot 1, soon to be collected, shares it.
TEST_F(RaceOfThree, ABlobHeldForAnotherSnapshotIsNoCopy) {
  ASSERT_EQ(center.seal(0, 1, bundle_of(1)), Saved::yes);
  center.world.run_for(20ms);
  allow([](auto from, auto to, const Message& message) { return message.has_reply() || (from != 2 && to != 2); });
  Bundle second = bundle_of(2);
  second.kept = bundle_of(1).kept;
  ASSERT_EQ(center.seal(0, 2, second), Saved::yes);
  center.store(1).settle(SnapshotId{2}, second.seal.digest);
  center.store(1).settle(SnapshotId{1}, std::nullopt);
  allow([](auto from, auto, const Message& message) { return message.has_reply() || from != 2; });
  center.restart_with(0, {});
  ASSERT_TRUE(center.await_healthy(0));
  EXPECT_TRUE(center.disk(0).holds(second.kept.front().digest));
}

TEST_F(RaceOfThree, ABlobIsErasedOnlyOnceNoSyncedRowCallsItHeld) {
  ASSERT_EQ(center.seal(0, 1, bundle_of(1)), Saved::yes);
  center.world.run_for(5s);
  center.disk(2).set_full(true);
  center.settle(1, std::nullopt);
  center.world.run_for(5s);
  EXPECT_EQ(center.holders(bundle_of(1).seal), 1);
  center.disk(2).set_full(false);
  center.world.run_for(5s);
  EXPECT_EQ(center.holders(bundle_of(1).seal), 0);
}

}  // namespace
}  // namespace tieline::store
