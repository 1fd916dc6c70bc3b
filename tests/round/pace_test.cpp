// Snapshots that come faster than they are solved, where a solve takes much of the deadline.

#include <gmock/gmock.h>

#include <map>
#include <ranges>

#include "round/phases.hpp"
#include "round/pin.hpp"

namespace tieline::round::testing {
namespace {

/// Distance makes a solve take the same time in every snapshot.
class SteadyOverload : public ::testing::Test {
 protected:
  static constexpr int first = 10;
  static constexpr int count = 30;

  void spread(Duration delay) { federation.world().conditions().between_centers = {delay, delay + 200us}; }

  /// Sets the distance at which a solve takes about that part of the deadline, and gives its time.
  Duration take_share_of_deadline(double share) {
    constexpr Duration trial_delay = 200ms;
    spread(trial_delay);
    federation.publish(1);
    federation.publish(2);
    const Duration took = federation.publish(3);
    spread(std::chrono::duration_cast<Duration>(trial_delay * (share * ms(deadline) / ms(took))));
    federation.publish(4);
    return federation.publish(5);
  }

  /// The same readings each time. Gives how often each reason ends those from `first_counted` on, with none for a
  /// solution.
  std::map<peer::Reason, int> feed(Duration period, int first_counted = first) {
    for (int snapshot = first; snapshot < first + count; ++snapshot) {
      for (const Center& center : federation.membership().centers) {
        federation.submit_rival(snapshot, center.id, federation.inputs().readings(center.id, 5));
      }
      federation.world().run_for(period);
    }
    std::map<peer::Reason, int> ends;
    for (int snapshot = first_counted; snapshot < first + count - 1; ++snapshot) {
      const peer::Record record = federation.outcome(snapshot);
      EXPECT_TRUE(record.has_published() || record.has_incomplete()) << snapshot;
      ++ends[record.incomplete().reason()];
    }
    return ends;
  }

  static constexpr std::chrono::milliseconds deadline = 10s;
  Federation federation{1, {.buses = 90, .outages = 9, .deadline = deadline}};
};

TEST_F(SteadyOverload, PublishesSomeAndSupersedesTheRest) {
  const Duration solve = take_share_of_deadline(0.75);
  auto ends = feed(solve * 2 / 3);
  EXPECT_GE(ends[peer::REASON_NONE], count * 2 / 5);
  EXPECT_EQ(ends[peer::REASON_NONE] + ends[peer::REASON_SUPERSEDED], count - 1);
  EXPECT_GT(federation.counted("gave_way"), 0);
}

TEST_F(SteadyOverload, GivesNoWayWhileThoseThatWaitHaveTimeEnough) {
  const Duration solve = take_share_of_deadline(0.48);
  auto ends = feed(solve / 2);
  EXPECT_GE(ends[peer::REASON_NONE], count * 2 / 5);
  EXPECT_EQ(ends[peer::REASON_NONE] + ends[peer::REASON_SUPERSEDED], count - 1);
  EXPECT_EQ(federation.counted("gave_way"), 0);
}

// What the last solution took then says nothing of the next.
TEST_F(SteadyOverload, PublishesAgainAfterSolvesHaveBecomeSlower) {
  const Duration solve = take_share_of_deadline(0.8);
  const auto slow = federation.world().conditions().between_centers;
  spread(1ms);
  federation.publish(6);
  spread(2s);  // The first of the overload is late.
  federation.world().after(deadline * 3 / 4, [&] { federation.world().conditions().between_centers = slow; });
  auto ends = feed(solve * 2 / 3, first + 10);
  EXPECT_GE(ends[peer::REASON_NONE], 7);
  EXPECT_EQ(ends[peer::REASON_LATE], 0);
}

// The combiner of 3 lacks the announcements of 2, which another has begun.
TEST(ARush, FetchesTheAnnouncementsOfAClaimedSnapshotBeforeItBeginsAnother) {
  Federation federation(1, {.centers = 22, .buses = 220, .outages = 22, .ties_per_center = 2});
  federation.world().conditions().compute = {40ms, 60ms};
  const ReplicaId unaware = rendezvous_order(SnapshotId{3}, federation.membership()).front();
  bool is_unaware = true;
  bool knew_only_the_higher = false;
  bool has_solved_both = false;
  federation.peers().drop_if([&](ReplicaId, ReplicaId to, const auto& envelope) {
    const peer::RoundMessage& sent = envelope.round();
    const bool tells_announcements = to == unaware && (sent.has_announcements() || sent.has_announcement());
    if (sent.snapshot() == 3 && federation.counted("published") < 2) {
      knew_only_the_higher = knew_only_the_higher || (sent.has_announcements() && is_unaware);
      has_solved_both = has_solved_both || sent.request().has_question();
    }
    return is_unaware && sent.snapshot() == 2 && tells_announcements;
  });
  federation.publish(1);
  federation.submit(1000, CenterId{1});  // A combiner claims its turn only while it knows of several.
  federation.world().run_for(2s);
  const auto claims = [](ReplicaId, ReplicaId, const auto& sent) {
    return sent.snapshot() == 2 && sent.has_best_base();
  };
  federation.on_first(claims, [&](ReplicaId, ReplicaId, const auto&) {
    federation.submit_everywhere(3);
    federation.world().after(700ms, [&] { is_unaware = false; });
  });
  federation.submit_everywhere(2);
  federation.audit(2);
  federation.audit(3);
  EXPECT_TRUE(knew_only_the_higher);
  EXPECT_FALSE(has_solved_both);
}

}  // namespace
}  // namespace tieline::round::testing
