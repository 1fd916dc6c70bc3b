#pragma once

// Several searches of one driver, which share their exchanges and their budget.

#include <algorithm>
#include <functional>
#include <vector>

#include "solver/continuation/coordinator.hpp"
#include "solver/side_by_side.hpp"

namespace tieline::solver {

template <typename Value>
using Job = std::function<Task<Value>(Coordinator&)>;

/// Leaves the job's count in `exchanges`.
template <typename Value>
Task<Value> run_counted(const Job<Value>& job, Coordinator coordinator, int& exchanges) {
  Value value = co_await job(coordinator);
  exchanges = coordinator.exchanges();
  co_return value;
}

/// Ends when all jobs have, or as soon as a result `is_enough`. A job that is cut short gives an empty value.
template <typename Value>
Task<std::vector<Value>> in_parallel(Coordinator& coordinator, std::vector<Job<Value>> jobs,
                                     std::function<bool(const Value&)> is_enough = {}) {
  std::vector<int> exchanges(jobs.size() + 1, coordinator.exchanges());
  std::vector<std::function<Task<Value>(Channel&)>> scripts;
  scripts.reserve(jobs.size());
  for (const Job<Value>& job : jobs) {
    scripts.emplace_back([&, &count = exchanges[scripts.size()]](Channel& channel) {
      return run_counted(job, coordinator.on(channel), count);
    });
  }
  auto results = co_await side_by_side<Value>(coordinator.channel(), std::move(scripts), std::move(is_enough), {},
                                              coordinator.may_use_threads());
  coordinator.catch_up(std::ranges::max(exchanges));
  std::vector<Value> values(results.size());
  std::transform(results.begin(), results.end(), values.begin(),
                 [](auto& result) { return std::move(result).value_or(Value{}); });
  co_return values;
}

}  // namespace tieline::solver
