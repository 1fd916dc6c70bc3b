#include "study/forecast.hpp"

#include <gtest/gtest.h>

#include "base/check.hpp"
#include "round/inputs.hpp"

namespace tieline::study {
namespace {

TEST(Forecast, ThatAnEarlierReleaseTookIsNotJudgedAgain) {
  const grid::Grid& grid = round::testing::Inputs::of(3, 150, 30, 4, false).models().begin()->second.grid;
  const std::string bus = "bus," + std::to_string(grid.buses.front().number);
  const std::string rows = "table,element,field,value,comment\n" + bus + ",pd,70,104\n" + bus + ",qd,5.5,104\nend,,,\n";
  EXPECT_THROW(grid::read_changes(rows, "new", grid), InputError);
  const grid::Snapshot forecast = read_forecast(rows, grid, grid);
  ASSERT_EQ(forecast.readings.size(), 2);
  EXPECT_EQ(forecast.readings.front().value, 70);
}

}  // namespace
}  // namespace tieline::study
