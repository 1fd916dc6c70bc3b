#pragma once

#include <functional>

#include "round/solve.hpp"

namespace tieline::round {

/// Brings every other center's equivalent to this replica. Each crosses the wide area once: siblings divide the
/// centers among them, and fetch the rest from each other.
class Equivalents {
 public:
  using All = solver::PerCenter<std::shared_ptr<const peer::Equivalent>>;

  explicit Equivalents(const Solve& solve) : solve_(solve) {}

  void gather(const std::function<void(All)>& done);
  /// A sibling's request.
  void serve(const Duty& duty);

 private:
  void fetch(CenterId center);
  void fetch_through(std::uint32_t sibling, CenterId center);

  const Solve& solve_;
  solver::PerCenter<Later<peer::Equivalent>> known_;
};

}  // namespace tieline::round
