#pragma once

#include "store/calls.hpp"
#include "store/catalog.hpp"
#include "store/replicated_store.hpp"

namespace tieline::store {

/// Expires the oldest snapshots once a majority of the center find them past their own limits, and never the latest
/// solution. Opinions are asked for and not stored, so a limit that was wrong for a while leaves no trace.
class Expiry {
 public:
  Expiry(const Context& context, Retention retention, const Rows& rows, Catalog& catalog, Calls& calls)
      : context_(context), retention_(retention), rows_(rows), catalog_(catalog), calls_(calls) {}

  /// Asks the center, if anything is past this replica's limits and no such call is under way.
  void step();
  /// Some of the oldest snapshots, each with what this replica's own limits and clock would erase of it.
  [[nodiscard]] Reply past_limits() const;

 private:
  [[nodiscard]] std::vector<Record> agreed(const Replies& replies) const;

  const Context& context_;
  Retention retention_;
  const Rows& rows_;
  Catalog& catalog_;
  Calls& calls_;
  bool asking_ = false;
};

}  // namespace tieline::store
