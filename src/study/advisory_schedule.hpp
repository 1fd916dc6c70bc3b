#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "round/round.hpp"
#include "study/jobs.hpp"

namespace tieline::study {

/// The order of a cycle's advisory study.
center::StudyOrder advisory_order(StudyId id, SnapshotId snapshot, std::span<const std::uint32_t> absent,
                                  const Settings& settings);

/// Starts an advisory study for each snapshot that lacks other centers, while this center wants that. All centers that
/// want it come to the same order, and take turns, so that the first conducts it for the others too.
class AdvisorySchedule {
 public:
  AdvisorySchedule(const Context& context, Notes& notes, Jobs& jobs) : context_(context), notes_(notes), jobs_(jobs) {}

  [[nodiscard]] bool is_wanted() const { return notes_.wants_advisories(); }
  /// A center that is known to be down need not be awaited until the deadline.
  void review(const std::vector<round::Pending>& pending);
  void decided(const peer::Record& record);

 private:
  enum class Occasion : std::uint8_t { known_down, refusal };

  struct Lack {
    SnapshotId snapshot{};
    std::vector<std::uint32_t> absent;
  };

  /// The few that are most worth a study.
  [[nodiscard]] std::vector<Lack> best_of(std::vector<Lack> lacks) const;
  [[nodiscard]] Duration turn() const;
  void plan(SnapshotId snapshot, std::vector<std::uint32_t> absent, Occasion occasion);
  void start(const center::StudyOrder& order);

  const Context& context_;
  round::SolveHost& host_ = context_.host;
  Notes& notes_;
  Jobs& jobs_;
  std::set<SnapshotId> undecided_;       ///< Those that this run has seen.
  std::map<SnapshotId, Scope> planned_;  ///< Those of them that have a study, or will at their turn.
  std::vector<Lack> refused_;            ///< Just now.
  Scope scope_{host_.runtime};
};

}  // namespace tieline::study
