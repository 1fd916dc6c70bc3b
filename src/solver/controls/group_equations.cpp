#include "solver/controls/group_equations.hpp"

#include <cmath>

namespace tieline::solver {

double drawn_from(const Network& network, const GroupMember& member, std::span<const Complex> powers) {
  const Bus& bus = network.buses[member.bus];
  return (powers[member.bus] + bus.load - bus.plant.scheduled).imag();
}

double drawn_from(const Network& network, const VoltageGroup& group, std::span<const Complex> powers) {
  double total = 0;
  for (const GroupMember& member : group.members) {
    total += drawn_from(network, member, powers);
  }
  return total;
}

GroupOutputs::GroupOutputs(const Network& network, std::span<const double> vm, std::span<const Complex> powers)
    : GroupOutputs(network, vm, [&](const VoltageGroup& group) { return drawn_from(network, group, powers); }) {}

GroupOutputs::GroupOutputs(const Network& network, std::span<const double> vm,
                           const std::function<double(const VoltageGroup&)>& total_of)
    : groups_(network.groups), node_count_(network.node_count()) {
  wholes_.reserve(groups_.size());
  measured_.reserve(groups_.size());
  for (const VoltageGroup& group : groups_) {
    for (const GroupMember& member : group.members) {
      shares_.entries.push_back({vm[member.bus]});
    }
    shares_.close_row();
    const double total = total_of(group);
    wholes_.push_back(share_out(group, total, std::span(shares_.entries).last(group.members.size())));
    measured_.push_back(vm[group.regulated] + group.slope * total);
  }
}

void GroupOutputs::move_to_controllers(std::span<Complex> powers) const {
  auto share = shares_.entries.begin();
  for (auto whole = wholes_.begin(); const VoltageGroup& group : groups_) {
    powers[group.controller] = Complex(0, (whole++)->output);
    for (const GroupMember& member : group.members) {
      powers[member.bus] -= Complex(0, (share++)->reactive);
    }
  }
}

void GroupOutputs::put_measured(std::span<double> vm) const {
  for (auto measured = measured_.begin(); const VoltageGroup& group : groups_) {
    vm[group.controller] = *measured++;
  }
}

GroupTerms GroupOutputs::jacobian_terms(std::span<const Mode> modes, const std::function<double(Node)>& gain_at) const {
  std::vector<std::pair<int, GroupTerm>> terms;
  auto share = shares_.entries.begin();
  for (int index = 0; index < std::ssize(groups_); ++index) {
    const Node controller = groups_[index].controller;
    for (const GroupMember& member : groups_[index].members) {
      terms.push_back({member.bus, {controller, -push_per_step * share->by_push}});
      if (member.compensates()) {
        terms.push_back({member.bus, {member.bus, -share->by_vm, true}});
      }
      ++share;
    }
    const auto adding = [&](double weight) {
      return [&terms, controller, weight](GroupTerm term) {
        term.value *= weight;
        terms.emplace_back(controller, term);
      };
    };
    if (modes[controller] == Mode::holding) {
      measured_terms(index, adding(1));
      continue;
    }
    output_terms(index, adding(1));
    if (const double gain = gain_at ? gain_at(controller) : 0; gain != 0) {
      measured_terms(index, adding(gain));
    }
  }
  return by_row(node_count_, terms);
}

BorderedLu::RowFiller with_terms(BorderedLu::RowFiller rows, const Pattern& pattern,
                                 std::shared_ptr<const GroupTerms> terms) {
  if (!terms) {
    return rows;
  }
  return [rows = std::move(rows), &pattern, terms = std::move(terms)](int position, std::span<Block> blocks) {
    rows(position, blocks);
    const Node node = pattern.node_at(position);
    for (const GroupTerm& term : (*terms)[node]) {
      blocks[pattern.slot(node, term.column)].q_by_magnitude += term.value;
    }
  };
}

void add_changed_rows(const GroupTerms* before, const GroupTerms* after, std::vector<Node>& changed) {
  // A compensator's terms drift with its voltage, as its lines' do.
  constexpr double noticeable = 0.01;
  const auto is_alike = [](const GroupTerm& one, const GroupTerm& other) {
    return one.column == other.column && std::abs(one.value - other.value) <= noticeable * (1 + std::abs(one.value));
  };
  const GroupTerms* either = before != nullptr ? before : after;
  for (Node node = 0; either != nullptr && node + 1 < std::ssize(either->starts); ++node) {
    const auto row_of = [node](const GroupTerms* terms) {
      return terms != nullptr ? (*terms)[node] : std::span<const GroupTerm>();
    };
    if (!std::ranges::equal(row_of(before), row_of(after), is_alike)) {
      changed.push_back(node);
    }
  }
}

}  // namespace tieline::solver
