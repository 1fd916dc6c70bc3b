#include "ledger/storm.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <functional>

namespace tieline::ledger {
namespace {

std::uint64_t from_environment(const char* name, std::uint64_t otherwise) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : otherwise;
}

simulation::Counters run_seeds(std::uint64_t seeds, const std::function<StormResult(std::uint64_t)>& storm) {
  const std::uint64_t first = from_environment("TIELINE_FIRST_SEED", 0);
  simulation::Counters totals;
  for (std::uint64_t seed = first; seed < first + seeds; ++seed) {
    const StormResult result = storm(seed);
    EXPECT_EQ(result.violation, "") << "replay with TIELINE_FIRST_SEED=" << seed << " TIELINE_SEEDS=1";
    for (const auto& [what, count] : result.counters) {
      totals[what] += count;
    }
  }
  for (const auto& [what, count] : totals) {
    fmt::print("{:>12} {}\n", count, what);
  }
  return totals;
}

simulation::Counters run_seeds(std::uint64_t seeds, Members members, Programs programs = Programs::same) {
  return run_seeds(seeds, [=](std::uint64_t seed) { return run_storm(seed, Planted::nothing, members, programs); });
}

TEST(Storm, KeepsEveryPromise) {
  const std::uint64_t seeds = from_environment("TIELINE_SEEDS", 3000);
  simulation::Counters totals = run_seeds(seeds, Members::fixed);
  EXPECT_EQ(totals["ledger_message_refused"], 0);
  if (seeds < 1000) {
    return;
  }
  for (const char* path : {"ledger_ballot_outranked",
                           "ledger_cold_ballot",
                           "ledger_fetch_timed_out",
                           "ledger_vote_from_new_boot",
                           "ledger_record_recovered",
                           "ledger_record_recovered_cold",
                           "ledger_learnt_from_votes",
                           "ledger_refusals_shared_a_ballot",
                           "ledger_request_overtook_entry",
                           "ledger_request_repeated",
                           "ledger_slot_stalled",
                           "ledger_vote_withheld",
                           "crash between writes",
                           "empty disk",
                           "old disk",
                           "old disk beside a silence past the grace",
                           "lost machine replaced",
                           "message cut off",
                           "message doubled",
                           "message late",
                           "message lost",
                           "recovery after the grace",
                           "unsynced commit kept",
                           "unsynced commit lost",
                           "write refused by a full disk"}) {
    EXPECT_GT(totals[path], 0) << path << " never ran";
  }
}

TEST(Storm, SurvivesChangesOfMembers) {
  const std::uint64_t seeds = from_environment("TIELINE_SEEDS", 1500);
  simulation::Counters totals = run_seeds(seeds, Members::changing);
  for (const char* path : {"charter replaced", "rival charter replaced", "replica left", "seat inherited", "old disk",
                           "empty disk", "replica gone for good", "ledger_record_recovered_cold"}) {
    EXPECT_TRUE(seeds < 1000 || totals[path] > 0) << path << " never ran";
  }
}

TEST(Storm, SurvivesUpgradesAndRollbacks) {
  const std::uint64_t seeds = from_environment("TIELINE_SEEDS", 500);
  for (const Members members : {Members::fixed, Members::changing}) {
    simulation::Counters totals = run_seeds(seeds, members, Programs::mixed);
    for (const char* path : {"protocol activated", "protocol activated at a start", "program too old", "handed over",
                             "handed back", "handed back on a hint", "disk refused for its protocol"}) {
      EXPECT_TRUE(seeds < 500 || totals[path] > 0) << path << " never ran";
    }
  }
}

TEST(Storm, KeepsEveryPromiseInACrowd) {
  const std::uint64_t seeds = from_environment("TIELINE_CROWD_SEEDS", 40);
  simulation::Counters totals = run_seeds(seeds, run_crowded_storm);
  EXPECT_EQ(totals["ledger_message_refused"], 0);
  for (const char* path :
       {"ledger_proposal_sent_down_a_tree", "ledger_votes_gathered", "ledger_decision_before_its_record",
        "ledger_wish_handed_over", "ledger_models_shared_a_ballot", "ledger_record_recovered",
        "ledger_record_recovered_cold"}) {
    EXPECT_TRUE(seeds < 40 || totals[path] > 0) << path << " never ran";
  }
}

TEST(Storm, ReplaysFromItsSeed) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    const StormResult first = run_storm(seed);
    const StormResult second = run_storm(seed);
    EXPECT_EQ(first.chain, second.chain);
    EXPECT_EQ(first.counters, second.counters);
  }
}

/// A lone replica does not count: it shows any of these bugs at its first restart.
bool breaks_safety(const StormResult& result) {
  return result.replicas >= 3 && (result.violation.find("caught up") != std::string::npos ||
                                  result.violation.find("decided twice") != std::string::npos);
}

TEST(Storm, CatchesPlantedBugs) {
  constexpr std::uint64_t seeds = 3000;
  spdlog::set_level(spdlog::level::off);
  for (const Planted planted :
       {Planted::skipped_sync, Planted::reused_boot_id, Planted::majority_of_old_disks, Planted::old_quorums}) {
    const Members members = planted == Planted::old_quorums ? Members::changing : Members::fixed;
    std::uint64_t seed = 0;
    while (seed < seeds && !breaks_safety(run_storm(seed, planted, members))) {
      ++seed;
    }
    EXPECT_LT(seed, seeds) << "planted bug " << raw(planted) << " went unnoticed";
  }
  spdlog::set_level(spdlog::level::info);
}

}  // namespace
}  // namespace tieline::ledger
