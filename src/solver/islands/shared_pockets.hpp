#pragma once

// Pockets with a tie between members, of which no center can tell alone that they are pockets. See
// grid/model/pockets.hpp.

#include <vector>

#include "solver/islands/parts.hpp"

namespace tieline::solver {

using FedPieces = google::protobuf::RepeatedPtrField<peer::FedPiece>;

void declare_supplies(const grid::Grid& grid, const Pieces& pieces, peer::Outline& outline);

[[nodiscard]] bool asks_for_supply(const peer::SurveyQuestion& question);
peer::SurveyAnswer answer_supply(const grid::Grid& grid, const Pieces& pieces, const peer::SurveyQuestion& question);

/// Finds the pieces whose outsiders must run, and gives the parts and outlines the units and references that those add.
Task<FedPieces> feed_pockets(Channel& channel, std::vector<Part>& parts, PerCenter<peer::Outline>& outlines);

/// False if none of them is this center's.
bool start_outsiders(const FedPieces& fed, CenterId center, const Pieces& pieces, grid::Grid& grid);

/// For the stand-in of an absent center. Its units are made up, and are taken for what fed the island in `last`.
void recall_supplies(const peer::BaseResult& last, peer::Outline& outline);
/// An equivalent lacks the load that was dark in `last`, without which a small flow would seem to feed the rest.
void keep_pockets_dark(const peer::BaseResult& last, CenterId absent, PerCenter<peer::Outline>& outlines);

}  // namespace tieline::solver
