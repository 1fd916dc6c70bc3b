#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "study/context.hpp"

namespace tieline::study {

/// This center's model and readings for a study.
struct Inputs {
  std::shared_ptr<const solver::AreaSolver> solver;
  grid::Snapshot readings;
  peer::SealedArea names;  ///< Of the stored submission, as a solution gives them.
  bool is_changed = false;

  void lay_over(const grid::Snapshot& changes);
  /// The same for rows of a snapshot's file, and all the readings are then judged together. Throws InputError, naming
  /// `file_name` and the line.
  void apply(std::string_view rows, std::string_view file_name);
};

/// Gives null if this replica cannot get the snapshot's submission or its model.
void load_inputs(const Context& context, const Scope& scope, SnapshotId snapshot,
                 const std::function<void(std::shared_ptr<const Inputs>)>& done);

/// Why `load_inputs` gave nothing.
enum class Lack : std::uint8_t {
  no_readings,   ///< The center has confirmed none, or they are gone for good.
  out_of_reach,  ///< The siblings may have them.
  other,         ///< This replica has them by now, and may lack their model.
};
void explain_lack(const Context& context, SnapshotId snapshot, const std::function<void(Lack)>& done);

}  // namespace tieline::study
