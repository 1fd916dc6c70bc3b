// A federation that is short of CPU or links takes longer, and must not answer that with more messages. Times are
// simulated, so they do not vary.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cstdio>
#include <cstdlib>
#include <ranges>

#include "messaging/outbox.hpp"
#include "messaging/probe_queue.hpp"
#include "messaging/strain.hpp"
#include "round/phases.hpp"
#include "round/pin.hpp"

namespace tieline::round::testing {
namespace {

using messaging::overtaken_bytes;
using messaging::ProbeQueue;
using messaging::Strain;

/// What each center has.
struct Means {
  double cores = 1;
  double mbit_s = 100;
};

class Crowd {
 public:
  struct Cost {
    double ms = 0;
    double messages = 0;  ///< Between centers.
  };

  Crowd(int centers, std::uint32_t replicas)
      : replicas_(replicas),
        federation_(1, {.centers = centers,
                        .replicas = replicas,
                        .buses = 20 * centers,
                        .outages = 5 * centers,
                        .ties_per_center = 2,
                        .deadline = 30s}) {
    spread_out(federation_);
    federation_.peers().drop_if([this](ReplicaId from, ReplicaId to, const auto&) {
      messages_ += from.center != to.center ? 1 : 0;
      return false;
    });
  }

  Federation& federation() { return federation_; }

  /// Every snapshot has the same readings, and so needs the same exchanges. It gives up at `most_messages`.
  Cost publish(Means means, double most_messages = 1e9) {
    federation_.world().conditions().cores = means.cores / replicas_;
    federation_.world().conditions().link_bytes_per_s = means.mbit_s * 1e6 / 8;
    messages_ = 0;
    const Duration began = federation_.world().elapsed();
    ++snapshot_;
    for (const Center& center : federation_.membership().centers) {
      federation_.submit_rival(snapshot_, center.id, federation_.inputs().readings(center.id, 1));
    }
    const std::uint64_t published = federation_.counted("published");
    federation_.world().run_until(
        [&] { return messages_ > most_messages || federation_.counted("published") > published; }, 30s);
    const Duration took = federation_.world().elapsed() - began;
    EXPECT_TRUE(federation_.outcome(snapshot_, {}).has_published());
    federation_.world().run_until([&] { return messages_ > most_messages; }, 2s);
    fmt::print("{} centers, {} cores, {} Mbit/s: {:.0f} ms, {} messages\n", federation_.membership().centers.size(),
               means.cores, means.mbit_s, ms(took), messages_);
    std::fflush(stdout);
    return {ms(took), messages_};
  }

  void expect_graceful(Means means, double Means::* scarce, int halvings) {
    Cost before = publish(means);
    for (int step = 0; step < halvings && !::testing::Test::HasFailure(); ++step) {
      means.*scarce /= 2;
      const Cost cost = publish(means, 2 * before.messages);
      EXPECT_LE(cost.messages, 1.5 * before.messages);
      EXPECT_LE(cost.ms, 2.5 * before.ms);
      before = cost;
    }
    if (!::testing::Test::HasFailure()) {
      federation_.audit(snapshot_);
    }
  }

 private:
  std::uint32_t replicas_;
  Federation federation_;
  int snapshot_ = 0;
  double messages_ = 0;
};

/// TIELINE_CENTERS and TIELINE_REPLICAS choose another size. The largest take many minutes.
int size_or(const char* variable, int usual) {
  const char* given = std::getenv(variable);
  return given == nullptr ? usual : std::stoi(given);
}

TEST(Overload, HalvingTheCpuBreedsFewMessages) {
  const int centers = size_or("TIELINE_CENTERS", 14);
  Crowd(centers, size_or("TIELINE_REPLICAS", 3)).expect_graceful({}, &Means::cores, centers > 14 ? 3 : 4);
}

TEST(Overload, HalvingTheLinksBreedsFewMessages) {
  const int centers = size_or("TIELINE_CENTERS", 14);
  Crowd(centers, size_or("TIELINE_REPLICAS", 3)).expect_graceful({}, &Means::mbit_s, centers > 14 ? 3 : 7);
}

TEST(Overload, FortyCentersPublishOnAnEighthOfACoreEach) {
  Crowd(40, 3).expect_graceful({.cores = 0.5}, &Means::cores, 2);
}

/// A snapshot a second, where each takes several. Every one must get its outcome, and then the next be published.
void expect_recovery_from_a_rush(int centers, double cores, Duration limit) {
  constexpr int last = 27;
  Federation federation(
      1, {.centers = centers, .buses = 10 * centers, .outages = centers, .ties_per_center = 2, .deadline = 20s});
  federation.publish(1);
  federation.world().conditions().cores = cores;
  for (int snapshot = 2; snapshot <= last; ++snapshot) {
    federation.submit_everywhere(snapshot);
    federation.world().run_for(1s);
  }
  const Duration ended = federation.world().elapsed();
  for (int snapshot = 2; snapshot <= last; ++snapshot) {
    const peer::Record outcome = federation.outcome(snapshot, ended + limit - federation.world().elapsed());
    ASSERT_TRUE(outcome.has_published() || outcome.has_incomplete()) << snapshot;
  }
  fmt::print("{} centers: all outcomes {:.0f} ms after the rush\n", centers, ms(federation.world().elapsed() - ended));
  federation.submit_everywhere(last + 1);
  EXPECT_TRUE(federation.outcome(last + 1).has_published());
}

TEST(Overload, ACrowdRecordsEveryOutcomeOfARushAndPublishesAgain) {
  expect_recovery_from_a_rush(24, 0.02, 40s);
}

/// Counts the messages between centers that `match` accepts, by sender.
void count_by_sender(Federation& federation, std::map<ReplicaId, int>& counts, Federation::Match match) {
  federation.peers().drop_if([&counts, match = std::move(match)](ReplicaId from, ReplicaId to, const auto& envelope) {
    counts[from] += from.center != to.center && match(from, to, envelope.round()) ? 1 : 0;
    return false;
  });
}

int most_of(const std::map<ReplicaId, int>& counts) {
  return std::ranges::max(counts | std::views::values);
}

constexpr Federation::Shape many{.centers = 40, .buses = 800, .outages = 200, .ties_per_center = 2, .deadline = 30s};

TEST(Suspicion, OfMostCentersBringsNoMoreProbesThanTheFixedRate) {
  Federation federation(1, many);
  spread_out(federation);
  std::map<ReplicaId, int> probes;
  bool struck = false;
  federation.on_first(outages.match(), [&](ReplicaId, ReplicaId, const auto&) {
    struck = true;
    for (const Center& center : federation.membership().centers | std::views::drop(5)) {
      federation.each_replica_of(center.id, &simulation::Machine::pause);
    }
    count_by_sender(federation, probes, [](ReplicaId, ReplicaId, const auto& sent) { return sent.has_probe(); });
  });
  federation.submit_everywhere(1);
  ASSERT_TRUE(federation.world().run_until([&] { return struck; }, 10s));
  constexpr Duration span = 4s;
  federation.world().run_for(span);
  const auto of_the_combiner = 2 * (span / Strain::least_allowance);
  EXPECT_GT(most_of(probes), ProbeQueue::burst);
  EXPECT_LE(most_of(probes),
            ProbeQueue::burst + ProbeQueue::probes_per_allowance * (span / Strain::least_allowance) + of_the_combiner);
}

TEST(Crowding, MoreReplicasOnOneMachineDoNotRetryMoreOften) {
  const auto retries_among = [](int centers) {
    Federation federation(1, {.centers = centers, .buses = 20 * centers, .ties_per_center = 2, .deadline = 30s});
    int retries = 0;
    federation.peers().drop_if([&](ReplicaId, ReplicaId, const auto& envelope) {
      retries += envelope.round().has_want_announcement() ? 1 : 0;
      return false;
    });
    federation.submit_rival(1, CenterId{1}, federation.inputs().readings(CenterId{1}, 1));
    federation.world().run_for(4s);
    return retries;
  };
  const int among_few = retries_among(27);
  EXPECT_GT(among_few, 0);
  EXPECT_LE(retries_among(54), 1.25 * among_few);
}

TEST(Crowding, ACenterThatOnlyTheCombinerWaitsForIsStillNamedAsMissing) {
  constexpr int centers = 70;
  Federation federation(1, {.centers = centers, .buses = 20 * centers, .ties_per_center = 2, .deadline = 10s});
  federation.on_first(base_case.match(), [&](ReplicaId, ReplicaId, const auto&) {
    federation.each_replica_of(CenterId{centers}, &simulation::Machine::pause);
  });
  federation.submit_everywhere(1);
  EXPECT_THAT(federation.outcome(1).incomplete().missing_centers(), ::testing::ElementsAre(centers));
}

TEST(Crowding, ACenterThatFreezesBetweenTwoCloseDeadlinesIsNamedAfterFewProbes) {
  constexpr int centers = 70;
  constexpr int replicas = 3 * centers;
  Federation federation(1, {.centers = centers, .buses = 20 * centers, .ties_per_center = 2, .deadline = 10s});
  int probes = 0;
  federation.peers().drop_if([&](ReplicaId, ReplicaId, const auto& envelope) {
    probes += envelope.round().has_probe() ? 1 : 0;
    return false;
  });
  for (const int snapshot : {1, 2}) {
    for (std::uint32_t center = 2; center <= centers; ++center) {
      federation.submit(snapshot, CenterId{center});
    }
    federation.world().run_for(1500ms);
  }
  federation.world().run_for(6s);
  federation.each_replica_of(CenterId{18}, &simulation::Machine::pause);
  EXPECT_THAT(federation.outcome(2).incomplete().missing_centers(), ::testing::ElementsAre(1, 18));
  EXPECT_LT(probes, replicas * replicas / 3);
}

TEST(Crowding, AReplicaThatIsSlowToStartIsLeftAloneUntilItSaysThatItIsReady) {
  constexpr int centers = 22;
  const ReplicaId starter{CenterId{2}, 2};
  const ReplicaId other{CenterId{3}, 1};
  Federation federation(1, {.centers = centers, .buses = 20 * centers, .ties_per_center = 2, .deadline = 30s});
  int probes = 0;
  federation.peers().drop_if([&](ReplicaId, ReplicaId to, const auto& envelope) {
    probes += envelope.round().has_probe() && to == starter ? 1 : 0;
    return to == starter && envelope.has_ledger();
  });
  federation.machine(starter).restart();
  federation.submit(1, CenterId{1});
  federation.world().run_for(8s);
  EXPECT_TRUE(federation.replica(other)->rounds().seems_silent(starter));
  EXPECT_LE(probes, 2 * 3 * centers);
  federation.peers().drop_if({});
  ASSERT_TRUE(federation.await_ready(5s));
  federation.world().run_for(100ms);
  EXPECT_FALSE(federation.replica(other)->rounds().seems_silent(starter));
}

TEST(Crowding, AProbeAboutACallPassesThoseThatOnlyLookForSignsOfLife) {
  ProbeQueue queue;
  for (std::uint32_t center = 1; center <= 100; ++center) {
    queue.add({CenterId{center}, 0}, {});
  }
  queue.add({CenterId{1}, 1}, std::vector<std::uint64_t>{7});
  queue.add({CenterId{2}, 1}, std::vector<std::uint64_t>{8});
  const auto next = [&] { return queue.take({}, Strain::least_allowance).value().nonces; };
  EXPECT_THAT(next(), ::testing::IsEmpty());
  EXPECT_THAT(next(), ::testing::ElementsAre(7));
  EXPECT_THAT(next(), ::testing::IsEmpty());
  EXPECT_THAT(next(), ::testing::ElementsAre(8));
}

constexpr Federation::Shape rushed{
    .centers = 22, .buses = 220, .outages = 22, .ties_per_center = 2, .deadline = 5s, .hubs = 3};
constexpr int last_rushed = 43;

/// Snapshots from 4 on come eight times as fast as they are solved. Feeds are behind by 0 to 6 times `lag` IDs.
void begin_rush(Federation& federation, int lag) {
  simulation::World& world = federation.world();
  federation.publish(1);
  world.conditions().cores = 0.5;
  federation.publish(2);
  world.run_for(5s);
  const Duration period = federation.publish(3) / 8;
  world.run_for(5s);
  for (int snapshot = 4; snapshot <= last_rushed; ++snapshot) {
    for (const Center& center : federation.membership().centers) {
      const int behind = lag * static_cast<int>(raw(center.id) % 7);
      world.after((snapshot - 4 + behind) * period,
                  [&federation, snapshot, id = center.id] { federation.submit(snapshot, id); });
    }
  }
}

/// The parameters are the seed and the lag.
class Rush : public ::testing::TestWithParam<std::tuple<int, int>> {
 protected:
  Rush() { begin_rush(federation, std::get<1>(GetParam())); }

  Federation federation{static_cast<std::uint64_t>(std::get<0>(GetParam())), rushed};
};

TEST_P(Rush, PublishesTheNewestAndSupersedesTheRest) {
  EXPECT_TRUE(federation.outcome(last_rushed).has_published());
  for (int snapshot = 4; snapshot <= last_rushed; ++snapshot) {
    const peer::Record record = federation.outcome(snapshot);
    EXPECT_TRUE(record.has_published() || record.incomplete().reason() == peer::REASON_SUPERSEDED)
        << record.ShortDebugString();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Rush, ::testing::Combine(::testing::Range(1, 11), ::testing::Values(0)));
INSTANTIATE_TEST_SUITE_P(LaggingFeeds, Rush, ::testing::Combine(::testing::Values(1, 3), ::testing::Values(1)));

void expect_blame_for_one_death(Federation& federation) {
  federation.world().run_for(400ms);
  federation.each_replica_of(CenterId{9}, &simulation::Machine::crash);
  for (int snapshot = 4; snapshot <= last_rushed; ++snapshot) {
    const peer::Record record = federation.outcome(snapshot);
    ASSERT_TRUE(record.has_incomplete());
    EXPECT_THAT(record.incomplete().missing_centers(), ::testing::ElementsAre(9))
        << "the wrong centers are named: " << record.ShortDebugString();
  }
}

using DeathInARush = Rush;

TEST_P(DeathInARush, NamesNoCenterButTheOneThatDies) {
  expect_blame_for_one_death(federation);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DeathInARush,
                         ::testing::Values(std::tuple(1, 1), std::tuple(2, 0), std::tuple(3, 1), std::tuple(4, 0)));

// Any change to the messages gives a seed another run, so the next two try many.
TEST(Overload, ARushNamesNoRunningCenter) {
  for (std::uint64_t seed = 37; seed <= 46 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Federation federation(seed, rushed);
    begin_rush(federation, 0);
    expect_blame_for_one_death(federation);
  }
}

using LaggingRush = Rush;

TEST_P(LaggingRush, PublishesTheNewest) {
  EXPECT_TRUE(federation.outcome(last_rushed).has_published());
}

INSTANTIATE_TEST_SUITE_P(Seeds, LaggingRush, ::testing::Combine(::testing::Range(1, 11), ::testing::Range(1, 4)));

// When 1 is decided, only its gatherer has 3 complete. So one combiner begins 2, and another 3, which gives 2 up.
TEST(Overload, CombinersThatChooseDifferentSnapshotsSolveOneAtATime) {
  Federation federation(1, {.centers = 22, .buses = 220, .outages = 22, .ties_per_center = 2});
  federation.world().conditions().compute = {40ms, 60ms};
  std::set<std::uint64_t> asked_about;
  std::vector<Task> held_back;
  federation.peers().drop_if([&](ReplicaId from, ReplicaId to, const auto& envelope) {
    const peer::RoundMessage& message = envelope.round();
    if (message.request().has_question() && federation.counted("published") == 1) {
      asked_about.insert(message.snapshot());
    }
    if (message.snapshot() != 3 || !(message.has_announcements() || message.has_announcement()) ||
        federation.counted("published") > 0) {
      return false;
    }
    held_back.emplace_back([=, &federation] { federation.peers().inject(from, to, envelope); });
    return true;
  });
  federation.on_first(base_solved.match(), [&](ReplicaId, ReplicaId, const auto&) {
    federation.submit_everywhere(2);
    federation.submit_everywhere(3);
  });
  federation.on_next_outcome([&] {
    federation.world().after(10ms, [&] {
      std::ranges::for_each(held_back, [](const Task& deliver) { deliver(); });
      federation.submit_everywhere(4);
    });
  });
  federation.submit_everywhere(1);
  federation.audit(3);
  federation.audit(4);
  EXPECT_EQ(federation.outcome(2).incomplete().reason(), peer::REASON_SUPERSEDED);
  EXPECT_THAT(asked_about, ::testing::IsSubsetOf({2, 3}));
  EXPECT_GT(federation.counted("base_case_overtaken"), 0);
}

TEST(Overload, OneCentersStrayIdsLeaveTheLiveSnapshotsTheirTime) {
  constexpr int centers = 22;
  constexpr int strays = 300;
  constexpr int first_stray = 1'000'000;
  Federation federation(1, {.centers = centers, .buses = 20 * centers, .ties_per_center = 2, .deadline = 10s});
  int upkeep = 0;
  federation.peers().drop_if([&](ReplicaId, ReplicaId, const auto& envelope) {
    upkeep += envelope.round().snapshot() >= first_stray ? 1 : 0;
    return false;
  });
  federation.world().conditions().cores = 0.5;
  for (int stray = 0; stray < strays; ++stray) {
    federation.world().after(stray * 10ms, [&, stray] {
      federation.submit_rival(first_stray + stray, CenterId{6}, federation.inputs().readings(CenterId{6}, 1));
    });
  }
  for (const int snapshot : {1, 2}) {
    federation.world().run_for(4s);
    EXPECT_LT(federation.publish(snapshot), 4s);
  }
  EXPECT_TRUE(federation.outcome(first_stray + strays - 1, 8s).has_incomplete());
  EXPECT_LT(upkeep, 6 * strays * 3 * centers) << "each costs an announcement, an inquiry and a report, and little more";
}

TEST(Suspicion, OfOneCenterSetsNobodyProbingAllOthers) {
  Federation federation(1, {.centers = 14, .buses = 280, .outages = 70, .ties_per_center = 2});
  spread_out(federation);
  federation.publish(1);
  std::map<ReplicaId, std::set<ReplicaId>> probed;
  const CenterId silent{raw(rendezvous_order(SnapshotId{2}, federation.membership()).front().center) % 14 + 1};
  federation.on_first(base_case.match(), [&](ReplicaId, ReplicaId, const auto&) {
    federation.each_replica_of(silent, &simulation::Machine::pause);
    federation.peers().drop_if([&](ReplicaId from, ReplicaId to, const auto& envelope) {
      if (envelope.round().has_probe() && to.center != silent) {
        probed[from].insert(to);
      }
      return false;
    });
  });
  federation.submit_everywhere(2);
  federation.world().run_for(2s);
  EXPECT_GT(federation.counted("silent_replica"), 0);
  for (const auto& [from, all] : probed) {
    EXPECT_LT(all.size(), 14);
  }
}

TEST(Suspicion, NoReplicaStepsAsideWhileItsSiblingsRunInFitsToo) {
  Federation federation(1, busy);
  spread_out(federation);
  for (const ReplicaId id : federation.membership().replicas_of(CenterId{1})) {
    for (Duration at = id.index * 10ms; at < 20s; at += 100ms) {
      federation.world().after(at, [&, id] { federation.machine(id).pause(); });
      federation.world().after(at + 70ms, [&, id] { federation.machine(id).resume(); });
    }
  }
  federation.publish(1);
  EXPECT_EQ(federation.counted("sluggish"), 0);
}

TEST(Suspicion, AFewLateTicksDoNotMakeAMemberOnOneMachineStepAside) {
  Federation federation(1,
                        {.centers = 17, .buses = 340, .outages = 85, .ties_per_center = 2, .is_on_one_machine = true});
  spread_out(federation);
  const ReplicaId held_up{CenterId{2}, 0};
  for (Duration at = 100ms; at < 400ms; at += 60ms) {
    federation.world().after(at, [&] { federation.machine(held_up).pause(); });
    federation.world().after(at + 58ms, [&] { federation.machine(held_up).resume(); });
  }
  federation.publish(1);
  EXPECT_EQ(federation.counted("sluggish"), 0);
}

TEST(Suspicion, AStarvedReplicaStepsAsideAmongNearPeersToo) {
  Federation federation(1, busy);
  federation.world().conditions().compute = {20ms, 21ms};
  federation.publish(1);
  const Duration usual = federation.publish(2);
  const ReplicaId starved{CenterId{2}, 0};
  for (Duration at{}; at < 30s; at += 62ms) {
    federation.world().after(at, [&] { federation.machine(starved).pause(); });
    federation.world().after(at + 60ms, [&] { federation.machine(starved).resume(); });
  }
  for (int snapshot = 3; snapshot <= 14; ++snapshot) {
    const Duration took = federation.publish(snapshot);
    EXPECT_TRUE(snapshot <= 5 || took < usual + 100ms)
        << snapshot << " took " << took / 1ms << " ms for " << usual / 1ms;
  }
  EXPECT_EQ(federation.counted("sluggish"), 1);
}

TEST(Suspicion, CombinersThatEachStallAsTheyBeginAreGivenEverLonger) {
  Federation federation(1, {.centers = 14, .buses = 280, .outages = 70, .ties_per_center = 2, .deadline = 30s});
  spread_out(federation);
  federation.publish(1);
  std::set<ReplicaId> combiners;
  federation.peers().drop_if([&](ReplicaId from, ReplicaId, const wire::PeerEnvelope& envelope) {
    const peer::RoundMessage& sent = envelope.round();
    if (sent.has_request() && sent.request().stamp().base().empty() && combiners.insert(from).second) {
      federation.world().after({}, [&, from] { federation.machine(from).pause(); });
      federation.world().after(3s, [&, from] { federation.machine(from).resume(); });
    }
    return false;
  });
  federation.submit_everywhere(2);
  EXPECT_TRUE(federation.outcome(2).has_published());
  EXPECT_THAT(combiners.size(), ::testing::AllOf(::testing::Gt(2), ::testing::Le(8)));
}

TEST(Retries, OfACallThatIsDeclinedThinOut) {
  Federation federation(1, {.deadline = 60s});
  const auto fill = [&](bool full) {
    for (const ReplicaId id : federation.membership().replicas_of(CenterId{2})) {
      federation.machine(id).disk().set_full(full);
    }
  };
  federation.on_first(base_solved.match(), [&](ReplicaId, ReplicaId, const auto&) { fill(true); });
  int asked = 0;
  const auto count = [&](ReplicaId, ReplicaId to, const peer::Request& request) {
    asked += to.center == CenterId{2} && request.has_seal() ? 1 : 0;
    return false;
  };
  federation.peers().drop_if(
      [&](auto from, auto to, const auto& sent) { return count(from, to, sent.round().request()); });
  federation.siblings().drop_if(
      [&](auto from, auto to, const auto& sent) { return count(from, to, sent.intra_center().request().common()); });
  federation.submit_everywhere(1);
  federation.world().run_for(5s);
  const int at_first = std::exchange(asked, 0);
  federation.world().run_for(5s);
  EXPECT_THAT(asked, ::testing::AllOf(::testing::Gt(0), ::testing::Lt(at_first / 2)));
  fill(false);
  federation.audit(1);
}

TEST(Retries, ALongResponseThatWaitsBehindOthersIsSentOnce) {
  Federation federation(1, {.centers = 8, .replicas = 1, .buses = 2400, .ties_per_center = 70, .deadline = 60s});
  spread_out(federation);
  for (const ReplicaId id : federation.membership().replicas()) {
    federation.peers().throttle(id, 300'000);
  }
  std::set<std::uint64_t> long_ones;
  federation.peers().drop_if([&](ReplicaId, ReplicaId, const wire::PeerEnvelope& envelope) {
    const peer::Response& response = envelope.round().response();
    if (std::cmp_greater(response.ByteSizeLong(), overtaken_bytes)) {
      EXPECT_TRUE(long_ones.insert(response.nonce()).second);
    }
    return false;
  });
  federation.publish(1);
  EXPECT_FALSE(long_ones.empty());
}

TEST(Retries, ALongQuestionThatProbesPassIsSentOnce) {
  Federation federation(1, {.buses = 1500, .outages = 1500, .ties_per_center = 60, .deadline = 60s});
  spread_out(federation);
  std::set<std::pair<ReplicaId, std::uint64_t>> long_ones;
  federation.peers().drop_if([&](ReplicaId, ReplicaId to, const wire::PeerEnvelope& envelope) {
    const peer::Request& request = envelope.round().request();
    if (std::cmp_greater(request.ByteSizeLong(), overtaken_bytes)) {
      EXPECT_TRUE(long_ones.emplace(to, request.nonce()).second);
    }
    return false;
  });
  for (const ReplicaId id : federation.membership().replicas()) {
    federation.peers().throttle(id, 500'000);
  }
  federation.publish(1);
  EXPECT_FALSE(long_ones.empty());
}

}  // namespace
}  // namespace tieline::round::testing
