#include "round/strays.hpp"

namespace tieline::round::testing {

Disks stray_disks(Stray stray, std::uint64_t seed, const Federation::Shape& shape, int snapshots) {
  Federation other(stray == Stray::passed_over ? seed : ~seed, shape);
  for (int snapshot = 1; snapshot <= snapshots; ++snapshot) {
    for (const Center& center : other.membership().centers) {
      other.submit(snapshot, center.id, 1s);
    }
    EXPECT_TRUE(other.outcome(snapshot).has_published());
  }
  other.world().run_for(1s);
  for (const Center& center : other.membership().centers) {
    expect_read_position(other, {center.id, 0});
  }
  other.world().run_for(2s);
  Disks disks;
  for (const ReplicaId id : other.membership().replicas()) {
    disks[id] = other.machine(id).disk().image();
  }
  return disks;
}

void leave_the_common_history(Federation& federation) {
  federation.machine(federation.membership().replicas().front()).restart();
  ASSERT_TRUE(federation.await_ready(60s));
  federation.world().run_for(3s);
}

void expect_read_position(Federation& federation, ReplicaId at) {
  const auto position = std::make_shared<std::optional<std::uint64_t>>();
  const ledger::Slot newest = federation.replica(at)->ledger().latest_published().value_or(ledger::Entry()).slot;
  federation.replica(at)->store().read_position(newest, [position](auto given) { *position = given; });
  federation.world().run_until([&] { return position->has_value(); }, 20s);
  EXPECT_EQ(*position, newest) << "P3: a read position of another history";
}

}  // namespace tieline::round::testing
