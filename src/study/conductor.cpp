#include "study/conductor.hpp"

#include <algorithm>
#include <ranges>

#include "round/base_summary.hpp"
#include "round/keepers.hpp"
#include "round/suspects.hpp"
#include "solver/islands/shared_pockets.hpp"
#include "solver/relief/factors.hpp"
#include "study/end_register.hpp"
#include "study/last_solution.hpp"
#include "study/stand_in.hpp"

namespace tieline::study {
namespace {

/// Longer than a restart of a center's only replica takes.
constexpr Duration unreachable_after = std::chrono::seconds(5);

/// Beside the keepers. Those whose delegates remember the newest go first.
constexpr int most_asked_for_equivalents = 16;
constexpr int attempts_in_step = 3;
constexpr int most_unknown_named = 5;
/// A center that takes so long to join is asked whether its replicas hear each other.
constexpr Duration slow_to_join = std::chrono::milliseconds(500);

bool has_no_failure(const Delegates::Responses& responses) {
  return std::ranges::all_of(responses | std::views::values, [](const auto& response) {
    return response->joined().failure() == peer::STUDY_FAILURE_NONE;
  });
}

/// The centers that have left, and to which a tie or a DC line is still in service.
std::set<CenterId> former_neighbours(const solver::PerCenter<peer::Outline>& outlines, const Membership& membership) {
  std::set<CenterId> found;
  for (const peer::Outline& outline : outlines | std::views::values) {
    for (const peer::Half& half : outline.halves()) {
      if (half.breaker() == peer::Half::CLOSED) {
        found.insert(CenterId{half.peer()});
      }
    }
    for (const peer::DcEnd& end : outline.dc_ends()) {
      if (end.in_service()) {
        found.insert(CenterId{end.peer()});
      }
    }
  }
  std::erase_if(found,
                [&](CenterId center) { return std::ranges::count(membership.former, center, &Center::id) == 0; });
  return found;
}

}  // namespace

peer::Stamp fresh_stamp(Runtime& runtime) {
  peer::Stamp stamp;
  stamp.set_attempt(runtime.random() | 1);  // Calls between siblings have none.
  return stamp;
}

center::StudyOutcome failed(peer::StudyFailure failure, const std::set<CenterId>& centers) {
  center::StudyOutcome outcome;
  outcome.set_failure(failure);
  for (const CenterId center : centers) {
    outcome.add_failed_at(raw(center));
  }
  return outcome;
}

Conductor::Conductor(const Context& context, Runtime& runtime, Order order, Instant deadline, int lost_attempts,
                     Events events)
    : context_(context),
      runtime_(runtime),
      deadline_(deadline),
      lost_attempts_(lost_attempts),
      order_(std::move(order)),
      solution_(context.outcome_of(SnapshotId{order_->snapshot()}).has_published() ? order_->snapshot()
                                                                                   : latest_.snapshot()),
      events_(std::move(events)),
      lost_([this] {
        if (end()) {
          events_.lost();
        }
      }),
      delegates_(host_, runtime, fresh_stamp(runtime), lost_) {
  for (const Center& center : host_.membership.centers) {
    if (center.id == host_.self.center || std::ranges::count(order_->absent(), raw(center.id)) == 0) {
      heard_at_[center.id] = runtime.now();
      invite({center.id, delegate_in(center, lost_attempts)}, deadline);
    }
  }
}

// One center's studies go to the same replica of another, which can therefore count them. Among many centers only the
// home of the first batch remembers all equivalents, and on one machine only it remembers the outages.
//
// An attempt may have been lost to a cut between two delegates, which the conductor cannot see. So all move on
// together, which keeps them at one site where centers share sites. If that fails too, each is drawn by itself.
std::uint32_t Conductor::delegate_in(const Center& center, int lost_attempts) const {
  if (center.id == host_.self.center) {
    return host_.self.index;
  }
  const std::uint64_t usual = order_->absent().empty() && !host_.has_one_worker(center.id) ? raw(host_.self.center) : 0;
  return (lost_attempts < attempts_in_step ? usual + lost_attempts : host_.runtime.random()) % center.replicas;
}

void Conductor::invite(ReplicaId delegate, Instant deadline) {
  Calls::Call call{.center = delegate.center,
                   .preferred = delegate.index,
                   .done = [this](const Result& result) { take(result); },
                   .lost = lost_};
  peer::JoinStudy& join = *call.request.mutable_common()->mutable_study()->mutable_join();
  join.set_study(order_->id());
  join.set_snapshot(order_->snapshot());
  if (order_->has_forecast_for_us()) {
    join.set_forecast_for_us(order_->forecast_for_us());
  }
  join.set_time_left_ms(std::chrono::ceil<std::chrono::milliseconds>(deadline - host_.runtime.now()).count());
  join.set_is_advisory(!order_->absent().empty());
  join.set_solution(solution_);
  join.set_latest(latest_.snapshot());
  join.set_settings(context_.settings_digest);
  join.set_all_outages(order_->all_outages());
  *join.mutable_outages() = order_->outages();
  *join.mutable_layers() = order_->layers();
  join.set_is_shared(order_->has_title());
  if (order_->has_relieve()) {
    *join.mutable_relieves() = order_->relieve().state();
  }
  // The measurements are of the snapshot as it is, and would undo the effect of a change or a forecast.
  if (!has_changes(*order_) && !order_->has_forecast_for_us()) {
    *join.mutable_fits() = order_->absent();
  }
  if (order_->automatic()) {
    *join.mutable_shared_without() = order_->absent();
  }
  host_.calls.start(delegates_.scope(), stamp(), std::move(call));
}

void Conductor::take(const Result& joined) {
  const peer::JoinedStudy& content = joined->common().study().joined();
  const CenterId center = joined.from().center;
  if (content.failure() == peer::STUDY_FAILURE_BUSY) {
    if (end()) {
      events_.busy();
    }
  } else if (content.failure() != peer::STUDY_FAILURE_NONE) {
    finish(failed(content.failure(), {center}));
  } else {
    delegates_.appoint(center, joined.from());
    joined_[center] = joined.keep(content);
  }
  if (joined_.size() < heard_at_.size()) {
    return;
  }
  if (const std::set<std::uint64_t> unknown = unknown_outages(); !unknown.empty()) {
    center::StudyOutcome outcome = failed(peer::STUDY_FAILURE_UNKNOWN_OUTAGE);
    for (const std::uint64_t key : unknown | std::views::take(most_unknown_named)) {
      outcome.add_unknown_outages(key);
    }
    finish(std::move(outcome));
    return;
  }
  *inputs_.mutable_layers() = order_->layers();
  if (!order_->changes().empty()) {
    peer::StudyLayer& own = *inputs_.add_layers();
    own.set_study(order_->id());
    own.set_center(raw(host_.self.center));
  }
  for (const auto& [id, each] : joined_) {
    outlines_[id] = each->outline();
    (*inputs_.add_areas() = each->inputs()).set_center(raw(id));
    if (each->has_forecast_given_at_us()) {
      (*inputs_.mutable_forecasts_given_at_us())[raw(id)] = each->forecast_given_at_us();
    } else if (order_->has_forecast_for_us()) {
      inputs_.add_without_forecast(raw(id));
    }
  }
  joined_.size() == host_.membership.centers.size() ? solve_base_case() : fetch_last_equivalents();
}

std::set<std::uint64_t> Conductor::unknown_outages() const {
  std::set<std::uint64_t> unknown(order_->outages().begin(), order_->outages().end());
  for (const auto& joined : joined_ | std::views::values) {
    for (const std::uint64_t key : joined->outages()) {
      unknown.erase(key);
    }
  }
  return unknown;
}

void Conductor::fetch_last_equivalents() {
  std::vector<CenterId> present;
  std::ranges::copy(joined_ | std::views::keys, std::back_inserter(present));
  std::ranges::stable_sort(present, std::greater{}, [this](CenterId center) {
    return std::pair(joined_.at(center)->last_solved(), center == host_.self.center);
  });
  present.resize(std::min<std::size_t>(present.size(), most_asked_for_equivalents));
  std::vector<CenterId> sealed(latest_.areas_size());
  std::ranges::transform(latest_.areas(), sealed.begin(), [](const auto& area) { return CenterId{area.center()}; });
  std::ranges::sort(sealed);
  for (const Center& center : host_.membership.centers) {
    if (!joined_.contains(center.id)) {
      std::vector<CenterId> holders = round::keepers_of(center.id, sealed);
      std::erase_if(holders, [this](CenterId keeper) { return !joined_.contains(keeper); });
      std::ranges::stable_partition(holders, [this](CenterId keeper) { return keeper == host_.self.center; });
      for (const CenterId other : present) {
        if (std::ranges::count(holders, other) == 0) {
          holders.push_back(other);
        }
      }
      fetch_last_equivalent(center.id, std::move(holders));
    }
  }
}

// Where a delegate lacks it, the call turns to its siblings.
void Conductor::fetch_last_equivalent(CenterId absent, std::vector<CenterId> holders) {
  if (holders.empty()) {
    finish(failed(peer::STUDY_FAILURE_NO_EQUIVALENT, {absent}));
    return;
  }
  const ReplicaId holder = delegates_.all().at(holders.front());
  holders.erase(holders.begin());
  const auto take = [this, absent](const Result& result) {
    if (!can_stand_in(absent, result->common().study().last_equivalent())) {
      finish(failed(peer::STUDY_FAILURE_NO_EQUIVALENT, {absent}));
      return;
    }
    last_equivalents_[absent] = result.keep(result->common().study());
    if (joined_.size() + last_equivalents_.size() == host_.membership.centers.size()) {
      if (const Participant* own = enter(State::standing_in)) {
        const std::shared_ptr<const LastSolution>& solution = own->last_solution();
        stand_in(std::exchange(last_equivalents_, {}), {solution, &solution->assessment});
      }
    }
  };
  Calls::Call call{.center = holder.center,
                   .preferred = holder.index,
                   .done = take,
                   .lost = [this, absent, holders = std::move(holders)] { fetch_last_equivalent(absent, holders); }};
  call.request.mutable_common()->mutable_study()->set_area(raw(absent));
  call.request.mutable_common()->mutable_study()->set_last_equivalent(latest_.snapshot());
  host_.calls.start(delegates_.scope(), stamp(), std::move(call));
}

void Conductor::stand_in(const Delegates::Responses& last, std::shared_ptr<const peer::Assessment> solution) {
  TieFit::Equivalents equivalents;
  for (const auto& [center, response] : last) {
    peer::StudyInputs::StandIn& named = *inputs_.add_stand_ins();
    named.set_center(raw(center));
    named.set_snapshot(response->last_equivalent().snapshot());
    named.set_measured_at_us(response->last_equivalent().measured_at_us());
    equivalents[center] = response->last_equivalent();
  }
  last_solution_ = std::move(solution);
  fit_.emplace(std::move(equivalents), joined_, context_.settings.physics.slack);
  build_stand_ins();
}

void Conductor::build_stand_ins() {
  for (const auto& [center, joined] : joined_) {
    outlines_[center] = joined->outline();
  }
  std::erase_if(outlines_, [this](const auto& each) { return !joined_.contains(each.first); });
  const auto build = [fit = *fit_, solution = last_solution_, capacitors = capacitors_, present = outlines_,
                      physics = context_.settings.physics] {
    return stand_ins(fit.equivalents(), present, *solution, physics, capacitors);
  };
  const auto install = [this](StandIns built) {
    has_capacitors_ = built.have_capacitors;
    if (Participant* own = enter(State::standing_in)) {
      for (peer::StudyInputs::StandIn& named : *inputs_.mutable_stand_ins()) {
        const CenterId center{named.center()};
        StandIn& each = built.each.at(center);
        named.mutable_headroom()->Assign(each.headroom.begin(), each.headroom.end());
        outlines_[center] = std::move(each.outline);
        own->answer_for(center, each.area_case);
        delegates_.appoint(center, host_.self);
      }
      for (const auto& [center, last] : fit_->equivalents()) {
        start_at_last_voltages(last, outlines_);
        solver::keep_pockets_dark(last.base(), center, outlines_);
      }
      confirm_slack_units(std::move(built.to_confirm));
    }
  };
  delegates_.scope().compute(Urgency::long_chain, build, install, host_.refusing("an equivalent", [this] {
    finish(failed(peer::STUDY_FAILURE_NO_EQUIVALENT));
  }));
}

void Conductor::fit_stand_ins(const peer::BaseResult& result) {
  Participant* own = enter(State::standing_in);
  if (own == nullptr) {
    return;
  }
  host_.outbox.count("stand_in_fitted");
  const auto go_on = [this, base = share(result)](Participant::Equivalents settled) {
    delegates_.scope().compute(
        Urgency::long_chain, [fit = *fit_, base, settled = std::move(settled)] { return fit.next(*base, settled); },
        [this](TieFit next) {
          fit_ = std::move(next);
          build_stand_ins();
        },
        host_.refusing("an equivalent", [this] { finish(failed(peer::STUDY_FAILURE_NO_EQUIVALENT)); }));
  };
  own->settle_stand_ins(result, delegates_.scope().guard(go_on));
}

void Conductor::confirm_slack_units(std::vector<peer::Island> islands) {
  if (islands.empty()) {
    solve_base_case();
    return;
  }
  solver::PerCenter<peer::StudyRequest> requests;
  for (const CenterId center : joined_ | std::views::keys) {
    *requests[center].mutable_same_slack_unit() = islands.back();
  }
  islands.pop_back();
  delegates_.gather(std::move(requests), [this, islands = std::move(islands)](const Delegates::Responses& responses) {
    has_no_failure(responses) ? confirm_slack_units(islands) : finish(failed(peer::STUDY_FAILURE_NO_EQUIVALENT));
  });
}

void Conductor::solve_base_case() {
  const Participant* own = enter(State::base_case);
  if (own == nullptr) {
    return;
  }
  const auto stepped = [this](solver::Step& step, solver::AnswerId, const std::optional<std::string>&) {
    if (step.base && step.base->refusal() != peer::REASON_NONE) {
      refuse(*step.base);
    } else if (step.base) {
      !fit_ || fit_->is_final(*step.base) ? spread(*step.base) : fit_stand_ins(*step.base);
    }
  };
  delegates_.scope().compute(
      Urgency::long_chain,
      [outlines = outlines_, physics = context_.settings.physics, settings = context_.settings,
       cancellation = own->cancellation()] {
        return solver::conduct_base(outlines, physics, cancellation, settings.precedence);
      },
      [this, stepped](auto driver) { delegates_.drive(std::move(driver), true, stepped); },
      host_.refusing("an outline", lost_));
}

void Conductor::refuse(const peer::BaseResult& result) {
  if (std::optional<TieFit> unfitted = fit_ ? fit_->abandoned() : std::nullopt) {
    fit_ = std::move(unfitted);
    build_stand_ins();
    return;
  }
  if (has_capacitors_ && capacitors_ == Capacitors::kept && result.refusal() == peer::REASON_DIVERGED) {
    capacitors_ = Capacitors::left_out;
    build_stand_ins();
    return;
  }
  if (const std::set<CenterId> left = former_neighbours(outlines_, host_.membership);
      result.refusal() == peer::REASON_TIE_DISAGREEMENT && !left.empty()) {
    finish(failed(peer::STUDY_FAILURE_CENTER_LEFT, left));
    return;
  }
  std::set<CenterId> suspects;
  for (const auto& [center, outline] : outlines_) {
    suspects.merge(round::parties_to(result, center, outline));
  }
  for (const std::uint32_t center : result.suspect_centers()) {
    suspects.insert(CenterId{center});
  }
  center::StudyOutcome outcome = failed(peer::STUDY_FAILURE_NO_BASE_CASE, suspects);
  outcome.set_base_case_refusal(result.refusal());
  *outcome.mutable_inputs() = inputs_;
  result.refusal() == peer::REASON_DIVERGED ? explain_divergence(std::move(outcome)) : finish(std::move(outcome));
}

// Beyond the spans the equations are not the true ones, so it shows nothing that they have no solution.
void Conductor::explain_divergence(center::StudyOutcome outcome) {
  const Participant* own = enter(state_);
  if (own == nullptr) {
    return;
  }
  std::vector<peer::BaseSpan> others;
  for (const auto& joined : joined_ | std::views::values) {
    if (joined->has_span()) {
      others.push_back(joined->span());
    }
  }
  delegates_.scope().compute(
      Urgency::long_chain,
      [bound = own->bound(), inputs = own->inputs(), others] { return bound && bound->is_unbalanced(*inputs, others); },
      [this, outcome = std::move(outcome)](bool is_unbalanced) {
        finish(is_unbalanced ? failed(peer::STUDY_FAILURE_UNBALANCED) : outcome);
      },
      host_.refusing("a stored submission", lost_));
}

// Two are enough for each to tell whether another has changed.
void Conductor::name_changed(peer::StudyBase& base) const {
  for (const peer::SealedArea& area : inputs_.areas()) {
    const bool is_same = std::ranges::count(latest_.areas(), area.submission(), &peer::SealedArea::submission) > 0 &&
                         !inputs_.forecasts_given_at_us().contains(area.center()) &&
                         std::ranges::count(inputs_.layers(), area.center(), &peer::StudyLayer::center) == 0;
    if (!is_same && base.changed_size() < 2) {
      base.add_changed(area.center());
    }
  }
  for (const peer::StudyInputs::StandIn& stand_in : inputs_.stand_ins()) {
    if (has_changed(stand_in) && base.changed_size() < 2) {
      base.add_changed(stand_in.center());
    }
  }
}

void Conductor::spread(const peer::BaseResult& result) {
  Participant* own = enter(State::outages);
  if (own == nullptr) {
    return;
  }
  own->collect(delegates_.scope().guard([this](center::StudyOutcome outcome) {
    base_allowed_.when(
        [this, outcome = std::move(outcome)](const auto& /*signal*/) mutable { conclude(std::move(outcome)); });
  }));
  std::vector<const peer::Outline*> outlines;
  outlines.reserve(outlines_.size());
  for (const auto& [center, outline] : outlines_) {
    outlines.push_back(&outline);
  }
  peer::StudyBase brief;
  *brief.mutable_result() = round::summary(result, outlines).result();
  brief.set_all_outages(order_->all_outages());
  for (const auto& [center, joined] : joined_) {
    (*brief.mutable_delegates())[raw(center)] = delegates_.all().at(center).index;
    if (!joined->outages().empty()) {
      brief.add_owners(raw(center));
    }
  }
  if (fit_) {
    for (peer::StudyInputs::StandIn& stand_in : *inputs_.mutable_stand_ins()) {
      fit_->describe(result, stand_in);
    }
    name_changed(brief);
  }
  solver::PerCenter<peer::StudyRequest> requests;
  for (const auto& [center, joined] : joined_) {
    peer::StudyBase& base = *requests[center].mutable_base() = brief;
    if (center == host_.self.center || joined->collects()) {
      *base.mutable_result() = result;
      *base.mutable_inputs() = inputs_;
    }
  }
  delegates_.gather(std::move(requests), [this](const Delegates::Responses& responses) {
    has_no_failure(responses) ? base_allowed_.set(share(peer::StudySignal()))
                              : finish(failed(peer::STUDY_FAILURE_UNBALANCED));
  });
  if (order_->has_relieve()) {
    relief_.emplace(host_, delegates_, order_, own->inputs()->solver, lost_);
  }
}

void Conductor::conclude(center::StudyOutcome outcome) {
  if (!relief_) {
    deliver(std::move(outcome));
    return;
  }
  relief_->add_multipliers(std::move(outcome), [this](center::StudyOutcome more) { plan(std::move(more)); });
}

// Each trial has its own delegates. Those of a shared study hold their results meanwhile, and others are released.
void Conductor::plan(center::StudyOutcome outcome) {
  const auto solve = [this](center::StudyOrder trial, Relief::Done done) {
    if (order_->has_title() ? state_ != State::ended : end()) {
      state_ = State::planning;
      solve_beside(std::move(trial), std::move(done));
    }
  };
  relief_.value().add_plan(std::move(outcome), solve,
                           [this](center::StudyOutcome planned) { deliver(std::move(planned)); });
}

// `done` may replace the conductor that calls it, so it waits for that to return.
void Conductor::solve_beside(center::StudyOrder order, std::function<void(center::StudyOutcome)> done) {
  Events events = events_;
  events.finished = [this, done = std::move(done)](center::StudyOutcome outcome) {
    if (outcome.failure() == peer::STUDY_FAILURE_NONE || outcome.failure() == peer::STUDY_FAILURE_NO_BASE_CASE ||
        outcome.failure() == peer::STUDY_FAILURE_UNBALANCED) {
      delegates_.scope().after({}, [done, outcome = std::move(outcome)]() mutable { done(std::move(outcome)); });
    } else {
      finish(std::move(outcome));
    }
  };
  events.lost = lost_;
  events.busy = [this] {
    if (end()) {
      events_.busy();
    }
  };
  beside_ = std::make_unique<Conductor>(context_, runtime_, share(std::move(order)), deadline_, lost_attempts_,
                                        std::move(events));
}

void Conductor::deliver(center::StudyOutcome outcome) {
  if (!order_->has_title()) {
    finish(std::move(outcome));
    return;
  }
  beside_.reset();
  if (enter(State::sharing) == nullptr) {
    return;
  }
  outcome.set_tag(drawn_tag(runtime_));
  peer::SharedStudy shared;
  shared.set_tag(outcome.tag());
  shared.set_title(order_->title());
  if (order_->has_with()) {
    shared.set_with(order_->with());
  }
  solver::PerCenter<peer::StudyRequest> requests;
  for (const CenterId center : joined_ | std::views::keys) {
    if (center != host_.self.center) {
      peer::SharedStudy& part = *requests[center].mutable_share() = shared;
      if (relief_) {
        *part.mutable_multipliers() = solver::multipliers_for(outcome.relief().multipliers(), outlines_.at(center));
        *part.mutable_multipliers()->mutable_state() = order_->relieve().state();
      }
    }
  }
  delegates_.gather(std::move(requests), [this, outcome = std::move(outcome)](const Delegates::Responses&) mutable {
    finish(std::move(outcome));
  });
}

Participant* Conductor::enter(State state) {
  Participant* own = events_.participant(stamp());
  if (state_ == State::ended || own == nullptr || own->has_ended()) {
    lost_();
    return nullptr;
  }
  state_ = state;
  return own;
}

void Conductor::serve(const Duty& duty) {
  if (beside_) {
    beside_->serve(duty);
  } else {
    state_ == State::ended ? respond(host_, duty) : awaiting_end_.push_back(duty);
  }
}

void Conductor::tick() {
  if (beside_) {
    beside_->tick();
    return;
  }
  const Instant now = host_.runtime.now();
  const bool has_waited = now - probed_at_ >= host_.liveness.stretched(slow_to_join);
  probed_at_ = has_waited ? now : probed_at_;
  std::set<CenterId> unreachable;
  for (auto& [center, heard_at] : heard_at_) {
    if (has_waited && !joined_.contains(center)) {
      host_.liveness.probe_center(center);
    }
    if (host_.liveness.has_spokesman(host_.membership.at(center)) ||
        !host_.liveness.away(host_.membership.at(center))) {
      heard_at = now;
    } else if (now - heard_at > unreachable_after) {
      unreachable.insert(center);
    }
  }
  if (!unreachable.empty()) {
    finish(failed(peer::STUDY_FAILURE_UNREACHABLE, unreachable));
  } else if (state_ != State::joining) {
    enter(state_);
  }
}

void Conductor::finish(center::StudyOutcome outcome) {
  if (end()) {
    events_.finished(std::move(outcome));
  }
}

bool Conductor::end() {
  if (beside_) {
    beside_->end();
  }
  for (const Duty& duty : std::exchange(awaiting_end_, {})) {
    respond(host_, duty);
  }
  return std::exchange(state_, State::ended) != State::ended;
}

}  // namespace tieline::study
