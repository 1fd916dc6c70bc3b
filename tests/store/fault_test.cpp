// TIELINE_SEEDS sets how many seeds each test runs, and TIELINE_FIRST_SEED where it begins.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <ranges>

#include "store/workload.hpp"

namespace tieline::store {
namespace {

using simulation::SimulatedDisk;

std::uint64_t from_environment(const char* name, std::uint64_t otherwise) {
  const char* text = std::getenv(name);
  return text == nullptr ? otherwise : std::stoull(text);
}

/// Any fault at any time, but the replicas that have lost their disks and not yet caught up stay a minority.
class Faults {
 public:
  Faults(SimulatedCenter& center, bool long_silences, bool long_history)
      : center_(center),
        random_(center.world.random()),
        long_silences_(long_silences),
        long_history_(long_history),
        images_(center.size()) {}

  void strike() {
    const auto at = static_cast<std::uint32_t>(random_.below(center_.size()));
    simulation::Machine& machine = center_.machine(at);
    const Duration span = random_.between(0ms, random_.chance(0.8) ? 300ms : 4s);
    if (long_silences_ && random_.chance(0.4)) {
      strike_for_long(at);
      return;
    }
    switch (random_.below(12)) {
      case 0:
        machine.crash();
        break;
      case 1:
        machine.disk().crash_after_writes(1 + random_.below(4));
        break;
      case 2:
        machine.pause();
        center_.world.after(span, [&machine] { machine.resume(); });
        break;
      case 3:
        center_.isolate(at);
        center_.world.after(span, [this] { center_.world.heal(); });
        break;
      case 4:
      case 5:
        center_.world.cut(center_.id(at), center_.id(random_.below(center_.size())));
        center_.world.after(span, [this] { center_.world.heal(); });
        break;
      case 6:
        machine.disk().set_full(true);
        center_.world.after(span, [&machine] { machine.disk().set_full(false); });
        break;
      case 7:
        machine.jump_wall_clock(random_.between(0h, 2000h) - 1000h);
        images_[at].push_back(machine.disk().image());
        break;
      case 8:
        for (std::uint32_t index = 0; index < center_.size() && span < 100ms; ++index) {
          center_.machine(index).crash();
        }
        break;
      default:
        lose_disk(at);
    }
  }

  /// Reads of blobs fail for a while, at one replica or at all. Or files vanish, as with an archive, or where a backup
  /// was not whole.
  void strike_files() {
    const auto at = static_cast<std::uint32_t>(random_.below(center_.size()));
    if (random_.chance(0.5)) {
      const bool everywhere = random_.chance(0.3);
      for (std::uint32_t index = 0; index < center_.size(); ++index) {
        if (everywhere || index == at) {
          center_.disk(index).set_unreadable(true);
          center_.world.after(random_.between(0ms, 2s), [this, index] { center_.disk(index).set_unreadable(false); });
        }
      }
    } else if (count_as_lost(at)) {
      center_.machine(at).crash();
      for (const auto& [digest, content] : center_.disk(at).image().blobs) {
        if (random_.chance(0.1)) {
          center_.disk(at).mislay(digest);
        }
      }
      center_.machine(at).start();
    }
  }

  /// A machine is replaced by another, with the same disk or an empty one.
  void replace_machine() {
    const auto at = static_cast<std::uint32_t>(random_.below(center_.size()));
    center_.move(at);
    random_.chance(0.5) ? center_.machine(at).restart() : lose_disk(at);
  }

  /// Notes who has caught up, and starts some who are down.
  void tend() {
    std::erase_if(lost_, [this](std::uint32_t index) { return center_.healthy(index); });
    for (std::uint32_t index = 0; index < center_.size(); ++index) {
      if (random_.chance(0.1) && index != dead_) {
        center_.machine(index).start();
      }
    }
  }

  /// The newcomers count as lost disks until they have caught up.
  void grow_to(std::uint32_t replicas) {
    const std::uint32_t old_size = center_.size();
    center_.grow_to(replicas);
    images_.resize(replicas);
    for (std::uint32_t index = 0; index < replicas; ++index) {
      if (index >= old_size) {
        lost_.insert(index);
        continue;
      }
      // Each learns of the change in its own time, some long after the others.
      center_.world.after(random_.between(0ms, random_.chance(0.5) ? 200ms : 6s), [this, index] {
        center_.adopt_size(index);
        center_.machine(index).restart();
      });
    }
  }

  void end() {
    center_.world.conditions() = {};
    center_.world.heal();
    center_.ledger.cut_off.clear();
    revive();
    for (std::uint32_t index = 0; index < center_.size(); ++index) {
      center_.disk(index).crash_after_writes(0);
    }
  }

 private:
  /// One replica at a time is dead or paused until the next such fault, however long that takes. Often another comes
  /// back in that moment with the disk that it had when the last one began.
  void strike_for_long(std::uint32_t at) {
    revive();
    if (random_.chance(0.2)) {
      center_.ledger.cut_off = random_.chance(0.5) ? Indices{at} : Indices{0, 1, 2, 3, 4};
    }
    dead_ = at;
    random_.chance(0.5) ? center_.machine(at).crash() : center_.machine(at).pause();
    const auto other = static_cast<std::uint32_t>((at + 1 + random_.below(center_.size() - 1)) % center_.size());
    if (random_.chance(0.5)) {
      lose_disk(other);
    } else if (random_.chance(0.5)) {
      center_.machine(other).restart();
    }
    for (std::uint32_t index = 0; index < center_.size(); ++index) {
      images_[index].push_back(center_.disk(index).image());
    }
  }

  void revive() {
    center_.ledger.cut_off.clear();
    if (const auto dead = std::exchange(dead_, std::nullopt)) {
      center_.machine(*dead).resume();
    }
  }

  /// False if no more disks can be spared.
  bool count_as_lost(std::uint32_t at) {
    if (!lost_.contains(at) && 2 * (lost_.size() + 1) >= center_.size()) {
      return false;
    }
    lost_.insert(at);
    return true;
  }

  void lose_disk(std::uint32_t at) {
    if (!count_as_lost(at)) {
      return;
    }
    center_.machine(at).crash();
    SimulatedDisk& disk = center_.disk(at);
    const std::uint64_t kind = random_.below(3);
    if (kind == 0) {
      disk.restore({});
    } else if (kind == 1 && !images_[at].empty()) {
      disk.restore(random_.chance(0.5) ? images_[at].back() : random_.pick(images_[at]));
    } else {
      for (const auto& [digest, content] : disk.image().blobs) {
        // Damage in an old blob counts as a lost disk until the daily check, which no trial lasts for.
        if (random_.chance(0.3)) {
          long_history_ ? disk.mislay(digest) : disk.corrupt(digest);
        }
      }
    }
    center_.machine(at).start();
  }

  SimulatedCenter& center_;
  simulation::Random& random_;
  bool long_silences_;
  bool long_history_;
  std::vector<std::vector<SimulatedDisk::Image>> images_;
  std::set<std::uint32_t> lost_;
  std::optional<std::uint32_t> dead_;
};

struct Trial {
  std::uint32_t replicas = 3;
  bool long_silences = false;
  bool details_expire = false;
  std::size_t skipped_syncs = 0;
  std::optional<std::uint32_t> grows_to;
  std::uint32_t mistyped_limits = 0;  ///< At this many replicas, which would erase all but the latest solution.
  /// Read errors and lost files are drawn too, over a history that is longer than a start reads back.
  bool file_faults = false;
  bool replaced_machines = false;
};

std::vector<std::string> violations_in(const Trial& trial, std::uint64_t seed, simulation::Counters& counters) {
  spdlog::set_level(spdlog::level::off);
  SimulatedCenter center({.replicas = trial.replicas,
                          .seed = seed,
                          .retention = trial.details_expire ? Retention{.detail_bytes = 0} : Retention{}});
  for (std::uint32_t count = 0; count < trial.mistyped_limits; ++count) {
    center.set_retention((seed + count) % center.size(), {.detail_age = 0s, .solution_bytes = 0});
  }
  if (!center.start_all() || center.add_model(0, blob_of("first model", 0)) != Saved::yes) {
    return {"a center without faults does not serve"};
  }
  // The newest records are those with the highest IDs, so these put the workload's beyond what a start reads.
  for (std::uint64_t snapshot = 1000; trial.file_faults && snapshot < 1064; ++snapshot) {
    center.refuse(0, snapshot);
  }
  center.world.run_for(2s);
  simulation::Random& random = center.world.random();
  simulation::Conditions& conditions = center.world.conditions();
  conditions.loss = random.pick(std::array{0.0, 0.02, 0.2});
  conditions.duplication = random.pick(std::array{0.0, 0.1});
  conditions.late = random.pick(std::array{0.0, 0.02, 0.2});
  conditions.sync.most = random.pick(std::array{3ms, 40ms});
  const double fault_chance = random.pick(std::array{0.02, 0.06, 0.15});
  for (std::uint32_t index = 0; index < center.size(); ++index) {
    center.disk(index).skip_syncs(trial.skipped_syncs);
  }
  Workload workload(center, trial.details_expire);
  Faults faults(center, trial.long_silences, trial.file_faults);
  for (int step = 0; step < 400; ++step) {
    if (step == 100 && trial.grows_to) {
      faults.grow_to(*trial.grows_to);
    }
    faults.tend();
    workload.step();
    center.world.run_for(random.between(0ms, random.chance(0.5) ? 1ms : 120ms));
    if (trial.long_silences && random.chance(0.02)) {
      center.world.run_for(random.between(1s, random.chance(0.9) ? 5s : 2min));
    }
    if (trial.replaced_machines && random.chance(0.02)) {
      faults.replace_machine();
    }
    if (random.chance(fault_chance)) {
      trial.file_faults&& random.chance(0.4) ? faults.strike_files() : faults.strike();
      workload.check_kept(1);
    }
  }
  faults.end();
  if (!center.start_all(10s)) {
    return {"not healthy after the faults have ended"};
  }
  center.world.run_for(25s);
  workload.check_at_rest();
  for (const auto& [what, count] : center.world.counters()) {
    counters[what] += count;
  }
  return workload.violations();
}

void expect_no_violation(const Trial& trial, const std::vector<std::string>& rare_paths) {
  const std::uint64_t first = from_environment("TIELINE_FIRST_SEED", 0);
  simulation::Counters counters;
  for (std::uint64_t seed = first; seed < first + from_environment("TIELINE_SEEDS", 200); ++seed) {
    ASSERT_THAT(violations_in(trial, seed, counters), testing::IsEmpty()) << "seed " << seed;
  }
  for (const std::string& path : rare_paths) {
    EXPECT_GT(counters[path], 0) << path << " never ran";
  }
}

const std::vector<std::string>& paths_of_a_center() {
  static const std::vector<std::string> paths = {"abstained",
                                                 "voted_against",
                                                 "vote_changed",
                                                 "blob_collected",
                                                 "blob_copied_before_healthy",
                                                 "blob_damaged",
                                                 "blob_from_sibling",
                                                 "blobs_sent_again",
                                                 "catch_up_repeated",
                                                 "log_went_back",
                                                 "position_written_back",
                                                 "reply_fenced",
                                                 "request_before_caught_up",
                                                 "submission_taken_over",
                                                 "old disk",
                                                 "empty disk",
                                                 "blob torn",
                                                 "unsynced commit lost",
                                                 "crash between writes",
                                                 "write refused by a full disk"};
  return paths;
}

TEST(SeededFaults, OneReplica) {
  expect_no_violation({.replicas = 1}, {"blob torn", "unsynced commit lost", "submission_taken_over"});
}

TEST(SeededFaults, ThreeReplicas) {
  expect_no_violation({.replicas = 3}, paths_of_a_center());
}

TEST(SeededFaults, FiveReplicas) {
  expect_no_violation({.replicas = 5}, paths_of_a_center());
}

TEST(SeededFaults, ThreeReplicasWithLongSilences) {
  expect_no_violation({.replicas = 3, .long_silences = true}, {"caught_up_by_witness", "confirmed_without_excused",
                                                               "excuse_withdrawn", "old disk", "empty disk"});
}

TEST(SeededFaults, FiveReplicasWithLongSilences) {
  expect_no_violation({.replicas = 5, .long_silences = true}, {"caught_up_by_witness", "old disk", "empty disk"});
}

TEST(SeededFaults, ThreeReplicasWithReadErrorsAndLostFiles) {
  expect_no_violation({.file_faults = true}, {"blob_unreadable", "blob mislaid", "old disk", "empty disk"});
}

TEST(SeededFaults, ReplicasWhoseMachinesAreReplaced) {
  expect_no_violation({.long_silences = true, .replaced_machines = true}, {"replaced_process_fenced"});
  expect_no_violation({.replicas = 5, .replaced_machines = true}, {"replaced_process_fenced"});
}

TEST(SeededFaults, OneReplicaWithReadErrors) {
  expect_no_violation({.replicas = 1, .file_faults = true}, {"blob_unreadable"});
}

TEST(SeededFaults, ThreeReplicasWhoseDetailsExpire) {
  expect_no_violation({.details_expire = true}, {"details_expired", "old disk", "empty disk"});
}

TEST(SeededFaults, AMinorityOfReplicasWithMistypedLimits) {
  expect_no_violation({.mistyped_limits = 1}, {"expiry_not_agreed", "old disk", "empty disk"});
  expect_no_violation({.replicas = 5, .details_expire = true, .mistyped_limits = 2},
                      {"expiry_not_agreed", "details_expired"});
}

TEST(SeededFaults, AMajorityWithMistypedLimitsIsCaught) {
  simulation::Counters counters;
  EXPECT_TRUE(std::ranges::any_of(std::views::iota(0, 200), [&](std::uint64_t seed) {
    return !violations_in({.mistyped_limits = 2}, seed, counters).empty();
  }));
}

TEST(SeededFaults, ThreeReplicasBecomeFive) {
  expect_no_violation({.grows_to = 5}, {"blob_copied_before_healthy", "old disk", "empty disk"});
}

TEST(SeededFaults, ThreeReplicasBecomeFiveWithLongSilences) {
  expect_no_violation({.long_silences = true, .grows_to = 5}, {"blob_copied_before_healthy", "caught_up_by_witness"});
}

TEST(SeededFaults, ASkippedSyncIsCaught) {
  simulation::Counters counters;
  EXPECT_TRUE(std::ranges::any_of(std::views::iota(0, 200), [&](std::uint64_t seed) {
    return !violations_in({.skipped_syncs = 3}, seed, counters).empty();
  }));
}

}  // namespace
}  // namespace tieline::store
