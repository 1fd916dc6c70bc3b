// Many small members, which deal with each other through delegates. Times are simulated, so they do not vary.

#include "round/regions.hpp"

#include <gmock/gmock.h>

#include "base/malformed.hpp"
#include "round/phases.hpp"

namespace tieline::round::testing {
namespace {

using ::testing::ElementsAre;

Federation::Shape members(int centers, std::uint32_t replicas) {
  return {
      .centers = centers, .replicas = replicas, .buses = 15 * centers, .outages = 3 * centers, .ties_per_center = 2};
}

constexpr Phase merging{"merging",
                        [](const peer::RoundMessage& sent) { return sent.request().has_merged_questions(); }};
constexpr std::array phases_of_a_delegate{
    Phase{"equivalents", [](const peer::RoundMessage& sent) { return sent.response().has_members_equivalents(); }},
    merging, Phase{"answers", [](const peer::RoundMessage& sent) { return sent.response().has_region_answers(); }},
    Phase{"manifests", [](const peer::RoundMessage& sent) { return sent.request().manifest().for_region(); }}};

int requests_among(int centers) {
  Federation federation(1, members(centers, 1));
  federation.world().conditions().compute = {1ms, 5ms};
  federation.world().conditions().load = 1;
  int requests = 0;
  federation.peers().drop_if([&](ReplicaId, ReplicaId, const wire::PeerEnvelope& envelope) {
    requests += envelope.round().has_request() ? 1 : 0;
    return false;
  });
  federation.publish(1);
  return requests;
}

// Without delegates they make nine times as many, and each pair has a question, an equivalent and a manifest at least.
TEST(Regions, ThreeTimesTheMembersMakeUnderSevenTimesTheRequests) {
  const int few = requests_among(33);
  const int many = requests_among(99);
  EXPECT_LT(many, 7 * few);
  EXPECT_LT(many, 2 * 99 * 99);
}

TEST(Regions, AcrossAWideAreaTheDutyRotatesAmongThoseThatAnswerSoonest) {
  std::vector<peer::Outline> all(100);
  solver::PerCenter<const peer::Outline*> outlines;
  for (std::uint32_t center = 0; center < all.size(); ++center) {
    outlines[CenterId{center}] = &all[center];
  }
  const auto latency = [](CenterId center) -> Duration { return raw(center) % 2 == 0 ? 150ms : 40ms; };
  std::set<std::uint32_t> delegates;
  for (std::uint64_t snapshot = 1; snapshot <= 6; ++snapshot) {
    peer::Base base;
    plan_regions(outlines, latency, true, SnapshotId{snapshot}, base);
    delegates.insert(base.delegates().at(0));
  }
  EXPECT_THAT(delegates, ElementsAre(1, 3, 5, 7, 9));
}

TEST(Regions, AcrossAWideAreaTheBaseLeavesTheCombinerOnceForEachCenter) {
  Federation federation(1, members(18, 3));
  federation.world().conditions().between_centers = {19ms, 21ms};
  int copies = 0;
  federation.peers().drop_if([&](ReplicaId, ReplicaId, const wire::PeerEnvelope& envelope) {
    copies += envelope.round().has_base() ? 1 : 0;
    return false;
  });
  federation.publish(1);
  EXPECT_EQ(copies, 17);
}

TEST(Regions, ACenterThatIsSilentForAWhileInASolveStartsNoEstimate) {
  Federation federation(1, members(18, 1));
  federation.world().conditions().between_centers = {19ms, 21ms};
  federation.publish(1);
  const auto asks_about_outages = [](ReplicaId, ReplicaId, const peer::RoundMessage& sent) {
    return sent.request().question().has_batch();
  };
  federation.on_first(asks_about_outages, [&](ReplicaId, ReplicaId to, const auto&) {
    federation.machine(to).pause();
    federation.world().after(5s, [&federation, to] { federation.machine(to).resume(); });
  });
  EXPECT_GT(federation.publish(2), 5s);
  EXPECT_EQ(federation.counted("study_conducted"), 0);
}

TEST(Regions, AcrossAWideAreaOnlyHubsCombine) {
  Federation::Shape shape = members(8, 3);
  shape.hubs = 2;
  Federation federation(1, shape);
  federation.world().conditions().between_centers = {19ms, 21ms};
  for (int snapshot = 1; snapshot <= 6; ++snapshot) {
    federation.publish(snapshot);
    EXPECT_LE(federation.outcome(snapshot).published().combiner_center(), 2);
  }
}

TEST(Regions, AcrossAWideAreaOneLateMemberHoldsBackOnlyItsRegionsManifests) {
  constexpr int centers = 100;
  constexpr CenterId late{50};
  Federation federation(1, members(centers, 1));
  spread_out(federation);
  const Duration held_until = federation.world().elapsed() + 6s;
  int early = 0;
  int all = 0;
  federation.peers().drop_if([&](ReplicaId from, ReplicaId, const wire::PeerEnvelope& envelope) {
    const bool is_early = federation.world().elapsed() < held_until;
    const int manifests = envelope.round().response().manifests().each_size();
    all += manifests;
    early += is_early ? manifests : 0;
    return is_early && from.center == late && envelope.round().response().has_manifest();
  });
  federation.publish(1);
  EXPECT_GT(all, centers * centers * 3 / 4);
  EXPECT_GT(early, all * 3 / 4);
}

class AmongMembers : public ::testing::Test {
 protected:
  AmongMembers() {
    federation.world().conditions().between_centers = {2ms, 3ms};
    federation.world().conditions().compute = {1ms, 10ms};
    federation.publish(++snapshot);
    usual = federation.publish(++snapshot);
  }

  /// `fault` is given the sender and the receiver of the phase's first message.
  Duration cost_of(const Phase& phase, const std::function<void(ReplicaId, ReplicaId)>& fault) {
    bool has_struck = false;
    federation.on_first(phase.match(), [&](ReplicaId from, ReplicaId to, const auto&) {
      has_struck = true;
      fault(from, to);
    });
    const Duration cost = federation.publish(++snapshot) - usual;
    EXPECT_TRUE(has_struck) << phase;
    federation.world().heal();
    for (const ReplicaId id : federation.membership().replicas()) {
      federation.machine(id).resume();
      federation.machine(id).start();
    }
    EXPECT_TRUE(federation.await_ready(20s));
    federation.publish(++snapshot);
    return cost;
  }

  Federation federation{1, members(33, 3)};
  int snapshot = 0;
  Duration usual{};
};

TEST_F(AmongMembers, ASiblingTakesThePlaceOfAKilledDelegate) {
  for (const Phase& phase : phases_of_a_delegate) {
    EXPECT_LT(ms(cost_of(phase, [&](ReplicaId from, ReplicaId) { federation.machine(from).crash(); })), 1000) << phase;
  }
  EXPECT_EQ(federation.counted("fresh_attempt"), 0);
}

TEST_F(AmongMembers, ASiblingTakesThePlaceOfAPausedDelegate) {
  for (const Phase& phase : phases_of_a_delegate) {
    EXPECT_LT(ms(cost_of(phase, [&](ReplicaId from, ReplicaId) { federation.machine(from).pause(); })), 1000) << phase;
  }
}

TEST_F(AmongMembers, ADelegateGoesRoundACutToOneReplica) {
  const auto cut = [&](ReplicaId from, ReplicaId to) { federation.world().partition({&from, 1}, {&to, 1}); };
  for (const Phase& phase : phases_of_a_delegate) {
    EXPECT_LT(ms(cost_of(phase, cut)), 2000) << phase;
  }
}

TEST_F(AmongMembers, ADelegateHasTheDetailsOfAFailedReplicaRestored) {
  cost_of(merging, [&](ReplicaId, ReplicaId victim) {
    // The details of its own batch answer nobody's question, so nobody could have them restored. They come singly.
    federation.siblings().drop_if([this, victim, struck = snapshot](ReplicaId from, ReplicaId, const auto& envelope) {
      return snapshot == struck && from == victim && envelope.intra_center().details().details_size() > 1;
    });
    federation.world().after(60ms, [this, victim] { federation.machine(victim).crash(); });
  });
  EXPECT_GT(federation.counted("detail_restored"), 10);
  EXPECT_EQ(federation.counted("fresh_attempt"), 0);
}

TEST_F(AmongMembers, ASnapshotOutlastsTheLossOfAllDetailsOfADelegate) {
  cost_of(merging, [&](ReplicaId, ReplicaId victim) {
    federation.siblings().drop_if([this, victim, struck = snapshot](ReplicaId from, ReplicaId, const auto& envelope) {
      return snapshot == struck && from == victim && envelope.intra_center().has_details();
    });
    federation.world().after(60ms, [this, victim] { federation.machine(victim).crash(); });
  });
  EXPECT_GT(federation.counted("detail_restored"), 10);
  EXPECT_LE(federation.counted("fresh_attempt"), 1);
}

TEST_F(AmongMembers, ASpoiltQuestionIsSentAgainByItsOwner) {
  federation.allow_malformed();
  bool is_spoilt = false;
  federation.peers().drop_if([&](ReplicaId from, ReplicaId to, wire::PeerEnvelope envelope) {
    if (!envelope.round().request().has_region_questions() || std::exchange(is_spoilt, true)) {
      return false;
    }
    envelope.mutable_round()->mutable_request()->mutable_region_questions()->set_questions(0, "\xff");
    federation.world().after(1ms, [=, this] { federation.peers().inject(from, to, envelope); });
    return true;
  });
  EXPECT_LT(federation.publish(++snapshot), usual + 1s);
  EXPECT_EQ(federation.counted(malformed_event), 1);
}

TEST_F(AmongMembers, ASilentMemberIsNamedAndNotItsDelegate) {
  for (const auto fault : {&simulation::Machine::pause, &simulation::Machine::crash}) {
    CenterId member{};
    federation.on_first(merging.match(), [&](ReplicaId, ReplicaId to, const auto&) {
      federation.each_replica_of(member = to.center, fault);
    });
    federation.submit_everywhere(++snapshot);
    const peer::Incomplete refusal = federation.outcome(snapshot, 14s).incomplete();
    EXPECT_EQ(refusal.reason(), peer::REASON_UNREACHABLE);
    EXPECT_THAT(refusal.missing_centers(), ElementsAre(raw(member)));
    federation.each_replica_of(member, &simulation::Machine::resume);
    federation.each_replica_of(member, &simulation::Machine::start);
    ASSERT_TRUE(federation.await_ready(20s));
    federation.publish(++snapshot);
  }
}

}  // namespace
}  // namespace tieline::round::testing
