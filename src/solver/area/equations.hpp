#pragma once

// The AC equations of one area. With V = vm e^(j va), the power that leaves node i is
//
//   S_i = V_i conj(shunt_i V_i + sum over its lines of (y_ff V_i + y_ft V_k)) + current_i vm_i
//
// and F_i = S_i + load_i - generation_i. A line's mutual term M = V_i conj(y_ft V_k) and own term O = vm_i^2 conj(y_ff)
// give
//
//   dS_i/dva_i = j M    dS_i/dva_k = -j M    dS_i/dvm_i = (2 O + M) / vm_i    dS_i/dvm_k = M / vm_k

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "solver/algebra/bordered_lu.hpp"
#include "solver/area/network.hpp"

namespace tieline::solver {

/// Where a model's lines stand in its Jacobian.
struct Layout {
  /// A line, seen from one of its ends.
  struct End {
    int line = 0;
    Node far = 0;
    int slot = 0;  ///< Of the far end, in the near one's row.
    bool is_from = false;
  };

  explicit Layout(const grid::Grid& grid);
  /// The pattern has a slot for both ends of each edge.
  Layout(std::vector<std::pair<Node, Node>> given_edges, std::shared_ptr<const Pattern> given_pattern);

  [[nodiscard]] std::span<const End> ends_of_row(int position) const {
    return {ends.data() + end_ranges[position].first, ends.data() + end_ranges[position].second};
  }

  std::vector<std::pair<Node, Node>> edges;  ///< By line.
  std::shared_ptr<const Pattern> pattern;
  std::vector<End> ends;                        ///< In the order in which the rows are factored.
  std::vector<std::pair<int, int>> end_ranges;  ///< By position.
};

std::vector<Complex> phasors(const State& state);

/// A node's voltage.
struct Terminal {
  Complex voltage;
  double vm = 1;
};

/// Power into a line at one end, and its derivatives by the voltage at that end and at the far one.
struct EndFlow {
  Complex power;
  Block by_near;
  Block by_far;
};

inline EndFlow end_flow(Complex y_near, Complex y_far, const Terminal& near, const Terminal& far) {
  const Complex own = near.vm * std::conj(y_near);
  const Complex mutual = near.voltage * std::conj(y_far * far.voltage);
  const Complex by_near = 2.0 * own + mutual / near.vm;
  const Complex by_far = mutual / far.vm;
  return {own * near.vm + mutual,
          {-mutual.imag(), by_near.real(), mutual.real(), by_near.imag()},
          {mutual.imag(), by_far.real(), -mutual.real(), by_far.imag()}};
}

/// At flat voltages a series capacitor can cancel its area's lines exactly, which would leave no equivalent. So the
/// Jacobian takes its mutual admittance for a little larger.
inline Complex detuned(Complex mutual) {
  constexpr double detuning = 2e-7;
  return mutual.imag() < 0 ? mutual * (1 + detuning) : mutual;
}

/// Without the tap, the shift and the charging.
inline Complex series_admittance(const Line& line) {
  return -line.y_ft * (line.shift_rad == 0 ? line.tap : std::polar<double>(line.tap, -line.shift_rad));
}

/// Into the line at its from end and at its to end.
std::pair<Complex, Complex> line_flows(const Line& line, std::span<const Complex> voltages);
std::pair<Complex, Complex> line_flows(const Line& line, Complex from, Complex to);

/// S, by node.
std::vector<Complex> node_powers(const Network& network, std::span<const Complex> voltages);

/// What a plant that is not holding its voltage makes.
double given_reactive(const Plant& plant, Mode mode);

/// The bus is at its setpoint whatever that takes, so it has no equation for Q.
inline bool is_held(const State& state, Node bus) {
  return state.modes[bus] == Mode::holding;
}

/// By bus: the injections with which `state` solves `network`, if the plants that hold their voltage make what they
/// must as far as their limits allow or, if it is given, `reactive`.
std::vector<Complex> relief_at(const Network& network, const State& state, std::span<const double> reactive = {});

/// By bus: dF_P by the slack.
std::vector<double> slack_slopes(const Network& network, double slack);

}  // namespace tieline::solver
