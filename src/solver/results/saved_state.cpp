#include "solver/results/saved_state.hpp"

#include <algorithm>
#include <cmath>

#include "base/malformed.hpp"
#include "solver/area/flow_sketch.hpp"
#include "solver/area/pieces.hpp"
#include "solver/codec/boundary_code.hpp"
#include "solver/controls/moves.hpp"

namespace tieline::solver {
namespace {

constexpr unsigned mode_count = 4;

/// What the two messages have alike.
template <typename Saved>
StoredOutage load_common(const Saved& saved, const BaseSolution& base) {
  StoredOutage stored{.change = {.lines = {saved.lines().begin(), saved.lines().end()},
                                 .units = {saved.units().begin(), saved.units().end()},
                                 .moves = load_moves(saved.moves())},
                      .state = base.state,
                      .flow_sketch = {saved.flow_sketch().begin(), saved.flow_sketch().end()}};
  for (const std::uint32_t code : saved.switches()) {
    stored.state.modes.at(code / mode_count) = static_cast<Mode>(code % mode_count);
  }
  require(saved.va_size() == saved.vm_size() && saved.vm_size() <= base.network.node_count(),
          "a saved state fits its model");
  return stored;
}

StoredOutage load(const center::SavedState& saved, const BaseSolution& base) {
  StoredOutage stored = load_common(saved, base);
  stored.scope = saved.scope();
  stored.share = saved.has_share() ? saved.share() : 1;
  stored.is_whole = saved.vm_size() == base.network.node_count();
  stored.state.slack = saved.slack();
  std::ranges::copy(saved.vm(), stored.state.vm.end() - saved.vm_size());
  std::ranges::copy(saved.va(), stored.state.va.end() - saved.va_size());
  return stored;
}

StoredOutage load(const center::BatchState& saved, const BaseSolution& base) {
  StoredOutage stored = load_common(saved, base);
  stored.change.dark.assign(saved.dark().begin(), saved.dark().end());
  stored.is_whole = saved.vm_size() == base.network.bus_count();
  std::ranges::copy(saved.vm(), stored.state.vm.begin());
  std::ranges::copy(saved.va(), stored.state.va.begin());
  const std::vector<double> boundary = BoundaryGrid(saved.exponents()).unpack(saved.boundary());
  stored.state.slack += boundary.back();
  for (std::size_t place = 0; const int tie : live_ties(base.network)) {
    stored.state.va[base.network.bus_count() + tie] += boundary.at(place++);
    stored.state.vm[base.network.bus_count() + tie] += boundary.at(place++);
  }
  return stored;
}

}  // namespace

center::SavedState save_base(const Interior& interior) {
  const State& state = interior.state();
  center::SavedState saved;
  *saved.mutable_scope() = interior.problem().scope;
  saved.set_slack(state.slack);
  saved.mutable_vm()->Add(state.vm.begin(), state.vm.end());
  saved.mutable_va()->Add(state.va.begin(), state.va.end());
  saved.set_modes(state.modes.data(), state.modes.size());
  return saved;
}

State load_base(const center::SavedState& saved, const Network& network) {
  require(saved.vm_size() == network.node_count() && saved.va_size() == network.node_count() &&
              std::ssize(saved.modes()) == network.bus_count(),
          "a saved state fits its model");
  State state{{saved.vm().begin(), saved.vm().end()}, {saved.va().begin(), saved.va().end()}, {}, saved.slack()};
  require(std::ranges::none_of(state.vm, [](double vm_pu) { return std::isnan(vm_pu); }),
          "a saved voltage is a number");
  state.modes.reserve(saved.modes().size());
  for (const char mode : saved.modes()) {
    state.modes.push_back(static_cast<Mode>(mode));
  }
  return state;
}

center::SavedState save_outage(const Interior& interior, const Change& change, const BaseSolution& base, bool whole) {
  const State& state = interior.state();
  const int bus_count = interior.problem().network->bus_count();
  center::SavedState saved;
  *saved.mutable_scope() = interior.problem().scope;
  saved.set_slack(state.slack);
  saved.mutable_vm()->Add(state.vm.begin() + (whole ? 0 : bus_count), state.vm.end());
  saved.mutable_va()->Add(state.va.begin() + (whole ? 0 : bus_count), state.va.end());
  if (const double share = interior.ramp() * (saved.scope().has_share() ? saved.scope().share() : 1); share < 1) {
    saved.set_share(share);
  }
  const FlowSketch sketch = sketch_of(flow_changes_of(interior.network(), state, base));
  saved.mutable_flow_sketch()->Assign(sketch.begin(), sketch.end());
  saved.mutable_lines()->Add(change.lines.begin(), change.lines.end());
  saved.mutable_units()->Add(change.units.begin(), change.units.end());
  save_moves(change.moves, *saved.mutable_moves());
  for (Node bus = 0; bus < bus_count; ++bus) {
    if (state.modes[bus] != base.state.modes[bus]) {
      saved.add_switches(switch_code(bus, state.modes[bus]));
    }
  }
  return saved;
}

StoredOutage load_outage(const center::OutageState& saved, const BaseSolution& base) {
  return saved.has_batch() ? load(saved.batch(), base) : load(saved.saved(), base);
}

std::uint32_t switch_code(Node bus, Mode mode) {
  return mode_count * bus + raw(mode);
}

}  // namespace tieline::solver
