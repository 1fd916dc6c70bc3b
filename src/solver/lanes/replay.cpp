#include "solver/lanes/replay.hpp"

#include "solver/lanes/group.hpp"
#include "solver/lanes/owner.hpp"

namespace tieline::solver {
namespace {

bool has_modes(const LaneArea& area, const LaneCase& solved, const State& state) {
  std::vector<Mode> modes = area.base->state.modes;
  for (const Correction::Switch& each : solved.correction.switches()) {
    modes[area.tables.regulators[each.plant].bus] = each.mode;
  }
  return modes == state.modes;
}

}  // namespace

std::optional<State> replay(const LaneArea& area, const center::BatchState& saved) {
  auto [change, state] = unpack(saved, *area.base);
  std::vector<int> opened;
  for (const int line : change.lines) {
    if (const int tie = line - area.base->network.branch_count; tie >= 0) {
      opened.push_back(tie);
    }
  }
  const std::optional<Surroundings> surroundings =
      area.live_ties.empty() && area.base->reference ? std::optional(empty_surroundings(area)) : std::nullopt;
  const LinearModel model(area.tables, area.live_ties, surroundings ? &*surroundings : nullptr,
                          area.ends_of(change.lines));
  const VoltageGrid grid(saved.exponents());
  LaneCase again(area, model, {}, std::move(change), opened);
  again.boundary = surroundings ? std::vector<double>(1) : grid.unpack(saved.boundary());
  again.keeps_voltages = true;
  if (saved.loose()) {
    again.weakness.note_loose();
  }
  solve_in_lanes(area, model, grid, std::array{&again});
  if (!again.residual_pu || !has_modes(area, again, state)) {
    return std::nullopt;
  }
  state.slack = area.base->state.slack + again.boundary.back();
  again.write_state(area, state);
  return std::move(state);
}

}  // namespace tieline::solver
