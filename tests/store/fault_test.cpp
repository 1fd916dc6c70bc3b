// TIELINE_SEEDS sets how many seeds each test runs, and TIELINE_FIRST_SEED where it begins.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "store/faults.hpp"
#include "store/workload.hpp"

namespace tieline::store {
namespace {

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
