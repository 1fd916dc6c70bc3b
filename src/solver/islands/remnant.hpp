#pragma once

#include <set>
#include <utility>
#include <vector>

#include "solver/area/pieces.hpp"
#include "solver/islands/parts.hpp"

namespace tieline::solver {

/// What is lit of an island in one round of an outage, in terms that outlast the names of the pieces. What has gone
/// dark cannot become the main part in a later round, however much load the rest has shed by then.
class Remnant {
 public:
  /// `own` are the pieces of `owner`, which has that many buses.
  Remnant(const Part& part, const PerCenter<peer::Outline>& outlines, CenterId owner, const Pieces& own, int bus_count);

  [[nodiscard]] bool overlaps(const Remnant& other) const;

 private:
  /// The owner's buses, and the IDs of the other centers' halves.
  std::set<std::pair<CenterId, std::uint32_t>> members_;
};

}  // namespace tieline::solver
