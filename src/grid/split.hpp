#pragma once

#include <map>
#include <span>

#include "grid/model.hpp"
#include "grid/snapshot.hpp"

namespace tieline::grid {

/// Sets every bus's `area` to one of 1 to `areas`, in connected parts of like size, avoiding awkward ties.
void partition(Grid& whole, int areas);

/// Cuts every tie at its midpoint and gives each outage to its owner. Area N becomes center N, and a tie's ID is its
/// branch row. Throws InputError for an outage that no one center holds.
std::map<CenterId, Model> split(const Grid& whole, std::span<const Outage> outages);

/// One center's share of a study snapshot, with every load and running unit stated.
Snapshot split_snapshot(const Grid& whole, const Snapshot& snapshot, const Grid& part);

/// The buses, with only the first reference bus of each island kept as one. Centers cannot compare their rows, so
/// which of several is the reference would otherwise depend on the cut.
std::vector<Bus> with_one_reference_each(const Grid& whole);

}  // namespace tieline::grid
