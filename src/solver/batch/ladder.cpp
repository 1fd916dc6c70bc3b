#include "solver/batch/ladder.hpp"

#include <algorithm>
#include <cmath>

#include "solver/area/unit_outputs.hpp"
#include "solver/batch/group.hpp"

namespace tieline::solver {
namespace {

/// What the nodes get in place of all that is lost.
std::vector<std::pair<Node, Complex>> stand_ins_of(const LaneArea& area, const LaneCase& outage) {
  const BaseSolution& base = *area.base;
  std::vector<std::pair<Node, Complex>> powers;
  const auto replace_end = [&](Node near, Node far, Complex y_near, Complex y_far) {
    powers.emplace_back(near, -end_flow(y_near, y_far, area.tables.terminal(near), area.tables.terminal(far)).power);
  };
  for (const int index : outage.cut_lines) {
    const Line& line = base.network.lines[index];
    replace_end(line.from, line.to, line.y_ff, line.y_ft);
    replace_end(line.to, line.from, line.y_tt, line.y_tf);
  }
  if (!outage.change.units.empty()) {
    const std::vector<Complex> outputs = unit_powers(base.network, base.state, phasors(base.state));
    for (const int unit : outage.change.units) {
      powers.emplace_back(base.network.units[unit].bus, outputs[unit]);
    }
  }
  std::erase_if(powers, [&](const auto& each) { return outage.is_dark(area.position_of(each.first)); });
  return powers;
}

LaneCase rung_at(double share, const LaneArea& area, const LinearModel& model, const LaneCase& top,
                 std::span<const std::pair<Node, Complex>> stand_ins) {
  LaneCase rung(area, model, top.key, top.change, {});
  rung.is_rung = true;
  for (const auto& [node, whole] : stand_ins) {
    const Complex power = rung.stand_ins.emplace_back(node, (1 - share) * whole).second;
    rung.step_sides.add({area.position_of(node), 0, 0, static_cast<float>(power.real())});
    rung.step_sides.add({area.position_of(node), 1, 0, static_cast<float>(power.imag())});
  }
  // What the equivalents miss is of the second order.
  std::ranges::transform(top.surroundings_side, std::back_inserter(rung.surroundings_side),
                         [share](double side) { return share * share * side; });
  rung.return_to_base();
  return rung;
}

bool holds(const LaneCase& rung) {
  return rung.residual_pu && !rung.must_give_up() && !rung.correction.is_past_fold() && !rung.weakness.is_repelled() &&
         !rung.correction.loses_all_control();
}

/// A state on the curve.
struct Point {
  double share = 0;
  std::shared_ptr<const Voltages> group;  ///< Null for the base solution.
  int lane = 0;

  [[nodiscard]] float change(int arrival, int part) const { return group ? group->changes(arrival, part, lane) : 0; }
};

/// Both ends, and the rungs between them.
using Points = std::array<Point, most_lanes + 2>;

/// By rung: the largest square of any voltage's second difference there.
PerLane<float> bends_of(const Tables& tables, const Points& points, const LaneCase& top) {
  std::vector<bool> is_dark(tables.node_count);
  for (const int position : top.dark) {
    is_dark[tables.evaluation.arrival_of[tables.solves.node_at[position]]] = true;
  }
  PerLane<float> largest{};
  for (int arrival = 0; arrival < tables.bus_count; ++arrival) {
    PerLane<float> squares{};
    for (int part = 0; part < 2 && !is_dark[arrival]; ++part) {
      const float* rungs = points[1].group->changes.row(arrival) + part * most_lanes;
      const auto add = [&](int rung, float before, float after) {
        const float bend = before - 2 * rungs[rung] + after;
        squares[rung] += bend * bend;
      };
      add(0, points.front().change(arrival, part), rungs[1]);
      for (int rung = 1; rung < most_lanes - 1; ++rung) {
        add(rung, rungs[rung - 1], rungs[rung + 1]);
      }
      add(most_lanes - 1, rungs[most_lanes - 2], points.back().change(arrival, part));
    }
    std::ranges::transform(squares, largest, largest.begin(), std::ranges::max);
  }
  return largest;
}

class Climb {
 public:
  Climb(const LaneArea& area, const LinearModel& model, const BoundaryGrid& grid, LaneCase& top)
      : area_(area), model_(model), grid_(grid), top_(top), stand_ins_(stand_ins_of(area, top)) {}

  /// Where a plant switches the curve has a corner, which bends less the closer the rungs stand. A jump does not.
  bool joins(const Point& from, const Point& to) {
    const std::optional<Points> points = ladders_++ < batch::most_ladders ? points_between(from, to) : std::nullopt;
    if (!points) {
      return false;
    }
    const PerLane<float> bends = bends_of(area_.tables, *points, top_);
    const auto is_slight = [](float square) { return square < batch::largest_rung_bend * batch::largest_rung_bend; };
    for (const auto* end = bends.begin(); end != bends.end();) {
      const auto* const first = std::find_if_not(end, bends.end(), is_slight);
      end = std::find_if(first, bends.end(), is_slight);
      if (first != end && !joins((*points)[first - bends.begin()], (*points)[end - bends.begin() + 1])) {
        return false;
      }
    }
    return true;
  }

 private:
  /// Toward a nose the voltages fall with the root of the share that is left, so the first ladder's rungs close up.
  [[nodiscard]] double part_of_the_way(int rung) const {
    const double even = (rung + 1.0) / (most_lanes + 1);
    return even + (ladders_ == 1 ? 1 - 1 / top_.weakness.of_steps() : 0) * even * (1 - even);
  }

  std::optional<Points> points_between(const Point& from, const Point& to) {
    Points points{from};
    points.back() = to;
    std::vector<LaneCase> rungs;
    std::vector<LaneCase*> lanes;
    rungs.reserve(most_lanes);
    for (int rung = 0; rung < most_lanes; ++rung) {
      points[rung + 1] = {std::lerp(from.share, to.share, part_of_the_way(rung)), nullptr, rung};
      lanes.push_back(&rungs.emplace_back(rung_at(points[rung + 1].share, area_, model_, top_, stand_ins_)));
    }
    solve_in_lanes(area_, model_, grid_, lanes);
    for (int rung = 0; rung < most_lanes; ++rung) {
      points[rung + 1].group = rungs[rung].last_group;
      for (const Correction::Switch& change : rungs[rung].correction.switches()) {
        top_.correction.note_near_switch(change.plant);
      }
    }
    return std::ranges::all_of(rungs, holds) ? std::optional(std::move(points)) : std::nullopt;
  }

  const LaneArea& area_;
  const LinearModel& model_;
  const BoundaryGrid& grid_;
  LaneCase& top_;
  std::vector<std::pair<Node, Complex>> stand_ins_;
  int ladders_ = 0;
};

}  // namespace

bool has_rungs(const LaneCase& outage) {
  return outage.change.moves.empty() && outage.groups.empty() &&
         std::ranges::none_of(outage.correction.switches(), &Correction::Switch::has_moved_set_point);
}

bool climbs(const LaneArea& area, const LinearModel& model, const BoundaryGrid& grid, LaneCase& top) {
  return Climb(area, model, grid, top).joins({}, {1, top.last_group, top.last_lane});
}

}  // namespace tieline::solver
