#pragma once

// How an area hangs together inside, and which of its pieces are in the main island.

#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "proto/peer.pb.h"
#include "solver/area/network.hpp"

namespace tieline::solver {

/// Of several islands, the greatest by this is the main one.
std::tuple<double, bool, double> rank_of(const peer::PieceSurvey& island);

/// Adds `more` to `island`.
void absorb(peer::PieceSurvey& island, const peer::PieceSurvey& more);

class Pieces {
 public:
  /// `network` must outlive this.
  explicit Pieces(const Network& network);

  /// Only what tells how the live halves are connected. With `every_half`, the others are listed as open.
  [[nodiscard]] peer::Outline outline(const grid::Grid& grid, bool every_half) const;
  /// Every piece with a live half, and the greatest of those with none.
  void survey(peer::NewtonAnswer& answer) const;
  /// The halves and buses that are live now, but not within `scope`.
  [[nodiscard]] Change beyond(const peer::Scope& scope, const grid::Grid& grid) const;

 private:
  const Network& network_;
  std::vector<int> piece_of_;  ///< By bus, and -1 for a dark one or one of a piece that is not surveyed.
  std::map<int, peer::PieceSurvey> pieces_;
};

/// The first reference bus that is energised or, failing that, the bus of the largest running unit.
std::optional<Node> reference_bus(const Network& network);

/// Darkens what is outside the main island, and gives the slack to one unit if the scope says so.
void confine(Network& network, const peer::Scope& scope, const grid::Grid& grid, Physics physics);

}  // namespace tieline::solver
