// Among many replicas a slow or crowded ledger must not answer with more ballots and votes.

#include <gtest/gtest.h>

#include "ledger/cluster.hpp"

namespace tieline::ledger {
namespace {

using namespace std::chrono_literals;

class Crowd : public testing::Test {
 protected:
  static constexpr std::uint32_t centers = 44;
  static constexpr std::uint64_t replicas = 3 * std::uint64_t{centers};

  void SetUp() override {
    cluster.start_all();
    ASSERT_TRUE(cluster.settle(30s));
    cluster.world().run_for(2s);
    cluster.world().conditions().between_centers = {20ms, 21ms};
    cluster.network().drop_if([this](ReplicaId, ReplicaId, const peer::LedgerMessage& message) {
      votes += message.has_accepted() ? 1 : 0;
      return false;
    });
    before = cluster.world().counters();
  }
  void TearDown() override { EXPECT_EQ(cluster.violation(), ""); }

  std::uint64_t counted(const std::string& what) { return cluster.world().counted(what) - before[what]; }

  Cluster cluster{1, std::vector<std::uint32_t>(centers, 3)};
  simulation::Counters before;
  std::uint64_t votes = 0;
};

TEST_F(Crowd, ASlowDecisionMakesProposersOfFewAndAllVotesGoRoundOnce) {
  cluster.world().conditions().cores = 0.003;
  ASSERT_TRUE(cluster.publish(replica(1, 0), 1, 60s));
  cluster.world().run_for(10s);
  EXPECT_LT(counted("ledger_slot_stalled"), replicas / 8);
  EXPECT_LT(votes, replicas * replicas * 3 / 2);
}

TEST_F(Crowd, ARecordWhoseProposerIsGoneIsStillSeenThrough) {
  cluster.network().drop_if([](ReplicaId, ReplicaId, const auto& message) { return message.has_accepted(); });
  cluster.ledger(replica(1, 0)).propose(published(1));
  cluster.world().run_for(100ms);
  cluster.machine(replica(1, 0)).crash();
  cluster.network().drop_if({});
  EXPECT_TRUE(
      cluster.world().run_until([&] { return cluster.ledger(replica(2, 0)).outcome(SnapshotId{1}).has_value(); }, 3s));
}

TEST_F(Crowd, AllRegisterTheirModelsAtOnceWithFewBallotsEach) {
  cluster.world().conditions().cores = 0.05;
  const std::size_t slots = cluster.history().size() + centers;
  for (const ReplicaId id : cluster.everyone()) {
    cluster.ledger(id).propose(model_registered(raw(id.center), "model"));
  }
  ASSERT_TRUE(cluster.world().run_until([&] { return cluster.history().size() >= slots; }, 120s));
  RecordProperty("ballots", static_cast<int>(counted("ledger_ballot")));
  RecordProperty("ms", static_cast<int>(cluster.world().elapsed() / 1ms));
  EXPECT_LT(counted("ledger_ballot"), replicas + 4 * std::uint64_t{centers});
  EXPECT_LT(votes, 4 * replicas * centers);
}

TEST_F(Crowd, OneAsksAllHoweverLongTheOthersTakeToCome) {
  cluster.crash_all();
  std::set<ReplicaId> asking;
  cluster.network().tap([&](ReplicaId from, ReplicaId, const peer::LedgerMessage& message) {
    if (message.hello().asks_all() && !cluster.ledger(replica(1, 0)).enrolled()) {
      asking.insert(from);
    }
  });
  for (const ReplicaId id : cluster.everyone()) {
    cluster.machine(id).start();
    cluster.world().run_for(500ms);
  }
  EXPECT_TRUE(cluster.settle(2s));
  EXPECT_LT(asking.size(), 8);
}

TEST_F(Crowd, FewAskAllWhenAReplicaOfEachCenterRestarts) {
  std::set<ReplicaId> asking;
  cluster.network().tap([&](ReplicaId from, ReplicaId, const peer::LedgerMessage& message) {
    if (message.hello().asks() && message.hello().asks_all()) {
      asking.insert(from);
    }
  });
  for (std::uint32_t index = 0; index < 3; ++index) {
    asking.clear();
    for (std::uint32_t center = 1; center <= centers; ++center) {
      cluster.machine(replica(center, index)).restart();
    }
    EXPECT_TRUE(cluster.settle(3s));
    EXPECT_LT(asking.size(), 8);
  }
}

TEST_F(Crowd, AllNameTheAbsentOnceNoMoreCome) {
  cluster.crash_all();
  for (std::uint32_t center = 1; center <= centers; ++center) {
    cluster.machine(replica(center, 0)).start();
  }
  cluster.world().run_for(Cluster::grace);
  for (std::uint32_t center = 1; center <= centers; ++center) {
    EXPECT_EQ(cluster.ledger(replica(center, 0)).absent().size(), 2 * centers);
  }
}

TEST_F(Crowd, FewTakeOverFromACollectorThatHangs) {
  const ReplicaId collector = replica(7, 1);
  ASSERT_TRUE(cluster.publish(collector, 1));
  ASSERT_TRUE(cluster.settle(1s));
  cluster.machine(collector).pause();
  std::vector<ReplicaId> others = cluster.everyone();
  std::erase(others, collector);
  for (const ReplicaId id : others) {
    cluster.ledger(id).declare({});
  }
  cluster.world().run_for(1s);
  EXPECT_TRUE(std::ranges::all_of(others, [&](ReplicaId id) { return cluster.ledger(id).caught_up_once(id); }));
  EXPECT_LT(counted("ledger_ballot"), replicas / 4);
}

TEST_F(Crowd, AnOutcomePassesACollectorThatIsNeverDone) {
  const auto declare_for = [&](Duration span) {
    for (; span > 0ms; span -= 10ms) {
      cluster.ledger(replica(3 + cluster.world().random().below(centers - 2), 0)).declare({});
      cluster.world().run_for(10ms);
    }
  };
  for (std::uint32_t snapshot = 1; snapshot <= 12; ++snapshot) {
    declare_for(500ms + snapshot * 10ms);
    const bool is_solved = snapshot % 4 == 0;
    cluster.ledger(replica(1, snapshot % 3)).propose(is_solved ? published(snapshot) : incomplete(snapshot));
    declare_for(is_solved ? 400ms : 600ms);
    EXPECT_TRUE(cluster.ledger(replica(2, 0)).outcome(SnapshotId{snapshot})) << snapshot;
  }
}

// On short CPU the declarations wait so long for their collector that they bring urgent ballots of their own.
TEST_F(Crowd, ARefusalIsNotStarvedByAnEndlessContestOfDeclarations) {
  cluster.world().conditions().cores = 0.01;
  const auto declare_for = [&](Duration span) {
    for (; span > 0ms; span -= 50ms) {
      cluster.ledger(replica(3 + cluster.world().random().below(centers - 2), 0)).declare({});
      cluster.world().run_for(50ms);
    }
  };
  declare_for(10s);
  for (std::uint32_t snapshot = 1; snapshot <= 6; ++snapshot) {
    Ledger& ledger = cluster.ledger(replica(1, snapshot % 3));
    ledger.propose(model_registered(1, std::to_string(snapshot)));
    ledger.propose(incomplete(snapshot));
    declare_for(20s);
    EXPECT_TRUE(cluster.ledger(replica(2, 0)).outcome(SnapshotId{snapshot})) << snapshot;
  }
}

TEST_F(Crowd, ARecordIsDecidedThoughNoReplicaHearsItsSiblings) {
  cluster.network().drop_if(
      [](ReplicaId from, ReplicaId to, const auto&) { return from != to && from.center == to.center; });
  EXPECT_TRUE(cluster.publish(replica(1, 0), 1, 1s));
}

TEST_F(Crowd, ARecordThatARelayLosesIsFetchedFromOthersThanItsProposer) {
  const ReplicaId proposer = replica(1, 0);
  cluster.network().drop_if([&](ReplicaId from, ReplicaId to, const peer::LedgerMessage& message) {
    return (message.has_accept() && raw(to.center) > 30) || (from == proposer && message.entries().records_size() > 0);
  });
  ASSERT_TRUE(cluster.publish(proposer, 1));
  EXPECT_TRUE(cluster.settle(200ms));
}

}  // namespace
}  // namespace tieline::ledger
