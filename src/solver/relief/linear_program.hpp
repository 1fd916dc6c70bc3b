#pragma once

// A linear program that grows between solves, by COIN-OR's Clp.

#include <memory>
#include <span>
#include <vector>

class ClpSimplex;

namespace tieline::solver {

class LinearProgram {
 public:
  struct Entry {
    int column = 0;
    double value = 0;
  };

  /// A column for each cost. They are held at 0.
  explicit LinearProgram(std::span<const double> costs);
  LinearProgram(const LinearProgram&) = delete;
  LinearProgram& operator=(const LinearProgram&) = delete;
  ~LinearProgram();

  // Bounds may be infinite.

  int add_column(double cost, double low, double high);
  /// Of one that it began with.
  void set_bounds(int column, double low, double high);
  int add_row(std::span<const Entry> entries, double low, double high);

  /// Finds the least cost, from the last basis. False if there is none, or some number is too large or no number.
  [[nodiscard]] bool solve();
  [[nodiscard]] double value(int column) const;
  [[nodiscard]] double cost() const;
  /// What a unit more of room in that row would save.
  [[nodiscard]] double price(int row) const;

 private:
  /// Clp copies its whole matrix for each addition, so they wait here for the next solve.
  struct Additions;

  std::unique_ptr<ClpSimplex> simplex_;
  std::unique_ptr<Additions> added_;
};

}  // namespace tieline::solver
