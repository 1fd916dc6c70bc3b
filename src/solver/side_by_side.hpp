#pragma once

// Several solves share their exchanges, so that together they take as many as the longest.

#include <functional>
#include <span>
#include <vector>

#include "base/spare_threads.hpp"
#include "solver/task.hpp"

namespace tieline::solver {

/// Joins the questions of several askers into one for each center, and deals the answers out again.
class SharedExchange {
 public:
  void add(std::size_t asker, PerCenter<peer::Question> questions);
  [[nodiscard]] PerCenter<peer::Question> take_questions();
  [[nodiscard]] PerCenter<peer::Answer> answers_for(std::size_t asker, const PerCenter<peer::Answer>& answers) const;

 private:
  PerCenter<std::vector<std::size_t>> askers_;
  PerCenter<peer::Question> questions_;
};

/// Calls `visit` for the question itself or, if it holds several, for each of those.
void for_each_question(peer::Question& question, const std::function<void(peer::Question&)>& visit);
/// Answers a question that may hold several, all under one ID.
Reply answer_each(const peer::Question& question, AnswerId id,
                  const std::function<Reply(const peer::Question&)>& answer_one);

void add_detail(std::optional<center::Detail>& detail, std::optional<center::Detail> more);
/// Adds all but its questions.
void add_step(Step& step, Step more);

/// Those that are null have ended.
bool can_all_give_up(std::span<const std::shared_ptr<SolveDriver>> drivers);
void give_all_up(std::span<const std::shared_ptr<SolveDriver>> drivers);

/// One driver for several, of which at most `window` are under way at a time.
class DriverGroup final : public SolveDriver {
 public:
  DriverGroup(std::vector<std::shared_ptr<SolveDriver>> members, std::size_t window)
      : members_(std::move(members)), window_(window) {}

  Step advance(const PerCenter<peer::Answer>& answers, AnswerId own_id) override;
  [[nodiscard]] bool can_give_up() const override { return can_all_give_up(members_); }
  void give_up() override;
  /// Each is null once it has ended.
  [[nodiscard]] const std::vector<std::shared_ptr<SolveDriver>>& members() const { return members_; }

 private:
  std::vector<std::shared_ptr<SolveDriver>> members_;
  std::size_t window_;
  SharedExchange exchange_;
};

using QuestionLabel = std::function<void(std::size_t job, CenterId, peer::Question&)>;

/// Ends when all jobs have, or as soon as a result `is_enough`. The jobs that are cut short have no result. `label`
/// sees each question with the position of its job. Jobs that change nothing of each other's may `use_threads`.
template <typename Value>
Task<std::vector<std::optional<Value>>> side_by_side(Channel& channel,
                                                     std::vector<std::function<Task<Value>(Channel&)>> jobs,
                                                     std::function<bool(const Value&)> is_enough,
                                                     QuestionLabel label = {}, bool use_threads = false) {
  std::vector<Script<Value>> scripts(jobs.size());
  std::vector<std::optional<Value>> results(jobs.size());
  const PerCenter<peer::Answer> none;
  for (SharedExchange last, next;; last = std::exchange(next, {})) {
    std::vector<std::size_t> open;
    for (std::size_t job = 0; job < jobs.size(); ++job) {
      if (!results[job]) {
        open.push_back(job);
      }
    }
    const auto advance = [&](int place) {
      const std::size_t job = open[place];
      const PerCenter<peer::Answer> answers = last.answers_for(job, channel.answers ? *channel.answers : none);
      results[job] = scripts[job].advance(answers, [&] { return jobs[job](scripts[job].channel); });
    };
    for_each_index(static_cast<int>(open.size()), advance, use_threads);
    bool has_enough = false;
    for (const std::size_t job : open) {
      for (auto& each : scripts[job].channel.questions) {
        for_each_question(each.second,
                          [&](peer::Question& question) { label ? label(job, each.first, question) : void(); });
      }
      next.add(job, std::exchange(scripts[job].channel.questions, {}));
      has_enough = has_enough || (results[job] && is_enough && is_enough(*results[job]));
    }
    PerCenter<peer::Question> questions = next.take_questions();
    if (has_enough || questions.empty()) {
      co_return results;
    }
    channel.questions = std::move(questions);
    co_await channel.exchange();
  }
}

}  // namespace tieline::solver
