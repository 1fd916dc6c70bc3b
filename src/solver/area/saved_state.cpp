#include "solver/area/saved_state.hpp"

#include "base/check.hpp"

namespace tieline::solver {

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
  check(saved.vm_size() == network.node_count() && saved.va_size() == network.node_count() &&
            std::ssize(saved.modes()) == network.bus_count(),
        "a saved state fits its model");
  State state{{saved.vm().begin(), saved.vm().end()}, {saved.va().begin(), saved.va().end()}, {}, saved.slack()};
  state.modes.reserve(saved.modes().size());
  for (const char mode : saved.modes()) {
    state.modes.push_back(static_cast<Mode>(mode));
  }
  return state;
}

center::SavedState save_outage(const Interior& interior, const Change& change, const State& base, bool whole) {
  const State& state = interior.state();
  const int bus_count = interior.problem().network->bus_count();
  center::SavedState saved;
  *saved.mutable_scope() = interior.problem().scope;
  saved.set_slack(state.slack);
  saved.mutable_vm()->Add(state.vm.begin() + (whole ? 0 : bus_count), state.vm.end());
  saved.mutable_va()->Add(state.va.begin() + (whole ? 0 : bus_count), state.va.end());
  saved.mutable_lines()->Add(change.lines.begin(), change.lines.end());
  saved.mutable_units()->Add(change.units.begin(), change.units.end());
  for (Node bus = 0; bus < bus_count; ++bus) {
    if (state.modes[bus] != base.modes[bus]) {
      saved.add_switches(4 * bus + raw(state.modes[bus]));
    }
  }
  return saved;
}

std::pair<Change, State> load_outage(const center::SavedState& saved, State state) {
  state.slack = saved.slack();
  std::ranges::copy(saved.vm(), state.vm.end() - saved.vm_size());
  std::ranges::copy(saved.va(), state.va.end() - saved.va_size());
  for (const std::uint32_t code : saved.switches()) {
    state.modes.at(code / 4) = static_cast<Mode>(code % 4);
  }
  return {Change{.lines = {saved.lines().begin(), saved.lines().end()},
                 .units = {saved.units().begin(), saved.units().end()}},
          std::move(state)};
}

}  // namespace tieline::solver
