#include "solver/continuation/kept_reduction.hpp"

#include <algorithm>
#include <mutex>
#include <utility>
#include <vector>

namespace tieline::solver {

struct KeptReductions {
  /// Each thread works at a point or two, and would otherwise make those again for every step.
  static constexpr std::size_t least_count = 32;

  static KeptReductions& of_process() {
    static KeptReductions all;
    return all;
  }

  /// The caller frees it, once it has left the lock.
  KeptReduction::Shared drop(const KeptReduction& kept) {
    if (const auto place = std::exchange(kept.place_, std::nullopt)) {
      by_use.erase(*place);
      bytes -= kept.bytes_;
    }
    return std::move(kept.reduction_);
  }

  std::mutex mutex;
  std::list<const KeptReduction*> by_use;  ///< The last first.
  std::size_t bytes = 0;
  std::size_t most_bytes = most_kept_reduction_bytes;
};

void limit_kept_reductions(std::size_t bytes) {
  KeptReductions& all = KeptReductions::of_process();
  const std::scoped_lock lock(all.mutex);
  all.most_bytes = std::min(bytes, most_kept_reduction_bytes);
}

KeptReduction::~KeptReduction() {
  KeptReductions& all = KeptReductions::of_process();
  Shared dropped;
  const std::scoped_lock lock(all.mutex);
  dropped = all.drop(*this);
}

KeptReduction::Shared KeptReduction::get() const {
  KeptReductions& all = KeptReductions::of_process();
  const std::scoped_lock lock(all.mutex);
  if (place_) {
    all.by_use.splice(all.by_use.begin(), all.by_use, *place_);
  }
  return reduction_;
}

void KeptReduction::keep(Shared reduction, std::size_t bytes) const {
  KeptReductions& all = KeptReductions::of_process();
  std::vector<Shared> dropped;
  const std::scoped_lock lock(all.mutex);
  dropped.push_back(all.drop(*this));
  reduction_ = std::move(reduction);
  bytes_ = bytes;
  place_ = all.by_use.insert(all.by_use.begin(), this);
  for (all.bytes += bytes; all.bytes > all.most_bytes && all.by_use.size() > KeptReductions::least_count;) {
    dropped.push_back(all.drop(*all.by_use.back()));
  }
}

}  // namespace tieline::solver
