#pragma once

// Limits in amperes, MVA or MW at one end of a line. They hold beside its rating, which is in MVA at the worse end.

#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "grid/model/model.hpp"
#include "solver/area/network.hpp"

namespace tieline::solver {

inline constexpr double for_ever_s = std::numeric_limits<double>::infinity();
/// After an outage, the highest limit that may last so long applies.
inline constexpr double relief_time_s = 600;

/// What is measured.
struct Gauge {
  int line = 0;
  bool at_to_end = false;
  grid::FlowUnit unit{};

  auto operator<=>(const Gauge&) const = default;

  /// In a violation, the indices after the lines' own stand for gauges.
  [[nodiscard]] int index(int line_count) const {
    return line + line_count * (1 + 2 * raw(unit) + (at_to_end ? 1 : 0));
  }
  static std::optional<Gauge> at(int index, int line_count);

  [[nodiscard]] Node node(const Network& network) const {
    return at_to_end ? network.lines[line].to : network.lines[line].from;
  }
  [[nodiscard]] double value_pu(const Network& network, std::span<const Complex> voltages) const;
  /// If its line were `like`, with those voltages at its ends.
  [[nodiscard]] double value_pu(const Line& like, Complex from, Complex to) const;
  /// Amperes, MVA or MW in one pu.
  [[nodiscard]] double scale(const grid::Grid& grid, const Network& network) const;
};

struct EndLimit {
  Gauge gauge;
  int position = 0;  ///< In the grid's limits.
  double threshold_pu = 0;
};

/// For each gauge that has any, the highest limit that may last so long, or else the one that lasts longest. Of
/// equal durations only the lowest counts. They are in order of gauge. `for_ever_s` is the base case's time. For any
/// other, a gauge's limits for outages only replace the rest.
std::vector<EndLimit> end_limits(const grid::Grid& grid, const Network& network, double lasting_s);
std::span<const EndLimit> limits_on(std::span<const EndLimit> limits, int line);
/// Null if there is none.
const EndLimit* limit_of(std::span<const EndLimit> limits, const Gauge& gauge);

/// How long the gauges may stand at a value.
class Endurance {
 public:
  Endurance(const grid::Grid& grid, Rules rules);
  /// The longest duration among the limits that `value` keeps to, or 0. Only those of the same stage as `passed` count.
  [[nodiscard]] double allowed_s(const grid::FlowLimit& passed, double value) const;

 private:
  std::vector<grid::FlowLimit> limits_;  ///< In order of gauge.
};

}  // namespace tieline::solver
