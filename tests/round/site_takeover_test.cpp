// A center loses the site that has two of its three replicas, and the other site takes over.

#include <gmock/gmock.h>

#include <algorithm>

#include "node/service/client_service.hpp"
#include "round/federation.hpp"

namespace tieline::round::testing {
namespace {

using node::Answer;
using node::SiteTakeover;
using simulation::Machine;
using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr CenterId home{1};
constexpr std::array<ReplicaId, 2> primary{{{home, 0}, {home, 1}}};
constexpr ReplicaId backup{home, 2};

/// The first center's clients go on writing and reading at the primary site, whatever happens to it.
class TwoSites : public Federation {
 public:
  explicit TwoSites(std::uint64_t seed, std::vector<std::uint32_t> backups = {backup.index})
      : Federation(seed, {.centers = 4, .buses = 100, .outages = 12, .backups = std::move(backups)}) {
    world().conditions().between_centers = {5ms, 20ms};
    world().conditions().within_center = {1ms, 8ms};
    publish(1);
    world().run_for(5s);
    use_the_primary();
  }

  void part_the_primary_from(std::vector<ReplicaId> others) {
    std::erase_if(others, [](ReplicaId id) { return std::ranges::count(primary, id) > 0; });
    world().partition(primary, others);
  }

  void at_the_primary(void (Machine::*action)()) {
    for (const ReplicaId id : primary) {
      (machine(id).*action)();
    }
  }

  Answer<SiteTakeover> take_over(bool accepts_loss, bool has_a_standby = true) {
    node::ClientService& service = *services_.emplace_back(node::ClientService::create(*replica(backup)));
    const auto answer = std::make_shared<std::optional<Answer<SiteTakeover>>>();
    if (has_a_standby) {
      std::ignore = service.hear_standby(primary[0].index);
    }
    service.take_over(accepts_loss, [answer](Answer<SiteTakeover> given) { *answer = std::move(given); });
    EXPECT_TRUE(world().run_until([&] { return answer->has_value(); }, 20s));
    return answer->value_or(node::Refusal());
  }

  Answer<SiteTakeover> dry_run(bool has_a_standby = true) {
    node::ClientService& service =
        *services_.emplace_back(node::ClientService::create(*replica(backup), [this] { return has_every_token; }));
    const auto answer = std::make_shared<std::optional<Answer<SiteTakeover>>>();
    if (has_a_standby) {
      std::ignore = service.hear_standby(primary[0].index);
    }
    service.assess_takeover([answer](Answer<SiteTakeover> given) { *answer = std::move(given); });
    EXPECT_TRUE(world().run_until([&] { return answer->has_value(); }, 20s));
    return answer->value_or(node::Refusal());
  }

  [[nodiscard]] bool has_just_served() { return served_at > world().elapsed() - 1s; }

  void start_the_standbys() {
    has_standbys_ = true;
    for (const ReplicaId id : primary) {
      replace_machine(id);
    }
    world().heal();
    at_the_primary(&Machine::start);
  }

  void expect_confirmed_notes() {
    ASSERT_FALSE(confirmed_.empty());
    for (const std::string& key : confirmed_) {
      EXPECT_EQ(replica(primary[0])->store().note(key).version(), 1) << "a confirmed write is lost";
    }
  }

  /// The last time that the primary site was sure of `latest`.
  Duration served_at{};
  bool has_every_token = true;

 private:
  void use_the_primary() {
    if (has_standbys_) {
      return;
    }
    world().after(world().random().between(20ms, 300ms), [this] { use_the_primary(); });
    const ReplicaId at = primary.at(world().random().below(primary.size()));
    if (replica(at) == nullptr || machine(at).paused() || !replica(at)->store().serves()) {
      return;
    }
    center::Note note;
    note.set_version(1);
    const std::string key = "test/" + std::to_string(++notes_);
    replica(at)->store().write_note(key, note, [this, key](store::Saved saved) {
      if (saved == store::Saved::yes) {
        confirmed_.push_back(key);
        expect_no_successor();
      }
    });
    replica(at)->store().read_position(0, [this](std::optional<std::uint64_t> position) {
      if (position) {
        served_at = world().elapsed();
        expect_no_successor();
      }
    });
  }

  void expect_no_successor() {
    if (const node::Replica* pivot = replica(backup); pivot != nullptr && pivot->ledger().ousted_slot(primary[0]) > 0) {
      world().count("served under its last lease");
      EXPECT_FALSE(pivot->ledger().counts(primary[0], pivot->ledger().position())) << "two sites may serve at once";
    }
  }

  std::vector<std::unique_ptr<node::ClientService>> services_;
  std::vector<std::string> confirmed_;
  int notes_ = 0;
  bool has_standbys_ = false;
};

enum class Fate : std::uint8_t { dead, paused, cut_off, cut_off_after_going_on_alone };

void strike(TwoSites& sites, Fate fate) {
  if (fate == Fate::cut_off_after_going_on_alone) {
    sites.part_the_primary_from({backup});
    sites.world().run_for(sites.world().random().between(8s, 30s));
  }
  sites.submit_everywhere(2);
  sites.world().run_for(sites.world().random().between(0ms, 1500ms));
  if (fate == Fate::dead || fate == Fate::paused) {
    sites.at_the_primary(fate == Fate::dead ? &Machine::crash : &Machine::pause);
  } else {
    sites.part_the_primary_from(sites.membership().replicas());
  }
}

void come_back(TwoSites& sites) {
  sites.at_the_primary(&Machine::resume);
  sites.at_the_primary(&Machine::start);
  sites.world().heal();
  sites.world().run_for(4s);
  for (const ReplicaId id : primary) {
    EXPECT_TRUE(sites.replica(id)->ledger().is_ousted());
    EXPECT_FALSE(sites.serves(id));
  }
}

class LostSite : public ::testing::TestWithParam<int> {};

TEST_P(LostSite, IsShutOutAndLosesOnlyWhatWasAnnounced) {
  const auto fate = static_cast<Fate>(GetParam() % 4);
  TwoSites sites(GetParam());
  simulation::Random& random = sites.world().random();
  strike(sites, fate);
  sites.world().run_for(random.between(0s, 3s));
  Answer<SiteTakeover> answer = sites.take_over(false);
  ASSERT_TRUE(std::holds_alternative<SiteTakeover>(answer)) << std::get<node::Refusal>(answer).message;
  const bool loses = !std::get<SiteTakeover>(answer).losses.empty();
  EXPECT_EQ(std::get<SiteTakeover>(answer).is_done(), !loses);
  EXPECT_TRUE(loses || fate != Fate::cut_off_after_going_on_alone);
  if (loses) {
    EXPECT_EQ(sites.replica(backup)->ledger().ousted_slot(primary[0]), 0);
    sites.allow_losses();
    answer = sites.take_over(true);
    ASSERT_TRUE(std::holds_alternative<SiteTakeover>(answer) && std::get<SiteTakeover>(answer).is_done());
  }
  const Duration taken_over_at = sites.world().elapsed();
  sites.world().run_for(random.between(0s, 15s));
  if (random.chance(0.5)) {
    come_back(sites);
  }
  sites.start_the_standbys();
  ASSERT_TRUE(sites.await_ready(30s));
  sites.publish(3);
  EXPECT_LT(sites.world().elapsed() - taken_over_at, 30s);
  if (!loses) {
    const auto is_whole = [&](ReplicaId id) { return sites.replica(id)->store().healthy(); };
    ASSERT_TRUE(sites.world().run_until([&] { return std::ranges::all_of(primary, is_whole); }, 30s));
    sites.lose_disk(backup);
    sites.expect_confirmed_notes();
    sites.audit(1);
    if (sites.outcome(2).has_published()) {
      sites.audit(2);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, LostSite, ::testing::Range(0, 48));

TEST_P(LostSite, IsReplacedByOneStandbyWhileTheOtherIsDown) {
  TwoSites sites(GetParam());
  strike(sites, static_cast<Fate>(GetParam() % 4));
  sites.allow_losses();
  const Answer<SiteTakeover> answer = sites.take_over(true);
  ASSERT_TRUE(std::holds_alternative<SiteTakeover>(answer) && std::get<SiteTakeover>(answer).is_done());
  sites.start_the_standbys();
  sites.machine(primary[1]).crash();
  ASSERT_TRUE(sites.world().run_until([&] { return sites.serves(primary[0]) && sites.serves(backup); }, 30s));
  sites.publish(3);
  sites.machine(primary[1]).start();
  ASSERT_TRUE(sites.await_ready(30s));
  if (std::get<SiteTakeover>(answer).losses.empty()) {
    sites.expect_confirmed_notes();
  }
}

TEST(BackupSite, ShutsNobodyOutWhileNoStandbyWaits) {
  TwoSites sites(1);
  sites.at_the_primary(&Machine::crash);
  EXPECT_THAT(std::get<node::Refusal>(sites.take_over(true, false)).message, ::testing::HasSubstr("no standby waits"));
  EXPECT_EQ(sites.replica(backup)->ledger().ousted_slot(primary[0]), 0);
}

TEST(BackupSite, TakesNothingOverFromACenterThatHasAMajority) {
  TwoSites sites(1);
  sites.machine(primary[0]).crash();
  EXPECT_THAT(std::get<node::Refusal>(sites.take_over(true)).message, ::testing::HasSubstr("nothing to take over"));
}

TEST(BackupSite, IsNotNeededForThePrimaryToServe) {
  TwoSites sites(1);
  sites.machine(backup).crash();
  sites.world().run_for(60s);
  sites.publish(2);
  EXPECT_GT(sites.counted("lease_from_a_quorum"), 0);
  EXPECT_GT(sites.served_at, sites.world().elapsed() - 1s);
}

TEST(BackupSite, KeepsItsCenterServingWhileAllOthersAreOutOfReach) {
  TwoSites sites(1);
  sites.cut_off(home);
  sites.world().run_for(60s);
  EXPECT_GT(sites.served_at, sites.world().elapsed() - 1s);
}

TEST(PrimarySite, StopsServingOnceItIsAloneOnlyIfThereIsABackupSite) {
  for (const bool has_one : {true, false}) {
    TwoSites sites(1, has_one ? std::vector{backup.index} : std::vector<std::uint32_t>());
    sites.part_the_primary_from(sites.membership().replicas());
    sites.world().run_for(20s);
    EXPECT_EQ(sites.served_at < sites.world().elapsed() - 7s, has_one);
    sites.world().heal();
    sites.world().run_for(5s);
    sites.publish(2);
  }
}

TEST(PrimarySite, HasNoLeaseLeftAfterItsMachinesHaveSlept) {
  TwoSites sites(1);
  sites.at_the_primary(&Machine::pause);
  sites.part_the_primary_from(sites.membership().replicas());
  sites.world().run_for(30s);
  for (const ReplicaId id : primary) {
    sites.machine(id).have_slept(30s);
    EXPECT_FALSE(sites.replica(id)->ledger().holds_lease());
  }
}

TEST(PrimarySite, CountsNoSiblingForAStudyWithoutALease) {
  TwoSites sites(1);
  wire::CenterEnvelope envelope;
  envelope.set_ledger_position(sites.replica(primary[1])->ledger().position());
  EXPECT_TRUE(sites.replica(primary[0])->counts(primary[1], envelope));
  sites.part_the_primary_from(sites.membership().replicas());
  sites.world().run_for(13s);
  EXPECT_FALSE(sites.replica(primary[0])->counts(primary[1], envelope));
}

TEST(CutOffCenter, ServesThroughRestartsOfEachReplica) {
  TwoSites sites(1);
  sites.cut_off(home);
  for (const ReplicaId id : {backup, primary[0], backup, primary[1]}) {
    sites.world().run_for(15s);
    sites.machine(id).crash();
    sites.world().run_for(3s);
    sites.machine(id).start();
    sites.world().run_for(30s);
    EXPECT_TRUE(sites.has_just_served()) << "after a restart of replica " << id.index;
  }
}

// Its last machine may still run, and take over.
TEST(CutOffCenter, GetsNoLeaseFromABackupReplicaOnAnotherMachine) {
  TwoSites sites(1);
  sites.cut_off(home);
  sites.replace_machine(backup);
  sites.machine(backup).start();
  sites.world().run_for(20s);
  EXPECT_FALSE(sites.replica(primary[0])->ledger().holds_lease());
}

TEST(BackupSite, GivesNoLeaseAfterItsDiskHasForgottenATakeover) {
  TwoSites sites(1);
  const auto before = sites.machine(backup).disk().image();
  sites.part_the_primary_from(sites.membership().replicas());
  sites.allow_losses();
  ASSERT_TRUE(std::get<SiteTakeover>(sites.take_over(true)).is_done());
  sites.world().run_for(14s);
  ASSERT_TRUE(sites.replica(backup)->ledger().counts(primary[0], sites.replica(backup)->ledger().position()));
  sites.lose_disk(backup, before);
  sites.world().heal();
  sites.cut_off(home);
  sites.machine(backup).start();
  for (int second = 0; second < 30; ++second) {
    sites.world().run_for(1s);
    ASSERT_FALSE(sites.replica(primary[0])->ledger().holds_lease());
  }
}

TEST(DryRun, IsRefusedAtABackupSiteThatIsCutOff) {
  TwoSites sites(1);
  EXPECT_THAT(std::get<SiteTakeover>(sites.dry_run()).losses, IsEmpty());
  std::vector<ReplicaId> others = sites.membership().replicas();
  std::erase(others, backup);
  sites.world().partition(std::array{backup}, others);
  sites.world().run_for(20s);
  EXPECT_EQ(std::get<node::Refusal>(sites.dry_run()).obstacle, node::Obstacle::unavailable);
}

TEST(DryRun, NamesATokenThatTheBackupSiteLacks) {
  TwoSites sites(1);
  sites.has_every_token = false;
  EXPECT_THAT(std::get<SiteTakeover>(sites.dry_run()).losses, Contains(HasSubstr("named token")));
}

TEST(DryRun, NamesAModelWithoutItsFileAndTheSolutionsThatNeedIt) {
  TwoSites sites(1);
  const peer::Published first = sites.outcome(1).published();
  const Digest model =
      Digest::from_bytes(std::ranges::find(first.areas(), raw(home), &peer::SealedArea::center)->model()).value();
  sites.at_the_primary(&Machine::crash);
  sites.machine(backup).disk().mislay(model);
  sites.replica(backup)->store().fetch(model, [](const auto& /*fetched*/) {});
  sites.world().run_for(5s);
  const std::vector<std::string> losses = std::get<SiteTakeover>(sites.dry_run()).losses;
  EXPECT_THAT(losses, Contains(HasSubstr("model " + model_version(model))));
  EXPECT_THAT(losses, Contains(HasSubstr("solution 1 ")));
}

TEST(DryRun, NeedsAStandbyThoughAPlaceIsVacant) {
  TwoSites sites(1);
  sites.at_the_primary(&Machine::crash);
  sites.allow_losses();
  ASSERT_TRUE(std::get<SiteTakeover>(sites.take_over(true)).is_done());
  sites.start_the_standbys();
  sites.machine(primary[1]).crash();
  ASSERT_TRUE(sites.world().run_until([&] { return sites.replica(backup)->ledger().caught_up_once(primary[0]); }, 30s));
  EXPECT_THAT(std::get<node::Refusal>(sites.dry_run(false)).message, HasSubstr("no standby waits"));
}

TEST(Standbys, ReadTheHistoryWhileTheyWaitForTheOldLeases) {
  constexpr int notes = 300;
  TwoSites sites(1);
  sites.at_the_primary(&Machine::crash);
  center::Note note;
  note.set_version(1);
  for (int each = 0; each < notes; ++each) {
    sites.replica(backup)->store().keep_note("old/" + std::to_string(each), note);
  }
  sites.allow_losses();
  ASSERT_TRUE(std::get<SiteTakeover>(sites.take_over(true)).is_done());
  sites.start_the_standbys();
  sites.world().run_for(12s);
  for (const ReplicaId id : primary) {
    EXPECT_GE(sites.replica(id)->store().notes("old/", "old0", notes).size(), notes - 1);
    EXPECT_FALSE(sites.replica(id)->store().serves());
  }
  ASSERT_TRUE(sites.await_ready(30s));
  EXPECT_EQ(sites.replica(primary[0])->store().notes("old/", "old0", notes).size(), notes);
}

TEST(RepeatedTakeover, TellsOfTheLossThatWasAccepted) {
  TwoSites sites(1);
  sites.part_the_primary_from({backup});
  sites.world().run_for(10s);
  sites.at_the_primary(&Machine::crash);
  sites.allow_losses();
  for (int run = 0; run < 2; ++run) {
    const auto takeover = std::get<SiteTakeover>(sites.take_over(true));
    EXPECT_TRUE(takeover.is_done());
    EXPECT_THAT(takeover.losses,
                Contains(::testing::AllOf(HasSubstr("token"), HasSubstr("audit"), HasSubstr("advisory"))));
  }
}

/// Has the last replica take over, while the standbys of the first `standbys` wait.
Answer<SiteTakeover> take_over_at(Federation& federation, node::ClientService& service, std::uint32_t standbys) {
  for (std::uint32_t index = 0; index < standbys; ++index) {
    std::ignore = service.hear_standby(index);
  }
  const auto answer = std::make_shared<std::optional<Answer<SiteTakeover>>>();
  service.take_over(false, [answer](Answer<SiteTakeover> given) { *answer = std::move(given); });
  EXPECT_TRUE(federation.world().run_until([&] { return answer->has_value(); }, 20s));
  return answer->value_or(node::Refusal());
}

TEST(BackupSite, NeedsMoreThanHalfOfAnEvenCenter) {
  Federation federation(1, {.centers = 3, .buses = 100, .outages = 12, .sizes = {4}, .backups = {2}});
  federation.world().run_for(5s);
  for (const std::uint32_t index : {0, 1, 3}) {
    federation.machine({home, index}).crash();
  }
  const auto service = node::ClientService::create(*federation.replica(backup));
  EXPECT_THAT(std::get<node::Refusal>(take_over_at(federation, *service, 1)).message, HasSubstr("no standby waits"));
  EXPECT_TRUE(std::get<SiteTakeover>(take_over_at(federation, *service, 2)).is_done());
}

TEST(BackupSite, WaitsForTheTakerIfItsOtherReplicaHasLagged) {
  constexpr ReplicaId taker{home, 3};
  constexpr ReplicaId lagging{home, 4};
  Federation federation(1, {.centers = 3, .replicas = 5, .buses = 100, .outages = 12, .backups = {3, 4}});
  simulation::World& world = federation.world();
  federation.publish(1);
  std::vector<ReplicaId> others = federation.membership().replicas();
  std::erase(others, lagging);
  world.partition(std::array{lagging}, others);
  center::Note note;
  note.set_version(1);
  bool is_saved = false;
  federation.replica({home, 0})->store().write_note("test", note,
                                                    [&](store::Saved saved) { is_saved = saved == store::Saved::yes; });
  ASSERT_TRUE(world.run_until([&] { return is_saved; }, 20s));
  for (const std::uint32_t index : {0, 1, 2}) {
    federation.replace_machine({home, index});
  }
  federation.allow_losses();
  const auto service = node::ClientService::create(*federation.replica(taker));
  const auto takeover = std::get<SiteTakeover>(take_over_at(federation, *service, 3));
  ASSERT_TRUE(takeover.is_done());
  EXPECT_THAT(takeover.losses, IsEmpty());

  federation.machine(taker).pause();
  world.heal();
  federation.each_replica_of(home, &Machine::start);
  world.run_for(40s);
  EXPECT_FALSE(federation.replica({home, 0})->store().serves());
  federation.machine(taker).resume();
  ASSERT_TRUE(federation.await_ready(30s));
  world.run_for(10s);
  EXPECT_THAT(federation.replica(taker)->ledger().declared(taker).excused(), IsEmpty());
  for (const ReplicaId id : federation.membership().replicas_of(home)) {
    EXPECT_EQ(federation.replica(id)->store().note("test").version(), 1);
  }
}

}  // namespace
}  // namespace tieline::round::testing
