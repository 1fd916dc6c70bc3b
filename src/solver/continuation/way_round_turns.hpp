#pragma once

// The short steps of a base case. They run beside its other searches, from when its direct solve goes astray. Their
// root ends those at once if the limits allow no other, since it is then the one that they would find. Any other root
// comes after theirs.

#include <optional>
#include <utility>

#include "solver/continuation/continuation.hpp"

namespace tieline::solver {

class WayRoundTurns {
 public:
  /// `start` is that of the direct solve, or null if it is no guide.
  WayRoundTurns(CheckedPoint start, bool has_opposed_plants)
      : start_(std::move(start)), has_opposed_plants_(has_opposed_plants) {}

  /// For the direct solve.
  PointWatch watch();
  void note_end(bool is_sound) { is_wanted_ = !is_sound; }

  /// A job beside that solve, whose coordinator is `direct`.
  Task<bool> seek(Channel& channel, const Coordinator& direct, Tolerance tolerance);
  [[nodiscard]] bool is_under_way() const { return is_under_way_; }
  [[nodiscard]] bool has_only_root() const;
  /// A sound solution, and who can conclude it.
  [[nodiscard]] const std::optional<std::pair<Coordinator, Candidate>>& found() const { return found_; }

 private:
  Task<bool> walk(Coordinator apart, CheckedPoint from, Tolerance tolerance);

  CheckedPoint start_;
  CheckedPoint last_forward_;  ///< The direct solve's last point before it went astray.
  bool has_opposed_plants_;
  bool is_wanted_ = false;
  bool is_under_way_ = false;
  int steps_ = 0;  ///< Of the direct solve.
  std::optional<std::pair<Coordinator, Candidate>> found_;
};

}  // namespace tieline::solver
