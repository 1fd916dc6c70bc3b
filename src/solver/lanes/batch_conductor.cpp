#include "solver/lanes/batch_conductor.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "solver/lanes/exchange.hpp"
#include "solver/lanes/group.hpp"
#include "solver/lanes/replay.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

/// Without series capacitors, a residual moves a tie flow by little more than itself. Past this gain the area resonates
/// when it is held at its X-nodes, as a read holds it and its owner did not.
constexpr float resonant_gain = 4;

/// The work of an exchange grows with the square of the number of ties, and that of the general path with its cube.
int most_exchanges(const Owner& owner) {
  constexpr int ties_for_each = 64;
  return std::max(9, static_cast<int>(owner.halves.size()) / ties_for_each);
}

class BatchConductor : public Conductor, public std::enable_shared_from_this<BatchConductor> {
 public:
  BatchConductor(std::shared_ptr<const Owner> owner, std::span<const int> outages)
      : owner_(std::move(owner)), area_(*owner_->area), outages_(outages) {}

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
      mark_loose(*owner_, attempts_);
      solve_own_area(step);
      if (attempts_.empty()) {
        break;
      }
      step.questions = questions_for(*owner_, attempts_);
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
          Looseness(owner_->memory.impedance_pu(outage)), owner_->memory.recall(outage, owner_->ties)));
      attempts_.back()->own.keeps_voltages = area_.largest_gain > resonant_gain;
    }
    std::ranges::stable_sort(attempts_, std::greater{}, &Attempt::effort);
  }

  /// Finds each attempt's boundary, and hands on the outages that the owner could not solve.
  void solve_own_area(Step& step) {
    Matrix whole(owner_->row_count(), count());
    bool any = false;
    zip_columns(whole.view(), attempts_, &Attempt::corrections, [&](double& side, double correction) {
      side = -correction;
      any |= correction != 0;
    });
    if (any) {
      owner_->reduction->reduce(whole);
    }

    std::vector<LaneCase*> cases;
    for (const auto& attempt : attempts_) {
      cases.push_back(&attempt->own);
      if (attempt->own.last_group == nullptr) {
        attempt->own.return_to_base();
      }
    }
    const std::vector<int>& own_rows = owner_->own_rows;
    to_columns(gather(whole, flow_rows(own_rows)), cases, &LaneCase::surroundings_side);
    solve_in_lanes(area_, *model_, owner_->own_grid, cases);
    const Matrix own = from_columns(static_cast<int>(own_rows.size()), count(), cases, &LaneCase::boundary);

    add_kink(whole, owner_->reduced_kink, area_.base->state.slack, own[own.rows() - 1]);
    scatter(own, own_rows, whole);
    owner_->reduction->expand(whole);
    to_columns(whole, attempts_, &Attempt::boundary);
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

  void judge(const PerCenter<peer::Answer>& answers, AnswerId own_id, Step& step) {
    judge_answers(*owner_, *model_, answers, exchanges_, attempts_);
    std::vector<std::uint32_t> finished;
    for (auto& attempt : attempts_) {
      if (attempt->closed_within_pu) {
        finished.push_back(step.finished.outages_size());
        finish(*attempt, step);
        owner_->memory.keep(attempt->outage, owner_->ties, attempt->answered, attempt->own.iterations,
                            attempt->looseness.seen_pu());
        attempt.reset();
      } else {
        attempt->failed |= exchanges_ == most_exchanges(*owner_);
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
    if (attempt.own.keeps_voltages) {
      make_readable(area_, attempt.own, *step.detail->mutable_states()->rbegin()->mutable_batch());
    }
  }

  std::shared_ptr<const Owner> owner_;
  const LaneArea& area_;
  std::span<const int> outages_;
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
