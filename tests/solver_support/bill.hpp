#pragma once

// What one snapshot would cost each center on a machine of its own.

#include <mutex>
#include <vector>

#include "solver/solver.hpp"

namespace tieline::solver::testing {

/// Any thread may add to it.
class Bill {
 public:
  /// A driver's step. That of a base case has no center.
  void add_step(std::optional<CenterId> asker, double cpu_ms);
  void add_answer(std::optional<CenterId> asker, CenterId answerer, const peer::Question& question,
                  const peer::Answer& answer, double cpu_ms);
  void add_reduction(CenterId owner, double cpu_ms);

  /// Each exchange of the base case, each owner's outages, and the answers of the busiest areas.
  void print() const;

 private:
  struct Account {
    int messages = 0;
    std::size_t question_bytes = 0;
    std::size_t answer_bytes = 0;
    double cpu_ms = 0;
    double longest_answer_ms = 0;
  };

  mutable std::mutex mutex_;
  std::vector<Account> base_;  ///< Each step of the combiner, with the exchange that it starts.
  PerCenter<double> reductions_ms_;
  PerCenter<Account> owners_;
  PerCenter<Account> answerers_;
};

}  // namespace tieline::solver::testing
