// Among many centers, announcements are withheld while a snapshot is in hand. That must hold nothing else up.

#include <gmock/gmock.h>

#include <ranges>

#include "round/phases.hpp"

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

TEST(Withholding, EndsSoonForACompleteSnapshotBelowSkippedIds) {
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

TEST(Withholding, EndsWhenTheSnapshotInHandHasLostACenter) {
  for (const Federation::Shape& shape : {many(1, std::nullopt), many(3, 3)}) {
    SCOPED_TRACE(shape.replicas);
    for (const auto fault : {&simulation::Machine::crash, &simulation::Machine::pause}) {
      expect_to_await_only_the_absent(shape, [&](Federation& federation) { federation.each_replica_of(last, fault); });
    }
    expect_to_await_only_the_absent(shape, [](Federation& federation) { federation.cut_off(last); });
  }
}

}  // namespace
}  // namespace tieline::round::testing
