#pragma once

// A base solution laid out for the kernels, by pivot position.
//
// The positions are a postorder of the elimination tree, in which a bus's lines and factors lead only to its
// ancestors and to X-nodes. A walk down the tree therefore needs only the nodes on its present path. Each gets a
// *level* on a small stack: the X-nodes first, then the buses by depth.

#include <cstdint>
#include <span>
#include <vector>

#include "solver/area/base_solution.hpp"

namespace tieline::solver {

/// Rows of varying length.
template <typename Entry>
struct Rows {
  std::vector<int> starts{0};
  std::vector<Entry> entries;

  void close_row() { starts.push_back(static_cast<int>(entries.size())); }
  std::span<const Entry> operator[](int row) const {
    return {entries.data() + starts[row], entries.data() + starts[row + 1]};
  }
};

struct Tables {
  struct SingleBlock {
    float p_by_angle = 0;
    float p_by_magnitude = 0;
    float q_by_angle = 0;
    float q_by_magnitude = 0;
  };

  /// The factors' two blocks between a bus and a node above it.
  struct Coupling {
    SingleBlock upper;
    SingleBlock lower;
    int level = 0;
  };

  /// A live line, listed at its lower end, as a pi section whose legs have joined the shunts at its ends.
  struct Link {
    Complex mutual;  ///< The current into the near end is this times (far voltage - near voltage).
    /// While the squared voltage across the line is below this, that is all there is to it: the line is symmetric,
    /// and within its threshold at any voltage that the lanes accept.
    float calm_squared = 0;
    int level = 0;
  };

  /// The rest of a Link, which is seldom needed.
  struct LinkDetail {
    Complex near_by_near, far_by_near, far_by_far;
    double threshold_squared = 0;
    int line = 0;
  };

  struct Share {
    double weight = 0;
    double lowest = 0;
    double highest = 0;
  };

  struct Vertex {
    Complex voltage = 1;
    Complex shunt;  ///< With the legs of its lines.
    Complex fixed;  ///< Load less scheduled generation, of which a regulating plant has only P.
    double low_squared = 0;
    double high_squared = 0;
    SingleBlock inverse_pivot;
    float inverse_magnitude = 1;
    float slack_angle = 0;  ///< The slack's column, after the forward solve.
    float slack_magnitude = 0;
    int level = 0;
    int parent = -1;
    int plant = -1;
  };

  struct Sensitivity {
    float by_angle = 0;
    float by_magnitude = 0;
    int position = 0;
  };

  /// A regulating plant. Its base mode gives one of two quantities, its *input*, and bounds the other, its *output*:
  /// reactive power, and `stiffness` times the voltage's distance from the setpoint. Both are in pu of power.
  struct Regulator {
    Node bus = 0;
    int position = 0;
    Mode mode{};
    double stiffness = 0;
    double set_point = 0;
    double base_q = 0;  ///< Reactive power counts from here: the limit it is at, or else its base value.
    double base_output = 0;
  };

  explicit Tables(const BaseSolution& base);

  [[nodiscard]] int tie_count() const { return node_count - bus_count; }

  int bus_count = 0;
  int node_count = 0;
  int level_count = 0;
  std::vector<Vertex> vertices;
  Rows<Coupling> couplings;
  Rows<Link> links;
  std::vector<LinkDetail> link_details;
  Rows<Share> shares;

  std::vector<Regulator> regulators;
  Rows<Sensitivity> outputs;  ///< By regulator: how its output follows a step.
  std::vector<float> lowest;  ///< Bounds on the outputs, padded to whole vectors.
  std::vector<float> highest;

 private:
  struct Reach {
    Complex near_by_near, near_by_far;
    int far = 0;
  };

  void add_vertices(const BaseSolution& base);
  void add_couplings(const BaseSolution& base);
  void add_lines_and_plants(const BaseSolution& base);
  void add_regulator(const BaseSolution& base, int position, std::span<const Reach> lines);
};

/// A voltage beyond these shares of its base value sends the outage to the general path. Below the first, the root
/// could be the low one.
inline constexpr double deepest_sag = 0.7;
inline constexpr double highest_swell = 1.2;

/// Power into a line at one end, and its derivatives by the voltage at that end and at the far one.
struct EndFlow {
  Complex power;
  Block by_near;
  Block by_far;
};

EndFlow end_flow(Complex y_near, Complex y_far, Complex v_near, Complex v_far);

}  // namespace tieline::solver
