#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <numeric>
#include <random>

#include "solver/algebra/bordered_lu.hpp"
#include "solver/algebra/boundary_system.hpp"
#include "solver/algebra/dense.hpp"
#include "solver/algebra/elimination_tree.hpp"
#include "solver/algebra/quadratic_form.hpp"
#include "solver/algebra/vectors.hpp"
#include "solver/continuation/updated_reduction.hpp"
#include "solver/new_threads.hpp"

namespace tieline::solver {
namespace {

double draw(std::mt19937& random) {
  return std::uniform_real_distribution(-1.0, 1.0)(random);
}

Matrix random_matrix(int rows, int columns, std::mt19937& random) {
  Matrix matrix(rows, columns);
  std::generate_n(matrix[0], rows * columns, [&] { return draw(random); });
  return matrix;
}

void expect_product(const Matrix& a, const Matrix& x, const Matrix& product) {
  for (int row = 0; row < a.rows(); ++row) {
    for (int column = 0; column < x.columns(); ++column) {
      double sum = 0;
      for (int k = 0; k < a.columns(); ++k) {
        sum += a[row][k] * x[k][column];
      }
      ASSERT_NEAR(sum, product[row][column], 1e-8) << row << ", " << column;
    }
  }
}

TEST(DenseLu, SolvesAtEverySizeOnEveryInstructionSet) {
  for (const auto target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    std::mt19937 random(1);
    for (const int size : {1, 2, 3, 7, 16, 33, 100, 411}) {
      const Matrix matrix = random_matrix(size, size, random);
      const Matrix sides = random_matrix(size, size % 37 + 1, random);
      Matrix solution = sides;
      DenseLu(matrix).solve(solution.view());
      expect_product(matrix, solution, sides);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

// The depths end within a vector, with one, and just past the most that is taken at once.
TEST(AProduct, OfFewColumnsIsRightAtEveryDepthAndTouchesNoOtherColumn) {
  for (const auto target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    std::mt19937 random(6);
    for (int columns = 1; columns <= 9; ++columns) {
      for (const int depth : {1, 7, 8, 9, 17, 32, 37, 64, 67, 1024, 1025, 2051}) {
        const Matrix a = random_matrix(19, depth, random);
        const Matrix b = random_matrix(depth, columns + 1, random);
        Matrix c(a.rows(), b.columns());
        SingleMatrix single(c);
        multiply_add(c.view().part(0, 0, c.rows(), columns), 1, a.view(), b.view().part(0, 0, depth, columns));
        multiply_add(single.view().part(0, 0, c.rows(), columns), 1, SingleMatrix(a).view(),
                     SingleMatrix(b).view().part(0, 0, depth, columns));
        Matrix without_last = b;
        set_columns(Matrix(depth, 1), std::array{columns}, without_last);
        expect_product(a, without_last, c);
        EXPECT_TRUE(std::equal(c[0], c[c.rows()], single[0], [](double x, float y) { return std::abs(x - y) < 1e-3; }));
      }
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(AProduct, ReadsAndWritesPickedRowsWhereTheyStand) {
  std::mt19937 random(2);
  for (const int size : {1, 13, 210}) {
    std::vector<int> order(3 * size);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, random);
    const auto read = std::span(order).first(size);
    const auto written = std::span(order).last(size);
    const Matrix a = random_matrix(size, size, random);
    Matrix whole = random_matrix(3 * size, size / 2 + 3, random);
    scatter(Matrix(size, whole.columns()), written, whole);
    const Matrix before = whole;
    multiply_add(pick(whole.view(), written), 1, a.view(), pick<const double>(whole.view(), read));
    expect_product(a, gather(before, read), gather(whole, written));
    for (const int row : std::span(order).first(2 * size)) {
      EXPECT_TRUE(std::equal(whole[row], whole[row + 1], before[row]));
    }
  }
}

// With every other entry at -c, the least eigenvalue of a unit diagonal is 1 - (size - 1) c.
TEST(AQuadraticForm, IsPositiveUpToItsEdgeAtAnyScale) {
  for (const int size : {2, 3, 20}) {
    for (const double share : {0.1, 0.69, 0.999, 1.001}) {
      Matrix form(size, size);
      for (int row = 0; row < size; ++row) {
        for (int column = 0; column < size; ++column) {
          form[row][column] = std::ldexp(row == column ? 1 : -share / (size - 1), -row - column);
        }
      }
      EXPECT_EQ(is_positive_definite(form), share < 1) << size << ", " << share;
      form[0][0] = -1;
      EXPECT_FALSE(is_positive_definite(form));
    }
  }
}

TEST(DenseLu, GivesTheSignOfTheDeterminant) {
  std::mt19937 random(4);
  for (int trial = 0; trial < 100; ++trial) {
    const Matrix m = random_matrix(3, 3, random);
    double determinant = 0;
    for (int i = 0; i < 3; ++i) {
      determinant += m[0][i] * (m[1][(i + 1) % 3] * m[2][(i + 2) % 3] - m[1][(i + 2) % 3] * m[2][(i + 1) % 3]);
    }
    EXPECT_EQ(DenseLu(m).sign(), determinant > 0 ? 1 : -1);
  }
}

// Eleven entries end within a vector of every width.
TEST(Vectors, AreTakenWholeAndKeepANan) {
  std::vector<double> a(11, 0.01);
  std::vector<double> b(11, 0.0);
  a.back() = -0.04;
  b.back() = -2;
  b.front() = 1;
  EXPECT_NEAR(dot(a, b), 0.09, 1e-15);
  EXPECT_NEAR(largest_along(a, 0.5, b), 1.04, 1e-15);
  const auto [least, most] = range_within(a, b, 0.1);
  EXPECT_NEAR(least, -0.07, 1e-15);
  EXPECT_NEAR(most, 0.03, 1e-15);
  EXPECT_LT(std::abs(from_polar(a, b).back() + std::polar(0.04, -2.0)), 1e-16);
  a[3] = std::nan("");
  EXPECT_TRUE(std::isnan(largest_along(a, 0.5, b)));
}

/// The sizes of the interior and the border. The larger system fills in until its last rows make panels.
class BorderedSystem : public testing::TestWithParam<std::pair<int, int>> {};
INSTANTIATE_TEST_SUITE_P(BorderedLu, BorderedSystem, testing::Values(std::pair(60, 7), std::pair(1000, 80)));

TEST_P(BorderedSystem, IsSolvedThroughItsSchurComplementAndGivesSensitivities) {
  std::mt19937 random(2);
  const int interior = GetParam().first;
  const int border = GetParam().second;
  const int count = interior + border;
  std::vector<std::pair<Node, Node>> edges;
  for (Node node = 1; node < count; ++node) {
    edges.emplace_back(node, random() % std::min(node, interior));
    edges.emplace_back(node, random() % std::min(node, interior));
  }
  const auto pattern = std::make_shared<Pattern>(count, interior, edges);
  EXPECT_EQ(std::ranges::any_of(pattern->runs(), &Pattern::Run::is_panel), interior > 100);
  std::vector<Block> entries(pattern->slot_count());
  Matrix dense(2 * count, 2 * count);
  const auto add = [&](Node row, Node column, double diagonal) {
    Block& block = entries[pattern->slot(row, column)];
    double* values[] = {&block.p_by_angle, &block.p_by_magnitude, &block.q_by_angle, &block.q_by_magnitude};
    for (int i = 0; i < 4; ++i) {
      const double value = draw(random) + (i % 3 == 0 ? diagonal : 0);
      *values[i] += value;
      dense[2 * row + i / 2][2 * column + i % 2] += value;
    }
  };
  for (Node node = 0; node < count; ++node) {
    add(node, node, 20);
  }
  for (const auto& [from, to] : edges) {
    add(from, to, 0);
    add(to, from, 0);
  }
  int filled = 0;
  const auto fill = [&](int position, std::span<Block> blocks) {
    const auto [lower, pivot, upper, end] = pattern->rows()[position];
    std::copy(entries.begin() + lower, entries.begin() + pivot, blocks.begin() + lower);
    std::copy(entries.begin() + upper, entries.begin() + end, blocks.begin() + upper);
    blocks[pattern->diagonal_slots()[position]] = entries[pattern->diagonal_slots()[position]];
    ++filled;
  };
  const BorderedLu earlier(pattern, fill);
  // One row turns the determinant's sign, and the factors are mended for it.
  const Node changed = interior - 1;
  add(changed, changed, 0);
  entries[pattern->diagonal_slot(changed)].q_by_magnitude -= 40;
  dense[2 * changed + 1][2 * changed + 1] -= 40;
  filled = 0;
  const BorderedLu factors(earlier, std::array{changed}, fill);
  EXPECT_LT(filled, count * 2 / 3);
  EXPECT_EQ(factors.sign(), -earlier.sign());
  const BorderedLu in_place(BorderedLu(earlier, {}, fill), std::array{changed}, fill);
  EXPECT_EQ(in_place.sign(), factors.sign());
  EXPECT_TRUE(std::ranges::equal(std::as_bytes(in_place.blocks()), std::as_bytes(factors.blocks())));

  const Matrix side = random_matrix(2 * count, 1, random);
  Matrix solution = side;
  const std::span pairs(reinterpret_cast<Pair*>(solution[0]), count);
  Matrix schur(2 * border, 2 * border);
  std::vector<int> all(border);
  std::iota(all.begin(), all.end(), 0);
  factors.add_schur_complement(all, schur.view());
  factors.forward(pairs);
  DenseLu(schur).solve(solution.view().part(2 * interior, 0, 2 * border, 1));
  factors.backward(pairs);
  expect_product(dense, solution, side);

  // Residuals A x must be given the weights that sum x and C x.
  const Matrix weights = random_matrix(2 * count, 1, random);
  Matrix slopes = weights;
  factors.sensitivities({reinterpret_cast<Pair*>(slopes[0]), static_cast<std::size_t>(count)});
  for (int column = 0; column < 2 * interior; ++column) {
    double sum = 0;
    for (int row = 0; row < 2 * count; ++row) {
      sum += dense[row][column] * (row < 2 * interior ? slopes[row][0] : -weights[row][0]);
    }
    EXPECT_NEAR(sum, weights[column][0], 1e-8) << column;
  }
}

/// Gives the parts random Jacobians.
void expect_solution(std::vector<BoundaryPart> parts, int x_count, std::mt19937& random) {
  Matrix whole(2 * x_count, 2 * x_count + 1);
  std::vector<const BoundaryPart*> pointers;
  for (BoundaryPart& part : parts) {
    const int size = 2 * static_cast<int>(part.x_nodes.size());
    const auto global = [&](int i) { return i == size ? 2 * x_count : 2 * part.x_nodes[i / 2] + i % 2; };
    part.jacobian = random_matrix(size, size + 1, random);
    for (int i = 0; i < size * (size + 1); ++i) {
      whole[global(i / (size + 1))][global(i % (size + 1))] += part.jacobian[i / (size + 1)][i % (size + 1)];
    }
    pointers.push_back(&part);
  }

  const Matrix sides = random_matrix(2 * x_count + 1, 5, random);
  Matrix steps = sides;
  BoundaryLu(pointers, x_count).solve(steps);
  expect_product(whole, steps, sides);
  EXPECT_EQ(steps[2 * parts[0].x_nodes[0]][0], 0);
}

TEST(BoundaryLu, MatchesTheAssembledSystem) {
  std::mt19937 random(3);
  constexpr int x_count = 50;
  std::vector<BoundaryPart> parts(8);
  for (int x_node = 0; x_node < x_count; ++x_node) {
    const auto first = random() % (parts.size() - 1);
    parts[first].x_nodes.push_back(x_node);
    if (x_node % 9 != 0) {  // The others are open at one end.
      parts[(first + 1 + random() % 2) % (parts.size() - 1)].x_nodes.push_back(x_node);
    }
  }
  expect_solution(parts, x_count, random);
}

TEST(AReduction, ExpandsItsBranchesOnSpareThreadsToTheSameBits) {
  constexpr int ties = 50;
  constexpr int x_count = 16 * ties;
  std::mt19937 random(7);
  std::vector<BoundaryPart> ring(x_count / ties);
  std::vector<const BoundaryPart*> parts;
  for (BoundaryPart& part : ring) {
    for (int place = 0; place < 2 * ties; ++place) {
      part.x_nodes.push_back((static_cast<int>(parts.size()) * ties + place) % x_count);
    }
    part.jacobian = random_matrix(4 * ties, 4 * ties + 1, random);
    parts.push_back(&part);
  }
  std::vector<int> kept = ring.front().x_nodes;  // These cut the ring in two.
  kept.insert(kept.end(), ring[ring.size() / 2].x_nodes.begin(), ring[ring.size() / 2].x_nodes.end());
  const Reduction reduction(parts, x_count, kept);
  Matrix alone = random_matrix(2 * x_count + 1, 100, random);
  Matrix shared = alone;
  reduction.expand(alone);
  NewThreads spare;
  std::jthread([&] {
    spare.serve_this_thread();
    reduction.expand(shared);
  }).join();
  EXPECT_FALSE(spare.threads.empty());
  EXPECT_TRUE(std::equal(alone[0], alone[alone.rows()], shared[0]));
}

TEST(BoundaryLu, EliminatesSmallMembersTogetherWithTheAreaThatTheyHangOn) {
  std::mt19937 random(4);
  constexpr int x_count = 80;
  constexpr int between_hosts = 20;
  std::vector<BoundaryPart> parts(22);
  for (int x_node = 0; x_node < x_count; ++x_node) {
    const bool is_between = x_node < between_hosts;
    parts[is_between ? 0 : x_node / 10 % 2].x_nodes.push_back(x_node);
    parts[is_between ? 1 : 2 + (x_node - between_hosts) / 3].x_nodes.push_back(x_node);
  }
  expect_solution(parts, x_count, random);
  std::vector<std::vector<int>> x_nodes(parts.size());
  std::ranges::transform(parts, x_nodes.begin(), &BoundaryPart::x_nodes);
  EXPECT_EQ(EliminationTree(x_nodes, x_count, {}).mergers.size(), 3);
}

// A ladder, in which a change at one end fades by a factor of 14 with each rung.
TEST(BorderedLu, KeepsTheRowsAtWhichAChangeHasFaded) {
  constexpr int count = 200;
  std::vector<std::pair<Node, Node>> edges;
  for (Node node = 1; node < count; ++node) {
    edges.emplace_back(node - 1, node);
  }
  const auto pattern = std::make_shared<Pattern>(count, count - 1, edges);
  double first_diagonal = 4;
  int filled = 0;
  const auto fill = [&](int position, std::span<Block> blocks) {
    const Node node = pattern->node_at(position);
    for (Node column = std::max(node - 1, 0); column < std::min(node + 2, count); ++column) {
      const double entry = column != node ? -1 : (node == 0 ? first_diagonal : 4);
      blocks[pattern->slot(node, column)] = {entry, 0, 0, entry};
    }
    ++filled;
  };
  const BorderedLu earlier(pattern, fill);
  first_diagonal = 2;
  filled = 0;
  const BorderedLu kept(earlier, std::array{0}, fill, [](Node) { return 1e-6; });
  EXPECT_LT(filled, 10);
  EXPECT_EQ(kept.border_mark(), earlier.border_mark());
  const BorderedLu exact(earlier, std::array{0}, fill);
  EXPECT_NE(exact.border_mark(), earlier.border_mark());

  const auto solved = [](const BorderedLu& factors) {
    std::vector<Pair> side(count, {1, 1});
    factors.forward(side);
    factors.backward(side);
    return side;
  };
  EXPECT_TRUE(
      std::ranges::equal(solved(kept), solved(exact), [](Pair a, Pair b) { return std::abs(a.p - b.p) < 1e-5; }));
}

TEST(UpdatedReduction, SolvesTheUpdatedSystemAndGivesItsSign) {
  std::mt19937 random(5);
  constexpr int x_count = 9;
  constexpr int rows = 2 * x_count + 1;
  for (int trial = 0; trial < 20; ++trial) {
    std::vector<BoundaryPart> parts{{{0, 1, 2, 3, 4}}, {{3, 4, 5, 6}}, {{2, 5, 6, 7, 8}}};
    for (BoundaryPart& part : parts) {
      const int size = 2 * static_cast<int>(part.x_nodes.size());
      part.jacobian = random_matrix(size, size + 1, random);
    }
    const Matrix by_slack = random_matrix(rows, 1, random);
    BoundaryPart whole{{0, 1, 2, 3, 4, 5, 6, 7, 8}, Matrix(rows - 1, rows)};
    set_columns(gather(by_slack, rows_of(whole.x_nodes)), std::array{rows - 1}, whole.jacobian);
    std::vector<Update> updates;
    std::vector<const BoundaryPart*> pointers;
    for (const BoundaryPart& part : parts) {
      pointers.push_back(&part);
      std::vector<int> places = rows_of(part.x_nodes);
      Matrix changed = part.jacobian;
      // The trials take every choice of the parts that have one.
      if (const int size = changed.rows(); (trial >> (pointers.size() - 1)) % 2 == 1) {
        updates.push_back({places, random_matrix(size, 2, random), random_matrix(2, size, random)});
        multiply_add(changed.view().part(0, 0, size, size), 1, updates.back().flows.view(),
                     updates.back().directions.view());
      }
      places.push_back(rows - 1);
      for (int row = 0; row < part.jacobian.rows(); ++row) {
        for (int column = 0; column < part.jacobian.columns(); ++column) {
          whole.jacobian[places[row]][places[column]] += changed[row][column];
        }
      }
    }

    const Matrix sides = random_matrix(rows, 2, random);
    Matrix steps = sides;
    const UpdatedReduction updated(std::make_shared<Reduction>(pointers, x_count, std::vector{0, 1, 8}), updates,
                                   by_slack, steps);
    const GaugedLu kept(updated.equivalent());
    Matrix later = sides;
    updated.reduce(later);
    for (Matrix* reduced : {&steps, &later}) {
      kept.solve(*reduced);
      updated.expand(*reduced);
      expect_product(whole.jacobian, *reduced, sides);
    }
    EXPECT_EQ(updated.sign() * kept.sign(), GaugedLu(whole).sign());
  }
}

}  // namespace
}  // namespace tieline::solver
