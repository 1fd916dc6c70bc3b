#include "solver/results/state_groups.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace tieline::solver {
namespace {

/// States whose X-nodes move in three patterns, by sizes that spread over `decades`.
std::vector<center::BatchState> drawn_states(int x_nodes, int count, double decades) {
  std::mt19937 random(x_nodes + count);
  std::uniform_real_distribution<double> draw(-1, 1);
  std::string exponents(x_nodes, 0);
  std::ranges::generate(exponents, [&] { return 22 + random() % 6; });
  const BoundaryGrid grid(exponents);
  Matrix patterns(3, 2 * x_nodes + 1);
  std::generate(patterns[0], patterns[3], [&] { return draw(random); });
  std::vector<center::BatchState> states(count);
  for (center::BatchState& state : states) {
    std::vector<double> boundary(patterns.columns());
    for (int pattern = 0; pattern < patterns.rows(); ++pattern) {
      const double size = 1e-3 * draw(random) * std::pow(10, decades * draw(random) / 2);
      for (int row = 0; row < patterns.columns(); ++row) {
        boundary[row] += size * patterns[pattern][row];
      }
    }
    grid.round(boundary);
    state.set_boundary(grid.pack(boundary));
    state.set_exponents(exponents);
    state.mutable_lines()->Resize(static_cast<int>(random() % 2), random() % 1000);
  }
  return states;
}

/// They get the even ranks, and come last to first.
center::PackedStateGroup packed(const std::vector<center::BatchState>& states) {
  StateGroupWriter writer(7, states.front().exponents());
  for (auto index = std::ssize(states); index-- > 0;) {
    center::BatchState rest;
    *rest.mutable_lines() = states[index].lines();
    writer.add(2 * index, states[index].boundary(), rest.SerializeAsString());
  }
  return std::move(writer).finish();
}

void expect_read_back(const std::vector<center::BatchState>& states) {
  const StateGroup group(packed(states));
  std::vector<center::OutageState> found;
  for (std::int64_t index = 0; index < std::ssize(states); ++index) {
    group.find(2 * index, found);
    group.find(2 * index + 1, found);
    ASSERT_EQ(found.size(), index + 1);
    ASSERT_EQ(found.back().island(), 7);
    ASSERT_EQ(found.back().batch().SerializeAsString(), states[index].SerializeAsString()) << index;
  }
}

TEST(StateGroups, GiveEveryStateBackToTheLastBit) {
  for (const int x_nodes : {0, 1, 2, 9, 70}) {
    for (const int count : {1, 5, 120, 121, 1500}) {
      // The widest spread has boundaries of zeros, and some that are too large to be predicted.
      for (const double decades : {0, 6, 12}) {
        SCOPED_TRACE(testing::Message() << x_nodes << " X-nodes, " << count << " states, decades " << decades);
        expect_read_back(drawn_states(x_nodes, count, decades));
      }
    }
  }
}

TEST(StateGroups, BoundariesThatMoveTogetherTakeUnderThreeBitsForEachValue) {
  EXPECT_LT(8 * packed(drawn_states(70, 1500, 1)).ByteSizeLong(), 3 * 140 * 1500);
}

TEST(StateGroups, AMalformedGroupIsRefused) {
  const std::vector<std::function<void(center::PackedStateGroup&)>> flaws = {
      [](auto& group) { group.mutable_predictor()->set_pivots(0, 18); },
      [](auto& group) { group.mutable_predictor()->set_pivots(1, group.predictor().pivots(0)); },
      [](auto& group) { group.mutable_predictor()->set_fraction_bits(0, 40); },
      [](auto& group) { group.mutable_predictor()->clear_weights(); },
      [](auto& group) { group.mutable_boundaries()->RemoveLast(); },
      [](auto& group) { group.mutable_rests()->pop_back(); }};
  for (const auto& flaw : flaws) {
    center::PackedStateGroup group = packed(drawn_states(9, 200, 1));
    flaw(group);
    EXPECT_THROW(StateGroup{group}, std::runtime_error);
  }
}

}  // namespace
}  // namespace tieline::solver
