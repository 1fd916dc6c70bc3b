#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "round/cancellation_timer.hpp"
#include "round/combiner.hpp"
#include "round/deadline.hpp"
#include "round/solve_attempt.hpp"

namespace tieline::round {

/// All the solving that one replica does for one snapshot. It checks each request's stamp and hands it to its role.
class Work {
 public:
  struct Context {
    Site& site;
    SnapshotId snapshot{};
    AnnouncementSet& announcements;
    Deadline& deadline;
    std::span<const ReplicaId> order;
    std::function<void(std::string_view phase)> reached;
  };

  explicit Work(Context context);

  Area& area() { return area_; }
  /// Some combiner has begun.
  [[nodiscard]] bool under_way() const { return state_ != State::waiting; }
  [[nodiscard]] bool has_base() const { return base_ != nullptr; }
  /// Others are further, and wait for this replica.
  [[nodiscard]] bool behind() const {
    return !held_.empty() || early_base_ || combine_when_pinned_ || (under_way() && !context_.announcements.pin());
  }
  /// This replica is the combiner, and has yet to get what it would publish.
  [[nodiscard]] bool is_combining() const { return combiner_ && !combiner_->standby() && !combiner_->has_all_seals(); }

  /// Opens the area ahead of need, and offers its outline to the combiner.
  void prepare();
  /// Makes it this replica's snapshot in hand: it combines it if it is first in order, or else watches who is.
  void begin();
  /// Tells all if it has just begun the base case. Most would hear of that only with the base, and might begin another
  /// snapshot meanwhile.
  void claim_turn();
  void combine();
  /// Goes on with all that waited for the pin.
  void pinned();

  void serve(const Asked& asked);
  void receive(ReplicaId from, peer::Opened opened);
  void receive(ReplicaId from, peer::Base base);
  void receive(ReplicaId from, const peer::Stamp& best_base);
  void receive(ReplicaId from, center::IntraCenterMessage message);
  void rebuild(store::Rebuilt done);
  void tick(std::optional<Instant> next_deadline);

 private:
  enum class State : std::uint8_t {
    waiting,    ///< No combiner is known to have begun.
    base_case,  ///< One has, and no base has come yet.
    outages,    ///< There is a base, and an attempt from it.
    given_up,   ///< Something that the attempt rested on is gone from this replica. A better base begins the next.
  };

  /// Whether this replica was there when the solve began. One that its center cannot spare counts as in time.
  enum class Arrival : std::uint8_t { in_time, just_started, missed_base };

  struct Held {
    Asked asked;
    Instant since;
  };

  [[nodiscard]] bool can_combine(ReplicaId replica) const;
  /// This replica, if none is.
  [[nodiscard]] ReplicaId first_fit() const;
  /// The second that is fit, among far siblings or in a long base case across a wide area.
  [[nodiscard]] std::optional<ReplicaId> standby() const;
  [[nodiscard]] std::uint32_t rank() const;
  [[nodiscard]] peer::Stamp best_base() const;
  void note_under_way() { state_ = std::max(state_, State::base_case); }
  void start_combiner(bool as_standby);
  void stand_by_if_second();
  void serve_base_case(const Duty& duty);
  void serve_held();
  void spread(peer::Base base);
  void spread(peer::Base base, peer::BaseResult whole);
  void pass_down(peer::Base base, bool is_root);
  void reopen(const std::vector<solver::AnswerId>& lost);
  void adopt(std::shared_ptr<const peer::Base> base);
  void compare_bases(ReplicaId with);
  [[nodiscard]] bool catching_up(const Asked& asked) const;
  bool leaves_to_siblings(const Asked& asked);
  /// Among many centers: it has started during the solve, and its center can do without it.
  [[nodiscard]] bool is_latecomer() const;
  void review_held();
  /// False while the last one is given more time.
  bool has_its_turn(ReplicaId combiner);
  void watch_combiner();

  Context context_;
  Site& site_;
  Area area_;
  Details details_;
  CancellationTimer cancellation_timer_;
  State state_ = State::waiting;
  Arrival arrival_;
  bool prepared_ = false;
  bool combine_when_pinned_ = false;
  std::optional<Instant> begun_at_;
  Instant watched_at_;
  std::optional<ReplicaId> nominee_;  ///< The one that this replica takes for the combiner.
  Instant next_turn_at_ = Instant::min();
  int handovers_ = 0;
  std::optional<Instant> compared_at_;
  std::set<std::uint64_t> left_to_siblings_;                 ///< Nonces.
  std::vector<Held> held_;                                   ///< Requests that are ahead of this replica's pin or base.
  solver::PerCenter<std::pair<std::string, Offer>> offers_;  ///< Each with the submission that it was made from.
  std::optional<Received<peer::Base>> early_base_;
  std::shared_ptr<const peer::Base> base_;
  std::map<std::string, Later<peer::BaseResult>> whole_results_;  ///< By digest.
  std::unique_ptr<SolveAttempt> attempt_;                         ///< Only in the state `outages`.
  std::unique_ptr<Scope> attempt_scope_;
  std::unique_ptr<Combiner> combiner_;
  Scope scope_;
};

}  // namespace tieline::round
