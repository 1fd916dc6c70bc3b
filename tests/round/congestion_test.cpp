// Centers whose links overflow, among many. Times are simulated.

#include <algorithm>
#include <map>

#include "round/phases.hpp"

namespace tieline::round::testing {
namespace {

constexpr CenterId congested{4};  ///< And those before it.

/// Now and then a connection stalls for one to four of TCP's timeouts, while the others flow.
class BehindAFullLink : public Federation {
 public:
  explicit BehindAFullLink(std::uint64_t seed, int calm_snapshots = 1)
      : Federation(seed, {.centers = 22, .buses = 330, .outages = 66, .ties_per_center = 2, .deadline = 30s}) {
    spread_out(*this);
    for (int snapshot = 1; snapshot <= calm_snapshots; ++snapshot) {
      publish(snapshot);
      world().run_for(1s);
    }
    world().conditions().extra_delay = [this](ReplicaId from, ReplicaId to) {
      Duration& until = stalled_until_[{from, to}];
      const bool crosses = from.center != to.center && std::min(from.center, to.center) <= congested;
      if (crosses && until < world().elapsed() && world().random().chance(0.2)) {
        until = world().elapsed() + 200ms * (1 << world().random().below(4));
      }
      return std::max(until - world().elapsed(), Duration());
    };
  }

  [[nodiscard]] std::uint64_t repeated() {
    return counted("hedge_for_silence") + counted("hedge_for_lateness") + counted("distant");
  }

 private:
  std::map<std::pair<ReplicaId, ReplicaId>, Duration> stalled_until_;
};

class Congestion : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(Congestion, GetsLittleWorkRepeatedOnceItIsKnown) {
  BehindAFullLink federation(GetParam());
  federation.publish(2);
  federation.publish(3);
  const std::uint64_t while_learning = federation.repeated();
  federation.publish(4);
  federation.publish(5);
  EXPECT_LE(federation.repeated() - while_learning, while_learning / 10);
}

TEST_P(Congestion, MakesNoReplicaStepAsideInTheFirstSnapshot) {
  BehindAFullLink federation(GetParam(), 0);
  federation.publish(1);
  EXPECT_EQ(federation.counted("distant"), 0);
}

TEST_P(Congestion, HidesNoReplicaThatIsPausedOrCutOff) {
  for (const bool is_paused : {true, false}) {
    BehindAFullLink federation(GetParam());
    federation.publish(2);
    federation.publish(3);
    const ReplicaId victim{congested, 0};
    if (is_paused) {
      federation.machine(victim).pause();
    }
    for (const ReplicaId other : federation.membership().replicas()) {
      if (!is_paused && other.center != congested) {
        federation.world().cut(victim, other);
      }
    }
    for (const Center& center : federation.membership().centers) {
      federation.submit_at(4, {center.id, 1});
    }
    EXPECT_TRUE(federation.outcome(4).has_published()) << is_paused;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Congestion, ::testing::Values(1, 2, 3));

}  // namespace
}  // namespace tieline::round::testing
