#pragma once

#include <memory>

#include "solver/area/settled.hpp"

namespace tieline::solver {

class BaseBranch;

/// What an owner conducts its hard outages from.
struct OwnerView {
  std::shared_ptr<const Settled> area;
  PerCenter<peer::Equivalent> equivalents;  ///< Of every area. The values of their Jacobians are in the parts instead.
  std::shared_ptr<const Interconnection> interconnection;
  std::shared_ptr<const BaseBranch> base_branch;
  /// By X-node: the sum of the sizes in the reactive row of the area's part.
  PerCenter<std::vector<double>> reactive_stiffnesses_pu;
};

/// `others` has the equivalents of the other areas in the same island.
std::shared_ptr<const OwnerView> view_interconnection(std::shared_ptr<const Settled> area,
                                                      PerCenter<const peer::Equivalent*> others);

}  // namespace tieline::solver
