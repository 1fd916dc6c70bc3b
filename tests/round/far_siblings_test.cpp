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
    const center::VaultRequest& request = envelope.vault().request();
    sent += request.write().has_mark() && request.blobs_size() > 0 ? 1 : 0;
    return lose(from, to, envelope.crew());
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
  watch_seals(federation, sent, [](ReplicaId, ReplicaId, const auto& crew) { return crew.relayed().owner() == 2; });
  federation.publish(1);
  EXPECT_GE(sent, 3);
}

TEST(FarSiblings, AreSentTheSealIfTheirsDiffers) {
  Federation federation(1, busy);
  scatter(federation);
  int sent = 0;
  watch_seals(federation, sent, [&](ReplicaId from, ReplicaId to, const center::CrewMessage& crew) {
    if (crew.has_relayed()) {
      wire::CenterEnvelope other;
      *other.mutable_crew() = crew;
      other.mutable_crew()
          ->mutable_relayed()
          ->mutable_manifest()
          ->mutable_manifest()
          ->mutable_outages(0)
          ->set_rotation_rad(1);
      federation.siblings().inject(from, to, other);
    }
    return crew.has_relayed();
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
    return false;
  });
  federation.siblings().drop_if([&](ReplicaId from, ReplicaId, const auto& envelope) {
    return from == victim && envelope.crew().detail().of_outages();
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
    return from == combiner && envelope.crew().has_base_result();
  });
  federation.on_first(base_solved.match(),
                      [&](ReplicaId, ReplicaId, const auto&) { federation.machine(combiner).crash(); });
  EXPECT_LT(federation.publish(1), 2s);
  EXPECT_GT(federation.counted("fresh_attempt"), 0);
}

}  // namespace
}  // namespace tieline::round::testing
