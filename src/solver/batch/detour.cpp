#include "solver/batch/detour.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>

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
  CornerState(const LaneArea& area, const LaneCase& outage, const LinearLanes& offsets, int lane, double share,
              std::function<double(Node)> end_vm)
      : area_(area),
        base_(*area.base),
        outage_(outage),
        offsets_(offsets),
        lane_(lane),
        share_(share),
        end_vm_(std::move(end_vm)) {}

  [[nodiscard]] bool takes_a_bus_toward_its_nose() const {
    const Tables& tables = area_.tables;
    return std::ranges::any_of(std::views::iota(0, tables.bus_count), [&](int position) {
      const double offset = offsets_.steps(position, 1, lane_);
      const Node bus = tables.solves.node_at[position];
      if (offset > -least_dip_pu || base_.network.energised[bus] == 0 || outage_.is_dark(position)) {
        return false;
      }
      const double end = end_vm_(bus) - base_.state.vm[bus];
      const double corner = share_ * end + offset;
      return std::min(end, 0.0) - corner > least_dip_pu &&
             corner < linear_share_of_sag * (tables.lowest_vm[bus] - base_.state.vm[bus]);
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
        dip_pu = std::max(dip_pu, (along - share_) * (end_vm_(half.to) - base_.state.vm[half.to]) -
                                      offsets_.steps(half.to, 1, lane_));
        drawn_pu += std::max(0.0, (share_ - along) * outage_.flow_changes_pu[2 * place + 1] +
                                      reactive(flow.by_near, half.to) + reactive(flow.by_far, half.from));
      }
      by_voltage_pu = std::min(by_voltage_pu, dip_pu);
      by_flow_pu = std::min(by_flow_pu, drawn_pu * hidden_impedance_pu);
    }
    return std::max(by_voltage_pu, by_flow_pu);
  }

 private:
  [[nodiscard]] double reactive(const Block& block, Node node) const {
    const int position = area_.position_of(node);
    return block.q_by_angle * offsets_.steps(position, 0, lane_) +
           block.q_by_magnitude * offsets_.steps(position, 1, lane_);
  }

  const LaneArea& area_;
  const BaseSolution& base_;
  const LaneCase& outage_;
  const LinearLanes& offsets_;
  int lane_;
  double share_;
  std::function<double(Node)> end_vm_;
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
                               const Voltages& voltages, const std::function<Complex(Node, int lane)>& voltage) {
  const Tables& tables = area.tables;
  std::vector<std::pair<int, Corner>> corners;
  for (int lane = 0; lane < std::ssize(cases); ++lane) {
    cases[lane]->dip_pu = 0;
    if (cases[lane]->residual_pu) {
      for (Corner& corner : corners_of(model, cases[lane]->correction, voltages, lane, least_dip_pu)) {
        corners.emplace_back(lane, std::move(corner));
      }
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
    for (int place = 0; place < std::ssize(some); ++place) {
      const int lane = some[place].first;
      LaneCase& each = *cases[lane];
      const CornerState state(area, each, offsets, place, some[place].second.share,
                              [&](Node node) { return std::sqrt(std::norm(voltage(node, lane))); });
      // The plants that switch cause the dip, so no sound bus falls further below its line than they do.
      const double dip_pu = std::min(state.dip_elsewhere_pu(), some[place].second.depth_pu);
      each.dip_pu = std::max(each.dip_pu, dip_pu);
      if (dip_pu > most_dip_at_x_node_pu || state.takes_a_bus_toward_its_nose()) {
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
// says nothing of it.
double frailty_after(const Tables& tables, const LaneCase& solved) {
  return solved.correction.lost_support() > batch::weak_loss_of_support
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
