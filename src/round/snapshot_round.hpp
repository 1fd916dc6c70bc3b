#pragma once

#include <memory>
#include <vector>

#include "round/work.hpp"

namespace tieline::round {

/// One undecided snapshot at one replica. It works on it until the deadline, and then sees to its refusal.
class SnapshotRound {
 public:
  enum class State : std::uint8_t {
    gathering,  ///< Some center has yet to announce.
    solvable,   ///< The inputs are pinned. Work::State goes on from here.
    refusing,   ///< It is overdue or superseded, and this replica works on it no more.
    refusal_proposed,
  };

  /// `pinned` is called when every center has announced.
  SnapshotRound(Site& site, SnapshotId snapshot, Task pinned);
  SnapshotRound(const SnapshotRound&) = delete;
  SnapshotRound& operator=(const SnapshotRound&) = delete;

  [[nodiscard]] State state() const;
  [[nodiscard]] bool over() const { return state() >= State::refusing; }
  [[nodiscard]] bool solvable() const { return state() == State::solvable; }
  [[nodiscard]] bool needs_threads() const;
  /// It is being solved, here or by others.
  [[nodiscard]] bool is_awaited() const { return solvable() || (work_ && work_->behind()); }
  [[nodiscard]] const Announcements& announcements() const { return announcements_.announcements(); }
  [[nodiscard]] bool under_way() const { return work_ && work_->under_way(); }
  [[nodiscard]] bool has_base() const { return work_ && work_->has_base(); }
  [[nodiscard]] bool is_combined_here() const { return work_ && work_->is_combining(); }
  [[nodiscard]] bool is_contradicted() const { return announcements_.is_contradicted(); }
  [[nodiscard]] bool is_superseded() const { return deadline_.is_superseded(); }
  /// Others have just begun it, and this replica still fetches its announcements.
  [[nodiscard]] bool is_being_joined() const;
  [[nodiscard]] Instant deadline() const { return deadline_.at(); }
  [[nodiscard]] Pending pending() const { return deadline_.pending(); }
  /// Gives the finished timeline.
  Timeline decided();

  void confirmed(const Digest& submission);
  /// As in Work.
  void prepare();
  void begin();
  void claim_turn() { work_->claim_turn(); }
  void supersede(Overtaker overtaker) { deadline_.supersede(overtaker); }
  /// Has all replicas give it up for a higher one.
  void give_way();

  void serve(const Asked& asked);
  void receive(ReplicaId from, peer::RoundMessage message);
  void receive(ReplicaId from, center::IntraCenterMessage message);
  void rebuild(store::Rebuilt done) { over() ? done(nullptr) : work_->rebuild(std::move(done)); }
  void tick(Outlook outlook);

 private:
  void create_work();
  void take_announcement(CenterId from, const peer::Announcement& announcement);
  /// After an announcement that came in the state `before`.
  void announced(State before);
  void work_on(ReplicaId from, peer::RoundMessage message);
  void note_progress();
  void reached(std::string_view phase);

  Site& site_;
  Task pinned_;
  Instant began_at_;
  std::optional<Instant> heard_under_way_at_;
  Timeline timeline_;
  std::vector<ReplicaId> order_;
  std::vector<ReplicaId> combiners_;  ///< The same, but with the hubs first.
  AnnouncementSet announcements_;
  Deadline deadline_;
  std::unique_ptr<Work> work_;  ///< Freed by the first tick after the deadline is over.
};

}  // namespace tieline::round
