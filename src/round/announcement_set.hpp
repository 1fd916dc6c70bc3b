#pragma once

#include <optional>
#include <vector>

#include "messaging/center_broadcast.hpp"
#include "round/pin.hpp"

namespace tieline::round {

/// How long all centers get to release a snapshot that they have withheld.
inline Duration release_span(const messaging::Context& context) {
  return context.deadline / 10;
}

/// Who has announced one snapshot. A center speaks only for itself.
class AnnouncementSet {
 public:
  /// An announcement counts only under `agreed_settings`, which must outlive the set.
  AnnouncementSet(messaging::Messenger& messenger, const std::string& agreed_settings, SnapshotId snapshot);

  [[nodiscard]] const Announcements& announcements() const { return announcements_; }
  [[nodiscard]] std::vector<CenterId> unannounced() const;
  /// Known once every center has announced.
  [[nodiscard]] const std::optional<peer::Stamp>& pin() const { return pin_; }

  /// This center's announcement is known here, and has not been sent.
  [[nodiscard]] bool is_withheld() const { return !broadcast_ && announcements_.contains(messenger_.self.center); }
  /// Another center announced it so long ago that the feeds may have gone on since.
  [[nodiscard]] bool is_stale() const { return messenger_.runtime.now() - release_span(messenger_) > first_heard_at_; }

  /// If it `can_wait`, it is withheld until `release`.
  void announce(peer::Announcement own, bool can_wait);
  void release();
  void receive(CenterId center, const peer::Announcement& announcement);
  void ask_at_next_tick();
  void repeat_to(ReplicaId replica);
  /// Asks for what is missing if it may, and in any case and sooner if others are known to have it.
  void tick(bool urgent, bool may_ask, bool is_one_of_many);

 private:
  [[nodiscard]] peer::RoundMessage own_message() const;

  messaging::Messenger& messenger_;
  const std::string& agreed_settings_;
  SnapshotId snapshot_;
  Announcements announcements_;
  std::optional<peer::Stamp> pin_;
  std::optional<messaging::CenterBroadcast> broadcast_;
  bool is_released_ = false;
  Instant began_at_;
  Instant asked_at_;
  Instant first_heard_at_ = Instant::max();
  std::optional<Instant> urgent_since_;
  std::uint32_t times_asked_ = 0;
};

}  // namespace tieline::round
