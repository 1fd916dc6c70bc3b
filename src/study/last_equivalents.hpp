#pragma once

#include <cstdint>
#include <optional>

#include "round/solve_host.hpp"

namespace tieline::study {

/// The other centers' last equivalents at one replica. Storing all would cost every snapshot a write, so only those of
/// absent centers go to the disk, until the next solution.
class LastEquivalents {
 public:
  LastEquivalents(const round::LastSolve& last_solve, Disk& disk);

  [[nodiscard]] std::optional<peer::LastEquivalent> of(CenterId center) const;
  /// 0 if there is none.
  [[nodiscard]] std::uint64_t newest_snapshot() const;
  void save(CenterId absent);
  void published(SnapshotId snapshot);

 private:
  const round::LastSolve& last_solve_;
  Disk& disk_;
  solver::PerCenter<peer::LastEquivalent> saved_;
};

}  // namespace tieline::study
