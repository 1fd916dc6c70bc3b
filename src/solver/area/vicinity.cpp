#include "solver/area/vicinity.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "solver/algebra/wide_loops.hpp"
#include "solver/area/constants.hpp"

namespace tieline::solver {
namespace {

/// A block by rows.
using Quad = double __attribute__((vector_size(sizeof(Block)), aligned(alignof(Block)), may_alias));

Quad& as_quad(Block& block) {
  return reinterpret_cast<Quad&>(block);
}

const Quad& as_quad(const Block& block) {
  return reinterpret_cast<const Quad&>(block);
}

void add_product(Pair& sum, double sign, const Block& block, Pair step) {
  sum.p += sign * (block.p_by_angle * step.p + block.p_by_magnitude * step.q);
  sum.q += sign * (block.q_by_angle * step.p + block.q_by_magnitude * step.q);
}

/// Calls `visit` with each slot of a row, once.
void for_each_slot(const Pattern& pattern, int position, const auto& visit) {
  const Pattern::Row& row = pattern.rows()[position];
  for (int slot = row.lower; slot < row.pivot + (position < pattern.interior_count() ? 1 : 0); ++slot) {
    visit(slot);
  }
  for (int slot = row.upper; slot < row.end; ++slot) {
    visit(slot);
  }
}

std::vector<Node> nodes_of(const VoltageGroup& group) {
  std::vector<Node> nodes{group.controller, group.regulated};
  std::ranges::transform(group.members, std::back_inserter(nodes), &GroupMember::bus);
  return nodes;
}

/// By position: `open`, the neighbours of the plants among them, the ancestors of all, and all nodes of their groups.
std::vector<std::uint8_t> closure_of(const Interior& area, std::vector<Node> open) {
  const Layout& layout = *area.problem().layout;
  const Pattern& pattern = *layout.pattern;
  std::vector<std::uint8_t> is_near(pattern.interior_count());
  is_near.resize(pattern.node_count(), 1);
  const auto has_near = [&](Node node) { return is_near[pattern.position_of(node)] != 0; };
  for (std::size_t index = 0, given = open.size(); index < given; ++index) {
    if (open[index] < pattern.interior_count() && area.network().buses[open[index]].plant.regulates) {
      std::ranges::transform(layout.ends_of_row(pattern.position_of(open[index])), std::back_inserter(open),
                             &Layout::End::far);
    }
  }
  while (!open.empty()) {
    const Node node = open.back();
    open.pop_back();
    if (const int row = pattern.position_of(node); std::exchange(is_near[row], 1) == 0) {
      std::ranges::transform(pattern.reach(row) | std::views::take(1), std::back_inserter(open),
                             [&](int parent) { return pattern.node_at(parent); });
    }
    for (const VoltageGroup& group :
         std::span(area.network().groups).first(open.empty() ? area.network().groups.size() : 0)) {
      if (const std::vector<Node> nodes = nodes_of(group); std::ranges::any_of(nodes, has_near)) {
        std::ranges::copy_if(nodes, std::back_inserter(open), std::not_fn(has_near));
      }
    }
  }
  return is_near;
}

/// It holds its voltage whatever that takes, or makes what it does whatever its voltage.
void freeze(Plant& plant, Mode mode) {
  if (mode == Mode::holding) {
    plant.q_max = std::numeric_limits<double>::infinity();
    plant.q_min = -plant.q_max;
  } else {
    plant.scheduled.imag(given_reactive(plant, mode));
    plant.regulates = false;
  }
}

template <typename Value>
std::vector<Value> picked(const std::vector<Value>& by_node, std::span<const Node> nodes) {
  std::vector<Value> values(nodes.size());
  std::ranges::transform(nodes, values.begin(), [&](Node node) { return by_node[node]; });
  return values;
}

}  // namespace

std::vector<Node> nodes_reached(const Interior& area, std::span<const Pair> step, double share_step, Reach reach) {
  std::vector<Node> nodes;
  for (const auto [from, to] : area.packed().ends) {
    const double turn = continuation::angle_weight * std::abs(step[from].p - step[to].p);
    if (from != to && !(std::max({turn, std::abs(step[from].q), std::abs(step[to].q)}) <= reach.move_pu)) {
      nodes.insert(nodes.end(), {from, to});
    }
  }
  std::vector<Pair> longer(step.size());
  std::ranges::transform(step, longer.begin(),
                         [&](Pair each) { return Pair{reach.overstep * each.p, reach.overstep * each.q}; });
  const double share = reach.overstep * share_step;
  for (const Breach& breach :
       area.breaches(area.state().modes, area.regulated_after(longer, share), area.reactive_after(longer, share))) {
    if (const Plant& plant = area.network().buses[breach.bus].plant; plant.q_min < plant.q_max) {
      nodes.push_back(breach.bus);
    }
  }
  return nodes;
}

std::shared_ptr<const Vicinity> Vicinity::around(const Interior& start, std::vector<Node> nodes, double most_part) {
  if (const std::optional<Node> anchor = start.problem().anchor) {
    nodes.push_back(*anchor);
  }
  const Pattern& pattern = *start.problem().layout->pattern;
  const std::vector<std::uint8_t> is_near = closure_of(start, std::exchange(nodes, {}));
  for (int position = 0; position < pattern.node_count(); ++position) {
    if (is_near[position] != 0) {
      nodes.push_back(pattern.node_at(position));
    }
  }
  const auto near_buses = static_cast<double>(std::ssize(nodes) - start.network().tie_count());
  const bool is_worth_it = near_buses > 0 && near_buses <= most_part * pattern.interior_count();
  return is_worth_it ? std::make_shared<const Vicinity>(start, std::move(nodes)) : nullptr;
}

Vicinity::Vicinity(const Interior& start, std::vector<Node> nodes)
    : start_(start), nodes_(std::move(nodes)), near_of_(start.network().node_count(), -1) {
  for (Node near = 0; near < std::ssize(nodes_); ++near) {
    near_of_[nodes_[near]] = near;
  }
  const Problem& whole = start.problem();
  is_frozen_.resize(nodes_.size());
  for (Node near = 0; near < std::ssize(nodes_); ++near) {
    if (std::ranges::any_of(whole.layout->ends_of_row(whole.layout->pattern->position_of(nodes_[near])),
                            std::bind_front(&Vicinity::leads_far, this))) {
      rim_.push_back(near);
      is_frozen_[near] =
          nodes_[near] < start.network().bus_count() && start.network().buses[nodes_[near]].plant.regulates;
    }
  }
  const auto network = std::make_shared<const Network>(near_network());
  std::vector<std::pair<Node, Node>> edges;
  for (const Line& line : network->lines) {
    edges.emplace_back(line.from, line.to);
  }
  const auto problem = std::make_shared<Problem>(
      Problem{.layout = std::make_shared<const Layout>(std::move(edges),
                                                       std::make_shared<const Pattern>(*whole.layout->pattern, nodes_)),
              .network = network,
              .start = near_state(whole.start),
              .scope = whole.scope,
              .anchor = whole.anchor ? std::optional(near_of_[*whole.anchor]) : std::nullopt,
              .tolerance_pu = whole.tolerance_pu,
              .base_sign = start.sign() * start.tangent().factors->sign_of_pivots(nodes_)});
  problem_ = problem;
  auto packed = std::make_shared<PackedNetwork>(*problem->layout, *network);
  packed->impedance = start.packed().impedance.at_nodes(nodes_);
  packed->largest_admittance_pu = start.packed().largest_admittance_pu;
  packed_ = std::move(packed);
  solve_far_columns();
  reduce_far_buses();
  const std::span buses = std::span(nodes_).first(network->bus_count());
  problem->set_point_relief = picked(whole.set_point_relief, buses);
  problem->relief = picked(whole.relief, buses);
  problem->relief.resize(nodes_.size());
  for (std::size_t node = 0; node < nodes_.size(); ++node) {
    problem->relief[node] += Complex(reduced_[by_share_column][node].p, reduced_[by_share_column][node].q);
  }
}

bool Vicinity::leads_far(const Layout::End& end) const {
  return near_of_[end.far] < 0 && start_.network().lines[end.line].live;
}

Network Vicinity::near_network() const {
  const Network& whole = start_.network();
  const std::span buses = std::span(nodes_).first(nodes_.size() - whole.tie_count());
  Network network{.base_mva = whole.base_mva,
                  .rules = whole.rules,
                  .buses = picked(whole.buses, buses),
                  .energised = picked(whole.energised, nodes_),
                  .far_buses = whole.bus_count() - static_cast<int>(buses.size())};
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    if (is_frozen_[bus]) {
      freeze(network.buses[bus].plant, start_.state().modes[nodes_[bus]]);
    }
  }
  const auto add_line = [&](Line line) {
    line.from = near_of_[line.from];
    line.to = near_of_[line.to];
    network.lines.push_back(line);
  };
  for (int index = 0; const auto& [from, to] : std::span(start_.problem().layout->edges).first(whole.branch_count)) {
    if (near_of_[from] >= 0 && near_of_[to] >= 0) {
      add_line(whole.lines[index]);
    }
    ++index;
  }
  network.branch_count = static_cast<int>(network.lines.size());
  for (const Line& tie : std::span(whole.lines).subspan(whole.branch_count)) {
    // A far one is a part of S. It keeps its place and its stiffness as a loop, which carries nothing.
    const Line loop{tie.to, tie.to, -tie.y_ft, tie.y_ft, tie.y_ft, -tie.y_ft, 1, 0, tie.live};
    add_line(near_of_[tie.from] >= 0 ? tie : loop);
  }
  for (const Unit& unit : whole.units) {
    if (near_of_[unit.bus] >= 0) {
      network.units.emplace_back(unit).bus = near_of_[unit.bus];
    }
  }
  for (const VoltageGroup& group : whole.groups) {
    if (const Node controller = near_of_[group.controller]; controller >= 0) {
      network.buses[controller].plant.group = static_cast<int>(network.groups.size());
      network.groups.push_back({controller, near_of_[group.regulated], group.set_point, group.slope, group.members});
      for (GroupMember& member : network.groups.back().members) {
        member.bus = near_of_[member.bus];
      }
    }
  }
  return network;
}

void Vicinity::solve_far_columns() {
  halfway_.fill(std::vector<Pair>(near_of_.size()));
  start_.add_by_slack(1, halfway_[by_slack_column]);
  halfway_[by_share_column] = start_.residuals_by_share();
  for (const PackedNetwork::Regulator& regulator : start_.packed().regulators) {
    halfway_[by_rise_column][regulator.bus].q = is_held(start_.state(), regulator.bus) ? 1 : 0;
  }
  start_.tangent().factors->solve(Triangle::lower,
                                  std::array{halfway_[0].data(), halfway_[1].data(), halfway_[2].data()});
}

void Vicinity::reduce_far_buses() {
  const Layout& layout = *start_.problem().layout;
  const Pattern& whole = *layout.pattern;
  const Pattern& near = *problem_->layout->pattern;
  const std::span factors = start_.tangent().factors->blocks();
  blocks_.resize(near.slot_count());
  reduced_.fill(std::vector<Pair>(nodes_.size()));
  std::vector<int> slot_of(whole.node_count(), -1);  // By position of the whole area, in the present row.
  for (const Node node : rim_) {
    const int position = whole.position_of(nodes_[node]);
    for_each_slot(near, node, [&](int slot) { slot_of[whole.position_of(nodes_[near.columns()[slot]])] = slot; });
    run_wide([&] {
      for (int slot = whole.rows()[position].lower; slot < whole.rows()[position].pivot; ++slot) {
        const Node far = whole.column_nodes()[slot];
        if (near_of_[far] >= 0) {
          continue;
        }
        const Quad left = as_quad(factors[slot]);
        const Pattern::Row& row = whole.rows()[whole.columns()[slot]];
        // A far row's near columns are its last.
        for (int right = row.end - 1; right >= row.upper && slot_of[whole.columns()[right]] >= 0; --right) {
          const Quad upper = as_quad(factors[right]);
          as_quad(blocks_[slot_of[whole.columns()[right]]]) -=
              Quad{left[0], left[0], left[2], left[2]} * Quad{upper[0], upper[1], upper[0], upper[1]} +
              Quad{left[1], left[1], left[3], left[3]} * Quad{upper[2], upper[3], upper[2], upper[3]};
        }
        for (std::size_t column = 0; column < reduced_.size(); ++column) {
          add_product(reduced_[column][node], -1, factors[slot], halfway_[column][far]);
        }
      }
    });
    add_far_lines(node);
  }
}

// What they add to the diagonal is in no row of the factors.
void Vicinity::add_far_lines(Node node) {
  const Layout& layout = *start_.problem().layout;
  const auto terminal = [this](Node each) { return Terminal{start_.voltages()[each], start_.state().vm[each]}; };
  Block& own = blocks_[problem_->layout->pattern->diagonal_slots()[node]];
  for (const Layout::End& end : layout.ends_of_row(layout.pattern->position_of(nodes_[node]))) {
    if (leads_far(end)) {
      const Line& line = start_.network().lines[end.line];
      const Complex mutual = end.is_from ? line.y_ft : line.y_tf;
      const Complex near = (end.is_from ? line.y_ff : line.y_tt) + mutual - detuned(mutual);
      as_quad(own) += as_quad(end_flow(near, detuned(mutual), terminal(nodes_[node]), terminal(end.far)).by_near);
    }
  }
  if (is_frozen_[node] && is_held(start_.state(), nodes_[node])) {
    own.q_by_angle = own.q_by_magnitude = 0;
  }
}

bool Vicinity::contains(std::span<const Node> nodes) const {
  return std::ranges::all_of(nodes, [this](Node node) { return near_of_[node] >= 0 && !is_frozen_[near_of_[node]]; });
}

State Vicinity::near_state(const State& whole) const {
  State state{picked(whole.vm, nodes_), picked(whole.va, nodes_),
              picked(whole.modes, std::span(nodes_).first(nodes_.size() - start_.network().tie_count())), whole.slack};
  for (const Node node : rim_) {
    if (is_frozen_[node]) {
      state.modes[node] = is_held(start_.state(), nodes_[node]) ? Mode::holding : Mode::scheduled;
    }
  }
  return state;
}

Interior Vicinity::part_of(const Interior& whole) const {
  const auto far = std::make_shared<FarBuses>(
      FarBuses{shared_from_this(), whole, near_state(whole.state()), std::vector<Complex>(nodes_.size())});
  far->whole.shrink();
  const auto problem = std::make_shared<Problem>(*problem_);
  problem->far = far;
  Interior part(problem, {}, packed_);
  part.set_slack_range(whole.slack_range());
  const Interior unfed = part.moved_to(far->origin, whole.ramp());
  for (const Node node : rim_) {
    const Pair wanted = whole.residuals()[nodes_[node]];
    far->flows[node] = {wanted.p - unfed.residuals()[node].p, wanted.q - unfed.residuals()[node].q};
  }
  return part.moved_to(far->origin, whole.ramp());
}

std::vector<Pair> Vicinity::whole_step(const Interior& part) const {
  const FarBuses& far = *part.problem().far;
  const double slack_step = part.state().slack - far.origin.slack;
  const double share_step = part.ramp() - far.whole.ramp();
  std::vector<Pair> step(near_of_.size());
  std::ranges::transform(halfway_[by_slack_column], halfway_[by_share_column], step.begin(), [=](Pair a, Pair b) {
    return Pair{-slack_step * a.p - share_step * b.p, -slack_step * a.q - share_step * b.q};
  });
  for (std::size_t node = 0; node < nodes_.size(); ++node) {
    step[nodes_[node]] = {part.state().va[node] - far.origin.va[node], part.state().vm[node] - far.origin.vm[node]};
  }
  // Each near row gets what the backward solve will take from it again. Its columns come later, and are still as given.
  const BorderedLu& factors = *start_.tangent().factors;
  const Pattern& pattern = factors.pattern();
  for (const Node node : std::span(nodes_).first(part.network().bus_count())) {
    const Pattern::Row& row = pattern.rows()[pattern.position_of(node)];
    for (int slot = row.upper; slot < row.end; ++slot) {
      add_product(step[node], 1, factors.blocks()[slot], step[pattern.column_nodes()[slot]]);
    }
  }
  factors.backward(step);
  return step;
}

void Vicinity::add_row(int position, std::span<Block> blocks) const {
  if (std::ranges::binary_search(rim_, position)) {
    for_each_slot(*problem_->layout->pattern, position,
                  [&](int slot) { as_quad(blocks[slot]) += as_quad(blocks_[slot]); });
  }
}

void Vicinity::add_flows(const State& origin, const State& state, std::span<Complex> powers) const {
  const Pattern& pattern = *problem_->layout->pattern;
  std::vector<Pair> step(nodes_.size());
  for (std::size_t node = 0; node < step.size(); ++node) {
    step[node] = {state.va[node] - origin.va[node], state.vm[node] - origin.vm[node]};
  }
  const double slack_step = state.slack - origin.slack;
  run_wide([&] {
    for (const Node node : rim_) {
      Quad sum{};
      for_each_slot(pattern, node, [&](int slot) {
        const auto [angle, magnitude] = step[pattern.columns()[slot]];
        sum += as_quad(blocks_[slot]) * Quad{angle, magnitude, angle, magnitude};
      });
      powers[node] +=
          Complex(sum[0] + sum[1] + slack_step * by_slack()[node].p, sum[2] + sum[3] + slack_step * by_slack()[node].q);
    }
  });
}

Interior Vicinity::whole_of(const Interior& part) const {
  const FarBuses& far = *part.problem().far;
  const std::vector<Pair> step = whole_step(part);
  State state = far.whole.state();
  for (std::size_t node = 0; node < step.size(); ++node) {
    state.va[node] += step[node].p;
    state.vm[node] += step[node].q;
  }
  for (Node node = 0; const Node whole : nodes_) {
    state.va[whole] = part.state().va[node];
    state.vm[whole] = part.state().vm[node];
    if (node < part.network().bus_count() && !is_frozen_[node]) {
      state.modes[whole] = part.state().modes[node];
    }
    ++node;
  }
  state.slack = part.state().slack;
  Interior whole = far.whole.moved_to(std::move(state), part.ramp());
  whole.refactor_from(far.whole);
  return whole;
}

}  // namespace tieline::solver
