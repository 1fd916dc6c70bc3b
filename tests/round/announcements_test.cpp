// Announcements among many centers.

#include <gmock/gmock.h>

#include <ranges>

#include "round/phases.hpp"
#include "round/pin.hpp"

namespace tieline::round::testing {
namespace {

using ::testing::ElementsAre;

constexpr auto deadline = 30s;
constexpr int centers = 18;
constexpr CenterId last{centers};

Federation::Shape many(std::uint32_t replicas, std::optional<int> hubs) {
  return {.centers = centers,
          .replicas = replicas,
          .buses = 10 * centers,
          .outages = centers,
          .ties_per_center = 2,
          .deadline = deadline,
          .hubs = hubs};
}

/// Of the burst from 3 to 15, only the first is complete. Each of the others lacks one of two centers.
void submit_burst(Federation& federation, CenterId center) {
  for (int snapshot = 3; snapshot <= 15; ++snapshot) {
    if (snapshot == 3 || raw(center) != 2U + snapshot % 2) {
      federation.submit(snapshot, center);
    }
  }
}

TEST(Announcements, OfACompleteSnapshotBelowSkippedIdsComeSoon) {
  for (const bool one_feed_is_early : {false, true}) {
    SCOPED_TRACE(one_feed_is_early);
    Federation federation(1, many(1, std::nullopt));
    federation.publish(1);  // It may activate a protocol version, which announces everything anew.
    federation.world().conditions().between_centers = {150ms, 150ms};
    federation.world().run_for(5s);
    if (one_feed_is_early) {
      submit_burst(federation, last);
      federation.world().run_for(100ms);
    }
    federation.submit_everywhere(2);
    ASSERT_FALSE(federation.outcome(2, 600ms).has_published());
    for (const Center& center : federation.membership().centers) {
      if (!one_feed_is_early || center.id != last) {
        submit_burst(federation, center.id);
      }
    }
    ASSERT_TRUE(federation.outcome(2).has_published());
    EXPECT_TRUE(federation.outcome(3, deadline / 3).has_published());
  }
}

/// The last center goes once snapshot 2 is in hand. An advisory study of 3 needs to know that only it is missing.
void expect_to_await_only_the_absent(const Federation::Shape& shape, const std::function<void(Federation&)>& leave) {
  Federation federation(1, shape);
  spread_out(federation);
  federation.publish(1);
  federation.world().run_for(5s);
  federation.on_first(base_case.match(), [&](ReplicaId, ReplicaId, const peer::RoundMessage&) {
    federation.world().after({}, [&] { leave(federation); });
  });
  federation.submit_everywhere(2);
  ASSERT_FALSE(federation.outcome(2, 5s).has_published());
  const auto others = federation.membership().centers | std::views::take(centers - 1);
  for (const Center& center : others) {
    federation.submit(3, center.id);
  }
  federation.world().run_for(3s);
  for (const Center& center : others) {
    const Pending pending = federation.replica({center.id, 0})->rounds().pending(SnapshotId{3}).value_or(Pending());
    ASSERT_THAT(pending.missing, ElementsAre(last)) << "at center " << raw(center.id);
  }
}

TEST(Announcements, ComeThoughTheSnapshotInHandHasLostACenter) {
  for (const Federation::Shape& shape : {many(1, std::nullopt), many(3, 3)}) {
    SCOPED_TRACE(shape.replicas);
    for (const auto fault : {&simulation::Machine::crash, &simulation::Machine::pause}) {
      expect_to_await_only_the_absent(shape, [&](Federation& federation) { federation.each_replica_of(last, fault); });
    }
    expect_to_await_only_the_absent(shape, [](Federation& federation) { federation.cut_off(last); });
  }
}

TEST(GatheredAnnouncements, CostAFewMessagesForEachReplica) {
  Federation federation(1, many(3, std::nullopt));
  int sent = 0;
  federation.peers().drop_if([&](ReplicaId, ReplicaId, const wire::PeerEnvelope& envelope) {
    const peer::RoundMessage& message = envelope.round();
    sent += message.has_announcement() || message.has_to_gather() || message.has_announcements() ? 1 : 0;
    return false;
  });
  federation.publish(1);
  EXPECT_LE(sent, 4 * 3 * centers);
}

TEST(GatheredAnnouncements, PassAGathererOfWhichOneReplicaIsPaused) {
  for (const std::uint32_t index : {0, 1, 2}) {
    Federation federation(1, many(3, std::nullopt));
    const Duration usual = federation.publish(1);
    federation.machine({rendezvous_order(SnapshotId{2}, federation.membership()).front().center, index}).pause();
    EXPECT_LT(federation.publish(2), usual + 1s) << index;
  }
}

TEST(GatheredAnnouncements, ReachAllThoughTheGathererIsAway) {
  Federation federation(1, many(3, std::nullopt));
  federation.publish(1);
  const CenterId gatherer = rendezvous_order(SnapshotId{2}, federation.membership()).front().center;
  federation.each_replica_of(gatherer, &simulation::Machine::pause);
  std::vector<Center> others = federation.membership().centers;
  std::erase_if(others, [&](const Center& center) { return center.id == gatherer; });
  for (const Center& center : others) {
    federation.submit(2, center.id);
  }
  federation.world().run_for(5s);
  for (const Center& center : others) {
    EXPECT_THAT(federation.replica({center.id, 0})->rounds().pending(SnapshotId{2})->missing, ElementsAre(gatherer));
  }
  EXPECT_THAT(federation.outcome(2, deadline).incomplete().missing_centers(), ElementsAre(raw(gatherer)));
}

}  // namespace
}  // namespace tieline::round::testing
