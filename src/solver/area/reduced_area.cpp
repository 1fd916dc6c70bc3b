#include "solver/area/reduced_area.hpp"

#include "solver/area/jacobian.hpp"

namespace tieline::solver {

ReducedArea::ReducedArea(const Interior& area, double slack, std::vector<Pair> slopes)
    : area_(area), columns_{area.residuals(), std::vector<Pair>(area.residuals().size()), std::move(slopes)} {
  const SlackRange& range = area.slack_range();
  const double now = area.state().slack;
  for (const Unit& unit :
       std::span(area.packed().sharing_units).first(slack != now ? area.packed().sharing_units.size() : 0)) {
    columns_[residuals][unit.bus].p +=
        range.move(unit, now) - range.move(unit, slack) - range.slope(unit, slack) * (now - slack);
  }
  area.add_by_slack(1, columns_[by_slack], slack);
  const std::array sides{columns_[residuals].data(), columns_[by_slack].data(), columns_[by_share].data()};
  area.tangent().factors->solve(Triangle::lower, std::span(sides).first(columns_[by_share].empty() ? 2 : 3));
}

std::vector<double> ReducedArea::flows(Column column) const {
  std::vector<double> flows;
  for (const int tie : area_.ties()) {
    const Pair flow = columns_[column].empty() ? Pair{} : columns_[column][area_.network().bus_count() + tie];
    flows.insert(flows.end(), {flow.p, flow.q});
  }
  return flows;
}

Matrix ReducedArea::jacobian() const {
  return boundary_jacobian(*area_.tangent().factors, area_.ties(), flows(by_slack));
}

std::vector<Pair> ReducedArea::expand(std::span<const double> boundary_step, bool corrects) const {
  std::vector<Pair> step = halfway(boundary_step, corrects);
  area_.tangent().factors->backward(step);
  return step;
}

std::pair<std::vector<Pair>, std::vector<Pair>> ReducedArea::expand(std::span<const double> corrector,
                                                                    std::span<const double> tangent) const {
  std::pair steps{halfway(corrector, true), halfway(tangent, false)};
  area_.tangent().factors->solve(Triangle::upper, std::array{steps.first.data(), steps.second.data()});
  return steps;
}

std::vector<Pair> ReducedArea::halfway(std::span<const double> boundary_step, bool corrects) const {
  const int bus_count = area_.network().bus_count();
  const std::array weights{corrects ? 1.0 : 0.0, boundary_step[boundary_step.size() - 2], boundary_step.back()};
  std::vector<Pair> step(area_.network().node_count());
  for (std::size_t column = 0; column < columns_.size(); ++column) {
    for (Node bus = 0; weights[column] != 0 && !columns_[column].empty() && bus < bus_count; ++bus) {
      step[bus].p -= weights[column] * columns_[column][bus].p;
      step[bus].q -= weights[column] * columns_[column][bus].q;
    }
  }
  for (std::size_t place = 0; place < area_.ties().size(); ++place) {
    step[bus_count + area_.ties()[place]] = {boundary_step[2 * place], boundary_step[2 * place + 1]};
  }
  return step;
}

}  // namespace tieline::solver
