#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "proto/solve.pb.h"

namespace tieline::privacy {

/// What a peer keeps of earlier exchanges, so that it can add to them the lists that cross as changes. Each call gives
/// nothing if the message builds on one that has not crossed.
class Changes {
 public:
  using Values = std::vector<double>;
  /// For each outage's key.
  using Lists = std::map<std::uint64_t, Values>;

  /// Each move, with its whole boundary.
  std::optional<std::vector<peer::Move>> whole_moves(const peer::PathQuestion& question);
  /// With its whole flows and slopes.
  std::optional<peer::PathAnswer> whole_answer(const peer::PathQuestion& question, peer::PathAnswer answer);

  /// `sent` has the counts of voltages as they crossed.
  [[nodiscard]] std::optional<Lists> whole_boundaries(const peer::BatchQuestion& question, Lists sent) const;
  /// Likewise the counts of flows, in the answer with this ID. `boundaries` are the question's whole ones.
  std::optional<Lists> whole_corrections(const peer::BatchQuestion& question, const Lists& boundaries,
                                         std::uint64_t answer, Lists sent);

 private:
  using Answered = std::map<std::pair<std::uint64_t, std::uint64_t>, Values>;  ///< By answer and outage.

  static std::optional<Lists> added(const Answered& earlier, const peer::BatchQuestion& question, Lists sent);

  std::map<std::uint64_t, Values> move_boundaries_;
  std::map<std::uint64_t, peer::PathAnswer> path_answers_;  ///< By the digest of their flows.
  Answered boundaries_;
  Answered corrections_;
};

}  // namespace tieline::privacy
