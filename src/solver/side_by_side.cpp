#include "solver/side_by_side.hpp"

#include <algorithm>

#include "base/spare_threads.hpp"
#include "solver/results/results.hpp"

namespace tieline::solver {
namespace {

/// So many are worth waking other threads for, however small the area.
constexpr int least_shared_questions = 8;

bool is_about_a_large_island(const peer::Question& question) {
  return std::ranges::any_of(question.path().moves(), &peer::Move::wants_updates);
}

}  // namespace

void for_each_question(peer::Question& question, const std::function<void(peer::Question&)>& visit) {
  if (!question.has_several()) {
    visit(question);
    return;
  }
  for (peer::Question& each : *question.mutable_several()->mutable_each()) {
    for_each_question(each, visit);
  }
}

Reply answer_each(const peer::Question& question, AnswerId id,
                  const std::function<Reply(const peer::Question&)>& answer_one) {
  if (!question.has_several()) {
    return answer_one(question);
  }
  Reply reply;
  reply.answer.set_id(raw(id));
  const auto& questions = question.several().each();
  std::vector<Reply> parts(questions.size());
  for_each_index(
      questions.size(), [&](int index) { parts[index] = answer_each(questions[index], id, answer_one); },
      questions.size() >= least_shared_questions || std::ranges::any_of(questions, is_about_a_large_island));
  for (Reply& part : parts) {
    part.answer.clear_id();
    *reply.answer.mutable_several()->add_each() = std::move(part.answer);
    add_detail(reply.detail, std::move(part.detail));
  }
  return reply;
}

void add_detail(std::optional<center::Detail>& detail, std::optional<center::Detail> more) {
  if (detail && more) {
    detail->MergeFrom(*more);
  } else if (more) {
    detail = std::move(more);
  }
}

void add_step(Step& step, Step more) {
  merge(step.finished, more.finished);
  add_detail(step.detail, std::move(more.detail));
  step.hard_tasks.insert(step.hard_tasks.end(), more.hard_tasks.begin(), more.hard_tasks.end());
}

Step DriverGroup::advance(const PerCenter<peer::Answer>& answers, AnswerId own_id) {
  const SharedExchange last = std::exchange(exchange_, {});
  Step step;
  // Those under way come first. Each that ends makes room for another in the same exchange.
  for (std::size_t next = 0, under_way = 0; next < members_.size() && under_way < window_;) {
    std::vector<std::size_t> indices;
    for (; next < members_.size() && under_way + indices.size() < window_; ++next) {
      if (members_[next]) {
        indices.push_back(next);
      }
    }
    std::vector<Step> steps(indices.size());
    for_each_index(static_cast<int>(indices.size()), [&](int place) {
      steps[place] = members_[indices[place]]->advance(last.answers_for(indices[place], answers), own_id);
    });
    for (std::size_t place = 0; place < indices.size(); ++place) {
      if (steps[place].questions.empty()) {
        members_[indices[place]].reset();
      } else {
        ++under_way;
      }
      exchange_.add(indices[place], std::move(steps[place].questions));
      add_step(step, std::move(steps[place]));
    }
  }
  step.questions = exchange_.take_questions();
  return step;
}

void DriverGroup::give_up() {
  give_all_up(members_);
  exchange_ = {};
}

bool can_all_give_up(std::span<const std::shared_ptr<SolveDriver>> drivers) {
  return std::ranges::all_of(drivers, [](const auto& driver) { return !driver || driver->can_give_up(); });
}

void give_all_up(std::span<const std::shared_ptr<SolveDriver>> drivers) {
  for (const std::shared_ptr<SolveDriver>& driver : drivers) {
    if (driver) {
      driver->give_up();
    }
  }
}

void SharedExchange::add(std::size_t asker, PerCenter<peer::Question> questions) {
  for (auto& [center, question] : questions) {
    *questions_[center].mutable_several()->add_each() = std::move(question);
    askers_[center].push_back(asker);
  }
}

PerCenter<peer::Question> SharedExchange::take_questions() {
  for (auto& [center, question] : questions_) {
    if (question.several().each_size() == 1) {
      peer::Question only = std::move(*question.mutable_several()->mutable_each(0));
      question = std::move(only);
    }
  }
  return std::exchange(questions_, {});
}

PerCenter<peer::Answer> SharedExchange::answers_for(std::size_t asker, const PerCenter<peer::Answer>& answers) const {
  PerCenter<peer::Answer> own;
  for (const auto& [center, askers] : askers_) {
    if (const auto found = std::ranges::find(askers, asker); found != askers.end()) {
      const peer::Answer& whole = answers.at(center);
      own[center] = askers.size() == 1 ? whole : whole.several().each().at(static_cast<int>(found - askers.begin()));
      own[center].set_id(whole.id());
    }
  }
  return own;
}

}  // namespace tieline::solver
