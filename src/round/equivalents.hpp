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
  /// A request for one that this replica passes on: to a sibling, or down a relay tree.
  void serve(const Duty& duty);
  void respond(const Duty& duty, const peer::Equivalent& equivalent) const;

 private:
  /// The replica of `center` that brings in the equivalent of `author`.
  [[nodiscard]] std::uint32_t fetcher_at(CenterId center, CenterId author) const;
  void fetch(CenterId author);
  void ask(ReplicaId holder, CenterId author);

  const Solve& solve_;
  solver::PerCenter<Later<peer::Equivalent>> known_;
};

}  // namespace tieline::round
