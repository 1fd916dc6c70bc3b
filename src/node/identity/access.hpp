#pragma once

#include <atomic>
#include <functional>
#include <string>
#include <vector>

#include "node/identity/audit_log.hpp"
#include "node/identity/named_tokens.hpp"
#include "node/identity/sibling_poll.hpp"
#include "node/settings/config.hpp"

namespace tieline::node {

/// Who may call this center, and who did: its named tokens and audit log, which its replicas share. It belongs to the
/// protocol thread.
///
/// A change of the tokens is confirmed by a majority, and a replica that starts hears a majority before it takes any
/// named token. The two meet, so a replica that was down takes none that was withdrawn meanwhile.
class Access {
 public:
  struct Found {
    std::vector<std::string> entries;
    std::vector<ReplicaId> unheard;
  };

  /// `post` runs a task on the protocol thread.
  Access(const NodeConfig& config, Runtime& runtime, std::function<void(Task)> post, SiblingPoll::Send send);

  void receive(ReplicaId from, const std::string& bytes);

  /// Any thread may call these two.
  [[nodiscard]] const NamedTokens& tokens() const { return tokens_; }
  [[nodiscard]] bool has_heard_majority() const { return has_heard_majority_; }

  /// Merges `changes`, and exchanges lists with the siblings. Gives whether a majority has saved this replica's.
  void share_tokens(const center::NamedTokens& changes, std::function<void(bool)> done);

  void record(const std::string& entry);
  /// In the logs of all replicas in reach, since each lacks what was done while it was away.
  void find(const center::AuditQuery& query, std::function<void(Found)> done);

  [[nodiscard]] std::vector<std::string> warnings() const;

 private:
  using Entries = std::optional<std::vector<std::string>>;

  /// For a sibling that was cut off, or has lost its list.
  void keep_sharing();
  void find_here(const center::AuditQuery& query, std::function<void(const Entries&)> done);

  ReplicaId self_;
  std::size_t majority_;
  Runtime& runtime_;
  std::function<void(Task)> post_;
  SiblingPoll poll_;
  NamedTokens tokens_;
  std::atomic<bool> has_heard_majority_ = false;
  AuditLog log_;
};

}  // namespace tieline::node
