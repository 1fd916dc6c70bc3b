#pragma once

// An area's J: the derivatives of its tie flows by its X-node voltages and the slack, with its interior in balance.

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "proto/solve.pb.h"
#include "solver/algebra/bordered_lu.hpp"
#include "solver/algebra/matrix.hpp"

namespace tieline::solver {

/// Over the half ties at the positions `ties`. `by_slack` is its last column.
Matrix boundary_jacobian(const BorderedLu& factors, std::span<const int> ties, std::span<const double> by_slack);
void add_boundary_jacobian(const BorderedLu& factors, std::span<const int> ties, std::span<const double> by_slack,
                           View<double> sum);

peer::Jacobian pack(const Matrix& jacobian);
/// The same in about a third of the bytes. It only steers the iteration, so no result is less exact for it.
peer::Jacobian rounded(const peer::Jacobian& packed, int x_count);
/// To three more bits, with which a base case needs one step less of Newton's method as often as not.
peer::Jacobian finely_rounded(const peer::Jacobian& packed, int x_count);
/// A rounded Jacobian as its change from an `earlier` one of the same size, and back again to the bit.
peer::Jacobian change_from(const peer::Jacobian& earlier, const peer::Jacobian& whole, int x_count);
peer::Jacobian with_change(const peer::Jacobian& earlier, const peer::Jacobian& change, int x_count);
Matrix unpack(const peer::Jacobian& packed, int x_count);
/// What `to` has more than `from`, rounded more coarsely than `to` would be. Unpacking gives that matrix.
peer::Jacobian rough_difference(const Matrix& from, const Matrix& to);

/// Unpacks Jacobians of one size, of which each may be the change from the one before.
class JacobianReader {
 public:
  explicit JacobianReader(int x_count) : x_count_(x_count) {}

  Matrix read(const peer::Jacobian& packed);

 private:
  int x_count_;
  std::optional<std::uint64_t> last_id_;  ///< Unset unless that was rounded.
  std::vector<float> steps_;              ///< Its rows'.
  std::vector<std::int32_t> counts_;
};

/// Whether Newton's method would converge noticeably faster with `fresh`.
bool has_moved(const Matrix& old, const Matrix& fresh);

}  // namespace tieline::solver
