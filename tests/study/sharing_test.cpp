// Shared studies, and studies with another, among simulated replicas that fail.

#include <algorithm>

#include "grid/model/overlay.hpp"
#include "study/studied_federation.hpp"

namespace tieline::study::testing {
namespace {

/// With the readings that the center has in snapshot 2.
center::StudyOrder shared_by(StudiedFederation& federation, CenterId center, const Study& beneath = {}) {
  center::StudyOrder order = of_all_outages(1);
  order.set_title("Step");
  order.set_changes(grid::write_snapshot(federation.inputs().readings(center, 2),
                                         federation.inputs().models().at(center).grid, grid::Coverage::study));
  if (beneath.order) {
    order.set_with(raw(beneath.id()));
    *order.mutable_layers() = beneath.outcome->inputs().layers();
  }
  return order;
}

void expect_same_ties(const peer::Assessment& actual, const peer::Assessment& expected) {
  ASSERT_EQ(actual.ties_size(), expected.ties_size());
  EXPECT_EQ(actual.outages_size(), expected.outages_size());
  for (int tie = 0; tie < actual.ties_size(); ++tie) {
    EXPECT_NEAR(actual.ties(tie).p_from_mw(), expected.ties(tie).p_from_mw(), 0.02);
  }
}

/// Of the replicas that are not `away`.
void expect_all_have(StudiedFederation& federation, const Study& study, std::optional<ReplicaId> away = {}) {
  for (const ReplicaId id : federation.membership().replicas()) {
    if (id == away) {
      continue;
    }
    const Study theirs = federation.ended(id, study.id());
    ASSERT_TRUE(theirs.order && theirs.is_done()) << raw(id.center) << "/" << id.index;
    EXPECT_EQ(theirs.order->title(), "Step");
    EXPECT_NE(theirs.order->has_asker(), theirs.order->changes() == study.order->changes());
    expect_same_ties(assessment_of(theirs), assessment_of(study));
    EXPECT_EQ(theirs.outcome->tag(), study.outcome->tag()) << "a study has two ends";
  }
}

Study run_at(StudiedFederation& federation, ReplicaId id, const center::StudyOrder& order) {
  return federation.ended(id, federation.start(id, order));
}

TEST(SharedStudy, OfEveryCenterInTurnEqualsTheirChangesPublished) {
  StudiedFederation federation;
  Study last;
  for (const Center& center : federation.membership().centers) {
    last = run_at(federation, {center.id, 1}, shared_by(federation, center.id, last));
    expect_all_have(federation, last);
    const round::testing::Inputs& inputs = federation.inputs();
    federation.submit_rival(2, center.id,
                            grid::laid_over(inputs.models().at(center.id).grid, inputs.readings(center.id, 1),
                                            inputs.readings(center.id, 2)));
  }
  expect_same_ties(assessment_of(last), federation.published(2));
}

TEST(SharedStudy, ReachesEveryCenterWhicheverReplicaFailsAtAnyStep) {
  using Kind = peer::StudyRequest;
  for (const Kind::KindCase kind : {Kind::kJoin, Kind::kBase, Kind::kManifest, Kind::kShare}) {
    for (const auto fault : {&Machine::crash, &Machine::pause, &Machine::restart}) {
      for (const bool strikes_sender : {false, true}) {
        SCOPED_TRACE(::testing::Message() << kind << " " << strikes_sender);
        StudiedFederation federation;
        const Study beneath = run_at(federation, {second, 0}, shared_by(federation, second));
        const center::StudyOrder order = shared_by(federation, first, beneath);
        const peer::Assessment expected = assessment_of(federation.run(order));
        std::optional<ReplicaId> struck;
        federation.on_first(
            [kind](ReplicaId, ReplicaId to, const auto& message) {
              return to.center == second && message.request().study().kind_case() == kind;
            },
            [&](ReplicaId from, ReplicaId to, const auto&) {
              struck = strikes_sender ? from : to;
              (federation.machine(*struck).*fault)();
            });
        federation.at(asker).start(order, [](auto) {});
        const StudyId id = federation.at(asker).newest_first().front().id();
        ASSERT_TRUE(federation.world().run_until([&] { return struck.has_value(); }, 10s));
        const Study study = federation.ended({first, struck == ReplicaId{first, 1} ? 2U : 1U}, id);
        ASSERT_TRUE(study.order);
        expect_same_ties(assessment_of(study), expected);
        expect_all_have(federation, study, struck);
      }
    }
  }
}

/// Runs until the second center has confirmed its results, while the third has yet to get them.
StudyId start_and_hand_round_in_part(StudiedFederation& federation, const center::StudyOrder& order) {
  const auto is_struck = std::make_shared<bool>();
  federation.on_first([](ReplicaId, ReplicaId to,
                         const auto& message) { return to.center == third && message.request().study().has_share(); },
                      [&federation, is_struck](ReplicaId, ReplicaId, const auto&) {
                        federation.each_replica_of(third, &Machine::pause);
                        *is_struck = true;
                      });
  const StudyId id = federation.start(asker, order);
  EXPECT_TRUE(federation.world().run_until([&] { return *is_struck; }, 10s));
  federation.world().run_for(200ms);
  EXPECT_EQ(federation.counted("study_received"), 1);
  return id;
}

TEST(SharedStudy, HasTheResultsOfTheAttemptThatItsAskerChose) {
  StudiedFederation federation;
  const WallTime time = federation.machine(asker).wall_time() + 2h;
  center::StudyOrder order = shared_by(federation, first);
  order.set_forecast_for_us(microseconds_of(time));
  const StudyId id = start_and_hand_round_in_part(federation, order);
  federation.set_forecast({second, 0}, time, 3);
  federation.machine(asker).restart();
  federation.each_replica_of(third, &Machine::resume);
  const Study study = federation.ended({first, 1}, id);
  ASSERT_TRUE(study.is_done());
  EXPECT_EQ(study.outcome->inputs().forecasts_given_at_us().size(), 1);
  ASSERT_TRUE(federation.await_ready(60s));
  expect_all_have(federation, study);
}

TEST(SharedStudy, ThatFailsWhileItIsHandedRoundIsDoneNowhere) {
  StudiedFederation federation;
  const StudyId id = start_and_hand_round_in_part(federation, shared_by(federation, first));
  const Study study = federation.ended(asker, id);
  ASSERT_TRUE(study.has_failed());
  federation.each_replica_of(third, &Machine::resume);
  federation.world().run_for(5s);
  for (const ReplicaId reader : federation.membership().replicas()) {
    const Study theirs = federation.ended(reader, id);
    ASSERT_TRUE(theirs.has_failed() || (!theirs.order && reader.center == third));
    EXPECT_TRUE(!theirs.order || theirs.outcome->failure() == study.outcome->failure());
  }
}

TEST(SharedStudy, IsDoneAtEveryReplicaAsSoonAsItsAskerSaysSo) {
  for (const ReplicaId reader : {ReplicaId{second, 0}, {second, 1}, {third, 2}}) {
    StudiedFederation federation;
    const StudyId id = federation.run(shared_by(federation, first)).id();
    std::optional<std::vector<Study>> listed;
    federation.at(reader).list([&](auto all) { listed = std::move(all); });
    EXPECT_TRUE(federation.await<Study>([&](const auto& done) { federation.at(reader).find(id, {}, done); }).is_done());
    ASSERT_TRUE(federation.world().run_until([&] { return listed.has_value(); }, 10s));
    EXPECT_THAT(listed.value(), ::testing::ElementsAre(::testing::Property(&Study::is_done, true)));
  }
}

TEST(SharedStudy, PushesOutOnlyItsAskersOwn) {
  StudiedFederation federation;
  center::StudyOrder order = of_all_outages(1);
  order.set_all_outages(false);
  const std::vector<StudyId> own{federation.run(order).id(), federation.run(order).id()};
  order.set_title("Many");
  const StudyId oldest = run_at(federation, {second, 0}, order).id();
  for (int count = 0; count < 500; ++count) {
    federation.world().run_for(500ms);
    ASSERT_TRUE(run_at(federation, {second, 0}, order).is_done());
  }
  federation.world().run_for(1s);
  for (const ReplicaId reader : federation.membership().replicas_of(first)) {
    EXPECT_TRUE(federation.ended(reader, own.front()).is_done() && federation.ended(reader, own.back()).is_done());
    EXPECT_FALSE(federation.ended(reader, oldest).order);
  }
}

TEST(SharedStudy, OutlastsTheDelegateThatHasJustConfirmedIt) {
  StudiedFederation federation;
  const Study study = federation.run(shared_by(federation, first));
  const ReplicaId delegate{second, raw(first) % 3};
  federation.machine(delegate).crash();
  expect_all_have(federation, study, delegate);
  EXPECT_EQ(federation.counted("study_conducted"), 1);
}

TEST(SharedStudy, HasItsChangesAppliedByADelegateThatHasRestartedSince) {
  StudiedFederation federation;
  const Study beneath = federation.run(shared_by(federation, first));
  const center::StudyOrder order = shared_by(federation, second, beneath);
  const peer::Assessment expected = assessment_of(run_at(federation, {second, 0}, order));
  federation.machine({first, raw(second) % 3}).restart();
  ASSERT_TRUE(federation.await_ready(60s));
  expect_same_ties(assessment_of(run_at(federation, {second, 0}, order)), expected);
}

TEST(SharedStudy, IsNeverSolvedWithoutChangesThatTheirCenterHasLostOrNotShared) {
  StudiedFederation federation;
  const Study beneath = federation.run(shared_by(federation, first));
  federation.each_replica_of(first, &Machine::crash);
  federation.each_replica_of(first, &Machine::restart);
  ASSERT_TRUE(federation.await_ready(60s));
  center::StudyOrder kept_at_home = shared_by(federation, first);
  kept_at_home.clear_title();
  for (const Study& each : {beneath, federation.run(kept_at_home)}) {
    const Study study = run_at(federation, {second, 0}, shared_by(federation, second, each));
    EXPECT_EQ(study.outcome->failure(), peer::STUDY_FAILURE_LAYER_GONE);
    EXPECT_THAT(study.outcome->failed_at(), ::testing::ElementsAre(raw(first)));
  }
}

}  // namespace
}  // namespace tieline::study::testing
