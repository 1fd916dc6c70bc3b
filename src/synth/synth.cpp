#include "synth/synth.hpp"

#include <fmt/format.h>

#include <boost/pending/disjoint_sets.hpp>

#include "base/check.hpp"
#include "synth/draft.hpp"

namespace tieline::synth {
namespace {

template <typename Number>
void require_range(std::string_view option, Number value, Number least, Number most, std::string_view why = "") {
  if (!(least <= value && value <= most)) {
    throw InputError(fmt::format("{} is {}, but must be from {} to {}{}", option, value, least, most, why));
  }
}

void validate(const Options& options) {
  require_range("--areas", options.areas, 1, 1'000);
  require_range("--buses", options.buses, least_area_buses * options.areas, 2'000'000,
                fmt::format(": an area needs {} buses", least_area_buses));
  require_range("--ties", options.ties, options.areas - 1, options.areas == 1 ? 0 : 20'000,
                fmt::format(" to join {} area(s)", options.areas));
  require_range("--contingencies", options.contingencies, 0, 10'000'000);
  require_range("--snapshots", options.snapshots, 0, 100'000);
  require_range("--limited-share", options.limited_share, 0.0, 0.6);
  require_range("--skew", options.skew, 0.0, 1.0);
  require_range("--load-scale", options.load_scale, 0.5, 2.0);
  require_range("--collapse-share", options.collapse_share, 0.0, 0.5);
  require_range("--multi-element-share", options.multi_element_share, 0.0, 1.0);
  require_range("--trip-snapshot", options.trip_snapshot, 0, options.snapshots, ", the number of snapshots");
}

/// The branches outside a spanning tree of the heaviest flows, without those that the network would miss.
std::vector<int> find_spare_branches(const Draft& draft) {
  std::vector<bool> standby(draft.grid.branches.size());
  for (const Pocket& pocket : draft.pockets) {
    standby[pocket.standby] = true;
  }
  boost::disjoint_sets_with_storage<> joined(draft.grid.buses.size());
  std::vector<int> spare;
  for (const int index : largest_first(draft.flows_mva)) {
    const grid::Branch& branch = draft.grid.branches[index];
    if (!branch.circuit.in_service || standby[index]) {
      continue;
    }
    if (joined.find_set(branch.from) == joined.find_set(branch.to)) {
      spare.push_back(index);
    }
    joined.union_set(branch.from, branch.to);
  }
  spare.erase(spare.begin(), spare.begin() + std::ssize(spare) / 10);
  return spare;
}

}  // namespace

Study make_study(const Options& options) {
  validate(options);
  Random random(options.seed, 0);
  Draft draft = draw_areas(options, random);
  draw_ties(draft, options, random);
  set_operating_point(draft, options, random);
  Study study{.outages = draw_outages(draft, options, random), .spare_branches = find_spare_branches(draft)};
  study.grid = std::move(draft.grid);
  study.flows_mva = std::move(draft.flows_mva);
  if (options.controls || options.steps || options.schemes) {
    add_devices(study, options);
  }
  return study;
}

}  // namespace tieline::synth
