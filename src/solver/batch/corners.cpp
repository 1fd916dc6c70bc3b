#include "solver/batch/corners.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

#include "solver/algebra/wide_loops.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

constexpr std::size_t most_corners = 4;
constexpr double never = std::numeric_limits<double>::infinity();

/// A bound on a plant's reactive power. It moves with the share if the plant has lost a unit.
struct Bound {
  double start = 0;
  double rate = 0;
};

/// A cut or a plant, on the scale of Tables::Regulator. One that cannot switch counts from its own straight line.
struct Port {
  Row row{};
  bool has_side = true;
  bool input_is_voltage = false;
  bool is_exchanged = false;  ///< Its output is given, and its input follows.
  Mode mode = Mode::scheduled;
  Bound q_min{-never};
  Bound q_max{never};
  double stiffness = 1;
  double input = 0;
  double output = 0;
  double end_input = 0;
  double end_output = 0;
  double start_voltage = 0;

  [[nodiscard]] double voltage() const { return input_is_voltage ? input : output; }
  [[nodiscard]] double q() const { return input_is_voltage ? output : input; }
  [[nodiscard]] float input_offset(double share) const { return static_cast<float>(input - share * end_input); }
  [[nodiscard]] double depth_pu(double share) const {
    return (std::lerp(start_voltage, input_is_voltage ? end_input : end_output, share) - voltage()) / stiffness;
  }

  /// How much further the share goes until it switches, and to which mode, if what follows moves at that `rate`.
  [[nodiscard]] std::pair<double, Mode> next_switch(double share, double rate) const {
    if (mode == Mode::holding) {
      const auto until = [&](const Bound& bound, double side) {
        return side * (rate - bound.rate) > 0 ? (bound.start + share * bound.rate - q()) / (rate - bound.rate) : never;
      };
      return std::min(std::pair(until(q_max, 1), Mode::at_q_max), std::pair(until(q_min, -1), Mode::at_q_min));
    }
    const bool returns = (mode == Mode::at_q_max && rate > 0) || (mode == Mode::at_q_min && rate < 0);
    return {returns ? -voltage() / rate : never, Mode::holding};
  }
};

Port port_of(const Tables& tables, const Correction& correction, int plant, const Voltages& end, int lane) {
  const Tables::Regulator& regulator = tables.regulators[plant];
  const Plant& limits = tables.base.network.buses[regulator.bus].plant;
  Port port{.row = row_at(regulator.position, 1),
            .input_is_voltage = regulator.mode == Mode::holding,
            .q_min = {limits.q_min - regulator.base_q},
            .q_max = {limits.q_max - regulator.base_q},
            .stiffness = regulator.stiffness};
  const auto change = std::ranges::find(correction.switches(), plant, &Correction::Switch::plant);
  if (change != correction.switches().end() && change->altered) {
    // Its units had all gone equally far through their ranges.
    const double part = (change->q_max - change->q_min) / (limits.q_max - limits.q_min);
    if (!(part > 0) || change->held != 0) {
      port.is_exchanged = (change->mode == Mode::holding) != port.input_is_voltage;
      return port;
    }
    port.q_min = {part * port.q_min.start, change->q_min - part * port.q_min.start};
    port.q_max = {part * port.q_max.start, change->q_max - part * port.q_max.start};
  }
  port.mode = regulator.mode;
  port.output = port.start_voltage = regulator.base_output;
  port.end_input = end.regulators(plant, 0, lane);
  port.end_output = end.regulators(plant, 1, lane);
  return port;
}

class Trace {
 public:
  Trace(const LinearModel& model, const Correction& correction, std::span<const int> plants, const Voltages& end,
        int lane)
      : model_(model) {
    for (const Correction::Cut& cut : correction.cuts()) {
      ports_.push_back({.row = cut.row, .has_side = cut.holding_plant < 0, .is_exchanged = true});
      responses_.push_back(cut.response);
    }
    const int cut_count = size();
    std::vector<Row> rows;
    for (const int plant : plants) {
      rows.push_back(ports_.emplace_back(port_of(model.tables(), correction, plant, end, lane)).row);
    }
    std::ranges::copy(model.responses(rows), std::back_inserter(responses_));
    table_ = Matrix(size(), size() + 1);
    for (int row = 0; row < size(); ++row) {
      // The outage drives each output at the rate that makes the curve end where the solution is.
      double& rate = table_[row][size()] = ports_[row].end_output - ports_[row].output;
      for (int column = 0; column < size(); ++column) {
        table_[row][column] = row < cut_count
                                  ? (row == column ? 1 : 0) - correction.cuts()[row].flow_of(responses_[column])
                                  : responses_[column][plants[row - cut_count]];
        rate -= table_[row][column] * ports_[column].end_input;
      }
    }
    for (int index = 0; index < size(); ++index) {
      if (ports_[index].is_exchanged) {
        exchange(index);
      }
    }
  }

  /// Goes from corner to corner, to the end.
  void follow() {
    deepest_.resize(ports_.size());
    // Where the limits allow one state, each plant switches a few times at most. Any other case fails for that.
    while (std::ssize(shares_) < 4 * size() && advance()) {
      for (int index = 0; const Port& port : ports_) {
        offsets_.push_back(port.input_offset(share_));
        const double depth_pu = port.mode == Mode::scheduled ? 0 : port.depth_pu(share_);
        if (Depth& deepest = deepest_[index++]; depth_pu > deepest.pu) {
          deepest = {depth_pu, shares_.size()};
        }
      }
      shares_.push_back(share_);
    }
  }

  /// Of the corners at which some plant is deepest.
  std::vector<Corner> deepest_corners(double least_pu) {
    std::ranges::sort(deepest_, std::greater{}, &Depth::pu);
    std::vector<Corner> chosen;
    for (const auto& [depth_pu, corner] : deepest_) {
      if (depth_pu > least_pu && chosen.size() < most_corners &&
          std::ranges::count(chosen, shares_[corner], &Corner::share) == 0) {
        chosen.push_back({shares_[corner], depth_pu, sides_at(corner)});
      }
    }
    return chosen;
  }

  /// Those that some corner has out of their base modes, traced or not. `changes` are as in CornerOutputs.
  [[nodiscard]] std::vector<int> plants_past_limits(std::span<const float> changes, std::span<const int> known) const {
    if (shares_.empty()) {
      return {};
    }
    constexpr std::size_t together = CornerOutputs::together;
    std::vector<float> shares((shares_.size() + together - 1) / together * together);
    std::vector<float> offsets(ports_.size() * shares.size());
    for (std::size_t corner = 0; corner < shares_.size(); ++corner) {
      shares[corner] = static_cast<float>(shares_[corner]);
      for (std::size_t port = 0; port < ports_.size(); ++port) {
        offsets[port * shares.size() + corner] = offsets_[corner * ports_.size() + port];
      }
    }
    const Tables& tables = model_.tables();
    return kernels_for(most_lanes)
        .find_past_limits(tables, {changes, responses_, shares, offsets, known}, tables.switch_margin_pu);
  }

 private:
  struct Depth {
    double pu = 0;
    std::size_t corner = 0;
  };

  [[nodiscard]] int size() const { return static_cast<int>(ports_.size()); }

  /// Makes what was given at one port follow, and what followed given.
  void exchange(int index) {
    double* pivots = table_[index];
    const double inverse = 1 / std::exchange(pivots[index], -1);
    run_wide([&] {
      std::transform(pivots, pivots + size() + 1, pivots, [inverse](double entry) { return -inverse * entry; });
      for (int row = 0; row < size(); ++row) {
        if (row != index) {
          const double factor = std::exchange(table_[row][index], 0);
          std::transform(table_[row], table_[row + 1], pivots, table_[row],
                         [factor](double entry, double pivot) { return entry + factor * pivot; });
        }
      }
    });
  }

  /// Goes to the next corner, if there is one.
  bool advance() {
    std::pair next(1 - share_, Mode::scheduled);
    int first = -1;
    for (int index = 0; index < size(); ++index) {
      if (const auto own = ports_[index].next_switch(share_, table_[index][size()]); own.first < next.first) {
        next = own;
        first = index;
      }
    }
    if (first < 0) {
      return false;
    }
    const double step = std::max(next.first, 0.0);
    share_ += step;
    for (int index = 0; Port & port : ports_) {
      (port.is_exchanged ? port.input : port.output) += step * table_[index++][size()];
    }
    ports_[first].mode = next.second;
    ports_[first].is_exchanged = !ports_[first].is_exchanged;
    exchange(first);
    return true;
  }

  [[nodiscard]] std::vector<Side> sides_at(std::size_t corner) const {
    std::vector<Side> sides;
    for (std::size_t index = 0; index < ports_.size(); ++index) {
      if (ports_[index].has_side) {
        sides.push_back(model_.side_of(ports_[index].row, 0, offsets_[corner * ports_.size() + index]));
      }
    }
    return sides;
  }

  const LinearModel& model_;
  std::vector<Port> ports_;
  std::vector<const float*> responses_;  ///< By port, as is the next.
  std::vector<Depth> deepest_;
  Matrix table_;  ///< What follows at each port, by what is given at each and then by the share.
  double share_ = 0;
  std::vector<double> shares_;  ///< By corner.
  std::vector<float> offsets_;  ///< By corner and then by port: of the inputs from their straight lines.
};

}  // namespace

bool may_dip(const Tables& tables, const Correction& correction) {
  // A plant that only stops at QMAX bends every voltage downward, so the curve lies above the line.
  return !std::ranges::all_of(correction.ever_switched(), [&](int plant) {
    const auto change = std::ranges::find(correction.switches(), plant, &Correction::Switch::plant);
    return tables.regulators[plant].mode == Mode::holding && change != correction.switches().end() &&
           change->mode == Mode::at_q_max;
  });
}

std::vector<Corner> corners_of(const LinearModel& model, Correction& correction, const Voltages& end, int lane,
                               double least_pu) {
  const Tables& tables = model.tables();
  std::vector<float> changes(tables.base_outputs.size());
  for (int plant = 0; plant < std::ssize(tables.regulators); ++plant) {
    changes[plant] = static_cast<float>(end.regulators(plant, 1, lane) - tables.base_outputs[plant]);
  }
  for (std::vector<int> plants = correction.ever_switched();; plants = correction.ever_switched()) {
    std::vector<int> traced = plants;
    std::ranges::transform(correction.switches(), std::back_inserter(traced), &Correction::Switch::plant);
    sort_unique(traced);
    Trace trace(model, correction, traced, end, lane);
    trace.follow();
    for (const int plant : trace.plants_past_limits(changes, plants)) {
      correction.note_near_switch(plant);
    }
    if (correction.ever_switched() == plants) {
      return trace.deepest_corners(least_pu);
    }
  }
}

}  // namespace tieline::solver
