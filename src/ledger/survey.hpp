#pragma once

#include <map>
#include <optional>
#include <vector>

#include "ledger/context.hpp"
#include "ledger/quorum.hpp"

namespace tieline::ledger {

/// Who is running, under which boot ID. It polls only while this replica is joining or needs a cold ballot.
///
/// One proposer seats all who answer it. So when a crowd starts, most ask only a few, and leave the rest to that one.
/// Those few hear from every newcomer, and tell all but the first to wait.
class Survey {
 public:
  /// Calls `changed` when the answers below may have changed.
  Survey(Context& context, Duration grace, Task changed);

  void set_polling(bool polling);
  /// Takes note of any message, and answers a hello.
  void hear(ReplicaId from, const peer::LedgerMessage& message);

  [[nodiscard]] bool is_asking_all() const { return asking_all_; }
  /// How many that wait for a seat are.
  [[nodiscard]] int rivals() const;
  [[nodiscard]] bool is_heard_since(ReplicaId replica, Instant when) const {
    return last_boot(replica) != BootId{} && peers_.at(replica).heard_at >= when;
  }
  [[nodiscard]] bool finds_running_quorum() const;
  [[nodiscard]] bool finds_cold_quorum() const;
  [[nodiscard]] bool is_silent(ReplicaId replica) const;
  /// Those that have not answered lately.
  [[nodiscard]] std::vector<ReplicaId> absent() const;
  /// The boot of every replica that has answered.
  [[nodiscard]] std::map<ReplicaId, BootId> answering_boots() const;
  /// The one that sent the replica's last message.
  [[nodiscard]] BootId last_boot(ReplicaId replica) const { return peers_.at(replica).boot; }
  [[nodiscard]] bool awaits_seat(ReplicaId replica) const;
  /// The boots that wait for a seat, in order of replica.
  [[nodiscard]] peer::Joined newcomers() const;

 private:
  struct Peer {
    BootId boot{};
    Slot position = 0;
    Instant first_heard_at;  ///< This boot.
    Instant heard_at;
    Protocol offered = 0;
    Instant asked_all_at = Instant::min();
    std::optional<Instant> answered_at;  ///< By this boot, in this poll.
    bool overridden = false;
    bool restored = false;
    bool never_seated = false;  ///< So it may have copied all that it has from a backup.
    Slot answered_position = 0;
    bool inherits_seat = false;
    bool says_wait = false;
    bool asked = false;
    /// Summed over the polling intervals, not read from the clock: a pause here must not make the others seem silent.
    Duration unanswered{};
  };

  [[nodiscard]] bool present(const Peer& peer) const;
  [[nodiscard]] bool is_rival(ReplicaId replica) const;
  [[nodiscard]] bool holds_seat(ReplicaId replica) const;
  /// One of the few in a crowd that every newcomer asks.
  [[nodiscard]] bool is_usher(ReplicaId replica) const;
  [[nodiscard]] bool must_wait(ReplicaId newcomer) const;
  [[nodiscard]] bool should_ask_all() const;
  /// With all its replicas, or with a majority after `recover`, since any may have the newest backup. This replica
  /// has copied the ledger of its backups.
  [[nodiscard]] bool is_back(const Center& center) const;
  void begin_polls();
  void poll(Duration interval);
  [[nodiscard]] peer::LedgerMessage hello(bool asks, bool answers) const;

  Context& context_;
  Duration grace_;
  Task changed_;
  std::map<ReplicaId, Peer> peers_;
  bool polling_ = false;
  bool asking_all_ = false;
  Instant polling_since_;
  std::ptrdiff_t most_connected_ = 0;
  Instant progressed_at_;  ///< When that last rose, or polling began.
  std::uint64_t polls_begun_ = 0;
};

}  // namespace tieline::ledger
