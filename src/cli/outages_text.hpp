#pragma once

// The outages of a solution or of a study, for people.

#include <string>

#include "cli/json.hpp"

namespace tieline::cli {

/// Such as "collapse, margin 0.62".
std::string verdict_text(const Json& outage);

/// Nothing unless the federation settles.
void print_settled_counts(const Json& solution);

/// Those of an area that have no solution, are not connected, or lose load.
void print_troubled_outages(const Json& area, std::size_t rows);

}  // namespace tieline::cli
