#pragma once

// What an advisory study takes from the latest solution.

#include <functional>
#include <memory>
#include <set>

#include "proto/results.pb.h"
#include "solver/islands/recollection.hpp"
#include "study/context.hpp"
#include "study/inputs.hpp"

namespace tieline::study {

/// How nearly the present centers are known to stand as they did.
enum class Likeness : std::uint8_t {
  none,
  same_flows,  ///< This center does. Another has new readings that do not show on the ties, as after a redispatch.
  same_inputs,
};

struct LastSolution {
  peer::Assessment assessment;
  peer::Published record;
  bool shares_slack = false;  ///< An amendment may have changed the rule since.
  peer::BaseResult base;
  center::AreaResults area;                                           ///< Only its islands.
  std::shared_ptr<const std::string> states = share(std::string());   ///< After its outages, unless they have expired.
  std::shared_ptr<const Inputs> inputs;                               ///< This center's, if they could be read.
  std::map<solver::OutageKey, solver::Recollection::Outage> outages;  ///< Of this center.
  std::map<solver::OutageKey, double> margins;  ///< Of its outages that collapsed, in either stage.
  std::set<solver::OutageKey> plainly_solved;   ///< Its outages that split nothing and fired no scheme here.

  /// For a study with that base case, allowing for the change of this center's load since. Another present
  /// center's change cannot be allowed for, so no split is recalled then. A collapse is recalled only if
  /// the readings have changed too little to cure it.
  [[nodiscard]] std::map<solver::OutageKey, solver::Recollection::Outage> outages_for(const Inputs& now,
                                                                                      const peer::BaseResult& base,
                                                                                      bool others_changed) const;
  /// This center's response to `same_slack_unit` of peer::StudyRequest.
  [[nodiscard]] bool keeps_slack_unit(const Inputs& now, const peer::Island& island) const;
  [[nodiscard]] bool have_others_changed(const Inputs& inputs_now, const peer::StudyInputs& all) const;
  /// Of the others' readings, only their digests and the ties tell.
  [[nodiscard]] Likeness likeness_to(const Inputs& own, const peer::StudyInputs& all,
                                     const peer::Assessment& estimate) const;
};

/// It is empty if there is none, or if it is gone for good. `lost` is called if it is only out of reach.
void load_solution(const Context& context, const Scope& scope, const peer::Published& record,
                   const std::function<void(std::shared_ptr<const LastSolution>)>& done, const Task& lost);
inline void load_last_solution(const Context& context, const Scope& scope,
                               const std::function<void(std::shared_ptr<const LastSolution>)>& done, const Task& lost) {
  load_solution(context, scope, context.last_published(), done, lost);
}

/// Leaves the stages with those keys undetermined, and without findings but for the violations of the `indicative`.
/// Gives the number of their outages.
std::uint32_t withhold_stages(const std::set<std::uint64_t>& stages, peer::Assessment& assessment,
                              center::AreaResults& results, const std::set<std::uint64_t>& indicative = {});

/// A stand-in lacks most of its center's limits. So an outage that had no solution in `last` becomes undetermined, if
/// the `estimate` has one. So does any other new verdict while nothing has changed, since the stand-in may be its
/// only cause. The `doubtful` stages keep their verdict only if `last` has solved the very same. They keep their
/// violations in any case: if the absent center gives less than was assumed, things are no better. The `astray` ones
/// keep only those, since `last` has shown that the stand-in does not answer them as its center does.
void withhold_estimates(const peer::Assessment& last, Likeness likeness, const std::set<std::uint64_t>& doubtful,
                        const std::set<std::uint64_t>& astray, peer::Assessment& estimate,
                        center::AreaResults& results);

}  // namespace tieline::study
