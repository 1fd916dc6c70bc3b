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

/// Starts an advisory study for each snapshot that other centers keep from publishing, unless this center wants none.
/// All centers come to the same order, and take turns, so that the first conducts it for the others too.
class AdvisorySchedule {
 public:
  AdvisorySchedule(const Context& context, Notes& notes, Jobs& jobs) : context_(context), notes_(notes), jobs_(jobs) {}

  [[nodiscard]] bool is_wanted() const { return notes_.wants_advisories(); }
  /// A center that is known to be down, or whose feed stays silent after most others', need not be awaited until the
  /// deadline.
  void review(std::vector<round::Pending> pending);
  /// This center has. The snapshot may have been refused long ago, for a stray submission of another's.
  void submitted(SnapshotId snapshot);
  void decided(const peer::Record& record);
  /// One that has failed for a further center is ordered again without it.
  void finished(const Study& study);

 private:
  enum class Occasion : std::uint8_t { pending, refusal };

  struct Lack {
    SnapshotId snapshot{};
    std::vector<std::uint32_t> absent;
    Duration lasted{};  ///< A silence that has been awaited needs no further wait for the first turn.
  };

  /// Of an undecided snapshot.
  struct Wait {
    std::vector<CenterId> missing;
    Instant since;  ///< Just those have been missing.
    std::optional<Instant> seen_at;
  };

  [[nodiscard]] bool is_hopeless(const round::Pending& pending, Instant quiet_since) const;
  [[nodiscard]] bool is_minority(std::size_t centers) const { return 2 * centers <= host_.membership.centers.size(); }
  [[nodiscard]] std::vector<std::uint32_t> all_but(const auto& centers) const;
  void note_the_early(const round::Pending& pending, Instant since);
  /// The few that are most worth a study.
  [[nodiscard]] std::vector<Lack> best_of(std::vector<Lack> lacks) const;
  [[nodiscard]] Duration patience() const;
  [[nodiscard]] Duration turn() const;
  void follow(const peer::Incomplete& refusal);
  void plan_without_the_early(const Lack& lack);
  void plan_soon(Lack lack);
  void plan(Lack lack, Occasion occasion);
  void proceed();
  void start_next();

  const Context& context_;
  round::SolveHost& host_ = context_.host;
  Notes& notes_;
  Jobs& jobs_;
  std::map<SnapshotId, Wait> undecided_;  ///< Those that this run has seen.
  std::map<SnapshotId, Scope> planned_;   ///< Those of them that have a study, or will at their turn.
  /// The few that were alone with it for most of a cycle. Their readings are of another time.
  std::map<SnapshotId, std::vector<std::uint32_t>> early_;
  std::vector<Lack> refused_;                ///< Just now.
  std::vector<center::StudyOrder> waiting_;  ///< For another to end. The best is first.
  bool will_proceed_ = false;
  Scope scope_{host_.runtime};
};

}  // namespace tieline::study
