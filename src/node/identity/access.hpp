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
/// A withdrawal is kept twice. The lists beside the keys outlast a restore of every data folder, and need no healthy
/// replica. A note in the store reaches a replica that was away, whatever disks have gone back since. So a replica that
/// starts takes no named token until it has heard all its siblings, or has heard a majority and its store has caught
/// up. Admin tokens can afford to wait for all, so they end even if the store could not confirm the withdrawal.
/// In any case it waits for the ledger, which alone says whether those are all its siblings. A replica with a new or
/// restored data folder has only the tokens in force that its siblings give it.
class Access {
 public:
  /// `lease_end` is the ledger's.
  Access(const NodeConfig& config, Runtime& runtime, store::ReplicatedStore& store, SiblingPoll::Send send,
         std::function<Duration()> lease_end);

  /// Unless the sender `counts`, as the ledger says, only its withdrawals are taken.
  void receive(ReplicaId from, const std::string& bytes, bool counts);

  /// Any thread may call these three.
  [[nodiscard]] const NamedTokens& tokens() const { return tokens_; }
  [[nodiscard]] bool knows_withdrawals(Role role) const {
    return has_caught_up_ && (has_heard_all_ || role != Role::admin);
  }
  /// Whether a majority has lately shown its lists. A replica that is cut off must take no token that they have ended.
  [[nodiscard]] bool has_fresh_news() const { return runtime_.since_boot() < fresh_until_.load(); }

  /// Until then, a majority's lists may lack a confirmed token.
  [[nodiscard]] bool has_caught_up() const { return has_caught_up_; }
  /// By the notes that this replica has, its list lacks no token that was confirmed.
  [[nodiscard]] bool has_every_token() const { return has_caught_up_ && missing("").empty(); }
  /// What one run hands on to the next in the same process, which has forgotten nothing.
  [[nodiscard]] bool has_heard_all() const { return has_heard_all_ && tokens_.failure().empty(); }
  void carry_on_having_heard_all() { has_heard_all_ = true; }

  /// Asks for tokens that this replica has missed, and says whether it then has all that were confirmed before. Any
  /// number of callers share a question.
  void look_for_news(std::function<void(bool)> done);
  /// The same before a token is called unknown. A majority may have lost it with a disk while its last holder is away.
  void look_for_token(const std::string& token, std::function<void(bool)> done);
  /// Likewise for the tokens of one name, or for all if that is empty.
  void look_for_name(const std::string& name, std::function<void(bool)> done);

  /// The second argument has the replicas that are not known to have saved it.
  using Shared = std::function<void(bool by_majority, const std::vector<ReplicaId>&)>;
  /// Merges `changes`, and exchanges lists with the siblings. It waits for a majority, or for `all`.
  void share_tokens(const center::NamedTokens& changes, Shared done, bool all = false);
  /// The same for a new token. If a replica has missed it, a note in the store says that it exists.
  void add(const center::NamedToken& token, Shared done);
  /// The same for withdrawals. The first argument says whether every replica that starts from now on will know of them.
  void withdraw(const center::NamedTokens& withdrawn, Shared done);

  [[nodiscard]] AuditLog& log() { return log_; }
  [[nodiscard]] std::vector<std::string> warnings() const;

 private:
  void take_withdrawals(ReplicaId from, center::AccessMessage message);
  /// For a sibling that was cut off, or has lost its list.
  void keep_sharing();
  void ask_for_news();
  void review();
  /// The keys of the notes that contain `part`, and whose tokens this replica lacks.
  [[nodiscard]] std::set<std::string> missing(const std::string& part) const;
  void look_for_missing(const std::string& part, const std::function<void(bool)>& done);
  /// Sends only the digest of this replica's list. A sibling answers with its own if that differs.
  void compare_lists(std::size_t enough, std::function<void(const SiblingPoll::Answers&)> done);

  ReplicaId self_;
  std::size_t majority_;
  Runtime& runtime_;
  store::ReplicatedStore& store_;
  SiblingPoll poll_;
  std::function<Duration()> lease_end_;
  NamedTokens tokens_;
  bool has_heard_majority_ = false;
  std::set<ReplicaId> heard_;
  std::vector<std::function<void(bool)>> awaiting_news_;
  bool is_asking_ = false;
  std::atomic<bool> has_heard_all_ = false;
  std::atomic<bool> has_caught_up_ = false;
  std::atomic<Duration> fresh_until_ = Duration::min();  ///< By Runtime::since_boot.
  AuditLog log_{runtime_, store_};
};

}  // namespace tieline::node
