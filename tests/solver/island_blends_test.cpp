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

/// Two areas on so many ties, each of whose magnitudes keeps half its stiffness under load, but for the first few.
bool is_plain(int ties, int weak_ties, double weak_stiffness) {
  AreaEnds area{.ends = {Matrix(2 * ties, 2 * ties + 1)}};
  for (int tie = 0; tie < ties; ++tie) {
    area.x_nodes.push_back(tie);
    for (int other = 0; other < ties; ++other) {
      area.ends.unloaded[2 * tie][2 * other] = other == tie ? ties - 1 : -1;
    }
    area.ends.unloaded[2 * tie][2 * ties] = -1;
    area.ends.unloaded[2 * tie + 1][2 * tie + 1] = 1;
  }
  area.ends.loaded = area.ends.unloaded;
  for (int tie = 0; tie < ties; ++tie) {
    area.ends.loaded[2 * tie + 1][2 * tie + 1] = tie < weak_ties ? weak_stiffness : 0.5;
  }
  return is_plainly_upper(std::vector(2, area), ties);
}

TEST(TheEnds, ShowNoRootUpperThatHasAReversedModeAmongHundreds) {
  EXPECT_TRUE(is_plain(200, 0, 0));
  EXPECT_TRUE(is_plain(200, 2, 0.2));
  for (const int weak_ties : {1, 2}) {
    for (const double stiffness : {0.0, -1e-6, -0.1, -0.25, -1.0, -1e6}) {
      EXPECT_FALSE(is_plain(200, weak_ties, stiffness)) << weak_ties << " at " << stiffness;
    }
  }
}

}  // namespace
}  // namespace tieline::solver
