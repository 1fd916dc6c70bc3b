#include "solver/continuation/equivalents.hpp"

#include <cmath>
#include <limits>
#include <numeric>

#include "base/check.hpp"
#include "base/malformed.hpp"
#include "base/spare_threads.hpp"
#include "solver/algebra/column_product.hpp"
#include "solver/algebra/vectors.hpp"
#include "solver/area/jacobian.hpp"
#include "solver/codec/path_code.hpp"
#include "solver/continuation/jacobian_update.hpp"

namespace tieline::solver {
namespace {

/// `values` may be empty, or has an entry for each row of `x_nodes`.
template <typename Values>
void add_column(const Values& values, double scale, std::span<const int> x_nodes, int column, Matrix& sides) {
  require(values.empty() || values.size() == 2 * x_nodes.size(), "an answer covers its area's live halves");
  for (int place = 0; place < std::ssize(values); ++place) {
    sides[row_of(x_nodes, place)][column] += scale * values[place];
  }
}

/// To first order, at the area's part of another boundary, unless its X-nodes differ by `rounding_pu` at most.
std::vector<double> flows_at(const Equivalent& area, std::vector<double> step, double rounding_pu) {
  const peer::PathAnswer& answer = area.answer;
  const int size = area.part->jacobian.rows();
  std::ranges::transform(step, area.boundary, step.begin(), std::minus{});
  const bool has_moved =
      std::any_of(step.begin(), step.begin() + size, [=](double each) { return std::abs(each) > rounding_pu; });
  std::vector<double> flows(size);
  for (int row = 0; row < size; ++row) {
    flows[row] = answer.balanced_flows().at(row) + answer.by_slack().at(row) * step[size] +
                 (answer.by_share().empty() ? 0 : answer.by_share().at(row) * step.back());
  }
  if (has_moved) {
    add_product(flows.data(), 1, area.part->jacobian.view().part(0, 0, size, size), step.data());
  }
  const LowRank update = has_moved ? unpack(answer.update(), size) : LowRank{};
  for (int index = 0; index < update.flows.rows(); ++index) {
    const double along = std::transform_reduce(step.begin(), step.begin() + size, update.directions[index], 0.0);
    std::transform(flows.begin(), flows.end(), update.flows[index], flows.begin(),
                   [along](double flow, double change) { return flow + along * change; });
  }
  return flows;
}

/// An area that is the whole island has a spring at its anchor in place of X-nodes, and the slack must leave that bus
/// still.
BoundaryStep solve_alone(const ReducedArea& own, std::size_t size) {
  const Node anchor = own.area().problem().anchor.value();
  const auto turn = [&](double slack, double share, bool corrects) {
    return own.expand(std::array{slack, share}, corrects)[anchor].p;
  };
  const double by_slack = turn(1, 0, false);
  BoundaryStep step{std::vector<double>(size), std::vector<double>(size), by_slack < 0 ? -1 : 1};
  step.corrector[size - 2] = -turn(0, 0, true) / by_slack;
  step.tangent[size - 2] = -turn(0, 1, false) / by_slack;
  step.tangent.back() = 1;
  return step;
}

/// Every answer gives the slack's column whole, and this is how that differs from its Jacobian's.
Matrix change_by_slack(const EquivalentList& areas, int rows) {
  Matrix by_slack(rows, 1);
  for (const auto& area : areas) {
    const BoundaryPart& part = *area->part;
    const int size = part.jacobian.rows();
    for (int place = 0; place < size; ++place) {
      by_slack[row_of(part.x_nodes, place)][0] += area->answer.by_slack().at(place) - part.jacobian[place][size];
    }
  }
  return by_slack;
}

int rank_of_update(const Equivalent& area) {
  return area.answer.update().scales_size();
}

Update update_of(const Equivalent& area) {
  const int size = area.part->jacobian.rows();
  LowRank update = unpack(area.answer.update(), size);
  Matrix flows(size, update.flows.rows());
  for (int place = 0; place < size; ++place) {
    for (int index = 0; index < flows.columns(); ++index) {
      flows[place][index] = update.flows[index][place];
    }
  }
  return {rows_of(area.part->x_nodes), std::move(flows), std::move(update.directions)};
}

bool has_update(const Equivalent& area) {
  return rank_of_update(area) > 0 && !area.part->x_nodes.empty();
}

std::shared_ptr<const BoundaryPart> updated_part(const Equivalent& area) {
  if (!has_update(area)) {
    return area.part;
  }
  const Update update = update_of(area);
  auto part = std::make_shared<BoundaryPart>(*area.part);
  const int size = part->jacobian.rows();
  multiply_add(part->jacobian.view().part(0, 0, size, size), 1, update.flows.view(), update.directions.view());
  return part;
}

std::size_t entries_of(const Reduction& reduction, bool only_unshared) {
  std::size_t entries = 0;
  for (const auto& front : reduction.fronts()) {
    if (!only_unshared || front.use_count() == 1) {
      entries += front->inner_rows.size() * (front->inner_rows.size() + 2 * front->outer_rows.size());
    }
  }
  return entries;
}

/// The weights of all updates are coupled by one dense matrix, and their rows in the fronts take a few times as much.
bool are_dearer_than_a_reduction(const EquivalentList& areas, std::size_t reduced_entries) {
  constexpr std::size_t entries_per_coupled_pair = 4;
  std::size_t rank = 0;
  for (const auto& area : areas) {
    rank += rank_of_update(*area);
  }
  return rank > continuation::most_rank_always_updated && entries_per_coupled_pair * rank * rank > reduced_entries;
}

/// Rows that were factored again below the border change the slack's column a little.
bool is_all_but(std::span<const double> one, std::span<const double> other) {
  return largest_along(one, -1, other) <= 1e-4 * largest_along(one, 0, one);
}

/// None if the island has no X-node.
std::vector<int> kept_x_nodes(const Parties& parties, const EquivalentList& areas) {
  std::vector<int> kept = parties.own_x_nodes;
  for (const auto& area : areas) {
    if (kept.empty() && !area->part->x_nodes.empty()) {
      kept = {area->part->x_nodes.front()};
    }
  }
  return kept;
}

/// One whose parts are gone still solves, but must not be the `earlier` of another.
std::shared_ptr<const Reduction> reduction_of(const Parties& parties, const EquivalentList& areas, bool with_updates,
                                              const Reduction* earlier) {
  std::vector<std::shared_ptr<const BoundaryPart>> held;
  std::vector<const BoundaryPart*> parts;
  for (const auto& area : areas) {
    parts.push_back(held.emplace_back(with_updates ? updated_part(*area) : area->part).get());
  }
  std::vector alike{parties.base_reduction.get(), earlier};
  std::erase(alike, nullptr);
  return std::make_shared<const Reduction>(parts, parties.x_count, kept_x_nodes(parties, areas), alike);
}

}  // namespace

void Parties::note_own_area(const Network& network) {
  own_active_buses = active_buses_of(network);
  own_plants = static_cast<int>(std::ranges::count_if(
      network.buses, [](const Bus& bus) { return bus.plant.regulates && bus.plant.q_min < bus.plant.q_max; }));
}

bool Parties::has_few_plants() const {
  std::ptrdiff_t plants = own_plants;
  for (const Party& party : others) {
    plants += party.has_plants ? std::ssize(party.x_nodes) : 0;
  }
  return plants <= continuation::most_plants_of_a_wide_search;
}

Equivalents::Equivalents(std::shared_ptr<const Parties> parties, EquivalentList areas, const Equivalents* earlier)
    : parties_(std::move(parties)), areas_(std::move(areas)) {
  if (earlier != nullptr) {
    relief_ = earlier->relief_;
    reduced_entries_ = earlier->reduced_entries_;
    if (std::ranges::equal(areas_, earlier->areas_, {}, &Equivalent::part, &Equivalent::part)) {
      plain_ = earlier->plain_;
    }
  }
  reduce(earlier);
}

Equivalents::Equivalents(const std::shared_ptr<const Reduction>& reduction, std::shared_ptr<const Parties> parties,
                         EquivalentList areas)
    : parties_(std::move(parties)), areas_(std::move(areas)), plain_(reduction) {
  reduce(nullptr);
}

std::shared_ptr<const Equivalents> Equivalents::assumed() const {
  auto same = std::make_shared<Equivalents>(parties_, areas_, this);
  same->none_.emplace();
  return same;
}

std::ptrdiff_t Equivalents::holding_areas() const {
  std::ptrdiff_t count = 0;
  for (std::size_t party = 0; party < areas_.size(); ++party) {
    const peer::Equivalent* base = parties_->others[party].spared_by;
    count += (areas_[party]->path ? areas_[party]->answer.holds_voltage() : base && base->holds_voltage()) ? 1 : 0;
  }
  return count;
}

void Equivalents::reduce(const Equivalents* earlier) {
  if (!std::ranges::all_of(areas_, [](const auto& area) { return area->part != nullptr; }) ||
      kept_x_nodes(*parties_, areas_).empty()) {
    return;
  }
  is_reduced_ = true;
  adds_updates_ = are_dearer_than_a_reduction(areas_, reduced_entries_);
  gather_sides();
  const std::shared_ptr<const Reduction> alike = earlier != nullptr ? earlier->plain_.lock() : nullptr;
  const KeptReduction::Shared made = make_reduction(alike.get(), sides_);
  if (!adds_updates_) {
    plain_ = made->without_updates();
  }
  reduced_entries_ = reduced_entries_ > 0 ? reduced_entries_ : entries_of(*made->without_updates(), false);
}

KeptReduction::Shared Equivalents::make_reduction(const Reduction* alike, Matrix& sides) const {
  std::shared_ptr<const Reduction> plain = adds_updates_ ? nullptr : plain_.lock();
  std::size_t new_entries = 0;
  if (!plain) {
    plain = reduction_of(*parties_, areas_, adds_updates_, alike);
    const std::size_t kept_rows = plain->equivalent().jacobian.rows();
    new_entries = entries_of(*plain, true) + kept_rows * kept_rows;
  }
  std::vector<Update> updates;
  for (const auto& area : areas_) {
    if (!adds_updates_ && has_update(*area)) {
      updates.push_back(update_of(*area));
    }
  }
  auto made = std::make_shared<const UpdatedReduction>(std::move(plain), std::move(updates),
                                                       change_by_slack(areas_, sides.rows()), sides);
  reduction_.keep(made, (new_entries + made->entries()) * sizeof(double));
  return made;
}

KeptReduction::Shared Equivalents::reduction() const {
  check(is_reduced_, "only equivalents with X-nodes and Jacobians are solved with");
  if (KeptReduction::Shared kept = reduction_.get()) {
    return kept;
  }
  Matrix unused(sides_.rows(), sides_.columns());
  return make_reduction(nullptr, unused);
}

void Equivalents::gather_sides() {
  origin_.assign(2 * parties_->x_count + 2, 0);
  // Most areas are spared or none, so the origin is theirs, and the fewest flows must be brought there.
  for (const bool is_spared : {false, true}) {
    for (const auto& area : areas_) {
      for (int place = 0; area->is_spared == is_spared && place < area->part->jacobian.rows(); ++place) {
        origin_[row_of(area->part->x_nodes, place)] = area->boundary[place];
      }
    }
  }
  if (!areas_.empty()) {
    std::copy_n(areas_.back()->boundary.end() - 2, 2, origin_.end() - 2);
  }
  sides_ = Matrix(2 * parties_->x_count + 1, 2);
  // Each area's voltages are rounded in its own way, by too little to matter short of a result.
  const double rounding_pu = parties_->send_updates && origin_.back() < 1 ? voltage_rounding_pu : 0;
  std::vector<std::vector<double>> flows(areas_.size());
  for_each_index(
      static_cast<int>(areas_.size()),
      [&](int party) {
        flows[party] = flows_at(*areas_[party], part_of(origin_, areas_[party]->part->x_nodes), rounding_pu);
      },
      parties_->x_count >= least_shared_x_nodes);
  for (std::size_t party = 0; party < areas_.size(); ++party) {
    const std::vector<int>& x_nodes = areas_[party]->part->x_nodes;
    add_column(flows[party], -1, x_nodes, 0, sides_);
    add_column(areas_[party]->answer.by_share(), -1, x_nodes, 1, sides_);
  }
  for (int row = 0; row < std::ssize(relief_); ++row) {
    sides_[row][0] += (1 - origin_.back()) * relief_[row];
    sides_[row][1] -= relief_[row];
  }
}

void Equivalents::release_factors() const {
  const std::scoped_lock lock(mutex_);
  closed_.clear();
}

std::shared_ptr<const GaugedLu> Equivalents::closed_with(const ReducedArea* own) const {
  const bool has_own = own != nullptr && !parties_->own_x_nodes.empty();
  const auto own_factors = has_own ? own->area().tangent().factors : nullptr;
  const std::shared_ptr<const void> own_border = has_own ? own_factors->border_mark() : parties_;
  std::vector<double> by_slack = has_own ? own->flows(ReducedArea::by_slack) : std::vector<double>();
  std::unique_lock lock(mutex_);
  std::erase_if(closed_, [](const Closed& each) { return each.own_border.expired(); });
  for (const Closed& each : closed_) {
    if (each.own_border.lock() == own_border && is_all_but(each.own_by_slack, by_slack)) {
      return each.factors;
    }
  }
  lock.unlock();
  BoundaryPart whole = surroundings();
  if (has_own) {
    add_boundary_jacobian(*own_factors, own->area().ties(), by_slack, whole.jacobian.view());
  }
  auto factors = std::make_shared<const GaugedLu>(std::move(whole));
  lock.lock();
  return closed_.emplace_back(own_border, std::move(by_slack), std::move(factors)).factors;
}

// The other areas are linear, so the corrector leads to the same place from wherever their X-nodes stand. It is found
// as a step from the origin, whose sides are reduced already.
BoundaryStep Equivalents::solve(const Position& position, const ReducedArea* own) const {
  if (!is_reduced_) {
    return solve_alone(*own, position.boundary.size());
  }
  const KeptReduction::Shared reduced = reduction();
  const int rows = sides_.rows();
  Matrix moved(rows, 1);
  const auto note_moves = [&](std::span<const int> x_nodes) {
    for (const int row : rows_of(x_nodes)) {
      moved[row][0] = position.boundary[row] - origin_[row];
    }
  };
  BoundaryStep step{.sign = reduced->sign()};
  note_moves(own_x_nodes());
  for (const auto& area : areas_) {
    note_moves(area->part->x_nodes);
    step.sign *= area->answer.is_negative() ? -1 : 1;
  }
  moved[rows - 1][0] = position.boundary[rows - 1] - origin_[rows - 1];

  Matrix steps = sides_;
  for (int row = 0; row < rows; ++row) {
    steps[row][0] += (position.boundary.back() - origin_.back()) * steps[row][1];
  }
  reduced->subtract_flows(moved, steps);
  if (own != nullptr) {
    add_column(own->flows(ReducedArea::residuals), -1, own_x_nodes(), 0, steps);
    add_column(own->flows(ReducedArea::by_share), -1, own_x_nodes(), 1, steps);
  }
  const std::shared_ptr<const GaugedLu> closed = closed_with(own);
  closed->solve(steps);
  step.sign *= closed->sign();
  for (const int row : reduced->kept_rows()) {
    steps[row][0] += moved[row][0];
  }
  reduced->expand(steps);
  for (int row = 0; row < rows; ++row) {
    step.corrector.push_back(steps[row][0] - moved[row][0]);
    step.tangent.push_back(steps[row][1]);
  }
  step.corrector.push_back(0);
  step.tangent.push_back(1);
  return step;
}

std::vector<double> Equivalents::mismatches_pu(const Position& position) const {
  if (is_assumed()) {
    return {};
  }
  Matrix sums(2 * parties_->x_count, 1);
  for (const auto& area : areas_) {
    const std::vector<int>& x_nodes = area->part->x_nodes;
    area->is_spared ? add_column(flows_at(*area, part_of(position.boundary, x_nodes), 0), 1, x_nodes, 0, sums)
                    : add_column(area->answer.flows(), 1, x_nodes, 0, sums);
  }
  if (position.area) {
    add_column(position.area->tie_flows(), 1, own_x_nodes(), 0, sums);
  }
  std::vector<double> mismatches(parties_->x_count);
  for (int x_node = 0; x_node < parties_->x_count; ++x_node) {
    const double power = std::hypot(sums[2 * x_node][0], sums[2 * x_node + 1][0]);
    const double either = power / std::min(1.0, std::abs(position.boundary[2 * x_node + 1]));
    mismatches[x_node] = std::isnan(either) ? std::numeric_limits<double>::infinity() : either;
  }
  return mismatches;
}

std::function<void(Matrix&)> Equivalents::solver_with(const ReducedArea& own, StepsOf wanted) const {
  if (!is_reduced_) {
    return {};
  }
  return [reduced = reduction(), closed = closed_with(&own), wanted](Matrix& sides) {
    reduced->reduce(sides);
    closed->solve(sides);
    if (wanted == StepsOf::all) {
      reduced->expand(sides);
    }
  };
}

std::vector<double> Equivalents::response(const Position& position, const ReducedArea& own,
                                          std::span<const std::vector<double>> flows, StepsOf wanted) const {
  if (!is_reduced_) {
    return solve_alone(own, position.boundary.size()).tangent;
  }
  const KeptReduction::Shared reduced = reduction();
  Matrix steps(2 * parties_->x_count + 1, 1);
  for (std::size_t party = 0; party < flows.size(); ++party) {
    add_column(flows[party], -1, areas_[party]->part->x_nodes, 0, steps);
  }
  if (!flows.empty()) {
    reduced->reduce(steps);
  }
  add_column(own.flows(ReducedArea::by_share), -1, own_x_nodes(), 0, steps);
  closed_with(&own)->solve(steps);
  if (wanted == StepsOf::all) {
    reduced->expand(steps);
  }
  std::vector<double> boundary(steps[0], steps[steps.rows()]);
  boundary.push_back(1);
  return boundary;
}

void Equivalents::relieve(std::span<const double> own_flows) {
  Matrix sums(2 * parties_->x_count, 1);
  add_column(own_flows, 1, parties_->own_x_nodes, 0, sums);
  for (const auto& area : areas_) {
    add_column(area->answer.balanced_flows(), 1, area->part->x_nodes, 0, sums);
  }
  relief_.assign(sums[0], sums[sums.rows()]);
  reduce(nullptr);
}

}  // namespace tieline::solver
