// Each part of the count of noses by itself. On a network, another mostly turns the same root down.

#include "solver/continuation/island_blends.hpp"

#include <gtest/gtest.h>

namespace tieline::solver {
namespace {

/// Two areas on one tie, alike at every weight.
std::vector<AreaBlends> unloaded_areas() {
  Matrix jacobian(2, 3);
  jacobian[0][2] = -1;
  jacobian[1][1] = 1;
  return std::vector(2, AreaBlends{{0}, std::vector(blend_weights.size(), Blend{1, jacobian})});
}

TEST(TheSigns, OfEachAreaCountAtEveryWeight) {
  ASSERT_EQ(noses_of(unloaded_areas(), 1), Noses::none);
  for (std::size_t weight = 0; weight < blend_weights.size(); ++weight) {
    for (const int area : {0, 1}) {
      std::vector<AreaBlends> areas = unloaded_areas();
      areas[area].blends[weight].sign = -1;
      EXPECT_EQ(noses_of(areas, 1), Noses::some) << weight;
    }
  }
}

TEST(TheSigns, OfTheBoundaryCountUnlessAnAreasOwnMakesUpForThem) {
  for (std::size_t weight = 1; weight + 1 < blend_weights.size(); ++weight) {
    std::vector<AreaBlends> areas = unloaded_areas();
    areas[0].blends[weight].jacobian[1][1] = -3;
    EXPECT_EQ(noses_of(areas, 1), Noses::some) << weight;
    areas[0].blends[weight].sign = -1;
    EXPECT_EQ(noses_of(areas, 1), Noses::none) << weight;
  }
}

TEST(TwoModesOfTheBoundary, ThatPassThroughZeroTogetherAreNoses) {
  for (const double load : {0.7, 1.3}) {
    AreaBlends area{{0, 1}};
    for (const double weight : blend_weights) {
      Matrix jacobian(4, 5);
      jacobian[0][0] = jacobian[2][2] = 1;
      jacobian[0][2] = jacobian[2][0] = jacobian[0][4] = jacobian[2][4] = -1;
      jacobian[1][1] = jacobian[3][3] = 1 - load * weight;
      area.blends.push_back({1, jacobian});
    }
    EXPECT_EQ(noses_of(std::vector(2, area), 2), load > 1 ? Noses::some : Noses::none);
  }
}

}  // namespace
}  // namespace tieline::solver
