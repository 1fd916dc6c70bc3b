#include "solver/batch/proposal.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/malformed.hpp"
#include "solver/batch/group.hpp"
#include "solver/batch/outage_iteration.hpp"
#include "solver/batch/owner.hpp"

namespace tieline::solver {
namespace {

void put(const BoundaryGrid& grid, int outage, std::span<const double> corrections, peer::Corrections& message) {
  message.set_outage(outage);
  std::vector<std::int64_t> counts(corrections.size());
  for (std::size_t row = 0; row < corrections.size(); ++row) {
    // Mixing can give anything, and this only steers.
    const double flow_pu = encodable(corrections.subspan(row, 1)) ? corrections[row] : 0;
    counts[row] = std::llround(flow_pu * grid.weight_of_row(row) / batch::proposal_quantum_pu);
  }
  BitWriter writer;
  writer.put_run(counts);
  message.set_flows(writer.finish());
}

void get(const BoundaryGrid& grid, const peer::Corrections& message, std::span<double> corrections) {
  std::vector<std::int64_t> counts(corrections.size());
  BitReader reader(message.flows());
  reader.get_run(counts);
  require(reader.at_end(), "corrections cover their area's X-nodes");
  for (std::size_t row = 0; row < counts.size(); ++row) {
    corrections[row] = static_cast<double>(counts[row]) * batch::proposal_quantum_pu / grid.weight_of_row(row);
  }
}

bool is_worth_solving(const BoundaryGrid& grid, const HeldCases& held, std::size_t index,
                      std::span<const double> assumed) {
  double gap_pu = 0;
  for (int row = 0; row < std::ssize(assumed); ++row) {
    const double correction = held.cases[index].flow_changes_pu[row] - held.predictions[row][index];
    gap_pu = std::max(gap_pu, std::abs(correction - assumed[row]) * grid.weight_of_row(row));
  }
  return held.cases[index].residual_pu && gap_pu > batch::least_proposal_pu;
}

/// Sets the sides so that the surroundings take the assumed flows at each case's boundary.
void place_sources(const LaneArea& area, const Surroundings& surroundings, Matrix assumed,
                   std::span<LaneCase* const> cases) {
  const Matrix boundaries = from_columns(assumed.rows() + 1, assumed.columns(), cases, &LaneCase::boundary);
  area.prediction.add_to(assumed, boundaries);
  multiply_add(assumed.view(), 1, surroundings.jacobian.view(), boundaries.view());
  Matrix kink(assumed.rows(), assumed.columns());
  add_kink({kink.view()}, surroundings.kink_sides, area.base->state.slack, boundaries[assumed.rows()]);
  std::transform(assumed[0], assumed[assumed.rows()], kink[0], assumed[0], std::minus{});
  to_columns(assumed, cases, &LaneCase::surroundings_side);
}

std::vector<double> sum_of(const Owner& owner, std::span<const double> by_area, std::span<const int> dark_x_nodes) {
  std::vector<double> sum(owner.row_count() - 1);
  for (const Owner::Party& party : owner.others) {
    for (const double* next = &by_area[party.first]; const int row : flow_rows(party.rows)) {
      sum[row] += *next++;
    }
  }
  for (const int x_node : dark_x_nodes) {
    sum[2 * x_node] = sum[2 * x_node + 1] = 0;
  }
  return sum;
}

bool is_slow(const OutageIteration& attempt) {
  const double gap_pu = attempt.last_trial.gap_pu;
  if (attempt.gap_before_pu == 0) {
    return attempt.starts_from_memory && gap_pu > batch::slow_first_gap_pu;
  }
  return gap_pu > std::max(batch::slow_gap_pu, attempt.gap_before_pu / batch::best_gain) ||
         gap_pu > std::max(batch::stalled_gap_pu, attempt.gap_before_pu / batch::stalled_gain);
}

double distance(std::span<const double> one, std::span<const double> other) {
  return std::transform_reduce(one.begin(), one.end(), other.begin(), 0.0, std::ranges::max,
                               [](double a, double b) { return std::abs(a - b); });
}

/// Before the first proposals, the owner knows only what it has assumed of both halves of a tie together.
std::vector<double> gaps_by_area(const Owner& owner, const OutageIteration& attempt) {
  const AreaCorrections& by_area = attempt.by_area;
  std::vector<double> gaps_pu;
  for (const Owner::Party& party : owner.others) {
    double& gap_pu = gaps_pu.emplace_back();
    if (by_area.has_proposals()) {
      gap_pu = distance(party.part_of(std::span(by_area.assumed)), party.part_of(std::span(by_area.answered)));
    } else {
      for (const int row : flow_rows(party.rows)) {
        gap_pu = std::max(gap_pu, std::abs(attempt.answered[row] - attempt.corrections[row]));
      }
    }
  }
  return gaps_pu;
}

void choose_areas(std::span<const double> gaps_pu, std::vector<bool>& is_asked) {
  const double least_pu = std::max(batch::asked_share_of_gap * std::ranges::max(gaps_pu), batch::least_proposal_pu);
  is_asked.resize(gaps_pu.size());
  for (std::size_t other = 0; other < gaps_pu.size(); ++other) {
    is_asked[other] = is_asked[other] || gaps_pu[other] > least_pu;
  }
}

}  // namespace

double AreaCorrections::gap_pu() const {
  return distance(assumed, answered);
}

void AreaCorrections::note(int first, std::span<const double> flows, bool without_prediction) {
  if (without_prediction) {
    answered.clear();
  } else if (!answered.empty()) {
    std::ranges::copy(flows, answered.begin() + first);
  }
}

void ask_for_proposals(const Owner& owner, Attempts attempts, PerCenter<peer::Question>& questions) {
  for (int index = 0; index < std::ssize(attempts); ++index) {
    const AreaCorrections& by_area = attempts[index]->by_area;
    for (std::size_t other = 0; other < by_area.is_asked.size(); ++other) {
      if (const Owner::Party& party = owner.others[other]; by_area.is_asked[other]) {
        put(party.grid, index, party.part_of(std::span(by_area.assumed)),
            *questions.at(party.center).mutable_batch()->add_assumed());
      }
    }
  }
}

void propose(const LaneArea& area, const BoundaryGrid& grid, const peer::BatchQuestion& question, const HeldCases& held,
             peer::BatchAnswer& answer) {
  const std::shared_ptr<const Owner> owner = question.assumed().empty() ? nullptr : area.owner();
  if (!owner || !owner->surroundings || answer.without_prediction()) {
    return;
  }
  const int rows = static_cast<int>(area.base_flows_pu.size());
  std::vector<std::size_t> chosen;
  std::vector<std::vector<double>> assumed;
  for (const peer::Corrections& message : question.assumed()) {
    const std::size_t index = std::ranges::find(held.places, static_cast<int>(message.outage())) - held.places.begin();
    require(index < held.cases.size(), "an assumption keeps to its question");
    std::vector<double> corrections(rows);
    get(grid, message, corrections);
    if (is_worth_solving(grid, held, index, corrections)) {
      chosen.push_back(index);
      assumed.push_back(std::move(corrections));
    }
  }
  if (chosen.empty()) {
    return;
  }

  const int count = static_cast<int>(chosen.size());
  const LinearModel& model = owner->joined.value();
  std::vector<LaneCase> joined;
  std::vector<LaneCase*> pointers;
  joined.reserve(count);
  for (const std::size_t index : chosen) {
    const LaneCase& each = held.cases[index];
    // A lost tie's X-node hangs on the surroundings' half.
    pointers.push_back(&joined.emplace_back(area, model, each.key, each.change, std::span<int>()));
    joined.back().boundary = each.boundary;
    joined.back().only_steers = true;
    joined.back().least_passes = 2;  // A stiff plant magnifies what the first leaves.
  }
  place_sources(area, *owner->surroundings, from_columns(rows, count, assumed, std::identity{}), pointers);
  for (int index = 0; index < count; ++index) {
    joined[index].start_from(held.cases[chosen[index]]);
  }
  solve_in_lanes(area, model, owner->own_grid, pointers);

  Matrix predicted(rows, count);
  area.prediction.add_to(predicted, from_columns(rows + 1, count, joined, &LaneCase::boundary));
  zip_columns(predicted.view(), joined, &LaneCase::flow_changes_pu, [](double flow, double& rest) { rest -= flow; });
  for (int index = 0; index < count; ++index) {
    if (joined[index].residual_pu && encodable(joined[index].flow_changes_pu)) {
      put(grid, held.places[chosen[index]], joined[index].flow_changes_pu, *answer.add_proposed());
    }
  }
}

void read_proposals(const Owner& owner, const PerCenter<peer::Answer>& answers, Attempts attempts) {
  for (const Owner::Party& party : owner.others) {
    for (const peer::Corrections& message : answers.at(party.center).batch().proposed()) {
      require(message.outage() < attempts.size(), "a proposal keeps to its question");
      if (const std::span<double> answered = attempts[message.outage()]->by_area.answered; !answered.empty()) {
        get(party.grid, message, party.part_of(answered));
      }
    }
  }
}

void choose_corrections(const Owner& owner, OutageIteration& attempt) {
  AreaCorrections& by_area = attempt.by_area;
  const bool had_proposals = !by_area.assumed.empty();
  const bool wants_proposals = !by_area.answered.empty() && (had_proposals || is_slow(attempt));
  if (wants_proposals != had_proposals) {
    attempt.mixer = {};
  }
  if (!wants_proposals) {
    by_area = {};
    attempt.mixer.advance(attempt.corrections, std::move(attempt.answered));
    return;
  }
  choose_areas(gaps_by_area(owner, attempt), by_area.is_asked);
  if (had_proposals) {
    attempt.mixer.advance(by_area.assumed, std::move(by_area.answered));
  } else {
    by_area.assumed = std::move(by_area.answered);
  }
  attempt.corrections = sum_of(owner, by_area.assumed, attempt.dark_x_nodes);
}

}  // namespace tieline::solver
