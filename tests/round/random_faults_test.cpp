// Seeded faults under a steady stream of snapshots. TIELINE_SEEDS sets how many seeds run, and TIELINE_FIRST_SEED where
// they begin, so that a failure replays alone.

#include <cstdlib>
#include <iostream>

#include "round/federation.hpp"
#include "round/relays.hpp"
#include "round/storm.hpp"
#include "round/study_desk.hpp"

namespace tieline::round::testing {
namespace {

using simulation::Machine;

constexpr int snapshots = 6;

std::uint64_t setting(const char* name, std::uint64_t otherwise) {
  const char* text = std::getenv(name);
  return text == nullptr ? otherwise : std::stoull(text);
}

void for_each_seed(const std::function<simulation::Counters(std::uint64_t)>& run, const std::vector<std::string>& paths,
                   std::uint64_t usual_first = 1, std::uint64_t usual_seeds = 60) {
  const std::uint64_t first = setting("TIELINE_FIRST_SEED", usual_first);
  const std::uint64_t seeds = setting("TIELINE_SEEDS", usual_seeds);
  simulation::Counters total;
  for (std::uint64_t seed = first; seed < first + seeds && !::testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    for (const auto& [what, count] : run(seed)) {
      total[what] += count;
    }
  }
  for (const auto& [what, count] : total) {
    std::cout << what << ": " << count << '\n';
  }
  for (const std::string& path : paths) {
    EXPECT_TRUE(seeds == 1 || total.contains(path)) << path << " never ran";
  }
}

/// Far siblings each build the seal, where near ones are sent it.
enum class Siblings { near, far };

void place(Siblings siblings, simulation::World& world) {
  if (siblings == Siblings::far) {
    world.conditions().within_center = {15ms, 25ms};
  }
}

/// Crashes, pauses or cuts off one replica, and gives what undoes that.
Task strike_replica(Federation& federation, ReplicaId id) {
  Machine& machine = federation.machine(id);
  switch (federation.world().random().below(3)) {
    case 0:
      machine.crash();
      return [&machine] { machine.start(); };
    case 1:
      machine.pause();
      return [&machine] { machine.resume(); };
    default:
      federation.world().partition(std::span(&id, 1), federation.membership().replicas());
      return [&federation] { federation.world().heal(); };
  }
}

void strike_anything(Federation& federation) {
  simulation::World& world = federation.world();
  simulation::Random& random = world.random();
  const std::vector<ReplicaId> all = federation.membership().replicas();
  const ReplicaId id = random.pick(all);
  const Duration span = random.chance(0.2) ? random.between(3s, 9s) : random.between(10ms, 1500ms);
  const auto each = [&federation, id](void (Machine::*action)()) { federation.each_replica_of(id.center, action); };
  switch (random.below(8)) {
    case 0:
      each(&Machine::crash);
      return world.after(span, [each] { each(&Machine::start); });
    case 1:
      each(&Machine::pause);
      return world.after(span, [each] { each(&Machine::resume); });
    case 2:
      federation.cut_off(id.center);
      return world.after(span, [&world] { world.heal(); });
    case 3:
      for (const ReplicaId other : all) {
        if (other != id && random.chance(0.5)) {
          world.cut(id, other);
        }
      }
      return world.after(span, [&world] { world.heal(); });
    case 4:
      federation.machine(id).disk().set_full(true);
      federation.machine(id).jump_wall_clock(random.between(-1h, 1h));
      return world.after(span, [&federation, id] { federation.machine(id).disk().set_full(false); });
    default:
      return world.after(span, strike_replica(federation, id));
  }
}

simulation::Counters run_anything_in(Federation& federation, Siblings siblings) {
  simulation::World& world = federation.world();
  simulation::Random& random = world.random();
  world.conditions() = {.loss = random.chance(0.5) ? 0.03 : 0,
                        .duplication = 0.02,
                        .late = random.chance(0.5) ? 0.01 : 0,
                        .between_centers = {1ms, 30ms}};
  place(siblings, world);
  Duration at{};
  for (int snapshot = 1; snapshot <= snapshots; ++snapshot) {
    at += random.between(0s, 3s);
    for (const Center& center : federation.membership().centers) {
      world.after(at + random.between(0s, 200ms), [&, snapshot] { federation.submit(snapshot, center.id); });
    }
    for (std::uint64_t faults = random.below(3); faults > 0; --faults) {
      world.after(at + random.between(0s, 900ms), [&] { strike_anything(federation); });
    }
  }
  world.run_for(at + 10s);

  world.conditions() = {};
  EXPECT_TRUE(federation.await_ready(120s));
  for (int snapshot = 1; snapshot <= snapshots; ++snapshot) {
    const peer::Record record = federation.outcome(snapshot);
    EXPECT_NE(record.kind_case(), peer::Record::KIND_NOT_SET) << "P4: snapshot " << snapshot << " has no outcome";
    if (record.has_published()) {
      federation.audit(snapshot);
    }
  }
  federation.publish(snapshots + 1);
  world.run_for(10s);
  for (const ReplicaId id : federation.membership().replicas()) {
    EXPECT_TRUE(federation.replica(id)->rounds().all_pending().empty());
  }
  return world.counters();
}

template <Siblings siblings>
simulation::Counters run_anything(std::uint64_t seed) {
  constexpr std::array<std::uint32_t, 4> replicas{3, 1, 3, 5};
  Federation federation(
      seed, {.centers = 3 + static_cast<int>(seed % 3 == 0), .replicas = replicas[seed % 4], .deadline = 4s});
  return run_anything_in(federation, siblings);
}

template <int one_way_ms = 20>
simulation::Counters run_minorities_in(Federation& federation, Siblings siblings) {
  simulation::World& world = federation.world();
  simulation::Random& random = world.random();
  world.conditions() = {.loss = random.chance(0.5) ? 0.01 : 0,
                        .between_centers = {(one_way_ms - 1) * 1ms, (one_way_ms + 1) * 1ms}};
  place(siblings, world);
  for (int snapshot = 1; snapshot <= snapshots; ++snapshot) {
    std::vector<Task> repairs;
    for (const Center& center : federation.membership().centers) {
      for (std::uint32_t faults = random.below(center.majority()); faults > 0; --faults) {
        const ReplicaId id{center.id, static_cast<std::uint32_t>(random.below(center.replicas))};
        world.after(random.between(0s, 600ms), [&, id] { repairs.push_back(strike_replica(federation, id)); });
      }
    }
    federation.submit_everywhere(snapshot);
    world.run_for(600ms);
    federation.outcome(snapshot);
    for (const Task& repair : repairs) {
      repair();
    }
    EXPECT_TRUE(federation.await_ready(30s));
    federation.audit(snapshot);
  }
  return world.counters();
}

template <Siblings siblings>
simulation::Counters run_minorities(std::uint64_t seed) {
  Federation federation(seed, {.replicas = seed % 4 == 0 ? 5U : 3U});
  return run_minorities_in(federation, siblings);
}

/// No other seeded run has centers and ties enough for an equivalent to be relayed.
template <simulation::Counters (*run)(Federation&, Siblings)>
simulation::Counters run_with_relays(std::uint64_t seed) {
  Federation federation(seed, many_ties());
  bool has_relayed = false;
  federation.on_first(asks_a_relay, [&](ReplicaId, ReplicaId, const auto&) { has_relayed = true; });
  simulation::Counters counters = run(federation, seed % 2 == 0 ? Siblings::near : Siblings::far);
  EXPECT_TRUE(has_relayed);
  return counters;
}

/// Enough centers for calls to be gathered widely. Some have one replica, and one has five.
template <simulation::Counters (*run)(Federation&, Siblings)>
simulation::Counters run_among_many(std::uint64_t seed) {
  Federation federation(seed,
                        {.centers = 20, .buses = 300, .outages = 60, .ties_per_center = 2, .sizes = {1, 1, 1, 1, 5}});
  return run(federation, seed % 2 == 0 ? Siblings::near : Siblings::far);
}

/// In each snapshot, at any moment, every center loses the disk of one replica: a different one each time.
template <Siblings siblings>
simulation::Counters run_lost_disks(std::uint64_t seed) {
  Federation federation(seed, {});
  simulation::World& world = federation.world();
  world.conditions() = {.loss = 0.01, .between_centers = {19ms, 21ms}};
  place(siblings, world);
  for (int snapshot = 1; snapshot <= snapshots; ++snapshot) {
    for (const Center& center : federation.membership().centers) {
      const ReplicaId id{center.id, (snapshot + raw(center.id)) % center.replicas};
      const Duration at = world.random().between(0s, 800ms);
      world.after(at, [&, id] { federation.lose_disk(id); });
      world.after(at + world.random().between(1ms, 200ms), [&, id] { federation.machine(id).start(); });
    }
    federation.submit_everywhere(snapshot);
    world.run_for(1s);
    federation.outcome(snapshot);
    EXPECT_TRUE(federation.await_ready(30s));
  }
  for (int snapshot = 1; snapshot <= snapshots; ++snapshot) {
    federation.audit(snapshot);
  }
  return world.counters();
}

/// Each of `struck` loses some of its links: any, or those to the sound replicas of some centers.
void cut_raggedly(Federation& federation, const std::vector<ReplicaId>& struck) {
  simulation::Random& random = federation.world().random();
  const bool by_center = random.chance(0.5);
  for (const ReplicaId one : struck) {
    for (const Center& center : federation.membership().centers) {
      const bool loses_center = random.chance(0.4);
      for (const ReplicaId other : federation.membership().replicas_of(center.id)) {
        if (by_center ? loses_center && std::ranges::count(struck, other) == 0 : random.chance(0.5)) {
          federation.world().partition(std::span(&one, 1), std::span(&other, 1));
        }
      }
    }
  }
}

/// The faults last until the snapshot and all studies have ended.
simulation::Counters run_studies_beside_minorities(std::uint64_t seed) {
  Federation federation(seed, {.centers = 4, .buses = 100, .outages = 12, .sizes = {3, 5, 1}, .hubs = seed % 3});
  simulation::World& world = federation.world();
  simulation::Random& random = world.random();
  if (seed % 3 == 0) {
    world.conditions().between_centers = {9ms, 11ms};
  }
  StudyDesk desk(federation);
  federation.publish(1);
  for (int snapshot = 2; snapshot <= snapshots; ++snapshot) {
    world.run_for(random.between(1s, 3s));
    std::vector<ReplicaId> struck;
    for (const Center& center : federation.membership().centers) {
      const auto first = static_cast<std::uint32_t>(random.below(center.replicas));
      for (std::uint32_t step = 1; step < center.majority(); ++step) {
        struck.push_back({center.id, (first + step) % center.replicas});
      }
      const ReplicaId asked = random.pick(federation.membership().replicas_of(center.id));
      world.after(random.between(0s, 600ms), [&, asked] { desk.order(asked, snapshot - 1, 10s); });
    }
    std::vector<Task> repairs{[&world] { world.heal(); }};
    world.after(random.between(0s, 300ms), [&] { federation.submit_everywhere(snapshot); });
    world.run_for(random.between(0s, 600ms));
    if (random.chance(0.5)) {
      cut_raggedly(federation, struck);
    } else {
      std::ranges::transform(struck, std::back_inserter(repairs),
                             std::bind_front(strike_replica, std::ref(federation)));
    }
    world.run_for(12s);
    for (const Task& repair : repairs) {
      repair();
    }
    EXPECT_TRUE(federation.await_ready(30s));
    EXPECT_TRUE(desk.await_ends(30s));
    federation.audit(snapshot);
  }
  desk.check_at_rest(snapshots);
  desk.expect_all_done();
  return world.counters();
}

/// In each snapshot two centers lose their route, and a replica of each center may crash. That lasts until all has
/// ended.
simulation::Counters run_lost_routes(std::uint64_t seed) {
  Federation federation(seed, {.centers = 4, .buses = 100, .outages = 12, .sizes = {3, 5, 1}, .hubs = seed % 3});
  simulation::World& world = federation.world();
  simulation::Random& random = world.random();
  const Membership& membership = federation.membership();
  if (seed % 2 == 0) {
    world.conditions().between_centers = {9ms, 11ms};
  }
  world.conditions().detours = true;
  StudyDesk desk(federation);
  federation.publish(1);
  for (int snapshot = 2; snapshot <= snapshots; ++snapshot) {
    world.run_for(random.between(1s, 3s));
    for (const Center& center : membership.centers) {
      const ReplicaId asked = random.pick(membership.replicas_of(center.id));
      world.after(random.between(0s, 600ms), [&, asked] { desk.order(asked, snapshot - 1, 10s); });
      if (const ReplicaId victim = random.pick(membership.replicas_of(center.id));
          center.replicas > 1 && random.chance(0.3)) {
        world.after(random.between(0s, 2s), [&, victim] { federation.machine(victim).crash(); });
      }
    }
    world.after(random.between(0s, 300ms), [&] { federation.submit_everywhere(snapshot); });
    world.run_for(random.between(0s, 600ms));
    const std::size_t one = random.below(4);
    world.partition(membership.replicas_of(membership.centers[one].id),
                    membership.replicas_of(membership.centers[(one + 1 + random.below(3)) % 4].id));
    world.run_for(12s);
    world.heal();
    for (const ReplicaId id : membership.replicas()) {
      federation.machine(id).start();
    }
    EXPECT_TRUE(federation.await_ready(30s));
    EXPECT_TRUE(desk.await_ends(30s));
    federation.audit(snapshot);
  }
  desk.check_at_rest(snapshots);
  desk.expect_all_done();
  return world.counters();
}

TEST(RandomFaults, LostDisksLoseNoSolution) {
  for_each_seed(run_lost_disks<Siblings::near>, {"disk lost"});
}

TEST(RandomFaults, BreakNoPromise) {
  for_each_seed(run_anything<Siblings::near>,
                {"published", "REASON_UNREACHABLE", "REASON_SUPERSEDED", "refused_alone", "fresh_attempt",
                 "base_replaced", "base_resent", "details_fetched", "request_resent", "hedge_for_silence"});
}

TEST(RandomFaults, InMinoritiesRefuseNoSnapshot) {
  for_each_seed(run_minorities<Siblings::near>, {"hedge_for_silence", "combined_in_place_of_another"});
}

TEST(RandomFaults, AmongFarSiblingsBreakNoPromise) {
  for_each_seed(run_anything<Siblings::far>, {"seal_rebuilt", "blobs_sent_again", "fresh_attempt", "details_fetched"});
}

TEST(RandomFaults, AmongFarSiblingsLoseNoSolutionAndRefuseNoSnapshot) {
  for_each_seed(run_lost_disks<Siblings::far>, {"seal_rebuilt", "disk lost"});
  for_each_seed(run_minorities<Siblings::far>, {"seal_rebuilt", "hedge_for_silence"});
}

TEST(RandomFaults, AmongRelaysBreakNoPromise) {
  for_each_seed(run_with_relays<run_anything_in>, {"published"}, 1, 2);
}

TEST(RandomFaults, InMinoritiesAmongRelaysRefuseNoSnapshot) {
  for_each_seed(run_with_relays<run_minorities_in<>>, {"hedge_for_silence"}, 1, 2);
}

TEST(RandomFaults, AmongManyCentersBreakNoPromise) {
  for_each_seed(run_among_many<run_anything_in>, {"published", "request_resent"}, 1, 4);
}

TEST(RandomFaults, InMinoritiesOfManyCentersRefuseNoSnapshot) {
  for_each_seed(run_among_many<run_minorities_in<>>, {"hedge_for_silence"}, 1, 4);
}

class AmongRegions : public ::testing::TestWithParam<int> {};

TEST_P(AmongRegions, BreakNoPromise) {
  constexpr std::uint64_t seeds = 4;
  for_each_seed([](std::uint64_t seed) { return run_storm(seed, Twist::regions); },
                {"published", "questions_merged", "hedge_for_silence"}, GetParam() * seeds, seeds);
}

TEST_P(AmongRegions, InMinoritiesRefuseNoSnapshot) {
  const auto run = [](std::uint64_t seed) {
    Federation federation(seed, {.centers = 33, .buses = 400, .outages = 66, .ties_per_center = 2, .sizes = {1, 5}});
    return run_minorities_in<7>(federation, seed % 2 == 0 ? Siblings::near : Siblings::far);
  };
  for_each_seed(run, {"questions_merged", "hedge_for_silence"}, GetParam(), 1);
}

INSTANTIATE_TEST_SUITE_P(RandomFaults, AmongRegions, ::testing::Range(0, 2));

/// In parts, which ctest runs side by side.
class WholeSystem : public ::testing::TestWithParam<int> {};

TEST_P(WholeSystem, KeepsEveryPromise) {
  constexpr std::uint64_t seeds = 250;
  for_each_seed([](std::uint64_t seed) { return run_storm(seed, Twist::none); },
                {"published",
                 "REASON_LATE",
                 "REASON_SUPERSEDED",
                 "REASON_UNREACHABLE",
                 "refused_alone",
                 "fresh_attempt",
                 "base_replaced",
                 "details_fetched",
                 "submission in conflict",
                 "submission_taken_over",
                 "empty disk",
                 "old disk",
                 "old disk beside a silence",
                 "caught_up_by_witness",
                 "confirmed_without_excused",
                 "excuse_withdrawn",
                 "blob torn",
                 "blob_damaged",
                 "unsynced commit lost",
                 "crash between writes",
                 "write refused by a full disk",
                 "power cut everywhere",
                 "power cut at an outcome",
                 "one-way cut",
                 "clock jump",
                 "message lost",
                 "message late",
                 "message doubled",
                 "reply_fenced",
                 "ledger_vote_withheld",
                 "ledger_record_recovered",
                 "ledger_record_recovered_cold"},
                GetParam() * seeds, seeds);
}

INSTANTIATE_TEST_SUITE_P(RandomFaults, WholeSystem, ::testing::Range(0, 8));

class WithHubsAndStudies : public ::testing::TestWithParam<int> {};

TEST_P(WithHubsAndStudies, BreakNoPromise) {
  constexpr std::uint64_t seeds = 120;
  for_each_seed([](std::uint64_t seed) { return run_storm(seed, Twist::studies); },
                {"published", "message relayed", "silent_hub", "connection past the hubs", "silent connection closed",
                 "clock jump", "disk lost", "study checked", "forecast checked", "advisory study done",
                 "STUDY_FAILURE_LATE", "study_conducted_again", "study_end_tried_again", "study with another received"},
                GetParam() * seeds, seeds);
}

TEST_P(WithHubsAndStudies, InMinoritiesFailNothing) {
  constexpr std::uint64_t seeds = 30;
  for_each_seed(run_studies_beside_minorities, {"silent_hub", "study checked", "study_conducted_again"},
                GetParam() * seeds, seeds);
}

TEST(RandomFaults, AStudyOutlastsManyAttemptsWhileItsCenterHearsAMinorityOfAnother) {
  run_studies_beside_minorities(68);
}

INSTANTIATE_TEST_SUITE_P(RandomFaults, WithHubsAndStudies, ::testing::Range(0, 2));

TEST(RandomFaults, WithDetoursBreakNoPromise) {
  for_each_seed([](std::uint64_t seed) { return run_storm(seed, Twist::lost_routes); },
                {"published", "detour", "detour round a stall", "study checked", "disk lost"}, 0, 100);
}

TEST(RandomFaults, ALostRouteFailsNothing) {
  for_each_seed(run_lost_routes, {"detour round a stall", "detour", "study checked"}, 0, 40);
}

TEST(RandomFaults, WhileACenterGrowsBreakNoPromise) {
  for_each_seed([](std::uint64_t seed) { return run_storm(seed, Twist::growth); },
                {"published", "charter replaced", "dropped_for_settings", "disk lost"}, 0, 250);
}

TEST(RandomFaults, OfEveryKindAmongFarSiblingsBreakNoPromise) {
  for_each_seed([](std::uint64_t seed) { return run_storm(seed, Twist::far_siblings); },
                {"published", "seal_rebuilt", "disk lost", "power cut at an outcome"}, 0, 250);
}

TEST(RandomFaults, WithStrayDisksBreakNoPromise) {
  for_each_seed([](std::uint64_t seed) { return run_storm(seed, Twist::strays); },
                {"published", "foreign disk", "passed-over disk", "empty disk", "power cut everywhere",
                 "sibling_message_refused", "ledger_entries_withheld"},
                0, 100);
}

/// One center's feed has stopped, or all but one's have, and one replica of every center is struck. Another center may
/// fail whole, for a moment or for good. All the rest run and are connected, and have submitted unless the ID is a
/// stray.
simulation::Counters run_blame(std::uint64_t seed) {
  constexpr Duration deadline = 6s;
  const int centers = seed % 10 == 0 ? 22 : 3 + static_cast<int>(seed % 4);
  Federation federation(
      seed, {.centers = centers, .buses = 20 * centers, .outages = centers, .ties_per_center = 2, .deadline = 6s});
  simulation::World& world = federation.world();
  simulation::Random& random = world.random();
  federation.publish(1);
  const bool is_stray = random.chance(0.3);
  const CenterId odd = random.pick(federation.membership().centers).id;
  std::set<std::uint32_t> at_fault;
  for (const Center& center : federation.membership().centers) {
    if ((center.id == odd) == is_stray) {
      federation.submit(2, center.id);
    } else {
      at_fault.insert(raw(center.id));
    }
  }
  const bool fails_whole = random.chance(0.5);
  const CenterId victim = random.pick(federation.membership().centers).id;
  for (const Center& center : federation.membership().centers) {
    const bool is_whole = fails_whole && center.id == victim;
    const ReplicaId id{center.id, static_cast<std::uint32_t>(random.below(center.replicas))};
    const Duration at = random.between(500ms, deadline + 500ms);
    const Duration span = random.between(100ms, 2 * deadline);
    for (const ReplicaId struck : is_whole ? federation.membership().replicas_of(center.id) : std::vector{id}) {
      world.after(at,
                  [&federation, struck, span] { federation.world().after(span, strike_replica(federation, struck)); });
    }
  }
  if (fails_whole) {
    at_fault.insert(raw(victim));
  }
  const peer::Incomplete refusal = federation.outcome(2).incomplete();
  EXPECT_TRUE(refusal.reason() == peer::REASON_LATE || (fails_whole && refusal.reason() == peer::REASON_UNREACHABLE))
      << refusal.ShortDebugString();
  for (const std::uint32_t named : refusal.missing_centers()) {
    EXPECT_TRUE(at_fault.contains(named)) << named << " ran and had submitted: " << refusal.ShortDebugString();
  }
  return {{peer::Reason_Name(refusal.reason()), 1}};
}

TEST(RandomFaults, GetNoRunningCenterNamed) {
  for_each_seed(run_blame, {"REASON_LATE", "REASON_UNREACHABLE"}, 1, 100);
}

TEST(RandomFaults, ReplayFromTheirSeed) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    EXPECT_EQ(run_storm(seed, Twist::none), run_storm(seed, Twist::none)) << "seed " << seed;
  }
  EXPECT_EQ(run_storm(1, Twist::studies), run_storm(1, Twist::studies));
}

}  // namespace
}  // namespace tieline::round::testing
