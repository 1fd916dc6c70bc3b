#pragma once

// A base solution laid out for the kernels: everything by pivot position, in the order in which it is read.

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
  struct Admittance {
    Complex value;
    int column = 0;
  };

  struct Coupling {
    float p_by_angle = 0;
    float p_by_magnitude = 0;
    float q_by_angle = 0;
    float q_by_magnitude = 0;
    int column = 0;
  };

  struct Sensitivity {
    float by_angle = 0;
    float by_magnitude = 0;
    int column = 0;
  };

  struct Equation {
    Complex self_admittance;
    Complex fixed;  ///< Load less scheduled generation, of which a regulating plant has only P.
    int plant = -1;
    int share_count = 0;
  };

  struct Share {
    double weight = 0;
    double lowest = 0;
    double highest = 0;
  };

  struct Voltage {
    Complex base;
    double inverse_magnitude = 0;
  };

  struct Pivot {
    Coupling inverse;
    float slack_angle = 0;  ///< The slack column, after the forward solve.
    float slack_magnitude = 0;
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

  struct RatedLine {
    int line = 0;
    int from = 0;
    int to = 0;
    Complex y_ff, y_ft, y_tf, y_tt;
    double threshold_squared = 0;
  };

  struct Band {
    double low_squared = 0;
    double high_squared = 0;
  };

  explicit Tables(const BaseSolution& base);

  int bus_count = 0;
  int node_count = 0;
  std::vector<Equation> equations;
  Rows<Admittance> admittances;
  std::vector<Share> shares;
  std::vector<Voltage> voltages;

  Rows<Coupling> lower;
  Rows<Coupling> upper;
  std::vector<Pivot> pivots;

  std::vector<Regulator> regulators;
  Rows<Sensitivity> outputs;  ///< By regulator: how its output follows a step.
  std::vector<float> lowest;  ///< Bounds on the outputs, padded to whole vectors.
  std::vector<float> highest;

  std::vector<RatedLine> rated_lines;
  std::vector<Band> bands;

 private:
  void add_equations(const BaseSolution& base);
  void add_regulator(const BaseSolution& base, Node bus);
  void add_factors(const BaseSolution& base);
  void add_limits(const BaseSolution& base);
};

/// Power into a line at one end, and its derivatives by the voltage at that end and at the far one.
struct EndFlow {
  Complex power;
  Block by_near;
  Block by_far;
};

EndFlow end_flow(Complex y_near, Complex y_far, Complex v_near, Complex v_far);

}  // namespace tieline::solver
