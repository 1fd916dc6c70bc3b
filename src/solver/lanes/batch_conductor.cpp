#include "solver/lanes/batch_conductor.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <utility>

#include "base/check.hpp"
#include "solver/lanes/anderson.hpp"
#include "solver/lanes/group.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

constexpr int most_exchanges = 9;
/// In a weak network a mismatch within the tolerance can still stand for a larger error of voltage.
constexpr double voltage_tolerance_pu = 5e-5;
/// That error is estimated from the base equivalents. An outage that takes this many exchanges has shown that they are
/// far from true, and the estimate can then be thirty times too small.
constexpr int slow_exchanges = 4;
constexpr double slow_voltage_tolerance_pu = 2e-6;

/// One outage on its way.
struct Attempt {
  int outage = 0;
  LaneCase own;
  std::vector<double> corrections;  ///< The sum of the c_a, by row of the interconnection.
  Anderson mixer;
  bool failed = false;
  peer::OutageResult result;
};

class BatchConductor : public Conductor, public std::enable_shared_from_this<BatchConductor> {
 public:
  BatchConductor(std::shared_ptr<const Owner> owner, std::span<const int> outages)
      : owner_(std::move(owner)),
        area_(*owner_->area),
        outages_(outages),
        rows_(2 * static_cast<int>(owner_->halves.size())) {}

  Step advance(const PerCenter<peer::Answer>& answers, AnswerId own_id) override {
    Step step;
    if (!std::exchange(admitted_, true)) {
      admit(step);
      if (!step.offshoots.empty()) {
        // They take longest, so they must not wait for this batch's first solve.
        step.offshoots.push_back(shared_from_this());
        return step;
      }
    } else if (exchanges_ > 0) {
      judge(answers, own_id, step);
    }
    while (!attempts_.empty() && step.questions.empty()) {
      solve_own_area(step);
      ask(step);
      ++exchanges_;
      if (owner_->others.empty()) {
        judge({}, own_id, step);
      }
    }
    return step;
  }

 private:
  [[nodiscard]] int count() const { return static_cast<int>(attempts_.size()); }

  /// The owner's half ties that `change` leaves without a live half at either end.
  [[nodiscard]] std::vector<int> dead_ties(const Change& change) const {
    const Network& network = area_.base->network;
    std::vector<int> ties;
    for (const int tie : area_.live_ties) {
      const int line = network.branch_count + tie;
      if (owner_->halves[area_.base->x_node_of_tie[tie]] == 1 &&
          std::ranges::count(change.lines, line) + std::ranges::count(change.dark, network.lines[line].from) > 0) {
        ties.push_back(tie);
      }
    }
    return ties;
  }

  /// The power that an outage interrupts.
  [[nodiscard]] double size_of(const Change& change) const {
    const Network& network = area_.base->network;
    double size = 0;
    for (const int index : change.lines) {
      const Line& line = network.lines[index];
      const auto voltage = [&](Node node) { return area_.tables.vertices[area_.position_of(node)].voltage; };
      size += line.live ? std::abs(line.y_ff * voltage(line.from) + line.y_ft * voltage(line.to)) : 0;
    }
    for (const int unit : change.units) {
      size += std::abs(network.units[unit].scheduled);
    }
    return size;
  }

  void admit(Step& step) {
    std::vector<std::pair<int, Change>> admitted;
    std::vector<int> lines;
    for (const int outage : outages_) {
      const bool may_try = owner_->surroundings && !owner_->memory.take_skip(outage);
      std::optional<Change> change = may_try ? owner_->general.local_change(outage) : std::nullopt;
      if (change) {
        lines.insert(lines.end(), change->lines.begin(), change->lines.end());
        admitted.emplace_back(outage, std::move(*change));
      } else {
        step.offshoots.push_back(owner_->general.conduct_alone(outage));
      }
    }
    if (admitted.empty()) {
      return;
    }
    std::ranges::stable_sort(admitted, std::greater{}, [this](const auto& each) { return size_of(each.second); });
    model_.emplace(area_.tables, area_.live_ties, &*owner_->surroundings, area_.ends_of(lines));
    for (auto& [outage, change] : admitted) {
      const std::vector<int> dead = dead_ties(change);
      attempts_.push_back(std::make_unique<Attempt>(
          outage, LaneCase(area_, *model_, area_.base->solver->keys()[outage], std::move(change), dead),
          owner_->memory.recall(outage, owner_->ties)));
    }
  }

  /// Leaves every X-node's voltage in `boundaries_`, and hands on the outages that the owner could not solve.
  void solve_own_area(Step& step) {
    const std::vector<int>& own_rows = owner_->self.rows;
    boundaries_ = Matrix(rows_ + 1, count());
    for (int index = 0; index < count(); ++index) {
      for (int row = 0; row < rows_; ++row) {
        boundaries_[row][index] = -attempts_[index]->corrections[row];
      }
    }
    owner_->reduction->reduce(boundaries_);
    std::vector<LaneCase*> cases;
    for (int index = 0; index < count(); ++index) {
      cases.push_back(&attempts_[index]->own);
      cases.back()->surroundings_side = column_of(boundaries_, own_rows, index);
    }
    solve_in_lanes(area_, *model_, owner_->self.grid, cases);
    for (int index = 0; index < count(); ++index) {
      for (std::size_t row = 0; row < own_rows.size(); ++row) {
        boundaries_[own_rows[row]][index] = cases[index]->boundary[row];
      }
    }
    owner_->reduction->expand(boundaries_);

    std::vector<int> all_rows(rows_ + 1);
    std::iota(all_rows.begin(), all_rows.end(), 0);
    std::vector<int> kept;
    for (int index = 0; index < count(); ++index) {
      attempts_[index]->failed = !cases[index]->residual_pu || !encodable(column_of(boundaries_, all_rows, index));
      if (!attempts_[index]->failed) {
        kept.push_back(index);
      }
    }
    for (int row = 0; row <= rows_ && std::ssize(kept) < count(); ++row) {
      std::ranges::transform(kept, boundaries_[row], [&](int index) { return boundaries_[row][index]; });
    }
    hand_on_failures(step);
  }

  static std::vector<double> column_of(const Matrix& matrix, std::span<const int> rows, int column) {
    std::vector<double> values(rows.size());
    std::ranges::transform(rows, values.begin(), [&](int row) { return matrix[row][column]; });
    return values;
  }

  void hand_on_failures(Step& step) {
    std::erase_if(attempts_, [&](const auto& attempt) {
      if (attempt->failed) {
        owner_->memory.note_failure(attempt->outage);
        step.offshoots.push_back(owner_->general.conduct_alone(attempt->outage));
      }
      return attempt->failed;
    });
  }

  void ask(Step& step) {
    predictions_.clear();
    for (const Owner::Party& party : attempts_.empty() ? std::span<const Owner::Party>() : owner_->others) {
      peer::BatchQuestion& question = *step.questions[party.center].mutable_batch();
      question.set_exponents(party.grid.exponents());
      question.set_equivalent(party.fingerprint);
      Matrix asked(static_cast<int>(party.rows.size()), count());
      for (int index = 0; index < count(); ++index) {
        std::vector<double> boundary = column_of(boundaries_, party.rows, index);
        party.grid.round(boundary);
        for (int row = 0; row < asked.rows(); ++row) {
          asked[row][index] = boundary[row];
        }
        question.add_keys(raw(attempts_[index]->own.key));
        question.add_boundaries(party.grid.pack(boundary));
        add_opened_ties(index, party.center, question);
      }
      Matrix& flows = predictions_.emplace_back(asked.rows() - 1, count());
      multiply_add(flows.view(), 1, party.part->jacobian.view(), asked.view());
    }
  }

  void add_opened_ties(int index, CenterId center, peer::BatchQuestion& question) const {
    const grid::Model& model = area_.base->solver->model();
    for (const int tie : model.outages[attempts_[index]->outage].ties) {
      if (model.grid.ties[tie].peer == center) {
        peer::TieInOutage& opened = *question.add_opened();
        opened.set_outage(index);
        opened.set_tie(raw(model.grid.ties[tie].id));
      }
    }
  }

  /// Adds one area's answer to each attempt's row of `mismatches` and of `corrections`.
  void read(const peer::BatchAnswer& answer, int party, Matrix& mismatches, Matrix& corrections) {
    const std::vector<int>& rows = owner_->others[party].rows;
    const Matrix& predicted = predictions_[party];
    BitReader reader(answer.corrections());
    std::vector<double> flows(predicted.rows());
    for (int index = 0; index < count(); ++index) {
      get_flows(reader, flows);
      for (int row = 0; row < predicted.rows(); ++row) {
        const double correction = flows[row] - (answer.without_prediction() ? predicted[row][index] : 0);
        corrections[index][rows[row]] += correction;
        mismatches[index][rows[row]] += correction + predicted[row][index];
      }
    }
    check(reader.at_end(), "an answer covers its question");
    for (const std::uint32_t index : answer.failed()) {
      attempts_.at(index)->failed = true;
    }
    for (const peer::TieInOutage& overloaded : answer.overloaded()) {
      attempts_.at(overloaded.outage())->result.add_overloaded_ties(overloaded.tie());
    }
    for (int index = 0; index < answer.reference_turns_rad_size(); ++index) {
      attempts_.at(index)->own.reference_turn_rad = answer.reference_turns_rad(index);
    }
  }

  /// The most by which power or current may fail to cancel at any X-node, allowing for rounding.
  [[nodiscard]] double worst_mismatch(const double* mismatches, int index) const {
    const Interconnection& whole = *owner_->interconnection;
    const double unseen = std::numbers::sqrt2 * flow_quantum_pu + whole.base_mismatch_pu;
    double worst = 0;
    for (int row = 0; row < rows_; row += 2) {
      const double power = std::sqrt(mismatches[row] * mismatches[row] + mismatches[row + 1] * mismatches[row + 1]);
      const double vm = whole.x_nodes[row / 2].vm + boundaries_[row + 1][index];
      const double mismatch = (power + unseen) / std::clamp(vm, 0.0, 1.0);
      worst = mismatch <= worst || std::isnan(worst) ? worst : mismatch;
    }
    return worst;
  }

  /// For each attempt, the most that closing its mismatches would move an X-node's angle or magnitude.
  [[nodiscard]] std::vector<double> voltage_errors(const Matrix& mismatches) const {
    Matrix steps(rows_ + 1, count());
    for (int index = 0; index < count(); ++index) {
      for (int row = 0; row < rows_; ++row) {
        steps[row][index] = mismatches[index][row];
      }
    }
    owner_->solve_boundary(steps);
    std::vector<double> errors(count());
    for (int row = 0; row < rows_; ++row) {
      std::transform(errors.begin(), errors.end(), steps[row], errors.begin(),
                     [](double error, double step) { return std::max(error, std::abs(step)); });
    }
    return errors;
  }

  void judge(const PerCenter<peer::Answer>& answers, AnswerId own_id, Step& step) {
    Matrix mismatches(count(), rows_);
    Matrix corrections(count(), rows_);
    for (int index = 0; index < count(); ++index) {
      attempts_[index]->result.Clear();
      const std::vector<double>& flows = attempts_[index]->own.flow_changes_pu;
      for (std::size_t row = 0; row < flows.size(); ++row) {
        mismatches[index][owner_->self.rows[row]] = flows[row];
      }
    }
    for (int party = 0; party < std::ssize(owner_->others); ++party) {
      read(answers.at(owner_->others[party].center).batch(), party, mismatches, corrections);
    }

    const std::vector<double> errors = voltage_errors(mismatches);
    const double tolerance_pu = exchanges_ < slow_exchanges ? voltage_tolerance_pu : slow_voltage_tolerance_pu;
    std::vector<std::uint32_t> finished;
    for (int index = 0; index < count(); ++index) {
      Attempt& attempt = *attempts_[index];
      const double mismatch = worst_mismatch(mismatches[index], index);
      if (!attempt.failed && mismatch < tie_tolerance_pu && errors[index] < tolerance_pu) {
        finished.push_back(step.finished.outages_size());
        finish(attempt, mismatch, step);
        owner_->memory.keep(attempt.outage, owner_->ties, {corrections[index], corrections[index] + rows_});
        attempts_[index].reset();
      } else {
        attempt.failed |= exchanges_ == most_exchanges;
        attempt.mixer.advance(attempt.corrections, {corrections[index], corrections[index] + rows_});
      }
    }
    std::erase(attempts_, nullptr);
    hand_on_failures(step);

    const auto name = [&](CenterId center, std::uint64_t answer) {
      peer::UsedAnswer& used = *step.finished.add_used();
      used.set_center(raw(center));
      used.set_answer(answer);
      used.mutable_outages()->Assign(finished.begin(), finished.end());
    };
    if (!finished.empty()) {
      name(owner_->self.center, raw(own_id));
      for (const auto& [center, answer] : answers) {
        name(center, answer.id());
      }
    }
  }

  void finish(Attempt& attempt, double mismatch_pu, Step& step) const {
    peer::OutageResult& result = *step.finished.add_outages() = std::move(attempt.result);
    result.set_key(raw(attempt.own.key));
    result.set_center(raw(owner_->self.center));
    result.set_islanding(!attempt.own.change.dark.empty());
    result.set_max_tie_mismatch_pu(static_cast<float>(mismatch_pu));
    result.set_rotation_rad(area_.base->rotation_rad - attempt.own.reference_turn_rad);
    auto& ties = *result.mutable_overloaded_ties();
    for (const TieId tie : overloaded_ties(area_, attempt.own)) {
      ties.Add(raw(tie));
    }
    sort_unique(ties);
    if (!step.detail) {
      step.detail.emplace();
    }
    attempt.own.record(area_, owner_->self.grid, owner_->self.grid.pack(attempt.own.boundary), *step.detail);
  }

  std::shared_ptr<const Owner> owner_;
  const LaneArea& area_;
  std::span<const int> outages_;
  int rows_;  ///< Of the interconnection, without the slack's.
  std::optional<LinearModel> model_;
  std::vector<std::unique_ptr<Attempt>> attempts_;
  Matrix boundaries_;                ///< z, a column for each attempt.
  std::vector<Matrix> predictions_;  ///< J_a z, for each of the other areas.
  bool admitted_ = false;
  int exchanges_ = 0;
};

}  // namespace

std::shared_ptr<Conductor> conduct_batch(std::shared_ptr<const Owner> owner, std::span<const int> outages) {
  return std::make_shared<BatchConductor>(std::move(owner), outages);
}

}  // namespace tieline::solver
