#include "solver/continuation/sparing.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "solver/area/near_nose.hpp"
#include "solver/codec/path_code.hpp"
#include "solver/continuation/area_path.hpp"

namespace tieline::solver {
namespace {

/// As far as an X-node may stray within a span, unseen by the other areas.
constexpr double spared_move_pu = 5e-4;
/// And as much reactive power as a tie may draw there. Beside a short tie, a plant crosses its range in less of a move.
constexpr double spared_draw_pu = 0.05;

std::vector<double> difference(std::span<const double> to, std::span<const double> from) {
  std::vector<double> step(to.size());
  std::ranges::transform(to, from, step.begin(), std::minus{});
  return step;
}

/// Of a step of the area's boundary. A common turn does not count.
double length_of(const Parties::Party& party, std::span<const double> step) {
  const std::size_t rows = step.size() - 2;
  double rise_pu = 0;
  std::ranges::minmax_result<double> turns{0, 0};
  for (std::size_t row = 0; row < rows; row += 2) {
    rise_pu = std::max(rise_pu, std::abs(step[row + 1]));
    turns = {std::min(turns.min, step[row] - step[0]), std::max(turns.max, step[row] - step[0])};
  }
  const double turn = turns.max - turns.min + party.spared_by->move_by_slack() * std::abs(step[rows]);
  return std::max(rise_pu, continuation::angle_weight * turn);
}

/// No bus is near its nose where the area has last answered: none was in the base case, and it has moved too little.
bool is_firm(const Parties::Party& party, const Equivalent& area) {
  if (party.spared_by == nullptr || !is_solved(area.answer)) {
    return false;
  }
  std::vector<double> base(party.spared_by->voltages().begin(), party.spared_by->voltages().end());
  base.insert(base.end(), {party.base_slack, 0});
  return length_of(party, difference(area.boundary, base)) < most_dip_at_x_node_pu;
}

}  // namespace

bool may_be_spared(const Parties::Party& party, const Equivalent& area, std::span<const double> boundary) {
  if (!is_firm(party, area)) {
    return false;
  }
  const std::vector<double> step = difference(boundary, area.boundary);
  const Matrix& jacobian = area.part->jacobian;
  bool is_as_good = length_of(party, step) < spared_move_pu;
  for (int row = 1; is_as_good && row < jacobian.rows(); row += 2) {
    const double draw_pu = std::transform_reduce(step.begin(), step.end() - 2, jacobian[row], 0.0);
    is_as_good = std::abs(draw_pu) < spared_draw_pu;
  }
  return is_as_good;
}

std::shared_ptr<const Equivalent> spared(const Parties::Party& party, std::shared_ptr<const Equivalent> area) {
  if (area->is_spared) {
    return area;
  }
  auto same = std::make_shared<Equivalent>(*area);
  same->is_spared = true;
  same->answer.clear_has_concluded();
  same->answer.clear_would_switch();
  if (!area->path) {
    same->answer.set_holds_voltage(party.spared_by->holds_voltage());
  }
  return same;
}

bool is_spared_the_link(const Parties::Party& party, const Equivalent& from, const Equivalent& to,
                        const peer::LinkQuestion& question) {
  const auto is_slight_if_any = [&](const peer::Rounded& step) {
    return step.size() == 0 || length_of(party, restore(step, from.boundary.size())) < spared_move_pu;
  };
  return from.path == to.path && is_firm(party, to) &&
         std::ranges::all_of(question.ends(), [&](const peer::LinkEnd& end) {
           return is_slight_if_any(end.miss()) && is_slight_if_any(end.step());
         });
}

peer::LinkAnswer link_of_one_state(const Parties::Party& party) {
  peer::LinkAnswer answer;
  *answer.add_ends()->mutable_remainder() = round_to(0, std::vector<double>(2 * party.x_nodes.size()));
  *answer.add_ends() = answer.ends(0);
  return answer;
}

}  // namespace tieline::solver
