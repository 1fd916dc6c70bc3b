// Operators acknowledge alarms at every replica of a center, while its replicas fail and a neighbour comes and goes.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <map>
#include <set>

#include "api/constraints/desk.hpp"
#include "node/service/study_service.hpp"
#include "study/studied_federation.hpp"

namespace tieline::api {
namespace {

using namespace std::chrono_literals;
using simulation::Machine;

constexpr CenterId own{1};
constexpr CenterId neighbour{3};

/// An alarm's ID and first snapshot, and a note.
using Said = std::tuple<std::uint64_t, std::uint64_t, std::string>;
/// With the snapshot that had raised it last, and how often it had been raised.
using Confirmed = std::map<Said, std::pair<std::uint64_t, std::uint32_t>>;

void expect_once_in(const Handover& handover, const Confirmed& confirmed) {
  std::multiset<Said> kept;
  for (const Handover::Entry* entry : handover.entries()) {
    for (const center::Acknowledgement* each : entry->acknowledgements) {
      kept.emplace(entry->alarm.id(), entry->alarm.first_snapshot(), each->note());
    }
  }
  for (const auto& [said, raising] : confirmed) {
    EXPECT_EQ(kept.count(said), 1) << std::get<2>(said);
  }
}

class ControlRoom {
 public:
  explicit ControlRoom(std::uint64_t seed) : federation_(seed), random_(seed) {
    federation_.world().conditions().within_center = {1ms, 30ms};
    federation_.set_advisories(replicas_.front(), true);
    work();
  }

  void cycle(int snapshot) {
    const bool is_absent = snapshot % 4 == 0;
    if (is_absent) {
      federation_.each_replica_of(neighbour, &Machine::crash);
    }
    for (const Center& center : federation_.membership().centers) {
      if (!is_absent || center.id != neighbour) {
        federation_.submit(snapshot, center.id);
      }
    }
    world_.run_for(random_.between(0s, 3s));
    strike();
    world_.run_for(is_absent ? 15s : random_.between(1s, 4s));
    mend();
  }

  void check_at_rest(int snapshots) {
    is_working_ = false;
    world_.run_for(60s);
    std::set<Digest> revisions;
    for (const ReplicaId replica : replicas_) {
      revisions.insert(await<LiveList>([&](const auto& done) { desk_at(replica).live(false, done); }).revision);
    }
    EXPECT_EQ(revisions.size(), 1);
    const auto all =
        await<std::shared_ptr<const Handover>>([&](const auto& done) { desk_at(replicas_.back()).handover({}, done); });
    std::set<std::uint64_t> alarmed;
    for (const Handover::Entry* entry : all->entries()) {
      alarmed.insert(entry->alarm.id());
    }
    expect_once_in(*all, confirmed_);
    for (int snapshot = 1; snapshot <= snapshots; ++snapshot) {
      add_violated_in(snapshot);
    }
    EXPECT_THAT(alarmed, ::testing::IsSupersetOf(violated_));
    EXPECT_GT(confirmed_.size(), 20);
    EXPECT_GT(estimates_seen_, 0);
  }

 private:
  /// What runs beside a replica, for one life of its machine.
  struct Services {
    explicit Services(node::Replica& replica)
        : service(node::ClientService::create(replica)),
          studies(replica, *service),
          desk(Desk::start(replica, *service, studies)) {}

    std::unique_ptr<node::ClientService> service;
    node::StudyService studies;
    std::shared_ptr<Desk> desk;
  };

  Services& services_at(ReplicaId id) {
    return services_.try_emplace({id, federation_.machine(id).life()}, *federation_.replica(id)).first->second;
  }
  Desk& desk_at(ReplicaId id) { return *services_at(id).desk; }

  template <typename Value, typename Call>
  Value await(const Call& call) {
    return std::get<Value>(federation_.await<node::Answer<Value>>(call));
  }

  void add_violated_in(int snapshot) {
    if (federation_.outcome(snapshot).has_published()) {
      const auto constraints = await<std::shared_ptr<const Constraints>>(
          [&](const auto& done) { desk_at(replicas_.front()).constraints(SnapshotId(snapshot), std::nullopt, done); });
      for (const Constraint& row : constraints->rows()) {
        if (row.is_violated()) {
          violated_.insert(raw(row.id));
        }
      }
    }
  }

  void strike() {
    const ReplicaId victim = random_.pick(replicas_);
    switch (random_.below(5)) {
      case 0:
        return federation_.machine(victim).crash();
      case 1:
        return federation_.machine(victim).pause();
      case 2:
        return federation_.lose_disk(victim);
      case 3:
        return world_.partition(std::span(replicas_).first(1), std::span(replicas_).subspan(1));
      default:
        return;
    }
  }

  void mend() {
    world_.heal();
    for (const ReplicaId replica : federation_.membership().replicas()) {
      federation_.machine(replica).resume();
      federation_.machine(replica).start();
    }
    ASSERT_TRUE(federation_.await_ready(120s));
  }

  /// Does nothing at a machine that is down.
  void call(ReplicaId id, const std::function<void(Desk&)>& action) {
    federation_.machine(id).run([=, this] { action(desk_at(id)); });
  }

  void work() {
    if (!is_working_) {
      return;
    }
    world_.after(random_.between(0ms, 200ms), [this] { work(); });
    call(random_.pick(replicas_), [this, before = confirmed_](Desk& desk) {
      desk.live(false, [this, before](const node::Answer<LiveList>& answer) {
        if (const auto* list = std::get_if<LiveList>(&answer)) {
          look_at(*list->book, before);
        }
      });
      desk.handover({}, [before](const node::Answer<std::shared_ptr<const Handover>>& answer) {
        if (const auto* handover = std::get_if<std::shared_ptr<const Handover>>(&answer)) {
          expect_once_in(**handover, before);
        }
      });
    });
  }

  void look_at(const AlarmBook& book, const Confirmed& confirmed_before) {
    estimates_seen_ += book.shown().has_study() ? 1 : 0;
    for (const center::ConstraintList::Row& row : book.list().rows()) {
      if (row.level() != raw(Level::warning)) {
        violated_.insert(row.id());
        const center::Alarm* alarm = find_alarm(book, ConstraintId{row.id()});
        EXPECT_TRUE(alarm != nullptr && latch_of(*alarm) != Latch::returned);
      }
    }
    for (const auto& [said, raising] : confirmed_before) {
      const auto& [id, first_snapshot, note] = said;
      const center::Alarm* alarm = find_alarm(book, ConstraintId{id});
      EXPECT_TRUE(alarm == nullptr || alarm->first_snapshot() != first_snapshot ||
                  std::pair(alarm->raised_snapshot(), alarm->times_raised()) != raising ||
                  latch_of(*alarm) == Latch::acknowledged)
          << note << " has no effect";
    }
    if (!book.alarms().empty()) {
      acknowledge(random_.pick(book.alarms()),
                  {SnapshotId{book.shown().snapshot()}, book.shown().study(), book.turn()});
    }
  }

  void acknowledge(const center::Alarm& alarm, const Seen& seen) {
    constexpr int most_for_an_element = 20;
    const int count = ++tries_[alarm.id()];
    const Said said(alarm.id(), alarm.first_snapshot(), fmt::format("note {}", count));
    const AcknowledgementRequest request{{ConstraintId{alarm.id()}}, seen, "anna", std::get<2>(said)};
    const auto send = [=, this, raising = std::pair(alarm.raised_snapshot(), alarm.times_raised())](Desk& desk) {
      desk.acknowledge(request, [this, said, raising](const node::Answer<Acknowledged>& answer) {
        if (const auto* saved = std::get_if<Acknowledged>(&answer);
            saved != nullptr && saved->results.front() == AcknowledgementResult::saved) {
          confirmed_.emplace(said, raising);
        }
      });
    };
    if (count <= most_for_an_element) {
      world_.after(random_.between(0s, 4s), [=, this] { call(random_.pick(replicas_), send); });
    }
  }

  study::testing::StudiedFederation federation_;
  simulation::World& world_ = federation_.world();
  simulation::Random random_;
  std::vector<ReplicaId> replicas_ = federation_.membership().replicas_of(own);
  std::map<std::pair<ReplicaId, std::uint64_t>, Services> services_;
  Confirmed confirmed_;
  std::set<std::uint64_t> violated_;
  std::map<std::uint64_t, int> tries_;
  int estimates_seen_ = 0;
  bool is_working_ = true;
};

class AlarmStorm : public ::testing::TestWithParam<int> {};

TEST_P(AlarmStorm, LosesNoAlarmAndNoAcknowledgement) {
  constexpr int snapshots = 9;
  ControlRoom room(GetParam());
  for (int snapshot = 2; snapshot <= snapshots; ++snapshot) {
    room.cycle(snapshot);
  }
  room.check_at_rest(snapshots);
}

INSTANTIATE_TEST_SUITE_P(Seeds, AlarmStorm, ::testing::Range(1, 13));

}  // namespace
}  // namespace tieline::api
