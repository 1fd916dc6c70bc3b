#pragma once

// Whether the reactive limits allow one state only, to first order.
//
// Let K be dQ/d(ln V) of the plants that switch, with the whole island in balance. If the symmetric part of K is
// positive definite, K is a P-matrix: the limit rules then have one solution for every share, and the curve cannot turn
// back at these limits. That is to say that the sum of dQ dV / V over those plants is positive, however they move. So
// each may take as its *input* the one of Q and V that its present limit state gives, and the other as its *output*,
// and the factors at hand serve.
//
// With the X-nodes held, an area's inputs x give the outputs K_a x and the tie flows B_a x. The boundary then moves by
// u = -S^-1 (sum of B_a x), which adds C_a u to the outputs. An area tells only B_a and C_a, in coordinates in which
// x^T K_a x is a sum of squares.

#include <array>
#include <functional>
#include <span>
#include <vector>

#include "proto/solve.pb.h"
#include "solver/algebra/quadratic_form.hpp"
#include "solver/area/interior.hpp"
#include "solver/area/near_nose.hpp"

namespace tieline::solver {

/// Of some plants, with the X-nodes held.
struct HeldResponse {
  Matrix outputs;  ///< K_a.
  /// By plant: its column of B_a, and then its row of C_a, which has the slack last.
  Matrix sums;
};

/// `area` is evaluated and has factors. If it is the whole island, the slack is a part of K_a.
HeldResponse held_response(const Interior& area, std::span<const Node> plants);

/// About the most that limits may do to a voltage between two states.
struct Detours {
  double stray_pu = 0;        ///< Either way, while a plant is past a limit from which it comes back.
  double stray_ahead_pu = 0;  ///< The same as the first end alone shows it.
  double dip_pu = 0;          ///< A fall from which it recovers, here or behind a neighbour's plant.
  double tie_dip_pu = 0;      ///< What the ties see of that.
  double harm_pu = 0;         ///< What a weak bus of the area sees of it, times its magnification.
  double recovery_pu = 0;     ///< In another area, from the plants that leave QMAX or reach QMIN.
};

struct SwitchingPlants {
  std::vector<Node> plants;  ///< In order.
  std::array<HeldResponse, 2> responses;
  Detours detours;
};

/// Those whose limit states differ between two states, and those that may touch a limit on the way, with their
/// responses at both ends. A plant that is left out must stay clear of its limits in whichever order the others switch,
/// or the curve may take it to another legal state. Each step is by node, along the tangent, toward the other
/// state. Both are evaluated and have factors. Nothing if they are too many to be tested at once.
std::optional<SwitchingPlants> plants_switching(const Interior& from, const Interior& to,
                                                std::span<const Pair> step_from, std::span<const Pair> step_to,
                                                const WeakBuses& weak = {});

struct Fineness {
  int bits = 10;                ///< That the sums keep of the largest.
  double negligible = 0x1p-11;  ///< A mixture of plants whose sums have a smaller norm is left out.
};

/// What may cross of it. It is empty if there is no plant, or none that matters to the other areas.
peer::PlantResponse told(const HeldResponse& response, Fineness fineness = {});

inline peer::PlantResponse plant_response(const Interior& area, std::span<const Node> plants) {
  return told(held_response(area, plants));
}

struct AreaResponse {
  std::span<const int> x_nodes;
  const peer::PlantResponse* response = nullptr;
};

/// The mixtures of plants that some areas have told of, one area's after another's.
class ToldPlants {
 public:
  explicit ToldPlants(std::span<const AreaResponse> areas);

  [[nodiscard]] bool is_singular() const { return is_singular_; }
  [[nodiscard]] int count() const { return static_cast<int>(signs_.size()); }
  /// Of the first area that has any: a row for each mixture, as in a HeldResponse.
  [[nodiscard]] const Matrix& first_sums() const { return areas_.front().sums; }
  /// Of a boundary system: a column for each mixture.
  void write_sides(View<double> sides) const;
  /// A row for each mixture: what the columns of the boundary's `steps` add to its output.
  void add_outputs(const Matrix& steps, View<double> outputs) const;
  /// What each adds to its own, while the X-nodes stand still.
  void add_own_outputs(View<double> outputs) const;

 private:
  struct Area {
    std::vector<int> rows;
    Matrix sums;
  };

  std::vector<Area> areas_;
  std::vector<int> signs_;
  bool is_singular_ = false;
};

/// `solve` is as BoundaryLu::solve, for an island with that many X-nodes.
bool limits_allow_one_state(std::span<const AreaResponse> areas, int x_count,
                            const std::function<void(Matrix&)>& solve);

}  // namespace tieline::solver
