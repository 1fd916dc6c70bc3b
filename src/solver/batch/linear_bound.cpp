#include "solver/batch/linear_bound.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/spare_threads.hpp"
#include "solver/algebra/wide_loops.hpp"
#include "solver/batch/constants.hpp"
#include "solver/batch/lane_area.hpp"

namespace tieline::solver {
namespace {

Matrix product(View<const double> a, const Matrix& b) {
  Matrix result(a.rows, b.columns());
  if (a.rows > 0) {
    multiply_add(result.view(), 1, a, b.view());
  }
  return result;
}

/// ln(1 + x), to the last bit that matters for |x| up to bound::most_input.
double small_log(double x) {
  return x * (1 - x * (1.0 / 2 - x * (1.0 / 3 - x * (1.0 / 4 - x * (1.0 / 5)))));
}

/// Its group reaches the regulated bus only through other areas, if at all, so the factors are not the true Jacobian's.
bool has_drooping_controller(const Tables& tables) {
  return std::ranges::any_of(tables.base.network.groups, [&](const VoltageGroup& group) {
    return is_held(tables.base.state, group.controller) &&
           tables.inverse_pivots[tables.solves.position_of[group.controller]].q_by_magnitude == 1;
  });
}

/// A common turn of the X-nodes turns every bus alike. Near a resonance, factors in single precision miss that by far.
bool has_accurate_responses(const Tables& tables) {
  LinearLanes linear(tables, fewest_lanes);
  linear.clear(tables);
  for (int x_node = tables.bus_count; x_node < tables.node_count; ++x_node) {
    linear.steps(x_node, 0, 0) = 1;
  }
  kernels_for(fewest_lanes).backward(tables, 0, tables.bus_count, linear);
  return std::ranges::all_of(std::span(tables.solves.node_at).first(tables.bus_count), [&](Node bus) {
    const int position = tables.solves.position_of[bus];
    return tables.base.network.energised[bus] == 0 ||
           std::abs(linear.steps(position, 0, 0) - 1) + std::abs(linear.steps(position, 1, 0)) < bound::response_error;
  });
}

}  // namespace

LinearBound::LinearBound(const LaneArea& area)
    : area_(area), is_accurate_(has_accurate_responses(area.tables) && !has_drooping_controller(area.tables)) {
  const BaseSolution& base = *area.base;
  for (const int tie : area.live_ties) {
    const Line& line = base.network.lines[base.network.branch_count + tie];
    const Terminal x_node = area.tables.terminal(line.to);
    const Terminal bus = area.tables.terminal(line.from);
    const Complex mutual = end_flow(0, line.y_tf, x_node, bus).power;
    halves_.push_back({1 / x_node.vm, end_flow(line.y_tt, line.y_tf, x_node, bus).power, 1.0 / mutual,
                       1 / (2 * std::abs(mutual) * bound::mismatch_pu)});
  }
  const Matrix& exact = area.settled->exact_jacobian();
  flows_ = Matrix(exact.rows(), exact.columns() + 1);
  for (int row = 0; row < exact.rows(); ++row) {
    *std::copy_n(exact[row], exact.columns(), flows_[row]) = base.kink.flows.empty() ? 0 : base.kink.flows[row];
  }
  const RemainderForm form(area.tables, area.tables.tie_gains);
  slack_ = form.slack;
  sort_close_limits(form, find_responses(form));
  measure_base_solution();
  bound_slip();
}

// docs/internals/linear-bound.md derives each term.
void LinearBound::bound_slip() {
  const Matrix& rounded = area_.base->part.jacobian;
  const int rows = rounded.rows();
  for (int first = 0; first < rows; first += 2) {
    double flow_squared = 0;
    double by_logarithm = 0;
    for (const int row : {first, first + 1}) {
      double error_squared = 0;
      double by_turn = 0;
      for (int input = 0; input < flows_.columns(); ++input) {
        const double exact = flows_[row][input];
        const double error = input <= rows ? exact - rounded[row][input] : 0;
        flow_squared += exact * exact / ceiling_[input];
        error_squared += error * error / ceiling_[input];
      }
      for (int input = 0; input < rows; input += 2) {
        by_turn += rounded[row][input];
        by_logarithm = std::max(
            by_logarithm, std::abs(rounded[row][input + 1]) * halves_[input / 2].inverse_vm / ceiling_[input + 1] / 2);
      }
      slip_.by_q = std::max(slip_.by_q, std::sqrt(error_squared));
      slip_.by_turn = std::max(slip_.by_turn, std::abs(by_turn));
    }
    const Half& half = halves_[first / 2];
    const double rise = half.inverse_vm / std::sqrt(ceiling_[first + 1]);
    const double mutual = std::sqrt(flow_squared) + 2 * rise * std::abs(half.flow);
    const double bend =
        2 * rise * (rise * std::abs(half.flow) + mutual) + mutual * mutual * std::abs(half.inverse_mutual) / 2;
    slip_.by_square = std::max(slip_.by_square, bound::higher_orders * (by_logarithm + bend));
  }
}

// Beside a link of almost no impedance its mismatches are far from nothing, and a resonance magnifies them.
void LinearBound::measure_base_solution() {
  const BaseSolution& base = *area_.base;
  const std::vector<Complex> mismatches = relief_at(base.network, base.state);
  std::vector<Pair> side(base.network.node_count());
  for (Node bus = 0; bus < base.network.bus_count(); ++bus) {
    if (base.network.energised[bus] != 0) {
      const bool held = is_held(base.state, bus);
      side[bus] = {mismatches[bus].real(),
                   held ? base.state.vm[bus] - base.network.buses[bus].plant.set_point : mismatches[bus].imag()};
      const double mismatch_pu = std::max(std::abs(side[bus].p), held ? 0 : std::abs(side[bus].q));
      base_mismatch_pu_ = std::max(base_mismatch_pu_, mismatch_pu / area_.tables.impedance.tolerated_share(bus));
    }
  }
  for (int index = 0; index < std::ssize(base.network.groups); ++index) {
    const GroupOutputs& outputs = area_.tables.groups.outputs;
    const Node bus = base.network.groups[index].controller;
    side[bus].q = is_held(base.state, bus) ? outputs.measured_vm(index) - base.network.groups[index].set_point : 0;
  }
  base.factors.forward(side);
  for (const int tie : area_.live_ties) {
    const Pair pending = side[base.network.bus_count() + tie];
    base_pending_pu_ = std::max({base_pending_pu_, std::abs(pending.p), std::abs(pending.q)});
  }
}

// Takes the inputs one to a lane. The slack's are the last two.
void LinearBound::respond(const RemainderForm& form, int begin, int end, Matrix& rows, std::span<double, 2> by_slack) {
  const Tables& tables = area_.tables;
  const int count = flows_.columns();
  const auto at = [&](LaneArray<float, 2>& array, int input, int lane) -> float& {
    return array(area_.held.position_of(input), input % 2, lane);
  };
  const Kernels& kernels = kernels_for(most_lanes);
  LinearLanes linear(tables, most_lanes);
  LaneArray<float, 2> slopes(tables.node_count + 1, most_lanes);
  for (int first = begin; first < end; first += most_lanes) {
    const int width = std::min(most_lanes, count - first);
    linear.clear(tables);
    for (int lane = 0; lane < width; ++lane) {
      at(linear.steps, first + lane, lane) = 1;
    }
    kernels.backward(tables, 0, tables.bus_count, linear);
    kernels.weigh(tables, form.weights, linear, slopes);
    for (int input = 0; input < count; ++input) {
      std::copy_n(&at(slopes, input, 0), width, form_[input] + first);
    }
    for (int limit = 0; limit < rows.columns(); ++limit) {
      for (const Tables::Sensitivity& term : form.close[limit]) {
        for (int lane = 0; lane < width; ++lane) {
          rows[first + lane][limit] += double{term.by_angle} * linear.steps(term.position, 0, lane) +
                                       double{term.by_magnitude} * linear.steps(term.position, 1, lane);
        }
      }
    }
    for (int input = std::max(first, count - 2); input < first + width; ++input) {
      for (int bus = 0; bus < tables.bus_count; ++bus) {
        by_slack[input % 2] = std::max<double>(by_slack[input % 2], std::abs(linear.steps(bus, 0, input - first)));
      }
    }
    if (const auto bus = area_.base->reference) {
      std::copy_n(linear.steps.row(area_.position_of(*bus)), width, reference_[0] + first);
    }
  }
}

// Gives the close limits' rows, transposed.
Matrix LinearBound::find_responses(const RemainderForm& form) {
  const int count = flows_.columns();
  form_ = Matrix(count, count);
  reference_ = Matrix(1, count);
  Matrix rows(count, static_cast<int>(form.bounds.size()));
  std::array<double, 2> by_slack{};
  // The area's first questions all wait for this.
  for_each_block(count, 4 * most_lanes,
                 [&](int first, int size) { respond(form, first, first + size, rows, by_slack); });
  most_by_slack_ = std::ranges::max(by_slack);
  form_[count - 2][count - 2] += form.slack_weight;
  for (int row = 0; row < count; ++row) {
    for (int column = 0; column < row; ++column) {
      form_[row][column] = form_[column][row] = std::midpoint(form_[row][column], form_[column][row]);
    }
    // An input that moves nothing must not leave the matrix singular.
    form_[row][row] = std::abs(form_[row][row]) * (1 + bound::form_rounding) + 1;
  }
  for (int row = 0; row < count; ++row) {
    ceiling_.push_back(0);
    for (int column = 0; column < count; ++column) {
      ceiling_.back() += std::abs(form_[row][column]) * std::sqrt(form_[row][row] / form_[column][column]);
    }
  }
  return rows;
}

// By Cauchy and Schwarz, (g w)^2 <= (g M^-1 g) (w M w).
void LinearBound::sort_close_limits(const RemainderForm& form, const Matrix& rows) {
  if (rows.columns() == 0) {
    close_ = Matrix(0, rows.rows());
    return;
  }
  Matrix solved = rows;
  DenseLu(form_).solve(solved.view());
  const std::vector<double> norms = column_products(rows, solved);
  std::vector<std::pair<double, int>> reachable;
  for (int limit = 0; limit < rows.columns(); ++limit) {
    const double margin = std::min(-form.bounds[limit].lowest, form.bounds[limit].highest) -
                          form.bounds[limit].rounding * bound::most_input;
    if (const double least = margin > 0 && norms[limit] >= 0 ? margin * margin / norms[limit] : 0; !(least > 1)) {
      reachable.emplace_back(least > 0 ? least : 0, limit);
    }
  }
  std::ranges::sort(reachable);
  close_ = Matrix(static_cast<int>(reachable.size()), rows.rows());
  for (int place = 0; const auto& [least, limit] : reachable) {
    for (int input = 0; input < rows.rows(); ++input) {
      close_[place][input] = rows[input][limit];
    }
    ++place;
    bounds_.push_back(form.bounds[limit]);
    least_forms_.push_back(least);
  }
}

void LinearBound::drop_the_hopeless(const Matrix& predictions, std::vector<int>& places) const {
  std::vector<double> forms(predictions.columns());
  run_wide([&] {
    for (int row = 0; row < predictions.rows(); ++row) {
      std::transform(
          forms.begin(), forms.end(), predictions[row], forms.begin(),
          [weight = halves_[row / 2].by_flow](double form, double flow) { return form + weight * flow * flow; });
    }
  });
  std::erase_if(places, [&](int place) { return !(forms[place] < bound::hopeless_form); });
}

LinearBound::Inputs LinearBound::inputs_of(const Matrix& boundaries) const {
  const int slack_row = boundaries.rows() - 1;
  const int count = boundaries.columns();
  Inputs inputs{Matrix(slack_row + 2, count), std::vector<double>(count)};
  const double share = 1.0 / static_cast<double>(halves_.size());
  run_wide([&] {
    for (int row = 0; row < slack_row; row += 2) {
      std::transform(inputs.turns_rad.begin(), inputs.turns_rad.end(), boundaries[row], inputs.turns_rad.begin(),
                     [share](double turn, double angle) { return turn + share * angle; });
    }
    for (int row = 0; row < slack_row; row += 2) {
      std::transform(boundaries[row], boundaries[row] + count, inputs.turns_rad.begin(), inputs.values[row],
                     std::minus{});
      const double inverse_vm = halves_[row / 2].inverse_vm;
      std::transform(boundaries[row + 1], boundaries[row + 1] + count, inputs.values[row + 1],
                     [inverse_vm, vm = 1 / inverse_vm](double change) { return vm * small_log(change * inverse_vm); });
    }
  });
  std::copy_n(boundaries[slack_row], count, inputs.values[slack_row]);
  std::transform(boundaries[slack_row], boundaries[slack_row] + count, inputs.values[slack_row + 1],
                 [base = area_.base->state.slack](double change) { return past_zero(base + change, base); });
  return inputs;
}

double LinearBound::most_form(double tie_weight) const {
  return std::min(1 - base_mismatch_pu_ / bound::mismatch_pu,
                  1 / tie_weight - base_pending_pu_ / bound::pending_flow_pu);
}

std::vector<double> LinearBound::ceilings_of(const Matrix& inputs) const {
  std::vector<double> forms(inputs.columns());
  run_wide([&] {
    for (int row = 0; row < inputs.rows(); ++row) {
      std::transform(forms.begin(), forms.end(), inputs[row], forms.begin(),
                     [weight = ceiling_[row]](double form, double input) { return form + weight * input * input; });
    }
  });
  return forms;
}

std::vector<double> LinearBound::forms_of(const Matrix& inputs, double tie_weight) const {
  std::vector<double> forms = ceilings_of(inputs);
  std::vector<int> places;
  for (int place = 0; place < inputs.columns(); ++place) {
    if (forms[place] > most_form(tie_weight)) {
      places.push_back(place);
    }
  }
  // The matrix is symmetric, so the blocks below its diagonal count twice and those above it not at all.
  constexpr int block = 48;
  const Matrix rest = columns_of(inputs, places);
  Matrix sums(rest.rows(), rest.columns());
  for (int first = 0; first < rest.rows(); first += block) {
    const int size = std::min(block, rest.rows() - first);
    const View<double> target = sums.view().part(first, 0, size, rest.columns());
    multiply_add(target, 2, form_.view().part(first, 0, size, first), rest.view().part(0, 0, first, rest.columns()));
    multiply_add(target, 1, form_.view().part(first, first, size, size),
                 rest.view().part(first, 0, size, rest.columns()));
  }
  for (int column = 0; const double form : column_products(rest, sums)) {
    forms[places[column++]] = form;
  }
  return forms;
}

std::vector<int> LinearBound::within_bounds(const Matrix& inputs, std::vector<double> forms, double tie_weight) const {
  const int count = inputs.columns();
  const int slack_row = inputs.rows() - 2;
  std::vector<double> sizes(count);
  run_wide([&] {
    for (int row = 0; row <= slack_row; ++row) {
      const double scale = row < slack_row ? 1 : most_by_slack_;
      std::transform(sizes.begin(), sizes.end(), inputs[row], sizes.begin(),
                     [scale](double size, double input) { return std::max(size, scale * std::abs(input)); });
    }
  });
  // The form of a question that has failed is infinite.
  const auto demand = [&](const double* values, RemainderForm::Bounds bounds) {
    for (int place = 0; place < count; ++place) {
      const double error = bounds.rounding * sizes[place];
      const bool is_within = values[place] - error >= bounds.lowest && values[place] + error <= bounds.highest;
      forms[place] = is_within ? forms[place] : std::numeric_limits<double>::infinity();
    }
  };
  demand(sizes.data(), {0, bound::most_input});
  // The units' distance from their slopes is convex, so a part of the range leaves at most that part of it.
  demand(inputs[slack_row], {slack_.lowest / tie_weight, slack_.highest / tie_weight});
  const auto holds = [most = most_form(tie_weight)](double form) { return form <= most; };
  double largest = 0;
  for (const double form : forms) {
    largest = holds(form) ? std::max(largest, form) : largest;
  }
  const int reached = static_cast<int>(std::ranges::upper_bound(least_forms_, largest) - least_forms_.begin());
  const Matrix values = product(close_.view().part(0, 0, reached, inputs.rows()), inputs);
  for (int limit = 0; limit < reached; ++limit) {
    demand(values[limit], bounds_[limit]);
  }
  std::vector<int> places;
  for (int place = 0; place < count; ++place) {
    if (holds(forms[place])) {
      places.push_back(place);
    }
  }
  return places;
}

// At an X-node the first-order change of the flow S is 2 a S + b d. That gives d, and with it the true flow.
Matrix LinearBound::flow_changes(const Matrix& boundaries, const Matrix& inputs) const {
  Matrix flows = product(flows_.view(), inputs);
  run_wide([&] {
    for (int row = 0; row < flows.rows(); row += 2) {
      const Half half = halves_[row / 2];
      for (int place = 0; place < flows.columns(); ++place) {
        const Complex first_order = Complex(flows[row][place], flows[row + 1][place]) -
                                    2 * inputs[row + 1][place] * half.inverse_vm * half.flow;
        const Complex across = first_order * half.inverse_mutual;
        const Complex mutual = first_order * (1.0 + across * (1.0 / 2 + across * (1.0 / 6)));
        const double rise = boundaries[row + 1][place] * half.inverse_vm;
        const Complex change = mutual + rise * (2 + rise) * (half.flow + mutual);
        flows[row][place] = change.real();
        flows[row + 1][place] = change.imag();
      }
    }
  });
  return flows;
}

std::vector<double> LinearBound::reference_turns(const Inputs& inputs, std::span<const int> places) const {
  std::vector<double> turns(places.size());
  if (area_.base->reference) {
    const Matrix within = product(reference_.view(), inputs.values);
    std::ranges::transform(places, turns.begin(),
                           [&](int place) { return inputs.turns_rad[place] + within[0][place]; });
  }
  return turns;
}

LinearBound::Proved LinearBound::prove(const Matrix& boundaries, const Matrix& predictions, std::vector<int> places,
                                       double tie_weight) const {
  if (!is_accurate_) {
    return {};
  }
  drop_the_hopeless(predictions, places);
  const Matrix tried = columns_of(boundaries, places);
  const Inputs inputs = inputs_of(tried);
  const std::vector<double> forms = forms_of(inputs.values, tie_weight);
  const std::vector<int> passed = within_bounds(inputs.values, forms, tie_weight);
  Proved proved{.flow_changes_pu = flow_changes(columns_of(tried, passed), columns_of(inputs.values, passed)),
                .reference_turns_rad = reference_turns(inputs, passed)};
  for (const int place : passed) {
    proved.places.push_back(places[place]);
  }
  return proved;
}

LinearBound::Proved LinearBound::prove_faint(const Matrix& boundaries, std::span<const int> places, double tie_weight,
                                             double slip_pu) const {
  if (!is_accurate_) {
    return {};
  }
  const Inputs inputs = inputs_of(boundaries);
  const std::vector<double> ceilings = ceilings_of(inputs.values);
  std::vector<double> forms(ceilings.size(), std::numeric_limits<double>::infinity());
  for (const int place : places) {
    const double square = ceilings[place];
    if (slip_.by_q * std::sqrt(square) + slip_.by_square * square + slip_.by_turn * std::abs(inputs.turns_rad[place]) <
        slip_pu) {
      forms[place] = square;
    }
  }
  Proved proved{within_bounds(inputs.values, std::move(forms), tie_weight)};
  proved.reference_turns_rad = reference_turns(inputs, proved.places);
  return proved;
}

}  // namespace tieline::solver
