#pragma once

#include <memory>
#include <vector>

#include "round/work.hpp"

namespace tieline::round {

/// One undecided snapshot at one replica. It works on it until the deadline, and then sees to its refusal.
class SnapshotRound {
 public:
  /// `pinned` is called when every center has announced.
  SnapshotRound(Site& site, SnapshotId snapshot, Task pinned);
  SnapshotRound(const SnapshotRound&) = delete;
  SnapshotRound& operator=(const SnapshotRound&) = delete;

  [[nodiscard]] bool over() const { return deadline_.over(); }
  [[nodiscard]] bool refusal_proposed() const { return deadline_.proposed(); }
  [[nodiscard]] bool solvable() const { return !over() && announcements_.pin(); }
  [[nodiscard]] bool under_way() const { return work_ && work_->under_way(); }
  [[nodiscard]] Instant deadline() const { return deadline_.at(); }
  [[nodiscard]] Pending pending() const { return deadline_.pending(); }
  /// Gives the finished timeline.
  Timeline decided();

  void confirmed(const Digest& submission);
  /// As in Work.
  void prepare();
  void begin();
  /// Drops the announcements and all work, but keeps the deadline.
  void restart();
  void supersede() { deadline_.supersede(); }

  void serve(const Asked& asked);
  void receive(ReplicaId from, peer::RoundMessage message);
  void receive(ReplicaId from, center::IntraCenterMessage message);
  void rebuild(store::Rebuilt done) { over() ? done(nullptr) : work_->rebuild(std::move(done)); }
  void tick(Outlook outlook);

 private:
  void create_work();
  void announced();
  void reached(std::string_view phase);

  Site& site_;
  Task pinned_;
  bool is_pinned_ = false;
  std::optional<Digest> submission_;
  Instant began_at_;
  Timeline timeline_;
  std::vector<ReplicaId> order_;
  AnnouncementSet announcements_;
  Deadline deadline_;
  std::unique_ptr<Work> work_;  ///< Freed by the first tick after the deadline is over.
};

}  // namespace tieline::round
