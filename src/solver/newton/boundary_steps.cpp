#include "solver/newton/boundary_steps.hpp"

namespace tieline::solver {
namespace {

std::vector<const BoundaryPart*> pointers_to(const Parts& parts) {
  std::vector<const BoundaryPart*> pointers;
  for (const auto& part : parts) {
    pointers.push_back(part.get());
  }
  return pointers;
}

}  // namespace

std::shared_ptr<const Reduction> BoundarySteps::reduce(Parts quiet) {
  if (!reduced_ || quiet != quiet_) {
    quiet_ = std::move(quiet);
    reduced_ = std::make_shared<const Reduction>(pointers_to(quiet_), x_count_, shared_);
  }
  return reduced_;
}

const BoundaryLu& BoundarySteps::factor(Parts busy, std::shared_ptr<const Reduction> rest) {
  if (busy != busy_ || rest != rest_) {
    busy_ = std::move(busy);
    rest_ = std::move(rest);
    std::vector<const BoundaryPart*> parts = pointers_to(busy_);
    parts.push_back(&rest_->equivalent());
    whole_.emplace(parts, x_count_);
  }
  return *whole_;
}

}  // namespace tieline::solver
