#include "ledger/storm.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "ledger/cluster.hpp"
#include "ledger/quorum.hpp"

namespace tieline::ledger {
namespace {

using namespace std::chrono_literals;
using simulation::Machine;
using simulation::Random;

std::vector<std::uint32_t> draw_shape(std::uint64_t seed) {
  // Small shapes come often: they are cheap, and their quorums overlap least.
  static const std::vector<std::vector<std::uint32_t>> shapes{
      {1}, {3}, {3}, {3}, {3}, {5}, {5}, {1, 1}, {1, 1, 1}, {3, 3}, {3, 1, 1}, {3, 3, 3}, {1, 3, 5}, {3, 1, 3, 1}};
  return shapes[seed % shapes.size()];
}

class Storm {
 public:
  Storm(std::uint64_t seed, const std::vector<std::uint32_t>& shape, Planted planted, Members members,
        Programs programs)
      : cluster_(seed, shape),
        world_(cluster_.world()),
        random_(world_.random()),
        planted_(planted),
        members_(members),
        programs_(programs) {}

  StormResult run() {
    for (const Center& center : cluster_.membership().centers) {
      sizes_.emplace(center.id, center.replicas);
    }
    draw_conditions();
    plant();
    cluster_.network().tap(
        [this](ReplicaId from, ReplicaId, const auto& sent) { cluster_.check_proposer(from, sent); });
    cluster_.start_all();
    for (std::size_t step = 0; step < steps && cluster_.violation().empty(); ++step) {
      act();
      // Bursts put faults inside a round of Paxos, and lulls let replicas rejoin.
      const Duration round = 4 * world_.conditions().between_centers.most + world_.conditions().sync.most;
      const Duration lull = random_.between({}, random_.chance(0.15) ? 150ms + 3 * round : round / 2);
      world_.run_for(lull);
      if (silences_ > 0 && random_.chance(0.03)) {
        --silences_;
        world_.count("silence past the grace");
        world_.run_for(random_.between(Cluster::grace, 2 * Cluster::grace));
      }
    }
    if (cluster_.violation().empty()) {
      if (programs_ == Programs::mixed) {
        install_programs_that_fit();
      }
      heal();
      check_recovery();
    }
    const auto& history = cluster_.history();
    return {cluster_.violation(), cluster_.everyone().size(), world_.counters(),
            history.empty() ? Digest{} : history.back().chain};
  }

 private:
  using Action = void (Storm::*)(ReplicaId);
  struct Wish {
    ReplicaId proposer;
    std::uint64_t life = 0;
    peer::Record record;
  };

  static constexpr std::size_t steps = 150;

  [[nodiscard]] int crowd() const { return crowd_of(cluster_.everyone().size()); }

  void draw_conditions() {
    simulation::Conditions& conditions = world_.conditions();
    conditions.loss = random_.pick(std::array{0.0, 0.02, 0.1, 0.3});
    conditions.duplication = random_.pick(std::array{0.0, 0.1});
    conditions.late = random_.pick(std::array{0.0, 0.05, 0.2});
    conditions.lateness = {1ms, random_.pick(std::array{50ms, 1500ms})};
    conditions.sync.most = random_.pick(std::array{1ms, 20ms});
    if (random_.chance(0.15)) {
      conditions.between_centers = {5ms, 30ms};
    }
    silences_ = random_.below(3);
    // Each seed has its own mix, since a fault that is always on hides the bugs that need its absence.
    actions_.assign(8, &Storm::propose);
    actions_.insert(actions_.end(), 4, &Storm::revive);
    actions_.insert(actions_.end(), 2, &Storm::reconnect);
    for (const Action fault :
         {&Storm::crash, &Storm::restart, &Storm::crash_between_writes, &Storm::cut_power, &Storm::pause,
          &Storm::cut_one_way, &Storm::isolate, &Storm::split, &Storm::old_disk, &Storm::old_disk, &Storm::empty_disk,
          &Storm::fill_disk, &Storm::jump_clock, &Storm::lose_for_good, &Storm::old_disks_beside_silence}) {
      actions_.insert(actions_.end(), random_.below(3), fault);
    }
    if (members_ == Members::changing) {
      actions_.insert(actions_.end(), 8, &Storm::approve);
      actions_.insert(actions_.end(), 1 + random_.below(2), &Storm::amend);
    }
    if (programs_ == Programs::mixed) {
      actions_.insert(actions_.end(), 6, &Storm::upgrade);
      actions_.insert(actions_.end(), {&Storm::roll_back, &Storm::upgrade_all});
    }
  }

  void plant() {
    if (planted_ == Planted::old_quorums) {
      cluster_.keep_old_quorums({0, 1});
    }
    if (planted_ == Planted::reused_boot_id) {
      cluster_.reuse_boot_ids();
    }
    for (const ReplicaId id : cluster_.everyone()) {
      cluster_.machine(id).disk().skip_syncs(planted_ == Planted::skipped_sync ? 2 : 0);
    }
  }

  void act() {
    const ReplicaId id = random_.pick(cluster_.everyone());
    if (random_.chance(0.2)) {
      backups_[id].push_back(cluster_.machine(id).disk().image());
    }
    if (!gone_.contains(id)) {
      (this->*random_.pick(actions_))(id);
    }
  }

  void propose(ReplicaId id) {
    Machine& machine = cluster_.machine(id);
    if (!machine.up() || machine.paused()) {
      return;
    }
    if (random_.chance(0.2)) {
      random_.chance(0.8) ? cluster_.ledger(id).prepare() : cluster_.ledger(id).catch_up();
      return;
    }
    newest_snapshot_ += random_.below(2);
    const std::uint64_t snapshot = newest_snapshot_ - random_.below(3);
    // Long enough for a crowd to send it down a tree.
    const std::string padding(crowd() > 1 ? 20'000 : 0, ' ');
    const std::array records{published(snapshot, std::to_string(wishes_.size()) + padding), incomplete(snapshot),
                             published(snapshot), model_registered(1, std::to_string(random_.below(4)))};
    wishes_.push_back({id, machine.life(), random_.pick(records)});
    cluster_.ledger(id).propose(wishes_.back().record);
  }

  void amend(ReplicaId /*any*/) {
    const std::uint64_t revision = cluster_.membership().revision + 1;
    std::erase_if(motions_, [&](const peer::Amendment& motion) { return motion.revision() != revision; });
    if (motions_.size() == 2) {
      return;
    }
    std::vector<Center> centers = cluster_.membership().centers;
    const auto chosen = centers.begin() + random_.below(centers.size());
    const bool whole = std::ranges::count(gone_, chosen->id, &ReplicaId::center) == 0;
    if (const std::uint64_t change = random_.below(5); change < 2 && chosen->replicas < 5 && whole) {
      chosen->replicas += chosen->replicas == 3 ? 2 : 1;
      sizes_.emplace(chosen->id, chosen->replicas);
    } else if (change == 2 && centers.size() < 4) {
      centers.push_back({CenterId{++newest_center_}, "newcomer", random_.pick(std::array{1U, 3U})});
      sizes_.emplace(centers.back().id, centers.back().replicas);
    } else if (change == 3 && centers.size() > 1) {
      centers.erase(chosen);
    }
    motions_.push_back(cluster_.draft(std::move(centers)));
  }

  void approve(ReplicaId id) {
    if (Machine& machine = cluster_.machine(id); machine.up() && !machine.paused() && !motions_.empty()) {
      cluster_.ledger(id).propose(approval(id.center, random_.pick(motions_)));
    }
  }

  /// An operator may install a release too early, or without the program of the one before.
  void upgrade(ReplicaId id) {
    const Protocol next = std::max(cluster_.protocol(), first_protocol) + (random_.chance(0.03) ? 2 : 1);
    install(id, {next, random_.chance(0.95)});
  }

  /// A few replicas at random seldom come to have one release all at once.
  void upgrade_all(ReplicaId /*any*/) {
    const Release next{std::max(cluster_.protocol(), first_protocol) + 1};
    std::ranges::for_each(cluster_.everyone(), [&](ReplicaId id) { install(id, next); });
  }

  void roll_back(ReplicaId id) {
    const Protocol last = cluster_.release(id).speaks - 1;
    install(id, last > first_protocol ? Release{last} : todays_release);
  }

  void install(ReplicaId id, Release release) {
    if (std::exchange(cluster_.release(id), release) != release && !gone_.contains(id)) {
      restart(id);
    }
  }

  /// Nothing but a vote that has been cast can activate a version beyond these.
  void install_programs_that_fit() {
    const Release last{std::max(cluster_.protocol(), first_protocol) + 1};
    for (const ReplicaId id : cluster_.everyone()) {
      cluster_.release(id) = last;
      if (!gone_.contains(id)) {
        restart(id);
      }
    }
  }

  void revive(ReplicaId /*any*/) {
    for (const ReplicaId id : cluster_.everyone()) {
      if (random_.chance(0.5)) {
        repair(id);
      }
    }
  }

  void repair(ReplicaId id) {
    if (!gone_.contains(id)) {
      cluster_.machine(id).disk().set_full(false);
      cluster_.machine(id).start();
      cluster_.machine(id).resume();
    }
  }

  void reconnect(ReplicaId /*any*/) { world_.heal(); }
  void crash(ReplicaId id) { cluster_.machine(id).crash(); }
  void restart(ReplicaId id) { cluster_.machine(id).restart(); }
  void crash_between_writes(ReplicaId id) { cluster_.machine(id).disk().crash_after_writes(1 + random_.below(3)); }
  void pause(ReplicaId id) { cluster_.machine(id).pause(); }
  void cut_one_way(ReplicaId id) { world_.cut(id, random_.pick(cluster_.everyone())); }
  void isolate(ReplicaId id) { world_.partition(std::span(&id, 1), cluster_.everyone()); }
  void fill_disk(ReplicaId id) { cluster_.machine(id).disk().set_full(true); }
  void jump_clock(ReplicaId id) { cluster_.machine(id).jump_wall_clock(random_.between(-48h, 48h)); }
  void empty_disk(ReplicaId id) { swap_disk(id, {}); }

  void cut_power(ReplicaId /*any*/) {
    cluster_.crash_all();
    std::ranges::for_each(cluster_.everyone(), [this](ReplicaId id) { repair(id); });
  }

  void split(ReplicaId /*any*/) {
    std::array<std::vector<ReplicaId>, 2> sides;
    for (const ReplicaId id : cluster_.everyone()) {
      sides.at(random_.below(2)).push_back(id);
    }
    world_.partition(sides[0], sides[1]);
  }

  void old_disk(ReplicaId id) {
    if (const auto& backups = backups_[id]; !backups.empty()) {
      swap_disk(id, random_.chance(0.7) ? backups.back() : random_.pick(backups));
    }
  }

  /// In every center at once, or in one: a replica falls silent, another comes back with an old disk, and the rest
  /// start.
  void old_disks_beside_silence(ReplicaId any) {
    const bool everywhere = random_.chance(0.5);
    for (const Center& center : cluster_.membership().centers) {
      std::vector<ReplicaId> replicas = cluster_.membership().replicas_of(center.id);
      std::erase_if(replicas, [this](ReplicaId id) { return gone_.contains(id); });
      if (replicas.size() < 2 || (!everywhere && center.id != any.center)) {
        continue;
      }
      std::ranges::rotate(replicas, replicas.begin() + random_.below(replicas.size()));
      std::ranges::for_each(replicas, [this](ReplicaId id) { repair(id); });
      random_.chance(0.5) ? pause(replicas[0]) : crash(replicas[0]);
      old_disk(replicas[1]);
    }
    if (silences_ > 0) {
      --silences_;
      world_.count("old disk beside a silence past the grace");
      world_.run_for(Cluster::grace + 3s);
    }
  }

  void swap_disk(ReplicaId id, const simulation::SimulatedDisk::Image& image) {
    if (planted_ == Planted::majority_of_old_disks || center_can_spare(id)) {
      cluster_.swap_disk(id, image);
      if (members_ == Members::changing && random_.chance(0.3)) {
        restore_charter_file(id);
      }
      cluster_.machine(id).start();
    }
  }

  void restore_charter_file(ReplicaId id) {
    if (const Membership& old = random_.pick(cluster_.adopted()); std::ranges::count(old.replicas(), id) > 0) {
      cluster_.charter_file(id) = old;
    }
  }

  void lose_for_good(ReplicaId id) {
    if (random_.chance(0.1) && center_can_spare(id)) {
      world_.count("replica gone for good");
      cluster_.machine(id).crash();
      gone_.insert(id);
    }
  }

  bool center_can_spare(ReplicaId lost) {
    return std::ranges::all_of(sizes_, [&](const auto& size) {
      const auto sound = std::ranges::count_if(cluster_.everyone(), [&](ReplicaId id) {
        return id.center == lost.center && id.index < size.second && id != lost && !cluster_.has_amnesia(id) &&
               !gone_.contains(id);
      });
      return size.first != lost.center || 2 * sound > size.second;
    });
  }

  void heal() {
    world_.heal();
    world_.conditions().loss = 0;
    world_.conditions().late = 0;
    for (const ReplicaId id : cluster_.everyone()) {
      cluster_.machine(id).disk().crash_after_writes(0);
      repair(id);
    }
  }

  /// A record is granted once it is decided or excluded. Only a crash of its proposer releases the ledger from it.
  bool is_granted(const Wish& wish) {
    if (cluster_.machine(wish.proposer).life() != wish.life || !cluster_.is_member(wish.proposer)) {
      return true;
    }
    const Ledger& ledger = cluster_.ledger(wish.proposer);
    if (wish.record.has_model_registered()) {
      return std::ranges::any_of(cluster_.history(), [&](const Entry& entry) {
        return entry.record.model_registered().model() == wish.record.model_registered().model();
      });
    }
    if (wish.record.has_incomplete()) {
      return ledger.outcome(SnapshotId{wish.record.incomplete().snapshot()}).has_value();
    }
    const std::uint64_t snapshot = wish.record.published().snapshot();
    const std::optional<Entry> latest = ledger.latest_published();
    return ledger.outcome(SnapshotId{snapshot}) || (latest && latest->record.published().snapshot() > snapshot);
  }

  /// An amendment that only a crashed run has learnt must be decided again, under the charter before it.
  const Membership& newest_known_charter() {
    std::uint64_t revision = 0;
    for (const ReplicaId id : cluster_.everyone()) {
      if (!gone_.contains(id)) {
        revision = std::max(revision, cluster_.ledger(id).amendment().value_or(peer::Amendment()).revision());
      }
    }
    return cluster_.adopted().at(revision);
  }

  /// With machines gone from over half the centers, a cold start can show nothing, and waits for their replacements.
  void replace_lost_machines_if_needed() {
    const auto whole = [this](const Center& center) {
      return std::ranges::count(gone_, center.id, &ReplicaId::center) == 0;
    };
    const auto enough = [&](const Membership& charter) {
      return 2 * std::ranges::count_if(charter.centers, whole) >= std::ssize(charter.centers);
    };
    if (gone_.empty()) {
      return;
    }
    const bool prompt = cluster_.settle(Cluster::grace / 2);
    // One cold start may let an amendment through, or an activation that seats boots which have ended. That needs
    // another.
    const auto turns = [this] { return cluster_.adopted().size() + cluster_.protocol(); };
    for (std::size_t seen = 0; std::exchange(seen, turns()) != turns();) {
      world_.run_for(Cluster::grace + 10s);
    }
    bool waiting = false;
    const Membership& charter = newest_known_charter();
    for (const ReplicaId id : charter.replicas()) {
      if (!gone_.contains(id) && !cluster_.ledger(id).enrolled()) {
        waiting = true;
        const std::vector<ReplicaId> absent = cluster_.ledger(id).absent();
        if (enough(charter) || absent.empty() ||
            !std::ranges::all_of(absent, [this](ReplicaId other) { return gone_.contains(other); })) {
          cluster_.fail("a replica waits without need, or names the wrong ones");
        }
      }
    }
    if (!prompt && !waiting) {
      world_.count("recovery after the grace");
    }
    if (waiting) {
      world_.count("lost machine replaced");
      for (const ReplicaId id : std::exchange(gone_, {})) {
        cluster_.swap_disk(id);
        cluster_.machine(id).disk().set_full(false);
        cluster_.machine(id).start();
      }
    }
  }

  void check_recovery() {
    const Duration limit = 10s + (gone_.empty() ? 0s : Cluster::grace);
    replace_lost_machines_if_needed();
    if (members_ == Members::changing) {
      // Approvals that are under way may yet restart everyone.
      world_.run_for(limit);
    }
    const auto recovered = [this] {
      while (!wishes_.empty() && is_granted(wishes_.back())) {
        wishes_.pop_back();
      }
      return wishes_.empty() && cluster_.settled();
    };
    if (!world_.run_until(recovered, limit)) {
      cluster_.fail(fmt::format("no recovery after healing, with {} proposals open", wishes_.size()));
      return;
    }
    std::vector<ReplicaId> living = cluster_.membership().replicas();
    std::erase_if(living, [this](ReplicaId id) { return gone_.contains(id); });
    if (!cluster_.publish(random_.pick(living), newest_snapshot_ + 1, limit) || !cluster_.settle(limit)) {
      cluster_.fail("a healed federation does not publish");
    }
    std::ranges::for_each(living, [this](ReplicaId id) { cluster_.audit(id); });
  }

  Cluster cluster_;
  simulation::World& world_;
  Random& random_;
  Planted planted_;
  Members members_;
  Programs programs_;
  std::vector<peer::Amendment> motions_;
  std::set<std::pair<CenterId, std::uint32_t>> sizes_;  ///< Each that a center has had, or may get.
  std::uint32_t newest_center_ = 10;
  std::vector<Action> actions_;
  std::map<ReplicaId, std::vector<simulation::SimulatedDisk::Image>> backups_;
  std::set<ReplicaId> gone_;
  std::vector<Wish> wishes_;
  std::uint64_t newest_snapshot_ = 3;
  std::uint64_t silences_ = 0;  ///< How many more may outlast the grace.
};

}  // namespace

StormResult run_storm(std::uint64_t seed, Planted planted, Members members, Programs programs) {
  return Storm(seed, draw_shape(seed), planted, members, programs).run();
}

StormResult run_crowded_storm(std::uint64_t seed) {
  std::vector<std::uint32_t> shape(18, 3);
  shape.insert(shape.end(), {5, 1, 5, 1});
  return Storm(seed, shape, Planted::nothing, Members::fixed, Programs::same).run();
}

}  // namespace tieline::ledger
