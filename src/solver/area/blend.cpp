#include "solver/area/blend.hpp"

#include <algorithm>
#include <cmath>

#include "base/malformed.hpp"
#include "base/spare_threads.hpp"
#include "solver/algebra/reversed_modes.hpp"
#include "solver/area/jacobian.hpp"
#include "solver/area/starts.hpp"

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

/// At flat voltages, admittances that are turned by the true voltages have the Jacobian J. That is linear in them.
class Admittances {
 public:
  explicit Admittances(const Interior& area) : turned_(area.packed()), unloaded_(turned_.own.size()) {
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

  [[nodiscard]] AdmittanceRows blended(double weight) const {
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

 private:
  AdmittanceRows turned_;
  std::vector<Complex> series_;    ///< As the couplings.
  std::vector<Complex> unloaded_;  ///< By node.
};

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

class BlendedMatrices {
 public:
  explicit BlendedMatrices(const Interior& area)
      : area_(area), admittances_(area), flat_(flat_state(area.network())), ones_(area.network().node_count(), 1) {
    flat_.modes = area.state().modes;
  }

  /// An X-node that is held can take a group's bus out of its reach. This holds its members' buses in its place.
  void dissolve_groups() {
    has_groups_ = false;
    for (const VoltageGroup& group : area_.network().groups) {
      if (std::exchange(flat_.modes[group.controller], Mode::scheduled) == Mode::holding) {
        for (const GroupMember& member : group.members) {
          flat_.modes[member.bus] = Mode::holding;
        }
      }
    }
  }

  [[nodiscard]] BorderedLu factors(double weight) const {
    return {area_.problem().layout->pattern, filler(admittances_.blended(weight), weight)};
  }

  /// By slot.
  [[nodiscard]] std::vector<Block> blocks(double weight) const {
    const AdmittanceRows rows = admittances_.blended(weight);
    const BorderedLu::RowFiller fill = filler(rows, weight);
    std::vector<Block> blocks(area_.problem().layout->pattern->slot_count());
    for (int position = 0; position < area_.network().node_count(); ++position) {
      fill(position, blocks);
    }
    return blocks;
  }

 private:
  [[nodiscard]] BorderedLu::RowFiller filler(const AdmittanceRows& rows, double weight) const {
    const Problem& problem = area_.problem();
    return with_terms(jacobian_rows(*problem.layout, area_.network(), rows, flat_, ones_, problem.anchor),
                      *problem.layout->pattern, has_groups_ ? blended_terms(area_, weight) : nullptr);
  }

  const Interior& area_;
  Admittances admittances_;
  State flat_;
  std::vector<Complex> ones_;
  bool has_groups_ = true;
};

/// By node. `step` has two values for each bus.
std::vector<Pair> interior_product(const Pattern& pattern, std::span<const Block> blocks,
                                   std::span<const double> step) {
  std::vector<Pair> product(pattern.node_count());
  for (int position = 0; position < pattern.interior_count(); ++position) {
    const Pattern::Row& row = pattern.rows()[position];
    Pair& sum = product[pattern.node_at(position)];
    for (const auto& [first, end] : {std::pair(row.lower, row.pivot + 1), std::pair(row.upper, row.end)}) {
      for (int slot = first; slot < end && pattern.columns()[slot] < pattern.interior_count(); ++slot) {
        const std::span far = step.subspan(2 * pattern.column_nodes()[slot], 2);
        sum.p += blocks[slot].p_by_angle * far[0] + blocks[slot].p_by_magnitude * far[1];
        sum.q += blocks[slot].q_by_angle * far[0] + blocks[slot].q_by_magnitude * far[1];
      }
    }
  }
  return product;
}

std::vector<Pair> held_response(const BorderedLu& factors, std::vector<Pair> side) {
  factors.forward(side);
  std::fill(side.begin() + factors.pattern().interior_count(), side.end(), Pair{});
  factors.backward(side);
  return side;
}

Blend blend_of(const Interior& area, const BorderedLu& factors) {
  const Network& network = area.network();
  const Problem& problem = area.problem();
  std::vector<Pair> by_slack(network.node_count());
  for (const Unit& unit : area.packed().sharing_units) {
    by_slack[unit.bus].p -= area.slack_range().slope(unit, area.state().slack);
  }
  factors.forward(by_slack);
  std::vector<double> flows;
  for (const int tie : area.ties()) {
    flows.insert(flows.end(), {by_slack[network.bus_count() + tie].p, by_slack[network.bus_count() + tie].q});
  }
  Blend blend{factors.sign(), boundary_jacobian(factors, area.ties(), flows)};
  if (problem.anchor) {
    // By Cramer's rule, this puts the slack's column in place of the anchor's angle.
    factors.backward(by_slack);
    blend.sign *= by_slack[*problem.anchor].p < 0 ? 1 : -1;
  }
  return blend;
}

}  // namespace

std::vector<Blend> blends_of(const Interior& area) {
  const BlendedMatrices matrices(area);
  std::vector<Blend> blends(blend_weights.size());
  for_each_index(
      blend_weights.size(), [&](int index) { blends[index] = blend_of(area, matrices.factors(blend_weights[index])); },
      !has_cheap_factors(area.network()));
  return blends;
}

bool hides_two_noses(const Interior& area, std::span<const Blend> blends) {
  // One nose is for the determinants to judge. It may be only the anchor's, which here takes the imbalance alone.
  BlendedMatrices matrices(area);
  matrices.dissolve_groups();
  const int bus_count = area.network().bus_count();
  const BorderedLu factors = matrices.factors(probed_weight);
  const std::vector<Block> unloaded = matrices.blocks(0);
  const auto ratio = [&](std::span<const double> mode) {
    const std::vector<Pair> side = held_response(factors, interior_product(factors.pattern(), unloaded, mode));
    std::vector<double> step;
    step.reserve(mode.size());
    for (const Pair& each : std::span(side).first(bus_count)) {
      step.insert(step.end(), {each.p, each.q});
    }
    return step;
  };
  const auto counts = [](const ReversedMode& mode) {
    return !mode.is_marginal && is_past_a_nose((1.0 + mode.eigenvalue) / 2.0, mode.eigenvalue);
  };
  return std::ranges::count_if(reversed_modes(2 * bus_count, ratio), counts) >= (has_turned(blends) ? 3 : 2);
}

std::vector<Pair> rises_by_capacitors(const Interior& area) {
  const Network& network = area.network();
  std::vector<Pair> side(network.node_count());
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    side[bus].q = is_held(area.state(), bus) ? 0 : std::max(0.0, network.buses[bus].shunt.imag());
  }
  return held_response(BlendedMatrices(area).factors(0), std::move(side));
}

void tell_blends(const std::vector<Blend>& blends, peer::PathAnswer& answer) {
  peer::Jacobian last;
  for (const auto& [sign, jacobian] : blends) {
    const int x_count = jacobian.rows() / 2;
    peer::Jacobian whole = rounded(pack(jacobian), x_count);
    peer::Blend& told = *answer.add_blends();
    told.set_is_negative(sign < 0);
    *told.mutable_jacobian() =
        whole.rounded().empty() || last.rounded().empty() ? whole : change_from(last, whole, x_count);
    last = std::move(whole);
  }
}

std::vector<Blend> blends_in(const peer::PathAnswer& answer, int x_count) {
  require(answer.blends_size() == blend_weights.size(), "an answer has a blend for each weight");
  std::vector<Blend> blends;
  peer::Jacobian last;
  for (const peer::Blend& told : answer.blends()) {
    last = told.jacobian().has_changed_from() ? with_change(last, told.jacobian(), x_count) : told.jacobian();
    blends.push_back({told.is_negative() ? -1 : 1, unpack(last, x_count)});
  }
  return blends;
}

}  // namespace tieline::solver
