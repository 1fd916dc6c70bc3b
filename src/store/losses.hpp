#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "store/catalog.hpp"
#include "store/follower.hpp"
#include "store/lost_solutions.hpp"

namespace tieline::store {

/// Records the models and solutions that the ledger names and no replica has, as after a restore from backups, so that
/// no later start waits for an absent replica on their account.
///
/// Each was on a majority before the ledger named it. So it is lost if it is still missing after polls of every sibling
/// that began later. A start cannot do this, since its ledger may be as old as its records.
class Losses {
 public:
  Losses(const Context& context, Catalog& catalog, std::deque<Follower>& followers, LostSolutions& lost)
      : context_(context), catalog_(catalog), followers_(followers), lost_(lost) {}

  /// Goes once through the ledger. If an operator has `accepted` the loss of what absent replicas hold, it asks nobody.
  void start(bool accepted, Duration waited = {});

 private:
  [[nodiscard]] std::vector<std::string> unaccounted(const Witness::Holdings& holdings) const;
  void look_after(std::uint64_t slot);
  void await_polls(const Witness::Holdings& holdings, const Polls& polls, Duration waited = {});
  void move_past(const Witness::Holdings& holdings);

  const Context& context_;
  Catalog& catalog_;
  std::deque<Follower>& followers_;
  LostSolutions& lost_;
  bool accepted_ = false;
  std::uint64_t last_slot_ = 0;  ///< What is decided once this boot has enrolled cannot have been lost before it.
};

}  // namespace tieline::store
