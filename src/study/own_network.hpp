#pragma once

#include <set>
#include <vector>

#include "solver/area/pieces.hpp"
#include "study/inputs.hpp"

namespace tieline::study {

/// This center's area as some inputs have it, before any solve.
class OwnNetwork {
 public:
  explicit OwnNetwork(const Inputs& inputs);
  OwnNetwork(const OwnNetwork&) = delete;
  OwnNetwork& operator=(const OwnNetwork&) = delete;
  ~OwnNetwork() = default;

  [[nodiscard]] double base_mva() const { return network_.base_mva; }
  [[nodiscard]] const grid::Grid& grid() const { return grid_; }
  /// By bus: it is in service, and reaches no tie.
  [[nodiscard]] std::vector<bool> buses_apart() const;
  /// Of the buses that reach a tie.
  [[nodiscard]] double tied_load_mw() const;
  /// What those buses have to spare for the losses and the ties, at 1 pu and that slack.
  [[nodiscard]] double tied_surplus_mw(double slack) const;
  /// What their units would add for a slack of 1, if they had no limits.
  [[nodiscard]] double tied_weight_mw() const;
  /// What goes with the voltage, of all loads and shunts at 1 pu.
  [[nodiscard]] double yielding_load_mw() const;
  /// The running generators that reach one of its ties.
  [[nodiscard]] std::vector<solver::Unit> units_in(const peer::Island& island) const;
  /// The lower bound that the finest survey gives for the largest PMAX among them.
  [[nodiscard]] double surveyed_pmax_in(const peer::Island& island) const;

 private:
  [[nodiscard]] bool is_tied(solver::Node bus) const;
  [[nodiscard]] std::set<int> pieces_in(const peer::Island& island) const;

  grid::Grid grid_;
  solver::Network network_;
  solver::Pieces pieces_{network_};
};

}  // namespace tieline::study
