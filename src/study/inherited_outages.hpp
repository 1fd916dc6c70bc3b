#pragma once

// The loss of a tie matters most to its two owners, and is on the list of only one. While that one is absent, the other
// studies it from its own end. The latest solution shows which of its ties each of the absent center's outages took,
// whatever their verdicts.

#include <memory>
#include <mutex>
#include <set>

#include "study/last_solution.hpp"

namespace tieline::study {

using InheritedOutages = google::protobuf::RepeatedPtrField<center::InheritedOutage>;

/// The key under which `heir` studies the ties of another center's outage, and back again.
constexpr std::uint64_t inherited_key(std::uint64_t key, CenterId heir) {
  constexpr std::uint64_t odd = 0x9e37'79b9'7f4a'7c15;
  return key ^ (odd * raw(heir));
}

/// Without those that `own` lists itself.
InheritedOutages outages_to_inherit(const LastSolution& last, const std::set<CenterId>& absent, CenterId heir,
                                    const grid::Model& own);

/// Ordering a model takes longer than a study does, so the last one is kept. For any thread.
class ExtendedModel {
 public:
  using Solver = std::shared_ptr<const solver::AreaSolver>;

  /// The same with those outages after its own.
  Solver with(const Solver& plain, const InheritedOutages& outages);

 private:
  std::mutex mutex_;
  std::weak_ptr<const solver::AreaSolver> plain_;
  std::string outages_;
  Solver extended_;
};

}  // namespace tieline::study
