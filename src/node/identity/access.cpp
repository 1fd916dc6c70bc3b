#include "node/identity/access.hpp"

#include "node/settings/layout.hpp"

namespace tieline::node {
namespace {

constexpr Duration sharing_period = std::chrono::seconds(2);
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
  runtime_.after({}, [this] { keep_sharing(); });
}

void Access::receive(ReplicaId from, const std::string& bytes) {
  center::AccessMessage message;
  if (!message.ParseFromString(bytes)) {
    return;
  }
  if (message.is_answer()) {
    poll_.take_answer(from, std::move(message));
  } else if (message.has_tokens()) {
    if (center::AccessMessage answer; tokens_.merge(message.tokens())) {
      *answer.mutable_tokens() = tokens_.all();
      poll_.answer(from, message, std::move(answer));
    }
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

void Access::share_tokens(const center::NamedTokens& changes, std::function<void(bool)> done) {
  const bool is_saved = tokens_.merge(changes);
  const std::size_t needed = majority_ - (is_saved ? 1 : 0);
  center::AccessMessage question;
  *question.mutable_tokens() = tokens_.all();
  poll_.ask(std::move(question), needed, [this, needed, done = std::move(done)](const SiblingPoll::Answers& answers) {
    for (const auto& [sibling, answer] : answers) {
      tokens_.merge(answer.tokens());
    }
    has_heard_majority_ = has_heard_majority_ || answers.size() >= needed;
    done(answers.size() >= needed);
  });
}

void Access::keep_sharing() {
  const auto go_on = [this](bool /*is_shared*/) {
    runtime_.after(has_heard_majority_ ? sharing_period : first_sharing_period, [this] { keep_sharing(); });
  };
  has_heard_majority_&& tokens_.all().tokens().empty() ? go_on(true) : share_tokens({}, go_on);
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
