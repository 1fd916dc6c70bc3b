// A minority that is slow, or fails again and again, may cost no more than a dead one. Times are simulated.

#include <algorithm>
#include <set>

#include "round/phases.hpp"
#include "round/pin.hpp"
#include "simulation/open_bug.hpp"

namespace tieline::round::testing {
namespace {

using simulation::open_bug;

constexpr int struck = 3;

/// Four centers, whose deadline is twice what a snapshot takes them.
class HalfBusyFederation : public Federation {
 public:
  using Setting = void (*)(Federation&);

  explicit HalfBusyFederation(Setting setting) : Federation(1, shape(2 * usual_time(setting))) {
    setting(*this);
    publish(1);
    publish(2);
  }

  /// Those that would combine the struck snapshot, two for each center.
  [[nodiscard]] std::vector<ReplicaId> combiners() const {
    std::vector<ReplicaId> found;
    for (const ReplicaId id : rendezvous_order(SnapshotId{struck}, membership())) {
      if (std::ranges::count(found, id.center, &ReplicaId::center) < 2) {
        found.push_back(id);
      }
    }
    return found;
  }

  /// Its clients keep away from `avoided`.
  bool publishes(ReplicaId avoided) {
    for (const Center& center : membership().centers) {
      submit_at(struck, {center.id, (avoided.index + 1) % center.replicas});
    }
    const peer::Record record = outcome(struck);
    EXPECT_TRUE(record.has_published() || record.has_incomplete());
    return record.has_published();
  }

 private:
  static Shape shape(Duration deadline) {
    return {.centers = 4,
            .replicas = 5,
            .buses = 200,
            .outages = 4,
            .deadline = std::chrono::ceil<std::chrono::milliseconds>(deadline)};
  }
  static Duration usual_time(Setting setting) {
    Federation federation(1, shape(10min));
    setting(federation);
    federation.publish(1);
    return federation.publish(2);
  }
};

TEST(CostlyMinority, OneReplicaAtAFartherSiteGetsNoSnapshotRefused) {
  const auto publishes = [](bool is_dead) {
    HalfBusyFederation federation([](Federation& each) { each.world().conditions().between_centers = {5ms, 6ms}; });
    const ReplicaId far = federation.combiners().front();
    if (is_dead) {
      federation.machine(far).crash();
    }
    federation.world().conditions().extra_delay = [far](ReplicaId from, ReplicaId to) {
      return from != to && (from == far || to == far) ? 35ms : 0ms;
    };
    federation.world().run_for(10s);
    return federation.publishes(far);
  };
  ASSERT_TRUE(publishes(true));
  open_bug("farther-minority-gets-a-snapshot-refused", publishes(false));
}

TEST(CostlyMinority, CombinersThatEachDieLateInTheBaseCaseGetNoSnapshotRefused) {
  const auto publishes = [](bool die_beforehand) {
    HalfBusyFederation federation([](Federation& each) { each.world().conditions().between_centers = {100ms, 101ms}; });
    std::multiset<CenterId> bereft;
    const auto kill = [&](ReplicaId victim) {
      bereft.insert(victim.center);
      federation.world().after({}, [&federation, victim] { federation.machine(victim).crash(); });
    };
    if (die_beforehand) {
      std::ranges::for_each(federation.combiners(), kill);
      federation.world().run_for(5s);
    }
    std::set<ReplicaId> victims;
    federation.peers().drop_if([&](ReplicaId from, ReplicaId, const wire::PeerEnvelope& envelope) {
      if (envelope.round().has_base() && !victims.contains(from) && bereft.count(from.center) < 2) {
        victims.insert(from);
        kill(from);
      }
      return victims.contains(from);
    });
    federation.siblings().drop_if([&](ReplicaId from, ReplicaId, const auto&) { return victims.contains(from); });
    return federation.publishes(federation.combiners().front());
  };
  ASSERT_TRUE(publishes(true));
  open_bug("lost-combiners-get-a-snapshot-refused", publishes(false));
}

TEST(CostlyMinority, OnALossyLinkGetsNoSnapshotRefused) {
  const auto publishes_all = [](bool is_paused) {
    constexpr int centers = 12;
    Federation federation(1, {.centers = centers,
                              .buses = 15 * centers,
                              .outages = 3 * centers,
                              .ties_per_center = 2,
                              .deadline = 1s,
                              .hubs = 0});
    simulation::World& world = federation.world();
    federation.publish(1);
    for (const Center& center : federation.membership().centers) {
      if (is_paused) {
        federation.machine({center.id, 0}).pause();
      }
    }
    // The first replicas lose 30% of their packets. As TCP does, a sender waits twice as long after each loss.
    world.conditions().extra_delay = [&world](ReplicaId from, ReplicaId to) {
      Duration waited{};
      while (from != to && (from.index == 0 || to.index == 0) && world.random().below(10) < 3) {
        waited += waited + 200ms;
      }
      return waited;
    };
    world.run_for(5s);
    bool are_published = true;
    for (int snapshot = 2; snapshot < 8; ++snapshot) {
      for (const Center& center : federation.membership().centers) {
        federation.submit_at(snapshot, {center.id, 1});
      }
      are_published = federation.outcome(snapshot).has_published() && are_published;
    }
    return are_published;
  };
  ASSERT_TRUE(publishes_all(true));
  open_bug("lossy-minority-refuses-among-many-members", publishes_all(false));
}

}  // namespace
}  // namespace tieline::round::testing
