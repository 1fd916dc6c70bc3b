#pragma once

// Holds a federation's report to the equations and the rules. Nothing here solves anything.

#include <fmt/core.h>

#include <exception>
#include <stdexcept>
#include <utility>
#include <vector>

#include "solver/results/report.hpp"
#include "solver_support/central_newton.hpp"

namespace tieline::solver::testing {

template <typename... Values>
void require(bool holds, fmt::format_string<Values...> what, Values&&... values) {
  if (!holds) {
    throw std::runtime_error(fmt::format(what, std::forward<Values>(values)...));
  }
}

/// The first result that `judge` gives for any of `choices`. If it faults them all, the first fault is thrown.
template <typename Choice, typename Judge>
auto first_without_fault(const std::vector<Choice>& choices, const Judge& judge) {
  std::exception_ptr first;
  for (const Choice& choice : choices) {
    try {
      return judge(choice);
    } catch (const std::runtime_error&) {
      first = first ? first : std::current_exception();
    }
  }
  std::rethrow_exception(first);
}

/// A report, in the order of the whole grid.
struct Reported {
  CentralState state;
  /// Like `state.limit`. Beside a link of no impedance, a plant at a limit can be at its setpoint to seven digits.
  std::vector<int> limit_by_output;
  std::vector<Phasor> outputs;                   ///< By source.
  std::vector<std::pair<double, double>> flows;  ///< By branch, at each end.
  std::vector<double> scheduled_mw;              ///< By generator, and 0 for one that is out.
};

/// By bus, unchecked. Zero where there is none.
std::vector<Phasor> voltages_of(const AreaReport& report, const grid::Grid& grid);

/// Throws std::runtime_error at the first rule that is broken. `base` is null for the base case. The state has
/// the first of the permitted islands and references that the report fits.
Reported check_report(const AreaReport& report, const grid::Grid& grid, Physics physics, const Reported* base);

/// The same, for what all centers are told of a solved outage.
void check_public_part(const peer::OutageResult& result, const AreaReport& report, const grid::Grid& grid);

}  // namespace tieline::solver::testing
