#include "solver/batch/admission.hpp"

#include <algorithm>

#include "solver/batch/constants.hpp"
#include "solver/side_by_side.hpp"

namespace tieline::solver {
namespace {

/// Whether what `found` leaves energised is the main part.
Task<bool> survey_confirms(Channel& channel, const GeneralPath& general, int outage, const OwnersChange& found) {
  const std::optional<TieId> tie = co_await general.tie_of_main_part(channel, outage);
  co_return tie.has_value() && !std::ranges::binary_search(found.dark_ties, *tie);
}

}  // namespace

Task<Admission> admit_to_lanes(Channel& channel, const Owner& owner, const GeneralPath& general,
                               std::span<const int> outages) {
  std::vector<std::optional<OwnersChange>> changes(outages.size());
  std::vector<std::function<Task<bool>(Channel&)>> surveys;
  for (std::size_t place = 0; const int outage : outages) {
    // Where no plant holds a voltage, an ordinary state must be sought.
    const bool may_fit = owner.surroundings && owner.interconnection->holds_voltage &&
                         element_count(owner.area->base->solver->model().outages[outage]) <= batch::most_elements;
    const auto& found = changes[place++] = may_fit ? general.local_change(outage) : std::nullopt;
    if (found && found->needs_survey) {
      surveys.emplace_back(
          [&general, outage, &change = *found](Channel& own) { return survey_confirms(own, general, outage, change); });
    }
  }
  const auto confirmed = co_await side_by_side<bool>(channel, std::move(surveys), nullptr);
  Admission admission;
  for (std::size_t place = 0, survey = 0; const int outage : outages) {
    if (auto& found = changes[place++]; found && (!found->needs_survey || confirmed[survey++] == true)) {
      admission.admitted.emplace_back(outage, std::move(*found));
    } else {
      admission.refused.push_back(outage);
    }
  }
  co_return admission;
}

}  // namespace tieline::solver
