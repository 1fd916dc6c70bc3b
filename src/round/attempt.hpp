#pragma once

#include <memory>

#include "round/batches.hpp"
#include "round/equivalents.hpp"
#include "round/lead.hpp"
#include "round/sealer.hpp"

namespace tieline::round {

/// This replica's part in all that follows one base solution. Requests that come early wait for what they need.
class Attempt {
 public:
  explicit Attempt(Solve solve);
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;
  ~Attempt() { solve_.site.discard(settled_.release(), owner_.release()); }

  void serve(const Duty& duty);
  void keep(center::FinishedBatch finished);

 private:
  void settle(std::shared_ptr<const solver::AreaCase> area_case, Details::Held detail);
  void own(std::shared_ptr<const solver::AreaBase> settled, Equivalents::All others);
  void serve_equivalent(const Duty& duty);

  Solve solve_;
  Later<solver::AreaBase> settled_;
  Later<solver::OutageOwner> owner_;
  Equivalents equivalents_{solve_};
  Batches batches_{solve_, owner_};
  Lead lead_{solve_, batches_};
  Sealer sealer_{solve_};
};

}  // namespace tieline::round
