// However many outages are hard, what is under way at once stays bounded.

#include <gmock/gmock.h>

#include "round/batches.hpp"
#include "round/phases.hpp"
#include "solver/continuation/constants.hpp"
#include "solver/side_by_side.hpp"

namespace tieline::round::testing {
namespace {

constexpr CenterId owner{1};

/// Gives the owner a long list of outages that each part it, and the reference bus, from all its neighbours.
void list_hard_outages(Federation& federation, int count = 700) {
  grid::Model model = federation.inputs().models().at(owner);
  model.grid.buses[model.grid.ties.front().bus].type = grid::BusType::reference;
  grid::Outage parting;
  for (std::int32_t tie = 0; tie < std::ssize(model.grid.ties); ++tie) {
    parting.ties.push_back(tie);
  }
  for (int copy = 0; copy < count; ++copy) {
    parting.id = std::to_string(copy);
    model.outages.push_back(parting);
  }
  federation.add_model(owner, model);
}

bool about_hard_outage(const peer::Request& request) {
  return request.has_question() && !request.question().has_batch() && !request.stamp().base().empty();
}

/// The most questions about hard outages that the owner has open at one center.
std::size_t most_open_in(Federation& federation, int outages) {
  list_hard_outages(federation, outages);
  std::set<std::uint64_t> open;
  std::size_t most_open = 0;
  federation.peers().drop_if([&](ReplicaId from, ReplicaId to, const wire::PeerEnvelope& envelope) {
    const peer::RoundMessage& sent = envelope.round();
    if (from.center == owner && to.center == CenterId{2} && about_hard_outage(sent.request())) {
      open.insert(sent.request().nonce());
    }
    open.erase(sent.response().nonce());
    most_open = std::max(most_open, open.size());
    return false;
  });
  federation.submit_everywhere(1);
  EXPECT_TRUE(federation.outcome(1).has_published());
  federation.peers().drop_if({});
  return most_open;
}

TEST(BackPressure, AnOwnerKeepsNoMoreQuestionsOpenThanItsWindows) {
  Federation federation(1, {.replicas = 1, .deadline = 60s});
  EXPECT_THAT(most_open_in(federation, 700), ::testing::AllOf(::testing::Gt(1), ::testing::Le(hard_task_window)));
  EXPECT_GT(federation.counted("hard_outage_waited"), 0);
}

TEST(BackPressure, AcrossAWideAreaTheWindowGrowsWhileCoresAreIdle) {
  for (const double load : {0.0, 2.0}) {
    Federation federation(1, {.replicas = 1, .deadline = 60s});
    spread_out(federation);
    federation.world().conditions().load = load;
    const std::size_t most_open = most_open_in(federation, 700);
    EXPECT_EQ(most_open > hard_task_window, load < 1);
    EXPECT_LE(most_open, far_hard_task_window);
  }
}

TEST(BackPressure, WithNoMemoryToSpareHardOutagesTakeTurns) {
  Federation federation(1, {.replicas = 1, .deadline = 60s});
  federation.replica({owner, 0})->rounds().host().spare_bytes = [](double) { return 0.0; };
  EXPECT_EQ(most_open_in(federation, 700), 1);
}

// Tasks that started together may each grow to many times what was expected of them.
TEST(BackPressure, WhenMemoryRunsShortThoseUnderWayTakeTurns) {
  Federation federation(1, {.replicas = 1, .deadline = 60s});
  spread_out(federation);
  list_hard_outages(federation);
  std::set<std::uint64_t> open;
  std::optional<Duration> short_since;
  std::size_t most_open_later = 0;
  federation.replica({owner, 0})->rounds().host().spare_bytes = [&](double) { return short_since ? 0 : 1e12; };
  federation.peers().drop_if([&](ReplicaId from, ReplicaId to, const wire::PeerEnvelope& envelope) {
    const peer::RoundMessage& sent = envelope.round();
    const Duration now = federation.world().elapsed();
    if (from.center == owner && to.center == CenterId{2} && about_hard_outage(sent.request())) {
      open.insert(sent.request().nonce());
      short_since = open.size() >= hard_task_window ? short_since.value_or(now) : short_since;
      most_open_later = std::max(most_open_later, short_since && now > *short_since + 100ms ? open.size() : 0);
    }
    open.erase(sent.response().nonce());
    return false;
  });
  federation.submit_everywhere(1);
  EXPECT_TRUE(federation.outcome(1).has_published());
  EXPECT_EQ(most_open_later, 1);
  EXPECT_GT(federation.counted("hard_outage_held"), 0);
}

// Otherwise batches would still be waiting when the hard outages are cut short, and the snapshot would be late.
TEST(BackPressure, NoBatchWaitsForTheHardOutagesOfAnother) {
  for (const std::uint32_t replicas : {1U, 3U}) {
    Federation federation(1, {.replicas = replicas, .deadline = 60s});
    list_hard_outages(federation, 3000 * static_cast<int>(replicas));
    federation.peers().drop_if(
        [](ReplicaId, ReplicaId, const auto& envelope) { return about_hard_outage(envelope.round().request()); });
    federation.submit_everywhere(1);
    federation.world().run_for(2s);
    // A batch hands on its hard outages in so many groups.
    EXPECT_GT(federation.counted("hard_outage"),
              (batch_window + 1) * replicas * solver::continuation::hard_outage_groups);
  }
}

TEST(BackPressure, WaitingHardOutagesOutlastTheLossOfTheirReplica) {
  for (const std::uint32_t index : {0, 1, 2}) {
    Federation federation(1, {.deadline = 60s});
    list_hard_outages(federation);
    const ReplicaId victim{owner, index};
    federation.on_first([&](ReplicaId from, ReplicaId,
                            const auto& sent) { return from == victim && about_hard_outage(sent.request()); },
                        [&](ReplicaId, ReplicaId, const auto&) { federation.machine(victim).crash(); });
    federation.submit_everywhere(1);
    EXPECT_TRUE(federation.outcome(1).has_published());
    EXPECT_FALSE(federation.machine(victim).up());
  }
}

// Each of these outages has every area send whole Jacobians, and the links cannot carry them all in time.
TEST(BackPressure, LongAnswersAboutHardOutagesDoNotCostTheSnapshot) {
  for (const bool settles : {false, true}) {
    Federation federation(
        1, {.centers = 4, .replicas = 1, .buses = 1600, .outages = 8, .ties_per_center = 120, .settles = settles});
    list_hard_outages(federation, 24);
    spread_out(federation);
    for (const ReplicaId id : federation.membership().replicas()) {
      federation.peers().throttle(id, 1'500'000);
    }
    federation.submit_everywhere(1);
    const peer::Record outcome = federation.outcome(1);
    ASSERT_TRUE(outcome.has_published());
    EXPECT_GT(federation.counted("long_exchange_given_up"), 0);
    const auto outages = federation.assessment_at({owner, 0}, outcome.published()).outages();
    EXPECT_THAT(std::ranges::count(outages, peer::REASON_UNDETERMINED, &peer::OutageResult::no_solution),
                ::testing::AllOf(::testing::Gt(0), ::testing::Le(24)));
  }
}

void hold_up_hard_outages(Federation& federation) {
  federation.peers().drop_if([](ReplicaId from, ReplicaId, const auto& envelope) {
    peer::Question question = envelope.round().request().question();
    bool has_path = false;
    solver::for_each_question(question, [&](const peer::Question& each) { has_path |= each.path().outage() != 0; });
    return from.center == owner && has_path;
  });
}

TEST(BackPressure, NothingThatIsFinishedIsLostWhenAllReplicasRestartInTurn) {
  Federation federation(1, {.deadline = 60s});
  list_hard_outages(federation, 20);
  hold_up_hard_outages(federation);
  federation.submit_everywhere(1);
  federation.world().run_for(1s);

  bool is_repeated = false;
  federation.on_first([](ReplicaId, ReplicaId, const auto& sent) { return sent.request().question().has_batch(); },
                      [&](ReplicaId, ReplicaId, const auto&) { is_repeated = true; });
  for (const std::uint32_t index : {0, 1, 2}) {
    for (const Center& center : federation.membership().centers) {
      federation.machine({center.id, index}).restart();
    }
    ASSERT_TRUE(federation.await_ready(5s));
    federation.world().run_for(300ms);
  }
  federation.peers().drop_if({});
  EXPECT_TRUE(federation.outcome(1).has_published());
  EXPECT_EQ(federation.counted("fresh_attempt"), 0);
  EXPECT_FALSE(is_repeated);
}

TEST(BackPressure, APauseLateInALongSolveIsNoticedAsSoonAsAnEarlyOne) {
  for (Duration age = 6s; age < 8s; age += 500ms) {
    Federation federation(1, {.deadline = 60s});
    list_hard_outages(federation, 20);
    hold_up_hard_outages(federation);
    federation.submit_everywhere(1);
    federation.world().run_for(age);
    federation.machine({owner, 0}).pause();
    EXPECT_TRUE(federation.world().run_until([&] { return federation.counted("batch_resumed") > 0; }, 400ms));
  }
}

// The hard outages get no answers until their replica has failed, long after the rest of its batch was done.
TEST(BackPressure, ASiblingSolvesOnlyWhatAFailedReplicaHadLeftOfItsBatch) {
  for (const bool settles : {false, true}) {
    for (const auto fault : {&simulation::Machine::crash, &simulation::Machine::pause}) {
      Federation federation(1, {.deadline = 60s, .settles = settles});
      list_hard_outages(federation, 20);
      hold_up_hard_outages(federation);
      federation.submit_everywhere(1);
      federation.world().run_for(1s);

      bool is_repeated = false;
      federation.on_first(
          [](ReplicaId from, ReplicaId, const auto& sent) {
            return from.center == owner && sent.request().question().has_batch() &&
                   !sent.request().question().has_settling();
          },
          [&](ReplicaId, ReplicaId, const auto&) { is_repeated = true; });
      (federation.machine({owner, 0}).*fault)();
      federation.peers().drop_if({});
      EXPECT_TRUE(federation.outcome(1).has_published());
      EXPECT_GT(federation.counted("batch_resumed"), 0);
      EXPECT_FALSE(is_repeated);
    }
  }
}

TEST(BackPressure, DetailsThatNoManifestNamesAreDroppedAndNoOthers) {
  Federation federation(1, {.buses = busy.buses, .outages = busy.outages, .deadline = 60s});
  list_hard_outages(federation);
  federation.submit_everywhere(1);
  ASSERT_TRUE(federation.outcome(1).has_published());
  EXPECT_GT(federation.counted("detail_dropped"), 100);
  EXPECT_EQ(federation.counted("batches_reopened"), 0);
}

TEST(BackPressure, AReplicaReducesOnlyForABatchOrAProposal) {
  Federation federation(1, {.buses = 480, .outages = 150, .ties_per_center = 20});
  std::set<ReplicaId> reducers;
  federation.on_first(
      [&](ReplicaId from, ReplicaId to, const peer::RoundMessage& sent) {
        if (sent.request().question().has_batch()) {
          reducers.insert(from);
        }
        if (!sent.request().question().batch().assumed().empty()) {
          reducers.insert(to);
        }
        return false;
      },
      {});
  for (int snapshot = 1; snapshot <= 3; ++snapshot) {
    const std::uint64_t before = federation.counted("reduced");
    federation.publish(snapshot);
    EXPECT_EQ(federation.counted("reduced") - before, std::exchange(reducers, {}).size());
  }
}

TEST(BackPressure, ProposalsAreAskedOfTheReplicaThatHasReducedForItsBatch) {
  Federation federation(1, {.buses = 480, .outages = 150, .ties_per_center = 20});
  std::map<bool, int> by_first_replica;
  federation.on_first(
      [&](ReplicaId, ReplicaId to, const peer::RoundMessage& sent) {
        by_first_replica[to.index == 0] += sent.request().question().batch().assumed().empty() ? 0 : 1;
        return false;
      },
      {});
  for (int snapshot = 1; snapshot <= 3; ++snapshot) {
    federation.publish(snapshot);
  }
  EXPECT_GT(by_first_replica[true], 4 * by_first_replica[false]);
}

TEST(BackPressure, AnAnswererDeclinesWhatOneAskerPilesUp) {
  constexpr int copies = 100;
  Federation federation(1, {});
  federation.on_first(
      [](ReplicaId, ReplicaId, const peer::RoundMessage& sent) { return sent.request().question().has_batch(); },
      [&](ReplicaId from, ReplicaId to, const peer::RoundMessage& sent) {
        wire::PeerEnvelope envelope;
        *envelope.mutable_round() = sent;
        for (int copy = 1; copy <= copies; ++copy) {
          envelope.mutable_round()->mutable_request()->set_nonce(copy);
          federation.peers().inject(from, to, envelope);
        }
      });
  federation.publish(1);
  EXPECT_GE(federation.counted("question_declined"), copies - 2 * (batch_window + hard_task_window));
}

}  // namespace
}  // namespace tieline::round::testing
