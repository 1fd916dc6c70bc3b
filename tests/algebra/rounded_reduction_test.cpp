#include "solver/algebra/rounded_reduction.hpp"

#include <gtest/gtest.h>

#include <array>
#include <numeric>
#include <random>
#include <utility>

namespace tieline::solver {
namespace {

constexpr int area_count = 9;
constexpr int shared_count = 11;
constexpr int x_count = area_count * shared_count;

/// Each area shares some X-nodes with the next. Two of its own are joined by a link of that `stiffness`.
std::vector<BoundaryPart> ring_of_areas(double stiffness, std::mt19937& random) {
  constexpr int size = 4 * shared_count;
  std::vector<BoundaryPart> parts(area_count, {{}, Matrix(size, size + 1)});
  for (int first = 0; BoundaryPart & part : parts) {
    for (int place = 0; place < 2 * shared_count; ++place) {
      part.x_nodes.push_back((first + place) % x_count);
    }
    first += shared_count;
    std::generate_n(part.jacobian[0], size * (size + 1), [&] { return std::normal_distribution()(random); });
    for (int row = 0; row < size; ++row) {
      part.jacobian[row][row] += 20;
    }
    for (const auto& [near, far] : {std::pair(0, size - 2), {size - 2, 0}}) {
      part.jacobian[near][near] += stiffness;
      part.jacobian[near][far] -= stiffness;
    }
  }
  return parts;
}

TEST(ARoundedReduction, KeepsFiveDigitsHoweverStiffALinkIs) {
  std::mt19937 random(area_count);
  for (const auto& [stiffness, columns] : {std::pair(0.0, 1), {1e3, 19}, {1e7, 150}}) {
    const std::vector<BoundaryPart> parts = ring_of_areas(stiffness, random);
    std::vector<const BoundaryPart*> others(parts.size() - 1);
    std::iota(others.begin(), others.end(), &parts[1]);
    const Reduction exact(others, x_count, parts[0].x_nodes);
    Matrix steps(2 * x_count + 1, columns);
    for (int column = 0; column < columns; ++column) {
      steps[4 * shared_count + column][column] = steps[column % shared_count][column] = 1;
    }
    SingleMatrix rounded_steps(steps);
    exact.reduce(steps);
    exact.expand(steps);
    const RoundedReduction rounded(exact);
    rounded.reduce(rounded_steps);
    rounded.expand(rounded_steps);
    for (int entry = 0; entry < steps.rows() * columns; ++entry) {
      ASSERT_NEAR(rounded_steps[0][entry], steps[0][entry], 1e-5) << stiffness;
    }
  }
}

TEST(AReduction, SharesTheFrontsOverUnchangedPartsAndChangesNoBit) {
  std::mt19937 random(area_count);
  const std::vector<BoundaryPart> parts = ring_of_areas(0, random);
  const std::vector<BoundaryPart> changed = ring_of_areas(0, random);
  const std::vector<BoundaryPart> changed_again = ring_of_areas(0, random);
  std::vector<const BoundaryPart*> others(parts.size() - 1);
  std::iota(others.begin(), others.end(), &parts[1]);
  const auto steps_by = [](const Reduction& reduction) {
    Matrix steps(2 * x_count + 1, 1);
    std::iota(steps[0], steps[steps.rows()], 1.0);
    reduction.reduce(steps);
    reduction.expand(steps);
    const Matrix& equivalent = reduction.equivalent().jacobian;
    return std::pair(std::vector(steps[0], steps[steps.rows()]),
                     std::vector(equivalent[0], equivalent[equivalent.rows()]));
  };
  Reduction last(others, x_count, parts[0].x_nodes);
  for (const auto& [area, from] : {std::pair(1, &changed), {1, &changed_again}, {8, &changed}, {4, &changed}}) {
    others[area - 1] = &(*from)[area];
    Reduction next(others, x_count, parts[0].x_nodes, std::array{&std::as_const(last)});
    EXPECT_EQ(steps_by(next), steps_by(Reduction(others, x_count, parts[0].x_nodes))) << area;
    const auto is_shared = [&](const auto& front) { return std::ranges::count(last.fronts(), front) > 0; };
    EXPECT_TRUE(area == 1 || std::ranges::any_of(next.fronts(), is_shared)) << area;
    last = std::move(next);
  }
}

}  // namespace
}  // namespace tieline::solver
