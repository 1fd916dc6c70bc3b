// One center's feed has stopped, and every center keeps its majority. Whatever befalls the minorities, the refusal is
// `late` and names that center alone.

#include <gmock/gmock.h>

#include "round/phases.hpp"

namespace tieline::round::testing {
namespace {

constexpr auto deadline = 10s;
constexpr int centers = 22;
constexpr CenterId stopped{centers};

bool is_most_of_center_3(ReplicaId own, ReplicaId other) {
  return own.center != other.center && other.center == CenterId{3} && other.index != 1;
}

struct Waiting {
  explicit Waiting(std::uint64_t seed)
      : federation(seed,
                   {.centers = centers, .buses = 220, .outages = 22, .ties_per_center = 2, .deadline = deadline}) {
    spread_out(federation);
    federation.publish(1);
    world.run_for(5s);
    for (const Center& center : federation.membership().centers) {
      if (center.id != stopped) {
        federation.submit(2, center.id);
      }
    }
    world.run_for(1s);
  }

  /// The first replica of each center loses those that `is_lost` picks, and has all others back.
  void cut_minorities_from(const std::function<bool(ReplicaId own, ReplicaId other)>& is_lost) {
    world.heal();
    for (const Center& center : federation.membership().centers) {
      for (const ReplicaId other : federation.membership().replicas()) {
        if (const ReplicaId own{center.id, 0}; other != own && is_lost(own, other)) {
          world.cut(own, other);
          world.cut(other, own);
        }
      }
    }
  }

  void expect_late() {
    const peer::Incomplete incomplete = federation.outcome(2).incomplete();
    EXPECT_EQ(peer::Reason_Name(incomplete.reason()), "REASON_LATE");
    EXPECT_THAT(incomplete.missing_centers(), ::testing::ElementsAre(raw(stopped)));
    EXPECT_EQ(federation.counted("refused_alone"), 0);
  }

  Federation federation;
  simulation::World& world = federation.world();
};

class HealedMinority : public ::testing::TestWithParam<int>, protected Waiting {
 protected:
  HealedMinority() : Waiting(static_cast<std::uint64_t>(GetParam())) {}
};

TEST_P(HealedMinority, RefusesNothingAloneIfItsSiblingsAreBackBeforeTheOtherCenters) {
  cut_minorities_from([](ReplicaId, ReplicaId) { return true; });
  world.run_for(deadline - 1700ms + GetParam() * 150ms);
  cut_minorities_from([](ReplicaId own, ReplicaId other) { return own.center != other.center; });
  // The ledger is as slow as a crowd's.
  federation.peers().drop_if([](ReplicaId, ReplicaId, const auto& sent) { return sent.has_ledger(); });
  world.run_for(3s);
  federation.peers().drop_if({});
  world.heal();
  expect_late();
}

TEST_P(HealedMinority, BlamesNoCenterWhoseLinksAreTheLastToReturn) {
  cut_minorities_from([](ReplicaId, ReplicaId) { return true; });
  world.run_for(deadline - 2s - GetParam() * 300ms);
  cut_minorities_from(is_most_of_center_3);
  world.run_for(3s);
  world.heal();
  expect_late();
}

INSTANTIATE_TEST_SUITE_P(Moments, HealedMinority, ::testing::Range(1, 5));

TEST(PartlyLinkedMinorities, BlameNobody) {
  Waiting waiting(1);
  waiting.cut_minorities_from(is_most_of_center_3);
  const peer::Incomplete incomplete = waiting.federation.outcome(2).incomplete();
  ASSERT_THAT(incomplete.missing_centers(), ::testing::Contains(raw(stopped)));
  EXPECT_EQ(incomplete.missing_centers_size(), 1) << "a healthy center is blamed";
}

TEST(AbsentSurveyors, HideNoCenterThatFrozeAfterItSubmitted) {
  Waiting waiting(1);
  std::vector<std::uint32_t> missing{2, raw(stopped)};
  waiting.federation.each_replica_of(CenterId{2}, &simulation::Machine::pause);
  for (const std::uint32_t surveyor : {1, 5, 8, 11, 14, 17, 20}) {
    waiting.federation.each_replica_of(CenterId{surveyor}, &simulation::Machine::crash);
    missing.push_back(surveyor);
  }
  EXPECT_THAT(waiting.federation.outcome(2).incomplete().missing_centers(),
              ::testing::UnorderedElementsAreArray(missing));
}

}  // namespace
}  // namespace tieline::round::testing
