#pragma once

#include <atomic>
#include <functional>
#include <set>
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
/// A withdrawal is confirmed once every replica has saved it, and a replica that starts hears a majority before it
/// takes any named token. Only a minority may have old disks, so one of those tells it. To wait for all would let one
/// dead machine stop the submissions after a power cut. Admin tokens can afford that, so they end even if the
/// withdrawal could not be confirmed.
class Access {
 public:
  struct Found {
    std::vector<std::string> entries;
    std::vector<ReplicaId> unheard;
  };

  /// `post` runs a task on the protocol thread.
  Access(const NodeConfig& config, Runtime& runtime, std::function<void(Task)> post, SiblingPoll::Send send);

  void receive(ReplicaId from, const std::string& bytes);

  /// Any thread may call these three.
  [[nodiscard]] const NamedTokens& tokens() const { return tokens_; }
  [[nodiscard]] bool has_heard_majority() const { return has_heard_majority_; }
  [[nodiscard]] bool has_heard_all() const { return has_heard_all_; }

  /// The second argument has the replicas that are not known to have saved it.
  using Shared = std::function<void(bool by_majority, const std::vector<ReplicaId>&)>;
  /// Merges `changes`, and exchanges lists with the siblings. It waits for a majority, or for `all`.
  void share_tokens(const center::NamedTokens& changes, Shared done, bool all = false);

  void record(const std::string& entry);
  /// In the logs of all replicas in reach, since each lacks what was done while it was away.
  void find(const center::AuditQuery& query, std::function<void(Found)> done);

  [[nodiscard]] std::vector<std::string> warnings() const;

 private:
  using Entries = std::optional<std::vector<std::string>>;

  /// For a sibling that was cut off, or has lost its list.
  void keep_sharing();
  /// Completes this replica's log from each sibling's, after a start and then now and again.
  void keep_copying();
  void copy_days(std::set<std::string> days, const std::vector<ReplicaId>& sources);
  void find_here(const center::AuditQuery& query, std::function<void(const Entries&)> done);

  ReplicaId self_;
  std::size_t majority_;
  Runtime& runtime_;
  std::function<void(Task)> post_;
  SiblingPoll poll_;
  NamedTokens tokens_;
  std::atomic<bool> has_heard_majority_ = false;
  std::set<ReplicaId> heard_;
  std::atomic<bool> has_heard_all_ = false;
  std::map<ReplicaId, Instant> next_copy_;
  AuditLog log_;
};

}  // namespace tieline::node
