#pragma once

#include <gmock/gmock.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/check.hpp"
#include "grid/model/model.hpp"

namespace tieline::grid::samples {

/// Buses 1 and 2 are in area 1, and 30 and 40 in area 2. Branch 2 is a phase-shifting tie from area 1, and branch 4
/// a tie from area 2. Generator 3 is out of service.
inline constexpr std::string_view four_buses = R"(function mpc = four_buses
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [
  1  3 0   0  0 0 1 1 0 400 1 1.1 0.9;
  2  1 100 20 0 0 1 1 0 400 1 1.1 0.9;
  30 2 0   0  0 0 2 1 0 220 1 1.1 0.9;
  40 1 50  0  0 5 2 1 0 400 1 1.1 0.9;
];
mpc.gen = [
  1  100 0 Inf -Inf 1.02 100 1 300 0;
  30 50  0 40  -40  1.01 100 1 80  10;
  30 0   0 40  -40  1.01 100 0 80  10;
];
mpc.branch = [
  1  2  0.01 0.1 0.02 100 110 120 0    0  1;
  2  30 0    0.2 0    200 0   0   1.05 10 1;
  30 40 0    0.1 0    0   0   0   0.98 0  1;
  40 1  0.02 0.3 0.04 300 0   0   0    0  1;
];
)";

Grid four_bus_grid();

/// `text` with its one `old_part` replaced.
std::string replaced(std::string_view text, std::string_view old_part, std::string_view new_part);

/// Connected, in one area, with gaps in its bus numbers and numbers that need all their digits.
Grid random_grid(std::uint64_t seed, int buses);

/// `text` with a few bytes changed, dropped or repeated.
std::string damaged(std::string_view text, std::uint64_t seed);

inline auto refuses_with(const std::string& words) {
  return testing::ThrowsMessage<InputError>(testing::HasSubstr(words));
}

/// Matches a DC terminal that is in service.
inline auto injects(std::int32_t line, BusIndex bus, double p_mw, double q_mvar) {
  using testing::Field;
  return testing::AllOf(Field(&DcTerminal::element, line), Field(&DcTerminal::bus, bus), Field(&DcTerminal::p_mw, p_mw),
                        Field(&DcTerminal::q_mvar, q_mvar), Field(&DcTerminal::in_service, true));
}

}  // namespace tieline::grid::samples
