#include "solver/area/blend.hpp"

#include <cmath>

#include "base/malformed.hpp"
#include "base/spare_threads.hpp"
#include "solver/area/jacobian.hpp"
#include "solver/area/starts.hpp"

namespace tieline::solver {
namespace {

/// Where no plant holds a voltage J0 is singular, so each bus gets a reactor: of this size, and of this part of its
/// lines' admittance, which outweighs their rounding.
constexpr double least_reactor_pu = 1e-7;
constexpr double reactor_share = 1e-12;

/// At flat voltages, admittances that are turned by the true voltages have the Jacobian J. That is linear in them.
class Admittances {
 public:
  explicit Admittances(const Interior& area) : turned_(area.packed()), unloaded_(turned_.own.size()) {
    const Network& network = area.network();
    const Layout& layout = *area.problem().layout;
    const std::span voltages = area.voltages();
    std::vector<Complex> by_line(network.lines.size());
    std::ranges::transform(network.lines, by_line.begin(),
                           [](const Line& line) { return line.live ? series_admittance(line) : 0; });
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

Blend blend_of(const Interior& area, const Admittances& admittances, const State& flat, double weight) {
  const Network& network = area.network();
  const Problem& problem = area.problem();
  const AdmittanceRows rows = admittances.blended(weight);
  const std::vector<Complex> ones(network.node_count(), 1);
  const BorderedLu factors(problem.layout->pattern,
                           with_terms(jacobian_rows(*problem.layout, network, rows, flat, ones, problem.anchor),
                                      *problem.layout->pattern, blended_terms(area, weight)));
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
  State flat = flat_state(area.network());
  flat.modes = area.state().modes;
  const Admittances admittances(area);
  std::vector<Blend> blends(blend_weights.size());
  for_each_index(
      blend_weights.size(), [&](int index) { blends[index] = blend_of(area, admittances, flat, blend_weights[index]); },
      !has_cheap_factors(area.network()));
  return blends;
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
