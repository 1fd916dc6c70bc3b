#pragma once

#include <map>
#include <memory>
#include <optional>

#include "api/alarms/comparison.hpp"
#include "api/alarms/profile.hpp"
#include "api/read_room.hpp"
#include "node/service/answers.hpp"

namespace tieline::api {

/// Derives alarms and trends from the stored solutions. It works only when a reader asks, so a snapshot never waits for
/// it, and it stores nothing. It belongs to the protocol thread.
class History : public std::enable_shared_from_this<History> {
 public:
  template <typename Value>
  using Shared = std::shared_ptr<const Value>;

  History(node::ClientService& service, Runtime& runtime, Membership membership, std::weak_ptr<ReadRoom> room);

  void findings(const Shared<node::Solution>& solution, Stage stage, node::Answered<Shared<Findings>> done);
  /// With the solution `since`, or else with the one before, if that can be read.
  void comparison(const Shared<node::Solution>& solution, std::optional<SnapshotId> since, Stage stage,
                  const node::Answered<Shared<Comparison>>& done);

  /// These two are of the instant stage, and of a solution that the caller knows may be shown. They wait for room
  /// by themselves, while the callers of the two above must have it.
  void summary(SnapshotId snapshot, const node::Answered<Shared<AlarmSummary>>& done);
  void profile(SnapshotId snapshot, const node::Answered<Shared<Profile>>& done);

  /// Adds to the totals each solution since the one of the last call, so that no scrape misses what was new in it.
  void count_up_to(SnapshotId newest, const Task& done);
  [[nodiscard]] const AlarmTotals& totals() const { return totals_; }
  /// The newest that has been made, or null.
  [[nodiscard]] Shared<AlarmSummary> newest_summary() const { return newest_summary_; }

 private:
  void findings_of(SnapshotId snapshot, Stage stage, const node::Answered<Shared<Findings>>& done);
  /// Gives null if there is none, or if a replica that still serves cannot read it.
  void findings_before(SnapshotId snapshot, Stage stage, const node::Answered<Shared<Findings>>& done);
  void make_summary(SnapshotId snapshot, const node::Answered<Shared<AlarmSummary>>& done);
  void make_profile(SnapshotId snapshot, const node::Answered<Shared<Profile>>& done);
  void count_back(SnapshotId snapshot, std::optional<SnapshotId> counted, int most, const Task& done);
  void keep(const Shared<AlarmSummary>& summary);
  void keep(SnapshotId snapshot, const Shared<Profile>& profile);

  node::ClientService& service_;
  Runtime& runtime_;
  Membership membership_;
  std::weak_ptr<ReadRoom> room_;
  node::AnswerCache<std::pair<Digest, Stage>, Findings> findings_;
  node::AnswerCache<SnapshotId, AlarmSummary> recent_summaries_;
  std::map<SnapshotId, Shared<AlarmSummary>> summaries_;  ///< Those that were compared with the solution before.
  Shared<AlarmSummary> newest_summary_;
  AlarmTotals totals_;
  std::optional<SnapshotId> counted_;
  std::map<SnapshotId, Shared<Profile>> profiles_;
  std::map<std::string, std::weak_ptr<const grid::Grid>, std::less<>> models_;  ///< Of the profiles, by digest.
  std::size_t profile_bytes_ = 0;
};

}  // namespace tieline::api
