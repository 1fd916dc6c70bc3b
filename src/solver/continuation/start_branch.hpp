#pragma once

// An outage's start has the voltages of the base solution, which is on the upper branch, and its matrices of
// area/blend.hpp differ from that one's in a few rows: M + U V^T in place of M. As the outage fades in,
//
//   det(M + s U V^T) = det(M) det(1 + s V^T M^-1 U)
//
// so a mode turns round for each negative eigenvalue of the small matrix R = 1 + V^T M^-1 U. The start is upper too if
// the same modes turn with the whole load as with none. Mostly none does, unless a series capacitor is lost.
//
// An owner knows the other areas only with their load. So R is exact with the whole load, and with none it is right as
// far as they hardly feel the outage, or have no negative reactance that could turn a mode there.

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "solver/continuation/linearisation.hpp"

namespace tieline::solver {

class Reduction;

enum class StartBranch : std::uint8_t {
  unknown,
  lower,  ///< The determinant has another sign with the load than without, and the other areas hardly feel that.
  upper_unless_opposed,  ///< Unless another area has opposed plants.
  upper
};

/// One for all outages of an owner. Its threads share it, and the first factors it.
class BaseBranch {
 public:
  /// `base` gives the owner's area at the base solution, evaluated. `others` is reduced to its X-nodes.
  BaseBranch(std::function<Interior()> base, std::shared_ptr<const Reduction> others);
  ~BaseBranch();

  /// The other areas have lost nothing but their halves of the owner's dead ties.
  [[nodiscard]] StartBranch of_start(const Linearisation& start) const;
  /// Whether a root lies below a nose inside the owner's area. With the X-nodes held, the determinant then has another
  /// sign with the load than without, while the boundary system keeps the base solution's signs. False if that is not
  /// plain.
  [[nodiscard]] bool is_below_own_nose(const Linearisation& root) const;

 private:
  class Factored;

  /// Factors it on first use.
  [[nodiscard]] const Interior& factored_base() const;

  std::function<Interior()> make_base_;
  std::shared_ptr<const Reduction> others_;
  mutable std::once_flag once_;
  mutable std::optional<Interior> base_;
  mutable std::array<std::unique_ptr<const Factored>, 2> factored_;  ///< With no load, and with the whole.
};

}  // namespace tieline::solver
