// Snapshots that must be refused, with the right reason and exactly the right centers.

#include <gmock/gmock.h>

#include "round/blame.hpp"
#include "round/phases.hpp"
#include "round/pin.hpp"
#include "round/suspects.hpp"

namespace tieline::round::testing {
namespace {

using simulation::Machine;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr CenterId absent{2};

void expect_refusal(Federation& federation, int snapshot, peer::Reason reason,
                    const std::vector<std::uint32_t>& missing) {
  const peer::Record record = federation.outcome(snapshot);
  ASSERT_TRUE(record.has_incomplete()) << record.ShortDebugString();
  EXPECT_EQ(record.incomplete().reason(), reason);
  EXPECT_THAT(record.incomplete().missing_centers(), ::testing::ElementsAreArray(missing));
}

TEST(Refusal, KeepsTheReasonThatACenterGaveAlone) {
  for (const bool is_overtaken : {false, true}) {
    Federation federation(1, {.centers = 4, .deadline = 4s});
    federation.publish(1);
    const std::vector<ReplicaId> all = federation.membership().replicas();
    federation.world().partition(std::span(all).first(6), std::span(all).last(6));
    federation.submit(2, absent);
    federation.world().run_for(10s);
    ASSERT_TRUE(federation.refused_alone(2, absent));
    federation.peers().drop_if(
        [](ReplicaId, ReplicaId, const auto& sent) { return sent.round().has_timeout_report(); });
    federation.world().heal();
    if (is_overtaken) {
      federation.publish(3);
    }
    federation.world().run_for(2s);
    federation.peers().drop_if({});
    EXPECT_EQ(federation.outcome(2).incomplete().reason(), peer::REASON_UNREACHABLE);
  }
}

TEST(Refusal, NamesThoseThatWereDownThoughTheSurvivorHasRestarted) {
  Federation federation(1, {.deadline = 4s});
  federation.publish(1);
  const CenterId survivor{1};
  for (const CenterId center : {CenterId{2}, CenterId{3}}) {
    federation.submit(2, center);
  }
  federation.world().run_for(200ms);
  const auto both = [&](void (Machine::*act)()) {
    federation.each_replica_of(CenterId{2}, act);
    federation.each_replica_of(CenterId{3}, act);
  };
  both(&Machine::crash);
  federation.submit(2, survivor);
  federation.world().run_for(10s);
  ASSERT_TRUE(federation.refused_alone(2, survivor));
  for (const ReplicaId id : federation.membership().replicas_of(survivor)) {
    federation.machine(id).restart();
    federation.world().run_for(6s);
  }
  both(&Machine::start);
  expect_refusal(federation, 2, peer::REASON_UNREACHABLE, {2, 3});
}

TEST(Refusal, NamesThoseThatWereDownThoughOneReturnsLongBeforeTheOther) {
  for (const bool had_submitted : {false, true}) {
    for (const bool survivor_restarts : {false, true}) {
      SCOPED_TRACE(::testing::Message() << had_submitted << survivor_restarts);
      Federation federation(1, {.deadline = 4s});
      federation.publish(1);
      const CenterId survivor{1};
      for (const CenterId center : {CenterId{2}, CenterId{3}}) {
        if (had_submitted) {
          federation.submit(2, center);
        }
      }
      federation.world().run_for(1s);
      federation.each_replica_of(CenterId{2}, &Machine::crash);
      federation.each_replica_of(CenterId{3}, &Machine::crash);
      federation.submit(2, survivor);
      federation.world().run_for(8s);
      ASSERT_TRUE(federation.refused_alone(2, survivor));
      for (std::uint32_t index = 0; survivor_restarts && index < 3; ++index) {
        federation.machine({survivor, index}).restart();
        federation.world().run_for(3s);
      }
      federation.each_replica_of(CenterId{2}, &Machine::start);
      expect_refusal(federation, 2, peer::REASON_UNREACHABLE, {2, 3});
    }
  }
}

class AbsentCenter : public ::testing::TestWithParam<Phase> {
 protected:
  AbsentCenter() {
    spread_out(federation);
    federation.publish(1);
  }

  void refuse_then_recover(const Task& leave, const Task& come_back) {
    federation.on_first(GetParam().match(), [&](ReplicaId, ReplicaId, const auto&) { leave(); });
    const Duration began = federation.world().elapsed();
    federation.submit_everywhere(2);
    expect_refusal(federation, 2, peer::REASON_UNREACHABLE, {raw(absent)});
    EXPECT_GE(federation.world().elapsed() - began, 10s);
    EXPECT_LT(federation.world().elapsed() - began, 11s);
    come_back();
    EXPECT_LT(federation.publish(3), 3s);
    federation.audit(1);
  }

  Federation federation{1, {}};
};

INSTANTIATE_TEST_SUITE_P(Round, AbsentCenter, ::testing::Values(announcing, base_case, equivalents, outages),
                         ::testing::PrintToStringParamName());

TEST_P(AbsentCenter, Killed) {
  refuse_then_recover([&] { federation.each_replica_of(absent, &Machine::crash); },
                      [&] { federation.each_replica_of(absent, &Machine::start); });
}

TEST_P(AbsentCenter, Paused) {
  refuse_then_recover([&] { federation.each_replica_of(absent, &Machine::pause); },
                      [&] { federation.each_replica_of(absent, &Machine::resume); });
}

TEST_P(AbsentCenter, CutOff) {
  refuse_then_recover([&] { federation.cut_off(absent); }, [&] { federation.world().heal(); });
}

TEST_P(AbsentCenter, Deaf) {
  refuse_then_recover(
      [&] {
        federation.peers().drop_if(
            [](ReplicaId from, ReplicaId to, const auto&) { return to.center == absent && from.center != absent; });
      },
      [&] { federation.peers().drop_if({}); });
}

TEST_P(AbsentCenter, WhoseReplicasLoseEachOther) {
  refuse_then_recover([&] { federation.part(absent); }, [&] { federation.world().heal(); });
}

TEST_P(AbsentCenter, LeftWithAMinority) {
  const auto both = [&](void (Machine::*action)()) {
    (federation.machine({absent, 0}).*action)();
    (federation.machine({absent, 2}).*action)();
  };
  refuse_then_recover([&] { both(&Machine::crash); }, [&] { both(&Machine::start); });
}

TEST(Refusal, ReplicaCutOffFromItsSiblingsDoesNotSpeakForItsCenter) {
  Federation federation(1, {});
  for (int snapshot = 1; snapshot <= 9; ++snapshot) {
    const ReplicaId inquirer = rendezvous_order(SnapshotId(snapshot), federation.membership()).front();
    const CenterId silent{raw(inquirer.center) % 3 + 1};
    std::vector<ReplicaId> siblings = federation.membership().replicas_of(inquirer.center);
    std::erase(siblings, inquirer);
    federation.world().partition(std::span(&inquirer, 1), siblings);
    for (const Center& center : federation.membership().centers) {
      if (center.id != silent) {
        federation.submit(snapshot, center.id);
      }
    }
    expect_refusal(federation, snapshot, peer::REASON_LATE, {raw(silent)});
    federation.world().heal();
    federation.world().run_for(5s);
  }
}

// It has a healthy majority at every moment, though not the same one.
TEST(Refusal, CenterThatSwapsReplicasJustBeforeTheDeadlineIsNotNamed) {
  for (Duration back_at = 9'300ms; back_at < 10s; back_at += 50ms) {
    Federation federation(1, {});
    federation.publish(1);
    const ReplicaId returning{CenterId{1}, 0};
    federation.machine(returning).pause();
    federation.submit(2, CenterId{3});
    federation.submit(2, CenterId{1});
    federation.world().run_for(back_at);
    federation.machine(returning).crash();
    federation.machine(returning).start();
    ASSERT_TRUE(federation.await_ready(1s));
    federation.world().run_for(20ms);
    federation.machine({CenterId{1}, 1}).crash();
    expect_refusal(federation, 2, peer::REASON_LATE, {raw(absent)});
  }
}

TEST(Refusal, CenterThatSubmitsNothingIsLate) {
  Federation federation(1, {});
  federation.submit(1, CenterId{1});
  federation.submit(1, CenterId{3});
  federation.world().run_for(1s);
  const auto pending = federation.replica({CenterId{3}, 1})->rounds().pending(SnapshotId{1});
  ASSERT_TRUE(pending);
  EXPECT_THAT(pending->missing, ElementsAre(absent));
  EXPECT_FALSE(pending->overdue);
  expect_refusal(federation, 1, peer::REASON_LATE, {2});
}

/// In every center, two rivals get one vote each, which a restart of its voter makes firm. The third replica then
/// starts, finds both, and abstains.
void tie_everywhere(Federation& federation) {
  for (const Center& center : federation.membership().centers) {
    federation.machine({center.id, 2}).crash();
    for (const std::uint32_t index : {0, 1}) {
      federation.replica({center.id, index})->store().submit(SnapshotId{1}, Blob::of(std::to_string(index)), [](auto) {
      });
    }
  }
  federation.world().run_for(100ms);
  for (const Center& center : federation.membership().centers) {
    federation.each_replica_of(center.id, &Machine::restart);
  }
}

void expect_tie_to_end(Federation& federation) {
  expect_refusal(federation, 1, peer::REASON_LATE, {1, 2, 3});
  federation.world().run_for(4s);
  federation.machine({absent, 2}).crash();
  std::vector<store::Saved> answers;
  for (const std::uint32_t index : {0, 1}) {
    federation.replica({absent, index})
        ->store()
        .submit(SnapshotId{1}, Blob::of(std::to_string(index)), [&](auto saved) { answers.push_back(saved); });
  }
  federation.world().run_for(1s);
  EXPECT_THAT(answers, ElementsAre(store::Saved::conflict, store::Saved::conflict));
  federation.publish(2);
}

TEST(Refusal, RivalsThatTieInEveryCenterEndAtTheDeadlineAndAreToldSo) {
  Federation federation(1, {});
  tie_everywhere(federation);
  expect_tie_to_end(federation);
}

TEST(Refusal, ATieEndsAlsoAfterAPowerCutEverywhere) {
  Federation federation(1, {});
  tie_everywhere(federation);
  for (const Center& center : federation.membership().centers) {
    federation.each_replica_of(center.id, &Machine::restart);
  }
  expect_tie_to_end(federation);
}

TEST(Refusal, MistypedIdCostsOnlyThatId) {
  Federation federation(1, {});
  federation.submit(900, absent);
  federation.publish(1);
  expect_refusal(federation, 900, peer::REASON_LATE, {1, 3});
  federation.publish(2);
}

TEST(Refusal, MeasurementsMoreThanACycleApart) {
  Federation federation(1, {});
  federation.submit(1, CenterId{1});
  federation.submit(1, CenterId{2}, 31s);
  federation.submit(1, CenterId{3});
  expect_refusal(federation, 1, peer::REASON_MEASUREMENTS_APART, {});
  EXPECT_THAT(federation.outcome(1).incomplete().suspect_centers(), ElementsAre(2));
}

TEST(Suspects, AreThoseThatALargestGroupOfTimesLeavesOut) {
  const auto apart = [](const std::vector<std::int64_t>& times_s) {
    Announcements announcements;
    for (const std::int64_t time_s : times_s) {
      announcements[CenterId(announcements.size() + 1)].set_measured_at_us(1'000'000 * time_s);
    }
    std::vector<std::uint32_t> centers;
    for (const CenterId center : measured_apart(announcements, 30s)) {
      centers.push_back(raw(center));
    }
    return centers;
  };
  EXPECT_THAT(apart({0, 30, 10}), IsEmpty());
  EXPECT_THAT(apart({0, 1, 3600, 2, -3600}), ElementsAre(3, 5));
  EXPECT_THAT(apart({0, 20, 40}), ElementsAre(1, 3));
  EXPECT_THAT(apart({0, 31}), ElementsAre(1, 2));
}

/// Loses the messages between centers that `lost` accepts, so that every center answers and yet the deadline passes.
void expect_unfinished(const Federation::Match& lost, peer::Stage stage, const std::vector<std::uint32_t>& whose) {
  Federation federation(1, {});
  federation.peers().drop_if(
      [&](ReplicaId from, ReplicaId to, const wire::PeerEnvelope& sent) { return lost(from, to, sent.round()); });
  federation.submit_everywhere(1);
  expect_refusal(federation, 1, peer::REASON_LATE, {});
  EXPECT_EQ(federation.outcome(1).incomplete().unfinished(), stage);
  EXPECT_THAT(federation.outcome(1).incomplete().unfinished_centers(), ::testing::ElementsAreArray(whose));
}

TEST(Refusal, LateNamesTheCenterThatTheBaseCaseWaitedFor) {
  Federation federation(1, {});
  federation.peers().drop_if([](ReplicaId from, ReplicaId, const wire::PeerEnvelope& sent) {
    return from.center == absent && (sent.round().response().has_answer() || sent.round().has_base());
  });
  federation.siblings().drop_if([](ReplicaId from, ReplicaId, const wire::CenterEnvelope& sent) {
    return from.center == absent && sent.intra_center().response().common().has_answer();
  });
  federation.submit_everywhere(1);
  expect_refusal(federation, 1, peer::REASON_LATE, {});
  EXPECT_EQ(federation.outcome(1).incomplete().unfinished(), peer::STAGE_BASE_CASE);
  EXPECT_THAT(federation.outcome(1).incomplete().unfinished_centers(), ElementsAre(raw(absent)));
}

TEST(Refusal, LateNamesTheOwnerOfTheUnfinishedOutages) {
  expect_unfinished([](ReplicaId from, ReplicaId,
                       const auto& sent) { return from.center == absent && sent.request().question().has_batch(); },
                    peer::STAGE_OUTAGES, {raw(absent)});
}

TEST(Refusal, LateNamesTheCenterThatHadNotSealed) {
  expect_unfinished(
      [](ReplicaId, ReplicaId to, const auto& sent) { return to.center == absent && sent.response().has_manifest(); },
      peer::STAGE_SEALING, {raw(absent)});
}

TEST(Refusal, TieDisagreementNamesTheTie) {
  Federation federation(1, {});
  grid::Model model = federation.inputs().models().at(absent);
  model.grid.ties.front().base_kv *= 2;
  federation.add_model(absent, model);
  federation.submit_everywhere(1);
  expect_refusal(federation, 1, peer::REASON_TIE_DISAGREEMENT, {});
  EXPECT_THAT(federation.outcome(1).incomplete().disputed_ties(), ElementsAre(raw(model.grid.ties.front().id)));
  EXPECT_THAT(federation.outcome(1).incomplete().suspect_centers(),
              ::testing::UnorderedElementsAre(raw(absent), raw(model.grid.ties.front().peer)));
}

TEST(Refusal, FullDisksNameTheirCenter) {
  Federation federation(1, {});
  federation.on_first(base_solved.match(), [&](ReplicaId, ReplicaId, const auto&) {
    for (const ReplicaId id : federation.membership().replicas_of(absent)) {
      federation.machine(id).disk().set_full(true);
    }
  });
  federation.submit_everywhere(1);
  expect_refusal(federation, 1, peer::REASON_LATE, {2});
}

TEST(Refusal, UnderOverloadTheNewestIsServedAndTheOvertakenAreSuperseded) {
  Federation federation(1, {});
  spread_out(federation);
  federation.on_first(base_case.match(), [&](ReplicaId, ReplicaId, const auto&) {
    for (const int snapshot : {4, 2, 6, 3, 5}) {
      federation.submit_everywhere(snapshot);
    }
  });
  federation.publish(1);
  federation.audit(6);
  for (const int snapshot : {2, 3, 4, 5}) {
    expect_refusal(federation, snapshot, peer::REASON_SUPERSEDED, {});
  }
}

TEST(Refusal, SnapshotBelowTheLatestSolutionIsSupersededAtOnce) {
  Federation federation(1, {});
  federation.publish(5);
  federation.submit_everywhere(4);
  EXPECT_EQ(federation.outcome(4, 2s).incomplete().reason(), peer::REASON_SUPERSEDED);
}

TEST(Refusal, SupersededSnapshotNamesNoCenterThatHadYetToSubmit) {
  Federation federation(1, {});
  federation.publish(5);
  federation.submit(4, CenterId{1});
  expect_refusal(federation, 4, peer::REASON_SUPERSEDED, {});
}

TEST(Refusal, CutOffCenterRefusesAloneAndBlamesNobodyWhenItReturns) {
  Federation federation(1, {});
  federation.cut_off(absent);
  federation.submit(1, absent);
  federation.world().run_for(6s);
  federation.submit(1, CenterId{1});
  federation.submit(1, CenterId{3});
  federation.world().run_for(6s);
  const auto pending = federation.replica({absent, 0})->rounds().pending(SnapshotId{1});
  ASSERT_TRUE(pending);
  EXPECT_TRUE(pending->refused);
  EXPECT_THAT(pending->missing, ElementsAre(CenterId{1}, CenterId{3}));
  federation.world().heal();
  expect_refusal(federation, 1, peer::REASON_UNREACHABLE, {2});
}

TEST(Refusal, OfAnOvertakenSnapshotNamesNobodyAtACutOffCenterEither) {
  Federation federation(1, {});
  federation.publish(10);
  federation.cut_off(absent);
  federation.submit(5, absent);
  federation.world().run_for(1s);
  EXPECT_THAT(federation.replica({absent, 0})->rounds().pending(SnapshotId{5}).value_or(Pending()).missing,
              ::testing::IsSupersetOf({CenterId{1}, CenterId{3}}))
      << "while it is pending, those that have not submitted are listed";
  federation.world().run_for(14s);
  for (const ReplicaId id : federation.membership().replicas_of(absent)) {
    const Pending pending = federation.replica(id)->rounds().pending(SnapshotId{5}).value_or(Pending());
    EXPECT_TRUE(pending.refused && pending.superseded);
    EXPECT_THAT(pending.missing, IsEmpty());
  }
}

TEST(Refusal, NamesADeadCenterThoughAllOthersStallNearTheDeadline) {
  for (const Duration stall_at : {8900ms, 9700ms}) {
    Federation federation(1, {});
    const auto others = [&](void (Machine::*action)()) {
      federation.each_replica_of(CenterId{1}, action);
      federation.each_replica_of(CenterId{3}, action);
    };
    federation.submit(1, absent);
    federation.world().after(200ms, [&] {
      federation.each_replica_of(absent, &Machine::crash);
      federation.submit(1, CenterId{1});
      federation.submit(1, CenterId{3});
    });
    federation.world().after(stall_at, [&] { others(&Machine::pause); });
    federation.world().after(stall_at + 700ms, [&] { others(&Machine::resume); });
    federation.world().after(11s, [&] { federation.each_replica_of(absent, &Machine::start); });
    expect_refusal(federation, 1, peer::REASON_UNREACHABLE, {raw(absent)});
  }
}

TEST(Refusal, CenterThatSealedStaysPendingWhileCutOff) {
  Federation federation(1, {});
  spread_out(federation);
  CenterId sealer{};
  federation.on_first(sealed.match(), [&](ReplicaId from, ReplicaId, const auto&) {
    sealer = from.center;
    federation.cut_off(sealer);
  });
  federation.submit_everywhere(1);
  federation.world().run_for(20s);
  const auto pending = federation.replica({sealer, 0})->rounds().pending(SnapshotId{1});
  ASSERT_TRUE(pending);
  EXPECT_TRUE(pending->overdue);
  EXPECT_TRUE(pending->in_doubt);
  EXPECT_FALSE(federation.refused_alone(1, sealer));
  federation.world().heal();
  federation.world().run_for(5s);
  EXPECT_FALSE(federation.replica({sealer, 0})->rounds().pending(SnapshotId{1}));
}

TEST(Refusal, SurvivorOfTwoCentersIsNotBlamedWhenTheOtherReturns) {
  Federation federation(1, {.centers = 2});
  federation.each_replica_of(absent, &Machine::crash);
  federation.submit(1, CenterId{1});
  federation.world().run_for(15s);
  EXPECT_TRUE(federation.refused_alone(1, CenterId{1}));
  federation.each_replica_of(absent, &Machine::start);
  expect_refusal(federation, 1, peer::REASON_UNREACHABLE, {2});
  federation.publish(2);
}

TEST(Refusal, DoesNotWaitBehindABacklog) {
  constexpr int backlog = 200;
  Federation federation(1, {.deadline = 2s});
  spread_out(federation);
  for (const Center& center : federation.membership().centers) {
    federation.cut_off(center.id);
  }
  for (int snapshot = 1; snapshot <= backlog; ++snapshot) {
    federation.submit_everywhere(snapshot);
  }
  federation.world().run_for(5s);
  federation.world().heal();
  federation.submit(backlog + 1, CenterId{1});
  federation.submit(backlog + 1, CenterId{3});
  EXPECT_THAT(federation.outcome(backlog + 1, 2s + 4s).incomplete().missing_centers(), ElementsAre(2));
  for (int snapshot = 1; snapshot <= backlog; ++snapshot) {
    ASSERT_TRUE(federation.outcome(snapshot).has_incomplete());
  }
}

TEST(Blame, OneDissentingReplicaOrCenterAccusesNobody) {
  const Membership membership{{{CenterId{1}, "a", 3}, {CenterId{2}, "b", 3}, {CenterId{3}, "c", 3}}};
  TimeoutReports timeout_reports;
  for (const ReplicaId id : membership.replicas()) {
    timeout_reports[id].set_witness(true);
    timeout_reports[id].set_submitted(true);
    if (id.center == CenterId{1} || id == ReplicaId{CenterId{2}, 0}) {
      timeout_reports[id].add_unreachable(3);
    }
  }
  EXPECT_THAT(blame(timeout_reports, membership).missing_centers(), IsEmpty());
  timeout_reports[{CenterId{2}, 1}].add_unreachable(3);
  timeout_reports[{CenterId{2}, 2}].set_witness(false);
  EXPECT_THAT(blame(timeout_reports, membership).missing_centers(), ElementsAre(3));
}

TEST(Blame, AmongManyCentersOneThatHadSubmittedIsNotNamedForItsAnnouncement) {
  Membership membership;
  TimeoutReports timeout_reports;
  for (std::uint32_t id = 1; id <= 40; ++id) {
    membership.centers.push_back({CenterId{id}, std::to_string(id), 1});
    peer::TimeoutReport& report = timeout_reports[{CenterId{id}, 0}];
    report.set_witness(true);
    report.set_submitted(id != 4);
    report.add_unannounced(4);
    if (id != 3) {
      report.add_unannounced(3);
    }
  }
  EXPECT_THAT(blame(timeout_reports, membership).missing_centers(), ElementsAre(4));
}

}  // namespace
}  // namespace tieline::round::testing
