#pragma once

// Compares loads or units across areas, where connectivity cannot decide. They are not boundary quantities, so areas
// give bounds, and are asked for closer ones only while their part may still win. What one part in 64 does not tell
// apart counts as equal, and the federation's public order of the centers decides.

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "solver/area/pieces.hpp"
#include "solver/task.hpp"

namespace tieline::solver {

/// In order, for each center.
using PieceNames = PerCenter<std::vector<std::uint32_t>>;

/// Of one group, no closer than the question asks.
void add_bounds(double value, const peer::SurveyQuestion& question, peer::SurveyAnswer& answer);
peer::SurveyAnswer answer_survey(const Pieces& pieces, const peer::SurveyQuestion& question);

class Survey {
 public:
  /// The least and the most that each center's largest unit may have.
  using UnitBounds = PerCenter<std::pair<double, double>>;

  /// `precedence` is as in the federation's settings, and must outlive this.
  Survey(Channel& channel, std::span<const CenterId> precedence) : channel_(channel), precedence_(precedence) {}
  /// For a driver that has its own area at hand.
  Survey(Channel& channel, std::span<const CenterId> precedence, CenterId self, const Pieces& own)
      : channel_(channel), precedence_(precedence), self_(self), own_(&own) {}

  /// The position of the greatest by `first`, and among equals by the quantities after it.
  Task<std::size_t> greatest(const std::vector<PieceNames>& rivals, peer::SurveyQuestion::Quantity first);

  /// A choice was arbitrary, since the stand-in of an absent center could give no bounds.
  [[nodiscard]] bool has_guessed() const { return has_guessed_; }

  /// Where the rivals were whole centers.
  [[nodiscard]] const UnitBounds& largest_units() const { return largest_units_; }
  /// What absent centers told before, in place of their stand-ins' answers.
  void recall(UnitBounds absent) { recalled_ = std::move(absent); }

 private:
  /// Of the centers in the open rivals, the first in order chooses among those that it has a part in.
  Task<std::size_t> choose(const std::vector<PieceNames>& rivals, std::vector<std::size_t> open,
                           peer::SurveyQuestion::Quantity first);

  Channel& channel_;
  std::span<const CenterId> precedence_;
  std::optional<CenterId> self_;
  const Pieces* own_ = nullptr;
  bool has_guessed_ = false;
  UnitBounds largest_units_;
  UnitBounds recalled_;
};

}  // namespace tieline::solver
