#pragma once

// An area's state as it is stored.

#include <optional>
#include <vector>

#include "proto/results.pb.h"
#include "solver/area/base_solution.hpp"
#include "solver/area/interior.hpp"

namespace tieline::solver {

center::SavedState save_base(const Interior& interior);
State load_base(const center::SavedState& saved, const Network& network);

/// What determines an area's state after an outage. The lanes pack it as a BatchState, whose X-node voltages are those
/// of their question, and the general path as a SavedState.
struct StoredOutage {
  Change change;
  std::optional<peer::Scope> scope;
  double share = 1;
  /// Its X-node voltages, slack and modes are those after the outage. So are its buses' voltages if it `is_whole`, and
  /// otherwise they are the base case's.
  State state;
  bool is_whole = false;
  std::vector<float> flow_sketch;  ///< A SavedState of 0.3.0 has none.
};

/// With the voltages of the X-nodes alone, or of every node, and the modes that differ from those of `base`.
center::SavedState save_outage(const Interior& interior, const Change& change, const BaseSolution& base, bool whole);
StoredOutage load_outage(const center::OutageState& saved, const BaseSolution& base);

/// How a mode that differs from the base case's is stored.
std::uint32_t switch_code(Node bus, Mode mode);

}  // namespace tieline::solver
