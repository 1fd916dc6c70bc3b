#include "study/participant.hpp"

#include <algorithm>
#include <ranges>

#include "base/check.hpp"
#include "base/malformed.hpp"
#include "solver/islands/area_owner.hpp"
#include "solver/islands/open_area.hpp"
#include "solver/switched_solver.hpp"
#include "study/forecast.hpp"
#include "study/headroom.hpp"
#include "study/last_state.hpp"
#include "study/reactive_support.hpp"
#include "study/relief.hpp"
#include "study/sharing.hpp"
#include "study/tie_fit.hpp"
#include "study/withheld_stages.hpp"

namespace tieline::study {
namespace {

void add_answers_of(CenterId center, const peer::Manifest& whole, peer::Manifest& part) {
  for (const peer::UsedAnswer& used : whole.used()) {
    if (CenterId{used.center()} == center) {
      *part.add_used() = used;
    }
  }
}

solver::ChosenOutages chosen_in(const peer::JoinStudy& asked) {
  if (asked.all_outages()) {
    return std::nullopt;
  }
  std::set<solver::OutageKey> keys;
  for (const std::uint64_t key : asked.outages()) {
    keys.insert(solver::OutageKey{key});
  }
  return keys;
}

void declare_own_outages(const solver::AreaSolver& solver, const solver::ChosenOutages& chosen,
                         peer::JoinedStudy& joined) {
  for (const solver::OutageKey key : solver.keys()) {
    if (chosen && chosen->contains(key)) {
      joined.add_outages(raw(key));
    }
  }
  std::ranges::sort(*joined.mutable_outages());  // The list's order stays at home.
}

solver::PerCenter<peer::Equivalent> equivalents_in(const Delegates::Responses& responses) {
  solver::PerCenter<peer::Equivalent> equivalents;
  for (const auto& [center, response] : responses) {
    equivalents[center] = response->equivalent();
  }
  return equivalents;
}

std::vector<const peer::Manifest*> manifests_in(const Delegates::Responses& responses) {
  std::vector<const peer::Manifest*> manifests;
  manifests.reserve(responses.size());
  for (const auto& [owner, response] : responses) {
    manifests.push_back(&response->manifest());
  }
  return manifests;
}

std::set<std::uint64_t> beyond_span_in(const Delegates::Responses& responses) {
  std::set<std::uint64_t> stages;
  for (const auto& [center, response] : responses) {
    stages.insert(response->beyond_span().begin(), response->beyond_span().end());
  }
  return stages;
}

StageDoubts astray_in(const Delegates::Responses& responses) {
  StageDoubts all;
  for (const auto& [neighbour, response] : responses) {
    const peer::StudyDoubts& doubts = response->doubts();
    all.astray.insert(doubts.astray().begin(), doubts.astray().end());
    all.astray_once_settled.insert(doubts.astray_once_settled().begin(), doubts.astray_once_settled().end());
  }
  return all;
}

/// It has the centers' own readings and nothing else, as a live snapshot has.
bool is_automatic(const peer::JoinStudy& asked) {
  return !asked.shared_without().empty() && asked.layers().empty() && !asked.has_forecast_for_us();
}

std::set<CenterId> centers_in(const google::protobuf::RepeatedField<std::uint32_t>& ids) {
  std::set<CenterId> centers;
  for (const std::uint32_t id : ids) {
    centers.insert(CenterId{id});
  }
  return centers;
}

}  // namespace

void refuse_to_join(round::SolveHost& host, const Duty& join, peer::StudyFailure failure) {
  peer::StudyResponse response;
  response.mutable_joined()->set_failure(failure);
  respond(host, join, std::move(response));
}

Participant::Participant(const Context& context, Runtime& runtime, Notes& forecasts, const Duty& join, Order order)
    : context_(context),
      runtime_(runtime),
      conductor_(join.from()),
      deadline_(runtime.now() + bounded_deadline(join->common().study().join().time_left_ms())),
      asked_(join.keep(join->common().study().join())),
      order_(std::move(order)),
      delegates_(host_, runtime, join->common().stamp(), lost_) {
  await_end();
  if (asked_->is_shared() && !order_) {
    hold_results();
  }
  open_with_layers(join, forecasts);
}

void Participant::hold_results() {
  collect([this](center::StudyOutcome outcome) { held_.set(share(std::move(outcome))); });
}

void Participant::open_with_layers(const Duty& join, Notes& forecasts) {
  find_own_layers(context_, delegates_.scope(), *asked_, [this, join, &forecasts](OwnLayers own) {
    layers_ = std::move(own.orders);
    if (own.lack == OwnLayers::Lack::out_of_reach) {
      excuse(join, Lack::other);
    } else if (own.lack == OwnLayers::Lack::gone) {
      if (!has_ended()) {
        refuse_to_join(host_, join, peer::STUDY_FAILURE_LAYER_GONE);
      }
      end();
    } else if (asked_->has_forecast_for_us()) {
      open_with_forecast(join, forecasts, asked_->forecast_for_us());
    } else {
      open(join, nullptr);
    }
  });
}

// A center that collects a shared study may still lack some manifests when the conductor has them all.
void Participant::await_end() {
  const Task release = [this] {
    is_released_ = true;
    if (!collected_ || state_ != State::outages) {
      end();
    }
  };
  Calls::Call call{.center = conductor_.center,
                   .preferred = conductor_.index,
                   .done = [release](const Result&) { release(); },
                   .lost = release};
  call.request.mutable_common()->mutable_study()->mutable_end();
  host_.calls.start(delegates_.scope(), delegates_.stamp(), std::move(call));
}

void Participant::open_with_forecast(const Duty& join, Notes& forecasts, std::int64_t time_us) {
  const auto give_up = [this, join](const std::vector<Result>& replies) {
    const auto has_dropped = [](const Result& reply) { return reply->study().has_dropped_forecast(); };
    if (!has_ended() && std::ranges::count_if(replies, has_dropped) == std::ssize(host_.outbox.siblings())) {
      refuse_to_join(host_, join, peer::STUDY_FAILURE_FORECAST_DROPPED);
    }
    end();
  };
  const auto go_on = [=, this, &forecasts](const Notes::Forecast& note, bool is_known) {
    if (!is_known) {  // Its siblings may have a later one.
      end();
    } else if (forecasts.has_dropped_early(time_us)) {
      center::SiblingStudyRequest request;
      request.set_find_forecast_for_us(time_us);
      ask_siblings(host_, delegates_.scope(), request, give_up);
    } else {
      open(join, note);
    }
  };
  forecasts.read_forecast(time_us, delegates_.scope().guard(go_on));
}

void Participant::open(const Duty& join, const Notes::Forecast& forecast) {
  const SnapshotId snapshot{join->common().study().join().snapshot()};
  const auto compute = [this, join, forecast, snapshot](const std::shared_ptr<const Inputs>& stored) {
    if (!stored) {
      explain_lack(context_, snapshot, delegates_.scope().guard([this, join](Lack lack) { excuse(join, lack); }));
      return;
    }
    if (stored->solver->physics() != context_.settings.physics) {
      excuse(join, Lack::other);
      return;
    }
    std::vector<Digest> models;
    if (forecast) {
      const std::optional<Digest> known = StoredForecast::decode(forecast->value()).model;
      models = known ? std::vector{*known} : context_.models_at(static_cast<std::int64_t>(forecast->version()));
    }
    load_models(join, models, {}, [=, this](Models loaded) { prepare(join, forecast, stored, std::move(loaded)); });
  };
  load_solutions(join, [this, snapshot, compute] { load_inputs(context_, delegates_.scope(), snapshot, compute); });
}

void Participant::load_solutions(const Duty& join, const Task& done) {
  const bool is_bound = context_.settings.physics.slack == SlackRule::shared && !is_automatic(*asked_);
  const peer::Published spanning = is_bound && asked_->solution() != 0
                                       ? context_.outcome_of(SnapshotId{asked_->solution()}).published()
                                       : peer::Published();
  const peer::Published latest = context_.last_published();
  // A solution has come since the attempt began, and only a new one can take that into account.
  if ((asked_->is_advisory() && latest.snapshot() > asked_->latest()) ||
      (is_automatic(*asked_) && latest.snapshot() >= asked_->snapshot())) {
    if (!has_ended()) {
      refuse_to_join(host_, join, peer::STUDY_FAILURE_BUSY);
    }
    end();
    return;
  }
  // This replica has yet to hear of one.
  if ((is_bound && spanning.snapshot() != asked_->solution()) ||
      (asked_->is_advisory() && latest.snapshot() < asked_->latest())) {
    excuse(join, Lack::out_of_reach);
    return;
  }
  const auto take = [this, done](std::shared_ptr<const LastSolution> solution) {
    spanned_by_ = std::move(solution);
    done();
  };
  const auto go_on = [=, this](std::shared_ptr<const LastSolution> last) {
    last_ = std::move(last);
    if (!is_bound) {
      done();
    } else if (last_ && last_->record.snapshot() == spanning.snapshot()) {
      take(last_);
    } else {
      load_solution(context_, delegates_.scope(), spanning, take, lost_);
    }
  };
  asked_->is_advisory() ? load_solution(context_, delegates_.scope(), latest, go_on, lost_) : go_on(nullptr);
}

void Participant::load_models(const Duty& join, const std::vector<Digest>& names, Models loaded,
                              const std::function<void(Models)>& done) {
  if (loaded.size() == names.size()) {
    done(std::move(loaded));
    return;
  }
  context_.model_cache.load_to_read(names[loaded.size()], delegates_.scope().guard([=, this](auto solver) {
    if (!solver && loaded.empty()) {
      excuse(join, Lack::other);
      return;
    }
    Models more = loaded;
    more.push_back(std::move(solver));
    load_models(join, names, std::move(more), done);
  }));
}

void Participant::prepare(const Duty& join, const Notes::Forecast& forecast, std::shared_ptr<const Inputs> stored,
                          Models forecast_models) {
  const auto work = [asked = join->common().study().join(), extended = context_.extended_model,
                     stored = std::move(stored), forecast, models = std::move(forecast_models), order = order_,
                     layers = layers_, last = last_, solution = std::move(spanned_by_)] {
    std::vector<const grid::Grid*> grids(models.size());
    std::ranges::transform(models, grids.begin(),
                           [](const auto& each) { return each ? &each->model().grid : nullptr; });
    Inputs inputs = *stored;
    Inputs stated;
    Opened opened;
    peer::JoinedStudy& content = opened.joined;
    try {
      const grid::Snapshot expected = forecast ? read_forecast_for_any(StoredForecast::decode(forecast->value()).rows,
                                                                       grids, inputs.solver->model().grid)
                                               : grid::Snapshot();
      if (!expected.readings.empty()) {
        inputs.lay_over(expected);
        content.set_forecast_given_at_us(static_cast<std::int64_t>(forecast->version()));
      }
      stated = inputs;
      for (const Order& layer : layers) {
        inputs.apply(layer->changes(), "changes");
      }
      inputs.apply(order ? order->changes() : "", "changes");
    } catch (const InputError&) {
      content.set_failure(peer::STUDY_FAILURE_BAD_READINGS);
      return opened;
    }
    if (order && order->has_relieve()) {
      opened.relieved = resolved(order->relieve(), inputs.solver->model().grid);
      if (!opened.relieved) {
        content.set_failure(peer::STUDY_FAILURE_UNKNOWN_ELEMENT);
        return opened;
      }
    }
    if (last) {
      opened.inherited = outages_to_inherit(*last, centers_in(asked.shared_without()), inputs.solver->center(),
                                            inputs.solver->model());
      declare_measured_ties(inputs, centers_in(asked.fits()), content);
    }
    const solver::ChosenOutages chosen = chosen_in(asked);
    declare_own_outages(*inputs.solver, chosen, content);
    Physics physics = inputs.solver->physics();
    physics.tells_end_limits = order || is_automatic(asked);
    inputs.solver = solver::fork(*extended->with(inputs.solver, opened.inherited), chosen, physics);
    solver::AreaAtSnapshot area = solver::at_snapshot(*inputs.solver, inputs.readings);
    opened.bound = solution ? share(SlackBound(*solution, chosen, stated, inputs)) : nullptr;
    if (opened.bound && !order) {
      opened.bound->hide_limits(area.grid);
      opened.bound->declare(content);
    }
    opened.area_case = last ? open_at_last_state(inputs, std::move(area), *last)
                            : solver::open_area(area.solver, std::move(area.grid), inputs.solver->model().grid);
    opened.inputs = share(std::move(inputs));
    return opened;
  };
  delegates_.scope().compute(
      Urgency::long_chain, work, [this, join](Opened opened) { joined(join, std::move(opened)); },
      host_.refusing("a stored submission", lost_));
}

void Participant::excuse(const Duty& join, Lack lack) {
  if (has_ended()) {
    return;
  }
  if (lack == Lack::no_readings) {
    refuse_to_join(host_, join, peer::STUDY_FAILURE_NO_READINGS);
  } else if (lack == Lack::other) {
    host_.outbox.decline(join.received(), peer::DECLINE_REASON_LOST);
  }
  end();
}

void Participant::joined(const Duty& join, Opened opened) {
  if (has_ended()) {
    return;
  }
  if (!opened.area_case) {
    refuse_to_join(host_, join, opened.joined.failure());
    end();
    return;
  }
  state_ = State::base_case;
  inputs_ = std::move(opened.inputs);
  inherited_ = std::move(opened.inherited);
  bound_ = std::move(opened.bound);
  relieved_ = std::move(opened.relieved);
  peer::StudyResponse response;
  peer::JoinedStudy& content = *response.mutable_joined() = std::move(opened.joined);
  *content.mutable_outline() = opened.area_case->outline();
  *content.mutable_inputs() = inputs_->names;
  content.set_collects(collected_ != nullptr);
  content.set_last_solved(context_.last_solved());
  answer_for(host_.self.center, opened.area_case);
  joined_.set(share(std::move(response)));
  serve(join);
}

void Participant::answer_for(CenterId area, const std::shared_ptr<const solver::AreaCase>& area_case) {
  areas_.erase(area);
  areas_.try_emplace(area, host_, runtime_, area, area_case, order_ ? nullptr : bound_, lost_);
}

void Participant::settle_stand_ins(const peer::BaseResult& base, const std::function<void(Equivalents)>& done) {
  const auto found = std::make_shared<Equivalents>();
  for (auto& [center, area] : areas_) {
    if (center != host_.self.center) {
      area.settle(share(base));
      area.when_settled([found, done, id = center, count = areas_.size() - 1](const auto& settled) {
        (*found)[id] = settled->equivalent();
        if (found->size() == count) {
          done(std::move(*found));
        }
      });
    }
  }
}

void Participant::serve(const Duty& duty) {
  const peer::StudyRequest& request = duty->common().study();
  const auto area = areas_.find(CenterId{request.area()});
  if (request.has_join() && has_ended()) {
    host_.outbox.decline(duty.received(), peer::DECLINE_REASON_BUSY);
  } else if (request.has_join()) {
    joined_.when([this, duty](const auto& response) { respond(host_, duty, *response); });
  } else if (has_ended() || area == areas_.end() || request.delegate() != host_.self.index) {
    host_.outbox.decline(duty.received(), peer::DECLINE_REASON_LOST);
  } else if (request.has_same_slack_unit()) {
    confirm_slack_unit(duty);
  } else if (request.has_base()) {
    take_base(duty);
    own_area().serve(duty);
  } else if (request.has_manifest()) {
    serve_manifest(duty);
  } else if (request.has_share()) {
    keep_shared(duty);
  } else if (request.has_tangents()) {
    serve_tangents(duty);
  } else if (request.has_doubts()) {
    own_area().when_settled([this, duty](const auto& /*settled*/) { serve_doubts(duty); });
  } else {
    area->second.serve(duty);
  }
}

void Participant::confirm_slack_unit(const Duty& duty) {
  delegates_.scope().compute(
      Urgency::long_chain,
      [last = last_, inputs = inputs_, island = duty.keep(duty->common().study().same_slack_unit())] {
        require(last != nullptr, "only an advisory study asks who takes the slack");
        peer::StudyResponse response;
        if (!last->keeps_slack_unit(*inputs, *island)) {
          response.mutable_joined()->set_failure(peer::STUDY_FAILURE_NO_EQUIVALENT);
        }
        return response;
      },
      [this, duty](peer::StudyResponse response) { respond(host_, duty, std::move(response)); },
      host_.refusing("an island", lost_));
}

void Participant::take_base(const Duty& duty) {
  if (state_ >= State::outages) {
    return;
  }
  state_ = State::outages;
  const peer::StudyBase& base = duty->common().study().base();
  base_ = share(base.result());
  study_inputs_ = base.inputs();
  if (asked_->has_relieves() && !collected_) {
    hold_results();
  }
  for (auto& [center, area] : areas_) {
    area.settle(base_);
  }
  for (const Center& center : host_.membership.centers) {
    const auto delegate = base.delegates().find(raw(center.id));
    const bool is_present = delegate != base.delegates().end();
    delegates_.appoint(center.id, is_present ? ReplicaId{center.id, delegate->second} : conductor_);
    if (!is_present) {
      absent_.insert(center.id);
    } else if (base.all_outages() || std::ranges::count(base.owners(), raw(center.id)) > 0 ||
               (center.id == host_.self.center && collected_)) {
      owners_.insert(center.id);
    }
  }
  if (owners_.contains(host_.self.center)) {
    begin_outages(base);
  }
}

void Participant::begin_outages(const peer::StudyBase& base) {
  solver::PerCenter<peer::StudyRequest> for_equivalents;
  solver::PerCenter<peer::StudyRequest> for_doubts;
  for (const Center& center : host_.membership.centers) {
    if (center.id != host_.self.center) {
      for_equivalents[center.id].mutable_equivalent();
    }
    if (!absent_.contains(center.id) && !absent_.empty()) {
      for_doubts[center.id].mutable_doubts();
    }
  }
  const bool others_changed = std::ranges::count(base.changed(), raw(host_.self.center)) < base.changed_size();
  const bool has_outages = inputs_->solver->batch_count() > 0;
  if (!has_outages && !(last_ && collected_)) {
    for_equivalents.clear();
  }
  delegates_.gather(std::move(for_equivalents), [this, others_changed, has_outages](const auto& equivalents) {
    equivalents_ = last_ ? equivalents : Delegates::Responses();
    has_outages ? own(equivalents, others_changed) : confirm();
  });
  if (collected_) {
    gather_manifests([this, for_doubts = std::move(for_doubts)](const Delegates::Responses& manifests) {
      delegates_.gather(for_doubts, std::bind_front(&Participant::assess, this, manifests));
    });
  }
}

void Participant::gather_manifests(std::function<void(Delegates::Responses)> done) {
  solver::PerCenter<peer::StudyRequest> requests;
  for (const CenterId owner : owners_) {
    requests[owner].mutable_manifest();
  }
  delegates_.gather(std::move(requests), std::move(done));
}

void Participant::own(const Delegates::Responses& equivalents, bool others_changed) {
  own_area().when_settled([this, equivalents, others_changed](const auto& settled) {
    delegates_.scope().compute(
        Urgency::long_chain,
        [settled, equivalents, absent = absent_, others_changed, inputs = inputs_, last = last_, base = base_,
         cancellation = cancellation()] {
          auto owner = settled->own(equivalents_in(equivalents), cancellation);
          if (last) {
            dynamic_cast<const solver::AreaOwner&>(*owner).recall(
                {absent, last->outages_for(*inputs, *base, others_changed)});
          }
          return owner;
        },
        [this](auto owner) {
          owner_ = std::move(owner);
          start_drivers();
        },
        host_.refusing("the equivalents", lost_));
  });
}

void Participant::start_drivers() {
  const auto start = [this](std::uint32_t batch) {
    delegates_.scope().compute(
        Urgency::long_chain, [owner = owner_, batch] { return owner->conduct(batch); },
        [this, batch](auto driver) { drive(batch, std::move(driver), false); }, host_.refusing("a batch", lost_));
  };
  windows_.emplace(host_, deadline_, round::batch_window,
                   round::DriverWindows::Events{start, std::bind_front(&Participant::drive, this)});
  for (std::uint32_t batch = 0; batch < inputs_->solver->batch_count(); ++batch) {
    windows_->add(batch);
  }
}

void Participant::drive(std::uint32_t batch, std::shared_ptr<solver::SolveDriver> driver, bool is_hard_task) {
  const auto stepped = [=, this](solver::Step& step, solver::AnswerId id, std::optional<std::string> detail) {
    own_area().keep(id, std::move(detail), host_.self.center);
    for (const peer::Question& question : step.questions | std::views::values) {
      own_area().note_slacks(host_.self.center, question);
    }
    solver::merge(finished_, step.finished);
    windows_->stepped(batch, is_hard_task, step);
    if (windows_->is_empty()) {
      confirm();
    }
  };
  const auto take_turn = [=, this](Task next_step) {
    is_hard_task ? windows_->take_turn(batch, std::move(next_step)) : next_step();
  };
  delegates_.drive(std::move(driver), false, stepped, take_turn);
}

void Participant::confirm() {
  peer::Manifest keys;
  bool has_undetermined = false;
  for (const peer::OutageResult& outage : finished_.outages()) {
    peer::OutageResult& stage = *keys.add_outages();
    stage.set_key(outage.key());
    if (outage.has_settles()) {
      stage.set_settles(outage.settles());
    }
    if (outage.no_solution() == peer::REASON_UNDETERMINED) {
      stage.set_no_solution(peer::REASON_UNDETERMINED);
      has_undetermined = true;
    }
  }
  solver::PerCenter<peer::StudyRequest> requests;
  // Such an outage rests on no answer, and yet any center may have seen it go beyond its span.
  for (const Center& center : host_.membership.centers) {
    if (has_undetermined && !absent_.contains(center.id)) {
      *requests[center.id].mutable_confirm() = keys;
    }
  }
  for (const peer::UsedAnswer& used : finished_.used()) {
    peer::Manifest& part = *requests[CenterId{used.center()}].mutable_confirm();
    if (part.used().empty()) {
      part = keys;
    }
    *part.add_used() = used;
  }
  delegates_.gather(std::move(requests), [this](const Delegates::Responses& responses) {
    beyond_span_ = beyond_span_in(responses);
    manifest_.set(share(std::move(finished_)));
  });
}

void Participant::serve_manifest(const Duty& duty) {
  manifest_.when([this, duty](const auto& whole) {
    peer::StudyResponse response;
    *response.mutable_manifest()->mutable_outages() = whole->outages();
    add_answers_of(duty.from().center, *whole, *response.mutable_manifest());
    response.mutable_beyond_span()->Assign(beyond_span_.begin(), beyond_span_.end());
    respond(host_, duty, std::move(response));
  });
}

void Participant::serve_doubts(const Duty& duty) {
  solver::PerCenter<peer::StudyRequest> requests;
  for (const grid::HalfTie& tie : inputs_->solver->model().grid.ties) {
    if (absent_.contains(tie.peer)) {
      requests[tie.peer].mutable_equivalent();
    }
  }
  if (requests.empty() || !last_) {
    respond(host_, duty);
    return;
  }
  doubts_.when([this, duty](const auto& response) { respond(host_, duty, *response); });
  if (!std::exchange(seeks_doubts_, true)) {
    requests[host_.self.center].mutable_equivalent();
    delegates_.gather(std::move(requests), [this](const Delegates::Responses& equivalents) {
      gather_manifests(std::bind_front(&Participant::find_doubts, this, equivalents));
    });
  }
}

void Participant::find_doubts(Delegates::Responses equivalents, Delegates::Responses manifests) {
  delegates_.scope().compute(
      Urgency::long_chain,
      [center = host_.self.center, inputs = inputs_, base = base_, last = last_, equivalents = std::move(equivalents),
       responses = std::move(manifests), find = own_area().details()] {
        const std::vector<const peer::Manifest*> all = manifests_in(responses);
        solver::PerCenter<peer::Equivalent> absent = equivalents_in(equivalents);
        const auto own = absent.extract(center);
        peer::StudyResponse response;
        *response.mutable_doubts() = on_doubtful_support(*inputs, own.mapped(), absent, solver::assess({}, *base, all),
                                                         solver::collect(center, *base, all, find), *last);
        return response;
      },
      [this](peer::StudyResponse response) { doubts_.set(share(std::move(response))); },
      host_.refusing("a manifest or a detail", lost_));
}

void Participant::assess(Delegates::Responses responses, Delegates::Responses support) {
  delegates_.scope().compute(
      Urgency::long_chain,
      [center = host_.self.center, inputs = inputs_, base = base_, responses = std::move(responses),
       support = std::move(support), last = last_, all = study_inputs_, equivalents = equivalents_,
       find = own_area().details()] {
        StageDoubts doubts = astray_in(support);
        std::vector<const peer::Manifest*> manifests = manifests_in(responses);
        const peer::Manifest unsettled = missing_settled_stages(doubts.astray_once_settled, manifests);
        manifests.push_back(&unsettled);
        solver::AreaRecord record = solver::collect(center, *base, manifests, find);
        record.results.set_warning_percent(inputs->solver->physics().warning_percent);
        peer::Assessment assessment = solver::assess({}, *base, manifests);
        assessment.set_is_settled(inputs->solver->physics().settles);
        center::StudyOutcome outcome;
        if (last) {
          Doubts lacking =
              on_doubtful_headroom(*inputs, all, *base, equivalents_in(equivalents), assessment, record, *last);
          const Likeness likeness = last->likeness_to(*inputs, all, assessment);
          for (const auto& [neighbour, response] : likeness == Likeness::none ? support : Delegates::Responses()) {
            lacking.base_case |= response->doubts().base_case();
            lacking.stages.insert(response->doubts().stages().begin(), response->doubts().stages().end());
          }
          doubts.doubtful = std::move(lacking.stages);
          const std::vector<Recall> recalls = withhold_estimates(*last, likeness, doubts, assessment, record.results);
          // Changes and forecasts ask about another network than the latest solution's.
          if (all.layers().empty() && all.forecasts_given_at_us().empty()) {
            recall_findings(recalls, *last, *inputs, *base, record.results);
          }
          if (lacking.base_case && likeness == Likeness::none) {
            outcome.set_base_case_refusal(peer::REASON_UNDETERMINED);
          }
        }
        if (const std::set<std::uint64_t> beyond = beyond_span_in(responses); !beyond.empty()) {
          outcome.set_outages_beyond_bound(erase_stages(beyond, assessment, record.results));
        }
        outcome.set_readings(grid::encode(inputs->readings));
        outcome.set_assessment(assessment.SerializeAsString());
        outcome.set_results(record.results.SerializeAsString());
        outcome.set_states(std::move(record.states));
        return outcome;
      },
      [this](center::StudyOutcome outcome) {
        outcome.mutable_inputs()->Swap(&study_inputs_);
        *outcome.mutable_inherited() = inherited_;
        if (relieved_) {
          *outcome.mutable_relieved() = *relieved_;
        }
        std::exchange(collected_, nullptr)(std::move(outcome));
        if (is_released_) {
          end();
        }
      },
      host_.refusing("a manifest or a detail", lost_));
}

void Participant::keep_shared(const Duty& duty) {
  held_.when([this, duty](const Outcome& held) {
    if (has_ended()) {
      return;
    }
    state_ = State::sharing;
    const peer::SharedStudy& shared = duty->common().study().share();
    center::StudyOutcome outcome = *held;
    outcome.set_tag(shared.tag());
    if (shared.has_multipliers()) {
      *outcome.mutable_relief()->mutable_multipliers() = shared.multipliers();
    }
    context_.receive(received_order(conductor_.center, *asked_, shared, *held), share(std::move(outcome)),
                     delegates_.scope().guard([this, duty] { respond(host_, duty); }));
  });
}

void Participant::serve_tangents(const Duty& duty) {
  held_.when([this, duty](const Outcome& held) {
    delegates_.scope().compute(
        Urgency::long_chain,
        [held, inputs = inputs_, asked = asked_] {
          peer::StudyResponse response;
          *response.mutable_tangents() = solved_area(inputs->solver, held, asked->relieves()).tangents();
          return response;
        },
        [this, duty](peer::StudyResponse response) { respond(host_, duty, std::move(response)); },
        host_.refusing("a study's results", lost_));
  });
}

void Participant::tick() {
  cancellation_timer_.tick(deadline_, std::nullopt);
  // Nobody tells a replica that has lost a whole center that its attempt is lost. And one that has lost its
  // siblings cannot keep a shared study.
  const auto is_gone = [this](const auto& delegate) { return host_.liveness.gone(delegate.second); };
  const bool cannot_keep =
      state_ == State::sharing && host_.liveness.isolated() && !host_.liveness.reachable(host_.center());
  if (runtime_.now() >= deadline_ || cannot_keep ||
      (host_.liveness.isolated() &&
       (host_.liveness.gone(conductor_) || std::ranges::any_of(delegates_.all(), is_gone)))) {
    end();
  }
}

// To a request to join, `lost` would cost the study one of its attempts.
void Participant::end() {
  if (const State last = std::exchange(state_, State::ended); last != State::ended) {
    host_.outbox.decline_all(delegates_.stamp(),
                             last == State::opening ? peer::DECLINE_REASON_BUSY : peer::DECLINE_REASON_LOST);
  }
}

}  // namespace tieline::study
