// The model check's counterexamples, played against the real code. The test acts as the two other replicas.

#include <gtest/gtest.h>

#include "ledger/cluster.hpp"
#include "ledger/rows.hpp"
#include "proto/ledger_rows.pb.h"

namespace tieline::ledger {
namespace {

using namespace std::chrono_literals;
using Message = peer::LedgerMessage;

class ColdRace : public testing::Test {
 protected:
  ColdRace() {
    cluster.network().tap([this](ReplicaId, ReplicaId, const Message& message) {
      if (message.has_prepare()) {
        ballot = message.prepare();
      }
      offered = offered || message.has_accept();
    });
    cluster.machine(proposer).start();
    cluster.world().run_for(10ms);
    hello(first, 11);
    hello(second, 21);
    cluster.world().run_for(50ms);
  }

  void send(ReplicaId from, std::uint64_t boot, Message message) {
    message.set_format(1);
    message.set_protocol(first_protocol);
    message.set_newest_protocol(first_protocol);
    message.set_boot(boot);
    message.set_chain(Digest{}.bytes());
    cluster.network().inject(from, proposer, std::move(message));
  }

  void hello(ReplicaId from, std::uint64_t boot) {
    Message message;
    message.mutable_hello()->set_answers(true);
    send(from, boot, message);
  }

  void vote(ReplicaId from, std::uint64_t boot, Message::Vote* (Message::*kind)()) {
    Message message;
    (message.*kind)()->set_slot(1);
    *(message.*kind)()->mutable_ballot() = ballot;
    send(from, boot, message);
    cluster.world().run_for(10ms);
  }

  void promise(ReplicaId from, std::uint64_t boot) { vote(from, boot, &Message::mutable_promised); }
  void accept(ReplicaId from, std::uint64_t boot) { vote(from, boot, &Message::mutable_accepted); }

  Cluster cluster{1, {3}};
  ReplicaId proposer = replica(1, 0);
  ReplicaId first = replica(1, 1);
  ReplicaId second = replica(1, 2);
  peer::Ballot ballot;
  bool offered = false;
};

TEST_F(ColdRace, APromiseFromABootNewerThanTheBallotDoesNotCount) {
  promise(first, 11);
  promise(second, 22);
  EXPECT_FALSE(offered);
  promise(second, 21);
  EXPECT_TRUE(offered);
}

TEST_F(ColdRace, AnAcceptanceFromABootNewerThanTheBallotDoesNotCount) {
  promise(first, 11);
  promise(second, 21);
  accept(second, 22);
  EXPECT_TRUE(cluster.history().empty());
  accept(first, 11);
  EXPECT_EQ(cluster.history().size(), 1);
}

TEST_F(ColdRace, APromiseIsOnDiskBeforeItIsSent) {
  rows::Head synced;
  cluster.network().tap([&](ReplicaId, ReplicaId to, const Message& message) {
    if (to == first && message.has_promised()) {
      ASSERT_TRUE(decode_row(cluster.machine(proposer).disk().image().rows.at(std::string(head_key)), synced));
    }
  });
  Message prepare;
  prepare.mutable_prepare()->set_cold(true);
  prepare.mutable_prepare()->set_round(7);
  send(first, 11, prepare);
  cluster.world().run_for(10ms);
  EXPECT_EQ(synced.votes().promised().round(), 7);
}

TEST_F(ColdRace, NoSilenceCompletesABallot) {
  promise(first, 11);
  for (Duration waited{}; waited < 3 * Cluster::grace; waited += 500ms) {
    hello(first, 11);
    promise(first, 11);
    cluster.world().run_for(500ms);
  }
  EXPECT_FALSE(offered);
  promise(second, 21);
  EXPECT_TRUE(offered);
}

}  // namespace
}  // namespace tieline::ledger
