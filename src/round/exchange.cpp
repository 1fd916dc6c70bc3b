#include "round/exchange.hpp"

#include <algorithm>
#include <ranges>

#include "base/spare_threads.hpp"
#include "round/jacobian_changes.hpp"
#include "round/regions.hpp"

namespace tieline::round {
namespace {

/// A question about so few outages takes one sweep, which holds nobody up, and they may need many more.
constexpr int few_outages = 16;

bool is_short(const peer::Question& question) {
  return question.batch().keys_size() <= few_outages;
}

/// What a computing thread takes from one step of a driver to the next.
struct Progress {
  std::shared_ptr<solver::SolveDriver> driver;
  /// Answers about outages that no step has used so far, and who gave them.
  std::map<std::uint64_t, CenterId> unnamed;
};

/// A response, and the centers that it answers for if it is a delegate's.
struct Given {
  Result result;
  google::protobuf::RepeatedField<std::uint32_t> centers;
  KnownEquivalent known;
};

struct Advanced {
  Progress progress;
  solver::Step step;
  std::optional<std::string> detail;
  bool are_short = false;
  solver::PerCenter<peer::Question> direct;
  solver::PerCenter<peer::RegionQuestions> by_delegate;
};

/// `base` is null in a base case.
Advanced step_on(Progress progress, const std::vector<Given>& responses, solver::AnswerId id, CenterId self,
                 const peer::Base* base) {
  solver::PerCenter<peer::Answer> answers;
  std::vector<std::pair<KnownEquivalent, peer::Answer*>> with_jacobians;
  for (const auto& [result, centers, known] : responses) {
    if (centers.empty()) {
      peer::Answer& answer = answers[result.from().center] = result->common().answer();
      if (has_changed_jacobians(answer)) {
        with_jacobians.emplace_back(known, &answer);
      }
    } else {
      read_answers(centers, result->common().region_answers(), answers);
    }
  }
  for_each_index(static_cast<int>(with_jacobians.size()),
                 [&](int index) { restore_jacobians(with_jacobians[index].first, *with_jacobians[index].second); });
  Advanced advanced{.step = progress.driver->advance(answers, id)};
  solver::Step& step = advanced.step;
  advanced.detail = Details::pack(std::exchange(step.detail, std::nullopt));
  advanced.are_short = std::ranges::all_of(step.questions | std::views::values, is_short);
  for (auto& [center, question] : step.questions) {
    advanced.direct.emplace_hint(advanced.direct.end(), center, std::move(question));
  }
  if (base != nullptr) {
    for (const auto& [center, answer] : answers) {
      progress.unnamed[answer.id()] = center;
    }
    for (const peer::UsedAnswer& used : step.finished.used()) {
      progress.unnamed.erase(used.answer());
    }
    advanced.by_delegate = take_for_regions(advanced.direct, self, *base);
  }
  if (step.questions.empty()) {
    progress.driver.reset();
  }
  advanced.progress = std::move(progress);
  return advanced;
}

/// It lives as long as one of its calls or computations does.
class Driver : public std::enable_shared_from_this<Driver> {
 public:
  Driver(SolveHost& host, const Scope& scope, Details& details, Exchange exchange)
      : host_(host), scope_(scope), details_(details), exchange_(std::move(exchange)), urgency_(urgency_at(0)) {}

  void advance() {
    ++steps_;
    const solver::AnswerId id{host_.runtime.random()};
    scope_.compute(
        urgency_,
        [progress = std::move(progress_), given = std::exchange(given_, {}), id, self = host_.self.center,
         base = exchange_.base]() mutable { return step_on(std::move(progress), given, id, self, base.get()); },
        [self = shared_from_this(), id](Advanced advanced) { self->take(id, std::move(advanced)); },
        host_.refusing("an answer", exchange_.lost));
  }

 private:
  [[nodiscard]] Urgency urgency_at(int exchange) const {
    return exchange < exchange_.head_start ? Urgency::long_chain : exchange_.urgency;
  }

  [[nodiscard]] bool all_propose(CenterId center) const {
    const auto found = host_.last_equivalents.find(center);
    return found != host_.last_equivalents.end() && found->second->all_propose();
  }

  void take(solver::AnswerId id, Advanced advanced) {
    progress_ = std::move(advanced.progress);
    details_.publish(exchange_.stamp, id, std::move(advanced.detail));
    if (advanced.step.questions.empty()) {
      for (const auto& [answer, center] : progress_.unnamed) {
        details_.note_unused(center, answer);
      }
    }
    urgency_ = advanced.are_short ? std::min(exchange_.urgency, Urgency::long_chain) : urgency_at(exchanges_++);
    asked_ = advanced.direct.size() + advanced.by_delegate.size();
    std::vector<Calls::Call> calls;
    if (needs_credit(advanced.direct)) {
      ask_on_credit(std::exchange(advanced.direct, {}));
    }
    for (auto& [center, question] : advanced.direct) {
      calls.push_back(call_for(center, share(std::move(question))));
    }
    for (auto& [delegate, questions] : advanced.by_delegate) {
      calls.push_back(call_for(delegate, std::move(questions)));
    }
    host_.calls.gather(scope_, exchange_.stamp, std::move(calls));
    exchange_.stepped(advanced.step, exchange_.answerers);
  }

  [[nodiscard]] bool needs_credit(const solver::PerCenter<peer::Question>& questions) const {
    if (exchange_.credit == nullptr || !host_.peers.reaches_far()) {
      return false;
    }
    std::int64_t bytes = 0;
    for (const auto& [center, question] : questions) {
      bytes += jacobian_bytes(host_, center, question);
    }
    return bytes > AnswerCredit::least_exchange_bytes;
  }

  void ask_on_credit(solver::PerCenter<peer::Question> questions) {
    for (auto& [center, question] : questions) {
      const std::int64_t bytes = jacobian_bytes(host_, center, question);
      auto ask = [this, call = call_for(center, share(std::move(question)))](Task answered) mutable {
        call.call_kind = CallKind::waiting;  // For the link, which a second copy would only fill.
        call.done = [done = std::move(call.done), answered = std::move(answered)](const Result& result) {
          done(result);
          answered();
        };
        host_.calls.start(scope_, exchange_.stamp, std::move(call));
      };
      exchange_.credit->add(number_, {scope_.alive(), bytes, std::move(ask),
                                      [self = shared_from_this(), number = steps_] { return self->give_up(number); }});
    }
    exchange_.credit->review();
  }

  bool give_up(int step) {
    if (step == steps_ && progress_.driver->can_give_up()) {
      progress_.driver->give_up();
      host_.outbox.count("long_exchange_given_up");
      given_.clear();
      advance();
    }
    return step != steps_;
  }

  Calls::Call call_for(CenterId center, const std::shared_ptr<const peer::Question>& question) {
    const bool has_path = !question->has_batch();
    Calls::Call call{
        .center = center, .call_kind = has_path ? CallKind::newton : CallKind::question, .lost = exchange_.lost};
    if (const auto last = exchange_.answerers.find(center);
        (has_path || question->batch().has_after() || question->has_settling()) && last != exchange_.answerers.end()) {
      call.preferred = last->second;
    } else if (center == host_.self.center) {
      call.preferred = host_.self.index;
    } else if (exchange_.base && delegate_of(center, *exchange_.base)) {
      call.preferred = members_answerer;
    } else if (!question->batch().assumed().empty() && !all_propose(center) && !host_.liveness.lagging({center, 0})) {
      // A proposal needs the reduced equivalents. The home of the first batch has them, and its siblings may be spared.
      call.preferred = 0;
    }
    *call.request.mutable_common()->mutable_question() = *question;
    call.done = [self = shared_from_this(), question, step = steps_,
                 known = name_known_equivalent(host_, center, *call.request.mutable_common())](const Result& result) {
      if (step == self->steps_) {
        self->answered(question, {.result = result, .known = known});
      }
    };
    call.request.mutable_common()->set_can_wait(urgency_ == Urgency::batch || exchange_.spare);
    details_.report_unused(center, *call.request.mutable_common()->mutable_unused_answers());
    return call;
  }

  Calls::Call call_for(CenterId delegate, peer::RegionQuestions questions) {
    Calls::Call call{
        .center = delegate,
        .preferred = members_answerer,
        .call_kind = urgency_ == Urgency::batch ? CallKind::question : CallKind::newton,
        .done =
            [self = shared_from_this(), centers = questions.centers(), step = steps_](const Result& result) {
              if (step == self->steps_) {
                self->add({result, centers});
              }
            },
        .lost = exchange_.lost};
    peer::RegionQuestions::Unused unused;
    for (const std::uint32_t center : questions.centers()) {
      details_.report_unused(CenterId{center}, *unused.mutable_answers());
      if (!unused.answers().empty()) {
        unused.set_center(center);
        *questions.add_unused() = std::exchange(unused, {});
      }
    }
    chain_ = chain_ != 0 ? chain_ : host_.runtime.random();
    questions.set_chain(chain_);
    *call.request.mutable_common()->mutable_region_questions() = std::move(questions);
    call.request.mutable_common()->set_can_wait(urgency_ == Urgency::batch);
    return call;
  }

  void answered(std::shared_ptr<const peer::Question> question, Given given) {
    const Result& result = given.result;
    const peer::Response& response = result->common();
    auto& last = last_answered_[result.from().center];
    last = Details::follow_up({result.keep(response.stamp()), std::move(question), result.keep(response.answer()),
                               result.from(), host_.runtime.now()},
                              last);
    details_.note_answered(last);
    exchange_.answerers[result.from().center] = result.from().index;
    add(std::move(given));
  }

  void add(Given given) {
    given_.push_back(std::move(given));
    if (given_.size() == asked_) {
      exchange_.take_turn ? exchange_.take_turn(scope_.guard([self = shared_from_this()] { self->advance(); }))
                          : advance();
    }
  }

  SolveHost& host_;
  const Scope& scope_;
  Details& details_;
  Exchange exchange_;
  Progress progress_{std::move(exchange_.driver)};
  Urgency urgency_;  ///< Of the exchange under way, and the step after it.
  int number_ = exchange_.credit != nullptr ? exchange_.credit->number_driver() : 0;
  int exchanges_ = 0;
  int steps_ = 0;  ///< Answers may still come to an earlier one that was given up.
  std::size_t asked_ = 0;
  std::uint64_t chain_ = 0;  ///< Drawn when a delegate is first asked.
  std::vector<Given> given_;
  solver::PerCenter<std::shared_ptr<const Details::Answered>> last_answered_;
};

}  // namespace

void run(SolveHost& host, const Scope& scope, Details& details, Exchange exchange) {
  std::make_shared<Driver>(host, scope, details, std::move(exchange))->advance();
}

}  // namespace tieline::round
