#pragma once

// A base solution laid out for the kernels, in the orders of a Schedule.

#include <span>
#include <vector>

#include "solver/area/base_solution.hpp"
#include "solver/area/equations.hpp"
#include "solver/area/impedance.hpp"
#include "solver/batch/constants.hpp"
#include "solver/batch/contrary_lines.hpp"
#include "solver/batch/group_tables.hpp"
#include "solver/batch/schedule.hpp"
#include "solver/batch/sweep_tables.hpp"

namespace tieline::solver {

struct LinearLanes;

struct Tables {
  struct SingleBlock {
    float p_by_angle = 0;
    float p_by_magnitude = 0;
    float q_by_angle = 0;
    float q_by_magnitude = 0;
  };

  struct Arrival {
    Complex voltage = 1;
    double low_squared = 0;
    double high_squared = 0;
    float inverse_magnitude = 1;
  };

  struct Equation {
    Complex admittance;  ///< On the diagonal of the admittance matrix.
    Complex load;        ///< Less scheduled generation, of which a regulating plant has only P.
  };

  struct Share {
    double weight = 0;
    double lowest = 0;
    double highest = 0;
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
    float base_vm = 0;
    bool is_group = false;
    double set_growth = 0;  ///< The g of sweep_tables.hpp at which it is at its setpoint.
    double quiet_move = 0;  ///< If its output moves further, the curve may have touched one of its limits.
    bool is_at_border_capacitor = false;  ///< It is within a few lines of both a series capacitor and a tie.
    double support = 0;  ///< Its share of the reactive power with which the area's plants resist a rise of the X-nodes.

    [[nodiscard]] bool is_quiet_at(double output) const { return !(std::abs(output - base_output) > quiet_move); }
  };

  /// Both must outlive the tables.
  Tables(const Schedule& schedule, const BaseSolution& solution);

  [[nodiscard]] int tie_count() const { return node_count - bus_count; }
  [[nodiscard]] Terminal terminal(Node node) const { return {voltages[solves.position_of[node]], base.state.vm[node]}; }
  /// The side of a node's second equation for one pu of residual. Where a bus holds its voltage, that is in its input.
  [[nodiscard]] float q_side_of_unit(int position) const {
    const int plant = plant_at[position];
    return plant >= 0 && regulators[plant].mode == Mode::holding ? static_cast<float>(1 / regulators[plant].stiffness)
                                                                 : 1;
  }

  const BaseSolution& base;
  const SolveOrder& solves;
  const EvaluationOrder& evaluation;
  int bus_count = 0;
  int node_count = 0;
  const InteriorImpedance impedance;
  const GroupTables groups;
  const ContraryLines contrary_lines{solves, base.network};
  /// A plant switches past this. It is below the tolerance, so that a mode that is left alone passes the check.
  const double switch_margin_pu = impedance.narrowed(interior_tolerance_pu) / 2;

  std::vector<Complex> voltages;  ///< By position, as are the next four.
  std::vector<int> plant_at;      ///< Its regulator, or -1.
  std::vector<SingleBlock> inverse_pivots;
  std::vector<SingleBlock> by_slack;  ///< The slack's column and its kink, after the forward solve.
  std::vector<float> tie_gains;       ///< See Kernels::tie_gains.
  std::vector<SingleBlock> uppers;    ///< By coupling.
  std::vector<SingleBlock> lowers;

  std::vector<Arrival> arrivals;
  std::vector<double> lowest_vm;   ///< By bus. Below it, the root could be the low one.
  std::vector<int> weak_arrivals;  ///< The buses that are near their noses.
  double frailty = 0;              ///< The largest, as is the next: see area/near_nose.hpp.
  double largest_magnification = 1;
  std::vector<Equation> equations;
  std::vector<Complex> currents;  ///< By equation, at one pu. Empty if no bus has any.
  std::vector<Complex> mutuals;   ///< Beside the entries of the order's `neighbours`.
  Rows<Share> shares;             ///< By equation.

  std::vector<Regulator> regulators;  ///< In the order of their stations.
  int holding_count = 0;
  std::vector<int> x_nodes_at_capacitors;  ///< The live ones within a few lines of a series capacitor.
  Rows<Sensitivity> outputs;               ///< By regulator: how its output follows a step.
  std::vector<float> lowest;               ///< Bounds on the outputs, padded to whole vectors.
  std::vector<float> highest;
  std::vector<float> base_outputs;  ///< Padded likewise.

  SweepTables sweep;

 private:
  struct LineEnd {
    Complex near_by_near, near_by_far;
    Node far = 0;
  };

  void add_factors();
  void add_buses();
  void add_lines();
  void add_shares();
  void add_regulators();
  void add_quiet_moves();
  void add_voltage_bounds(const LinearLanes& rises);
  void add_supports(const LinearLanes& rises);
  /// The lines and the grip are those of the bus that it regulates.
  void add_regulator(int position, std::span<const LineEnd> lines, double grip_pu);
  /// These add a row to `outputs`, and give what the plant makes in the base solution if it holds its voltage.
  double add_own_output(const Regulator& regulator, Complex self_admittance, std::span<const LineEnd> lines);
  double add_group_output(const Regulator& regulator, int group);
};

}  // namespace tieline::solver
