#include "solver/relief/linear_island.hpp"

#include "base/malformed.hpp"
#include "solver/area/jacobian.hpp"

namespace tieline::solver {

LinearIsland::LinearIsland(const AreaIsland& island, Interior solved, bool after_outage)
    : LinearIsland(island.model, std::move(solved), after_outage, {}) {
  const std::vector<FlowLimits> limits = line_limits(*model_.grid, island.result);
  thresholds_ = (after_outage ? emergency_thresholds : base_thresholds)(*model_.grid, network(), limits);
}

LinearIsland::LinearIsland(IslandModel model, Interior solved, bool after_outage, Thresholds thresholds)
    : model_(std::move(model)),
      interior_(std::move(solved)),
      is_after_outage_(after_outage),
      thresholds_(std::move(thresholds)),
      by_slack_(interior_.network().node_count()) {
  interior_.evaluate();
  interior_.refactor();
  interior_.add_by_slack(1, by_slack_);
  against_slack_ = interior_.response(by_slack_);
  factors().forward(by_slack_);
}

std::vector<std::uint32_t> LinearIsland::tie_ids() const {
  std::vector<std::uint32_t> ids;
  for (const int tie : interior_.ties()) {
    ids.push_back(raw(model_.grid->ties[tie].id));
  }
  return ids;
}

Matrix LinearIsland::jacobian() const {
  return boundary_jacobian(factors(), interior_.ties(), at_live_x_nodes(by_slack_));
}

std::vector<double> LinearIsland::at_live_x_nodes(std::span<const Pair> by_node) const {
  std::vector<double> live;
  for (const int tie : interior_.ties()) {
    live.insert(live.end(), {by_node[network().bus_count() + tie].p, by_node[network().bus_count() + tie].q});
  }
  return live;
}

void LinearIsland::set_x_nodes(std::span<const double> live, double scale, std::span<Pair> by_node) const {
  require(live.size() >= 2 * interior_.ties().size(), "a list of X-nodes covers the area's live halves");
  std::ranges::fill(by_node.subspan(network().bus_count()), Pair{});
  for (std::size_t place = 0; const int tie : interior_.ties()) {
    by_node[network().bus_count() + tie] = {scale * live[place], scale * live[place + 1]};
    place += 2;
  }
}

double LinearIsland::slope_by_slack(std::span<const Pair> weights) const {
  double slope = 0;
  for (Node bus = 0; bus < network().bus_count(); ++bus) {
    slope -= weights[bus].p * against_slack_[bus].p + weights[bus].q * against_slack_[bus].q;
  }
  return slope;
}

// An area that is the whole island has a spring at its anchor, and the slack keeps that from bearing any power.
std::vector<Pair> LinearIsland::multipliers(std::vector<Pair> weights, std::span<const double> at_x_nodes) const {
  if (const std::optional<Node> anchor = interior_.problem().anchor) {
    weights[*anchor].p += slope_by_slack(weights) / against_slack_[*anchor].p;
  }
  set_x_nodes(at_x_nodes, -1, weights);
  factors().sensitivities(weights);
  return weights;
}

void LinearIsland::join(std::span<const peer::Tangent* const> others) {
  if (!interior_.ties().empty()) {
    boundary_.emplace(tie_ids(), jacobian(), others);
  }
}

std::vector<double> LinearIsland::transposed_at_boundary(std::vector<Pair> weights) const {
  const double by_slack = slope_by_slack(weights);
  factors().border_sensitivities(weights);
  std::vector<double> reduced = at_live_x_nodes(weights);
  reduced.push_back(by_slack);
  return boundary_->solve_transposed(reduced);
}

peer::Multipliers LinearIsland::boundary_multipliers(std::vector<Pair> weights) const {
  peer::Multipliers all;
  if (boundary_) {
    const std::vector<double> values = transposed_at_boundary(std::move(weights));
    all.mutable_ties()->Add(boundary_->ties().begin(), boundary_->ties().end());
    all.mutable_values()->Add(values.begin(), values.end());
  }
  return all;
}

std::vector<Pair> LinearIsland::multipliers(std::vector<Pair> weights) const {
  const std::vector<double> own =
      boundary_ ? boundary_->own_part(transposed_at_boundary(weights)) : std::vector<double>();
  return multipliers(std::move(weights), own);
}

std::vector<Pair> LinearIsland::step(std::vector<Pair> side) const {
  factors().forward(side);
  const std::vector<double> moves = boundary_ ? boundary_->solve(at_live_x_nodes(side)) : std::vector<double>(1);
  set_x_nodes(moves, 1, side);
  factors().backward(side);
  const std::optional<Node> anchor = interior_.problem().anchor;
  const double slack = anchor ? side[*anchor].p / against_slack_[*anchor].p : moves.back();
  for (Node bus = 0; bus < network().bus_count(); ++bus) {
    side[bus] = {side[bus].p - slack * against_slack_[bus].p, side[bus].q - slack * against_slack_[bus].q};
  }
  return side;
}

}  // namespace tieline::solver
