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

/// The settled stage, or the instant one where no device moves.
inline const peer::OutageResult& last_stage(const peer::OutageResult& outage) {
  return outage.has_settled() ? outage.settled() : outage;
}
const peer::OutageResult& last_stage(const peer::OutageResult&&) = delete;

struct LastSolution {
  peer::Assessment assessment;
  peer::Published record;
  bool shares_slack = false;  ///< An amendment may have changed the rule since.
  peer::BaseResult base;
  center::AreaResults area;                                           ///< Only its islands and findings.
  std::shared_ptr<const std::string> states = share(std::string());   ///< After its outages, unless they have expired.
  std::shared_ptr<const Inputs> inputs;                               ///< This center's, if they could be read.
  std::map<solver::OutageKey, solver::Recollection::Outage> outages;  ///< Of this center.
  std::map<solver::OutageKey, double> margins;  ///< Of its outages that collapsed, in either stage.
  std::set<solver::OutageKey> plainly_solved;   ///< Its outages that split nothing and fired no scheme here.
  std::map<std::uint64_t, int> places;          ///< In the assessment, by key.

  /// For one of an estimate's outages: the same, or the one that it is inherited from. Null if there was none.
  [[nodiscard]] const peer::OutageResult* result_for(const peer::OutageResult& estimated) const;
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

}  // namespace tieline::study
