// Faults that may cost time, and must still end in a right solution. Times are simulated, so they do not vary.

#include "round/phases.hpp"
#include "round/pin.hpp"

namespace tieline::round::testing {
namespace {

using simulation::Machine;

class InEveryPhase : public ::testing::TestWithParam<Phase> {
 protected:
  InEveryPhase() {
    spread_out(federation);
    federation.publish(1);
    usual = federation.publish(2);
  }

  /// Publishes snapshot 3 with `fault` in the phase under test, and gives what the fault cost.
  double cost_ms(const std::function<void(ReplicaId sender)>& fault) {
    bool struck = false;
    federation.on_first(GetParam().match(), [&](ReplicaId from, ReplicaId, const auto&) {
      struck = true;
      fault(from);
    });
    const double cost = ms(federation.publish(3) - usual);
    EXPECT_TRUE(struck);
    RecordProperty("cost_ms", static_cast<int>(cost));
    return cost;
  }

  Federation federation{1, busy};
  ReplicaId combiner = rendezvous_order(SnapshotId{3}, federation.membership()).front();
  Duration usual{};
};

INSTANTIATE_TEST_SUITE_P(Round, InEveryPhase, ::testing::ValuesIn(all_phases), ::testing::PrintToStringParamName());

TEST_P(InEveryPhase, KilledCombinerIsReplaced) {
  EXPECT_LT(cost_ms([&](ReplicaId) { federation.machine(combiner).crash(); }), 1000);
}

TEST_P(InEveryPhase, PausedCombinerIsReplacedAndDoesNoHarmWhenItWakes) {
  EXPECT_LT(cost_ms([&](ReplicaId) { federation.machine(combiner).pause(); }), 1000);
  federation.machine(combiner).resume();
  federation.publish(4);
}

TEST_P(InEveryPhase, PausedWorkerCostsOneHedgeAndIsThenAvoided) {
  EXPECT_LT(cost_ms([&](ReplicaId sender) { federation.machine(sender).pause(); }), 1000);
  federation.publish(4);
  EXPECT_LT(ms(federation.publish(5) - usual), 300);
}

TEST_P(InEveryPhase, RestartedWorkerIsRoutedAround) {
  EXPECT_LT(cost_ms([&](ReplicaId sender) { federation.machine(sender).restart(); }), 1000);
}

TEST_P(InEveryPhase, OneReplicaOfEveryCenterMayDie) {
  EXPECT_LT(cost_ms([&](ReplicaId sender) {
              for (const Center& center : federation.membership().centers) {
                federation.machine({center.id, sender.index}).crash();
              }
            }),
            1000);
}

TEST_P(InEveryPhase, OneReplicaOfEveryCenterMayPause) {
  EXPECT_LT(cost_ms([&](ReplicaId sender) {
              for (const Center& center : federation.membership().centers) {
                federation.machine({center.id, sender.index}).pause();
              }
            }),
            1000);
}

TEST_P(InEveryPhase, OwnerOfOutagesMayDieWhileTheCombinerPauses) {
  EXPECT_LT(cost_ms([&](ReplicaId) {
              federation.machine(combiner).pause();
              federation.machine({CenterId{raw(combiner.center) % 3 + 1}, 0}).crash();
            }),
            1000);
}

TEST_P(InEveryPhase, PausedCenterCostsItsPauseOnce) {
  EXPECT_LT(cost_ms([&](ReplicaId sender) {
              federation.each_replica_of(sender.center, &Machine::pause);
              federation.world().after(2s,
                                       [this, sender] { federation.each_replica_of(sender.center, &Machine::resume); });
            }),
            2500);
}

TEST_P(InEveryPhase, ReplicaCutFromItsSiblingsStepsAside) {
  federation.on_first(GetParam().match(), [&](ReplicaId from, ReplicaId, const auto&) {
    federation.world().partition(std::span(&from, 1), federation.membership().replicas_of(from.center));
  });
  federation.submit_everywhere(3);
  EXPECT_TRUE(federation.outcome(3).has_published());
  federation.world().heal();
  federation.audit(3);
}

TEST_P(InEveryPhase, RestartedCenterSolvesAgainWhatItLost) {
  cost_ms([&](ReplicaId sender) { federation.each_replica_of(sender.center, &Machine::restart); });
}

TEST(Round, PublishesWithOneThreeAndFiveReplicas) {
  for (const std::uint32_t replicas : {1, 3, 5}) {
    Federation federation(replicas, {.replicas = replicas});
    federation.publish(1);
    federation.publish(2);
  }
}

TEST(Round, TwoCombinersAtOnceGiveOneSolution) {
  Federation federation(1, {});
  spread_out(federation);
  const std::vector<ReplicaId> all = federation.membership().replicas();
  // With the outlines offered to it, the first in order would finish before any other.
  federation.peers().drop_if([](ReplicaId, ReplicaId, const auto& envelope) { return envelope.round().has_opened(); });
  federation.on_first(announcing.match(), [&](ReplicaId from, ReplicaId, const auto&) {
    wire::PeerEnvelope envelope;
    envelope.mutable_round()->set_snapshot(1);
    envelope.mutable_round()->mutable_combine();
    for (const ReplicaId id : all) {
      federation.peers().inject(from, id, envelope);
    }
  });
  federation.publish(1);
  EXPECT_EQ(federation.counted("combined_in_place_of_another"), all.size() - 1);
  EXPECT_GT(federation.counted("base_replaced"), 0);
}

TEST(Round, OldEquivalentUnderANewNonceIsDropped) {
  Federation federation(1, {});
  spread_out(federation);
  std::map<CenterId, peer::RoundMessage> old;
  for (const Center& center : federation.membership().centers) {
    federation.on_first([&](ReplicaId from, ReplicaId,
                            const auto& sent) { return from.center == center.id && equivalents.begins(sent); },
                        [&](ReplicaId from, ReplicaId, const auto& sent) { old[from.center] = sent; });
  }
  federation.publish(1);
  federation.on_first([](ReplicaId, ReplicaId, const auto& sent) { return sent.request().has_equivalent(); },
                      [&](ReplicaId asker, ReplicaId asked, const auto& sent) {
                        wire::PeerEnvelope envelope;
                        *envelope.mutable_round() = old.at(asked.center);
                        envelope.mutable_round()->mutable_response()->set_nonce(sent.request().nonce());
                        federation.peers().inject(asked, asker, envelope);
                      });
  federation.publish(2);
  EXPECT_EQ(federation.counted("dropped_for_pin"), 1);
}

TEST(Round, QuestionUnderAnotherPinIsNeverAnswered) {
  Federation federation(1, {});
  spread_out(federation);
  constexpr std::uint64_t nonce = 7;
  federation.on_first([](ReplicaId, ReplicaId, const auto& sent) { return sent.request().question().has_batch(); },
                      [&](ReplicaId asker, ReplicaId asked, const auto& sent) {
                        wire::PeerEnvelope envelope;
                        peer::Request& request = *envelope.mutable_round()->mutable_request() = sent.request();
                        request.set_nonce(nonce);
                        request.mutable_stamp()->set_pin(Digest::of("other inputs").bytes());
                        federation.peers().inject(asker, asked, envelope);
                      });
  federation.on_first([](ReplicaId, ReplicaId, const auto& sent) { return sent.response().nonce() == nonce; },
                      [](ReplicaId, ReplicaId, const auto&) { ADD_FAILURE() << "it was answered"; });
  federation.publish(1);
  EXPECT_EQ(federation.counted("dropped_for_pin"), 1);
}

TEST(Round, ModelAndSnapshotThatArriveMidSolveWaitTheirTurn) {
  Federation federation(1, {});
  spread_out(federation);
  bool solving = false;
  federation.on_first(base_case.match(), [&](ReplicaId, ReplicaId, const auto&) { solving = true; });
  federation.submit_everywhere(1);
  ASSERT_TRUE(federation.world().run_until([&] { return solving; }, 5s));
  grid::Model model = federation.inputs().models().at(CenterId{1});
  model.grid.buses.front().vmax_pu += 0.01;
  federation.add_model(CenterId{1}, model);
  federation.submit_everywhere(2);
  federation.audit(1);
  federation.audit(2);
  EXPECT_NE(federation.outcome(1).published().areas(0).model(), federation.outcome(2).published().areas(0).model());
}

TEST(Round, DetailsThatWereNotSharedAreFetchedFromTheirAuthor) {
  Federation federation(1, busy);
  federation.siblings().drop_if(
      [](ReplicaId, ReplicaId, const auto& envelope) { return envelope.intra_center().has_details(); });
  federation.publish(1);
  EXPECT_GT(federation.counted("details_fetched"), 0);
  EXPECT_EQ(federation.counted("fresh_attempt"), 0);
}

/// Nobody can put again the questions of a batch that the victim solved itself.
enum class Victim : std::uint8_t { only_answered, solved_a_batch };

/// False if the sealer had no such sibling, and so nobody was struck.
bool publish_with_lost_details(Federation& federation, Victim victim) {
  spread_out(federation);
  federation.siblings().drop_if(
      [](ReplicaId, ReplicaId, const auto& envelope) { return envelope.intra_center().has_details(); });
  std::set<ReplicaId> askers;
  bool has_struck = false;
  federation.on_first(
      [&](ReplicaId from, ReplicaId, const peer::RoundMessage& sent) {
        if (sent.request().question().has_batch()) {
          askers.insert(from);
        }
        return manifests.begins(sent);
      },
      // By now the victim has given final answers, and no center has sealed.
      [&](ReplicaId lead, ReplicaId, const auto&) {
        for (std::uint32_t step = 1; step < busy.replicas && !has_struck; ++step) {
          const ReplicaId sibling{lead.center, (lead.index + step) % busy.replicas};
          if (askers.contains(sibling) == (victim == Victim::solved_a_batch)) {
            federation.machine(sibling).crash();
            has_struck = true;
          }
        }
      });
  federation.publish(1);
  return has_struck;
}

constexpr std::uint64_t lost_detail_seeds = 20;

TEST(Round, LostDetailIsRestoredByASiblingThatFindsTheSameAnswer) {
  for (std::uint64_t seed = 1; seed <= lost_detail_seeds; ++seed) {
    SCOPED_TRACE(seed);
    Federation federation(seed, busy);
    ASSERT_TRUE(publish_with_lost_details(federation, Victim::only_answered));
    EXPECT_GT(federation.counted("detail_restored"), 0);
    EXPECT_EQ(federation.counted("fresh_attempt"), 0);
  }
}

TEST(Round, LostDetailOfTheVictimsOwnBatchCostsOneFreshAttempt) {
  int struck = 0;
  for (std::uint64_t seed = 1; seed <= lost_detail_seeds; ++seed) {
    Federation federation(seed, busy);
    const int victims = publish_with_lost_details(federation, Victim::solved_a_batch) ? 1 : 0;
    EXPECT_EQ(federation.counted("fresh_attempt"), victims) << "seed " << seed;
    struck += victims;
  }
  EXPECT_GT(struck, 0);
}

TEST(Round, LostDetailIsSolvedAgainAndNeverReplaced) {
  Federation federation(1, busy);
  // To the sibling that is asked again, its answer seems to differ from the first.
  federation.peers().drop_if([&](ReplicaId from, ReplicaId to, wire::PeerEnvelope envelope) {
    if (envelope.round().request().repeats().empty()) {
      return false;
    }
    for (peer::Repeat& repeat : *envelope.mutable_round()->mutable_request()->mutable_repeats()) {
      repeat.set_digest("of another answer");
    }
    federation.world().after(20ms, [=, &federation] { federation.peers().inject(from, to, envelope); });
    return true;
  });
  ASSERT_TRUE(publish_with_lost_details(federation, Victim::only_answered));
  EXPECT_GT(federation.counted("detail_not_restored"), 0);
  EXPECT_GT(federation.counted("fresh_attempt"), 0);
}

TEST(Round, SnapshotInFlightSurvivesAPowerCutEverywhere) {
  Federation federation(1, {});
  federation.publish(1);
  federation.on_first(outages.match(), [&](ReplicaId, ReplicaId, const auto&) {
    for (const Center& center : federation.membership().centers) {
      federation.each_replica_of(center.id, &Machine::restart);
    }
  });
  federation.publish(2);
  ASSERT_TRUE(federation.await_ready(10s));
  federation.audit(1);
}

TEST(Round, FullDisksDelayTheSealUntilThereIsRoom) {
  Federation federation(1, {});
  const auto fill = [&](bool full) {
    for (const ReplicaId id : federation.membership().replicas_of(CenterId{2})) {
      federation.machine(id).disk().set_full(full);
    }
  };
  federation.on_first(base_solved.match(), [&](ReplicaId, ReplicaId, const auto&) {
    fill(true);
    federation.world().after(3s, [&] { fill(false); });
  });
  EXPECT_GT(federation.publish(1), 3s);
}

}  // namespace
}  // namespace tieline::round::testing
