#include "solver/batch/prediction.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

#include "base/malformed.hpp"
#include "solver/area/kink.hpp"

namespace tieline::solver {

Prediction::Prediction(const BoundaryPart& part, std::span<const float> kink, double base_slack)
    : jacobian_(&part.jacobian),
      kink_(static_cast<int>(kink.size()), 1),
      base_slack_(base_slack),
      fingerprint_(XXH3_64bits_withSeed(part.jacobian[0],
                                        sizeof(double) * part.jacobian.rows() * part.jacobian.columns(),
                                        XXH3_64bits(kink.data(), kink.size_bytes()))) {
  require(kink.empty() || kink_.rows() == part.jacobian.rows(), "a kink covers its area's live halves");
  std::ranges::copy(kink, kink_[0]);
}

void Prediction::add_to(Matrix& flows, const Matrix& boundaries) const {
  add_to({flows.view()}, {boundaries.view()});
}

void Prediction::add_to(Matrix& flows, const Matrix& boundaries, std::span<const int> rows) const {
  add_to(pick(flows.view(), rows.first(rows.size() - 1)), pick(boundaries.view(), rows));
}

void Prediction::add_to(PickedRows<double> flows, PickedRows<const double> boundaries) const {
  multiply_add(flows, 1, jacobian_->view(), boundaries);
  add_kink(flows, kink_, base_slack_, boundaries[boundaries.rows - 1]);
}

void add_kink(PickedRows<double> flows, const Matrix& kink, double base_slack, const double* slack_changes) {
  Matrix past(1, flows.columns);
  std::transform(slack_changes, slack_changes + past.columns(), past[0],
                 [base_slack](double change) { return past_zero(base_slack + change, base_slack); });
  multiply_add(flows.part(0, 0, kink.rows(), flows.columns), 1, kink.view(), {past.view()});
}

}  // namespace tieline::solver
