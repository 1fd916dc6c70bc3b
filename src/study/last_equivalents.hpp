#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "study/context.hpp"

namespace tieline::study {

/// The few centers that save this one's equivalent with every solution.
std::vector<CenterId> keepers_of(CenterId center, const Membership& membership);

/// The other centers' last equivalents at one replica. Among many centers, storing all would cost every snapshot a
/// large write. So only those that this center keeps, and those of absent centers, go to the disk, until the next
/// solution.
class LastEquivalents {
 public:
  LastEquivalents(const Context& context, Disk& disk);

  [[nodiscard]] std::optional<peer::LastEquivalent> of(CenterId center) const;
  /// 0 if there is none.
  [[nodiscard]] std::uint64_t newest_snapshot() const;
  void save(CenterId absent);
  void published();

 private:
  /// Adds the write, unless the disk has that equivalent already or is full.
  void stage(CenterId center, std::vector<Disk::Write>& writes);
  void commit(std::vector<Disk::Write> writes);
  void renew();

  const Context& context_;
  const round::LastSolve& last_solve_ = context_.host.last_solve;
  Disk& disk_;
  solver::PerCenter<peer::LastEquivalent> saved_;
  bool renews_soon_ = false;
  Scope scope_{context_.host.runtime};
};

}  // namespace tieline::study
