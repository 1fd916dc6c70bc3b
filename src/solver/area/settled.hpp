#pragma once

// An area at its base solution, as the general path sees it.

#include <memory>
#include <optional>

#include "solver/area/base_solution.hpp"
#include "solver/area/interior.hpp"
#include "solver/area/known_jacobian.hpp"

namespace tieline::solver {

/// The bus whose angles a spring holds, if `scope` leaves the area with no X-node to do that.
std::optional<Node> anchor_of(const Network& network, const peer::Scope& scope);

/// What turns the area's reference bus to its angle in the case.
double rotation_to_reference(const Network& network, const State& state, const grid::Grid& grid);

/// Whether anything in `grid` can move after an outage.
bool has_devices(const grid::Grid& grid, Physics physics);

/// Whether an area's network within `scope` is the one that its equivalent stands for.
bool leaves_alone(const peer::Scope& scope, const peer::Equivalent& equivalent);

class Settled {
 public:
  /// One made for `reading` can only rebuild outages, which spares it the base factors and the equivalent.
  enum class Purpose : std::uint8_t { solving, reading };

  /// `grid` has the snapshot's values, and `network` is built from it.
  Settled(std::shared_ptr<const AreaSolver> solver, std::shared_ptr<const Layout> layout, const grid::Grid& grid,
          Network network, const peer::BaseResult& result, const center::SavedState& saved,
          Purpose purpose = Purpose::solving);

  [[nodiscard]] const std::shared_ptr<const BaseSolution>& base() const { return base_; }
  [[nodiscard]] const peer::Equivalent& equivalent() const { return equivalent_; }
  [[nodiscard]] const std::shared_ptr<const KnownJacobian>& known_jacobian() const { return jacobian_; }
  /// The equivalent's, before it was rounded.
  [[nodiscard]] const Matrix& exact_jacobian() const { return jacobian_->exact; }
  [[nodiscard]] double base_mismatch_pu() const { return base_mismatch_pu_; }
  [[nodiscard]] const grid::Grid& model_grid() const { return base_->solver->model().grid; }

  /// Those elements of one of the model's outages that are live, or that `moves` would put in. What its schemes
  /// trip is among them if those moves leave it out.
  [[nodiscard]] Change elements_of(int outage, std::span<const grid::Move> moves) const;
  /// The network after `change`, within `scope` if there is one.
  [[nodiscard]] Network network_after(const Change& change, const peer::Scope* scope) const;
  /// At the base solution and a share of 0, evaluated, with the base factors. `scope` takes nothing from it.
  [[nodiscard]] Interior intact(const peer::Scope& scope) const;
  /// Where the path of an outage begins. `change` has only moves, unless this area owns it.
  [[nodiscard]] Interior start(const Change& change, const peer::Scope& scope) const;
  /// For a solution, or the last state before the question's nose: completes the answer, and gives its private side.
  center::Detail conclude(const Interior& reached, const Change& change, const peer::PathQuestion& question,
                          peer::PathAnswer& answer) const;

  /// The equations after `change`, within `scope` if there is one, starting from the base solution.
  [[nodiscard]] std::shared_ptr<Problem> pose(const Change& change, const peer::Scope* scope) const;
  /// Makes the base solution hold in a posed problem, by the powers that what was lost exchanged with the rest.
  void relieve(Problem& problem) const;
  /// Empty if it was made for reading.
  [[nodiscard]] Tangent base_tangent() const {
    return purpose_ == Purpose::solving
               ? Tangent{{base_, &base_->factors}, {base_, &base_->state}, true, nullptr, group_terms_}
               : Tangent{};
  }

 private:
  void describe(std::span<const Complex> voltages);
  [[nodiscard]] Interior unevaluated(const peer::Scope& scope) const;

  std::shared_ptr<const Layout> layout_;
  std::shared_ptr<const BaseSolution> base_;
  std::shared_ptr<const PackedNetwork> packed_;  ///< The base solution's, as are the next.
  std::shared_ptr<const GroupTerms> group_terms_;
  peer::Equivalent equivalent_;
  std::shared_ptr<const KnownJacobian> jacobian_;  ///< The equivalent's.
  double base_mismatch_pu_;
  Purpose purpose_;
};

}  // namespace tieline::solver
