#pragma once

#include <cstdint>
#include <string>

#include "simulation/world.hpp"

namespace tieline::ledger {

/// A defect put in on purpose, to show that the storm's checks can fail.
enum class Planted { nothing, skipped_sync, reused_boot_id, majority_of_old_disks, old_quorums };

enum class Members { fixed, changing };

/// Mixed ones are upgraded and rolled back at any moment, through several releases.
enum class Programs { same, mixed };

struct StormResult {
  std::string violation;  ///< Empty if every promise held.
  std::size_t replicas = 0;
  simulation::Counters counters;
  Digest chain;  ///< At the end of the history.
};

/// Runs a seeded federation under seeded proposals and faults, heals it, and checks that it recovers.
///
/// The faults keep to P6's assumption alone: in each center, the replicas that have lost their disks and not caught up
/// are a minority, at every size that the center has had. Any replica may be silent for longer than the grace.
StormResult run_storm(std::uint64_t seed, Planted planted = Planted::nothing, Members members = Members::fixed,
                      Programs programs = Programs::same);
/// The same among just enough replicas for a crowd, whose messages take other ways.
StormResult run_crowded_storm(std::uint64_t seed);

}  // namespace tieline::ledger
