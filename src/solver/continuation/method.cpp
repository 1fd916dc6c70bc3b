#include "solver/continuation/method.hpp"

#include "solver/continuation/constants.hpp"
#include "solver/continuation/switching.hpp"

namespace tieline::solver {

double rank_of(const Candidate& candidate) {
  const auto [lowest, highest] = voltage_range_of(candidate.point->at);
  return 1 + continuation::ordinary_deviation_pu - std::min(std::max(1 - lowest, highest - 1), 1.0) -
         (candidate.is_sound() ? 0 : 2) - (candidate.reason == peer::REASON_NONE ? 0 : 4);
}

Task<PerCenter<peer::Answer>> leave_to_one_area(Channel& channel, const PerCenter<peer::Scope>& scopes, OutageKey key) {
  for (const auto& [center, scope] : scopes) {
    peer::PathQuestion& question = *channel.questions[center].mutable_path();
    question.set_outage(raw(key));
    *question.mutable_scope() = scope;
  }
  co_await channel.exchange();
  co_return *channel.answers;
}

}  // namespace tieline::solver
