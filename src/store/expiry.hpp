#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "store/calls.hpp"
#include "store/catalog.hpp"
#include "store/inheritance.hpp"
#include "store/replicated_store.hpp"

namespace tieline::store {

/// Expires the oldest snapshots once a majority of the center find them past their own limits, and never the latest
/// solution. Opinions are asked for and not stored, so a limit that was wrong for a while leaves no trace.
///
/// Solutions are decided in the order of their IDs. A refused ID may be any, so those are ordered by age apart. What
/// this replica has archived neither counts toward its limits nor passes them. Archives may end far apart, so it
/// gives its opinion both of its oldest solutions and of those at which its siblings begin.
///
/// Standbys may be a majority, with the limits of the day on which they were packed. So they only second what another
/// replica would erase.
class Expiry {
 public:
  Expiry(const Context& context, Retention retention, const Rows& rows, Catalog& catalog, Calls& calls, Disk& disk,
         const Inheritance& inheritance)
      : context_(context),
        retention_(retention),
        rows_(rows),
        catalog_(catalog),
        calls_(calls),
        disk_(disk),
        inheritance_(inheritance) {}

  /// Asks the center, if anything is past this replica's limits and no such call is under way.
  void step();
  /// Some of the oldest snapshots, each with what this replica's own limits and clock would erase of it.
  [[nodiscard]] Reply past_limits() const;
  /// The bytes by which detail grows, at its pace so far, until it meets one of its limits.
  [[nodiscard]] std::uint64_t detail_to_come() const;
  void changed(const Record& before, const Record& after);

 private:
  /// The records that would change, by name.
  using Changes = std::map<std::string, Record>;
  /// When it was decided, and its ID.
  using Age = std::pair<std::uint64_t, SnapshotId>;

  [[nodiscard]] bool limits_solutions() const { return retention_.solution_age || retention_.solution_bytes; }
  /// Finds some more of the refused snapshots before the first solution and after the last. False once it has all.
  bool find_refused();
  /// Notes where the opinions of a majority begin.
  void meet(const Replies& replies);
  /// Moves some way toward there. False once it has arrived.
  bool skip();
  /// Looks where the solutions that are due lie, and then asks the center.
  void spare_archived(const std::vector<Record>& due);
  void ask();
  void step_again();
  [[nodiscard]] Changes due_details() const;
  /// The solutions among them are in order.
  [[nodiscard]] std::vector<Record> due_snapshots() const;
  /// As if the solutions up to `after`, which have `bytes_before`, were gone.
  [[nodiscard]] std::vector<Record> due_after(SnapshotId after, std::uint64_t bytes_before) const;
  [[nodiscard]] std::vector<Record> agreed(const Replies& replies) const;

  const Context& context_;
  Retention retention_;
  const Rows& rows_;
  Catalog& catalog_;
  Calls& calls_;
  Disk& disk_;
  const Inheritance& inheritance_;
  std::map<Age, std::uint64_t> refused_;  ///< The bytes of each.
  SnapshotId passed_{};                   ///< All up to here are archived, or among the refused.
  std::uint64_t archived_bytes_ = 0;
  SnapshotId siblings_first_{};  ///< The first solution that a majority has not archived.
  SnapshotId skipped_{};         ///< On the way there.
  std::uint64_t skipped_bytes_ = 0;
  std::optional<SnapshotId> unseen_after_ = SnapshotId{};  ///< Of the refused ones beyond the latest solution.
  std::set<std::string> unarchived_;                       ///< By the last look.
  bool asking_ = false;
};

}  // namespace tieline::store
