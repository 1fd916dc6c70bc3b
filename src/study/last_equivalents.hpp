#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "study/context.hpp"
#include "study/last_solution.hpp"

namespace tieline::study {

/// That center's, if this one has sealed it with the solution. See round/keepers.hpp.
std::optional<peer::LastEquivalent> sealed_equivalent(CenterId center, const LastSolution& solution);

/// What one replica remembers of the others' equivalents, in case all keepers of one are absent too. Those of absent
/// centers go to the disk, until the next solution. Up to 0.9.0 the keepers' did too, and were in no seal.
class LastEquivalents {
 public:
  LastEquivalents(const Context& context, Disk& disk);

  /// None that is older than the `solution`, or than the latest that this replica knows.
  [[nodiscard]] std::optional<peer::LastEquivalent> of(CenterId center, std::uint64_t solution = 0) const;
  /// 0 if there is none.
  [[nodiscard]] std::uint64_t newest_snapshot() const;
  void save(CenterId absent);
  void published();

 private:
  void commit(std::vector<Disk::Write> writes);

  const Context& context_;
  const round::LastSolve& last_solve_ = context_.host.last_solve;
  Disk& disk_;
  solver::PerCenter<peer::LastEquivalent> saved_;
};

}  // namespace tieline::study
