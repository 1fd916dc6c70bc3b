#pragma once

// Among many ties, most of a point is its reduction of the boundary system, and searches hold hundreds of points that
// they may never use again. A reduction can be made again to the last bit. So a process keeps only those that were last
// used, within one bound for all its drivers, and no result depends on that bound.

#include <cstddef>
#include <list>
#include <memory>
#include <optional>

namespace tieline::solver {

class UpdatedReduction;

inline constexpr std::size_t most_kept_reduction_bytes = std::size_t{512} << 20;

/// Lowers the bound, for a process that has little memory.
void limit_kept_reductions(std::size_t bytes);

/// The place of one point's reduction. Any thread may use it.
class KeptReduction {
 public:
  using Shared = std::shared_ptr<const UpdatedReduction>;

  KeptReduction() = default;
  KeptReduction(const KeptReduction&) = delete;
  KeptReduction& operator=(const KeptReduction&) = delete;
  ~KeptReduction();

  /// Null once it has been dropped.
  [[nodiscard]] Shared get() const;
  /// `bytes` leaves out what it shares with earlier ones.
  void keep(Shared reduction, std::size_t bytes) const;

 private:
  friend struct KeptReductions;

  mutable Shared reduction_;
  mutable std::size_t bytes_ = 0;
  mutable std::optional<std::list<const KeptReduction*>::iterator> place_;
};

}  // namespace tieline::solver
