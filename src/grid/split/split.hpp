#pragma once

#include <map>
#include <span>

#include "grid/model/model.hpp"
#include "grid/model/snapshot.hpp"

namespace tieline::grid {

/// It has no tie to a peer. It may have ties to non-members, which stay with the centers of their buses.
bool is_whole_study(const Grid& grid);

/// Sets every bus's `area` to one of 1 to `areas`, in connected parts of like size, avoiding awkward ties.
/// No border parts a named model's substation, a device from what it watches, or the elements of one of its `outages`.
void partition(Grid& whole, int areas, std::span<const Outage> outages = {});

/// Cuts every tie at its midpoint and gives each outage to its owner. Area N becomes center N, and a tie's ID is its
/// branch row. Reference buses are ranked by their rows. Throws InputError for an outage that no one center holds.
std::map<CenterId, Model> split(const Grid& whole, std::span<const Outage> outages);

/// The centers by their largest running unit, and among equal ones by its row. In this order, centers that cannot
/// compare their units closely choose the one that the whole case would.
std::vector<CenterId> precedence_of(const Grid& whole);

/// One center's share of a study snapshot, with every load and running unit stated.
Snapshot split_snapshot(const Grid& whole, const Snapshot& snapshot, const Grid& part);

}  // namespace tieline::grid
