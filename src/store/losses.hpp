#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "store/catalog.hpp"
#include "store/follower.hpp"
#include "store/lost_solutions.hpp"

namespace tieline::store {

/// Its row among the positions rises only once a start has enrolled and caught up, under release 0.7.0 too.
constexpr std::string_view accounted_key = "accounted";

/// Records the models and solutions that the ledger names and no replica has, as after a restore from backups, so that
/// no later start waits for an absent replica on their account.
///
/// Each was on a majority before the ledger named it. So it is lost if it is still missing after polls of every sibling
/// that began later. A start cannot do this, since its ledger may be as old as its records.
///
/// A replica reports itself ready only once it has accounted for the entries that its last run had not seen, and has
/// synced the result. Older entries are looked at in the background, since they may be a year's.
class Losses {
 public:
  Losses(const Context& context, Rows& rows, Catalog& catalog, std::deque<Follower>& followers, LostSolutions& lost,
         Task accounted);

  /// Goes once through the ledger, if that has enrolled. If an operator has `accepted` the loss of what absent replicas
  /// hold, it asks nobody.
  void start(bool accepted);
  [[nodiscard]] bool accounted() const { return accounted_; }
  /// Spares the next start the entries so far: what is decided after the enrolment cannot have been lost before it.
  void keep_up();

 private:
  enum class Stretch : std::uint8_t { older, newer };

  [[nodiscard]] std::vector<std::string> unaccounted(const Witness::Holdings& holdings) const;
  void look_after(Stretch stretch, std::uint64_t slot);
  void await_polls(Stretch stretch, const Witness::Holdings& holdings, const Polls& polls, Duration waited = {});
  void move_past(Stretch stretch, const Witness::Holdings& holdings);
  void report_accounted();

  const Context& context_;
  Rows& rows_;
  Catalog& catalog_;
  std::deque<Follower>& followers_;
  LostSolutions& lost_;
  Task on_accounted_;
  std::uint64_t last_older_slot_;
  std::optional<std::uint64_t> last_newer_slot_;  ///< From the start on.
  bool accepted_ = false;
  bool is_through_newer_ = false;
  bool accounted_ = false;
};

}  // namespace tieline::store
