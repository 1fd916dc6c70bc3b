// A center whose replicas are as far from each other as from other centers. Times are simulated, so they do not vary.

#include "round/phases.hpp"
#include "round/pin.hpp"

namespace tieline::round::testing {
namespace {

void scatter(Federation& federation) {
  spread_out(federation);
  federation.world().conditions().within_center = federation.world().conditions().between_centers;
}

/// Counts the seals whose blobs are sent, and loses the messages that `lose` accepts.
template <typename Lose>
void watch_seals(Federation& federation, int& sent, Lose lose) {
  federation.siblings().drop_if([&sent, lose](ReplicaId from, ReplicaId to, const wire::CenterEnvelope& envelope) {
    const center::StoreRequest& request = envelope.store().request();
    sent += request.write().has_mark() && request.blobs_size() > 0 ? 1 : 0;
    return lose(from, to, envelope.intra_center());
  });
}

TEST(FarSiblings, BuildTheSealThemselves) {
  Federation federation(1, busy);
  scatter(federation);
  federation.publish(1);
  int sent = 0;
  watch_seals(federation, sent, [](ReplicaId, ReplicaId, const auto&) { return false; });
  const std::uint64_t before = federation.counted("seal_rebuilt");
  federation.publish(2);
  EXPECT_EQ(federation.counted("seal_rebuilt") - before, 6);
  EXPECT_EQ(sent, 0);
}

TEST(FarSiblings, BuildItAlsoIfTheRequestOvertakesAManifest) {
  Federation federation(1, busy);
  scatter(federation);
  federation.publish(1);
  federation.world().conditions().within_center = {20ms, 24ms};
  int sent = 0;
  watch_seals(federation, sent, [](ReplicaId, ReplicaId, const auto&) { return false; });
  for (std::uint64_t snapshot = 2; snapshot < 8; ++snapshot) {
    federation.publish(snapshot);
  }
  EXPECT_EQ(sent, 0);
}

TEST(FarSiblings, BuildItAlsoIfTheyUsedToBeNear) {
  Federation federation(1, busy);
  federation.publish(1);
  scatter(federation);
  federation.publish(2);
  const std::uint64_t before = federation.counted("seal_rebuilt");
  federation.publish(3);
  EXPECT_EQ(federation.counted("seal_rebuilt") - before, 6);
}

TEST(FarSiblings, AreSentTheSealIfTheyLackAManifest) {
  Federation federation(1, busy);
  scatter(federation);
  int sent = 0;
  watch_seals(federation, sent,
              [](ReplicaId, ReplicaId, const auto& intra_center) { return intra_center.relayed().owner() == 2; });
  federation.publish(1);
  EXPECT_GE(sent, 3);
}

TEST(FarSiblings, AreSentTheSealIfTheirsDiffers) {
  Federation federation(1, busy);
  scatter(federation);
  int sent = 0;
  watch_seals(federation, sent, [&](ReplicaId from, ReplicaId to, const center::IntraCenterMessage& intra_center) {
    if (intra_center.has_relayed()) {
      wire::CenterEnvelope other;
      *other.mutable_intra_center() = intra_center;
      other.mutable_intra_center()
          ->mutable_relayed()
          ->mutable_manifest()
          ->mutable_manifest()
          ->mutable_outages(0)
          ->set_rotation_rad(1);
      federation.siblings().inject(from, to, other);
    }
    return intra_center.has_relayed();
  });
  federation.publish(1);
  EXPECT_GT(federation.counted("seal_rebuilt"), 0);
  EXPECT_GE(sent, 3);
}

TEST(FarSiblings, LostDetailsReopenTheirBatchesAndKeepTheBase) {
  Federation federation(1, busy);
  scatter(federation);
  std::optional<ReplicaId> victim;
  std::set<std::string> bases;
  federation.peers().drop_if([&](ReplicaId, ReplicaId, const wire::PeerEnvelope& envelope) {
    if (envelope.round().has_base()) {
      bases.insert(envelope.round().base().stamp().base());
      victim = victim.value_or(ReplicaId{CenterId{1}, (envelope.round().base().leads().at(1) + 1) % busy.replicas});
    }
    return envelope.round().request().repeats_size() > 0;  // Or a sibling would restore them.
  });
  federation.siblings().drop_if([&](ReplicaId from, ReplicaId, const auto& envelope) {
    return from == victim && envelope.intra_center().details().of_outages();
  });
  federation.on_first(manifests.match(),
                      [&](ReplicaId, ReplicaId, const auto&) { federation.machine(*victim).crash(); });
  federation.publish(1);
  EXPECT_GT(federation.counted("batches_reopened"), 0);
  EXPECT_EQ(bases.size(), 1);
}

TEST(FarSiblings, AWholeResultThatIsGoneIsSolvedAgain) {
  Federation federation(1, busy);
  scatter(federation);
  const ReplicaId combiner = rendezvous_order(SnapshotId{1}, federation.membership()).front();
  federation.siblings().drop_if([&](ReplicaId from, ReplicaId, const auto& envelope) {
    return from == combiner && envelope.intra_center().has_base_result();
  });
  federation.on_first(base_solved.match(),
                      [&](ReplicaId, ReplicaId, const auto&) { federation.machine(combiner).crash(); });
  EXPECT_LT(federation.publish(1), 2s);
  EXPECT_GT(federation.counted("fresh_attempt"), 0);
}

/// What it costs when `fault` strikes snapshot 5, at the first message that `match` accepts.
double cost_ms(Federation& federation, const Federation::Match& match, const std::function<void(ReplicaId)>& fault) {
  scatter(federation);
  federation.publish(1);
  const Duration usual = federation.publish(2);
  bool struck = false;
  federation.on_first(match, [&](ReplicaId from, ReplicaId, const auto&) {
    struck = true;
    fault(from);
  });
  const double cost = ms(federation.publish(5) - usual);
  EXPECT_TRUE(struck);
  return cost;
}

TEST(FarSiblings, AStandbyThatIsNotNeededSpreadsNoBase) {
  Federation federation(1, busy);
  scatter(federation);
  federation.publish(1);
  const std::uint64_t before = federation.counted("stood_by");
  for (int snapshot = 2; snapshot <= 5; ++snapshot) {
    federation.publish(snapshot);
  }
  EXPECT_EQ(federation.counted("stood_by") - before, 4);
  for (const char* waste : {"base_replaced", "silent_replica", "batch_doubled", "detail_restored"}) {
    EXPECT_EQ(federation.counted(waste), 0) << waste;
  }
}

TEST(FarSiblings, TheStandbysBaseStandsInForThatOfAPausedCombiner) {
  Federation federation(1, busy);
  const ReplicaId combiner = rendezvous_order(SnapshotId{5}, federation.membership()).front();
  const auto third_question = [&, asked = 0](ReplicaId from, ReplicaId, const peer::RoundMessage& sent) mutable {
    return from == combiner && sent.request().has_question() && ++asked > 4;
  };
  EXPECT_LT(cost_ms(federation, third_question, [&](ReplicaId) { federation.machine(combiner).pause(); }), 200);
}

TEST(FarSiblings, AReplicaThatPausesWithItsDetailsUnsentCostsUnderHalfASecond) {
  for (const Phase& phase : {base_case, equivalents, outages}) {
    Federation federation(1, busy);
    const auto pause = [&](ReplicaId victim) {
      federation.siblings().drop_if([victim](ReplicaId from, ReplicaId, const auto& envelope) {
        return from == victim && envelope.intra_center().has_details();
      });
      federation.world().after(100ms, [&, victim] { federation.machine(victim).pause(); });
    };
    EXPECT_LT(cost_ms(federation, phase.match(), pause), 500) << phase;
    EXPECT_EQ(federation.counted("fresh_attempt"), 0) << phase;
  }
}

TEST(FarSiblings, ABatchWhoseWorkerFailsBeforeItsDetailsHaveComeIsSolvedAgainAtOnce) {
  Federation federation(1, busy);
  scatter(federation);
  federation.publish(1);
  const ReplicaId victim{CenterId{1}, 0};
  federation.siblings().drop_if([&](ReplicaId from, ReplicaId, const auto& envelope) {
    if (from == victim && envelope.intra_center().has_finished()) {
      federation.world().after(1ms, [&] { federation.machine(victim).pause(); });
    }
    return from == victim && envelope.intra_center().details().of_outages();
  });
  federation.publish(2);
  EXPECT_GT(federation.counted("batch_lost_with_its_worker"), 0);
  EXPECT_EQ(federation.counted("fresh_attempt"), 0);
}

}  // namespace
}  // namespace tieline::round::testing
