// One spoilt field in one message between replicas, in each of many snapshots.

#include <gtest/gtest-spi.h>

#include "base/malformed.hpp"
#include "malformed/mutation.hpp"
#include "node/screening.hpp"
#include "round/federation.hpp"

namespace tieline::malformed {
namespace {

using namespace round::testing;

constexpr int first_struck = 3;
constexpr int last_struck = 8;

/// A federation whose messages pass a mutator: either those of the ledger, or all others.
class Ambush {
 public:
  Ambush(int seed, bool of_ledger) : mutator(seed), federation(seed, shape_of(seed)), of_ledger_(of_ledger) {
    federation.allow_malformed();
    if (seed % 2 == 0) {  // Far replicas send changes, and relay manifests.
      simulation::Conditions& conditions = federation.world().conditions();
      conditions.between_centers = conditions.within_center = {10ms, 12ms};
    }
    federation.publish(1);
    intercept(federation.peers());
    intercept(federation.siblings());
    federation.publish(2);
  }

  peer::Record strike_at(int snapshot) {
    is_studying_ = false;
    mutator.aim();
    federation.submit_everywhere(snapshot);
    return federation.outcome(snapshot, 20s);
  }

  void lift() {
    federation.peers().drop_if({});
    federation.siblings().drop_if({});
  }

  Mutator mutator;
  Federation federation;

 private:
  /// With many ties the Jacobians are rounded.
  static Federation::Shape shape_of(int seed) {
    return {
        .replicas = seed % 3 == 0 ? 1U : 3U, .outages = 12, .ties_per_center = seed % 4 == 0 ? 12 : 4, .deadline = 3s};
  }

  static bool is_ledgers(const wire::PeerEnvelope& envelope) { return envelope.has_ledger(); }
  static bool is_ledgers(const wire::CenterEnvelope& /*envelope*/) { return false; }

  template <typename Envelope>
  void intercept(simulation::Network<Envelope>& network) {
    network.drop_if([this, &network](ReplicaId from, ReplicaId to, Envelope envelope) {
      if (from == to || is_ledgers(envelope) != of_ledger_) {
        return false;
      }
      if (is_studying_) {
        mutator.study(envelope);
      }
      if (!mutator.strike(envelope)) {
        return false;
      }
      federation.world().after(100us, [=, &network] { network.inject(from, to, envelope); });
      return true;
    });
  }

  bool of_ledger_;
  bool is_studying_ = true;
};

/// With a `field`, only that one is struck.
void expect_no_harm(int seed_count, const std::string& field = {}) {
  const auto [first, count] = seeds(seed_count);
  std::uint64_t refused = 0;
  int published = 0;
  for (int seed = first; seed < first + count; ++seed) {
    Ambush ambush(seed, false);
    if (!field.empty()) {
      ambush.mutator.keep_to("tieline.peer." + field);
    }
    for (int snapshot = first_struck; snapshot <= last_struck; ++snapshot) {
      const peer::Record outcome = ambush.strike_at(snapshot);
      SCOPED_TRACE("seed " + std::to_string(seed) + ", " + ambush.mutator.damage());
      ASSERT_TRUE(outcome.has_published() || outcome.has_incomplete());
      if (outcome.has_published()) {
        ambush.federation.audit(snapshot);
        ++published;
      }
    }
    SCOPED_TRACE("seed " + std::to_string(seed) + ", afterwards");
    ambush.lift();
    ambush.federation.publish(last_struck + 1);
    refused += ambush.federation.counted(malformed_event);
  }
  EXPECT_GT(refused, 0);
  EXPECT_GT(published, count * (last_struck - first_struck));
}

TEST(MalformedMessage, NeverStopsAReplicaNorIsPublished) {
  expect_no_harm(24);
}

/// A message in which these are otherwise, or absent, is still well formed. Only another part of it, or another
/// message, shows the flaw.
class InconsistentMessage : public ::testing::TestWithParam<const char*> {};

TEST_P(InconsistentMessage, NeverStopsAReplicaNorIsPublished) {
  expect_no_harm(4, GetParam());
}

INSTANTIATE_TEST_SUITE_P(Fields, InconsistentMessage,
                         ::testing::Values("Manifest.used", "UsedAnswer.outages", "Outline.halves",
                                           "Equivalent.island"),
                         [](const auto& test) {
                           std::string name = test.param;
                           std::erase(name, '.');
                           return name;
                         });

TEST(MessageUnderAnotherCharter, IsDroppedAndNotCalledMalformed) {
  Federation federation(1, {});
  federation.publish(1);
  wire::PeerEnvelope envelope;
  envelope.mutable_round()->set_snapshot(2);
  envelope.mutable_round()->mutable_timeout_report()->add_unannounced(99);
  federation.peers().inject({CenterId{1}, 0}, {CenterId{2}, 0}, envelope);
  federation.publish(2);
  EXPECT_EQ(federation.counted("dropped_for_members"), 1);
  EXPECT_EQ(federation.counted(malformed_event), 0);
}

TEST(MalformedMessage, ThatProposesNoRefusalsIsRefused) {
  wire::PeerEnvelope envelope;
  envelope.mutable_ledger()->set_chain(Digest().bytes());
  peer::Refusals& refusals = *envelope.mutable_ledger()->mutable_accept()->mutable_record()->mutable_refusals();
  EXPECT_THROW(std::ignore = node::screen(envelope, {}), Malformed);
  refusals.add_each()->set_reason(peer::REASON_LATE);
  EXPECT_TRUE(node::screen(envelope, {}));
}

// Another number in a record makes a lie, against which the ledger promises nothing. So what the federation finds
// wrong with the outcomes does not count here.
TEST(MalformedMessage, OfTheLedgerEndsNoProcess) {
  const auto [first, count] = seeds(24);
  std::uint64_t refused = 0;
  for (int seed = first; seed < first + count; ++seed) {
    Ambush ambush(seed, true);
    ::testing::TestPartResultArray disregarded;
    const ::testing::ScopedFakeTestPartResultReporter reporter(&disregarded);
    for (int snapshot = first_struck; snapshot <= last_struck; ++snapshot) {
      ambush.strike_at(snapshot);
    }
    refused += ambush.federation.counted(malformed_event);
  }
  EXPECT_GT(refused, 0);
}

}  // namespace
}  // namespace tieline::malformed
