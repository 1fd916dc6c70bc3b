#pragma once

#include <deque>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "messaging/center_broadcast.hpp"
#include "round/pin.hpp"

namespace tieline::round {

/// Who has announced one snapshot.
///
/// A center tells all replicas itself, unless the centers are many and near. They then share machines or hubs, which
/// announcements from all to all would fill in a rush of snapshots. So one center gathers them, and tells all at once.
/// Whoever lacks some asks for them, and any replica gives those that it has.
class AnnouncementSet {
 public:
  /// An announcement counts only under `agreed_settings`. That and the snapshot's `order` must outlive the set.
  AnnouncementSet(messaging::Messenger& messenger, const std::string& agreed_settings, SnapshotId snapshot,
                  std::span<const ReplicaId> order);

  [[nodiscard]] const Announcements& announcements() const { return announcements_; }
  [[nodiscard]] std::vector<CenterId> unannounced() const;
  /// Known once every center has announced.
  [[nodiscard]] const std::optional<peer::Stamp>& pin() const { return pin_; }
  /// A center has lost its submission, and announced another. The centers' pins may then differ for good.
  [[nodiscard]] bool is_contradicted() const { return is_contradicted_; }

  void announce(peer::Announcement own);
  void receive(CenterId center, const peer::Announcement& announcement);
  /// The same, for one that this center is to pass on.
  void gather(CenterId center, const peer::Announcement& announcement);
  /// This center's own is known only from its store, or from a sibling.
  void receive(const peer::Announcements& passed_on);
  void ask_at_next_tick();
  void serve(ReplicaId asker, const peer::WantAnnouncements& wanted);
  /// Asks for what is missing if it may, and in any case and sooner if others are known to have it.
  void tick(bool urgent, bool may_ask, bool is_one_of_many);

 private:
  [[nodiscard]] bool are_gathered() const;
  [[nodiscard]] peer::RoundMessage own_message() const;
  [[nodiscard]] peer::RoundMessage message_with(const std::vector<CenterId>& centers) const;
  void pass_on();
  [[nodiscard]] std::vector<ReplicaId> whom_to_ask(bool urgent, bool is_one_of_many) const;

  messaging::Messenger& messenger_;
  const std::string& agreed_settings_;
  SnapshotId snapshot_;
  std::span<const ReplicaId> order_;
  Announcements announcements_;
  std::optional<peer::Stamp> pin_;
  std::deque<messaging::CenterBroadcast> broadcasts_;
  std::set<CenterId> gathered_;
  std::vector<CenterId> to_pass_on_;
  Instant began_at_;
  Instant asked_at_;
  Instant passed_on_at_;
  std::optional<Instant> urgent_since_;
  std::uint32_t times_asked_ = 0;
  bool is_contradicted_ = false;
};

}  // namespace tieline::round
