#pragma once

// Reads the slack out of one center's states.

#include <map>
#include <string>
#include <vector>

#include "proto/results.pb.h"

namespace tieline::study {

using IslandSlacks = std::map<std::uint32_t, double>;

/// Of the islands that this center shares with others.
IslandSlacks shared_base_slacks(const center::AreaResults& results);

/// One stage of an outage, in one island.
struct OutageSlack {
  std::uint64_t key = 0;
  std::uint32_t island = 0;
  double slack = 0;
  bool is_solved = false;
};

/// In the islands that this center shares with others.
std::vector<OutageSlack> outage_slacks(const center::AreaResults& results, const std::string& states,
                                       const peer::Assessment& assessment);
/// Of some of the assessment's outages, in the islands of `base`.
std::vector<OutageSlack> outage_slacks(const IslandSlacks& base, const std::string& states,
                                       const peer::Assessment& assessment,
                                       const std::vector<const peer::OutageResult*>& outages);
/// Of all the states in an answer's detail, in the islands of `base`. A detail does not say which are solved.
std::vector<OutageSlack> outage_slacks(const IslandSlacks& base, const center::Detail& detail);

}  // namespace tieline::study
