#include "node/service/interchange.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

namespace tieline::node {
namespace {

/// Schedules ramp, so from one cycle to the next only a trip or a wrong reading moves an interchange this far.
constexpr double least_jump_mw = 100;
constexpr double least_share_of_flows = 0.5;

struct Interchange {
  double export_mw = 0;
  double flows_mw = 0;  ///< In either direction.
};

std::map<CenterId, Interchange> interchanges_in(const TieFlows& ties) {
  std::map<CenterId, Interchange> all;
  for (const peer::TieFlow& tie : ties) {
    for (const auto& [center, mw] : {std::pair(tie.from_center(), tie.p_from_mw()), {tie.to_center(), tie.p_to_mw()}}) {
      all[CenterId{center}].export_mw += mw;
      all[CenterId{center}].flows_mw += std::abs(mw);
    }
  }
  return all;
}

}  // namespace

std::vector<Jump> jumps_in_interchange(const TieFlows& before, const TieFlows& now, CenterId self) {
  std::set<CenterId> near;
  for (const peer::TieFlow& tie : now) {
    if (tie.from_center() == raw(self) || tie.to_center() == raw(self)) {
      near.insert({CenterId{tie.from_center()}, CenterId{tie.to_center()}});
    }
  }
  const std::map<CenterId, Interchange> earlier = interchanges_in(before);
  std::vector<Jump> jumps;
  for (const auto& [center, is] : interchanges_in(now)) {
    if (const auto was = earlier.find(center);
        near.contains(center) && was != earlier.end() &&
        std::abs(is.export_mw - was->second.export_mw) >
            std::max(least_jump_mw, least_share_of_flows * was->second.flows_mw)) {
      jumps.push_back({center, was->second.export_mw, is.export_mw});
    }
  }
  return jumps;
}

}  // namespace tieline::node
