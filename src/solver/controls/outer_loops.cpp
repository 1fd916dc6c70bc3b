#include "solver/controls/outer_loops.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>
#include <utility>

namespace tieline::solver {
namespace {

using grid::Table;
using grid::TableRow;

/// A device's positions, in the order that raises what it watches.
std::vector<std::int32_t> ordered_positions(const grid::Movables& movables, const Watch& watch, int sense,
                                            double present) {
  std::vector<std::pair<double, std::int32_t>> effects;
  if (watch.device.table == Table::tap) {
    for (const grid::TapStep* step : movables.steps_of_tap(watch.device.position)) {
      effects.emplace_back(sense * (watch.gauge ? step->shift_deg : step->ratio), step->position);
    }
  } else {
    const auto steps = movables.steps_of_shunt(watch.device.position);
    for (const grid::ShuntStep* step : steps) {
      effects.emplace_back(step->b_mvar, step->position);
    }
    if (const grid::Shunt& shunt = movables.equipment().shunts[watch.device.position]; shunt.rest_mvar() != 0) {
      const auto near = std::ranges::find(steps, shunt.position, &grid::ShuntStep::position);
      effects.emplace_back((near == steps.end() ? 0 : (*near)->b_mvar) + shunt.rest_mvar(), grid::as_stated);
    }
    // Position 0 needs no row. It is no further step if a row gives nothing either.
    const auto stands_for_0 = [present](const grid::ShuntStep* step) {
      return step->position == 0 || (step->b_mvar == 0 && step->g_mw == 0 && present != 0);
    };
    if (std::ranges::none_of(steps, stands_for_0)) {
      effects.emplace_back(0, 0);
    }
  }
  std::ranges::sort(effects);
  std::vector<std::int32_t> positions(effects.size());
  std::ranges::transform(effects, positions.begin(), [](const auto& effect) { return effect.second; });
  return positions;
}

/// Taps, switched shunts and phase shifters: for each watched quantity, one device takes one step.
class Steps final : public OuterLoop {
 public:
  std::vector<TableRow> check(const grid::Movables& movables, std::span<const Excursion> excursions,
                              Progress& progress) const override {
    std::map<Quantity, std::vector<Excursion>> groups;
    for (const Excursion& each : excursions) {
      if (each.watch->device.table != Table::scheme && !progress.hunting.contains(each.quantity)) {
        groups[each.quantity].push_back(each);
      }
    }
    std::map<Quantity, Progress::LastStep> taken;
    std::vector<TableRow> moved;
    for (const auto& [quantity, group] : groups) {
      if (const Excursion* chosen = choose(movables, group, progress)) {
        const TableRow device = moved.emplace_back(chosen->watch->device);
        const std::int32_t position = next_position(movables, *chosen, progress).value();
        std::erase_if(progress.moves, [&](const grid::Move& move) { return move.device == device; });
        progress.moves.push_back({device, position});
        progress.net_steps[device] += way_of(*chosen);
        taken[quantity] = {device, way_of(*chosen), chosen->value};
      }
    }
    progress.last_round = std::move(taken);
    return moved;
  }

 private:
  static int way_of(const Excursion& excursion) { return excursion.watch->band.way_from(excursion.value); }

  /// Nothing at an end stop.
  static std::optional<std::int32_t> next_position(const grid::Movables& movables, const Excursion& excursion,
                                                   const Progress& progress) {
    const auto [table, row] = excursion.watch->device;
    const grid::Field field = table == Table::tap ? grid::Field::tap_position : grid::Field::shunt_position;
    const double present = movables.step_of(field, row, progress.moves);
    const std::vector<std::int32_t> positions = ordered_positions(movables, *excursion.watch, excursion.sense, present);
    const auto next = std::ranges::find(positions, present) - positions.begin() + way_of(excursion);
    return next >= 0 && next < std::ssize(positions) ? std::optional(positions[next]) : std::nullopt;
  }

  static const Excursion* choose(const grid::Movables& movables, std::span<const Excursion> group, Progress& progress) {
    const auto hunt = [&] {
      for (const Excursion& each : group) {
        progress.hunting[each.quantity].push_back(each.watch->device);
      }
    };
    if (const auto last = progress.last_round.find(group.front().quantity); last != progress.last_round.end()) {
      const Progress::LastStep& step = last->second;
      const auto crossed = std::ranges::find_if(
          group, [&](const Excursion& each) { return each.watch->device == step.device && way_of(each) == -step.way; });
      if (crossed != group.end()) {
        hunt();
        const double middle = std::midpoint(crossed->watch->band.low, crossed->watch->band.high);
        const bool was_nearer = std::abs(step.value_before - middle) < std::abs(crossed->value - middle);
        return was_nearer && next_position(movables, *crossed, progress) ? &*crossed : nullptr;
      }
    }
    const auto rank = [&](const Excursion& each) {
      const auto net = progress.net_steps.find(each.watch->device);
      return std::tuple(each.watch->device.table == Table::shunt,
                        net == progress.net_steps.end() ? 0 : way_of(each) * net->second, each.watch->device.position);
    };
    const Excursion* best = nullptr;
    for (const Excursion& each : group) {
      if ((best == nullptr || rank(each) < rank(*best)) && next_position(movables, each, progress)) {
        best = &each;
      }
    }
    if (best != nullptr && progress.rounds >= most_rounds) {
      hunt();
      return nullptr;
    }
    return best;
  }
};

/// Schemes that a voltage or a flow triggers. Each fires once.
class Triggers final : public OuterLoop {
 public:
  std::vector<TableRow> check(const grid::Movables& /*movables*/, std::span<const Excursion> excursions,
                              Progress& progress) const override {
    std::vector<TableRow> fired;
    for (const Excursion& each : excursions) {
      if (const TableRow device = each.watch->device;
          device.table == Table::scheme && std::ranges::count(progress.moves, device, &grid::Move::device) == 0) {
        fired.push_back(device);
        progress.moves.push_back({device});
      }
    }
    return fired;
  }
};

}  // namespace

std::vector<TableRow> check_outer_loops(const grid::Movables& movables, std::span<const Excursion> excursions,
                                        Progress& progress) {
  // A scheme comes last, so that a position which it sets prevails over a step of the same round.
  const Steps steps;
  const Triggers triggers;
  std::vector<TableRow> moved;
  for (const OuterLoop* loop : std::initializer_list<const OuterLoop*>{&steps, &triggers}) {
    std::ranges::copy(loop->check(movables, excursions, progress), std::back_inserter(moved));
  }
  return moved;
}

}  // namespace tieline::solver
