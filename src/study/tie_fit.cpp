#include "study/tie_fit.hpp"

#include <algorithm>
#include <ranges>

#include "base/malformed.hpp"
#include "solver/area/jacobian.hpp"
#include "solver/area/network.hpp"
#include "study/ward_equivalent.hpp"

namespace tieline::study {
namespace {

/// Meters are no better, and centers measure at different moments.
constexpr double least_gap_mw = 10;
constexpr double least_gap_share = 0.02;
constexpr double reactive_leeway = 2;
/// Of its true stiffness. With none, centers that meet only through the absent one would fall apart.
constexpr double looseness = 0.03;

/// At a tie's X-node, with the angle on the base case's reference.
struct Point {
  double va_rad = 0;
  double vm_pu = 0;
  std::complex<double> flow_mva;
  double slack = 0;
};

double rotation_of(const peer::Equivalent& island, const peer::BaseResult& base) {
  return base.islands().at(static_cast<int>(island.island())).rotation_rad();
}

int ties_of(const peer::Equivalent& island) {
  const int ties = island.has_island() ? island.outline().halves_size() : 0;
  require(ties == 0 || (island.voltages_size() == 2 * ties && island.flows_size() == 2 * ties),
          "an equivalent has a voltage and a flow for every half");
  return ties;
}

std::map<std::uint32_t, Point> points_of(const peer::Equivalent& whole, const peer::BaseResult& base) {
  const double base_mva = solver::base_mva_at(base.base_decades());
  std::map<std::uint32_t, Point> points;
  for (const peer::Equivalent* island : islands_of(whole)) {
    for (int tie = 0; tie < ties_of(*island); ++tie) {
      points[island->outline().halves(tie).id()] = {
          island->voltages(2 * tie) + rotation_of(*island, base), island->voltages(2 * tie + 1),
          std::complex(island->flows(2 * tie), island->flows(2 * tie + 1)) * base_mva, island->slack()};
    }
  }
  return points;
}

/// The Jacobian's last column is of the side of zero that the slack is on.
void move_slack(double slack, peer::Equivalent& island) {
  if ((slack > 0) != (island.slack() > 0) && !island.kink().empty()) {
    solver::Matrix jacobian = solver::unpack(island.jacobian(), ties_of(island));
    for (int row = 0; row < jacobian.rows(); ++row) {
      jacobian[row][jacobian.rows()] += island.kink().at(row);
      island.set_kink(row, -island.kink(row));
    }
    *island.mutable_jacobian() = solver::pack(jacobian);
  }
  island.set_slack(slack);
}

/// A tie that has no point is dead now.
void move_to(const std::map<std::uint32_t, Point>& points, const peer::BaseResult& own_base, peer::Equivalent& island) {
  const double base_mva = solver::base_mva_at(own_base.base_decades());
  std::optional<double> slack;
  for (int tie = 0; tie < ties_of(island); ++tie) {
    const auto found = points.find(island.outline().halves(tie).id());
    const std::complex<double> flow_pu = found == points.end() ? 0 : found->second.flow_mva / base_mva;
    island.set_flows(2 * tie, flow_pu.real());
    island.set_flows(2 * tie + 1, flow_pu.imag());
    if (found != points.end()) {
      island.set_voltages(2 * tie, found->second.va_rad - rotation_of(island, own_base));
      island.set_voltages(2 * tie + 1, found->second.vm_pu);
      slack = slack.value_or(found->second.slack);
    }
  }
  move_slack(slack.value_or(island.slack()), island);
}

std::vector<peer::Equivalent*> mutable_islands_of(peer::Equivalent& whole) {
  std::vector<peer::Equivalent*> islands{&whole};
  for (peer::Equivalent& island : *whole.mutable_other_islands()) {
    islands.push_back(&island);
  }
  std::erase_if(islands, [](const peer::Equivalent* island) { return ties_of(*island) == 0; });
  return islands;
}

}  // namespace

void declare_measured_ties(const Inputs& inputs, const std::set<CenterId>& absent, peer::JoinedStudy& joined) {
  const grid::Grid& grid = inputs.solver->model().grid;
  std::map<std::int32_t, peer::MeasuredTie> by_position;
  for (const auto& [field, index, value] : inputs.readings.readings) {
    const auto tie = static_cast<std::int32_t>(index - std::ssize(grid.branches));
    if (field == grid::Field::branch_p_measured && tie >= 0 && absent.contains(grid.ties.at(tie).peer)) {
      by_position[tie].set_tie(raw(grid.ties.at(tie).id));
      by_position[tie].set_p_mw(static_cast<float>(value));
    } else if (field == grid::Field::branch_q_measured && by_position.contains(tie)) {
      by_position[tie].set_q_mvar(static_cast<float>(value));
    }
  }
  for (peer::MeasuredTie& each : by_position | std::views::values) {
    *joined.add_measured() = std::move(each);
  }
}

TieFit::TieFit(Equivalents last, const solver::PerCenter<std::shared_ptr<const peer::JoinedStudy>>& present,
               SlackRule slack)
    : last_(share(std::move(last))), slack_(slack) {
  for (const auto& [center, joined] : present) {
    for (const peer::MeasuredTie& flow : joined->measured()) {
      if (std::isfinite(flow.p_mw() + flow.q_mvar())) {
        measured_[flow.tie()] = {center, flow};
      }
    }
  }
}

TieFit::Gaps TieFit::gaps_in(const peer::BaseResult& base, CenterId absent) const {
  Gaps gaps;
  for (const peer::TieFlow& tie : base.ties()) {
    const auto found = measured_.find(tie.id());
    const bool is_from = CenterId{tie.to_center()} == absent;
    if (found == measured_.end() || (!is_from && CenterId{tie.from_center()} != absent) ||
        found->second.by != CenterId{is_from ? tie.from_center() : tie.to_center()}) {
      continue;
    }
    const peer::MeasuredTie& flow = found->second.flow;
    const double gap_mw = flow.p_mw() - (is_from ? tie.p_from_mw() : tie.p_to_mw());
    const double gap_mvar = flow.has_q_mvar() ? flow.q_mvar() - (is_from ? tie.q_from_mvar() : tie.q_to_mvar()) : 0;
    const double tolerance_mw = least_gap_mw + least_gap_share * std::abs(flow.p_mw());
    // A tie that the estimate takes for dead cannot be fitted, but its flow still contradicts it.
    gaps[tie.id()] = {{gap_mw, gap_mvar},
                      flow.has_q_mvar(),
                      std::max(std::abs(gap_mw), std::abs(gap_mvar) / reactive_leeway) > tolerance_mw};
  }
  return gaps;
}

double TieFit::largest_mva(const Gaps& gaps) {
  double largest = 0;
  for (const Gap& gap : gaps | std::views::values) {
    largest = gap.is_notable ? std::max(largest, std::abs(gap.mva)) : largest;
  }
  return largest;
}

bool TieFit::has_notable_gap(const peer::BaseResult& base) const {
  return std::ranges::any_of(*last_ | std::views::keys,
                             [&](CenterId absent) { return largest_mva(gaps_in(base, absent)) > 0; });
}

bool TieFit::is_final(const peer::BaseResult& base) const {
  return step_ >= Step::fitted || (step_ == Step::unfitted && !has_notable_gap(base));
}

// What a row loses off its diagonal goes onto it, so a tie that is not measured keeps its stiffness against the rest.
void TieFit::loosen(const Gaps& gaps, double base_mva, peer::Equivalent& island) const {
  const int ties = ties_of(island);
  solver::Matrix jacobian = solver::unpack(island.jacobian(), ties);
  std::vector<const Gap*> gap_at(ties);
  for (int tie = 0; tie < ties; ++tie) {
    const auto found = gaps.find(island.outline().halves(tie).id());
    gap_at[tie] = found == gaps.end() ? nullptr : &found->second;
  }
  for (int row = 0; row < 2 * ties; ++row) {
    const Gap* gap = gap_at[row / 2];
    const bool is_reactive = row % 2 == 1;
    const bool is_measured = gap != nullptr && (!is_reactive || gap->has_mvar);
    for (int column = 0; column < 2 * ties; ++column) {
      const bool is_own = column / 2 == row / 2;
      if (is_measured || (!is_own && (gap != nullptr || gap_at[column / 2] != nullptr))) {
        jacobian[row][row / 2 * 2 + column % 2] += is_measured ? 0 : (1 - looseness) * jacobian[row][column];
        jacobian[row][column] *= looseness;
      }
    }
    if (is_measured) {
      island.set_flows(row, island.flows(row) + (is_reactive ? gap->mva.imag() : gap->mva.real()) / base_mva);
    }
    // A reference unit takes the whole slack in any case.
    const double share = is_measured && slack_ == SlackRule::shared ? looseness : 1;
    jacobian[row][2 * ties] *= share;
    if (row < island.kink_size()) {
      island.set_kink(row, static_cast<float>(island.kink(row) * share));
    }
  }
  *island.mutable_jacobian() = solver::pack(jacobian);
}

TieFit TieFit::next(const peer::BaseResult& base, const solver::PerCenter<peer::Equivalent>& stand_ins) const {
  TieFit fit = *this;
  const bool is_near = step_ == Step::loose_again;
  fit.step_ = is_near ? Step::fitted : (step_ == Step::unfitted ? Step::loose : Step::loose_again);
  Equivalents moved = *last_;
  for (auto& [center, last] : moved) {
    const Gaps gaps = gaps_in(base, center);
    fit.first_gaps_mva_.try_emplace(center, largest_mva(gaps));
    const std::map<std::uint32_t, Point> points = points_of(stand_ins.at(center), base);
    for (peer::Equivalent* island : mutable_islands_of(*last.mutable_equivalent())) {
      move_to(points, last.base(), *island);
      if (!is_near) {
        loosen(gaps, solver::base_mva_at(last.base().base_decades()), *island);
      }
    }
  }
  fit.equivalents_ = share(std::move(moved));
  return fit;
}

std::optional<TieFit> TieFit::abandoned() const {
  if (equivalents_ == last_) {
    return std::nullopt;
  }
  TieFit fit = *this;
  fit.step_ = Step::abandoned;
  fit.equivalents_ = last_;
  fit.first_gaps_mva_.clear();
  return fit;
}

void TieFit::describe(const peer::BaseResult& base, peer::StudyInputs::StandIn& stand_in) const {
  const CenterId center{stand_in.center()};
  const Gaps gaps = gaps_in(base, center);
  stand_in.set_measured_ties(static_cast<std::uint32_t>(gaps.size()));
  stand_in.set_corrected_mva(first_gaps_mva_.contains(center) ? static_cast<float>(first_gaps_mva_.at(center)) : 0);
  stand_in.set_misfit_mva(static_cast<float>(largest_mva(gaps)));
}

}  // namespace tieline::study
