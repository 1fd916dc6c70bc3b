// The client service over real replicas in the simulator: three centers of three, round a ring of six buses and a spur.

#include "node/service/client_service.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "grid/formats/matpower/matpower.hpp"
#include "grid/model/outages.hpp"
#include "grid/split/split.hpp"
#include "node/replica.hpp"
#include "simulation/network.hpp"

namespace tieline::node {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using Stage = SnapshotState::Stage;

constexpr ReplicaId first{CenterId{1}, 0};
constexpr ReplicaId second{CenterId{1}, 1};
constexpr ReplicaId third{CenterId{1}, 2};

grid::Grid ring() {
  grid::Grid whole;
  for (int index = 0; index < 7; ++index) {
    const bool plant = index % 2 == 0 && index < 6;
    whole.buses.push_back({.number = index + 1,
                           .type = plant ? grid::BusType::pv : grid::BusType::pq,
                           .pd_mw = plant ? 0.0 : 40.0,
                           .area = index / 2 % 3 + 1,
                           .base_kv = 230});
    whole.branches.push_back({.element = index + 1,
                              .from = index,
                              .to = index < 6 ? (index + 1) % 6 : 0,
                              .circuit = {.r_pu = 0.01, .x_pu = 0.1}});
    if (plant) {
      whole.generators.push_back(
          {.element = index / 2 + 1, .bus = index, .pg_mw = 54, .qmax_mvar = 200, .qmin_mvar = -200, .pmax_mw = 300});
    }
  }
  whole.buses.front().type = grid::BusType::reference;
  return whole;
}

template <typename Value>
std::optional<Obstacle> obstacle(const Answer<Value>& answer) {
  const auto* refusal = std::get_if<Refusal>(&answer);
  return refusal != nullptr ? std::optional(refusal->obstacle) : std::nullopt;
}

template <typename Value>
Value value(Answer<Value> answer) {
  if (const auto* refusal = std::get_if<Refusal>(&answer)) {
    throw std::runtime_error("refused: " + refusal->message);
  }
  return std::get<Value>(std::move(answer));
}

class ServiceTest : public testing::Test {
 protected:
  struct Program {
    Program(Replica::Setup setup, Replica::Ports ports)
        : replica(std::move(setup), ports), service(ClientService::create(replica)) {}
    Replica replica;
    std::unique_ptr<ClientService> service;
  };

  void SetUp() override {
    for (std::uint32_t id = 1; id <= 3; ++id) {
      membership.centers.push_back({CenterId{id}, fmt::format("area-{}", id), 3});
    }
    for (const ReplicaId id : membership.replicas()) {
      world.machine(id).install([this, id] { return boot(id); });
      world.machine(id).start();
    }
    await_health();
    for (const auto& [center, model] : models) {
      versions[center] = value(register_model({center, 0}, model)).version;
    }
    world.run_for(1min);
  }

  std::shared_ptr<void> boot(ReplicaId id) {
    simulation::Machine& machine = world.machine(id);
    auto program =
        std::make_shared<Program>(Replica::Setup{.self = id,
                                                 .membership = membership,
                                                 .center_key = fmt::format("key {}", raw(id.center)),
                                                 .retention = {.detail_age = 1h}},
                                  Replica::Ports{machine, machine.disk(), peers.link(id), siblings.link(id)});
    const auto receive = [replica = &program->replica](ReplicaId from, const auto& message) {
      replica->receive(from, message);
    };
    peers.listen(id, receive);
    siblings.listen(id, receive);
    services[id] = program->service.get();
    stores[id] = &program->replica.store();
    model_caches[id] = &program->replica.model_cache();
    return program;
  }

  void await_health() {
    const auto healthy = [](const auto& entry) { return entry.second->healthy(); };
    ASSERT_TRUE(world.run_until([&] { return std::ranges::all_of(services, healthy); }, 2min));
  }

  /// Runs the world until the client service has answered.
  template <typename Value, typename... Parameters, typename... Arguments>
  Answer<Value> ask(ReplicaId at, void (ClientService::*call)(Parameters...), const Arguments&... arguments) {
    auto answer = std::make_shared<std::optional<Answer<Value>>>();
    (services.at(at)->*call)(arguments..., [answer](Answer<Value> given) {
      EXPECT_FALSE(answer->has_value()) << "answered twice";
      *answer = std::move(given);
    });
    world.run_until([&] { return answer->has_value(); }, 5min);
    return answer->value();
  }

  std::uint64_t next_rank(ReplicaId at) {
    return value(ask<store::RankedModels>(at, &ClientService::model_ranks)).next_rank;
  }

  static ModelFiles files_of(const grid::Model& model, std::optional<std::uint64_t> rank) {
    return {.case_text = grid::write_matpower(model.grid, ""),
            .outages_text = grid::write_outages(model.outages, model.grid),
            .rank = rank};
  }

  Answer<Registration> register_model(ReplicaId at, const grid::Model& model) {
    return ask<Registration>(at, &ClientService::register_model, files_of(model, next_rank(at)));
  }

  Registration register_without_rank(ReplicaId at, const grid::Model& model) {
    return value(ask<Registration>(at, &ClientService::register_model, files_of(model, std::nullopt)));
  }

  /// The first center's model, with one outage of this name.
  [[nodiscard]] grid::Model variant(std::string name) const {
    grid::Model model{models.at(first.center).grid, {models.at(first.center).outages.back()}};
    model.outages[0].id = std::move(name);
    return model;
  }

  void cut_off_first_center() {
    for (const CenterId other : {CenterId{2}, CenterId{3}}) {
      world.partition(membership.replicas_of(first.center), membership.replicas_of(other));
    }
  }

  /// Neither in its own answer, nor in the overview.
  void expect_not_pending(ReplicaId at, std::uint64_t id) {
    for (const SnapshotState& listed : overview(at).pending) {
      EXPECT_NE(listed.stage, Stage::pending) << "in the overview of replica " << at.index;
    }
    EXPECT_EQ(value(state(at, id)).stage, Stage::incomplete) << "at replica " << at.index;
  }

  SnapshotFile file(CenterId center, std::uint64_t id) {
    const grid::Grid& part = models.at(center).grid;
    return {.snapshot = SnapshotId{id},
            .measured_at = world.machine({center, 0}).wall_time() - raw(center) * 2s,
            .text = grid::write_snapshot(grid::split_snapshot(whole, {}, part), part, grid::Coverage::whole)};
  }

  Answer<std::string> submit(ReplicaId at, const SnapshotFile& file) {
    return ask<std::string>(at, &ClientService::submit, file);
  }
  Answer<SnapshotState> state(ReplicaId at, std::uint64_t id, Duration wait = 0s) {
    return ask<SnapshotState>(at, &ClientService::snapshot, SnapshotId{id}, wait, [] { return true; });
  }
  Answer<SolutionRead> solution(ReplicaId at, std::uint64_t id, bool allow_stale = false) {
    return ask<SolutionRead>(at, &ClientService::solution, SnapshotId{id}, allow_stale);
  }
  Answer<SolutionRead> latest(ReplicaId at, bool allow_stale = false) {
    return ask<SolutionRead>(at, &ClientService::latest, allow_stale);
  }
  Answer<AreaRead> area(ReplicaId at, std::uint64_t id, std::optional<solver::OutageKey> outage = {}) {
    return ask<AreaRead>(at, &ClientService::area, value(solution(at, id)).solution, outage);
  }

  void publish(std::uint64_t id) {
    for (const Center& center : membership.centers) {
      value(submit({center.id, 0}, file(center.id, id)));
    }
    ASSERT_EQ(value(state(first, id, 1min)).stage, Stage::published);
  }

  void keep_ledger_from(ReplicaId laggard) {
    peers.drop_if([laggard](ReplicaId, ReplicaId to, const wire::PeerEnvelope& envelope) {
      return to == laggard && envelope.has_ledger();
    });
  }

  /// The third replica hears of the solution, but gets nothing from its siblings.
  void publish_without_third(std::uint64_t id) {
    siblings.drop_if(
        [](ReplicaId from, ReplicaId to, const auto&) { return from != to && (from == third || to == third); });
    publish(id);
    ASSERT_TRUE(world.run_until([&] { return services[third]->position() == services[first]->position(); }, 5s));
  }

  Overview overview(ReplicaId at) {
    std::optional<Overview> answer;
    services.at(at)->overview([&](Overview given) { answer = std::move(given); });
    world.run_until([&] { return answer.has_value(); }, 5min);
    return answer.value();
  }

  const grid::Grid whole = ring();
  const std::map<CenterId, grid::Model> models = grid::split(whole, grid::all_single_outages(whole));
  Membership membership;
  std::map<CenterId, std::string> versions;
  std::map<ReplicaId, ClientService*> services;
  std::map<ReplicaId, store::ReplicatedStore*> stores;
  std::map<ReplicaId, round::ModelCache*> model_caches;
  simulation::World world{7};
  simulation::Network<wire::PeerEnvelope> peers{world};
  simulation::Network<wire::CenterEnvelope> siblings{world};
};

TEST_F(ServiceTest, AReadPositionThatNamesNoSolutionGivesTheNewest) {
  publish(5);
  world.machine(third).restart();
  await_health();
  world.run_for(1s);
  stores.at(first)->read_position(services.at(first)->position(), [](auto /*position*/) {});
  world.run_for(1s);
  EXPECT_EQ(value(latest(second)).solution->record.snapshot(), 5);
}

TEST_F(ServiceTest, EveryReplicaReadsTheSameSolutionAndItsOwnArea) {
  EXPECT_EQ(obstacle(latest(first)), Obstacle::not_found);
  publish(5);
  const SolutionRead expected = value(latest(first));
  EXPECT_EQ(expected.solution->assessment.outages_size(), 10);
  for (const ReplicaId id : membership.replicas()) {
    ASSERT_EQ(value(state(id, 5, 1min)).stage, Stage::published);
    const SolutionRead read = value(solution(id, 5));
    EXPECT_EQ(read.solution->digest, expected.solution->digest);
    EXPECT_EQ(read.solution->assessment.SerializeAsString(), expected.solution->assessment.SerializeAsString());
    EXPECT_EQ(value(area(id, 5)).report->buses.front().bus, 2 * raw(id.center) - 1);
  }
  EXPECT_EQ(obstacle(solution(first, 4)), Obstacle::not_found);
}

TEST_F(ServiceTest, AgeCountsFromTheOldestAreaAndIsNeverNegative) {
  publish(1);
  EXPECT_NEAR(value(solution(first, 1)).age_s, 6.5, 0.5);
  world.run_for(100s);
  EXPECT_NEAR(value(latest(first)).age_s, 106.5, 0.5);
  world.machine(first).jump_wall_clock(-1h);
  EXPECT_EQ(value(latest(first)).age_s, 0);
}

TEST_F(ServiceTest, ARetryAtASiblingIsTheSameSubmissionAndAnyChangeConflicts) {
  const SnapshotFile original = file(first.center, 1);
  EXPECT_EQ(value(submit(first, original)), versions[first.center]);
  SnapshotFile named = original;
  named.model_version = versions[first.center];
  EXPECT_EQ(value(submit(second, named)), versions[first.center]);

  std::vector<SnapshotFile> others(3, original);
  others[0].measured_at -= 1ms;
  others[1].partial = true;
  others[2].text.insert(others[2].text.find("end,"), "bus,2,bs,1\n");
  for (const SnapshotFile& other : others) {
    EXPECT_EQ(obstacle(submit(third, other)), Obstacle::conflict);
  }
}

TEST_F(ServiceTest, BadInputStoresNothing) {
  const SnapshotFile good = file(first.center, 1);
  std::vector<SnapshotFile> bad(4, good);
  bad[0].measured_at += 1min;
  bad[1].text.resize(good.text.find("end,"));
  bad[2].text = "table,element,field,value\nend,,,\n";
  bad[3].model_version = "0123456789ab";
  for (const SnapshotFile& each : bad) {
    EXPECT_EQ(obstacle(submit(first, each)), Obstacle::bad_input);
  }
  EXPECT_EQ(obstacle(register_model(first, models.at(CenterId{2}))), Obstacle::bad_input);
  EXPECT_EQ(obstacle(state(first, 1, 5s)), Obstacle::not_found);
  EXPECT_EQ(value(submit(first, good)), versions[first.center]);
}

TEST_F(ServiceTest, ASecondModelAtASiblingMakesTheVersionRequired) {
  value(submit(first, file(first.center, 1)));
  grid::Model changed = models.at(first.center);
  EXPECT_EQ(value(register_model(second, changed)).version, versions[first.center]);
  changed.grid.branches.front().circuit.x_pu *= 2;
  const std::string version = value(register_model(second, changed)).version;

  SnapshotFile next = file(first.center, 2);
  EXPECT_THAT(std::get<Refusal>(submit(first, next)).message, HasSubstr(version));
  next.model_version = version;
  EXPECT_EQ(value(submit(first, next)), version);
}

TEST_F(ServiceTest, ALaggingReplicaNeverDeniesWhatASiblingHasShown) {
  publish(1);
  world.run_for(1s);
  keep_ledger_from(third);
  publish(2);
  EXPECT_EQ(obstacle(solution(third, 2)), Obstacle::unavailable);
  EXPECT_EQ(obstacle(latest(third)), Obstacle::unavailable);
  const SolutionRead stale = value(latest(third, true));
  EXPECT_TRUE(stale.possibly_stale);
  EXPECT_EQ(stale.solution->record.snapshot(), 1);

  peers.drop_if({});
  const SolutionRead fresh = value(latest(third));
  EXPECT_FALSE(fresh.possibly_stale);
  EXPECT_EQ(fresh.solution->record.snapshot(), 2);
}

TEST_F(ServiceTest, AReplicaWithoutItsSiblingsServesByIdButIsNotSureOfTheLatest) {
  publish(1);
  world.run_for(1s);
  world.machine(first).pause();
  world.machine(second).pause();
  const Duration paused_at = world.elapsed();
  EXPECT_EQ(value(solution(third, 1)).solution->record.snapshot(), 1);
  EXPECT_EQ(obstacle(latest(third)), Obstacle::unavailable);
  EXPECT_LT(world.elapsed() - paused_at, 5s) << "a reader's timeout must not pass before the refusal comes";
  EXPECT_EQ(obstacle(solution(third, 2)), Obstacle::unavailable);
  EXPECT_TRUE(value(latest(third, true)).possibly_stale);
  EXPECT_EQ(obstacle(submit(third, file(third.center, 2))), Obstacle::unavailable);

  world.machine(first).crash();
  world.machine(second).crash();
  const Duration crashed_at = world.elapsed();
  EXPECT_EQ(obstacle(latest(third)), Obstacle::unavailable);
  EXPECT_LT(world.elapsed() - crashed_at, 100ms) << "siblings that are known to be down are not waited for";
}

TEST_F(ServiceTest, AReplicaWithoutItsSiblingsSoonSaysThatItLacksItsNewestSolution) {
  publish_without_third(1);
  const Duration asked_at = world.elapsed();
  EXPECT_EQ(obstacle(latest(third, true)), Obstacle::unavailable);
  EXPECT_LT(world.elapsed() - asked_at, 2600ms);
}

TEST_F(ServiceTest, AReplicaWithoutItsSiblingsSoonSaysThatItLacksASolutionAskedForById) {
  publish_without_third(1);
  const Duration asked_at = world.elapsed();
  EXPECT_EQ(obstacle(solution(third, 1)), Obstacle::unavailable);
  EXPECT_LT(world.elapsed() - asked_at, 2500ms);
}

TEST_F(ServiceTest, ASolutionThatTheSiblingsWouldDenyIsNotShown) {
  // The third replica alone hears of the outcome, and from then on is cut off from its siblings.
  bool parted = false;
  peers.drop_if([&](ReplicaId from, ReplicaId to, const wire::PeerEnvelope& envelope) {
    return from != to && (to == first || to == second) && envelope.has_ledger();
  });
  const ledger::Slot before = services[third]->position();
  siblings.drop_if([&](ReplicaId from, ReplicaId to, const auto&) {
    parted = parted || services[third]->position() > before;
    return parted && from != to && (from == third || to == third);
  });
  for (const Center& center : membership.centers) {
    value(submit({center.id, 0}, file(center.id, 1)));
  }
  ASSERT_TRUE(world.run_until([&] { return services[third]->position() > before; }, 1min));
  ASSERT_EQ(obstacle(solution(first, 1)), Obstacle::not_found);

  EXPECT_EQ(obstacle(solution(third, 1)), Obstacle::unavailable);
  EXPECT_EQ(obstacle(state(third, 1)), Obstacle::unavailable);
  EXPECT_EQ(obstacle(ask<std::vector<SnapshotState>>(third, &ClientService::outcomes, before, Duration(0))),
            Obstacle::unavailable);
  EXPECT_FALSE(overview(third).latest.has_value());
  EXPECT_TRUE(value(solution(third, 1, true)).possibly_stale);

  peers.drop_if({});
  siblings.drop_if({});
  EXPECT_FALSE(value(solution(third, 1)).possibly_stale);
  EXPECT_EQ(value(latest(first)).solution->record.snapshot(), 1);
}

TEST_F(ServiceTest, AReplicaThatIsCutOffDoesNotSayThatNothingHasHappened) {
  value(submit(third, file(third.center, 1)));
  ASSERT_EQ(value(state(third, 1)).stage, Stage::pending);
  std::vector<ReplicaId> others = membership.replicas();
  std::erase(others, third);
  world.partition(std::vector{third}, others);
  const Duration parted_at = world.elapsed();
  EXPECT_EQ(obstacle(state(third, 1, 1min)), Obstacle::unavailable);
  EXPECT_LT(world.elapsed() - parted_at, 8s) << "the reader has time left to wait at a sibling";
  EXPECT_EQ(obstacle(state(third, 1)), Obstacle::unavailable);
  EXPECT_EQ(obstacle(ask<std::vector<SnapshotState>>(third, &ClientService::outcomes, services[third]->position(),
                                                     Duration(5s))),
            Obstacle::unavailable);
  EXPECT_FALSE(overview(third).healthy);
  EXPECT_TRUE(overview(first).healthy);
}

TEST_F(ServiceTest, TheOverviewLooksBackPastAnyNumberOfRestarts) {
  publish(1);
  value(submit(first, file(first.center, 2)));
  ASSERT_EQ(value(state(first, 2, 1min)).stage, Stage::incomplete);
  for (const ledger::Slot refused_at = services[first]->position(); services[first]->position() < refused_at + 300;) {
    world.machine(third).crash();
    world.machine(third).start();
    await_health();
  }
  for (const ReplicaId replica : {first, third}) {
    const Overview seen = overview(replica);
    ASSERT_EQ(seen.recent.size(), 2);
    EXPECT_EQ(seen.recent.front().state.snapshot, SnapshotId{2});
    EXPECT_EQ(seen.refusal.value().snapshot, SnapshotId{2});
  }
  publish(3);
  EXPECT_EQ(overview(first).recent.size(), 3);
  EXPECT_FALSE(overview(first).refusal.has_value());
}

TEST_F(ServiceTest, ARegistrationWhoseClientHasLeftSavesNothing) {
  ModelFiles files = files_of(variant("abandoned"), std::nullopt);
  files.wanted = [] { return false; };
  EXPECT_EQ(obstacle(ask<Registration>(second, &ClientService::register_model, files)), Obstacle::unavailable);
  EXPECT_THAT(overview(first).model_versions.value(), ElementsAre(versions[first.center]));
}

TEST_F(ServiceTest, ARegistrationThatIsPausedAtAnyStepDoesNotPassALaterOne) {
  for (int step = 0; step < 40; ++step) {
    const auto rank = step % 2 == 0 ? std::optional(next_rank(first)) : std::nullopt;
    world.machine(third).pause();  // The writer waits a little for it.
    services[first]->register_model(files_of(variant(fmt::format("abandoned-{}", step)), rank), [](const auto&) {});
    world.run_for(step * step * 200us);
    world.machine(first).pause();
    world.machine(third).resume();
    const std::string newest = value(register_model(second, variant(fmt::format("later-{}", step)))).version;
    world.machine(first).resume();
    world.run_for(1min);
    EXPECT_EQ(overview(second).model_versions.value().back(), newest) << step;
    EXPECT_THAT(overview(second).newest_models, testing::Contains(newest)) << step;
    EXPECT_TRUE(!rank || overview(second).newest_models.size() == 1) << step;
  }
}

TEST_F(ServiceTest, ARegistrationWithoutARankIsSavedButTakesNoOtherModelsPlace) {
  const std::string newest = value(register_model(first, variant("newer"))).version;
  EXPECT_TRUE(register_without_rank(second, variant("newer")).is_newest);
  EXPECT_THAT(overview(third).newest_models, ElementsAre(newest));

  const Registration unseen = register_without_rank(second, variant("older"));
  const Registration known = register_without_rank(third, models.at(first.center));
  for (const Registration& late : {unseen, known}) {
    EXPECT_FALSE(late.is_newest);
    EXPECT_THAT(late.remarks, ElementsAre(HasSubstr("no rank")));
  }
  for (const ReplicaId id : {first, second, third}) {
    world.machine(id).restart();
  }
  await_health();
  EXPECT_THAT(overview(first).model_versions.value(), ElementsAre(unseen.version, known.version, newest));
  EXPECT_THAT(overview(first).newest_models, ElementsAre(newest, unseen.version, known.version));

  SnapshotFile next = file(first.center, 1);
  next.model_version = unseen.version;
  EXPECT_EQ(value(submit(first, next)), unseen.version);
  EXPECT_TRUE(value(register_model(first, variant("older"))).is_newest);
  EXPECT_THAT(overview(second).newest_models, ElementsAre(unseen.version));
}

TEST_F(ServiceTest, ARankThatWasDrawnBeforeARegistrationWithoutOneSettlesNothing) {
  const std::uint64_t early = next_rank(first);
  const std::string offered = register_without_rank(second, variant("offered")).version;
  const auto delayed =
      value(ask<Registration>(third, &ClientService::register_model, files_of(variant("delayed"), early)));
  EXPECT_FALSE(delayed.is_newest);
  EXPECT_THAT(overview(first).newest_models, ElementsAre(delayed.version, offered));
}

TEST_F(ServiceTest, RanksOnlyRiseAndOnlyForModelsThatTheCenterHas) {
  using Ranks = std::map<std::string, std::uint64_t>;
  const auto raise = [&](const Ranks& ranks) {
    return ask<store::RankedModels>(second, &ClientService::raise_ranks, ranks);
  };
  const std::string older = versions[first.center];
  const std::string newer = value(register_model(first, variant("newer"))).version;
  value(raise({{older, 2}, {newer, 1}}));
  EXPECT_EQ(obstacle(raise({{older, next_rank(first)}, {"unknown", 1}})), Obstacle::bad_input);
  EXPECT_EQ(obstacle(raise({{older, std::numeric_limits<std::uint64_t>::max()}})), Obstacle::bad_input);
  EXPECT_THAT(overview(third).model_versions.value(), ElementsAre(older, newer));
  value(raise({{older, next_rank(first)}}));
  EXPECT_THAT(overview(third).model_versions.value(), ElementsAre(newer, older));
}

TEST_F(ServiceTest, ARegistrationWithARankPassesNoLaterOneEvenWhileTheClockIsBehind) {
  const grid::Model& model = models.at(first.center);
  const auto register_at = [&](std::uint64_t rank, const std::string& name) {
    grid::Outage outage = model.outages.back();
    outage.id = name;
    return value(ask<Registration>(second, &ClientService::register_model,
                                   ModelFiles{.case_text = grid::write_matpower(model.grid, ""),
                                              .outages_text = grid::write_outages(std::vector{outage}, model.grid),
                                              .rank = rank}));
  };
  for (int round = 0; round < 8; ++round) {
    if (round == 2) {
      register_at(std::numeric_limits<std::int64_t>::max(), "from the future");
      ASSERT_LT(next_rank(first), std::uint64_t{1} << 53);
    }
    const std::uint64_t early = next_rank(first);
    const Registration later = register_at(next_rank(first), fmt::format("later-{}", round));
    const Registration delayed = register_at(early, fmt::format("delayed-{}", round / 2));
    EXPECT_EQ(overview(third).model_versions.value().back(), later.version) << round;
    EXPECT_THAT(later.remarks, testing::IsEmpty());
    EXPECT_THAT(delayed.remarks, ElementsAre(testing::HasSubstr(later.version)));
  }
}

TEST_F(ServiceTest, ARefusalAtTheDeadlineOutlastsTheSolutionBeforeItUnlessItsIdIsFarAhead) {
  publish(100);
  for (const std::uint64_t refused : {160, 9000}) {
    value(submit(first, file(first.center, refused)));
    ASSERT_EQ(value(state(first, refused, 1min)).stage, Stage::incomplete);
  }
  publish(130);
  EXPECT_EQ(overview(first).refusal.value().snapshot, SnapshotId{160});
  value(submit(first, file(first.center, 150)));
  ASSERT_EQ(value(state(first, 150, 1min)).stage, Stage::incomplete);
  EXPECT_EQ(overview(first).refusal.value().snapshot, SnapshotId{160});
  publish(190);
  EXPECT_FALSE(overview(first).refusal.has_value());
}

TEST_F(ServiceTest, AFullDiskLeavesASubmissionInDoubtAndSaysSo) {
  for (const ReplicaId id : {first, second}) {
    world.machine(id).disk().set_full(true);
  }
  const SnapshotFile sent = file(first.center, 1);
  const Refusal refusal = std::get<Refusal>(submit(first, sent));
  EXPECT_EQ(refusal.obstacle, Obstacle::disk_full);
  EXPECT_THAT(refusal.message, HasSubstr("may still take effect"));
  for (const ReplicaId id : {first, second}) {
    world.machine(id).disk().set_full(false);
  }
  EXPECT_EQ(value(submit(first, sent)), versions[first.center]);
}

TEST_F(ServiceTest, AReplicaThatStartedWithoutTheOtherCentersServesByIdOnceItIsAlone) {
  publish(1);
  world.run_for(1s);
  for (const ReplicaId id : membership.replicas()) {
    if (id.center != third.center) {
      world.machine(id).crash();
    }
  }
  world.machine(third).restart();
  world.run_for(30s);
  world.machine(first).crash();
  world.machine(second).crash();
  EXPECT_FALSE(value(solution(third, 1)).possibly_stale);
}

TEST_F(ServiceTest, AReadWaitsForSiblingsThatAreBeingDialledAgain) {
  for (const std::uint64_t id : {1, 2}) {
    publish_without_third(id);
    peers.hang_up(third);
    siblings.hang_up(third);
    const Duration asked_at = world.elapsed();
    EXPECT_EQ(obstacle(latest(third)), Obstacle::unavailable);
    EXPECT_LE(world.elapsed() - asked_at, 2s);

    world.run_for(1s);
    world.after(1200ms, [this] { siblings.drop_if({}); });
    EXPECT_EQ(value(id == 1 ? latest(third) : solution(third, id)).solution->record.snapshot(), id);
  }
}

TEST_F(ServiceTest, ACenterCutOffFromTheOthersIsStillSureOfItsLatest) {
  publish(1);
  world.run_for(1s);
  world.partition(membership.replicas_of(CenterId{1}), membership.replicas_of(CenterId{2}));
  world.partition(membership.replicas_of(CenterId{1}), membership.replicas_of(CenterId{3}));
  value(submit(first, file(first.center, 2)));
  const SnapshotState refused = value(state(first, 2, 2min));
  EXPECT_EQ(refused.stage, Stage::incomplete);
  EXPECT_THAT(refused.missing, ElementsAre(CenterId{2}, CenterId{3}));
  EXPECT_EQ(value(latest(second)).solution->record.snapshot(), 1);
}

TEST_F(ServiceTest, NoSiblingCallsASnapshotPendingThatOneHasShownAsRefused) {
  // The third replica hears of it later, and so comes to its own refusal later.
  world.machine(third).pause();
  value(submit({CenterId{2}, 0}, file(CenterId{2}, 1)));
  world.run_for(700ms);
  world.machine(third).resume();
  world.run_for(1s);
  cut_off_first_center();
  ASSERT_EQ(value(state(first, 1, 2min)).stage, Stage::incomplete);
  expect_not_pending(third, 1);
}

TEST_F(ServiceTest, NorDoesOneThatWasExcusedFromTheRefusal) {
  value(submit(first, file(first.center, 1)));
  const auto about_records = [](ReplicaId from, ReplicaId to, const wire::CenterEnvelope& sent) {
    return from != to && (from == third || to == third) &&
           (sent.store().request().has_write() || sent.store().request().has_pull());
  };
  siblings.drop_if(about_records);
  for (const ReplicaId writer : {first, second}) {
    value(register_model(writer, variant("excuses the third")));
  }
  cut_off_first_center();
  ASSERT_EQ(value(state(first, 1, 2min)).stage, Stage::incomplete);
  ASSERT_FALSE(stores[third]->has_refused(SnapshotId{1}));
  EXPECT_THAT(overview(third).pending, testing::IsEmpty());
  EXPECT_EQ(obstacle(state(third, 1)), Obstacle::unavailable);
  siblings.drop_if({});
  expect_not_pending(third, 1);
}

TEST_F(ServiceTest, ARefusalThatWasShownOutlastsACrashBeforeItsConfirmationIsSynced) {
  cut_off_first_center();
  value(submit(first, file(first.center, 1)));
  std::map<ReplicaId, simulation::SimulatedDisk::Image> synced;
  siblings.drop_if([&](ReplicaId, ReplicaId, const wire::CenterEnvelope& sent) {
    if (!sent.store().request().write().mark().confirmed().empty()) {
      for (const ReplicaId id : {first, second, third}) {
        synced.try_emplace(id, world.machine(id).disk().image());
      }
    }
    return false;
  });
  ASSERT_EQ(value(state(first, 1, 2min)).stage, Stage::incomplete);
  for (const ReplicaId id : {first, second, third}) {
    world.machine(id).crash();
    world.machine(id).disk().restore(synced.at(id));
    world.machine(id).start();
  }
  siblings.drop_if({});
  world.heal();
  peers.drop_if([](ReplicaId, ReplicaId, const wire::PeerEnvelope& sent) { return sent.round().has_inquiry(); });
  await_health();
  for (const ReplicaId id : {first, second, third}) {
    expect_not_pending(id, 1);
  }
}

TEST_F(ServiceTest, ARestartedReplicaRefusesUntilItHasCaughtUp) {
  publish(1);
  world.machine(first).restart();
  EXPECT_EQ(obstacle(solution(first, 1)), Obstacle::unavailable);
  await_health();
  EXPECT_EQ(value(latest(first)).solution->record.snapshot(), 1);
}

TEST_F(ServiceTest, OutcomesComeInOrderAndNameWhoIsMissing) {
  publish(1);
  value(submit(first, file(CenterId{1}, 2)));
  value(submit({CenterId{3}, 1}, file(CenterId{3}, 2)));
  const SnapshotState pending = value(state(first, 2, 1s));
  EXPECT_EQ(pending.stage, Stage::pending);
  EXPECT_THAT(pending.missing, ElementsAre(CenterId{2}));

  using States = std::vector<SnapshotState>;
  const States held =
      value(ask<States>(second, &ClientService::outcomes, services[second]->position(), Duration(2min)));
  ASSERT_EQ(held.size(), 1);
  EXPECT_EQ(held[0].stage, Stage::incomplete);
  EXPECT_THAT(held[0].missing, ElementsAre(CenterId{2}));
  EXPECT_EQ(obstacle(solution(second, 2)), Obstacle::not_found);

  publish(3);
  std::vector<std::uint64_t> ids;
  for (const SnapshotState& each : value(ask<States>(first, &ClientService::outcomes, ledger::Slot{0}, Duration(0)))) {
    ids.push_back(raw(each.snapshot));
  }
  EXPECT_THAT(ids, ElementsAre(1, 2, 3));
}

TEST_F(ServiceTest, TheStateAfterAnOutageExpiresAndTheBaseCaseStays) {
  publish(1);
  const AreaRead base = value(area(first, 1));
  const auto& outages = base.solver->model().outages;
  const solver::OutageKey spur =
      base.solver->keys()[std::ranges::find(outages, "branch-7", &grid::Outage::id) - outages.begin()];
  EXPECT_EQ(value(area(first, 1, spur)).report->lost_load_mw, 40);
  EXPECT_EQ(obstacle(area(first, 1, solver::OutageKey{1})), Obstacle::not_found);

  world.run_for(90min);
  EXPECT_EQ(obstacle(area(first, 1, spur)), std::nullopt) << "the latest solution never expires";
  publish(2);
  world.run_for(1min);
  EXPECT_EQ(obstacle(area(first, 1, spur)), Obstacle::expired);
  EXPECT_EQ(value(area(first, 1)).report->lost_load_mw, 0);
}

TEST_F(ServiceTest, ReadingOldModelsLeavesTheOneInUsePrepared) {
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) {
    value(register_model(first, variant(name)));
  }
  world.run_for(1min);
  const auto load = [&](auto how, const Digest& model) {
    std::shared_ptr<const solver::AreaSolver> loaded;
    (model_caches.at(first)->*how)(model, [&](const auto& solver) { loaded = solver; });
    EXPECT_TRUE(world.run_until([&] { return loaded != nullptr; }, 1min));
    return loaded;
  };
  const std::vector<Digest> all = value(ask<store::RankedModels>(first, &ClientService::model_ranks)).digests();
  const auto in_use = load(&round::ModelCache::load, all.back());
  for (const Digest& model : std::span(all).first(all.size() - 1)) {
    load(&round::ModelCache::load_to_read, model);
  }
  EXPECT_EQ(load(&round::ModelCache::load, all.back()), in_use);
}

}  // namespace
}  // namespace tieline::node
