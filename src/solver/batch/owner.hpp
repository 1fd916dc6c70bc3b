#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "solver/algebra/rounded_reduction.hpp"
#include "solver/batch/batches.hpp"
#include "solver/batch/lane_area.hpp"
#include "solver/batch/memory.hpp"
#include "solver/codec/boundary_code.hpp"

namespace tieline::solver {

/// The rows of a boundary without the slack's.
inline std::span<const int> flow_rows(std::span<const int> rows) {
  return rows.first(rows.size() - 1);
}

/// For an area that is the whole island.
Surroundings empty_surroundings(const LaneArea& area);

/// What all of an owner's batches share: the rest of the interconnection, reduced to the owner's X-nodes.
class Owner : public OutageOwner, public std::enable_shared_from_this<Owner> {
 public:
  /// An area with a live tie, as the owner addresses it.
  struct Party {
    CenterId center{};
    std::vector<int> rows;  ///< Where its boundary stands among the interconnection's rows.
    BoundaryGrid grid;
    Prediction prediction;
    int first = 0;  ///< Where its flows start among those of all `others`.

    template <typename Value>
    [[nodiscard]] std::span<Value> part_of(std::span<Value> all_flows) const {
      return all_flows.subspan(first, rows.size() - 1);
    }
  };

  Owner(std::shared_ptr<const LaneArea> own_area, std::shared_ptr<const Interconnection> whole,
        std::vector<std::vector<int>> batches, GeneralPath general_path, OutageMemory& outage_memory);

  [[nodiscard]] std::shared_ptr<SolveDriver> conduct(std::size_t batch) const override;
  /// Of the interconnection: two for each X-node, and the slack's.
  [[nodiscard]] int row_count() const { return 2 * static_cast<int>(halves.size()) + 1; }
  /// For estimates. It is made when it is first needed, as is `steps_by_own_rows`.
  [[nodiscard]] const RoundedReduction& rounded() const;
  /// As BoundaryLu::solve, for sides that it has reduced.
  void solve_reduced(SingleMatrix& sides) const;
  /// How the whole boundary follows a unit step of each of `own_rows`.
  [[nodiscard]] const SingleMatrix& steps_by_own_rows() const;
  /// Several areas hold the island's voltages firmly, and more so than that one. Its last plant is then not the
  /// island's.
  [[nodiscard]] bool others_hold_voltage(CenterId center) const {
    return !firmest_.empty() && !firmest_.contains(center);
  }
  /// Whether one of those is left whole without these X-nodes, so that the areas may rely on that word.
  [[nodiscard]] bool keeps_a_firm_area(std::span<const int> dark_x_nodes) const;
  /// The frailties in the base case that a shallow dip in each area may reach. Any batch's answers give the same.
  [[nodiscard]] const PerCenter<double>& frailties_in_reach(const PerCenter<peer::Answer>& answers) const;

  const std::shared_ptr<const LaneArea> area;
  const std::shared_ptr<const Interconnection> interconnection;
  const GeneralPath general;
  OutageMemory& memory;
  OutageMemory::Ties ties;  ///< By X-node.
  BoundaryGrid grid;        ///< Of every X-node.
  std::vector<int> own_rows;
  BoundaryGrid own_grid;
  std::vector<Party> others;
  int others_rows = 0;      ///< Of their flows, in all.
  std::vector<int> halves;  ///< By X-node: how many live halves it has.
  /// Both are absent for an owner that is dark, whose outages all take the general path.
  std::shared_ptr<const Reduction> reduction;
  std::optional<Surroundings> surroundings;
  std::optional<LinearModel> joined;  ///< With those, for its proposals in other centers' outages.
  double impedance_pu = 0;            ///< The most that an X-node moves for weighted mismatches of one pu at them all.
  Matrix reduced_kink;                ///< The sides that the other areas' kinks make, after the reduction.

 private:
  std::vector<std::vector<int>> batches_;
  mutable std::once_flag steps_once_;
  mutable SingleMatrix steps_by_own_rows_;
  std::set<CenterId> firmest_;  ///< Empty if too few are firm.
  mutable std::once_flag frailties_once_;
  mutable PerCenter<double> frailties_in_reach_;
  mutable std::once_flag rounded_once_;
  mutable std::optional<RoundedReduction> rounded_;
};

}  // namespace tieline::solver
