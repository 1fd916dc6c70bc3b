#include "solver/area/known_jacobian.hpp"

#include <algorithm>

#include "solver/area/constants.hpp"

namespace tieline::solver {

const DenseLu& KnownJacobian::closed() const {
  std::call_once(once_, [this] {
    const int size = exact.rows();
    Matrix closed(size, size);
    for (int row = 0; row < size; ++row) {
      std::copy_n(exact[row], size, closed[row]);
      closed[row][row] += continuation::weak_surroundings_pu;
    }
    closed_ = DenseLu(std::move(closed));
  });
  return closed_;
}

}  // namespace tieline::solver
