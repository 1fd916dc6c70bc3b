#include "round/exchange.hpp"

#include <algorithm>
#include <ranges>

namespace tieline::round {
namespace {

/// A question about so few outages takes one sweep, which holds nobody up, and they may need many more.
constexpr int few_outages = 16;

bool is_short(const peer::Question& question) {
  return question.batch().keys_size() <= few_outages;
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
        [driver = std::move(exchange_.driver), results = std::exchange(results_, {}), id]() mutable {
          solver::PerCenter<peer::Answer> answers;
          for (const Result& result : results) {
            answers[result.from().center] = result->common().answer();
          }
          Advanced advanced{.step = driver->advance(answers, id), .driver = std::move(driver)};
          advanced.detail = Details::pack(std::exchange(advanced.step.detail, std::nullopt));
          if (advanced.step.questions.empty()) {
            advanced.driver.reset();
          }
          return advanced;
        },
        [self = shared_from_this(), id](Advanced advanced) { self->take(id, std::move(advanced)); },
        host_.refusing("an answer", exchange_.lost));
  }

 private:
  struct Advanced {
    solver::Step step;
    std::shared_ptr<solver::SolveDriver> driver;
    std::optional<std::string> detail;
  };

  [[nodiscard]] Urgency urgency_at(int exchange) const {
    return exchange < exchange_.head_start ? Urgency::long_chain : exchange_.urgency;
  }

  [[nodiscard]] bool all_propose(CenterId center) const {
    const auto found = host_.last_equivalents.find(center);
    return found != host_.last_equivalents.end() && found->second->all_propose();
  }

  void take(solver::AnswerId id, Advanced advanced) {
    exchange_.driver = std::move(advanced.driver);
    details_.publish(exchange_.stamp, id, std::move(advanced.detail));
    for (const peer::UsedAnswer& used : advanced.step.finished.used()) {
      unnamed_.erase(used.answer());
    }
    if (advanced.step.questions.empty()) {
      for (const auto& [answer, center] : unnamed_) {
        details_.note_unused(center, answer);
      }
    }
    const bool are_short = std::ranges::all_of(advanced.step.questions | std::views::values, is_short);
    urgency_ = are_short ? std::min(exchange_.urgency, Urgency::long_chain) : urgency_at(exchanges_++);
    asked_ = advanced.step.questions.size();
    needs_credit(advanced.step) ? ask_on_credit(advanced.step) : ask_at_once(advanced.step);
    exchange_.stepped(advanced.step, exchange_.answerers);
  }

  [[nodiscard]] bool needs_credit(const solver::Step& step) const {
    if (exchange_.credit == nullptr || !host_.peers.reaches_far()) {
      return false;
    }
    std::int64_t bytes = 0;
    for (const auto& [center, question] : step.questions) {
      bytes += jacobian_bytes(host_, center, question);
    }
    return bytes > AnswerCredit::least_exchange_bytes;
  }

  void ask_at_once(solver::Step& step) {
    std::vector<Calls::Call> calls;
    calls.reserve(asked_);
    for (auto& [center, question] : step.questions) {
      calls.push_back(call_for(center, share(std::move(question))));
    }
    host_.calls.gather(scope_, exchange_.stamp, std::move(calls));
  }

  void ask_on_credit(solver::Step& step) {
    for (auto& [center, question] : step.questions) {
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
    if (step == steps_ && exchange_.driver->can_give_up()) {
      exchange_.driver->give_up();
      host_.outbox.count("long_exchange_given_up");
      results_.clear();
      advance();
    }
    return step != steps_;
  }

  Calls::Call call_for(CenterId center, const std::shared_ptr<const peer::Question>& question) {
    const bool has_path = !question->has_batch();
    Calls::Call call{.center = center,
                     .call_kind = has_path ? CallKind::newton : CallKind::question,
                     .done =
                         [self = shared_from_this(), question, step = steps_](const Result& result) {
                           if (step == self->steps_) {
                             self->answered(question, result);
                           }
                         },
                     .lost = exchange_.lost};
    if (const auto last = exchange_.answerers.find(center);
        (has_path || question->batch().has_after() || question->has_settling()) && last != exchange_.answerers.end()) {
      call.preferred = last->second;
    } else if (center == host_.self.center) {
      call.preferred = host_.self.index;
    } else if (!question->batch().assumed().empty() && !all_propose(center) && !host_.liveness.lagging({center, 0})) {
      // A proposal needs the reduced equivalents. The home of the first batch has them, and its siblings may be spared.
      call.preferred = 0;
    }
    *call.request.mutable_common()->mutable_question() = *question;
    call.request.mutable_common()->set_can_wait(urgency_ == Urgency::batch || exchange_.spare);
    details_.report_unused(center, *call.request.mutable_common());
    return call;
  }

  void answered(std::shared_ptr<const peer::Question> question, const Result& result) {
    const bool stands_alone = !question->has_settling() &&
                              (question->has_batch() ? !question->batch().has_after() : question->path().has_start());
    auto& last = last_answered_[result.from().center];
    last = share(Details::Answered{std::move(question), result, host_.runtime.now(), stands_alone ? nullptr : last});
    details_.note_answered(last);
    exchange_.answerers[result.from().center] = result.from().index;
    if (!exchange_.stamp.base().empty()) {
      unnamed_[result->common().answer().id()] = result.from().center;
    }
    results_.push_back(result);
    if (results_.size() == asked_) {
      advance();
    }
  }

  SolveHost& host_;
  const Scope& scope_;
  Details& details_;
  Exchange exchange_;
  Urgency urgency_;  ///< Of the exchange under way, and the step after it.
  int number_ = exchange_.credit != nullptr ? exchange_.credit->number_driver() : 0;
  int exchanges_ = 0;
  int steps_ = 0;  ///< Answers may still come to an earlier one that was given up.
  std::size_t asked_ = 0;
  std::vector<Result> results_;
  solver::PerCenter<std::shared_ptr<const Details::Answered>> last_answered_;
  /// Answers about outages that no step has used so far, and who gave them.
  std::map<std::uint64_t, CenterId> unnamed_;
};

}  // namespace

void run(SolveHost& host, const Scope& scope, Details& details, Exchange exchange) {
  std::make_shared<Driver>(host, scope, details, std::move(exchange))->advance();
}

}  // namespace tieline::round
