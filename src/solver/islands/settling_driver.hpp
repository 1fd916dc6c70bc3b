#pragma once

// The owner's side of the rounds in which outages settle. It wraps any driver of outages.

#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "solver/islands/area_controls.hpp"

namespace tieline::solver {

class Remnant;
/// By island.
using Remnants = std::map<std::uint32_t, std::shared_ptr<const Remnant>>;

/// Where an outage has taken out a DC line's end, in any round so far. A scheme may bring the line back, but the
/// devices that have moved there stay as they are.
struct DcReach {
  std::set<std::uint32_t> islands;
  std::set<CenterId> untied_at;  ///< Other centers, for their islands with no tie.

  [[nodiscard]] bool empty() const { return islands.empty() && untied_at.empty(); }
};

/// One of the owner's outages, to be solved again after some devices have moved.
struct OutageRound {
  int outage = 0;
  OutageKey key{};  ///< Of this round alone.
  int number = 0;
  PerCenter<peer::Stepping> stepped;  ///< Every area in which one has moved so far, with the last that it said.
  /// The outage's rounds share them, and each that takes the general path brings them up to date.
  std::shared_ptr<Remnants> remnants = std::make_shared<Remnants>();
  std::shared_ptr<DcReach> dc_reach = std::make_shared<DcReach>();  ///< Likewise.
};

struct SettlingOwner {
  std::shared_ptr<const AreaSolver> solver;
  std::shared_ptr<const AreaControls> controls;  ///< Null if the owner has no devices.
  SharedCancellation cancellation;
  using Conduct = std::function<std::shared_ptr<SolveDriver>(const std::vector<OutageRound>&)>;
  /// Gives what conducts the rounds of one driver's outages, so that each can start from the one before.
  std::function<Conduct()> prepare;
};

/// Each outage that `instant` or its hard tasks solve, and that moves a device, gets a second result: the settled one.
std::shared_ptr<SolveDriver> with_settling(std::shared_ptr<SolveDriver> instant, SettlingOwner owner);

}  // namespace tieline::solver
