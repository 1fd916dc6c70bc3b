#include "solver/batch/owner.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "base/malformed.hpp"
#include "solver/area/near_nose.hpp"
#include "solver/batch/batch_driver.hpp"
#include "solver/batch/detour.hpp"

namespace tieline::solver {
namespace {

/// An area that resonates with its half ties answers a small move of an X-node with far more than their admittance.
BoundaryGrid grid_of(const Interconnection& whole, const BoundaryPart& own, std::span<const double> impedances_pu) {
  std::vector<double> stiffness_pu(whole.x_nodes.size());
  std::ranges::transform(whole.x_nodes, stiffness_pu.begin(), &Interconnection::XNode::admittance_pu);
  for (const auto& [center, part] : whole.parts) {
    part.raise_to_stiffness(stiffness_pu);
  }
  std::string exponents;
  std::string flow_bits;
  for (std::size_t x_node = 0; x_node < stiffness_pu.size(); ++x_node) {
    exponents += BoundaryGrid::exponent_for(stiffness_pu[x_node], false);
    flow_bits += BoundaryGrid::flow_bits_for(impedances_pu[x_node]);
  }
  for (const int x_node : own.x_nodes) {
    exponents[x_node] = BoundaryGrid::exponent_for(std::ldexp(stiffness_pu[x_node], flow_bits[x_node]), true);
  }
  return {std::move(exponents), std::move(flow_bits)};
}

/// Where a part's boundary stands among the interconnection's rows.
std::vector<int> rows_with_slack(const BoundaryPart& part, int x_count) {
  std::vector<int> rows = rows_of(part.x_nodes);
  rows.push_back(2 * x_count);
  return rows;
}

/// From sides to steps.
Matrix closed_inverse(const BoundaryPart& own, const BoundaryPart& outside) {
  BoundaryPart closed{std::vector<int>(own.x_nodes.size()), own.jacobian};
  std::iota(closed.x_nodes.begin(), closed.x_nodes.end(), 0);
  const int size = own.jacobian.rows() * own.jacobian.columns();
  std::transform(closed.jacobian[0], closed.jacobian[0] + size, outside.jacobian[0], closed.jacobian[0], std::plus{});
  Matrix inverse(own.jacobian.columns(), own.jacobian.rows());
  for (int row = 0; row < inverse.columns(); ++row) {
    inverse[row][row] = 1;
  }
  GaugedLu(closed).solve(inverse);
  return inverse;
}

Surroundings surroundings_of(const BaseSolution& own, const BoundaryPart& outside, Matrix kink_sides) {
  Surroundings surroundings{outside.jacobian, closed_inverse(own.part, outside), kink_sides,
                            Matrix(kink_sides.rows() + 1, 1)};
  for (int row = 0; row < std::ssize(own.kink.flows); ++row) {
    kink_sides[row][0] -= own.kink.flows[row];
  }
  multiply_add(surroundings.kink_steps.view(), 1, surroundings.closed.view(), kink_sides.view());
  surroundings.single_closed = SingleMatrix(surroundings.closed);
  return surroundings;
}

/// Turns the reduced sides in the owner's rows into its steps.
template <typename Value>
void solve_own_rows(std::span<const int> own_rows, const MatrixOf<Value>& closed, MatrixOf<Value>& sides) {
  const MatrixOf<Value> own = gather(sides, flow_rows(own_rows));
  MatrixOf<Value> steps(closed.rows(), sides.columns());
  multiply_add(steps.view(), 1, closed.view(), own.view());
  scatter(steps, own_rows, sides);
}

void solve_boundary(const Owner& owner, Matrix& sides) {
  owner.reduction->reduce(sides);
  solve_own_rows(owner.own_rows, owner.surroundings.value().closed, sides);
  owner.reduction->expand(sides);
}

/// How far each X-node moves for mismatches of one pu at them all: the root mean square over a few draws of the signs.
/// Every mismatch also moves the slack, so none counts for less than the bus that moves furthest with that.
std::vector<double> impedances_of(const Owner& owner) {
  constexpr int draws = 8;
  std::minstd_rand random;  // NOLINT(cert-msc32-c,cert-msc51-cpp): replicas draw the same.
  Matrix steps(owner.row_count(), draws);
  std::generate_n(steps[0], (steps.rows() - 1) * draws,
                  [&] { return random() > std::minstd_rand::max() / 2 ? 1 : -1; });
  solve_boundary(owner, steps);
  const auto move_of = [&](int row) {
    return std::sqrt(std::transform_reduce(steps[row], steps[row] + draws, steps[row], 0.0) / draws);
  };
  std::vector<double> impedances(owner.halves.size(), move_of(steps.rows() - 1) * owner.interconnection->move_by_slack);
  for (int row = 0; row + 1 < steps.rows(); ++row) {
    // The middle of a long tie moves far by itself, which no bus feels: through its two halves in parallel.
    impedances[row / 2] =
        std::max(impedances[row / 2], move_of(row) - 0.5 / owner.interconnection->x_nodes[row / 2].admittance_pu);
  }
  return impedances;
}

/// The few that resist a common rise of their X-nodes most, if that many resist it firmly.
std::set<CenterId> firmest_areas(const Interconnection& whole) {
  constexpr std::size_t several = 4;
  std::vector<std::pair<double, CenterId>> firm;
  for (const auto& [center, part] : whole.parts) {
    double stiffness_pu = 0;
    for (int row = 1; row < part.jacobian.rows(); row += 2) {
      for (int column = 1; column < part.jacobian.rows(); column += 2) {
        stiffness_pu += part.jacobian[row][column];
      }
    }
    if (stiffness_pu * hidden_impedance_pu > 1) {
      firm.emplace_back(stiffness_pu, center);
    }
  }
  std::ranges::sort(firm, std::greater{});
  std::set<CenterId> firmest;
  for (const auto& [stiffness_pu, center] : std::span(firm).first(firm.size() < several ? 0 : several)) {
    firmest.insert(center);
  }
  return firmest;
}

}  // namespace

Surroundings empty_surroundings(const LaneArea& area) {
  LinearLanes linear(area.tables, fewest_lanes);
  linear.clear(area.tables);
  // One lane has a unit of slack, and the next a unit of it past zero.
  linear.steps(area.tables.node_count, 0, 0) = 1;
  linear.steps(area.tables.node_count, 1, 1) = 1;
  const PerLane<double> turns = area.held.reference_turns(linear);
  Surroundings surroundings{Matrix(0, 1), Matrix(1, 0), Matrix(0, 1), Matrix(1, 1), -1 / turns[0]};
  surroundings.kink_steps[0][0] = -turns[1] / turns[0];
  return surroundings;
}

Owner::Owner(std::shared_ptr<const LaneArea> own_area, std::shared_ptr<const Interconnection> whole,
             std::vector<std::vector<int>> batches, GeneralPath general_path, OutageMemory& outage_memory)
    : area(std::move(own_area)),
      interconnection(std::move(whole)),
      general(std::move(general_path)),
      memory(outage_memory),
      halves(interconnection->x_nodes.size()),
      batches_(std::move(batches)),
      firmest_(firmest_areas(*interconnection)) {
  const CenterId center = area->base->solver->center();
  const BoundaryPart& own = area->base->part;
  if (own.x_nodes.empty() && !area->base->reference) {
    return;
  }
  std::vector<TieId> ids(halves.size());
  std::ranges::transform(interconnection->x_nodes, ids.begin(), &Interconnection::XNode::id);
  ties = std::make_shared<const std::vector<TieId>>(std::move(ids));
  const int x_count = static_cast<int>(halves.size());
  require(std::ranges::all_of(own.x_nodes, [&](int x_node) { return x_node < x_count; }),
          "the base case's live ties are those of the equivalents");
  own_rows = rows_with_slack(own, x_count);
  reduced_kink = Matrix(row_count(), 1);
  for (const auto& [other, part] : interconnection->parts) {
    for (const int x_node : part.x_nodes) {
      ++halves[x_node];
    }
    if (other != center) {
      const std::vector<float>& kink = interconnection->kinks.at(other);
      others.push_back({other, rows_with_slack(part, x_count), {}, {part, kink, area->base->state.slack}, others_rows});
      others_rows += part.jacobian.rows();
      for (std::size_t row = 0; row < kink.size(); ++row) {
        reduced_kink[others.back().rows[row]][0] -= kink[row];
      }
    }
  }
  reduction = interconnection->reduction;
  reduction->reduce(reduced_kink);
  surroundings = own.x_nodes.empty()
                     ? empty_surroundings(*area)
                     : surroundings_of(*area->base, reduction->equivalent(), gather(reduced_kink, flow_rows(own_rows)));
  joined.emplace(area->tables, area->live_ties, &*surroundings, area->ends_of_half_ties());

  const std::vector<double> impedances_pu = impedances_of(*this);
  grid = grid_of(*interconnection, own, impedances_pu);
  own_grid = grid.part(own.x_nodes);
  for (Party& party : others) {
    party.grid = grid.part(interconnection->parts.at(party.center).x_nodes);
  }
  for (int x_node = 0; x_node < x_count; ++x_node) {
    impedance_pu = std::max(impedance_pu, impedances_pu[x_node] / grid.weight_of_row(2 * x_node));
  }
}

const RoundedReduction& Owner::rounded() const {
  std::call_once(rounded_once_, [this] { rounded_.emplace(*reduction); });
  return rounded_.value();
}

void Owner::solve_reduced(SingleMatrix& sides) const {
  solve_own_rows(own_rows, surroundings.value().single_closed, sides);
  rounded().expand(sides);
}

const SingleMatrix& Owner::steps_by_own_rows() const {
  std::call_once(steps_once_, [this] {
    steps_by_own_rows_ = SingleMatrix(row_count(), static_cast<int>(own_rows.size()));
    for (int column = 0; const int row : own_rows) {
      steps_by_own_rows_[row][column++] = 1;
    }
    rounded().expand(steps_by_own_rows_);
  });
  return steps_by_own_rows_;
}

bool Owner::keeps_a_firm_area(std::span<const int> dark_x_nodes) const {
  return firmest_.empty() || std::ranges::any_of(firmest_, [&](CenterId center) {
           const std::vector<int>& x_nodes = interconnection->parts.at(center).x_nodes;
           return center != area->base->solver->center() &&
                  std::ranges::find_first_of(x_nodes, dark_x_nodes) == x_nodes.end();
         });
}

const PerCenter<double>& Owner::frailties_in_reach(const PerCenter<peer::Answer>& answers) const {
  std::call_once(frailties_once_, [&] {
    std::vector<AreaWeakness> areas;
    for (const auto& [center, part] : interconnection->parts) {
      areas.push_back({&part, center == area->base->solver->center()
                                  ? frailty_in_base(area->tables, others_hold_voltage(center))
                                  : value_of_grade(answers.at(center).batch().frailty(), least_frailty)});
    }
    const std::vector<double> frailties = frailties_within_reach(
        areas, static_cast<int>(halves.size()), [this](Matrix& sides) { solve_boundary(*this, sides); });
    for (std::size_t index = 0; const auto& [center, part] : interconnection->parts) {
      frailties_in_reach_[center] = frailties[index++];
    }
  });
  return frailties_in_reach_;
}

std::shared_ptr<SolveDriver> Owner::conduct(std::size_t batch) const {
  return conduct_batch(shared_from_this(), batches_.at(batch));
}

std::shared_ptr<const OutageOwner> own_outages(std::shared_ptr<const LaneArea> area,
                                               std::shared_ptr<const Interconnection> interconnection,
                                               std::vector<std::vector<int>> batches, GeneralPath general,
                                               OutageMemory& memory) {
  auto owner = std::make_shared<const Owner>(std::move(area), std::move(interconnection), std::move(batches),
                                             std::move(general), memory);
  owner->area->set_owner(owner);
  return owner;
}

}  // namespace tieline::solver
