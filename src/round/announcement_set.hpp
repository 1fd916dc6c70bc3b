#pragma once

#include <optional>
#include <vector>

#include "messaging/center_broadcast.hpp"
#include "round/pin.hpp"

namespace tieline::round {

/// Who has announced one snapshot. A center speaks only for itself.
class AnnouncementSet {
 public:
  /// An announcement counts only under `agreed_settings`, which must outlive the set.
  AnnouncementSet(messaging::Messenger& messenger, const std::string& agreed_settings, SnapshotId snapshot);

  [[nodiscard]] const Announcements& announcements() const { return announcements_; }
  [[nodiscard]] std::vector<CenterId> unannounced() const;
  /// Known once every center has announced.
  [[nodiscard]] const std::optional<peer::Stamp>& pin() const { return pin_; }

  void announce(peer::Announcement own);
  void receive(CenterId center, const peer::Announcement& announcement);
  /// Forgets all, and asks again at the next tick.
  void reset();
  void ask_at_next_tick();
  void repeat_to(ReplicaId replica);
  /// Asks for what is missing if it may, and in any case and sooner if others are known to have it.
  void tick(bool urgent, bool may_ask);

 private:
  [[nodiscard]] peer::RoundMessage own_message() const;

  messaging::Messenger& messenger_;
  const std::string& agreed_settings_;
  SnapshotId snapshot_;
  Announcements announcements_;
  std::optional<peer::Stamp> pin_;
  std::optional<messaging::CenterBroadcast> broadcast_;
  Instant began_at_;
  Instant asked_at_;
  std::optional<Instant> urgent_since_;
  std::uint32_t times_asked_ = 0;
};

}  // namespace tieline::round
