#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/ids.hpp"
#include "base/lasting.hpp"
#include "solver/batch/curvature.hpp"

namespace tieline::solver {

/// What an owner has learned about its outages in earlier snapshots. It decides only where a solve starts.
class OutageMemory {
 public:
  using Ties = std::shared_ptr<const std::vector<TieId>>;

  /// Of the owner's own solves.
  struct Solve {
    int iterations = 0;  ///< Of the longest; 0 if that is not known.
    Curvature curvature;
  };

  explicit OutageMemory(std::size_t outage_count) : entries_(outage_count) {}
  /// It starts as `earlier`, which must outlive it, and leaves that as it is.
  explicit OutageMemory(const OutageMemory* earlier) : earlier_(earlier) {}

  /// `corrections` has two rows for each of `ties`, which are in order.
  void keep(int outage, const Ties& ties, std::span<const double> corrections, Solve solve);
  /// All but how many `iterations` it took, which decides only what it shares its lanes with.
  void forget(int outage, int iterations);
  /// The last corrections, in the rows of today's `ties`; zero where there were none.
  [[nodiscard]] std::vector<double> recall(int outage, const Ties& ties) const;
  [[nodiscard]] Solve last_solve(int outage) const;

 private:
  struct Entry {
    Ties ties;
    LastingVector<float> corrections;
    Solve solve;
  };

  /// The mutex is held.
  [[nodiscard]] Entry& entry_of(int outage) const;

  mutable std::mutex mutex_;
  mutable std::vector<Entry> entries_;
  const OutageMemory* earlier_ = nullptr;
  mutable std::map<int, Entry> taken_over_;  ///< From that, in place of `entries_`.
};

}  // namespace tieline::solver
