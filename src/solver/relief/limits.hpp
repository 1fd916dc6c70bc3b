#pragma once

// An area's limits at a linearised state. Each holds a complex quantity z, which is linear in a step. A flow keeps |z|
// below its bound, and anything else keeps the real part on one side. Either way, each direction u gives a linear
// condition on Re(conj(u) z), and the direction of z itself gives the value and its derivatives.

#include <vector>

#include "proto/relief_orders.pb.h"
#include "solver/relief/linear_island.hpp"

namespace tieline::solver {

struct Limit {
  struct Term {
    Node node = 0;
    Block by_step;  ///< The real part of z is its P.
  };
  /// As in a center::Violation. Both ends of a rated branch have the same one.
  using Name = std::pair<center::ViolationKind, int>;

  Name name;
  int line = -1;  ///< Of a flow, whose first term is by the voltage that the from end gives the line.
  grid::FlowUnit unit{};
  double scale = 1;  ///< The value's units in one pu.
  double bound = 0;  ///< On `measure`. It may be infinite.
  Complex z;
  std::vector<Term> terms;

  [[nodiscard]] bool is_flow() const { return line >= 0; }
  [[nodiscard]] Complex direction(Complex at) const;
  /// It rises toward the bound, so that of a low voltage is negative.
  [[nodiscard]] double measure(Complex at) const { return (std::conj(direction(at)) * at).real(); }
  [[nodiscard]] double measure() const { return measure(z); }
  /// An excess is a share of this.
  [[nodiscard]] double size() const { return is_flow() ? bound : 1; }
  [[nodiscard]] double excess(Complex at) const {
    return std::isfinite(bound) ? (measure(at) - bound) / size() : -bound;
  }
  [[nodiscard]] double excess() const { return excess(z); }
  /// As a violation gives it.
  [[nodiscard]] double value() const { return std::abs(measure()) * scale; }
  [[nodiscard]] Complex after(std::span<const Pair> step) const;
  /// By node: those of Re(conj(u) z).
  [[nodiscard]] std::vector<Pair> weights(Complex u, int node_count) const;
};

inline Complex times(const Block& block, Pair step) {
  return {block.p_by_angle * step.p + block.p_by_magnitude * step.q,
          block.q_by_angle * step.p + block.q_by_magnitude * step.q};
}

EndFlow flow_at(const LinearIsland& island, const Line& line, bool at_to_end);

/// Of every live line and energised bus. Those with no bound are among them.
std::vector<Limit> limits_in(const LinearIsland& island);
/// The two on what a plant that holds its voltage makes. They pass for limits of a voltage, with no bus's name.
std::array<Limit, 2> reactive_limits_of(const LinearIsland& island, Node plant);

/// A line, or a bus with those that closed switches join to it, in the area's buses and branches.
struct Element {
  grid::BusIndex bus = 0;              ///< Or that of the line's from end.
  std::optional<std::int64_t> branch;  ///< Its number.
};

/// Its limits among `all`. There are none if it is dark or out of service. The first is the nearest, or the furthest
/// passed.
std::vector<const Limit*> limits_of(const Element& element, const LinearIsland& island, std::span<const Limit> all);

}  // namespace tieline::solver
