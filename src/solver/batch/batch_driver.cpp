#include "solver/batch/batch_driver.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "solver/area/violations.hpp"
#include "solver/batch/admission.hpp"
#include "solver/batch/altered_groups.hpp"
#include "solver/batch/detour.hpp"
#include "solver/batch/exchange.hpp"
#include "solver/batch/group.hpp"
#include "solver/batch/ladder.hpp"
#include "solver/batch/one_state.hpp"
#include "solver/batch/questions.hpp"
#include "solver/batch/trial_solve.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

/// The snapshot waits for its longest chain of exchanges, and the general path takes only a few.
bool is_too_slow(const OutageIteration& attempt, int exchanges) {
  const int left = batch::most_exchanges - exchanges;
  const double gap_pu = attempt.by_area.has_proposals() ? attempt.by_area.gap_pu() : attempt.last_trial.gap_pu;
  return left == 0 || gap_pu > tie_tolerance_pu * std::pow(batch::best_gain, left);
}

/// The steps from a good start are too small to show that an outage is weak.
OutageMemory::Solve last_solve_of(LaneCase& own) {
  const bool is_firm = !own.weakness.is_here() && own.weakness.of_steps() < batch::firm_steps;
  return {own.iterations, is_firm ? std::move(own.curvature) : Curvature()};
}

class BatchDriver : public SolveDriver, public std::enable_shared_from_this<BatchDriver> {
 public:
  BatchDriver(std::shared_ptr<const Owner> owner, std::vector<int> outages, std::optional<RepeatedBatch> repeated)
      : owner_(std::move(owner)),
        area_(*owner_->area),
        outages_(std::move(outages)),
        repeated_(std::move(repeated)),
        general_(repeated_ ? repeated_->general : owner_->general),
        memory_(repeated_ ? *repeated_->memory : owner_->memory),
        questions_(*owner_) {}

  Step advance(const PerCenter<peer::Answer>& answers, AnswerId own_id) override {
    Step step;
    if (!admitted_) {
      std::optional<Admission> admission = admitting_.advance(
          answers, [this] { return admit_to_lanes(admitting_.channel, *owner_, general_, outages_); });
      if (!admission) {
        return {std::exchange(admitting_.channel.questions, {})};
      }
      admitted_ = true;
      admit(std::move(*admission), step);
      if (!step.hard_tasks.empty()) {
        // They take longest, so they must not wait for this batch's first solve.
        step.hard_tasks.push_back(shared_from_this());
        return step;
      }
    } else if (exchanges_ > 0) {
      step.questions = questions_.take(answers, attempts_);
      if (step.questions.empty()) {
        judge(own_id, step);
      }
    }
    if (exchanges_ == 0 && !attempts_.empty()) {
      weigh_efforts();
      hand_on_failures(step);
    }
    while (!attempts_.empty() && step.questions.empty()) {
      Matrix boundaries = solve_own_area(attempts_);
      if (exchanges_ == 0) {
        restart_the_misled(boundaries);
      }
      drop_the_failed(boundaries);
      hand_on_failures(step);
      if (attempts_.empty()) {
        break;
      }
      mark_loose(*owner_, attempts_);
      step.questions = questions_.ask(attempts_, std::move(boundaries), flow_digests_);
      ++exchanges_;
      if (owner_->others.empty()) {
        judge(own_id, step);
      }
    }
    return step;
  }

 private:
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

  /// Their positions.
  [[nodiscard]] std::vector<int> own_x_nodes() const {
    std::vector<int> positions(area_.live_ties.size());
    std::ranges::transform(area_.live_ties, positions.begin(),
                           [this](int tie) { return area_.tables.bus_count + tie; });
    return positions;
  }

  [[nodiscard]] bool weakens_x_nodes(OutageIteration& attempt) const {
    return !owner_->others.empty() &&
           attempt.own.correction.added_impedance_pu(own_x_nodes()) > batch::most_added_impedance_pu;
  }

  void admit(Admission admission, Step& step) {
    auto& [admitted, refused] = admission;
    std::ranges::transform(refused, std::back_inserter(step.hard_tasks), general_.conduct_alone);
    std::vector<int> lines;
    for (const auto& [outage, found] : admitted) {
      lines.insert(lines.end(), found.change.lines.begin(), found.change.lines.end());
      lines.insert(lines.end(), found.closed_lines.begin(), found.closed_lines.end());
    }
    if (!admitted.empty()) {
      std::vector<int> watched = area_.ends_of(lines);
      std::ranges::copy(own_x_nodes(), std::back_inserter(watched));
      watched.push_back(area_.tables.node_count);  // The slack.
      for (const auto& [outage, found] : admitted) {
        watch_groups(area_, found.change, watched);
      }
      model_.emplace(area_.tables, area_.live_ties, &*owner_->surroundings, std::move(watched));
    }
    for (auto& [outage, found] : admitted) {
      attempts_.push_back(attempt_at(outage, std::move(found)));
    }
  }

  /// The iterations follow how far an outage moves the voltages, more than its power. That costs nothing to find,
  /// since its first step needs the same responses.
  void weigh_efforts() const {
    std::vector<Row> wanted;
    for (const auto& attempt : attempts_) {
      attempt->own.correction.list_wanted(wanted);
    }
    const std::vector<const float*> found = model_->responses(wanted);

    for (std::span<const float* const> responses = found; const auto& attempt : attempts_) {
      attempt->own.correction.take(responses);
      double& size = attempt->effort.second;
      const double strain = attempt->own.correction.strain() + batch::strain_by_power * size;
      size = std::isfinite(strain) ? strain : std::numeric_limits<double>::max();
      attempt->seems_to_weaken = weakens_x_nodes(*attempt);
      attempt->failed = (attempt->seems_to_weaken && area_.base->network.groups.empty()) ||
                        !owner_->keeps_a_firm_area(attempt->dark_x_nodes);
    }
  }

  [[nodiscard]] std::unique_ptr<OutageIteration> attempt_at(int outage, OwnersChange found) const {
    const std::vector<TieId>& ties = *owner_->ties;
    std::vector<int> dark_x_nodes;
    std::vector<int> dead_ties;
    std::vector<double> corrections = memory_.recall(outage, owner_->ties);
    for (const TieId tie : found.dark_ties) {
      const int x_node = static_cast<int>(std::ranges::lower_bound(ties, tie) - ties.begin());
      dark_x_nodes.push_back(x_node);
      corrections[2 * x_node] = corrections[2 * x_node + 1] = 0;
      const std::vector<int>& own = area_.base->x_node_of_tie;
      if (const auto half = std::ranges::find(own, x_node); half != own.end()) {
        dead_ties.push_back(static_cast<int>(half - own.begin()));
      }
    }
    OutageMemory::Solve last = memory_.last_solve(outage);
    const std::pair effort(last.iterations, size_of(found.change));
    const bool is_islanding = found.darkens_others || count_shown(area_.base->network, found.change.dark) > 0;
    const bool recalled = std::ranges::any_of(corrections, [](double correction) { return correction != 0; });
    const OutageKey key = repeated_ ? repeated_->keys.at(outage) : area_.base->solver->keys()[outage];
    auto attempt =
        std::make_unique<OutageIteration>(outage, LaneCase(area_, *model_, key, std::move(found.change), dead_ties),
                                          effort, std::move(dark_x_nodes), is_islanding, std::move(corrections));
    attempt->own.holding_areas = found.holding_areas;
    attempt->own.others_hold_voltage = owner_->others_hold_voltage(area_.base->solver->center());
    attempt->own.may_climb = attempt->dark_x_nodes.empty() && has_rungs(attempt->own);
    attempt->starts_from_memory = recalled || !last.curvature.empty();
    attempt->own.curvature = std::move(last.curvature);
    attempt->own.curvature.scale_to(effort.second);
    return attempt;
  }

  /// Gives each attempt's z, rounded, as a column.
  [[nodiscard]] Matrix solve_own_area(Attempts attempts) const {
    const int count = static_cast<int>(attempts.size());
    Matrix whole(owner_->row_count(), count);
    bool any = false;
    zip_columns(whole.view(), attempts, &OutageIteration::corrections, [&](double& side, double correction) {
      side = -correction;
      any |= correction != 0;
    });
    if (any) {
      owner_->reduction->reduce(whole);
    }

    std::vector<LaneCase*> cases;
    for (const auto& attempt : attempts) {
      cases.push_back(&attempt->own);
      if (attempt->own.last_group == nullptr) {
        attempt->own.return_to_base();
      }
    }
    const std::vector<int>& own_rows = owner_->own_rows;
    to_columns(gather(whole, flow_rows(own_rows)), cases, &LaneCase::surroundings_side);
    // Other centers see the order of the attempts, so only the lanes are sorted.
    std::vector<OutageIteration*> by_effort(attempts.size());
    std::ranges::transform(attempts, by_effort.begin(), &std::unique_ptr<OutageIteration>::get);
    std::ranges::stable_sort(by_effort, std::greater{}, &OutageIteration::effort);
    std::vector<LaneCase*> sorted(by_effort.size());
    std::ranges::transform(by_effort, sorted.begin(), [](OutageIteration* attempt) { return &attempt->own; });
    solve_in_lanes(area_, *model_, owner_->own_grid, sorted);
    const Matrix own = from_columns(static_cast<int>(own_rows.size()), count, cases, &LaneCase::boundary);

    add_kink({whole.view()}, owner_->reduced_kink, area_.base->state.slack, own[own.rows() - 1]);
    scatter(own, own_rows, whole);
    owner_->reduction->expand(whole);
    for (const auto& attempt : attempts) {
      attempt->failed = !attempt->own.residual_pu;
    }
    for (const int place : owner_->grid.round_each(whole)) {
      attempts[place]->failed = true;
    }
    return whole;
  }

  /// What an earlier snapshot left may be the reason why the owner failed.
  void restart_the_misled(Matrix& boundaries) {
    std::vector<int> places;
    std::vector<std::unique_ptr<OutageIteration>> fresh;
    for (int place = 0; place < std::ssize(attempts_); ++place) {
      if (const OutageIteration& attempt = *attempts_[place]; attempt.failed && attempt.starts_from_memory) {
        memory_.forget(attempt.outage, attempt.own.iterations);
        places.push_back(place);
        fresh.push_back(attempt_at(attempt.outage, general_.local_change(attempt.outage).value()));
      }
    }
    if (!fresh.empty()) {
      set_columns(solve_own_area(fresh), places, boundaries);
    }
    for (std::size_t index = 0; index < fresh.size(); ++index) {
      attempts_[places[index]] = std::move(fresh[index]);
    }
  }

  void drop_the_failed(Matrix& boundaries) const {
    std::vector<int> places;
    for (int place = 0; place < std::ssize(attempts_); ++place) {
      if (!attempts_[place]->failed) {
        places.push_back(place);
      }
    }
    if (places.size() < attempts_.size()) {
      boundaries = columns_of(boundaries, places);
    }
  }

  void hand_on_failures(Step& step) {
    std::erase_if(attempts_, [&](const auto& attempt) {
      if (attempt->failed) {
        memory_.forget(attempt->outage, attempt->own.iterations);
        step.hard_tasks.push_back(general_.conduct_alone(attempt->outage));
      }
      return attempt->failed;
    });
  }

  void trace_the_closed() const {
    std::vector<LaneCase*> untraced;
    for (const auto& attempt : attempts_) {
      if (attempt->closed_within_pu && attempt->own.last_group != nullptr) {
        untraced.push_back(&attempt->own);
      }
    }
    fail_where_the_curve_dips(area_, *model_, untraced, nullptr);
    for (const auto& attempt : attempts_) {
      attempt->failed = attempt->failed || !attempt->own.residual_pu;
    }
  }

  void climb_the_doubted() const {
    std::vector<OutageIteration*> doubted;
    for (const auto& attempt : attempts_) {
      if (attempt->closed_within_pu && !attempt->failed && attempt->own.needs_ladder) {
        doubted.push_back(attempt.get());
      }
    }
    for_each_index(
        static_cast<int>(doubted.size()),
        [&](int index) { doubted[index]->failed = !climbs(area_, *model_, owner_->own_grid, doubted[index]->own); },
        area_.tables.node_count >= batch::fewest_nodes_for_spare_threads);
  }

  void judge(AnswerId own_id, Step& step) {
    const PerCenter<peer::Answer>& answers = questions_.answers();
    for (const auto& attempt : attempts_) {
      attempt->gap_before_pu = attempt->last_trial.gap_pu;
      const bool may_be_slow = exchanges_ > 1 || attempt->own.is_far_reaching();
      attempt->by_area.answered.assign(may_be_slow ? owner_->others_rows : 0, 0);
    }
    flow_digests_ = judge_answers(*owner_, *model_, questions_, exchanges_, attempts_);
    read_proposals(*owner_, answers, attempts_);
    trace_the_closed();
    fail_where_a_dip_reaches_a_nose(*owner_, answers, attempts_);
    climb_the_doubted();
    fail_where_limits_allow_several_states(*owner_, *model_, attempts_);
    std::vector<LaneCase*> closed;
    for (const auto& attempt : attempts_) {
      if (attempt->closed_within_pu && !attempt->failed) {
        closed.push_back(&attempt->own);
      }
    }
    spare_trial_reads(area_, owner_->own_grid, closed);
    std::vector<std::uint32_t> finished;
    const PackedColumns packed = owner_->own_grid.pack_each(questions_.boundaries().view(), owner_->own_rows);
    const std::vector<std::size_t> starts = packed.starts();
    for (std::size_t place = 0; place < attempts_.size(); ++place) {
      auto& attempt = attempts_[place];
      attempt->failed =
          attempt->failed || (attempt->closed_within_pu && attempt->seems_to_weaken && weakens_x_nodes(*attempt));
      if (attempt->failed) {
        continue;
      }
      if (attempt->closed_within_pu) {
        finished.push_back(step.finished.outages_size());
        finish(*attempt, packed.bytes.substr(starts[place], packed.sizes[place]), step);
        // From a good start, a loose outage could close before any exchange has shown that it is loose.
        if (attempt->own.weakness.is_loose()) {
          memory_.forget(attempt->outage, attempt->own.iterations);
        } else {
          memory_.keep(attempt->outage, owner_->ties, attempt->answered, last_solve_of(attempt->own));
        }
        attempt.reset();
      } else {
        attempt->failed |= is_too_slow(*attempt, exchanges_);
        if (attempt->own.last_group != nullptr) {
          attempt->effort = {attempt->own.weakness.is_notable() ? batch::most_passes : 1, attempt->last_trial.gap_pu};
        }
        choose_corrections(*owner_, *attempt);
      }
    }
    std::erase(attempts_, nullptr);
    hand_on_failures(step);

    const auto name = [&](CenterId center, std::uint64_t answer) {
      peer::UsedAnswer& used = *step.finished.add_used();
      used.set_center(raw(center));
      used.set_answer(answer);
      used.mutable_outages()->Assign(finished.begin(), finished.end());
      return &used;
    };
    if (!finished.empty()) {
      name(area_.base->solver->center(), raw(own_id));
      for (const auto& [center, answer] : answers) {
        name(center, answer.id())->set_flows(flow_digests_.at(center));
      }
    }
  }

  void finish(OutageIteration& attempt, std::string boundary, Step& step) const {
    peer::OutageResult& result = *step.finished.add_outages() = std::move(attempt.result);
    result.set_key(raw(attempt.own.key));
    result.set_center(raw(area_.base->solver->center()));
    result.set_connected(true);
    result.set_islanding(attempt.is_islanding);
    result.set_max_tie_mismatch_pu(static_cast<float>(attempt.closed_within_pu.value()));
    result.set_rotation_rad(area_.base->rotation_rad - attempt.own.reference_turn_rad);
    auto& ties = *result.mutable_overloaded_ties();
    for (const TieId tie :
         overloaded_ties(attempt.own.violations, area_.settled->model_grid(), area_.base->solver->physics())) {
      ties.Add(raw(tie));
    }
    sort_unique(ties);
    if (!step.detail) {
      step.detail.emplace();
    }
    attempt.own.record(area_, owner_->own_grid, std::move(boundary), *step.detail);
  }

  std::shared_ptr<const Owner> owner_;
  const LaneArea& area_;
  std::vector<int> outages_;
  std::optional<RepeatedBatch> repeated_;
  const GeneralPath& general_;
  OutageMemory& memory_;
  Questions questions_;
  PerCenter<std::uint64_t> flow_digests_;  ///< Of the last answers.
  std::optional<LinearModel> model_;
  std::vector<std::unique_ptr<OutageIteration>> attempts_;
  Script<Admission> admitting_;
  bool admitted_ = false;
  int exchanges_ = 0;
};

}  // namespace

std::shared_ptr<SolveDriver> conduct_batch(std::shared_ptr<const Owner> owner, std::span<const int> outages) {
  return std::make_shared<BatchDriver>(std::move(owner), std::vector(outages.begin(), outages.end()), std::nullopt);
}

std::shared_ptr<SolveDriver> conduct_again(const OutageOwner& owner, RepeatedBatch batch) {
  std::vector<int> outages(batch.keys.size());
  std::ranges::transform(batch.keys, outages.begin(), [](const auto& each) { return each.first; });
  // Peers see the order of the questions.
  std::ranges::sort(outages, {}, [&](int outage) { return batch.keys.at(outage); });
  return std::make_shared<BatchDriver>(dynamic_cast<const Owner&>(owner).shared_from_this(), std::move(outages),
                                       std::move(batch));
}

}  // namespace tieline::solver
