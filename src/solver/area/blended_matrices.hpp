#pragma once

// An area's part of the matrices (1 - t) J0 + t J of area/blend.hpp, for any weight t.

#include <span>
#include <vector>

#include "solver/area/interior.hpp"

namespace tieline::solver {

class BlendedMatrices {
 public:
  /// One node's two rows.
  struct Row {
    std::vector<std::pair<Node, Block>> blocks;

    /// `step` is by node.
    [[nodiscard]] Pair times(std::span<const Pair> step) const;
  };

  /// `area` is evaluated, and outlives this.
  explicit BlendedMatrices(const Interior& area);

  /// An X-node that is held can take a group's bus out of its reach. This holds its members' buses in its place.
  void dissolve_groups();

  [[nodiscard]] BorderedLu factors(double weight) const;
  /// By slot.
  [[nodiscard]] std::vector<Block> blocks(double weight) const;
  /// Those whose rows differ in another state or network of the same model. A dark bus is not among them: with the rows
  /// that it had `before`, it hangs on the rest without acting on it.
  [[nodiscard]] std::vector<Node> nodes_changed_from(const BlendedMatrices& before) const;
  /// What their rows have gained.
  [[nodiscard]] std::vector<Row> changes_from(const BlendedMatrices& before, std::span<const Node> nodes,
                                              double weight) const;

 private:
  [[nodiscard]] AdmittanceRows admittances(double weight) const;
  [[nodiscard]] BorderedLu::RowFiller filler(const AdmittanceRows& rows, double weight) const;

  const Interior& area_;
  /// At flat voltages, admittances that are turned by the true voltages have the Jacobian J. That is linear in them.
  AdmittanceRows turned_;
  std::vector<Complex> series_;    ///< As the couplings.
  std::vector<Complex> unloaded_;  ///< By node.
  State flat_;
  std::vector<Complex> ones_;
  bool has_groups_ = true;
};

/// By node: the matrices' last column, which is the same at every weight.
std::vector<Pair> slack_column(const Interior& area);

}  // namespace tieline::solver
