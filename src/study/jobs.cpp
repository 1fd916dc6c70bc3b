#include "study/jobs.hpp"

#include <algorithm>
#include <ranges>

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
/// Gives the other center time for its next attempt.
constexpr Duration pause_after_collecting = 2s;

}  // namespace

Jobs::Job* Jobs::job_of(StudyId id) {
  const auto found = std::ranges::find(jobs_, id, [](const Job& job) { return job.study.id(); });
  return found == jobs_.end() ? nullptr : &*found;
}

Jobs::Job& Jobs::adopt(const center::StudyOrder& order, std::uint32_t source) {
  const StudyId id{order.id()};
  if (Job* known = job_of(id)) {
    return *known;
  }
  Job& job = jobs_.emplace_back(
      Job{.study = {share(order)}, .deadline = runtime_.now() + bounded_deadline(order.deadline_ms())});
  call_for_outcome(job, source);
  return job;
}

void Jobs::call_for_outcome(Job& job, std::uint32_t source) {
  const StudyId id = job.study.id();
  job.call_scope = std::make_unique<Scope>(runtime_);
  Calls::Call call{.center = host_.self.center,
                   .preferred = source,
                   .done = [this, id](const Result& result) { finish(id, result.keep(result->study().outcome())); },
                   .lost = [] {}};
  *call.request.mutable_study()->mutable_conduct() = *job.study.order;
  host_.calls.start(*job.call_scope, {}, std::move(call));
  host_.wake();
}

void Jobs::start(center::StudyOrder order, Task done) {
  order.set_home(host_.self.index);
  order.set_asked_at_us(microseconds_of(runtime_.wall_time()));
  center::SiblingStudyRequest request;
  *request.mutable_keep_order() = *adopt(order, order.home()).study.order;
  ask_siblings(host_, scope_, request, [done = std::move(done)](const std::vector<Result>&) { done(); });
}

void Jobs::collect_from(Participant& participant, const peer::Stamp& stamp, center::StudyOrder order) {
  const StudyId id{order.id()};
  if (job_of(id) == nullptr) {
    start(std::move(order), [] {});
  }
  Job& job = *job_of(id);
  if (job.state == State::following || job.state == State::queued) {
    job.state = State::collecting;
  }
  if (job.state != State::finished) {
    job.collected_under = stamp;
    participant.collect([this, id](center::StudyOutcome outcome) { finish(id, share(std::move(outcome))); });
  }
}

void Jobs::find(StudyId id, const Found& done) {
  const Job* known = job_of(id);
  if (known != nullptr && (!known->study.outcome || known->is_done_at_majority)) {
    done(known->study, true);
    return;
  }
  center::SiblingStudyRequest request;
  request.set_find_order(raw(id));
  request.set_is_done(known != nullptr && known->study.is_done());
  const auto conclude = [this, id, done](const std::vector<Result>& replies) {
    for (const Result& reply : replies) {
      if (reply->study().has_order()) {
        adopt(reply->study().order(), reply->study().order().home());
      }
      if (reply->study().has_outcome()) {
        finish(id, reply.keep(reply->study().outcome()));
      }
    }
    const Job* job = job_of(id);
    if (job == nullptr || (job->study.has_failed() && !is_majority(replies.size()))) {
      done({}, replies.size() == host_.outbox.siblings().size());
    } else if (job->study.is_done()) {
      share_results(job->study, replies, done);
    } else {
      done(job->study, true);
    }
  };
  ask_siblings(host_, scope_, request, conclude,
               [this, is_known = known != nullptr](const std::vector<Result>& replies) {
                 return is_known && is_majority(replies.size());
               });
}

void Jobs::share_results(const Study& study, const std::vector<Result>& replies, const Found& done) {
  const auto is_shared = [this](const std::vector<Result>& all) {
    return is_majority(std::ranges::count_if(all, [](const Result& reply) { return reply->study().is_done(); }));
  };
  const auto conclude = [this, study, done, is_shared](const std::vector<Result>& all) {
    if (Job* job = job_of(study.id()); job != nullptr && is_shared(all)) {
      job->is_done_at_majority = true;
      done(study, true);
    } else {
      done({}, false);
    }
  };
  if (is_shared(replies) || !is_majority(replies.size())) {
    conclude(replies);
    return;
  }
  center::SiblingStudyRequest request;
  *request.mutable_keep_order() = *study.order;
  *request.mutable_results() = *study.outcome;
  ask_siblings(host_, scope_, request, conclude, is_shared);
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
    if (job.state != State::finished) {
      ++count;
      bytes += job.study.order->changes().size();
    }
  }
  return count < most_unfinished && bytes < most_kept_bytes;
}

void Jobs::serve(const Duty& duty) {
  const center::SiblingStudyRequest& request = duty->study();
  if (request.has_conduct()) {
    Job& job = adopt(request.conduct(), host_.self.index);
    job.state == State::finished ? give_outcome(job, duty) : job.followers.push_back(duty);
    if (job.state == State::following) {
      job.state = State::queued;
      conduct_queued();
    }
    return;
  }
  center::SiblingStudyResponse response;
  if (request.has_keep_order()) {
    const Study& study = adopt(request.keep_order(), request.keep_order().home()).study;
    if (request.has_results()) {
      finish(study.id(), share(request.results()));
    }
    response.set_is_done(study.is_done());
  } else if (const Job* job = job_of(StudyId{request.find_order()})) {
    *response.mutable_order() = *job->study.order;
    response.set_conducts((job->state == State::queued || job->state == State::conducting) &&
                          !host_.liveness.isolated());
    response.set_is_done(job->study.is_done());
    if (job->study.outcome && !request.is_done()) {
      *response.mutable_outcome() = *job->study.outcome;
    }
  }
  respond(host_, duty, std::move(response));
}

void Jobs::give_outcome(const Job& job, const Duty& duty) {
  if (duty.from() != host_.self) {
    center::SiblingStudyResponse response;
    *response.mutable_outcome() = *job.study.outcome;
    respond(host_, duty, std::move(response));
  }
}

Conductor* Jobs::conductor_of(const peer::Stamp& stamp) const {
  const auto found = std::ranges::find_if(
      jobs_, [&](const Job& job) { return job.conductor && round::same(job.conductor->stamp(), stamp); });
  return found == jobs_.end() ? nullptr : found->conductor.get();
}

void Jobs::conduct_queued() {
  std::map<bool, int> conducted;
  for (const Job& job : jobs_) {
    conducted[job.study.order->all_outages()] += job.state == State::conducting ? 1 : 0;
  }
  for (Job& job : jobs_) {
    // An advisory study is the control room's only assessment, and there is one in a cycle.
    int& of_its_kind = conducted[job.study.order->all_outages()];
    if (job.state == State::queued && runtime_.now() >= job.not_before && runtime_.now() < job.deadline &&
        (of_its_kind < most_conducted || job.study.order->automatic())) {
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
                                     : finish(job.study.id(), shared);
                               },
                           .lost =
                               [this, &job] {
                                 ++job.lost_attempts < most_lost_attempts
                                     ? queue_again(job, {})
                                     : finish(job.study.id(), share(failed(peer::STUDY_FAILURE_INTERRUPTED)));
                               },
                           .busy = [this, &job] { queue_again(job, {}); }};
  job.conductor = std::make_unique<Conductor>(context_, runtime_, job.study.order, job.deadline, std::move(events));
}

void Jobs::fail_unless_a_sibling_conducts(Job& job, Outcome failure) {
  job.state = State::cut_off;
  center::SiblingStudyRequest request;
  request.set_find_order(job.study.order->id());
  ask_siblings(host_, *job.call_scope, request, [this, &job, failure = std::move(failure)](const auto& results) {
    const auto better = std::ranges::find_if(
        results, [](const Result& result) { return result->study().conducts() || result->study().has_outcome(); });
    if (better != results.end()) {
      job.state = State::following;
      call_for_outcome(job, better->from().index);
    } else if (results.size() + 1 < host_.center().majority()) {
      queue_again(job, {});
    } else {
      finish(job.study.id(), failure);
    }
  });
}

// Conductors that found a delegate busy must not all come back at once.
void Jobs::queue_again(Job& job, Duration least_pause) {
  const Duration span = first_pause * (1 << std::min(job.attempts++, most_doublings));
  job.state = State::queued;
  job.not_before = runtime_.now() + least_pause + Duration(runtime_.random() % span.count());
}

void Jobs::finish(StudyId id, Outcome outcome) {
  Job* job = job_of(id);
  if (job == nullptr || job->study.is_done() ||
      (job->study.has_failed() && outcome->failure() != peer::STUDY_FAILURE_NONE)) {
    return;
  }
  job->state = State::finished;
  job->study.outcome = std::move(outcome);
  host_.outbox.count(job->study.is_done() ? "study_done" : "study_failed");
  job->call_scope.reset();
  if (job->conductor) {
    job->conductor->end();
  }
  for (const Duty& duty : std::exchange(job->followers, {})) {
    give_outcome(*job, duty);
  }
  scope_.after({}, [this, study = job->study] {
    context_.finished(study);
    tick();
    forget_oldest();
  });
}

void Jobs::forget_oldest() {
  int count = 0;
  std::size_t bytes = 0;
  for (auto next = jobs_.end(); next != jobs_.begin();) {
    if (const Outcome& outcome = (--next)->study.outcome) {
      // The newest stays, however large.
      const bool is_over = count++ >= most_kept || bytes > most_kept_bytes;
      bytes += outcome->ByteSizeLong() + next->study.order->changes().size();
      next = is_over ? jobs_.erase(next) : next;
    }
  }
}

void Jobs::tick() {
  for (Job& job : jobs_) {
    if (job.state != State::conducting) {
      job.conductor.reset();
    }
    if (job.state != State::finished && runtime_.now() >= job.deadline) {
      finish(job.study.id(), share(failed(peer::STUDY_FAILURE_LATE)));
    } else if (job.state == State::conducting) {
      job.conductor->tick();
    } else if (job.state == State::collecting && participant_(job.collected_under) == nullptr) {
      queue_again(job, pause_after_collecting);
    }
  }
  conduct_queued();
}

}  // namespace tieline::study
