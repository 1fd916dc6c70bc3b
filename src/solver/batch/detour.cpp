#include "solver/batch/detour.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "solver/batch/corners.hpp"

namespace tieline::solver {
namespace {

/// A neighbour's bus with a magnification m has its nose about 0.125 / m^2 below its X-nodes, and sound ones have m
/// < 4.
constexpr double most_dip_at_x_node_pu = 0.004;
/// A neighbour's plant may hide a dip from the equivalent, by making up for it past its limit.
constexpr double most_detour_of_flow_pu = 0.05;
/// A linear step goes half of the way to a nose.
constexpr double linear_share_of_sag = 0.5;

/// One lane of `offsets` leads from the straight line to the corner.
class CornerState {
 public:
  CornerState(const LaneArea& area, const LinearLanes& offsets, int lane, double share,
              std::function<double(Node)> end_vm)
      : area_(area), base_(*area.base), offsets_(offsets), lane_(lane), share_(share), end_vm_(std::move(end_vm)) {}

  [[nodiscard]] bool dips() const {
    const Tables& tables = area_.tables;
    return std::ranges::any_of(std::views::iota(0, tables.node_count), [&](int position) {
      const double offset = offsets_.steps(position, 1, lane_);
      const Node node = tables.solves.node_at[position];
      if (offset > -batch::felt_pu || base_.network.energised[node] == 0) {
        return false;
      }
      const double end = end_vm_(node) - base_.state.vm[node];
      const double corner = share_ * end + offset;
      const double dip = std::min(end, 0.0) - corner;
      return node >= tables.bus_count
                 ? dip > most_dip_at_x_node_pu
                 : dip > batch::felt_pu &&
                       corner < linear_share_of_sag * (tables.lowest_vm[node] - base_.state.vm[node]);
    });
  }

  /// Some tie must bring in more reactive power there than at either end of the curve.
  [[nodiscard]] bool draws_on_others(const LaneCase& outage) const {
    return std::ranges::any_of(std::views::iota(0, static_cast<int>(area_.live_ties.size())), [&](int place) {
      const int index = base_.network.branch_count + area_.live_ties[place];
      const Line& half = base_.network.lines[index];
      const EndFlow flow =
          end_flow(half.y_tt, half.y_tf, area_.tables.terminal(half.to), area_.tables.terminal(half.from));
      const double end = outage.flow_changes_pu[2 * place + 1];
      const double corner = share_ * end + reactive(flow.by_near, half.to) + reactive(flow.by_far, half.from);
      return corner - std::max(end, 0.0) > most_detour_of_flow_pu && std::ranges::count(outage.cut_lines, index) == 0;
    });
  }

 private:
  [[nodiscard]] double reactive(const Block& block, Node node) const {
    const int position = area_.position_of(node);
    return block.q_by_angle * offsets_.steps(position, 0, lane_) +
           block.q_by_magnitude * offsets_.steps(position, 1, lane_);
  }

  const LaneArea& area_;
  const BaseSolution& base_;
  const LinearLanes& offsets_;
  int lane_;
  double share_;
  std::function<double(Node)> end_vm_;
};

}  // namespace

void fail_where_the_curve_dips(const LaneArea& area, const LinearModel& model, std::span<LaneCase* const> cases,
                               const Voltages& voltages, const std::function<Complex(Node, int lane)>& voltage) {
  const Tables& tables = area.tables;
  const double least_pu = std::clamp(tables.safe_dip_pu, batch::felt_pu, most_dip_at_x_node_pu);
  std::vector<std::pair<int, Corner>> corners;
  for (int lane = 0; lane < std::ssize(cases); ++lane) {
    if (cases[lane]->residual_pu) {
      for (Corner& corner : corners_of(model, cases[lane]->correction, voltages, lane, least_pu)) {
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
      const CornerState state(area, offsets, place, some[place].second.share, [&](Node node) {
        return each.is_dark(area.position_of(node)) ? std::nan("") : std::sqrt(std::norm(voltage(node, lane)));
      });
      if (state.dips() || state.draws_on_others(each)) {
        each.residual_pu.reset();
      }
    }
  }
}

}  // namespace tieline::solver
