#pragma once

// How an area hangs together inside, and which of its pieces are in an island.

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "proto/solve.pb.h"
#include "solver/area/network.hpp"

namespace tieline::solver {

/// The link of DC lines between two pieces that have no tie, which no peer need hear of.
inline constexpr DcLink untold_link{0, 1};

struct Piece {
  Node first_bus = 0;
  int bus_count = 0;
  double load_w = 0;
  std::optional<std::int32_t> reference_rank;
  std::optional<std::int32_t> reference_unit_rank;
  std::optional<int> largest_unit;  ///< Absent if none can carry an island.
  /// An outsider's claim is that of what it feeds: the largest output of the area's own units, 0 without any, and less
  /// if there is no bus that results show either.
  double fed_unit_pu = -1;
};

class Pieces {
 public:
  /// `network` must outlive this.
  explicit Pieces(const Network& network);

  /// By name, as solve.proto gives it. Those with neither a live half nor a running unit are left out.
  [[nodiscard]] const std::map<int, Piece>& all() const { return pieces_; }
  /// -1 for a bus that is in none of them.
  [[nodiscard]] int piece_of(Node bus) const { return piece_of_[bus]; }

  /// Only what tells how the live halves and DC terminals are connected. With `every_half`, the other halves are listed
  /// as open.
  [[nodiscard]] peer::Outline outline(const grid::Grid& grid, bool every_half) const;
  /// Of some pieces together. The greater it is, the stronger their claim.
  [[nodiscard]] double measure(peer::SurveyQuestion::Quantity quantity, std::span<const std::uint32_t> names) const;
  /// The position of the question's group with the strongest claim.
  [[nodiscard]] std::size_t greatest(const peer::SurveyQuestion& question) const;
  /// The halves, DC terminals and buses that are live now, but not within `scope`.
  [[nodiscard]] Change beyond(const peer::Scope& scope, const grid::Grid& grid) const;

 private:
  [[nodiscard]] Piece joined(std::span<const std::uint32_t> names) const;
  void name_untied(std::vector<Piece> untied);

  const Network& network_;
  std::vector<int> piece_of_;
  std::map<int, Piece> pieces_;
};

/// What a bus and a unit add to the load that decides the main part. Whole watts add up exactly, in any order.
double counted_load_w(const Network& network, const Bus& bus);
double counted_load_w(const Network& network, const Unit& unit);

/// The first of the generators that can carry an island, with the largest PMAX.
std::optional<int> largest_unit(const Network& network);

/// The first reference bus that is energised or, failing that, the bus of the largest unit.
std::optional<Node> reference_bus(const Network& network);

/// The running terminals of `lines`, as units.
std::vector<int> converters_of(const Network& network, const google::protobuf::RepeatedPtrField<peer::DcEnd>& lines);

/// Darkens what is outside the island, adds the open halves of ties, and gives the slack to one unit if the scope says
/// so.
void confine(Network& network, const peer::Scope& scope, const grid::Grid& grid, Physics physics);

}  // namespace tieline::solver
