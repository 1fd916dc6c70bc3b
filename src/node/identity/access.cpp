#include "node/identity/access.hpp"

#include <algorithm>

#include "node/settings/layout.hpp"

namespace tieline::node {
namespace {

constexpr Duration sharing_period = std::chrono::seconds(2);
constexpr Duration copying_period = std::chrono::hours(1);
constexpr Duration first_sharing_period = std::chrono::milliseconds(200);

std::vector<ReplicaId> siblings_of(const NodeConfig& config) {
  std::vector<ReplicaId> siblings = config.federation.membership.replicas_of(config.self.center);
  std::erase(siblings, config.self);
  return siblings;
}

}  // namespace

Access::Access(const NodeConfig& config, Runtime& runtime, std::function<void(Task)> post, SiblingPoll::Send send)
    : self_(config.self),
      majority_(config.center().majority()),
      runtime_(runtime),
      post_(std::move(post)),
      poll_(siblings_of(config), runtime, std::move(send)),
      tokens_(named_tokens_file(config.keys_dir, config.self.index)),
      log_(audit_folder(config.settings_file)) {
  has_heard_all_ = poll_.siblings().empty();
  runtime_.after({}, [this] { keep_sharing(); });
  runtime_.after({}, [this] { keep_copying(); });
}

void Access::receive(ReplicaId from, const std::string& bytes) {
  center::AccessMessage message;
  if (!message.ParseFromString(bytes)) {
    return;
  }
  const bool has_saved_tokens = message.has_tokens() && tokens_.merge(message.tokens());
  if (message.has_tokens() && heard_.insert(from).second) {
    has_heard_all_ = heard_.size() == poll_.siblings().size();
  }
  if (message.is_answer()) {
    poll_.take_answer(from, std::move(message));
  } else if (has_saved_tokens) {
    center::AccessMessage answer;
    *answer.mutable_tokens() = tokens_.all();
    poll_.answer(from, message, std::move(answer));
  } else if (message.wants_days()) {
    log_.list_days([this, post = post_, from, message](const std::map<std::string, std::uint64_t>& days) {
      center::AccessMessage answer;
      answer.mutable_bytes_by_day()->insert(days.begin(), days.end());
      post([this, from, message, answer] { poll_.answer(from, message, answer); });
    });
  } else if (message.has_query()) {
    find_here(message.query(), [this, from, message](const Entries& entries) {
      if (center::AccessMessage answer; entries) {
        answer.mutable_entries()->Add(entries->begin(), entries->end());
        poll_.answer(from, message, std::move(answer));
      }
    });
  } else {
    for (const std::string& entry : message.entries()) {
      log_.append(entry);
    }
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
              done(answers.size() >= needed, untold);
            });
}

void Access::keep_sharing() {
  const auto go_on = [this](const auto&... /*result*/) {
    runtime_.after(has_heard_majority_ ? sharing_period : first_sharing_period, [this] { keep_sharing(); });
  };
  const bool has_no_news = has_heard_majority_ && has_heard_all_ && tokens_.all().tokens().empty();
  has_no_news ? go_on() : share_tokens({}, go_on);
}

void Access::keep_copying() {
  const auto is_due = [this](ReplicaId sibling) { return next_copy_[sibling] <= runtime_.now(); };
  if (std::ranges::none_of(poll_.siblings(), is_due)) {
    copy_days({}, {});
    return;
  }
  center::AccessMessage question;
  question.set_wants_days(true);
  poll_.ask(std::move(question), SIZE_MAX, [this, is_due](const SiblingPoll::Answers& answers) {
    SiblingPoll::Answers due = answers;
    std::erase_if(due, [&](const auto& answer) { return !is_due(answer.first); });
    log_.list_days([this, post = post_, due](std::map<std::string, std::uint64_t> own) {
      std::set<std::string> days;
      std::vector<ReplicaId> sources;
      for (const auto& [sibling, answer] : due) {
        sources.push_back(sibling);
        for (const auto& [day, bytes] : answer.bytes_by_day()) {
          if (own[day] != bytes) {
            days.insert(day);
          }
        }
      }
      post([this, days, sources] { copy_days(days, sources); });
    });
  });
}

void Access::copy_days(std::set<std::string> days, const std::vector<ReplicaId>& sources) {
  if (days.empty() || sources.empty()) {
    for (const ReplicaId sibling : sources) {
      next_copy_[sibling] = runtime_.now() + copying_period;
    }
    runtime_.after(has_heard_majority_ ? sharing_period : first_sharing_period, [this] { keep_copying(); });
    return;
  }
  const std::string day = days.extract(days.begin()).value();
  center::AccessMessage question;
  *question.mutable_query() = whole_day(day);
  poll_.ask(std::move(question), SIZE_MAX,
            [this, day, days = std::move(days), sources](const SiblingPoll::Answers& answers) {
              for (const auto& [sibling, answer] : answers) {
                log_.complete(day, {answer.entries().begin(), answer.entries().end()});
              }
              std::vector<ReplicaId> left = sources;
              std::erase_if(left, [&](ReplicaId sibling) { return !answers.contains(sibling); });
              copy_days(days, left);
            });
}

void Access::record(const std::string& entry) {
  center::AccessMessage message;
  message.add_entries(entry);
  poll_.tell(message);
  log_.append(entry);
}

void Access::find_here(const center::AuditQuery& query, std::function<void(const Entries&)> done) {
  log_.find(query, [post = post_, done = std::move(done)](Entries entries) {
    post([done, entries = std::move(entries)] { done(entries); });
  });
}

void Access::find(const center::AuditQuery& query, std::function<void(Found)> done) {
  center::AccessMessage question;
  *question.mutable_query() = query;
  poll_.ask(std::move(question), SIZE_MAX, [this, query, done = std::move(done)](const SiblingPoll::Answers& answers) {
    find_here(query, [=, this](const Entries& own) {
      Found found = own ? Found{.entries = *own} : Found{.unheard = {self_}};
      for (const ReplicaId sibling : poll_.siblings()) {
        if (const auto answer = answers.find(sibling); answer != answers.end()) {
          std::ranges::copy(answer->second.entries(), std::back_inserter(found.entries));
        } else {
          found.unheard.push_back(sibling);
        }
      }
      keep_newest(found.entries, query.limit());
      done(std::move(found));
    });
  });
}

std::vector<std::string> Access::warnings() const {
  std::vector<std::string> found;
  if (!tokens_.failure().empty()) {
    found.push_back("this replica's named tokens are not on its disk: " + tokens_.failure());
  }
  if (const std::string failure = log_.failure(); !failure.empty()) {
    found.push_back("this replica cannot write its audit log: " + failure);
  }
  return found;
}

}  // namespace tieline::node
