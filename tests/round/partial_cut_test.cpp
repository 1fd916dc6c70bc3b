// A minority of every center loses some of its links, and still answers probes on the others.

#include "round/phases.hpp"
#include "round/pin.hpp"

namespace tieline::round::testing {
namespace {

enum class From { siblings, other_centers, one_center };
enum class Lost { both_ways, sent, received };

bool includes(From from, CenterId own, CenterId other) {
  return from == From::one_center ? raw(other) == raw(own) % 3 + 1 : (other == own) == (from == From::siblings);
}

class PartialCut : public ::testing::TestWithParam<std::tuple<From, Lost, std::uint32_t>> {
 protected:
  PartialCut() { spread_out(federation); }

  void cut_minorities(std::uint32_t first) {
    const auto [from, lost, replicas] = GetParam();
    const std::vector<ReplicaId> all = federation.membership().replicas();
    for (const ReplicaId victim : all) {
      for (const ReplicaId other : all) {
        const bool chosen = (victim.index + first + raw(victim.center)) % replicas < replicas / 2;
        if (!chosen || other == victim || !includes(from, victim.center, other.center)) {
          continue;
        }
        if (lost != Lost::received) {
          federation.world().cut(victim, other);
        }
        if (lost != Lost::sent) {
          federation.world().cut(other, victim);
        }
      }
    }
  }

  /// From the first announcement, since a client may have to try several replicas before that.
  double publish_ms() {
    Duration began{};
    federation.on_first(announcing.match(),
                        [&](ReplicaId, ReplicaId, const auto&) { began = federation.world().elapsed(); });
    federation.submit_everywhere(++snapshot);
    EXPECT_TRUE(federation.outcome(snapshot).has_published());
    return ms(federation.world().elapsed() - began);
  }

  Federation federation{1, {.replicas = std::get<2>(GetParam()), .buses = 300, .outages = 200, .deadline = 30s}};
  int snapshot = 0;
};

// The fallbacks for a solve that has stalled take 6 s and more at this deadline.
TEST_P(PartialCut, CostsLittleInAnyPhaseAndAfterwards) {
  const double usual_ms = publish_ms();
  std::uint32_t first = 0;
  for (const Phase& phase : all_phases) {
    federation.on_first(phase.match(), [&](ReplicaId, ReplicaId, const auto&) { cut_minorities(first++); });
    for (int turn = 0; turn < 3; ++turn) {
      EXPECT_LT(publish_ms() - usual_ms, 3000) << phase << ", snapshot " << snapshot;
    }
    federation.world().heal();
    federation.world().run_for(4s);
    federation.audit(snapshot);
  }
}

INSTANTIATE_TEST_SUITE_P(Round, PartialCut,
                         ::testing::Combine(::testing::Values(From::siblings, From::other_centers, From::one_center),
                                            ::testing::Values(Lost::both_ways, Lost::sent, Lost::received),
                                            ::testing::Values(3U, 5U)));

double time_ms(Federation& federation, int snapshot) {
  Duration began{};
  federation.on_first(base_solved.match(),
                      [&](ReplicaId, ReplicaId, const auto&) { began = federation.world().elapsed(); });
  federation.submit_everywhere(snapshot);
  EXPECT_TRUE(federation.outcome(snapshot).has_published());
  return ms(federation.world().elapsed() - began);
}

// Those replicas still reach one of that center, which stands with them and is parted from its siblings.
TEST(CommonSecondSite, CostsLittleWhenItLosesOneCentersMainSite) {
  Federation federation(1, {.centers = 6, .buses = 360, .outages = 200, .deadline = 30s});
  spread_out(federation);
  const double usual_ms = time_ms(federation, 1);
  std::vector<ReplicaId> second_site;
  for (const Center& center : federation.membership().centers) {
    second_site.push_back({center.id, 0});
  }
  federation.world().partition(second_site, std::array{ReplicaId{CenterId{1}, 1}, ReplicaId{CenterId{1}, 2}});
  time_ms(federation, 2);
  for (int snapshot = 3; snapshot < 9; ++snapshot) {
    EXPECT_LT(time_ms(federation, snapshot), usual_ms + 500) << snapshot;
  }
}

TEST(LongFullDisk, HoldsUpNoSnapshotThatItWouldCombine) {
  constexpr int records = 2100;
  Federation federation(1, {.deadline = 30s});
  int snapshot = 2 * records;
  const ReplicaId full = rendezvous_order(SnapshotId(snapshot), federation.membership()).front();
  const ReplicaId sound{full.center, (full.index + 1) % 3};
  federation.machine(full).disk().set_full(true);
  for (int refused = 1; refused <= records; ++refused) {
    peer::Record record;
    record.mutable_incomplete()->set_snapshot(refused);
    federation.replica(sound)->ledger().propose(record);
  }
  ASSERT_TRUE(federation.outcome(records).has_incomplete());
  federation.submit_everywhere(snapshot);
  EXPECT_TRUE(federation.outcome(snapshot, 3s).has_published());
}

TEST(Sibling, VouchesForACenterToAReplicaThatAsksSeldom) {
  Federation federation(1, {});
  federation.world().conditions().between_centers = {1ms, 2ms};
  federation.publish(1);
  const ReplicaId strained{CenterId{1}, 0};
  bool is_vouched = false;
  federation.siblings().drop_if([&](ReplicaId, ReplicaId to, const wire::CenterEnvelope& envelope) {
    is_vouched = is_vouched || (to == strained && !envelope.intra_center().common().probe_reply().centers().empty());
    return false;
  });
  const auto ask_about = [&](std::uint32_t center) {
    federation.world().run_for(1s);
    wire::CenterEnvelope question;
    question.mutable_intra_center()->mutable_common()->mutable_probe()->add_centers(center);
    for (int tick = 0; tick < 10; ++tick) {
      is_vouched = false;
      federation.siblings().inject(strained, {strained.center, 1}, question);
      federation.world().run_for(100ms);
    }
    return is_vouched;
  };
  EXPECT_TRUE(ask_about(2));
  federation.each_replica_of(CenterId{2}, &simulation::Machine::pause);
  EXPECT_FALSE(ask_about(2));
}

}  // namespace
}  // namespace tieline::round::testing
