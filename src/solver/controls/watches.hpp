#pragma once

// What the taps, switched shunts, phase shifters and schemes of one island watch, at its base solution.

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "grid/model/moves.hpp"
#include "solver/area/end_limits.hpp"

namespace tieline::solver {

struct Band {
  double low = 0;
  double high = 0;

  /// The way in which `value` must go: 1, -1, or 0 if it is inside.
  [[nodiscard]] int way_from(double value) const { return value < low ? 1 : (value > high ? -1 : 0); }
};

/// All values are in pu.
struct Watch {
  grid::TableRow device;
  int site = -1;  ///< A tap changer's line, or a shunt's bus.
  Node bus = -1;  ///< Whose voltage it watches, unless it has a gauge.
  std::optional<Gauge> gauge;
  bool is_signed = false;  ///< The gauge's value has the sign of the real power into the line.
  int sense = 1;           ///< In the base case: 1 if a higher ratio, shift or susceptance raises the value, or -1.
  Band stated;
  /// After an outage. The base value lies inside it, so that only the outage moves the device.
  Band band;
  double base_value = 0;
  bool is_spare = false;  ///< The line of its gauge is out in the base case.

  /// `line` is the gauge's.
  [[nodiscard]] double flow_value(const Line& line, Complex from, Complex to) const;
  [[nodiscard]] double value(const Network& network, std::span<const Complex> voltages) const;
};

/// A solved state, of which only a few places are read.
struct StateProbe {
  std::function<Complex(Node)> voltage;
  std::function<bool(Node)> is_lit;
  std::function<Line(int)> line;
};

/// Its arguments must outlive it.
StateProbe probe_of(const Network& network, std::span<const Complex> voltages);

class TransformerSides;

class Watches {
 public:
  Watches() = default;
  /// `movables` must outlive this.
  Watches(const grid::Grid& grid, const grid::Movables& movables, const Network& network,
          std::span<const Complex> voltages);

  /// In order of device. One that can act in no state has none.
  [[nodiscard]] const std::vector<Watch>& all() const { return all_; }
  /// As `Watch::sense`, in the state that `moves` have led to. It is 0 for a device that is held there: one that is
  /// dark or out of service, or cannot tell which way to step.
  [[nodiscard]] int sense_in(const Watch& watch, const StateProbe& state, std::span<const grid::Move> moves) const;

 private:
  const grid::Movables* movables_ = nullptr;
  std::vector<Watch> all_;
  std::shared_ptr<const TransformerSides> sides_;  ///< Null if no tap's sense can change.
};

}  // namespace tieline::solver
