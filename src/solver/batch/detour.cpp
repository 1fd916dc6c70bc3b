#include "solver/batch/detour.hpp"

#include <algorithm>
#include <cmath>

#include "solver/area/near_nose.hpp"
#include "solver/batch/corners.hpp"
#include "solver/batch/owner.hpp"

namespace tieline::solver {
namespace {

/// A linear step goes half of the way to a nose.
constexpr double linear_share_of_sag = 0.5;

/// One lane of `offsets` leads from the straight line to the corner.
class CornerState {
 public:
  CornerState(const LaneArea& area, const LaneCase& outage, const Voltages& end, const LinearLanes& offsets, int lane,
              double share)
      : area_(area), base_(*area.base), outage_(outage), end_(end), offsets_(offsets), lane_(lane), share_(share) {}

  /// `falls` are as Kernels::find_falls gives them.
  [[nodiscard]] bool takes_a_bus_toward_its_nose(std::span<const std::pair<int, unsigned>> falls) const {
    const Tables& tables = area_.tables;
    return std::ranges::any_of(falls, [&](const auto& fall) {
      const auto [position, lanes] = fall;
      const Node bus = tables.solves.node_at[position];
      if ((lanes >> static_cast<unsigned>(lane_) & 1U) == 0 || base_.network.energised[bus] == 0) {
        return false;
      }
      const double end = rise_of(bus);
      const double corner = share_ * end + offsets_.steps(position, 1, lane_);
      return std::min(end, 0.0) - corner > least_dip_pu &&
             corner < linear_share_of_sag * (tables.lowest_vm[bus] - base_.state.vm[bus]) && !outage_.is_dark(position);
    });
  }

  /// A neighbour's bus follows some mean of the X-nodes, and its plant supplies some part of each tie's flow. So either
  /// can turn back though no single tie does. It is then past every point of its straight line, and three are tried.
  [[nodiscard]] double dip_elsewhere_pu() const {
    double by_voltage_pu = 1;
    double by_flow_pu = 1;
    for (const double along : {0.0, share_, 1.0}) {
      double dip_pu = 0;
      double drawn_pu = 0;
      for (int place = 0; place < std::ssize(area_.live_ties); ++place) {
        const int index = base_.network.branch_count + area_.live_ties[place];
        const Line& half = base_.network.lines[index];
        if (std::ranges::count(outage_.cut_lines, index) > 0 || outage_.is_dark(half.to)) {
          continue;
        }
        const EndFlow flow =
            end_flow(half.y_tt, half.y_tf, area_.tables.terminal(half.to), area_.tables.terminal(half.from));
        dip_pu = std::max(dip_pu, (along - share_) * rise_of(half.to) - offsets_.steps(half.to, 1, lane_));
        drawn_pu += std::max(0.0, (share_ - along) * outage_.flow_changes_pu[2 * place + 1] +
                                      reactive(flow.by_near, half.to) + reactive(flow.by_far, half.from));
      }
      by_voltage_pu = std::min(by_voltage_pu, dip_pu);
      by_flow_pu = std::min(by_flow_pu, drawn_pu * hidden_impedance_pu);
    }
    return std::max(by_voltage_pu, by_flow_pu);
  }

 private:
  /// At the end.
  [[nodiscard]] double rise_of(Node node) const {
    return std::sqrt(std::norm(end_.at(area_.tables, node, outage_.last_lane))) - base_.state.vm[node];
  }

  [[nodiscard]] double reactive(const Block& block, Node node) const {
    const int position = area_.position_of(node);
    return block.q_by_angle * offsets_.steps(position, 0, lane_) +
           block.q_by_magnitude * offsets_.steps(position, 1, lane_);
  }

  const LaneArea& area_;
  const BaseSolution& base_;
  const LaneCase& outage_;
  const Voltages& end_;
  const LinearLanes& offsets_;
  int lane_;
  double share_;
};

/// Its steps show by how much the base case understates both factors of the frailty. An area that has only lost its
/// plants' support is weak in another sense.
bool ends_near_a_nose(const Tables& tables, const LaneCase& own) {
  const double steps = own.weakness.of_steps();
  return steps > batch::weak_steps ||
         (own.weakness.is_here() && own.correction.lost_support() <= batch::weak_loss_of_support &&
          (own.accuracy.weak_move_pu > batch::felt_pu ||
           is_harmful(most_dip_at_x_node_pu, tables.frailty * steps * steps)));
}

}  // namespace

void fail_where_the_curve_dips(const LaneArea& area, const LinearModel& model, std::span<LaneCase* const> cases,
                               const Voltages* group) {
  const Tables& tables = area.tables;
  const auto end_of = [group](const LaneCase& each) -> const Voltages& {
    return group != nullptr ? *group : *each.last_group;
  };
  std::vector<LaneCase*> traced;
  std::vector<Row> rows;
  for (LaneCase* each : cases) {
    each->dip_pu = 0;
    if (each->residual_pu && !each->only_steers && may_dip(tables, each->correction)) {
      traced.push_back(each);
      std::ranges::transform(each->correction.ever_switched(), std::back_inserter(rows),
                             [&](int plant) { return row_at(tables.regulators[plant].position, 1); });
    }
  }
  // Those that no step has needed fill the lanes only if they are computed together.
  std::ignore = model.responses(rows);
  std::vector<std::pair<LaneCase*, Corner>> corners;
  for (LaneCase* each : traced) {
    for (Corner& corner : corners_of(model, each->correction, end_of(*each), each->last_lane, least_dip_pu)) {
      corners.emplace_back(each, std::move(corner));
    }
  }
  for (std::size_t first = 0; first < corners.size(); first += most_lanes) {
    const std::span some = std::span(corners).subspan(first, std::min<std::size_t>(most_lanes, corners.size() - first));
    std::vector<Side> sides;
    for (int place = 0; place < std::ssize(some); ++place) {
      for (const Side& side : some[place].second.sides) {
        sides.emplace_back(side).lane = place;
      }
    }
    LinearLanes offsets(tables, width_for(some.size()));
    offsets.clear(tables);
    model.add_step(sides, offsets);
    kernels_for(offsets.width).backward(tables, 0, tables.bus_count, offsets);
    const auto falls = kernels_for(offsets.width).find_falls(tables, offsets, -least_dip_pu);
    for (int place = 0; place < std::ssize(some); ++place) {
      LaneCase& each = *some[place].first;
      const CornerState state(area, each, end_of(each), offsets, place, some[place].second.share);
      // The plants that switch cause the dip, so no sound bus falls further below its line than they do.
      const double dip_pu = std::min(state.dip_elsewhere_pu(), some[place].second.depth_pu);
      each.dip_pu = std::max(each.dip_pu, dip_pu);
      // Between two rungs, only a bus that is near its nose from the start could reach it unseen.
      const bool climbs = each.needs_ladder && tables.weak_arrivals.empty();
      if (dip_pu > most_dip_at_x_node_pu || (!climbs && state.takes_a_bus_toward_its_nose(falls))) {
        each.residual_pu.reset();
      }
    }
  }
}

double frailty_in_base(const Tables& tables, bool others_hold_voltage) {
  double reserve_pu = 0;
  for (int plant = 0; const Tables::Regulator& regulator : tables.regulators) {
    reserve_pu += regulator.mode == Mode::holding ? tables.highest[plant] - regulator.base_output : 0;
    ++plant;
  }
  if (!others_hold_voltage && tables.holding_count > 0 && reserve_pu * hidden_impedance_pu < most_dip_at_x_node_pu) {
    return utmost_frailty;
  }
  return tables.weak_arrivals.empty() ? 0 : tables.frailty;
}

// The plants that shielded a weak bus may have reached their limits. And where most of the area's have, the base case
// says nothing of it, unless the island's voltages rest on others.
double frailty_after(const Tables& tables, const LaneCase& solved) {
  return !solved.others_hold_voltage && solved.correction.lost_support() > batch::weak_loss_of_support
             ? utmost_frailty
             : std::pow(tables.largest_magnification * solved.weakness.of_steps(), 2);
}

void fail_where_a_dip_reaches_a_nose(const Owner& owner, const PerCenter<peer::Answer>& answers, Attempts attempts) {
  const Tables& tables = owner.area->tables;
  for (const auto& attempt : attempts) {
    const LaneCase& own = attempt->own;
    const auto harms = [&](const std::pair<CenterId, double>& dip) {
      const auto& [center, depth_pu] = dip;
      return depth_pu > least_dip_pu &&
             is_harmful(depth_pu, std::max({owner.frailties_in_reach(answers).at(center), attempt->frailty_elsewhere,
                                            ends_near_a_nose(tables, own) ? frailty_after(tables, own) : 0}));
    };
    if (attempt->closed_within_pu &&
        (harms({tables.base.solver->center(), own.dip_pu}) || std::ranges::any_of(attempt->others_dips_pu, harms))) {
      attempt->failed = true;
    }
  }
}

}  // namespace tieline::solver
