#pragma once

// Searches propose, and this check decides. It knows nothing of a network's size, or of how a proposal was found.
//
//   solved, connected       A chain to the whole outage, within the headroom, whose start or end is upper.
//   solved, not connected   Any other legal, upper, ordinary root with headroom.
//   shortfall               A chain past the end of the headroom or, if it shows no turn, such a root beyond it.
//   collapse                A chain to a last state, and a turn just after that and clear of the whole outage.
//   undetermined            Anything else, and every outage whose searches were cut short.

#include "solver/continuation/chain.hpp"
#include "solver/continuation/continuation.hpp"
#include "solver/continuation/lockstep.hpp"

namespace tieline::solver {

/// What is published of an outage in one island. Only the check can give it any reason but `undetermined`.
class Verdict {
 public:
  Verdict() = default;
  /// Undetermined, because the deadline ended a search.
  static Verdict hurried() {
    Verdict verdict;
    verdict.is_hurried_ = true;
    return verdict;
  }

  [[nodiscard]] peer::Reason reason() const { return reason_; }
  [[nodiscard]] bool is_connected() const { return is_connected_; }
  [[nodiscard]] bool is_hurried() const { return is_hurried_; }
  [[nodiscard]] double margin() const { return margin_; }
  /// The solution, or the last state that held before a collapse. The other areas have kept theirs.
  [[nodiscard]] const CheckedPoint& state() const { return state_; }

 private:
  friend class ClosingCheck;

  explicit Verdict(peer::Reason reason, CheckedPoint state = {}, bool is_connected = false, double margin = 0)
      : reason_(reason), is_connected_(is_connected), margin_(margin), state_(std::move(state)) {}

  peer::Reason reason_ = peer::REASON_UNDETERMINED;
  bool is_connected_ = false;
  bool is_hurried_ = false;
  double margin_ = 0;
  CheckedPoint state_;
};

/// It is exact enough to be read as the last state that held.
bool holds(const CheckedPoint& state);

/// The curve turns back at that end, before the whole outage, and its share is good to `margin_accuracy` as the margin
/// of a collapse whose last state is `last`.
bool shows_turn(const CheckedPoint& last, const CurveEnd& end);

class ClosingCheck {
 public:
  /// From the base solution's voltages, in the network after the outage, at a share of 0.
  explicit ClosingCheck(CheckedPoint start) : start_(std::move(start)), chain_(start_) {}

  [[nodiscard]] Chain& chain() { return chain_; }

  Task<bool> starts_on_upper_branch(Coordinator& coordinator);
  /// The chain's end with its standing, if that is a root. The chain must grow no more.
  Task<Candidate> root_of_chain(Coordinator& coordinator);

  /// `end` is where the curve was found to end, and `other` the best root that was found off the chain, if any.
  Task<Verdict> decide(Coordinator& coordinator, CurveEnd end, Candidate other);

 private:
  [[nodiscard]] Verdict judge(const Candidate& own, const CurveEnd& end, const Candidate& other) const;

  CheckedPoint start_;  ///< One thread may test it while another extends the chain.
  Chain chain_;
  std::optional<bool> is_start_upper_;
  std::optional<Candidate> root_;
};

}  // namespace tieline::solver
