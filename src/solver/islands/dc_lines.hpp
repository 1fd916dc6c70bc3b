#pragma once

// DC lines that leave their piece: how an area declares their ends, and how ends are matched.

#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "solver/islands/parts.hpp"

namespace tieline::solver {

using DcEnds = google::protobuf::RepeatedPtrField<peer::DcEnd>;

/// Sets each terminal's `link`, and takes out the lines inside the area that have an end which is off or surely dark.
/// A converter that runs alone has no link.
void link_dc_lines(grid::Grid& grid, const Pieces& pieces);

/// Lets those of the grid's converters run alone that can.
void run_lone_ends(const DcEnds& lone_ends, grid::Grid& grid);

/// Before the base case, a line between centers is declared whether or not it runs, with what its ends must agree on.
void declare_dc_lines(const grid::Grid& grid, const Pieces& pieces, peer::Outline& outline);

/// The same at both ends: the two centers in order, and the line's number.
using DcLineId = std::tuple<CenterId, CenterId, std::uint32_t>;
DcLineId id_of(CenterId center, DcLink link);
DcLineId id_of(CenterId center, const peer::DcEnd& end);

/// How `center` is told of it.
peer::DcEnd name_at(CenterId center, const DcLineId& line);

struct DcLineList {
  std::set<DcLineId> disputed;
  PerCenter<std::vector<peer::DcEnd>> dead;  ///< Those with a dark end.
  DcEnds lone;                               ///< The ends of those whose other end is switched off.
};

DcLineList match_dc_ends(const PerCenter<peer::Outline>& outlines, const std::vector<Part>& parts);

/// Adds the other ends of the DC lines that `change` loses. False if one of those lines leaves its piece.
bool add_dc_partners(const Network& network, Change& change);

}  // namespace tieline::solver
