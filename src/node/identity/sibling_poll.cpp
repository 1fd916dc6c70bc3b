#include "node/identity/sibling_poll.hpp"

#include <algorithm>

namespace tieline::node {

void SiblingPoll::tell(const center::AccessMessage& message) const {
  for (const ReplicaId sibling : siblings_) {
    send_(sibling, message);
  }
}

void SiblingPoll::ask(center::AccessMessage question, std::size_t enough, std::function<void(const Answers&)> done) {
  constexpr Duration patience = std::chrono::seconds(2);
  const std::uint64_t id = runtime_.random() | 1;
  question.set_question(id);
  Open& open = open_[id] = {enough, std::move(done)};
  std::ranges::copy_if(siblings_, std::inserter(open.awaited, open.awaited.end()),
                       [&](ReplicaId each) { return send_(each, question); });
  runtime_.after(enough == 0 || open.awaited.empty() ? Duration() : patience, [this, id] { close(id); });
}

void SiblingPoll::answer(ReplicaId asker, const center::AccessMessage& question, center::AccessMessage answer) const {
  answer.set_question(question.question());
  answer.set_is_answer(true);
  send_(asker, answer);
}

void SiblingPoll::take_answer(ReplicaId from, center::AccessMessage answer) {
  if (const auto open = open_.find(answer.question()); open != open_.end()) {
    open->second.awaited.erase(from);
    if (answer.has_tokens()) {
      open->second.answers[from] = std::move(answer);
    }
    if (open->second.answers.size() >= open->second.enough || open->second.awaited.empty()) {
      close(open->first);
    }
  }
}

void SiblingPoll::close(std::uint64_t question) {
  if (const auto open = open_.extract(question)) {
    open.mapped().done(open.mapped().answers);
  }
}

}  // namespace tieline::node
