#pragma once

#include <filesystem>
#include <functional>
#include <set>

#include "base/ports.hpp"
#include "node/settings/config.hpp"

namespace tieline::node {

/// Whether the other centers still take this one for a member. One that they let go while it was away gets no
/// connection, and so no ledger entry. It learns of that only from their refusals.
class Admission {
 public:
  /// `config` must outlive it.
  Admission(const NodeConfig& config, std::function<bool(ReplicaId)> connected);

  /// An attempt to reach a replica has ended without a connection.
  void tried(ReplicaId peer) { untried_.erase(peer); }
  /// A member has said that this center has left. That outlasts a restart.
  void dismissed_by(ReplicaId peer);
  void connected(ReplicaId peer);

  /// A quorum that takes this replica's connections outweighs whoever says otherwise, such as one on a stray disk.
  [[nodiscard]] bool has_quorum() const;
  /// Other centers have only just taken new connections. In a crowd a quorum takes a while, and knocking at all the
  /// rest meanwhile would double the handshakes.
  [[nodiscard]] bool is_being_let_in() const;
  /// See ledger::crowd_of.
  [[nodiscard]] int crowd() const { return crowd_; }
  [[nodiscard]] Welcome welcome() const;

 private:
  const NodeConfig& config_;
  std::function<bool(ReplicaId)> connected_;
  std::filesystem::path mark_;
  std::set<ReplicaId> untried_;
  Instant began_at_ = std::chrono::steady_clock::now();
  int crowd_;
  Instant let_in_at_ = Instant::min();
  bool dismissed_;
};

}  // namespace tieline::node
