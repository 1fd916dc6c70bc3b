// Times the linear algebra of one base-case exchange in several ways, on a study's stored voltages:
//
//   each area's factors and equivalent   KLU with dense right-hand sides; the bordered block LU
//   the boundary system                  one dense LU by Eigen, OpenBLAS or DenseLu; the Reduction
//
// Usage: compare_algebra STUDY

#include <fmt/core.h>
#include <suitesparse/klu.h>

#include <Eigen/Dense>
#include <Eigen/Sparse>
#include <chrono>
#include <map>
#include <numeric>

#include "grid/formats/study.hpp"
#include "grid/split/split.hpp"
#include "solver/algebra/boundary_system.hpp"
#include "solver/area/equations.hpp"

extern "C" void dgetrf_(int*, int*, double*, int*, int*, int*);  // NOLINT(readability-identifier-naming)

namespace tieline::solver {
namespace {

struct Entry {
  Node row;
  Node column;
  Block block;
};

template <typename Work>
double best_ms(Work work) {
  double best = 1e9;
  for (int run = 0; run < 7; ++run) {
    const auto start = std::chrono::steady_clock::now();
    work();
    best = std::min(best, std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start).count());
  }
  return best;
}

/// Series admittances alone, which give the pattern and the sizes of a real Jacobian.
std::vector<Entry> jacobian_of(const grid::Grid& area) {
  std::vector<Entry> entries;
  const auto add = [&](Node from, Node to, const grid::Circuit& circuit) {
    const Complex y = 1.0 / Complex(circuit.r_pu, circuit.x_pu);
    for (const auto& [near, far] : {std::pair(from, to), std::pair(to, from)}) {
      const EndFlow flow = end_flow(y, -y, {.voltage = 1}, {.voltage = 1});
      entries.insert(entries.end(), {{near, near, flow.by_near}, {near, far, flow.by_far}});
    }
  };
  for (const grid::Branch& branch : area.branches) {
    add(branch.from, branch.to, branch.circuit);
  }
  Node x_node = static_cast<Node>(area.buses.size());
  for (const grid::HalfTie& tie : area.ties) {
    add(tie.bus, x_node++, tie.circuit);
  }
  for (Node bus = 0; bus < std::ssize(area.buses); ++bus) {
    entries.push_back({bus, bus, {0.01, 0, 0, 0.01}});
  }
  return entries;
}

/// Milliseconds to refactor, and to form the equivalent. `schur` gets it.
std::pair<double, double> time_klu(const std::vector<Entry>& entries, int buses, int ties, Eigen::MatrixXd& schur) {
  std::vector<Eigen::Triplet<double>> triplets;
  for (const auto& [row, column, block] : entries) {
    triplets.insert(triplets.end(), {{2 * row, 2 * column, block.p_by_angle},
                                     {2 * row, 2 * column + 1, block.p_by_magnitude},
                                     {2 * row + 1, 2 * column, block.q_by_angle},
                                     {2 * row + 1, 2 * column + 1, block.q_by_magnitude}});
  }
  Eigen::SparseMatrix<double> whole(2 * (buses + ties), 2 * (buses + ties));
  whole.setFromTriplets(triplets.begin(), triplets.end());
  Eigen::SparseMatrix<double> a = whole.topLeftCorner(2 * buses, 2 * buses);
  klu_common common;
  klu_defaults(&common);
  klu_symbolic* symbolic = klu_analyze(2 * buses, a.outerIndexPtr(), a.innerIndexPtr(), &common);
  klu_numeric* numeric = klu_factor(a.outerIndexPtr(), a.innerIndexPtr(), a.valuePtr(), symbolic, &common);
  const double factor_ms =
      best_ms([&] { klu_refactor(a.outerIndexPtr(), a.innerIndexPtr(), a.valuePtr(), symbolic, numeric, &common); });
  const Eigen::SparseMatrix<double> c = whole.bottomLeftCorner(2 * ties, 2 * buses);
  Eigen::MatrixXd sides;
  const double schur_ms = best_ms([&] {
    sides = whole.topRightCorner(2 * buses, 2 * ties);
    klu_solve(symbolic, numeric, 2 * buses, 2 * ties, sides.data(), &common);
    schur = Eigen::MatrixXd(whole.bottomRightCorner(2 * ties, 2 * ties)) - c * sides;
  });
  klu_free_numeric(&numeric, &common);
  klu_free_symbolic(&symbolic, &common);
  return {factor_ms, schur_ms};
}

double time_bordered(const std::vector<Entry>& entries, int buses, int ties, Matrix& schur) {
  std::vector<std::pair<Node, Node>> edges;
  edges.reserve(entries.size());
  for (const Entry& entry : entries) {
    edges.emplace_back(entry.row, entry.column);
  }
  const auto pattern = std::make_shared<Pattern>(buses + ties, buses, edges);
  std::vector<Block> filled(pattern->slot_count());
  for (const auto& [row, column, block] : entries) {
    Block& sum = filled[pattern->slot(row, column)];
    sum = {sum.p_by_angle + block.p_by_angle, sum.p_by_magnitude + block.p_by_magnitude,
           sum.q_by_angle + block.q_by_angle, sum.q_by_magnitude + block.q_by_magnitude};
  }
  std::vector<int> border(ties);
  std::iota(border.begin(), border.end(), 0);
  return best_ms([&] {
    const BorderedLu factors(pattern, [&](int position, std::span<Block> blocks) {
      const auto [lower, pivot, upper, end] = pattern->rows()[position];
      std::copy(filled.begin() + lower, filled.begin() + pivot, blocks.begin() + lower);
      std::copy(filled.begin() + upper, filled.begin() + end, blocks.begin() + upper);
      blocks[pattern->diagonal_slots()[position]] = filled[pattern->diagonal_slots()[position]];
    });
    schur = Matrix(schur.rows(), schur.columns());
    factors.add_schur_complement(border, schur.view());
  });
}

void time_boundary(const std::vector<BoundaryPart>& parts, int x_count) {
  int size = 2 * x_count;
  Matrix dense(size, size);
  std::vector<const BoundaryPart*> pointers;
  for (const BoundaryPart& part : parts) {
    pointers.push_back(&part);
    for (int row = 0; row < part.jacobian.rows(); ++row) {
      for (int column = 0; column < part.jacobian.rows(); ++column) {
        dense[2 * part.x_nodes[row / 2] + row % 2][2 * part.x_nodes[column / 2] + column % 2] +=
            part.jacobian[row][column];
      }
    }
  }
  const Eigen::MatrixXd copy = Eigen::Map<Eigen::MatrixXd>(dense[0], size, size);
  Eigen::PartialPivLU<Eigen::MatrixXd> eigen;
  std::vector<int> pivots(size + 1);
  fmt::print("boundary system of {} unknowns, ms\n", size);
  fmt::print("  dense, Eigen     {:.1f}\n", best_ms([&] { eigen.compute(copy); }));
  fmt::print("  dense, OpenBLAS  {:.1f}\n", best_ms([&] {
               Matrix work = dense;
               dgetrf_(&size, &size, work[0], &size, pivots.data(), &pivots.back());
             }));
  fmt::print("  dense, DenseLu   {:.1f}\n", best_ms([&] { const DenseLu factors(dense); }));
  fmt::print("  Reduction        {:.1f}\n", best_ms([&] { const BoundaryLu factors(pointers, x_count); }));
}

void compare(const char* study) {
  std::map<TieId, int> x_nodes;
  std::vector<BoundaryPart> parts;
  fmt::print("buses  ties  KLU refactor  KLU equivalent  bordered LU, both  difference\n");
  for (const auto& [center, model] : grid::split(grid::read_study(study).grid, {})) {
    const int buses = static_cast<int>(model.grid.buses.size());
    const int ties = static_cast<int>(model.grid.ties.size());
    BoundaryPart& part = parts.emplace_back(std::vector<int>(), Matrix(2 * ties, 2 * ties + 1));
    for (const grid::HalfTie& tie : model.grid.ties) {
      part.x_nodes.push_back(x_nodes.try_emplace(tie.id, x_nodes.size()).first->second);
    }
    const std::vector<Entry> entries = jacobian_of(model.grid);
    Eigen::MatrixXd schur;
    const auto [factor_ms, schur_ms] = time_klu(entries, buses, ties, schur);
    const double bordered_ms = time_bordered(entries, buses, ties, part.jacobian);
    const Eigen::Map<Eigen::MatrixXd> ours(part.jacobian[0], 2 * ties + 1, 2L * ties);
    fmt::print("{:5} {:5} {:13.2f} {:15.2f} {:18.2f} {:11.1e}\n", buses, ties, factor_ms, schur_ms, bordered_ms,
               (ours.topRows(2 * ties).transpose() - schur).cwiseAbs().maxCoeff());
  }
  time_boundary(parts, static_cast<int>(x_nodes.size()));
}

}  // namespace
}  // namespace tieline::solver

int main(int count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  if (count != 2) {
    fmt::print(stderr, "usage: compare_algebra STUDY\n");
    return 2;
  }
  tieline::solver::compare(arguments[1]);
}
