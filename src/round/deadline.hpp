#pragma once

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "round/announcement_set.hpp"
#include "round/blame.hpp"
#include "round/site.hpp"

namespace tieline::round {

/// What a tick finds out once for all snapshots, of which a center that has long been cut off holds thousands.
struct Outlook {
  bool quorum_reachable = false;
  /// While many snapshots wait for their refusal: how many replicas would see to them before this one.
  std::optional<std::int64_t> place_for_backlog;
  /// False in the middle of a long backlog of snapshots that wait for their refusal.
  bool may_inquire = false;
  /// For announcements.
  bool may_ask = false;
  bool is_one_of_many = false;
  /// Of a higher snapshot that waits for its turn.
  std::optional<Instant> next_deadline;
};

/// How far the higher snapshot has come. Until it is published, other centers may take a different one.
enum class Overtaker { in_hand, published };

/// Brings a snapshot that will not be published to its refusal: through the ledger, with the missing centers as a
/// quorum saw them, or by this center alone while there is no quorum.
class Deadline {
 public:
  Deadline(Site& site, SnapshotId snapshot, const AnnouncementSet& announcements, std::span<const ReplicaId> order);

  [[nodiscard]] Instant at() const { return at_; }
  /// This replica has stopped working on the snapshot.
  [[nodiscard]] bool over() const { return final_view_.has_value(); }
  [[nodiscard]] bool proposed() const { return proposal_.has_value(); }
  [[nodiscard]] bool is_superseded() const { return overtaken_ != Overtaken::no; }
  [[nodiscard]] Pending pending() const;
  /// That replica has said that its own deadline has come.
  [[nodiscard]] bool is_overdue_at(ReplicaId replica) const { return overdue_replicas_.contains(replica); }

  void submitted() { submitted_ = true; }
  /// This center's work has come to that stage, or has gone back to it.
  void entered(peer::Stage stage) { stage_ = stage; }
  void stored(store::Saved saved);
  void supersede(Overtaker overtaker);
  void answer_inquiry(ReplicaId inquirer);
  void testify_to(ReplicaId inquirer);
  void receive(ReplicaId from, const peer::TimeoutReport& timeout_report);
  void tick(Outlook outlook);

 private:
  /// What a higher snapshot has done to this one before its deadline.
  enum class Overtaken {
    no,
    in_hand,
    published,  ///< And this one was not refused for another reason before that.
  };
  /// This run's attempt to write the mark `refused`.
  enum class LoneRefusal { none, writing, failed, written };

  [[nodiscard]] bool is_outdated() const { return overtaken_ == Overtaken::published; }
  [[nodiscard]] bool has_refused() const;
  [[nodiscard]] peer::TimeoutReport view() const;
  [[nodiscard]] std::vector<CenterId> missing(bool refused) const;
  [[nodiscard]] bool is_in_a_crowd() const;
  [[nodiscard]] bool is_in_a_surveying_center() const;
  [[nodiscard]] bool is_first_to_survey() const;
  [[nodiscard]] bool is_among_surveyors() const;
  [[nodiscard]] bool is_center_cut_off() const;
  /// In a crowd, a wait grows with the delays that have proved harmless.
  [[nodiscard]] Duration paced(Duration wait) const;
  [[nodiscard]] Duration turn_length() const;
  [[nodiscard]] Duration inquiry_span() const;
  [[nodiscard]] bool my_turn(std::optional<std::int64_t> place_for_backlog) const;
  [[nodiscard]] bool is_overdue_at(const Center& center) const;
  [[nodiscard]] bool is_overdue_somewhere() const;
  [[nodiscard]] bool awaits_reconnection() const;
  [[nodiscard]] bool awaits_certainty() const;
  [[nodiscard]] bool awaits_word_of_all() const;
  [[nodiscard]] bool has_just_woken() const;
  [[nodiscard]] bool tells_unreachable() const;
  /// Nothing while a center that does not testify may be about to tell its clients another reason.
  [[nodiscard]] std::optional<peer::Incomplete> verdict() const;
  void end();
  void follow_age();
  void stand_in();
  void survey_for_the_absent();
  void survey(bool may_inquire);
  void inquire();
  void conclude();
  void await_a_center();
  void ask_siblings();
  void refuse_if_cut_off();
  void refuse_if_ledger_is_late();
  void refuse_alone();
  void withdraw_another_reason();
  void resolve_doubts();
  void fix_missing();

  Site& site_;
  SnapshotId snapshot_;
  const AnnouncementSet& announcements_;
  std::span<const ReplicaId> order_;
  Instant began_at_;
  /// Counted from the submission, if this center had it earlier: a restart does not extend it.
  Instant due_at_;
  Instant at_;           ///< The same, but not before this replica heard of the snapshot.
  bool refused_before_;  ///< By this center, before this run heard of the snapshot.
  Instant age_read_at_ = began_at_;
  bool submitted_ = false;
  peer::Stage stage_ = peer::STAGE_SUBMISSIONS;
  std::optional<store::Saved> seal_;
  Overtaken overtaken_ = Overtaken::no;
  /// It ran and heard a quorum from then until its deadline, or until now if that is still to come.
  std::optional<Instant> in_touch_since_;
  std::optional<peer::TimeoutReport> final_view_;
  Instant ended_at_;
  Instant queued_at_;  ///< Turns count from here.
  Instant deferred_until_ = Instant::min();
  Instant quorum_seen_at_;
  Instant cut_off_at_ = Instant::min();  ///< The deadline, or the last time without a quorum since.
  Instant cut_doubted_at_ = Instant::min();
  bool was_center_cut_off_ = false;
  std::set<ReplicaId> siblings_that_miss_a_center_;  ///< This replica too. By reports from well past the deadline.
  Instant surveys_until_ = Instant::min();
  Instant inquiry_heard_at_ = Instant::min();
  Instant siblings_asked_at_ = Instant::min();
  std::optional<Instant> inquired_at_;
  int unanswered_inquiries_ = 0;   ///< In a row, with a quorum in reach.
  std::set<ReplicaId> inquirers_;  ///< Of other centers.
  TimeoutReports timeout_reports_;
  std::set<ReplicaId> answered_;  ///< The last inquiry.
  std::set<ReplicaId> overdue_replicas_;
  std::optional<peer::Record> proposal_;
  LoneRefusal lone_refusal_ = LoneRefusal::none;
  std::optional<Instant> surveyed_alone_at_;
  std::optional<std::vector<CenterId>> refused_for_;  ///< Once that is known.
  Scope scope_;
};

}  // namespace tieline::round
