#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/ids.hpp"

namespace tieline::solver {

/// What an owner has learned about its outages in earlier snapshots. It decides where a solve starts, and can make it
/// end more closely.
class OutageMemory {
 public:
  using Ties = std::shared_ptr<const std::vector<TieId>>;

  explicit OutageMemory(std::size_t outage_count) : entries_(outage_count) {}

  /// `corrections` has two rows for each of `ties`, which are in order.
  void keep(int outage, const Ties& ties, std::span<const double> corrections, int iterations, double impedance_pu);
  /// The last corrections, in the rows of today's `ties`; zero where there were none.
  [[nodiscard]] std::vector<double> recall(int outage, const Ties& ties) const;

  /// How many the owner's longest solve took; 0 if that is not known.
  [[nodiscard]] int iterations(int outage) const;
  /// See Looseness; 0 if it is not known.
  [[nodiscard]] double impedance_pu(int outage) const;

  void note_failure(int outage);
  /// Whether to skip the lanes, where the outage has failed lately. Now and then it gets another try.
  bool take_skip(int outage);

 private:
  struct Entry {
    Ties ties;
    std::vector<float> corrections;
    int iterations = 0;
    int skips = 0;
    double impedance_pu = 0;
  };

  mutable std::mutex mutex_;
  std::vector<Entry> entries_;
};

}  // namespace tieline::solver
