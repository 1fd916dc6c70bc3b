#include "solver/batch/exchange.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <utility>

#include "base/malformed.hpp"
#include "solver/algebra/wide_loops.hpp"
#include "solver/area/near_nose.hpp"
#include "solver/batch/questions.hpp"
#include "solver/batch/remaining_error.hpp"

namespace tieline::solver {
namespace {

/// A smaller gap is mostly the rounding of the answers, and says nothing of the network.
constexpr double slight_gap_pu = 2.5 * flow_quantum_pu;

double impedance_of(const Owner& owner, const OutageIteration& attempt) {
  return attempt.looseness.impedance_pu(owner.impedance_pu * attempt.own.weakness.of_steps());
}

bool is_loose(const Owner& owner, const OutageIteration& attempt) {
  return !owner.others.empty() && impedance_of(owner, attempt) > batch::loose_impedance_pu;
}

/// A dark X-node drifts with the steps, and has no equation.
void clear_dark_rows(const OutageIteration& attempt, std::span<double> rows) {
  for (const int x_node : attempt.dark_x_nodes) {
    rows[2 * x_node] = rows[2 * x_node + 1] = 0;
  }
}

/// Gives the digest of what it has read.
std::uint64_t read_flows(const Owner& owner, const Owner::Party& party, const peer::BatchAnswer& answer,
                         const FlowCounts& counts, Attempts attempts, const Matrix& boundaries) {
  BatchDigest digest(boundaries, party.rows,
                     answer.without_prediction() ? std::nullopt : std::optional(party.prediction.fingerprint()));
  std::vector<double> flows(party.rows.size() - 1);
  for (int place = 0; const auto& attempt : attempts) {
    const std::span<const std::int64_t> own = counts[place++];
    // Most distant areas have nothing to correct.
    if (!answer.without_prediction() && own.empty()) {
      digest.add(attempt->own.key, {});
      continue;
    }
    party.grid.to_flows(own, flows, attempt->own.weakness.is_loose());
    digest.add(attempt->own.key, flows);
    for (std::size_t row = 0; row < flows.size(); ++row) {
      attempt->answered[party.rows[row]] += flows[row];
    }
    attempt->by_area.note(party.first, flows, answer.without_prediction());
  }
  if (answer.without_prediction()) {
    Matrix predicted(owner.row_count(), static_cast<int>(attempts.size()));
    party.prediction.add_to(predicted, boundaries, party.rows);
    zip_columns(predicted.view(), attempts, &OutageIteration::answered,
                [](double flow, double& answered) { answered -= flow; });
  }
  return digest.value();
}

void read_findings(CenterId center, const peer::BatchAnswer& answer, Attempts attempts) {
  const auto at = [attempts](std::size_t index) -> OutageIteration& {
    require(index < attempts.size(), "an answer keeps to its question");
    return *attempts[index];
  };
  for (const std::uint32_t index : answer.failed()) {
    at(index).failed = true;
  }
  for (const peer::GradeInOutage& weak : answer.weak()) {
    OutageIteration& attempt = at(weak.outage());
    attempt.own.weakness.note_in_another_area();
    attempt.looseness.note_magnified();
    attempt.frailty_elsewhere = std::max(attempt.frailty_elsewhere, value_of_grade(weak.grade(), least_frailty));
  }
  for (const peer::GradeInOutage& dip : answer.dips()) {
    double& deepest_pu = at(dip.outage()).others_dips_pu[center];
    deepest_pu = std::max(deepest_pu, value_of_grade(dip.grade(), least_dip_pu));
  }
  for (const peer::TieInOutage& overloaded : answer.overloaded()) {
    at(overloaded.outage()).result.add_overloaded_ties(overloaded.tie());
  }
  for (const peer::PlantsInOutage& plants : answer.plants()) {
    at(plants.outage()).others_plants[center] = plants.response();
  }
  for (int index = 0; index < answer.reference_turns_rad_size(); ++index) {
    at(index).own.reference_turn_rad = answer.reference_turns_rad(index);
  }
}

double distance(std::span<const double> one, std::span<const double> other) {
  return std::transform_reduce(one.begin(), one.end(), other.begin(), 0.0, std::ranges::max,
                               [](double a, double b) { return std::abs(a - b); });
}

/// Without its voltages.
OutageIteration::Trial trial_of(const Owner& owner, const OutageIteration& attempt) {
  OutageIteration::Trial trial;
  for (std::size_t row = 0; row < attempt.answered.size(); ++row) {
    if (attempt.answered[row] != attempt.corrections[row]) {
      const double gap_pu = std::abs(attempt.answered[row] - attempt.corrections[row]) * owner.grid.weight_of_row(row);
      trial.gap_pu = std::max(trial.gap_pu, gap_pu);
      trial.gap_norm_pu += gap_pu * gap_pu;
    }
  }
  trial.gap_norm_pu = std::sqrt(trial.gap_norm_pu);
  return trial;
}

/// Gives the last trials of the attempts that have not closed their voltages.
void note_voltages(const Owner& owner, Attempts attempts, const Matrix& boundaries) {
  std::vector<int> places;
  std::vector<OutageIteration::Trial*> trials;
  for (int place = 0; place < std::ssize(attempts); ++place) {
    if (!attempts[place]->closed_within_pu) {
      places.push_back(place);
      trials.push_back(&attempts[place]->last_trial);
    }
  }
  to_columns(columns_of(boundaries, places), trials, &OutageIteration::Trial::voltages);
  for (const int place : places) {
    OutageIteration& attempt = *attempts[place];
    clear_dark_rows(attempt, attempt.last_trial.voltages);
    attempt.last_trial.voltages.back() *= owner.interconnection->move_by_slack;
    attempt.last_trial.voltages.push_back(attempt.own.reference_turn_rad);
  }
}

/// Far out, the mismatches need not be computed. And the last exchange has shown how far closing a gap moves the
/// voltages. With the limits and headroom that an outage leaves, that can be a hundred times what the equivalents say.
bool may_have_closed(const OutageIteration::Trial& last, const OutageIteration::Trial& trial) {
  return trial.gap_pu < 3 * tie_tolerance_pu &&
         distance(last.voltages, trial.voltages) * trial.gap_pu <= batch::voltage_tolerance_pu * last.gap_pu;
}

/// An outage that has only now turned out to be loose must be asked again.
bool is_fine_enough(const Owner& owner, const OutageIteration& attempt) {
  return attempt.own.weakness.is_loose()
             ? attempt.last_trial.gap_pu * impedance_of(owner, attempt) < batch::voltage_tolerance_pu
             : !is_loose(owner, attempt);
}

/// The flows that fail to cancel at each X-node, a column for each attempt.
Matrix mismatches_of(const Owner& owner, std::span<OutageIteration* const> attempts, const Matrix& boundaries) {
  const auto own_rows = flow_rows(owner.own_rows);
  const auto own_flows = [](const OutageIteration* attempt) { return std::span(attempt->own.flow_changes_pu); };
  Matrix mismatches(boundaries.rows(), boundaries.columns());
  scatter(from_columns(static_cast<int>(own_rows.size()), boundaries.columns(), attempts, own_flows), own_rows,
          mismatches);
  zip_columns(mismatches.view(), attempts, &OutageIteration::answered,
              [](double& sum, double answered) { sum += answered; });
  for (const Owner::Party& party : owner.others) {
    party.prediction.add_to(mismatches, boundaries, party.rows);
  }
  for (int index = 0; index < mismatches.columns(); ++index) {
    for (const int x_node : attempts[index]->dark_x_nodes) {
      mismatches[2 * x_node][index] = mismatches[2 * x_node + 1][index] = 0;
    }
  }
  return mismatches;
}

/// For each column, the most by which power or current may fail to cancel at any X-node, allowing for rounding.
std::vector<double> worst_of(const Interconnection& whole, const Matrix& mismatches, const Matrix& boundaries) {
  const double unseen = std::numbers::sqrt2 * flow_quantum_pu + whole.base_mismatch_pu;
  std::vector<double> worst(mismatches.columns());
  run_wide([&, unseen, count = mismatches.columns()] {
    for (int row = 0; row + 1 < mismatches.rows(); row += 2) {
      const double base_vm = whole.x_nodes[row / 2].vm;
      for (int index = 0; index < count; ++index) {
        const double active = mismatches[row][index];
        const double reactive = mismatches[row + 1][index];
        const double vm = base_vm + boundaries[row + 1][index];
        const double mismatch = (std::sqrt(active * active + reactive * reactive) + unseen) / std::abs(vm < 1 ? vm : 1);
        const double so_far = worst[index];
        // A NaN stays.
        worst[index] = (mismatch > so_far ? mismatch : so_far) + 0 * mismatch + (vm > 0 ? 0 : 1);
      }
    }
  });
  return worst;
}

/// Where hardly any correction was out, the mismatches are what the rounding of the question drives. Closing them would
/// only take that rounding back.
bool is_at_rest(const Owner& owner, const OutageIteration& attempt) {
  return !attempt.own.weakness.is_notable() && attempt.last_trial.gap_pu <= slight_gap_pu &&
         attempt.last_trial.gap_norm_pu * impedance_of(owner, attempt) < batch::voltage_tolerance_pu / 2;
}

void mark_closed(const Owner& owner, const LinearModel& model, std::span<OutageIteration* const> attempts,
                 const Matrix& boundaries) {
  const Matrix mismatches = mismatches_of(owner, attempts, boundaries);
  const std::vector<double> worst = worst_of(*owner.interconnection, mismatches, boundaries);
  std::vector<int> places;
  for (int place = 0; place < std::ssize(attempts); ++place) {
    if (worst[place] < tie_tolerance_pu) {
      attempts[place]->closed_within_pu = worst[place];
      if (!is_at_rest(owner, *attempts[place])) {
        places.push_back(place);
      }
    }
  }
  if (places.empty()) {
    return;
  }
  SingleMatrix reduced(columns_of(mismatches, places));
  owner.rounded().reduce(reduced);
  const std::vector<double> errors = boundary_errors(owner, reduced);
  std::vector<int> surprised;
  std::vector<LaneCase*> corrected;
  for (std::size_t index = 0; index < places.size(); ++index) {
    OutageIteration& attempt = *attempts[places[index]];
    if (!(errors[index] <
          (attempt.own.weakness.is_notable() ? batch::weak_voltage_tolerance_pu : batch::voltage_tolerance_pu))) {
      attempt.closed_within_pu.reset();
    } else if (attempt.last_trial.gap_pu > slight_gap_pu) {
      surprised.push_back(static_cast<int>(index));
      corrected.push_back(&attempt.own);
    }
  }
  if (surprised.empty()) {
    return;
  }
  const std::vector<double> further = corrected_errors(owner, model, corrected, columns_of(reduced, surprised));
  for (std::size_t index = 0; index < surprised.size(); ++index) {
    if (!(further[index] < batch::bus_tolerance_pu)) {
      attempts[places[surprised[index]]]->closed_within_pu.reset();
    }
  }
}

}  // namespace

void mark_loose(const Owner& owner, Attempts attempts) {
  for (const auto& attempt : attempts) {
    if (attempt->own.weakness.is_here()) {
      attempt->looseness.note_magnified();
    }
    if (is_loose(owner, *attempt)) {
      attempt->own.weakness.note_loose();
    }
  }
}

PerCenter<std::uint64_t> judge_answers(const Owner& owner, const LinearModel& model, const Questions& asked,
                                       int exchanges, Attempts attempts) {
  const Matrix& boundaries = asked.boundaries();
  for (const auto& attempt : attempts) {
    if (exchanges >= batch::slow_exchanges) {
      attempt->own.weakness.note_in_another_area();
    }
    attempt->result.Clear();
    attempt->answered.assign(attempt->corrections.size(), 0);
  }
  PerCenter<std::uint64_t> digests;
  for (const Owner::Party& party : owner.others) {
    const peer::BatchAnswer& answer = asked.answers().at(party.center).batch();
    digests[party.center] = read_flows(owner, party, answer, asked.counts().at(party.center), attempts, boundaries);
    read_findings(party.center, answer, attempts);
  }
  std::vector<OutageIteration::Trial> lasts;
  for (const auto& attempt : attempts) {
    clear_dark_rows(*attempt, attempt->answered);
    lasts.push_back(std::exchange(attempt->last_trial, trial_of(owner, *attempt)));
  }
  if (exchanges > 1) {
    note_voltages(owner, attempts, boundaries);
  }
  std::vector<OutageIteration*> hopeful;
  std::vector<int> places;
  for (int place = 0; place < std::ssize(attempts); ++place) {
    OutageIteration& attempt = *attempts[place];
    const OutageIteration::Trial& last = lasts[place];
    if (last.gap_pu > slight_gap_pu) {
      attempt.looseness.note_exchange(last.gap_pu, distance(last.voltages, attempt.last_trial.voltages));
    }
    if (!attempt.failed && is_fine_enough(owner, attempt) && may_have_closed(last, attempt.last_trial)) {
      hopeful.push_back(&attempt);
      places.push_back(place);
    }
  }
  if (hopeful.size() == attempts.size()) {
    mark_closed(owner, model, hopeful, boundaries);
  } else if (!hopeful.empty()) {
    mark_closed(owner, model, hopeful, columns_of(boundaries, places));
  }
  if (exchanges == 1) {
    note_voltages(owner, attempts, boundaries);
  }
  return digests;
}

}  // namespace tieline::solver
