#include "solver/continuation/sparing.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "solver/algebra/vectors.hpp"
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

bool is_slight(const Parties::Party& party, const Equivalent& area, std::span<const double> step) {
  const Matrix& jacobian = area.part->jacobian;
  const double length_pu = length_of(party, step);
  // No X-node moves further against the common turn, which draws nothing.
  const double most_move_pu = length_pu * std::max(1.0, 1 / (2 * continuation::angle_weight));
  const bool has_base_jacobian = area.part_id == party.spared_by->jacobian().id();
  bool is_as_good = length_pu < spared_move_pu;
  for (int row = 1; is_as_good && row < jacobian.rows(); row += 2) {
    is_as_good = (has_base_jacobian && party.reactive_stiffnesses_pu[row / 2] * most_move_pu < spared_draw_pu) ||
                 std::abs(dot(step.first(step.size() - 2), {jacobian[row], step.size() - 2})) < spared_draw_pu;
  }
  return is_as_good;
}

}  // namespace

bool show_no_opposed_plants(const Parties& parties, const EquivalentList& areas) {
  return std::ranges::equal(areas, parties.others | std::views::take(areas.size()),
                            [](const auto& area, const Parties::Party& party) {
                              return area->path ? !area->answer.has_opposed_plants() : party.spared_by != nullptr;
                            });
}

bool may_be_spared(const Parties::Party& party, const Equivalent& area, std::span<const double> boundary) {
  return is_firm(party, area) && is_slight(party, area, difference(boundary, area.boundary));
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
  if (!is_firm(party, from) || !is_firm(party, to) ||
      (from.path != to.path && (from.answer.has_switched() || to.answer.has_switched()))) {
    return false;
  }
  const std::vector<double> way = difference(to.boundary, from.boundary);
  const double squares = std::transform_reduce(way.begin(), way.end() - 2, way.begin(), 0.0);
  // `sense` is that in which it should run along the way, or 0 for a miss.
  const auto keeps_to_way = [&](const peer::Rounded& told, double sense) {
    if (told.size() == 0) {
      return true;
    }
    std::vector<double> step = restore(told, way.size());
    const double along = std::transform_reduce(way.begin(), way.end() - 2, step.begin(), 0.0);
    const double part = squares > 0 ? sense * std::clamp(sense * along / squares, 0.0, 1.0) : 0;
    std::ranges::transform(step, way, step.begin(), [part](double one, double other) { return one - part * other; });
    return from.path == to.path ? length_of(party, step) < spared_move_pu : is_slight(party, to, step);
  };
  return keeps_to_way(question.ends(0).miss(), 0) && keeps_to_way(question.ends(1).miss(), 0) &&
         keeps_to_way(question.ends(0).step(), 1) && keeps_to_way(question.ends(1).step(), -1);
}

peer::LinkAnswer link_of_one_state(const Parties::Party& party) {
  peer::LinkAnswer answer;
  *answer.add_ends()->mutable_remainder() = round_to(0, std::vector<double>(2 * party.x_nodes.size()));
  *answer.add_ends() = answer.ends(0);
  return answer;
}

}  // namespace tieline::solver
