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
  std::pair<int, double> effort;    ///< What is expected, so that like outages share a group: iterations, then size.
  std::vector<double> corrections;  ///< The sum of the c_a, by row of the interconnection, as are the next two.
  std::vector<double> boundary;     ///< z, rounded.
  std::vector<double> answered;     ///< The sum of the c_a at z.
  Anderson mixer;
  bool failed = false;
  std::optional<double> closed_within_pu;  ///< The worst mismatch, once the outage is solved.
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
      const auto voltage = [&](Node node) { return area_.tables.voltages[area_.position_of(node)]; };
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
    model_.emplace(area_.tables, area_.live_ties, &*owner_->surroundings, area_.ends_of(lines));
    for (auto& [outage, change] : admitted) {
      const std::vector<int> dead = dead_ties(change);
      const std::pair effort(owner_->memory.iterations(outage), size_of(change));
      attempts_.push_back(std::make_unique<Attempt>(
          outage, LaneCase(area_, *model_, area_.base->solver->keys()[outage], std::move(change), dead), effort,
          owner_->memory.recall(outage, owner_->ties)));
    }
    std::ranges::stable_sort(attempts_, std::greater{}, &Attempt::effort);
  }

  /// Finds each attempt's boundary, and hands on the outages that the owner could not solve.
  void solve_own_area(Step& step) {
    const std::vector<int>& own_rows = owner_->own_rows;
    Matrix whole(rows_ + 1, count());
    bool any = false;
    zip_columns(
        whole.view().part(0, 0, rows_, count()), [&](int index) { return std::span(attempts_[index]->corrections); },
        [&](double& side, double correction) {
          side = -correction;
          any |= correction != 0;
        });
    if (any) {
      owner_->reduction->reduce(whole);
    }
    std::vector<LaneCase*> cases;
    for (const auto& attempt : attempts_) {
      cases.push_back(&attempt->own);
      attempt->own.surroundings_side.resize(own_rows.size());
      if (attempt->own.last_group == nullptr) {
        attempt->own.return_to_base();
      }
      attempt->boundary.resize(rows_ + 1);
    }
    const auto copy_out = [](double entry, double& value) { value = entry; };
    zip_columns(
        gather(whole, own_rows).view(), [&](int index) { return std::span(cases[index]->surroundings_side); },
        copy_out);
    solve_in_lanes(area_, *model_, owner_->own_grid, cases);
    const Matrix own = from_columns(static_cast<int>(own_rows.size()), count(),
                                    [&](int index) { return std::span(cases[index]->boundary); });
    add_kink(whole, owner_->reduced_kink, area_.base->state.slack, own[own.rows() - 1]);
    scatter(own, own_rows, whole);
    owner_->reduction->expand(whole);
    zip_columns(whole.view(), [&](int index) { return std::span(attempts_[index]->boundary); }, copy_out);

    for (const auto& attempt : attempts_) {
      attempt->failed = !attempt->own.residual_pu || !encodable(attempt->boundary);
      if (!attempt->failed) {
        owner_->grid.round(attempt->boundary);
      }
    }
    hand_on_failures(step);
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

  void ask(Step& step) const {
    std::vector<double> boundary;
    for (int index = 0; index < count(); ++index) {
      const Attempt& attempt = *attempts_[index];
      for (const Owner::Party& party : owner_->others) {
        peer::BatchQuestion& question = *step.questions[party.center].mutable_batch();
        if (index == 0) {
          question.set_exponents(party.grid.exponents());
          question.set_equivalent(party.prediction.fingerprint());
        }
        boundary.resize(party.rows.size());
        std::ranges::transform(party.rows, boundary.begin(), [&](int row) { return attempt.boundary[row]; });
        question.add_keys(raw(attempt.own.key));
        question.add_boundaries(party.grid.pack(boundary));
        add_opened_ties(index, party.center, question);
      }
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

  /// A column for each of `attempts`.
  static Matrix columns_of(std::span<Attempt* const> attempts, std::vector<double> Attempt::* values) {
    return from_columns(static_cast<int>((attempts.front()->*values).size()), static_cast<int>(attempts.size()),
                        [&](int index) { return std::span(attempts[index]->*values); });
  }

  /// Adds J_a z to the party's rows of `flows`.
  static void add_prediction(const Owner::Party& party, const Matrix& boundaries, Matrix& flows) {
    const auto rows = flow_rows(party.rows);
    Matrix own = gather(flows, rows);
    party.prediction.add_to(own, gather(boundaries, party.rows));
    scatter(own, rows, flows);
  }

  void read(const peer::BatchAnswer& answer, const Owner::Party& party, std::span<Attempt* const> attempts) {
    BitReader reader(answer.corrections());
    std::vector<double> flows(party.rows.size() - 1);
    for (Attempt* attempt : attempts) {
      get_flows(reader, flows);
      for (std::size_t row = 0; row < flows.size(); ++row) {
        attempt->answered[party.rows[row]] += flows[row];
      }
    }
    if (answer.without_prediction()) {
      Matrix predicted(rows_, count());
      add_prediction(party, columns_of(attempts, &Attempt::boundary), predicted);
      zip_columns(
          predicted.view(), [&](int index) { return std::span(attempts[index]->answered); },
          [](double flow, double& answered) { answered -= flow; });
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

  /// The flows that fail to cancel at each X-node, a column for each attempt, and a row for the slack.
  [[nodiscard]] Matrix mismatches_of(std::span<Attempt* const> attempts, const Matrix& boundaries) const {
    const auto own_rows = flow_rows(owner_->own_rows);
    Matrix mismatches(rows_ + 1, boundaries.columns());
    scatter(from_columns(static_cast<int>(own_rows.size()), boundaries.columns(),
                         [&](int index) { return std::span(attempts[index]->own.flow_changes_pu); }),
            own_rows, mismatches);
    zip_columns(
        mismatches.view().part(0, 0, rows_, boundaries.columns()),
        [&](int index) { return std::span(attempts[index]->answered); },
        [](double& mismatch, double answered) { mismatch += answered; });
    for (const Owner::Party& party : owner_->others) {
      add_prediction(party, boundaries, mismatches);
    }
    return mismatches;
  }

  /// For each column, the most by which power or current may fail to cancel at any X-node, allowing for rounding.
  [[nodiscard]] std::vector<double> worst_of(const Matrix& mismatches, const Matrix& boundaries) const {
    const Interconnection& whole = *owner_->interconnection;
    const double unseen = std::numbers::sqrt2 * flow_quantum_pu + whole.base_mismatch_pu;
    std::vector<double> worst(mismatches.columns());
    for (int row = 0; row < rows_; row += 2) {
      for (int index = 0; index < mismatches.columns(); ++index) {
        const double power = std::sqrt(std::norm(Complex(mismatches[row][index], mismatches[row + 1][index])));
        const double vm = whole.x_nodes[row / 2].vm + boundaries[row + 1][index];
        const double mismatch = (power + unseen) / std::max(0.0, std::min(vm, 1.0));
        worst[index] = std::isnan(mismatch) ? mismatch : std::max(worst[index], mismatch);
      }
    }
    return worst;
  }

  /// For each column, the most that closing its mismatches would move an X-node's angle or magnitude.
  [[nodiscard]] std::vector<double> voltage_errors(Matrix mismatches) const {
    owner_->solve_boundary(mismatches);
    std::vector<double> errors(mismatches.columns());
    for (int row = 0; row < rows_; ++row) {
      std::transform(errors.begin(), errors.end(), mismatches[row], errors.begin(),
                     [](double error, double step) { return std::max(error, std::abs(step)); });
    }
    return errors;
  }

  /// Marks the attempts that are solved.
  void check_mismatches(std::vector<Attempt*> attempts) const {
    // But for rounding, the mismatches are what the corrections were out by. Far out, they need not be computed.
    std::erase_if(attempts, [](const Attempt* attempt) {
      const auto is_near = [](double one, double other) { return std::abs(one - other) < 3 * tie_tolerance_pu; };
      return attempt->failed || !std::ranges::equal(attempt->corrections, attempt->answered, is_near);
    });
    if (attempts.empty()) {
      return;
    }
    const Matrix boundaries = columns_of(attempts, &Attempt::boundary);
    Matrix mismatches = mismatches_of(attempts, boundaries);
    const std::vector<double> worst = worst_of(mismatches, boundaries);
    const std::vector<double> errors = voltage_errors(std::move(mismatches));
    const double tolerance_pu = exchanges_ < slow_exchanges ? voltage_tolerance_pu : slow_voltage_tolerance_pu;
    for (std::size_t index = 0; index < attempts.size(); ++index) {
      if (worst[index] < tie_tolerance_pu && errors[index] < tolerance_pu) {
        attempts[index]->closed_within_pu = worst[index];
      }
    }
  }

  void judge(const PerCenter<peer::Answer>& answers, AnswerId own_id, Step& step) {
    std::vector<Attempt*> asked;
    for (const auto& attempt : attempts_) {
      attempt->result.Clear();
      attempt->answered.assign(rows_, 0);
      asked.push_back(attempt.get());
    }
    for (const Owner::Party& party : owner_->others) {
      read(answers.at(party.center).batch(), party, asked);
    }
    check_mismatches(std::move(asked));

    std::vector<std::uint32_t> finished;
    for (auto& attempt : attempts_) {
      if (attempt->closed_within_pu) {
        finished.push_back(step.finished.outages_size());
        finish(*attempt, step);
        owner_->memory.keep(attempt->outage, owner_->ties, attempt->answered, attempt->own.iterations);
        attempt.reset();
      } else {
        attempt->failed |= exchanges_ == most_exchanges;
        attempt->mixer.advance(attempt->corrections, std::move(attempt->answered));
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
      name(area_.base->solver->center(), raw(own_id));
      for (const auto& [center, answer] : answers) {
        name(center, answer.id());
      }
    }
  }

  void finish(Attempt& attempt, Step& step) const {
    peer::OutageResult& result = *step.finished.add_outages() = std::move(attempt.result);
    result.set_key(raw(attempt.own.key));
    result.set_center(raw(area_.base->solver->center()));
    result.set_islanding(!attempt.own.change.dark.empty());
    result.set_max_tie_mismatch_pu(static_cast<float>(attempt.closed_within_pu.value()));
    result.set_rotation_rad(area_.base->rotation_rad - attempt.own.reference_turn_rad);
    auto& ties = *result.mutable_overloaded_ties();
    for (const TieId tie : overloaded_ties(area_, attempt.own)) {
      ties.Add(raw(tie));
    }
    sort_unique(ties);
    if (!step.detail) {
      step.detail.emplace();
    }
    attempt.own.record(area_, owner_->own_grid, owner_->own_grid.pack(attempt.own.boundary), *step.detail);
  }

  std::shared_ptr<const Owner> owner_;
  const LaneArea& area_;
  std::span<const int> outages_;
  int rows_;  ///< Of the interconnection, without the slack's.
  std::optional<LinearModel> model_;
  std::vector<std::unique_ptr<Attempt>> attempts_;
  bool admitted_ = false;
  int exchanges_ = 0;
};

}  // namespace

std::shared_ptr<Conductor> conduct_batch(std::shared_ptr<const Owner> owner, std::span<const int> outages) {
  return std::make_shared<BatchConductor>(std::move(owner), outages);
}

}  // namespace tieline::solver
