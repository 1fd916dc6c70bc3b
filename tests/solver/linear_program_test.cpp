#include "solver/relief/linear_program.hpp"

#include <gtest/gtest.h>

#include <array>
#include <limits>

namespace tieline::solver {
namespace {

constexpr double endless = std::numeric_limits<double>::infinity();

/// A cost, a row's entry, and the lower bounds of a column and of that row.
bool solves(const std::array<double, 4>& numbers) {
  LinearProgram program(std::array{numbers[0], 2.0});
  program.set_bounds(0, numbers[2], 10);
  program.set_bounds(1, 0, endless);
  program.add_row(std::array<LinearProgram::Entry, 2>{{{0, numbers[1]}, {1, 1}}}, numbers[3], endless);
  return program.solve();
}

TEST(LinearProgram, WithANumberThatClpCannotTakeHasNoSolution) {
  const std::array<double, 4> plain{1, 1, -endless, 1};
  EXPECT_TRUE(solves(plain));
  for (const double wild : {std::numeric_limits<double>::quiet_NaN(), endless, 1e30, 1e101}) {
    for (std::size_t place = 0; place < plain.size(); ++place) {
      std::array numbers = plain;
      numbers.at(place) = wild;
      EXPECT_FALSE(solves(numbers)) << wild << " at " << place;
    }
  }
}

}  // namespace
}  // namespace tieline::solver
