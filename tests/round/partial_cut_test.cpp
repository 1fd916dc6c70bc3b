// A minority of every center loses some of its links, and still answers probes on the others.

#include "round/phases.hpp"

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

}  // namespace
}  // namespace tieline::round::testing
