// Refusals while the hubs fail.

#include <gmock/gmock.h>

#include "round/federation.hpp"

namespace tieline::round::testing {
namespace {

using simulation::Machine;
using ::testing::ElementsAreArray;
using ::testing::IsSubsetOf;

constexpr CenterId hub{1};
constexpr CenterId member{4};
constexpr std::chrono::seconds deadline = 6s;

/// Seven centers, of which the first is the hub. All but `late` have just submitted snapshot 2.
class Waiting : public Federation {
 public:
  Waiting(std::uint64_t seed, CenterId late)
      : Federation(seed, {.centers = 7, .buses = 140, .outages = 7, .deadline = deadline, .hubs = 1}) {
    publish(1);
    world().run_for(world().random().between(1s, 2s));
    for (const Center& center : membership().centers) {
      if (center.id != late) {
        submit(2, center.id);
      }
    }
    due_at_ = world().elapsed() + deadline;
  }

  void run_to(Duration before_the_deadline) { world().run_for(due_at_ - before_the_deadline - world().elapsed()); }

  /// The ledger must name exactly these, in time. No center that refuses alone before then may name another.
  void expect_refusal_of(const std::vector<CenterId>& missing) {
    while (!outcome(2, 20ms).has_incomplete()) {
      ASSERT_LT(world().elapsed(), due_at_ + 30s);
      for (const ReplicaId id : membership().replicas()) {
        if (serves(id) && std::ranges::count(missing, id.center) == 0) {
          const Pending pending = replica(id)->rounds().pending(SnapshotId{2}).value_or(Pending());
          ASSERT_THAT(pending.refused ? pending.missing : missing, IsSubsetOf(missing))
              << (world().elapsed() - due_at_) / 1ms << " ms past the deadline";
          ASSERT_TRUE(pending.refused || world().elapsed() < due_at_ + 4s) << "the refusal is late";
        }
      }
    }
    std::vector<std::uint32_t> ids;
    std::ranges::transform(missing, std::back_inserter(ids), raw<CenterId>);
    EXPECT_THAT(outcome(2).incomplete().missing_centers(), ElementsAreArray(ids));
  }

 private:
  Duration due_at_{};
};

void at_each_moment(const std::function<void(std::uint64_t seed, Duration before_the_deadline)>& run) {
  for (std::uint64_t step = 1; step <= 40 && !::testing::Test::HasFailure(); ++step) {
    SCOPED_TRACE(step);
    run(step, step * 100ms);
  }
}

TEST(FailingHubs, GetNoOtherCenterBlamedThoughConnectingIsSlow) {
  at_each_moment([](std::uint64_t seed, Duration before) {
    Waiting federation(seed, hub);
    federation.run_to(before);
    federation.each_replica_of(hub, seed % 2 == 0 ? &Machine::pause : &Machine::crash);
    federation.world().conditions().cores = seed % 4 < 2 ? 0.05 : 0.01;
    federation.expect_refusal_of({hub});
  });
}

TEST(FailingHubs, HideNoCenterThatFreezesWithThem) {
  at_each_moment([](std::uint64_t seed, Duration before) {
    Waiting federation(seed, seed % 4 < 2 ? hub : member);
    federation.run_to(before + 1s);
    federation.each_replica_of(hub, seed % 2 == 0 ? &Machine::pause : &Machine::crash);
    federation.each_replica_of(member, &Machine::pause);
    federation.expect_refusal_of({hub, member});
  });
}

TEST(FailingHubs, HideNoCenterThatFreezesWithOneOfThem) {
  at_each_moment([](std::uint64_t seed, Duration before) {
    Waiting federation(seed, member);
    federation.run_to(before / 2);
    federation.machine({hub, 2}).pause();
    federation.each_replica_of(member, &Machine::pause);
    federation.expect_refusal_of({member});
  });
}

TEST(FailingHubs, LeaveALoneRefusalItsReason) {
  at_each_moment([](std::uint64_t seed, Duration later) {
    Federation federation(seed, {.deadline = deadline, .hubs = 1});
    federation.publish(1);
    const CenterId survivor{3};
    const auto both = [&](void (Machine::*act)()) {
      federation.each_replica_of(hub, act);
      federation.each_replica_of(CenterId{2}, act);
    };
    federation.on_first([](ReplicaId, ReplicaId, const auto& message) { return message.has_base(); },
                        [&](ReplicaId, ReplicaId, const auto&) { federation.world().conditions().compute = {6s, 6s}; });
    federation.submit_everywhere(2);
    federation.world().run_for(deadline - 600ms);
    federation.world().conditions().compute = {1ms, 1ms};
    both(&Machine::pause);
    federation.world().after(1s + later, [&] { both(&Machine::resume); });
    std::set<peer::Reason> told;
    for (int step = 0; step < 2000 && !federation.outcome(2, 10ms).has_incomplete(); ++step) {
      for (const ReplicaId id : federation.membership().replicas_of(survivor)) {
        if (const auto pending = federation.replica(id)->rounds().pending(SnapshotId{2}); pending && pending->refused) {
          told.insert(pending->reason());
        }
      }
    }
    EXPECT_THAT(told, IsSubsetOf({federation.outcome(2).incomplete().reason()}));
  });
}

// The first cut leaves connections past the hubs, and the second has them go through a hub's center.
TEST(Hubs, TakeOverFromALeftoverConnectionThatHasStalled) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    Federation federation(seed, {.centers = 4, .buses = 100, .outages = 12, .sizes = {3, 5, 1}, .hubs = 1});
    simulation::World& world = federation.world();
    world.conditions().detours = true;
    int snapshot = 0;
    for (const CenterId parted : {hub, CenterId{4}, hub}) {
      world.partition(federation.membership().replicas_of(CenterId{3}), federation.membership().replicas_of(parted));
      EXPECT_LT(federation.publish(++snapshot), 5s) << "seed " << seed << ", snapshot " << snapshot;
      world.run_for(12s);
      world.heal();
      world.run_for(2s);
    }
  }
}

}  // namespace
}  // namespace tieline::round::testing
