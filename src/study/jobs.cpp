#include "study/jobs.hpp"

#include <algorithm>
#include <deque>
#include <ranges>

#include "study/sharing.hpp"

namespace tieline::study {
namespace {

using namespace std::chrono_literals;

/// Of each kind, so that studies of all outages leave room for short ones.
constexpr int most_conducted = 2;
constexpr int most_unfinished = 200;
/// A fault that comes with the study's own inputs would otherwise keep every center busy until the deadline.
constexpr int most_lost_attempts = 10;
constexpr int most_kept = 500;
constexpr std::size_t most_kept_bytes = std::size_t{128} << 20;
constexpr Duration first_pause = 50ms;
constexpr int most_doublings = 5;
constexpr Duration pause_after_starving = 500ms;
/// Gives the other center time for its next attempt.
constexpr Duration pause_after_collecting = 2s;
/// A replica that has written an end tells its siblings in this time, unless it has failed.
constexpr Duration end_told_within = 1s;
/// Those that follow a study give it up one after the other, and after its conductor.
constexpr Duration turn_at_the_deadline = 100ms;

std::uint64_t rank_of(const center::StudyOrder& order) {
  return std::max<std::uint64_t>(order.rank(), order.asked_at_us());
}

auto place(const center::StudyOrder& order) {
  return std::tuple(rank_of(order), order.id(), order.home());
}

}  // namespace

Jobs::Job* Jobs::job_of(StudyId id) {
  const auto found = by_id_.find(id);
  return found == by_id_.end() ? nullptr : found->second;
}

Study Jobs::study(StudyId id) {
  const Job* job = job_of(id);
  return job == nullptr ? Study() : job->study;
}

bool Jobs::is_overdue(StudyId id) {
  const Job* job = job_of(id);
  return job != nullptr && !job->study.order->has_asker() && runtime_.now() >= job->deadline;
}

bool Jobs::is_about_to_end(StudyId id) {
  const Job* job = job_of(id);
  return job != nullptr && job->study.order->has_asker() && !job->study.outcome &&
         runtime_.now() < job->heard_at + end_heard_within;
}

// Any replica may order an automatic study, at any time after the submission.
Order Jobs::dated(center::StudyOrder order) const {
  if (order.after_slot() == 0 && order.automatic()) {
    order.set_after_slot(context_.store.confirmed_after_slot(SnapshotId{order.snapshot()}));
  }
  if (order.after_slot() == 0) {
    order.set_after_slot(context_.ledger_position());
  }
  return share(std::move(order));
}

Jobs::Job& Jobs::add(const center::StudyOrder& order) {
  const auto next = std::ranges::find_if(jobs_, [&](const Job& job) { return place(*job.study.order) > place(order); });
  Job& job = *jobs_.insert(
      next, Job{.study = {dated(order)}, .deadline = runtime_.now() + bounded_deadline(order.deadline_ms())});
  job.heard_at = runtime_.now();
  by_id_[job.study.id()] = &job;
  if (ends_.is_written(job.study.id())) {
    job.end_written_at = runtime_.now();
  }
  return job;
}

// Results come only from a replica that has the whole order, and with it.
void Jobs::complete(Job& job, const center::StudyOrder& order) {
  if (job.study.order->lacks_changes() && !order.changes().empty()) {
    center::StudyOrder whole = *job.study.order;
    whole.clear_lacks_changes();
    whole.set_changes(order.changes());
    job.study.order = share(std::move(whole));
  }
}

Jobs::Job& Jobs::adopt(const center::StudyOrder& order, std::uint32_t source) {
  if (Job* known = job_of(StudyId{order.id()})) {
    complete(*known, order);
    // Two replicas have ordered the same study.
    if (place(order) < place(*known->study.order) && order.lacks_changes() == known->study.order->lacks_changes()) {
      known->study.order = dated(order);
      jobs_.sort(
          [](const Job& left, const Job& right) { return place(*left.study.order) < place(*right.study.order); });
    }
    if (known->state == State::recalled && !known->study.order->lacks_changes()) {
      known->state = State::following;
      call_for_outcome(*known, source);
    }
    return *known;
  }
  Job& job = add(order);
  call_for_outcome(job, source);
  return job;
}

void Jobs::call_for_outcome(Job& job, std::uint32_t source) {
  const StudyId id = job.study.id();
  job.call_scope = std::make_unique<Scope>(runtime_);
  Calls::Call call{.center = host_.self.center,
                   .preferred = source,
                   .done = [this, id](const Result& result) { take_outcome(id, result); },
                   .lost = [] {}};
  *call.request.mutable_study()->mutable_conduct() = *job.study.order;
  host_.calls.start(*job.call_scope, {}, std::move(call));
  host_.wake();
}

void Jobs::recall(const center::StudyOrder& order) {
  const StudyId id{order.id()};
  if (knows(id) ? !is_pending(id) : ends_.is_written(id)) {
    saved_.drop(id);
  } else if (!knows(id)) {
    Job& job = add(order);
    job.state = State::recalled;
    job.call_scope = std::make_unique<Scope>(runtime_);
    interrupt_unless_a_sibling_knows(job);
    host_.wake();
  }
}

// It is not begun again, since it may be what ended them all.
void Jobs::interrupt_unless_a_sibling_knows(Job& job) {
  center::SiblingStudyRequest request;
  request.set_find_order(job.study.order->id());
  ask_siblings(host_, *job.call_scope, request, [this, &job](const std::vector<Result>& replies) {
    if (job.state != State::recalled) {
      return;
    }
    if (std::ranges::any_of(replies, [](const Result& reply) { return !reply->study().listed().empty(); })) {
      learn(replies);
    } else if (is_majority(replies.size()) && context_.store.ready()) {
      host_.outbox.count("study_forgotten");
      propose(job.study.id(), share(failed(peer::STUDY_FAILURE_INTERRUPTED)));
    } else {
      job.call_scope->after(first_pause + next_pause(job), [this, &job] { interrupt_unless_a_sibling_knows(job); });
    }
  });
}

center::StudyOrder Jobs::as_newest(center::StudyOrder order) const {
  order.set_home(host_.self.index);
  order.set_asked_at_us(microseconds_of(runtime_.wall_time()));
  order.set_rank(jobs_.empty() ? 0 : rank_of(*jobs_.back().study.order) + 1);
  return order;
}

void Jobs::start(center::StudyOrder order, std::function<void(bool)> done) {
  center::SiblingStudyRequest request;
  const Study study = adopt(as_newest(std::move(order)), host_.self.index).study;
  *request.mutable_keep_order() = *study.order;
  const auto is_saved = std::make_shared<Later<bool>>();
  if (study.order->automatic() || study.outcome) {
    is_saved->set(share(true));
  } else {
    saved_.save(*study.order, [is_saved](bool by_majority) { is_saved->set(share(by_majority)); });
  }
  const auto confirm = [this, is_saved, done = std::move(done)](const std::vector<Result>& replies) {
    is_saved->when([done, is_held = is_majority(replies.size())](const auto& saved) { done(is_held && *saved); });
  };
  // A distant sibling is waited for no more than a paused one.
  const auto is_enough = [this](const std::vector<Result>& replies) {
    return is_majority(replies.size()) && std::ranges::all_of(host_.outbox.siblings(), [&](ReplicaId sibling) {
             return !host_.liveness.prompt(sibling) || std::ranges::count(replies, sibling, &Result::from) > 0;
           });
  };
  ask_siblings(host_, scope_, request, confirm, is_enough);
}

void Jobs::collect_from(Participant& participant, const peer::Stamp& stamp, center::StudyOrder order) {
  const StudyId id{order.id()};
  if (job_of(id) == nullptr) {
    start(std::move(order), [](bool) {});
  }
  Job& job = *job_of(id);
  if (job.state == State::following || job.state == State::queued) {
    job.state = State::collecting;
  }
  if (job.state < State::ending) {
    job.collected_under = stamp;
    participant.collect([this, id](center::StudyOutcome outcome) { propose(id, share(std::move(outcome))); });
  }
}

void Jobs::receive(center::StudyOrder order, const Outcome& outcome, const Task& kept) {
  const StudyId id{order.id()};
  Job& job = knows(id) ? *job_of(id) : adopt(as_newest(std::move(order)), host_.self.index);
  if (job.state == State::finished) {
    kept();
    return;
  }
  host_.outbox.count("study_received");
  job.heard_at = runtime_.now();
  job.proposals[outcome->tag()] = outcome;
  if (!job.receiving_scope) {
    job.receiving_scope = std::make_unique<Scope>(runtime_);
  }
  spread_proposal(job, *job.receiving_scope, outcome, kept);
  host_.wake();
}

void Jobs::learn(const std::vector<Result>& replies) {
  const auto best = std::ranges::max_element(replies, {}, [](const Result& reply) {
    const center::SiblingStudyResponse& told = reply->study();
    return std::tuple(told.chosen() != 0, told.has_outcome(), told.listed_size(), told.has_order());
  });
  if (best == replies.end() || !(*best)->study().has_order()) {
    return;
  }
  const center::SiblingStudyResponse& told = (*best)->study();
  const StudyId id{told.order().id()};
  !knows(id) && told.has_outcome() ? add(told.order()) : adopt(told.order(), told.order().home());
  for (const center::ListedStudy& listed : told.listed()) {
    compare(listed);
  }
  take_outcome(id, *best);
}

bool Jobs::compare(const center::ListedStudy& listed) {
  Job* job = job_of(StudyId{listed.id()});
  if (job == nullptr) {
    return !listed.has_ended() || listed.rank() > forgotten_up_to_rank_;
  }
  if (listed.rank() < rank_of(*job->study.order)) {
    center::StudyOrder earlier = *job->study.order;
    earlier.set_rank(listed.rank());
    earlier.set_asked_at_us(std::min(earlier.asked_at_us(), static_cast<std::int64_t>(listed.rank())));
    adopt(earlier, earlier.home());
  }
  job->deadline = std::min(job->deadline, runtime_.now() + bounded_deadline(listed.time_left_ms()));
  return listed.has_ended() && job->state != State::finished;
}

void Jobs::end_written(StudyId id) {
  if (Job* job = job_of(id)) {
    job->end_written_at = job->end_written_at.value_or(runtime_.now());
  } else {
    context_.missed();
  }
}

std::vector<Study> Jobs::newest_first() const {
  const auto studies = jobs_ | std::views::reverse | std::views::transform(&Job::study);
  return {studies.begin(), studies.end()};
}

bool Jobs::has_unfinished() const {
  return std::ranges::any_of(jobs_, [](const Job& job) { return job.state != State::finished; });
}

bool Jobs::has_room() const {
  int count = 0;
  std::size_t bytes = 0;
  for (const Job& job : jobs_) {
    if (job.state != State::finished && !job.study.order->has_asker() && !context_.is_in_doubt(job.study)) {
      ++count;
      bytes += job.study.order->changes().size();
    }
  }
  return count < most_unfinished && bytes < most_kept_bytes;
}

void Jobs::serve(const Duty& duty) {
  const center::SiblingStudyRequest& request = duty->study();
  if (request.has_conduct()) {
    if (!knows(StudyId{request.conduct().id()})) {
      context_.missed();  // The siblings know how much of its time is left.
    }
    Job& job = adopt(request.conduct(), host_.self.index);
    job.study.outcome ? give_outcome(job, job.study.outcome->tag(), duty) : job.followers.push_back(duty);
    if (job.state == State::following) {
      job.state = State::queued;
      conduct_queued();
    }
    return;
  }
  center::SiblingStudyResponse response;
  if (request.has_keep_order()) {
    Job& job = adopt(request.keep_order(), request.keep_order().home());
    if (request.has_proposed() && !job.study.outcome) {
      job.proposed_at = job.proposals.empty() ? runtime_.now() : job.proposed_at;
      job.heard_at = runtime_.now();
      job.proposals[request.proposed().tag()] = share(request.proposed());
      response.set_holds_proposed(true);
    }
    response.set_is_done(job.study.is_done());
  } else if (request.has_list()) {
    for (const Job& job : jobs_) {
      *response.add_listed() = listing_of(job);
    }
  } else if (const Job* job = job_of(StudyId{request.find_order()})) {
    describe(*job, request, response);
  }
  respond(host_, duty, std::move(response));
}

center::ListedStudy Jobs::listing_of(const Job& job) const {
  center::ListedStudy listed;
  listed.set_id(job.study.order->id());
  listed.set_rank(rank_of(*job.study.order));
  listed.set_has_ended(job.state == State::finished);
  listed.set_time_left_ms(
      std::chrono::ceil<std::chrono::milliseconds>(std::max(job.deadline - runtime_.now(), Duration())).count());
  return listed;
}

void Jobs::describe(const Job& job, const center::SiblingStudyRequest& request,
                    center::SiblingStudyResponse& response) {
  *response.mutable_order() = *job.study.order;
  if (job.study.outcome || (job.state != State::recalled && !job.study.order->lacks_changes())) {
    *response.add_listed() = listing_of(job);
  }
  response.set_conducts((job.state == State::queued || job.state == State::conducting || job.state == State::ending) &&
                        !host_.liveness.isolated());
  response.set_is_done(job.study.is_done());
  if (job.study.outcome) {
    response.set_chosen(job.study.outcome->tag());
  }
  if (job.study.outcome && !request.is_done()) {
    *response.mutable_outcome() = *job.study.outcome;
  } else if (const auto held = job.proposals.find(request.chosen()); held != job.proposals.end()) {
    *response.mutable_outcome() = *held->second;
  }
}

void Jobs::give_outcome(const Job& job, EndTag chosen, const Duty& duty) {
  if (duty.from() != host_.self) {
    center::SiblingStudyResponse response;
    response.set_chosen(chosen);
    if (duty->study().conduct().lacks_changes()) {
      *response.mutable_order() = *job.study.order;
    }
    if (job.study.outcome && !job.holders.contains({duty.from(), chosen})) {
      *response.mutable_outcome() = *job.study.outcome;
    }
    respond(host_, duty, std::move(response));
  }
}

Conductor* Jobs::conductor_of(const peer::Stamp& stamp) const {
  const auto found = std::ranges::find_if(
      jobs_, [&](const Job& job) { return job.conductor && round::same(job.conductor->stamp(), stamp); });
  return found == jobs_.end() ? nullptr : found->conductor.get();
}

// While hubs fail or cores are short, no center hears of another's estimate in time. All would conduct it, again and
// again, and delay the refusal.
bool Jobs::is_unsettled() const {
  const auto is_untried = [&](const Center& center) { return host_.liveness.untried(center); };
  return runtime_.now() < host_.liveness.starved_at() + pause_after_starving ||
         std::ranges::any_of(host_.membership.centers, is_untried);
}

void Jobs::conduct_queued() {
  std::map<bool, int> conducted;
  for (const Job& job : jobs_) {
    conducted[job.study.order->all_outages()] += job.state == State::conducting ? 1 : 0;
  }
  for (Job& job : jobs_) {
    // An advisory study is the control room's only assessment, and there is one in a cycle.
    int& of_its_kind = conducted[job.study.order->all_outages()];
    if (job.state != State::queued || job.end_written_at || runtime_.now() < job.not_before) {
      continue;
    }
    if (job.study.order->has_asker()) {
      ask_for_end(job);
    } else if (job.study.order->lacks_changes()) {
      job.state = State::recalled;
      interrupt_unless_a_sibling_knows(job);
    } else if (runtime_.now() < job.deadline &&
               (job.study.order->automatic() ? !is_unsettled() : of_its_kind < most_conducted)) {
      ++of_its_kind;
      conduct(job);
    }
  }
}

void Jobs::conduct(Job& job) {
  host_.outbox.count(job.attempts == 0 ? "study_conducted" : "study_conducted_again");
  job.state = State::conducting;
  Conductor::Events events{.participant = participant_,
                           .finished =
                               [this, &job](center::StudyOutcome outcome) {
                                 const Outcome shared = share(std::move(outcome));
                                 shared->failure() == peer::STUDY_FAILURE_UNREACHABLE
                                     ? fail_unless_a_sibling_conducts(job, shared)
                                     : propose(job.study.id(), shared);
                               },
                           .lost = [this, &job] { try_again(job); },
                           .busy = [this, &job] { queue_again(job, {}); }};
  job.conductor = std::make_unique<Conductor>(context_, runtime_, job.study.order, job.deadline, job.lost_attempts,
                                              std::move(events));
}

// Nobody holds results under a tag that is drawn here, so the study is then gone.
void Jobs::ask_for_end(Job& job) {
  job.state = State::asking;
  job.ending_scope = std::make_unique<Scope>(runtime_);
  const auto take = [this, &job](const Result& result) {
    const peer::StudyEnd& end = result->common().study().ended();
    if (end.failure() == peer::STUDY_FAILURE_NONE) {
      begin_ending(job);
      choose_end(job, end.tag() != 0 ? end.tag() : drawn_tag(runtime_));
    } else {
      propose(job.study.id(), share(failure_in(end)));
    }
  };
  Calls::Call call{
      .center = CenterId{job.study.order->asker()}, .done = take, .lost = [this, &job] { queue_again(job, {}); }};
  call.request.mutable_common()->mutable_study()->set_end_of(job.study.order->id());
  host_.calls.start(*job.ending_scope, fresh_stamp(runtime_), std::move(call));
}

void Jobs::fail_unless_a_sibling_conducts(Job& job, Outcome failure) {
  job.state = State::cut_off;
  center::SiblingStudyRequest request;
  request.set_find_order(job.study.order->id());
  ask_siblings(host_, *job.call_scope, request, [this, &job, failure = std::move(failure)](const auto& results) {
    if (job.state != State::cut_off) {
      return;
    }
    const auto better = std::ranges::find_if(
        results, [](const Result& result) { return result->study().conducts() || result->study().has_outcome(); });
    if (better != results.end()) {
      job.state = State::following;
      call_for_outcome(job, better->from().index);
    } else if (results.size() + 1 < host_.center().majority()) {
      queue_again(job, {});
    } else {
      propose(job.study.id(), failure);
    }
  });
}

// Replicas that were in each other's way must not all come back at once. Every center may be after the same estimate.
Duration Jobs::next_pause(Job& job) {
  const Duration span = first_pause * (1 << std::min(job.attempts++, most_doublings));
  return Duration(runtime_.random() % span.count());
}

void Jobs::queue_again(Job& job, Duration least_pause) {
  job.state = State::queued;
  const auto rivals =
      job.study.order->automatic() ? std::max<std::int64_t>(std::ssize(host_.membership.centers) / 4, 1) : 1;
  job.not_before = runtime_.now() + least_pause + rivals * next_pause(job);
}

// The minority of a center that this replica still reaches may be just the one that other delegates do not. Then the
// loss says nothing of the study's inputs.
void Jobs::try_again(Job& job) {
  ++job.lost_attempts;
  queue_again(job, {});
  const auto is_half_lost = [&](const Center& center) {
    return center.id != host_.self.center && std::ranges::count(job.study.order->absent(), raw(center.id)) == 0 &&
           !host_.liveness.reachable(center);
  };
  if (std::ranges::any_of(host_.membership.centers, is_half_lost)) {
    host_.outbox.count("study_handed_on");
    job.state = State::following;
    call_for_outcome(job, (host_.self.index + 1) % host_.center().replicas);
  } else if (++job.unexplained_losses >= most_lost_attempts) {
    propose(job.study.id(), share(failed(peer::STUDY_FAILURE_INTERRUPTED)));
  }
}

void Jobs::take_outcome(StudyId id, const Result& reply) {
  const center::SiblingStudyResponse& told = reply->study();
  Job* job = job_of(id);
  if (job == nullptr || job->state == State::finished) {
    return;
  }
  complete(*job, told.order());
  if (told.chosen() != 0) {
    told.has_outcome() ? finish(*job, told.chosen(), reply.keep(told.outcome())) : conclude(*job, told.chosen());
  }
}

void Jobs::begin_ending(Job& job) {
  job.state = State::ending;
  job.attempts = 0;
  job.ending_scope = std::make_unique<Scope>(runtime_);
  if (job.conductor) {
    job.conductor->end();
  }
}

void Jobs::propose(StudyId id, Outcome outcome) {
  Job* job = job_of(id);
  if (job == nullptr || job->state >= State::ending) {
    return;
  }
  begin_ending(*job);
  if (!outcome) {
    choose_end(*job, std::nullopt);
    return;
  }
  if (outcome->tag() == 0) {
    center::StudyOutcome own = *outcome;
    own.set_tag(drawn_tag(runtime_));
    outcome = share(std::move(own));
  }
  job->proposals[outcome->tag()] = outcome;
  spread_proposal(*job, *job->ending_scope, outcome, [this, job, tag = outcome->tag()] { choose_end(*job, tag); });
}

void Jobs::spread_proposal(Job& job, const Scope& scope, const Outcome& outcome, const Task& done) {
  center::SiblingStudyRequest request;
  *request.mutable_keep_order() = *job.study.order;
  *request.mutable_proposed() = *outcome;
  const auto is_spread = [this](const std::vector<Result>& replies) { return is_majority(replies.size()); };
  const auto go_on = [=, this, &job, &scope](const std::vector<Result>& replies) {
    for (const Result& reply : replies) {
      if (reply->study().holds_proposed()) {
        job.holders.emplace(reply.from(), outcome->tag());
      }
    }
    if (is_spread(replies)) {
      done();
    } else {
      scope.after(next_pause(job), [=, this, &job, &scope] { spread_proposal(job, scope, outcome, done); });
    }
  };
  ask_siblings(host_, scope, request, go_on, is_spread);
}

// A sibling that came between is given the time to finish.
void Jobs::choose_end(Job& job, std::optional<EndTag> proposal) {
  const auto go_on = [this, &job, proposal, began_at = runtime_.now()](std::optional<EndTag> chosen) {
    if (chosen) {
      conclude(job, *chosen);
      return;
    }
    if (context_.is_in_doubt(job.study) && runtime_.now() - job.deadline > longest_deadline) {
      finish(job, 0, nullptr);  // If it has an end, the replica that is away will bring that back.
      return;
    }
    host_.outbox.count("study_end_tried_again");
    context_.missed();
    // Without the ledger a write takes seconds, and two siblings with equal pauses would undo each other for ever.
    const Duration span = std::min<Duration>(3 * (runtime_.now() - began_at), 10 * end_told_within);
    const Duration pause = span + static_cast<int>(runtime_.random() % 3) * span + next_pause(job);
    job.ending_scope->after(pause, [this, &job, proposal] { choose_end(job, proposal); });
  };
  ends_.choose(*job.ending_scope, job.study.order, proposal, go_on);
}

void Jobs::conclude(Job& job, EndTag chosen) {
  if (const auto held = job.proposals.find(chosen); held != job.proposals.end()) {
    finish(job, chosen, held->second);
    return;
  }
  begin_ending(job);
  fetch_chosen(job, chosen);
}

// A majority held the outcome before it was chosen, so only a majority can tell that it is gone.
void Jobs::fetch_chosen(Job& job, EndTag chosen) {
  center::SiblingStudyRequest request;
  request.set_find_order(job.study.order->id());
  request.set_chosen(chosen);
  ask_siblings(host_, *job.ending_scope, request, [this, &job, chosen](const std::vector<Result>& replies) {
    for (const Result& reply : replies) {
      if (reply->study().outcome().tag() == chosen) {
        complete(job, reply->study().order());
        finish(job, chosen, reply.keep(reply->study().outcome()));
        return;
      }
    }
    if (!is_majority(replies.size())) {
      job.ending_scope->after(first_pause + next_pause(job), [this, &job, chosen] { fetch_chosen(job, chosen); });
      return;
    }
    if (replies.size() < host_.outbox.siblings().size()) {
      context_.missed();
    }
    finish(job, chosen, nullptr);
  });
}

void Jobs::finish(Job& job, EndTag chosen, Outcome outcome) {
  job.state = State::finished;
  job.study.outcome = std::move(outcome);
  job.proposals.clear();
  job.call_scope.reset();
  job.ending_scope.reset();
  job.receiving_scope.reset();
  if (job.conductor) {
    job.conductor->end();
  }
  for (const Duty& duty : std::exchange(job.followers, {})) {
    give_outcome(job, chosen, duty);
  }
  job.holders.clear();
  scope_.after({}, [this, study = job.study] {
    saved_.drop(study.id());
    context_.finished(study);
    tick();
    forget_oldest();
  });
  if (job.study.outcome) {
    host_.outbox.count(job.study.is_done() ? "study_done" : "study_failed");
  } else {
    host_.outbox.count("study_gone");
    by_id_.erase(job.study.id());
    jobs_.remove_if([&job](const Job& each) { return &each == &job; });
  }
}

// Whoever has most gives way, so nobody's studies push out another's few. Each keeps its newest result, however large.
void Jobs::forget_oldest() {
  struct Account {
    std::deque<const Job*> ended;  ///< Oldest first, and without that result.
    std::size_t bytes = 0;
    bool has_result = false;
  };
  const auto size_of = [](const Job& job) {
    return job.study.outcome->ByteSizeLong() + job.study.order->changes().size();
  };
  std::map<std::pair<bool, std::uint32_t>, Account> accounts;  // Of the estimates, this center and each other asker.
  int count = 0;
  std::size_t bytes = 0;
  for (const Job& job : jobs_ | std::views::reverse) {
    Account& account = accounts[{job.study.order->automatic(), job.study.order->asker()}];
    count += job.study.outcome ? 1 : 0;
    if (job.study.outcome && (job.study.has_failed() || std::exchange(account.has_result, true))) {
      account.ended.push_front(&job);
      const std::size_t size = size_of(job);
      account.bytes += size;
      bytes += size;
    }
  }
  for (; count > most_kept || bytes > most_kept_bytes; --count) {
    const auto held = [&](const auto& each) {
      return count > most_kept ? each.second.ended.size() : each.second.bytes;
    };
    Account& largest = std::ranges::max_element(accounts, {}, held)->second;
    if (largest.ended.empty()) {
      return;
    }
    const Job* oldest = largest.ended.front();
    largest.ended.pop_front();
    largest.bytes -= size_of(*oldest);
    bytes -= size_of(*oldest);
    forgotten_up_to_rank_ = std::max(forgotten_up_to_rank_, rank_of(*oldest->study.order));
    by_id_.erase(oldest->study.id());
    jobs_.remove_if([oldest](const Job& each) { return &each == oldest; });
  }
}

void Jobs::tick() {
  // An estimate that has yet to begin, or to begin again, is of no use once there is a solution.
  const auto is_overtaken = [this](const Job& job) {
    return job.state == State::queued && job.study.order->automatic() &&
           job.study.order->snapshot() <= context_.last_published().snapshot();
  };
  for (Job& job : jobs_) {
    if (job.state != State::conducting) {
      job.conductor.reset();
    }
    const Duration turn = job.state == State::following ? (1 + host_.self.index) * turn_at_the_deadline : Duration();
    if (job.end_written_at) {
      if (job.state == State::queued || runtime_.now() - *job.end_written_at >= end_told_within) {
        propose(job.study.id(), nullptr);
      }
    } else if (job.study.order->has_asker()) {
      if (job.state < State::ending && runtime_.now() >= job.deadline + longest_deadline) {
        begin_ending(job);
        choose_end(job, drawn_tag(runtime_));  // The asker has not been heard of since.
      }
    } else if (!job.proposals.empty() &&
               runtime_.now() >= std::min(job.proposed_at + end_told_within, job.deadline + turn)) {
      propose(job.study.id(), job.proposals.begin()->second);  // Its author's disk may be full.
    } else if (job.state < State::ending && (runtime_.now() >= job.deadline + turn || is_overtaken(job))) {
      propose(job.study.id(), share(failed(peer::STUDY_FAILURE_LATE)));
    } else if (job.state == State::conducting) {
      job.conductor->tick();
    } else if (job.state == State::collecting && participant_(job.collected_under) == nullptr) {
      queue_again(job, pause_after_collecting);
    }
  }
  conduct_queued();
}

}  // namespace tieline::study
