#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "solver/islands/outage_driver.hpp"

namespace tieline::solver {

/// Some outages of a batch take the general path before the lanes have handed them on. The lanes try them all the
/// same, and neither path learns anything from the other. So it changes when a result comes, and never which.
class HeadStart : public std::enable_shared_from_this<HeadStart> {
 public:
  /// It ends without a result at its first step after the lanes have solved the outage.
  [[nodiscard]] std::shared_ptr<SolveDriver> begin(std::shared_ptr<OutageDriver> outage);
  /// After the last `begin`. That batch then hands on only the other outages.
  [[nodiscard]] std::shared_ptr<SolveDriver> watch(std::shared_ptr<SolveDriver> fast_path);

 private:
  class Early;
  class Watched;

  std::map<OutageKey, std::atomic<bool>> is_solved_;
};

}  // namespace tieline::solver
