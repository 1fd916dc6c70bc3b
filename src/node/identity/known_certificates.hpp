#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "node/identity/certificates.hpp"

namespace tieline::node {

/// The most recent certificate that this replica has seen of each replica. Every older one is retired.
///
/// A certificate carries its own proof, so it counts whoever brings it. The list is saved beside the replica's key,
/// where it outlasts the data folder. It belongs to the protocol thread.
class KnownCertificates {
 public:
  struct Standing {
    ReplicaId replica;
    bool retired = false;
  };

  /// `config` must outlive it.
  explicit KnownCertificates(const NodeConfig& config);

  /// Nothing unless the authority of the named replica's own center signed it, and its time has begun.
  std::optional<Standing> note(const std::string& certificate_pem);
  /// For one that is said to be that replica's. To check it takes a third of a millisecond, which can wait until
  /// another certificate of that replica turns up, since only then can it retire any.
  void note_unchecked(ReplicaId replica, const std::string& certificate_pem);
  /// Also takes the members' authorities in a charter that this center has approved. If it is away when that is
  /// adopted, all who could tell it so may have certificates from those by its return.
  void trust(const FederationConfig& approved) { approved_.push_back(approved); }
  /// `changed` is told whose certificate is new.
  void subscribe(std::function<void(ReplicaId)> changed) { subscribers_.push_back(std::move(changed)); }
  /// Notes the siblings' certificates in the keys folder, for those that are absent, once a majority of the
  /// center has taken up its own. So a renewal also retires the key of a replica that never starts again. Gives whether
  /// a sibling that is not absent has yet to take up its own.
  bool retire_absent(const std::function<bool(ReplicaId)>& is_absent);
  /// Notes a peer's word on this center's certificates.
  void hear(ReplicaId peer, const std::vector<std::string>& certificates);
  /// A sibling's key may have been retired while this replica was down, and its holder would not say so. It counts
  /// only once another replica has been heard. A start needs such a one anyway, to show that nothing is lost.
  [[nodiscard]] bool is_vouched_for(ReplicaId peer) const;
  /// The siblings that have been heard just now, and are not vouched for.
  [[nodiscard]] std::vector<ReplicaId> kept_waiting() const;
  /// For a run that follows another in the same process, or whose operator has overridden the wait.
  void vouch_for_all() { all_vouched_for_ = true; }
  /// A short-lived certificate that has not been extended counts as retired, which ends its open connections.
  void review_lifetimes();
  /// A retirement is saved at once. This saves the certificates that were merely seen for the first time.
  void save();

  [[nodiscard]] std::vector<std::string> of(const std::function<bool(ReplicaId)>& wanted) const;
  [[nodiscard]] std::optional<std::string> of(ReplicaId replica) const;
  /// This replica's, as last extended.
  [[nodiscard]] std::string own() const;
  /// Throws InputError if one of this center's replicas that stay would be refused under `next`.
  void require_valid_under(const FederationConfig& next) const;
  [[nodiscard]] std::vector<std::string> warnings() const;

 private:
  struct Known {
    std::string pem;
    Recency recency;
    std::optional<WallTime> lapses_at;  ///< If it is short-lived.
    bool has_lapsed = false;
  };

  const NodeConfig& config_;
  std::vector<FederationConfig> approved_;
  std::map<ReplicaId, Known> newest_;
  std::map<ReplicaId, std::string> unchecked_;  ///< Only of replicas that `newest_` lacks.
  std::vector<std::function<void(ReplicaId)>> subscribers_;
  std::map<ReplicaId, std::chrono::steady_clock::time_point> last_heard_;
  bool all_vouched_for_ = false;
  bool loading_ = true;
  bool unsaved_ = false;
  std::string save_failure_;
};

}  // namespace tieline::node
