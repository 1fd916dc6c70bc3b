#pragma once

#include <memory>

#include "solver/area/settled.hpp"

namespace tieline::solver {

/// What an owner conducts its hard outages from.
struct OwnerView {
  std::shared_ptr<const Settled> area;
  PerCenter<peer::Equivalent> equivalents;  ///< Of every area. The values of their Jacobians are in the parts instead.
  std::shared_ptr<const Interconnection> interconnection;
};

std::shared_ptr<const OwnerView> view_interconnection(std::shared_ptr<const Settled> area,
                                                      const PerCenter<peer::Equivalent>& others);

/// Takes any one outage to the end. The owner's own area is evaluated in place, so the questions go only to the others.
std::shared_ptr<Conductor> conduct_alone(std::shared_ptr<const OwnerView> view, int outage);

}  // namespace tieline::solver
