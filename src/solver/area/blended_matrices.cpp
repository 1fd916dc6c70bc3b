#include "solver/area/blended_matrices.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "solver/area/starts.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

/// Where no plant holds a voltage J0 is singular, so each bus gets a reactor: of this size, and of this part of its
/// lines' admittance, which outweighs their rounding.
constexpr double least_reactor_pu = 1e-7;
constexpr double reactor_share = 1e-12;

/// Round reactances can cancel exactly, in the island or in an area with its X-nodes held. Rounding would then decide
/// the test, so J0 has each series capacitor a little smaller.
Complex unloaded_admittance(const Line& line) {
  constexpr double detuning = 1.00003;
  const Complex admittance = line.live ? series_admittance(line) : 0;
  return admittance.imag() > 0 ? detuning * admittance : admittance;
}

/// The members share as they do at the root. A compensator at its limit is a shunt.
std::shared_ptr<const GroupTerms> blended_terms(const Interior& area, double weight) {
  if (area.groups() == nullptr) {
    return nullptr;
  }
  GroupTerms terms = area.groups()->jacobian_terms(area.state().modes);
  for (GroupTerm& term : terms.entries) {
    term.value *= std::lerp(term.is_of_shunt ? 0.0 : 1.0, area.state().vm[term.column], weight);
  }
  return std::make_shared<const GroupTerms>(std::move(terms));
}

}  // namespace

Pair BlendedMatrices::Row::times(std::span<const Pair> step) const {
  Pair sum;
  for (const auto& [node, block] : blocks) {
    sum.p += block.p_by_angle * step[node].p + block.p_by_magnitude * step[node].q;
    sum.q += block.q_by_angle * step[node].p + block.q_by_magnitude * step[node].q;
  }
  return sum;
}

BlendedMatrices::BlendedMatrices(const Interior& area)
    : area_(area),
      turned_(area.packed()),
      unloaded_(turned_.own.size()),
      flat_(flat_state(area.network())),
      ones_(area.network().node_count(), 1) {
  flat_.modes = area.state().modes;
  const Network& network = area.network();
  const Layout& layout = *area.problem().layout;
  const std::span voltages = area.voltages();
  std::vector<Complex> by_line(network.lines.size());
  std::ranges::transform(network.lines, by_line.begin(), unloaded_admittance);
  series_.resize(layout.ends.size());
  for (int position = 0; position < network.node_count(); ++position) {
    const Node node = layout.pattern->node_at(position);
    Complex& unloaded = unloaded_[node];
    for (int end = layout.end_ranges[position].first; end < layout.end_ranges[position].second; ++end) {
      turned_.couplings[end].mutual *= std::conj(voltages[node]) * voltages[layout.ends[end].far];
      unloaded += series_[end] = by_line[layout.ends[end].line];
    }
    if (node < network.bus_count()) {
      unloaded -= Complex(0, least_reactor_pu + reactor_share * std::abs(unloaded.imag()));
    }
    turned_.own[node] *= std::norm(voltages[node]);
    if (!turned_.currents.empty()) {
      turned_.currents[node] *= area.state().vm[node];
    }
  }
}

void BlendedMatrices::dissolve_groups() {
  has_groups_ = false;
  for (const VoltageGroup& group : area_.network().groups) {
    if (std::exchange(flat_.modes[group.controller], Mode::scheduled) == Mode::holding) {
      for (const GroupMember& member : group.members) {
        flat_.modes[member.bus] = Mode::holding;
      }
    }
  }
}

AdmittanceRows BlendedMatrices::admittances(double weight) const {
  AdmittanceRows rows = turned_;
  for (std::size_t end = 0; end < series_.size(); ++end) {
    rows.couplings[end].mutual = weight * rows.couplings[end].mutual - (1 - weight) * series_[end];
  }
  for (std::size_t node = 0; node < unloaded_.size(); ++node) {
    rows.own[node] = weight * rows.own[node] + (1 - weight) * unloaded_[node];
  }
  for (Complex& current : rows.currents) {
    current *= weight;
  }
  return rows;
}

BorderedLu::RowFiller BlendedMatrices::filler(const AdmittanceRows& rows, double weight) const {
  const Problem& problem = area_.problem();
  return with_terms(jacobian_rows(*problem.layout, area_.network(), rows, flat_, ones_, problem.anchor),
                    *problem.layout->pattern, has_groups_ ? blended_terms(area_, weight) : nullptr);
}

BorderedLu BlendedMatrices::factors(double weight) const {
  return {area_.problem().layout->pattern, filler(admittances(weight), weight)};
}

std::vector<Block> BlendedMatrices::blocks(double weight) const {
  const AdmittanceRows rows = admittances(weight);
  const BorderedLu::RowFiller fill = filler(rows, weight);
  std::vector<Block> blocks(area_.problem().layout->pattern->slot_count());
  for (int position = 0; position < area_.network().node_count(); ++position) {
    fill(position, blocks);
  }
  return blocks;
}

std::vector<Node> BlendedMatrices::nodes_changed_from(const BlendedMatrices& before) const {
  const Layout& layout = *area_.problem().layout;
  const Network& network = area_.network();
  std::vector<Node> changed;
  add_changed_rows(blended_terms(before.area_, 1).get(), blended_terms(area_, 1).get(), changed);
  for (Node node = 0; node < network.node_count(); ++node) {
    bool differs = turned_.own[node] != before.turned_.own[node] ||
                   turned_.current_at(node) != before.turned_.current_at(node) ||
                   (node < network.bus_count() && is_held(flat_, node) != is_held(before.flat_, node));
    const auto [first, last] = layout.end_ranges[layout.pattern->position_of(node)];
    for (int end = first; end < last; ++end) {
      differs = differs || turned_.couplings[end].mutual != before.turned_.couplings[end].mutual;
    }
    if (differs) {
      changed.push_back(node);
    }
  }
  std::erase_if(changed, [&](Node node) { return node < network.bus_count() && network.energised[node] == 0; });
  sort_unique(changed);
  return changed;
}

std::vector<BlendedMatrices::Row> BlendedMatrices::changes_from(const BlendedMatrices& before,
                                                                std::span<const Node> nodes, double weight) const {
  const Pattern& pattern = *area_.problem().layout->pattern;
  const std::array rows{before.admittances(weight), admittances(weight)};
  const std::array fill{before.filler(rows[0], weight), filler(rows[1], weight)};
  std::vector<Block> blocks(pattern.slot_count());
  std::vector<Row> changes;
  for (const Node node : nodes) {
    const int position = pattern.position_of(node);
    const Pattern::Row& row = pattern.rows()[position];
    std::vector<int> slots(row.pivot - row.lower + row.end - row.upper);
    std::iota(slots.begin(), slots.begin() + row.pivot - row.lower, row.lower);
    std::iota(slots.begin() + row.pivot - row.lower, slots.end(), row.upper);
    slots.push_back(pattern.diagonal_slot(node));
    sort_unique(slots);
    // A filler adds to what is there.
    fill[0](position, blocks);
    for (const int slot : slots) {
      Block& block = blocks[slot];
      block = {-block.p_by_angle, -block.p_by_magnitude, -block.q_by_angle, -block.q_by_magnitude};
    }
    fill[1](position, blocks);
    Row& change = changes.emplace_back();
    for (const int slot : slots) {
      change.blocks.emplace_back(pattern.column_nodes()[slot], blocks[slot]);
    }
  }
  return changes;
}

std::vector<Pair> slack_column(const Interior& area) {
  std::vector<Pair> column(area.network().node_count());
  for (const Unit& unit : area.packed().sharing_units) {
    column[unit.bus].p -= area.slack_range().slope(unit, area.state().slack);
  }
  return column;
}

}  // namespace tieline::solver
