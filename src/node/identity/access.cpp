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
/// Later callers do not wait out a question that silent siblings leave open.
constexpr Duration longest_turn = std::chrono::milliseconds(50);
/// Of the note that a token exists, and of the one that no replica has it any more, as after a restore.
constexpr std::uint64_t exists_version = 1;
constexpr std::uint64_t gone_version = 2;

std::string added_notes() {
  return std::string(store::urgent_notes) + "added/";
}

/// No token can be made from it, so a backup brings none back.
std::string mark_of(std::string_view digest) {
  return Digest::of(digest).hex();
}

std::string note_key(const center::NamedToken& token) {
  return added_notes() + mark_of(token.digest()) + "=" + token.name() + "/";
}

std::vector<ReplicaId> siblings_of(const NodeConfig& config) {
  std::vector<ReplicaId> siblings = config.federation.membership.replicas_of(config.self.center);
  std::erase(siblings, config.self);
  return siblings;
}

}  // namespace

Access::Access(const NodeConfig& config, Runtime& runtime, store::ReplicatedStore& store, SiblingPoll::Send send,
               std::function<Duration()> lease_end)
    : self_(config.self),
      majority_(config.center().majority()),
      runtime_(runtime),
      store_(store),
      poll_(siblings_of(config), runtime, std::move(send)),
      lease_end_(std::move(lease_end)),
      tokens_(named_tokens_file(config.keys_dir, config.self.index)) {
  has_heard_all_ = poll_.siblings().empty();
  runtime_.after({}, [this] { keep_sharing(); });
  store_.watch_notes(std::string(store::urgent_notes), [this](const store::KeyedNote& note) {
    if (center::NamedTokens withdrawn; withdrawn.ParseFromString(note.second.value())) {
      tokens_.merge(withdrawn);
    }
  });
}

void Access::receive(ReplicaId from, const std::string& bytes, bool counts) {
  center::AccessMessage message;
  if (!message.ParseFromString(bytes)) {
    return;
  }
  if (!counts) {
    take_withdrawals(from, std::move(message));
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

void Access::take_withdrawals(ReplicaId from, center::AccessMessage message) {
  center::NamedTokens withdrawn;
  std::ranges::copy_if(message.tokens().tokens(),
                       google::protobuf::RepeatedFieldBackInserter(withdrawn.mutable_tokens()),
                       [](const center::NamedToken& token) { return token.withdrawn_at_us() != 0; });
  tokens_.merge(withdrawn);
  message.clear_tokens();  // Either way it is an abstention.
  if (message.is_answer()) {
    poll_.take_answer(from, std::move(message));
  } else {
    poll_.answer(from, message, {});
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
  // Only all siblings together can say that a token is gone, so that must not wait for a caller.
  if (has_caught_up_ && !missing("").empty()) {
    look_for_missing("", [](bool) {});
  }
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
  const auto end_turn = within(longest_turn, runtime_, [this](store::Saved) {
    runtime_.after(pause_between_questions, [this] { ask_for_news(); });
  });
  compare_lists(majority_ - 1, [this, end_turn, asked_at = runtime_.since_boot(),
                                waiting = std::exchange(awaiting_news_, {})](const SiblingPoll::Answers& answers) {
    const bool by_majority = answers.size() + 1 >= majority_;
    has_heard_majority_ = has_heard_majority_ || by_majority;
    review();
    if (by_majority) {
      fresh_until_ = std::max(fresh_until_.load(), std::min(asked_at + news_are_fresh_for, lease_end_()));
    }
    for (const auto& done : waiting) {
      done(by_majority && has_caught_up_);
    }
    end_turn(store::Saved::yes);
  });
}

void Access::look_for_token(const std::string& token, std::function<void(bool)> done) {
  look_for_news([this, token, done = std::move(done)](bool has_all) {
    has_all && !tokens_.find(token) ? look_for_missing(mark_of(Digest::of(token).bytes()), done) : done(has_all);
  });
}

void Access::look_for_name(const std::string& name, std::function<void(bool)> done) {
  look_for_news([this, part = name.empty() ? "" : "=" + name + "/", done = std::move(done)](bool has_all) {
    has_all ? look_for_missing(part, done) : done(false);
  });
}

std::set<std::string> Access::missing(const std::string& part) const {
  std::set<std::string> keys;
  for (const auto& [key, note] : store_.notes(added_notes(), added_notes() + '\xff', SIZE_MAX)) {
    if (note.version() == exists_version && key.find(part) != std::string::npos) {
      keys.insert(key);
    }
  }
  if (!keys.empty()) {
    for (const center::NamedTokens all = tokens_.all(); const center::NamedToken& token : all.tokens()) {
      keys.erase(note_key(token));
    }
  }
  return keys;
}

void Access::look_for_missing(const std::string& part, const std::function<void(bool)>& done) {
  if (poll_.siblings().empty()) {
    done(true);
    return;
  }
  store_.sync_with_siblings(within(store_awaited_for, runtime_, [this, part, done](store::Saved synced) {
    const bool has_notes = synced != store::Saved::unavailable;
    const std::set<std::string> sought = missing(part);
    if (has_notes && sought.empty()) {
      done(true);
      return;
    }
    compare_lists(SIZE_MAX, [this, part, done, has_notes, sought](const SiblingPoll::Answers& answers) {
      const bool by_all = answers.size() == poll_.siblings().size();
      const std::set<std::string> left = missing(part);
      center::Note gone;
      gone.set_version(gone_version);
      for (const std::string& key : left) {
        if (by_all && sought.contains(key)) {
          store_.keep_note(key, gone);
        }
      }
      done(by_all || (has_notes && left.empty()));
    });
  }));
}

void Access::add(const center::NamedToken& token, Shared done) {
  center::NamedTokens added;
  *added.add_tokens() = token;
  const auto note_it = [this, key = note_key(token), done = std::move(done)](bool by_majority,
                                                                             const std::vector<ReplicaId>& untold) {
    if (untold.empty() && !missing("").empty()) {  // It may replace one that a restore has ended.
      look_for_missing("", [=](bool) { done(by_majority, untold); });
      return;
    }
    if (!by_majority || untold.empty()) {
      done(by_majority, untold);
      return;
    }
    center::Note note;
    note.set_version(exists_version);
    const auto answer = [=](store::Saved saved) { done(saved == store::Saved::yes, untold); };
    store_.write_note(key, note, within(store_awaited_for, runtime_, answer));
  };
  share_tokens(added, note_it, true);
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
