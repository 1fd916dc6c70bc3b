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
      if (offset > -batch::felt_pu || base_.network.energised[bus] == 0 || outage_.is_dark(position)) {
        return false;
      }
      const double end = end_vm_(bus) - base_.state.vm[bus];
      const double corner = share_ * end + offset;
      return std::min(end, 0.0) - corner > batch::felt_pu &&
             corner < linear_share_of_sag * (tables.lowest_vm[bus] - base_.state.vm[bus]);
    });
  }

  /// A neighbour's bus follows some mean of the X-nodes, and its plant supplies some part of each tie's flow. So either
  /// can turn back though no single tie does. It is then past every point of its straight line, and three are tried.
  [[nodiscard]] bool may_dip_elsewhere() const {
    bool dips = true;
    bool draws = true;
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
      dips = dips && dip_pu > most_dip_at_x_node_pu;
      draws = draws && drawn_pu > most_detour_of_flow_pu;
    }
    return dips || draws;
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
      const CornerState state(area, each, offsets, place, some[place].second.share,
                              [&](Node node) { return std::sqrt(std::norm(voltage(node, lane))); });
      if (state.takes_a_bus_toward_its_nose() || state.may_dip_elsewhere()) {
        each.residual_pu.reset();
      }
    }
  }
}

}  // namespace tieline::solver
