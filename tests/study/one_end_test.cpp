// A study has one end, and every replica of its center tells that one.

#include <gmock/gmock.h>

#include <random>

#include "study/studied_federation.hpp"

namespace tieline::study::testing {
namespace {

using ::testing::ElementsAre;
using List = std::optional<std::vector<Study>>;

constexpr ReplicaId sibling{first, 1};
constexpr ReplicaId last{first, 2};
constexpr const char* no_rows = "table,element,field,value\n";

void isolate(StudiedFederation& federation, ReplicaId id) {
  std::vector<ReplicaId> others = federation.membership().replicas();
  std::erase(others, id);
  federation.world().partition({&id, 1}, others);
}

void restart(StudiedFederation& federation, ReplicaId id) {
  federation.machine(id).restart();
  ASSERT_TRUE(federation.world().run_until([&] { return federation.serves(id); }, 1min));
}

std::vector<StudyId> listed(StudiedFederation& federation, ReplicaId id) {
  const auto all = federation.await<List>([&](const auto& done) { federation.at(id).list(done); });
  EXPECT_TRUE(all) << "no majority answered";
  std::vector<StudyId> ids;
  std::ranges::transform(all.value_or(std::vector<Study>()), std::back_inserter(ids), &Study::id);
  return ids;
}

/// All by which a client could tell two ends apart.
std::string end_of(const Study& study) {
  return study.outcome
             ? peer::StudyFailure_Name(study.outcome->failure()) + Digest::of(study.outcome->assessment()).hex()
             : "pending";
}

center::StudyOrder for_time(WallTime time) {
  center::StudyOrder order = of_all_outages(1);
  order.set_forecast_for_us(microseconds_of(time));
  return order;
}

TEST(OneEnd, IsKeptWhenAReplicaThatMissedItCallsTheRestartedHome) {
  StudiedFederation federation;
  const WallTime time = federation.machine(asker).wall_time() + 2h;
  const StudyId id = federation.start(asker, for_time(time));
  isolate(federation, last);
  federation.machine(last).pause();
  const std::string end = end_of(federation.ended(asker, id));
  federation.set_forecast(asker, time, 2);
  federation.world().heal();
  restart(federation, asker);
  federation.machine(last).resume();
  federation.world().run_for(5s);
  for (const ReplicaId reader : {asker, sibling, last}) {
    EXPECT_EQ(end_of(federation.ended(reader, id)), end);
  }
}

TEST(OneEnd, OutlastsRestartsInTurnAndNoReadSolvesAgain) {
  StudiedFederation federation;
  isolate(federation, last);
  const Study older = federation.run(of_all_outages(1));
  const Study newer = federation.run(of_all_outages(1, {third}));
  federation.world().heal();
  const std::uint64_t joined = federation.counted("study_joined");
  for (const ReplicaId id : {asker, sibling, last}) {
    restart(federation, id);
    federation.world().run_for(1s);
  }
  for (const ReplicaId reader : {asker, sibling, last}) {
    EXPECT_THAT(listed(federation, reader), ElementsAre(newer.id(), older.id()));
    EXPECT_EQ(end_of(federation.ended(reader, older.id())), end_of(older));
  }
  EXPECT_EQ(federation.counted("study_joined"), joined);
}

TEST(OneEnd, IsListedAtOnceByAReplicaThatWasCutOffAndNotWhileItIs) {
  StudiedFederation federation;
  isolate(federation, last);
  const StudyId id = federation.run(of_all_outages(1)).id();
  EXPECT_FALSE(federation.await<List>([&](const auto& done) { federation.at(last).list(done); }));
  federation.world().heal();
  federation.world().run_for(1s);
  EXPECT_THAT(listed(federation, last), ElementsAre(id));
}

TEST(OneEnd, ThatAllItsHoldersHaveForgottenIsNotReplacedByAnother) {
  StudiedFederation federation;
  const StudyId id = federation.start(asker, of_all_outages(1));
  isolate(federation, last);
  ASSERT_TRUE(federation.ended(asker, id).is_done());
  federation.machine(asker).restart();
  federation.machine(sibling).restart();
  federation.world().heal();
  federation.world().run_for(1min);
  for (const ReplicaId reader : {asker, sibling, last}) {
    EXPECT_FALSE(federation.ended(reader, id).order);
  }
}

TEST(OneEnd, ComesThoughAllThatKnewTheOrderHaveRestarted) {
  for (const auto& [is_one_away, changes] : {std::pair(false, ""), {true, ""}, {false, no_rows}, {true, no_rows}}) {
    StudiedFederation federation;
    center::StudyOrder order = of_all_outages(1);
    order.set_changes(changes);
    federation.each_replica_of(second, &Machine::pause);
    if (is_one_away) {
      isolate(federation, last);
    }
    const StudyId id = federation.start(asker, order);
    ASSERT_NE(id, StudyId());
    federation.each_replica_of(first, &Machine::crash);
    federation.each_replica_of(first, &Machine::restart);
    federation.world().heal();
    federation.each_replica_of(second, &Machine::resume);
    ASSERT_TRUE(federation.await_ready(60s));
    for (const ReplicaId reader : {last, sibling, asker}) {
      const Study study = federation.ended(reader, id);
      ASSERT_TRUE(study.outcome);
      EXPECT_EQ(end_of(study), end_of(federation.ended(asker, id)));
      EXPECT_THAT(study.outcome->failure(),
                  ::testing::AnyOf(peer::STUDY_FAILURE_INTERRUPTED, peer::STUDY_FAILURE_NONE));
      EXPECT_THAT(listed(federation, reader), ElementsAre(id));
      EXPECT_EQ(has_changes(*study.order), has_changes(order));
      EXPECT_TRUE(study.has_failed() || study.order->changes() == changes);
    }
  }
}

TEST(OneEnd, HasItsChangesAtReplicasThatHaveRestartedInTurn) {
  StudiedFederation federation;
  federation.each_replica_of(second, &Machine::pause);
  center::StudyOrder order = of_all_outages(1);
  order.set_changes(no_rows);
  const StudyId id = federation.start(asker, order);
  restart(federation, asker);
  restart(federation, sibling);
  federation.each_replica_of(second, &Machine::resume);
  for (const ReplicaId reader : {asker, sibling, last}) {
    const Study study = federation.ended(reader, id);
    ASSERT_TRUE(study.is_done());
    EXPECT_EQ(study.order->changes(), no_rows);
  }
}

TEST(OneEnd, FreesTheRoomOfTheOrder) {
  StudiedFederation federation;
  federation.run(of_all_outages(1));
  federation.world().run_for(5s);
  for (const ReplicaId id : {asker, sibling, last}) {
    const auto notes = federation.replica(id)->store().notes("study-order/", "study-order0", 2);
    ASSERT_EQ(notes.size(), 1);
    EXPECT_EQ(notes.front().second.value(), "");
  }
}

TEST(OneEnd, ComesAtTheDeadlineThoughTheHomeHasRestarted) {
  StudiedFederation federation;
  federation.each_replica_of(second, &Machine::pause);
  center::StudyOrder order = of_all_outages(1);
  order.set_deadline_ms(3000);
  const StudyId id = federation.start(asker, order);
  federation.world().after(3300ms, [&] { federation.each_replica_of(second, &Machine::resume); });
  federation.world().run_for(2s);
  restart(federation, asker);
  for (const ReplicaId reader : {asker, sibling, last}) {
    EXPECT_EQ(federation.ended(reader, id).outcome->failure(), peer::STUDY_FAILURE_LATE);
  }
}

TEST(OneEnd, IsChosenByASiblingOfAHomeWhoseDiskIsFull) {
  StudiedFederation federation;
  const StudyId id = federation.start(asker, of_all_outages(1));
  federation.machine(asker).disk().set_full(true);
  const Duration began = federation.world().elapsed();
  for (const ReplicaId reader : {asker, sibling, last}) {
    EXPECT_TRUE(federation.ended(reader, id).is_done());
  }
  EXPECT_LT(federation.world().elapsed() - began, 15s);
}

TEST(OneEnd, ThatNoLedgerWitnessedIsNotReplacedAfterADiskHasGoneBack) {
  StudiedFederation federation;
  const auto image = federation.machine(asker).disk().image();
  const StudyId id = federation.start(asker, of_all_outages(1));
  federation.machine(last).pause();
  isolate(federation, last);
  federation.cut_off(first);
  const std::string end = end_of(federation.ended(asker, id));

  federation.machine(sibling).pause();
  federation.lose_disk(asker, image);
  federation.world().heal();
  federation.machine(last).resume();
  restart(federation, asker);
  for (const ReplicaId reader : {asker, last}) {
    EXPECT_FALSE(federation.ended(reader, id).order);
    EXPECT_THAT(listed(federation, reader), ElementsAre());
  }
  EXPECT_TRUE(federation.run(of_all_outages(1)).is_done());

  federation.machine(sibling).resume();
  for (const ReplicaId reader : {asker, sibling, last}) {
    EXPECT_EQ(end_of(federation.ended(reader, id)), end);
  }
}

TEST(OneEnd, IsPromisedOnlyForAStudyThatAMajorityHasTaken) {
  StudiedFederation federation;
  isolate(federation, asker);
  EXPECT_EQ(federation.start(asker, of_all_outages(1)), StudyId());
}

TEST(OneEnd, IsAwaitedByAReadPastTheDeadline) {
  StudiedFederation federation;
  center::StudyOrder order = of_all_outages(1);
  order.set_deadline_ms(1000);
  const StudyId id = federation.start(asker, order);
  federation.part(first);
  federation.world().run_for(20s);
  federation.world().heal();
  EXPECT_TRUE(federation.await<Study>([&](const auto& done) { federation.at(asker).find(id, {}, done); }).outcome);
}

TEST(OneEnd, NamesAForecastThatEveryReplicaHasDropped) {
  StudiedFederation federation;
  const WallTime time = federation.machine(asker).wall_time() + 2h;
  federation.set_forecast({second, 0}, time, 2);
  federation.world().run_for(10s);
  int snapshot = 1;
  for (const ReplicaId id : federation.membership().replicas_of(second)) {
    EXPECT_TRUE(federation.run(for_time(time)).is_done());
    federation.machine(id).jump_wall_clock(9h);
    federation.publish(++snapshot);
    federation.world().run_for(1s);
    federation.machine(id).jump_wall_clock(-9h);
  }
  const Outcome outcome = federation.run(for_time(time)).outcome;
  EXPECT_EQ(outcome->failure(), peer::STUDY_FAILURE_FORECAST_DROPPED);
  EXPECT_THAT(outcome->failed_at(), ElementsAre(raw(second)));
}

/// Reads a study at every replica again and again, and expects that an end, once told, is all that is told.
class Readers {
 public:
  Readers(StudiedFederation& federation, StudyId id) : federation_(federation), id_(id) { read(); }

  [[nodiscard]] const std::string& end() const { return end_; }

 private:
  void read() {
    for (const ReplicaId reader : federation_.membership().replicas_of(first)) {
      if (federation_.serves(reader)) {
        federation_.at(reader).find(id_, {}, [this, had_ended = !end_.empty()](const Study& study, bool) {
          if (study.outcome || (study.order && had_ended)) {
            const std::string told = end_of(study) + (study.outcome ? std::to_string(study.outcome->tag()) : "");
            end_ = end_.empty() ? told : end_;
            EXPECT_EQ(told, end_);
          }
        });
      }
    }
    federation_.world().after(70ms, [this] { read(); });
  }

  StudiedFederation& federation_;
  StudyId id_;
  std::string end_;
};

TEST(OneEnd, IsAllThatIsToldUnderAnyFaultsOfTheAskersReplicas) {
  int told = 0;
  std::uint64_t contested = 0;
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 dice(seed);
    StudiedFederation federation(seed, {.sizes = {seed % 4 == 0 ? 5U : 3U}});
    const std::vector<ReplicaId> own = federation.membership().replicas_of(first);
    center::StudyOrder order = of_all_outages(1);
    order.set_deadline_ms(500 + dice() % 3000);
    const StudyId id = federation.start(asker, order);
    const Readers readers(federation, id);
    federation.world().conditions().loss = 0.03;
    for (int fault = 0; fault < 10; ++fault) {
      const ReplicaId victim = own[dice() % own.size()];
      const std::uint64_t kind = dice() % 4;
      if (kind < 2) {
        kind == 0 ? federation.machine(victim).restart() : federation.machine(victim).pause();
      } else {
        kind == 2 ? isolate(federation, victim) : federation.part(first);
      }
      federation.world().run_for(dice() % 1500 * 1ms);
      federation.world().heal();
      federation.machine(victim).resume();
    }
    federation.world().conditions().loss = 0;
    federation.world().run_for(30s);
    for (const ReplicaId reader : own) {
      const std::vector<Study> known = federation.at(reader).newest_first();
      EXPECT_TRUE(known.empty() || known.front().outcome);
      EXPECT_EQ(listed(federation, reader), listed(federation, asker));
    }
    told += readers.end().empty() ? 0 : 1;
    contested += federation.counted("study_end_tried_again");
  }
  EXPECT_GT(told, 50);
  EXPECT_GT(contested, 0);
}

}  // namespace
}  // namespace tieline::study::testing
