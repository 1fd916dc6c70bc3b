// A replica starts on a disk of another history, which is shorter or longer than its federation's.

#include <set>
#include <tuple>

#include "round/strays.hpp"

namespace tieline::round::testing {
namespace {

constexpr std::uint64_t seed = 1;
constexpr ReplicaId stray{CenterId{1}, 1};
constexpr ReplicaId sibling{CenterId{1}, 0};

class StrayDisk : public ::testing::TestWithParam<std::tuple<Stray, int>> {
 protected:
  void SetUp() override {
    leave_the_common_history(federation);
    federation.publish(1);
    federation.world().run_for(1s);
  }

  void expect_it_stops_only_itself() {
    federation.world().run_for(10s);
    for (const ReplicaId id : federation.membership().replicas()) {
      EXPECT_EQ(federation.replica(id)->ledger().forked(), id == stray);
      EXPECT_EQ(federation.serves(id), id != stray);
    }
    expect_read_position(federation, sibling);
    federation.publish(2);
    federation.lose_disk(stray);
    federation.machine(stray).start();
    ASSERT_TRUE(federation.await_ready(5s));
    federation.audit(1);
    federation.publish(3);
  }

  Federation::Shape shape{.buses = 100, .outages = 12};
  Disks disks = stray_disks(std::get<Stray>(GetParam()), seed, shape, std::get<int>(GetParam()));
  Federation federation{seed, shape};
};

TEST_P(StrayDisk, GivesItsSiblingsNothing) {
  federation.lose_disk(stray, disks.at(stray));
  // It stops itself only once its ledger has heard from most of a center.
  federation.peers().drop_if([](ReplicaId from, ReplicaId to, const auto&) { return from == stray || to == stray; });
  federation.machine(stray).start();
  federation.world().run_for(5s);
  EXPECT_FALSE(federation.replica(stray)->store().healthy());
  federation.peers().drop_if(nullptr);
  expect_it_stops_only_itself();
}

TEST_P(StrayDisk, IsNotCopiedByEmptiedReplicasThatHearItFirst) {
  const std::vector<ReplicaId> all = federation.membership().replicas();
  const std::vector<ReplicaId> emptied = {{CenterId{2}, 0}, {CenterId{3}, 2}};
  for (const ReplicaId id : all) {
    federation.machine(id).crash();
  }
  federation.lose_disk(stray, disks.at(stray));
  federation.machine(stray).start();
  for (const ReplicaId id : emptied) {
    federation.lose_disk(id);
    federation.machine(id).start();
  }
  federation.world().run_for(5s);
  for (const ReplicaId id : all) {
    federation.machine(id).start();
  }
  federation.world().run_for(10s);  // The grace.
  expect_it_stops_only_itself();
}

// Only that much of its own ledger would show whether the sender's is a stray one.
TEST(ALongerHistory, GetsNoWriteAcknowledged) {
  Federation federation(seed, {.buses = 100, .outages = 12});
  center::StoreMessage write;
  std::set<std::uint64_t> answered;
  federation.siblings().drop_if([&](ReplicaId from, ReplicaId to, const wire::CenterEnvelope& envelope) {
    if (from == sibling && to == stray && envelope.store().request().has_write()) {
      write = envelope.store();
    } else if (from == stray && envelope.store().has_reply()) {
      answered.insert(envelope.store().call());
    }
    return false;
  });
  for (int snapshot = 1; snapshot <= 10 && !write.has_request(); ++snapshot) {
    federation.publish(snapshot);
  }
  ASSERT_TRUE(write.has_request());
  for (const std::uint64_t ahead : {0, 1000}) {
    wire::CenterEnvelope envelope;
    center::StoreMessage& again = *envelope.mutable_store() = write;
    again.set_call(~write.call() + ahead);
    again.set_ledger_position(write.ledger_position() + ahead);
    federation.siblings().inject(sibling, stray, envelope);
    federation.world().run_for(5s);
    EXPECT_EQ(answered.contains(again.call()), ahead == 0);
  }
  federation.siblings().drop_if(nullptr);
}

INSTANTIATE_TEST_SUITE_P(ShorterOrLonger, StrayDisk,
                         ::testing::Combine(::testing::Values(Stray::foreign, Stray::passed_over),
                                            ::testing::Values(2, 12)));

}  // namespace
}  // namespace tieline::round::testing
