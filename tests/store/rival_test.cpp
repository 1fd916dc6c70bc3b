// Two contents for one ID. An answer that is final never changes.

#include <gmock/gmock.h>

#include "store/center.hpp"

namespace tieline::store {
namespace {

class Rivals : public testing::Test {
 protected:
  explicit Rivals(std::uint32_t replicas = 3) : center({.replicas = replicas}) {}

  void SetUp() override {
    ASSERT_TRUE(center.start_all());
    center.world.run_for(1s);
  }

  void send(std::uint32_t at, const Blob& content) {
    center.store(at).submit(SnapshotId{1}, content, [](Saved) {});
  }

  /// Replica 2 is paused with its own vote for `first`. That of replica 0 is on its way to it. Replica 1 has `second`.
  void tie_beside_a_paused_writer() {
    center.world.cut(center.id(2), center.id(1));
    send(2, first);
    center.machine(2).pause();
    center.world.run_for(20ms);
    send(1, second);
    center.settle(1, std::nullopt);
    center.world.run_for(4s);
  }

  /// Sends `first` to one replica and `second` to another, at once.
  std::vector<Saved> race(std::uint32_t one, std::uint32_t other) {
    const auto answers = std::make_shared<std::vector<Saved>>();
    for (const auto& [at, content] : {std::pair(one, first), std::pair(other, second)}) {
      center.store(at).submit(SnapshotId{1}, content, [answers](Saved saved) { answers->push_back(saved); });
    }
    center.world.run_for(3s);
    return *answers;
  }

  SimulatedCenter center;
  const Blob first = submission_of(1);
  const Blob second = submission_of(1, 1);
};

class RivalsAmongFive : public Rivals {
 protected:
  RivalsAmongFive() : Rivals(5) {}
};

auto one_is_taken() {
  return testing::UnorderedElementsAre(Saved::yes, Saved::conflict);
}

TEST_F(Rivals, OneIsTakenWhileTheThirdReplicaIsDown) {
  center.machine(2).crash();
  EXPECT_THAT(race(0, 1), one_is_taken());
}

TEST_F(Rivals, OneIsTakenWhileTheThirdReplicasDiskIsFull) {
  center.disk(2).set_full(true);
  EXPECT_THAT(race(0, 1), one_is_taken());
}

TEST_F(Rivals, OneIsTakenWhileTheThirdReplicaHasNoRoomForBlobs) {
  center.disk(2).refuse_blobs();
  EXPECT_THAT(race(0, 1), one_is_taken());
}

TEST_F(Rivals, TheOneThatIsTakenStaysSoWhenTheThirdReplicaWakesAndVotes) {
  center.machine(2).pause();
  send(0, first);
  send(1, second);
  center.world.run_for(4s);
  const std::vector answers{center.submit(0, 1, first), center.submit(1, 1, second)};
  EXPECT_THAT(answers, one_is_taken());
  center.machine(2).resume();
  center.world.run_for(4s);
  for (const std::uint32_t index : {0, 1, 2}) {
    EXPECT_EQ((std::vector{center.submit(index, 1, first), center.submit(index, 1, second)}), answers);
  }
}

TEST_F(Rivals, OneIsTakenWhenTheThirdReplicaStartsAndAbstains) {
  center.machine(2).restart();
  EXPECT_THAT(race(0, 1), one_is_taken());
}

TEST_F(RivalsAmongFive, OneIsTakenFromTwoVotesEach) {
  center.machine(4).crash();
  center.world.cut(center.id(0), center.id(3));
  center.world.cut(center.id(1), center.id(2));
  center.world.after(20ms, [this] { center.world.heal(); });
  EXPECT_THAT(race(0, 1), one_is_taken());
}

TEST_F(Rivals, AVoteThatAnAbsentWriterMayCountNeverChanges) {
  for (const auto& [snapshot, of_absent, other] : {std::tuple(1, first, second), std::tuple(2, second, first)}) {
    center.world.cut(center.id(2), center.id(1));
    center.store(2).submit(SnapshotId(snapshot), of_absent, [](Saved) {});
    center.machine(2).pause();
    center.world.run_for(20ms);
    EXPECT_EQ(center.submit(1, snapshot, other), Saved::conflict);
    EXPECT_EQ(center.submit(1, snapshot, of_absent), Saved::yes);
    center.machine(2).resume();
    center.world.heal();
    center.world.run_for(5s);
  }
}

TEST_F(Rivals, ThatAreTiedStaySoWhenTheThirdReplicaWakesAndVotes) {
  center.machine(2).pause();
  send(0, first);
  send(1, second);
  center.world.run_for(20ms);  // Too soon for a vote to change.
  for (const std::uint32_t index : {0, 1}) {
    center.store(index).settle(SnapshotId{1}, std::nullopt);
  }
  center.world.run_for(4s);
  for (int turn = 0; turn < 2; ++turn) {
    EXPECT_EQ(center.submit(0, 1, first), Saved::conflict);
    EXPECT_EQ(center.submit(1, 1, second), Saved::conflict);
    center.machine(2).resume();
    center.world.run_for(5s);
  }
}

TEST_F(Rivals, ThatAreTiedStaySoWhenAWriterWakesWithAMajority) {
  tie_beside_a_paused_writer();
  ASSERT_EQ(center.submit(0, 1, first), Saved::conflict);
  center.machine(2).resume();
  center.world.run_for(1s);
  center.world.heal();
  center.world.run_for(5s);
  EXPECT_EQ(center.submit(0, 1, first), Saved::conflict);
}

TEST_F(Rivals, ATieStaysThoughTheWokenWritersStoreHearsOfTheRefusalLate) {
  center.world.cut(center.id(2), center.id(1));
  send(2, first);
  center.machine(2).pause();
  center.world.run_for(20ms);
  send(1, second);
  center.ledger.refuse(SnapshotId{1});
  center.network.drop_if(
      [](ReplicaId from, ReplicaId, const auto& message) { return from.index == 2 && message.request().has_pull(); });
  for (const std::uint32_t index : {0, 1}) {
    center.machine(index).run([this, index] { center.store(index).settle(SnapshotId{1}, std::nullopt); });
  }
  center.world.run_for(4s);
  ASSERT_EQ(center.submit(0, 1, first), Saved::conflict);
  center.machine(2).resume();
  center.world.run_for(5s);
  EXPECT_NE(center.submit(0, 1, first), Saved::yes);
}

TEST_F(Rivals, AreNotCalledTiedWhileAnAbsentWriterCanConfirmOne) {
  center.world.cut(center.id(2), center.id(1));
  ASSERT_EQ(center.submit(2, 9, submission_of(9)), Saved::yes);
  tie_beside_a_paused_writer();
  EXPECT_EQ(center.submit(0, 1, first), Saved::unavailable);
  center.machine(2).resume();
  center.world.heal();
  center.world.run_for(5s);
  EXPECT_EQ(center.submit(0, 1, first), Saved::yes);
}

TEST_F(Rivals, AThirdContentsConflictStaysWhenTheOthersEndAsTied) {
  center.ledger.cut_off = {0, 1, 2};
  center.settle(1, std::nullopt);
  center.network.drop_if([](ReplicaId, ReplicaId, const auto& message) { return message.request().has_pull(); });
  center.isolate(2);
  send(0, first);
  send(2, second);
  center.world.run_for(20ms);
  center.world.heal();
  const Blob third = submission_of(1, 2);
  EXPECT_EQ(center.submit(0, 1, third), Saved::conflict);
  center.network.drop_if({});
  center.world.run_for(15s);
  EXPECT_EQ(center.submit(0, 1, third), Saved::conflict);
}

TEST_F(Rivals, OneThatAllHaveTakenBeatsAnotherThoughItsWriterDiedAfterTheSnapshotsEnd) {
  center.settle(1, std::nullopt);
  center.network.drop_if([](ReplicaId, ReplicaId, const auto& message) { return message.has_reply(); });
  send(0, first);
  center.world.run_for(100ms);
  center.machine(0).crash();
  center.network.drop_if({});
  ASSERT_TRUE(center.start_all(5s));
  EXPECT_EQ(center.submit(1, 1, second), Saved::conflict);
  EXPECT_EQ(center.submit(1, 1, first), Saved::yes);
}

TEST_F(Rivals, AConflictStaysWhenAnOldDiskBringsBackAVoteThatNobodyHadRead) {
  center.settle(1, std::nullopt);
  center.world.run_for(5s);
  const auto leave_a_vote = [&](const Blob& content) {
    center.isolate(0);
    ASSERT_EQ(center.submit(0, 1, content), Saved::unavailable);
    center.machine(0).crash();
    center.world.heal();
  };
  leave_a_vote(first);
  const auto lost = center.disk(0).image();
  center.disk(0).restore({});
  ASSERT_TRUE(center.start_all());
  leave_a_vote(second);
  auto without_the_blob = center.disk(0).image();
  ASSERT_EQ(without_the_blob.blobs.erase(second.digest), 1);
  center.disk(0).restore(without_the_blob);
  ASSERT_TRUE(center.start_all());
  center.world.run_for(5s);
  const Blob third = submission_of(1, 2);
  ASSERT_EQ(center.submit(0, 1, third), Saved::conflict);

  center.machine(0).crash();
  center.disk(0).restore(lost);
  ASSERT_TRUE(center.start_all());
  center.world.run_for(5s);
  EXPECT_EQ(center.submit(0, 1, third), Saved::conflict);
}

TEST_F(Rivals, NoneIsToldOfAConflictWithVotesThatMayYetBeLost) {
  center.ledger.cut_off = {0, 1, 2};
  center.machine(2).crash();
  ASSERT_EQ(center.submit(0, 1, first), Saved::unwitnessed);
  EXPECT_EQ(center.submit(1, 1, second), Saved::unavailable);
  center.ledger.cut_off.clear();
  EXPECT_EQ(center.submit(1, 1, second), Saved::conflict);
}

}  // namespace
}  // namespace tieline::store
