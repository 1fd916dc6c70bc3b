// Reliefs among simulated replicas that fail.

#include <fmt/format.h>

#include "study/studied_federation.hpp"

namespace tieline::study::testing {
namespace {

/// The asker's tie with the most MW, rated a little below its flow, after an outage of another center.
center::StudyOrder of_an_overloaded_tie(StudiedFederation& federation) {
  const peer::Assessment published = federation.published(1);
  const grid::Grid& model = federation.inputs().models().at(first).grid;
  const auto mw = [&](const grid::HalfTie& tie) {
    return std::abs(std::ranges::find(published.ties(), raw(tie.id), &peer::TieFlow::id)->p_from_mw());
  };
  const auto tie = std::ranges::max_element(model.ties, {}, mw);
  const auto outage = std::ranges::find_if(published.outages(), [](const peer::OutageResult& each) {
    return CenterId{each.center()} == third && each.no_solution() == peer::REASON_NONE && !each.islanding();
  });
  center::StudyOrder order = of_all_outages(1);
  order.set_all_outages(false);
  order.add_outages(outage->key());
  order.set_changes(fmt::format("table,element,field,value\nbranch,{},rate_c,{}\n", tie->element, 0.9 * mw(*tie)));
  center::ReliefOrder& relieve = *order.mutable_relieve();
  relieve.set_element(std::to_string(tie->element));
  relieve.mutable_state()->set_outage(outage->key());
  relieve.set_wants_plan(true);
  return order;
}

TEST(Relief, HasTheSamePlanWhicheverReplicaFailsAtAnyStep) {
  using Kind = peer::StudyRequest;
  // A second request to join is that of the plan's first trial.
  const std::map<Kind::KindCase, int> steps{
      {Kind::kTangents, 1}, {Kind::kShare, 1}, {Kind::kJoin, 2}, {Kind::kBase, 2}};
  for (const auto& [kind, turn] : steps) {
    for (const auto fault : {&Machine::crash, &Machine::pause, &Machine::restart}) {
      for (const bool strikes_sender : {false, true}) {
        SCOPED_TRACE(::testing::Message() << kind << " " << strikes_sender);
        StudiedFederation federation;
        center::StudyOrder order = of_an_overloaded_tie(federation);
        order.set_title("Help");
        const center::ReliefPlan expected = federation.run(order).outcome->relief().plan();
        ASSERT_GT(expected.trials(), 0);
        std::optional<ReplicaId> struck;
        federation.on_first(
            [kind = kind, left = std::make_shared<int>(turn)](ReplicaId, ReplicaId to, const auto& message) {
              return to.center == second && message.request().study().kind_case() == kind && --*left == 0;
            },
            [&](ReplicaId from, ReplicaId to, const auto&) {
              struck = strikes_sender ? from : to;
              (federation.machine(*struck).*fault)();
            });
        federation.at(asker).start(order, [](auto) {});
        const StudyId id = federation.at(asker).newest_first().front().id();
        ASSERT_TRUE(federation.world().run_until([&] { return struck.has_value(); }, 10s));
        const Study study = federation.ended({first, struck == ReplicaId{first, 1} ? 2U : 1U}, id);
        ASSERT_TRUE(study.order && study.is_done());
        const center::ReliefPlan& plan = study.outcome->relief().plan();
        EXPECT_EQ(plan.is_cured(), expected.is_cured());
        EXPECT_NEAR(plan.after(), expected.after(), 0.05);
        const Study theirs = federation.ended({second, struck == ReplicaId{second, 0} ? 2U : 0U}, id);
        ASSERT_TRUE(theirs.order && theirs.is_done());
        EXPECT_FALSE(theirs.outcome->relief().has_plan() || theirs.order->has_relieve());
        EXPECT_EQ(theirs.outcome->relief().multipliers().ties_size(),
                  federation.inputs().models().at(second).grid.ties.size());
      }
    }
  }
}

TEST(Relief, OfAnElementThatTheModelLacksFailsByName) {
  StudiedFederation federation;
  center::StudyOrder order = of_an_overloaded_tie(federation);
  order.mutable_relieve()->set_element("1000000");
  order.mutable_relieve()->set_position(1'000'000);
  const Study study = federation.run(order);
  ASSERT_TRUE(study.outcome);
  EXPECT_EQ(study.outcome->failure(), peer::STUDY_FAILURE_UNKNOWN_ELEMENT);
}

TEST(Relief, WithoutAPlanSolvesNothingMoreAndLeavesNothingAtOthers) {
  StudiedFederation federation;
  center::StudyOrder order = of_an_overloaded_tie(federation);
  order.mutable_relieve()->set_wants_plan(false);
  const Study study = federation.run(order);
  ASSERT_TRUE(study.is_done());
  EXPECT_GT(study.outcome->relief().multipliers().ties_size(), 0);
  EXPECT_FALSE(study.outcome->relief().has_plan());
  EXPECT_EQ(federation.counted("study_joined"), federation.membership().centers.size());
  EXPECT_FALSE(federation.ended({second, 0}, study.id()).order);
}

}  // namespace
}  // namespace tieline::study::testing
