#include "round/question_merger.hpp"

#include <algorithm>
#include <ranges>

#include "round/regions.hpp"

namespace tieline::round {
namespace {

using namespace std::chrono_literals;

/// Questions leave at most three times in what an owner takes from an answer to its next question. That never holds
/// up a lone chain of exchanges, and merges most when the owners are short of CPU. The gap shrinks as cores fall idle.
constexpr int gaps_per_step = 3;
constexpr Duration longest_step = 90ms;
/// Enough for a round trip. What a slow member cannot take waits here, and is merged further.
constexpr int most_calls = 4;
constexpr std::size_t most_call_bytes = 512 << 10;
/// A chain that began before that is not restored, and its outages are solved again.
constexpr std::size_t most_logged_bytes = 512 << 10;

}  // namespace

void QuestionMerger::serve(const Duty& duty) {
  const peer::RegionQuestions& asked = duty->common().region_questions();
  const auto is_ours = [this](std::uint32_t center) {
    return delegate_of(CenterId{center}, *solve_.base) == solve_.host.self.center;
  };
  if (asked.centers().empty() || asked.centers_size() != asked.questions_size() ||
      !std::ranges::all_of(asked.centers(), is_ours)) {
    solve_.details.declining(duty)("the questions are not for this region");
    return;
  }
  for (const peer::RegionQuestions::Unused& unused : asked.unused()) {
    for (const std::uint64_t answer : unused.answers()) {
      solve_.details.note_unused(CenterId{unused.center()}, answer);
    }
  }
  const auto order = std::make_shared<Order>(duty, center::Response(), asked.centers_size());
  for (int index = 0; index < asked.centers_size(); ++index) {
    order->response.mutable_common()->mutable_region_answers()->add_each();
    queues_[CenterId{asked.centers(index)}].waiting.push_back({order, index});
  }
  if (const auto last = answered_at_.find(asked.chain()); last != answered_at_.end()) {
    usual_step_ += (std::min(solve_.host.runtime.now() - last->second, longest_step) - usual_step_) / 4;
  }
  send_soon();
}

// Two serialised messages in a row are read as one, with the fields of both.
std::string QuestionMerger::question_of(const Item& item) {
  const peer::RegionQuestions& asked = item.order->duty->common().region_questions();
  return asked.common() + asked.questions(item.index);
}

void QuestionMerger::send_soon() {
  if (std::exchange(will_send_, true)) {
    return;
  }
  const Instant now = solve_.host.runtime.now();
  const auto gap =
      std::chrono::round<Duration>(std::min(solve_.host.runtime.load(), 1.0) * usual_step_ / gaps_per_step);
  solve_.scope.after(std::max(sent_at_ + gap, now) - now, [this] {
    will_send_ = false;
    sent_at_ = solve_.host.runtime.now();
    for (auto& [member, queue] : queues_) {
      while (!queue.waiting.empty() && queue.calls < most_calls) {
        send(member, queue);
      }
    }
  });
}

void QuestionMerger::send(CenterId member, Queue& queue) {
  Calls::Call call{.center = member, .preferred = members_answerer, .call_kind = CallKind::question};
  peer::Request& request = *call.request.mutable_common();
  request.set_can_wait(true);
  solve_.details.report_unused(member, *request.mutable_unused_answers());
  peer::MergedQuestions& merged = *request.mutable_merged_questions();
  std::vector<Item> items;
  std::size_t bytes = 0;
  for (; !queue.waiting.empty() && bytes < most_call_bytes; queue.waiting.pop_front()) {
    const Item& item = items.emplace_back(std::move(queue.waiting.front()));
    bytes += (*merged.add_questions() = question_of(item)).size();
    request.set_can_wait(request.can_wait() && item.order->duty->common().can_wait());
    merged.set_wants_proposals(merged.wants_proposals() ||
                               item.order->duty->common().region_questions().wants_proposals());
  }
  if (items.size() > 1) {
    solve_.host.outbox.count("questions_merged");
  }
  ++queue.calls;
  call.done = [this, &queue, items = std::move(items), bytes](const Result& result) mutable {
    --queue.calls;
    take({std::move(items), result, solve_.host.runtime.now(), bytes + result->ByteSizeLong()});
    if (!queue.waiting.empty()) {
      send_soon();
    }
  };
  solve_.call(std::move(call));
}

// An owner whose question was spoilt on its way is declined, and so sends it again.
void QuestionMerger::take(Answered answered) {
  const auto& answers = answered.result->common().merged_answers().each();
  const bool is_whole = answers.size() == std::ssize(answered.items);
  for (int place = 0; const auto& [order, index] : answered.items) {
    peer::SerialisedAnswers& given = *order->response.mutable_common()->mutable_region_answers();
    given.set_each(index, is_whole ? answers[place++] : "");
    if (--order->unanswered > 0) {
      continue;
    }
    answered_at_[order->duty->common().region_questions().chain()] = answered.at;
    if (std::ranges::any_of(given.each(), &std::string::empty)) {
      solve_.host.outbox.decline(order->duty.received(), peer::DECLINE_REASON_BUSY);
    } else {
      solve_.host.outbox.respond(order->duty, std::move(order->response));
    }
  }
  const CenterId member = answered.result.from().center;
  if (is_whole && solve_.host.membership.at(member).replicas > 1) {
    Log& log = logs_[member];
    log.bytes += log.calls.emplace_back(std::move(answered)).bytes;
    for (; log.bytes > most_logged_bytes && log.calls.size() > 1; log.calls.pop_front()) {
      log.bytes -= log.calls.front().bytes;
    }
  }
}

void QuestionMerger::review() {
  for (auto& [member, log] : logs_) {
    for (const Answered& answered : log.calls | std::views::reverse) {
      if (!solve_.details.may_be_on_its_way(answered.at)) {
        break;
      }
      if (!answered.is_restored && solve_.details.needs_restoring(answered.result.from())) {
        restore(log, answered.result.from());
      }
    }
  }
}

void QuestionMerger::restore(Log& log, ReplicaId failed) {
  const auto stamp = share(solve_.stamp());
  std::map<std::uint64_t, std::shared_ptr<const Details::Answered>> chains;
  std::vector<std::shared_ptr<const Details::Answered>> in_danger;
  for (Answered& answered : log.calls) {
    const bool is_in_danger = answered.result.from() == failed && solve_.details.may_be_on_its_way(answered.at) &&
                              !std::exchange(answered.is_restored, true);
    for (int place = 0; const Item& item : answered.items) {
      peer::Question question;
      peer::Answer answer;
      if (!answer.ParseFromString(answered.result->common().merged_answers().each(place++)) ||
          !question.ParseFromString(question_of(item))) {
        continue;
      }
      const std::uint64_t chain = item.order->duty->common().region_questions().chain();
      auto& last = chains[chain];
      last = Details::follow_up(
          {stamp, share(std::move(question)), share(std::move(answer)), answered.result.from(), answered.at}, last);
      if (is_in_danger) {
        std::erase(in_danger, last->earlier);
        in_danger.push_back(last);
      }
    }
  }
  for (const auto& last : in_danger) {
    solve_.details.ask_sibling(solve_.scope, *last);
  }
}

}  // namespace tieline::round
