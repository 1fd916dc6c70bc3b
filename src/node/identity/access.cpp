#include "node/identity/access.hpp"

#include <algorithm>

#include "node/identity/impatience.hpp"
#include "node/settings/layout.hpp"

namespace tieline::node {
namespace {

constexpr Duration sharing_period = std::chrono::seconds(2);
constexpr Duration store_awaited_for = std::chrono::seconds(2);
constexpr Duration first_sharing_period = std::chrono::milliseconds(200);
constexpr Duration news_are_fresh_for = std::chrono::seconds(1);
constexpr Duration pause_between_questions = std::chrono::milliseconds(5);

std::vector<ReplicaId> siblings_of(const NodeConfig& config) {
  std::vector<ReplicaId> siblings = config.federation.membership.replicas_of(config.self.center);
  std::erase(siblings, config.self);
  return siblings;
}

}  // namespace

Access::Access(const NodeConfig& config, Runtime& runtime, store::ReplicatedStore& store, SiblingPoll::Send send)
    : self_(config.self),
      majority_(config.center().majority()),
      runtime_(runtime),
      store_(store),
      poll_(siblings_of(config), runtime, std::move(send)),
      tokens_(named_tokens_file(config.keys_dir, config.self.index)) {
  has_heard_all_ = poll_.siblings().empty();
  runtime_.after({}, [this] { keep_sharing(); });
  store_.watch_notes(std::string(store::urgent_notes), [this](const store::KeyedNote& note) {
    if (center::NamedTokens withdrawn; withdrawn.ParseFromString(note.second.value())) {
      tokens_.merge(withdrawn);
    }
  });
}

void Access::receive(ReplicaId from, const std::string& bytes) {
  center::AccessMessage message;
  if (!message.ParseFromString(bytes)) {
    return;
  }
  const bool has_saved_tokens = message.has_tokens() && tokens_.merge(message.tokens());
  if (message.has_tokens() && heard_.insert(from).second) {
    has_heard_all_ = has_heard_all_ || heard_.size() == poll_.siblings().size();
  }
  review();
  if (message.is_answer()) {
    poll_.take_answer(from, std::move(message));
  } else if (!message.list_digest().empty() && !has_caught_up_) {
    poll_.answer(from, message, {});                                // Its list may have gone with its disk.
  } else if (has_saved_tokens || !message.list_digest().empty()) {  // A comparison gives it nothing to save.
    center::AccessMessage answer;
    answer.set_list_digest(tokens_.digest().bytes());
    *answer.mutable_tokens() = message.list_digest() == answer.list_digest() ? center::NamedTokens() : tokens_.all();
    poll_.answer(from, message, std::move(answer));
  }
}

void Access::share_tokens(const center::NamedTokens& changes, Shared done, bool all) {
  const bool is_saved = tokens_.merge(changes);
  const std::size_t needed = majority_ - (is_saved ? 1 : 0);
  center::AccessMessage question;
  *question.mutable_tokens() = tokens_.all();
  poll_.ask(std::move(question), all ? SIZE_MAX : needed,
            [=, this, done = std::move(done)](const SiblingPoll::Answers& answers) {
              std::vector<ReplicaId> untold(is_saved ? 0 : 1, self_);
              std::ranges::copy_if(poll_.siblings(), std::back_inserter(untold),
                                   [&](ReplicaId each) { return !answers.contains(each); });
              has_heard_majority_ = has_heard_majority_ || answers.size() >= needed;
              review();
              done(answers.size() >= needed, untold);
            });
}

void Access::keep_sharing() {
  const auto go_on = [this](const auto&... /*result*/) {
    runtime_.after(has_caught_up_ ? sharing_period : first_sharing_period, [this] { keep_sharing(); });
  };
  review();
  const bool has_no_news = has_heard_majority_ && has_heard_all_ && tokens_.all().tokens().empty();
  if (has_no_news || !has_heard_majority_) {
    has_no_news ? go_on() : share_tokens({}, go_on);
    return;
  }
  compare_lists(SIZE_MAX, [this, go_on](const SiblingPoll::Answers& answers) {
    const bool agree = std::ranges::all_of(
        answers, [this](const auto& each) { return each.second.list_digest() == tokens_.digest().bytes(); });
    agree ? go_on() : share_tokens({}, go_on);
  });
}

void Access::compare_lists(std::size_t enough, std::function<void(const SiblingPoll::Answers&)> done) {
  center::AccessMessage question;
  question.mutable_tokens();
  question.set_list_digest(tokens_.digest().bytes());
  poll_.ask(std::move(question), enough, std::move(done));
}

void Access::look_for_news(std::function<void(bool)> done) {
  awaiting_news_.push_back(std::move(done));
  if (!is_asking_) {
    ask_for_news();
  }
}

void Access::ask_for_news() {
  is_asking_ = !awaiting_news_.empty();
  if (!is_asking_) {
    return;
  }
  compare_lists(majority_ - 1, [this, asked_at = runtime_.now(),
                                waiting = std::exchange(awaiting_news_, {})](const SiblingPoll::Answers& answers) {
    const bool by_majority = answers.size() + 1 >= majority_;
    has_heard_majority_ = has_heard_majority_ || by_majority;
    review();
    if (by_majority) {
      fresh_until_ = asked_at + news_are_fresh_for;
    }
    for (const auto& done : waiting) {
      done(by_majority && has_caught_up_);
    }
    runtime_.after(pause_between_questions, [this] { ask_for_news(); });
  });
}

void Access::review() {
  has_caught_up_ = has_heard_majority_ && store_.ready();
}

void Access::withdraw(const center::NamedTokens& withdrawn, Shared done) {
  share_tokens(
      withdrawn,
      [this, withdrawn, done = std::move(done)](bool by_majority, const std::vector<ReplicaId>& untold) {
        center::Note note;
        note.set_version(1);
        note.set_value(withdrawn.SerializeAsString());
        const auto answer = [=](store::Saved saved) {
          done(by_majority && (untold.empty() || saved == store::Saved::yes), untold);
        };
        store_.write_note(std::string(store::urgent_notes) + Digest::of(note.value()).hex(), note,
                          within(store_awaited_for, runtime_, answer));
      },
      true);
}

std::vector<std::string> Access::warnings() const {
  std::vector<std::string> found;
  if (!tokens_.failure().empty()) {
    found.push_back("this replica's named tokens are not on its disk: " + tokens_.failure());
  }
  return found;
}

}  // namespace tieline::node
