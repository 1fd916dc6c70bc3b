#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "round/exchange.hpp"
#include "round/solve.hpp"

namespace tieline::round {

/// One manifest with the outages of all `parts`, in their order. For computing threads.
peer::Manifest merged(const std::vector<std::shared_ptr<const peer::Manifest>>& parts);

/// Conducts the batches of this center's outages that a lead gives to this replica, each at most once.
class Batches {
 public:
  Batches(const Solve& solve, Later<solver::OutageOwner>& owner) : solve_(solve), owner_(owner) {}

  void serve(const Duty& duty);
  /// A sibling has finished it.
  void keep(std::uint32_t batch, std::shared_ptr<const peer::Manifest> manifest);
  /// Keeps the finished batches of an earlier attempt from the same base, unless they used an answer that is lost.
  void inherit(const Batches& earlier);
  /// Null unless some replica is known to have finished it.
  [[nodiscard]] std::shared_ptr<const peer::Manifest> finished(std::uint32_t batch) const;

 private:
  struct Batch {
    Later<peer::Manifest> manifest;
    std::vector<std::shared_ptr<const peer::Manifest>> parts;
    int conductors = 0;
    std::unique_ptr<Scope> scope;  ///< Ends as soon as any replica has finished the batch.
  };

  void conduct(std::uint32_t batch, std::shared_ptr<solver::Conductor> conductor, Urgency urgency);
  void stepped(std::uint32_t batch, solver::Step& step);
  void finish(std::uint32_t batch, std::shared_ptr<const peer::Manifest> manifest);

  const Solve& solve_;
  Later<solver::OutageOwner>& owner_;
  std::map<std::uint32_t, Batch> batches_;
};

}  // namespace tieline::round
