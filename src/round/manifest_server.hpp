#pragma once

#include <string>
#include <vector>

#include "round/solve.hpp"

namespace tieline::round {

/// Gives a lead's manifest to all who ask. A long one would fill the link just when all wait for it. So across a wide
/// area it goes in parts, as its batches end.
class ManifestServer {
 public:
  using Batches = std::vector<std::shared_ptr<const peer::Manifest>>;

  explicit ManifestServer(const Solve& solve) : solve_(solve) {}

  void serve(const Duty& duty);
  /// Takes the manifest of each of that solver's batches, which is null until it is finished and then never changes.
  void follow(Batches batches, const std::shared_ptr<const solver::AreaSolver>& solver);

 private:
  struct Part {
    std::uint64_t id = 0;
    std::shared_ptr<const peer::Manifest> manifest;
  };

  struct Joined {
    std::string digest;
    peer::Manifest rest;  ///< What is in no part.
  };

  void serve_waiting();

  const Solve& solve_;
  std::vector<Part> parts_;
  std::vector<bool> is_in_a_part_;  ///< By batch.
  std::shared_ptr<const Joined> joined_;
  std::vector<Duty> waiting_;
};

}  // namespace tieline::round
