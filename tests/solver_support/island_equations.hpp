#pragma once

// One island's equations along a homotopy, F(x, share) = 0. They are smooth within a *piece*, in which each plant keeps
// its limit state and the same units share the slack. A piece ends where one of its *gaps* closes. F is continuous from
// piece to piece, so the sign of det dF/dx says all along a curve whether the share rises or falls.

#include <cmath>
#include <span>
#include <vector>

#include "solver_support/central_newton.hpp"
#include "solver_support/sparse_system.hpp"

namespace tieline::solver::testing {

/// How much an angle across a line counts in a distance.
constexpr double pu_per_rad = 0.4;

/// A point or a direction. Node n has its angle at 2n and its magnitude at 2n + 1. The reference is node 0, and the
/// slack has the place of its angle.
struct Coordinates {
  std::vector<double> x;
  double share = 0;

  void add(double factor, const Coordinates& direction);
};

struct Point : Coordinates {
  std::vector<int> limit;  ///< By node: 1 at QMAX, -1 at QMIN.
  int slack_piece = 0;
};

class IslandEquations {
 public:
  IslandEquations(const grid::Grid& grid, const WholeNetwork& network, const Slack& slack);

  /// Makes `state` hold at share 0, with each bus's sources making `made`. Share 1 is the network itself.
  Point start_at(const CentralState& state, std::span<const Phasor> made);
  /// Makes `state` hold at share 0, and flat voltages at share 1, where no injection, shunt or ratio is left. There are
  /// no gaps: plants keep their limit states, and units their parts of the slack.
  Point unload_from(const CentralState& state);
  /// The shunts and ratios fade with this power of the share, so above 1 they outlast the injections.
  void set_fading_power(int power) { fading_power_ = power; }
  /// Makes a node hold the voltage that it has at `point`, while unloading. The one before is released.
  void hold(int node, const Point& point);

  /// Overwrites this island's part of `state`. The reference bus keeps its angle.
  void write(const Point& point, CentralState& state) const;

  /// F. The methods from here to `slopes` refer to the point that was evaluated last.
  std::vector<double> evaluate(const Point& point);
  [[nodiscard]] bool is_balanced(std::span<const double> mismatches) const;
  /// Factors dF/dx and sets `direction` to (dx/dshare, 1). Gives the determinant's sign, or 0.
  int linearise(Coordinates& direction);
  void solve(std::vector<double>& side) { jacobian_.solve(side); }
  /// Two for each plant, and then two for the slack. A negative one is past the end of its piece.
  [[nodiscard]] std::vector<double> gaps() const;
  [[nodiscard]] std::vector<double> slopes(const Coordinates& direction) const;

  /// Into the piece beyond that gap.
  void cross(std::size_t gap, Point& point) const;
  /// The least that is no rounding error.
  [[nodiscard]] double resolution(std::size_t gap, const Point& point) const;
  /// Newton's method at the point's share and limit states.
  bool solve_at_share(Point& point);

  /// The largest change of a magnitude, or of an angle across a line at `pu_per_rad`.
  [[nodiscard]] double length_pu(const Coordinates& direction) const;
  [[nodiscard]] double dot(const Coordinates& one, const Coordinates& other) const;
  [[nodiscard]] double distance_from_flat_pu(const Point& point) const;
  [[nodiscard]] double spare_pu(const Point& point) const { return slack_.headroom(point.x[0]) - std::abs(point.x[0]); }
  [[nodiscard]] bool is_regulated(const Point& point) const;
  /// A lone bus with no shunt has no equation for its voltage unless a plant holds it.
  [[nodiscard]] bool is_lone_bus() const { return lines_.empty(); }
  [[nodiscard]] int size() const { return static_cast<int>(nodes_.size()); }
  /// Their nodes.
  [[nodiscard]] const std::vector<int>& plants() const { return plants_; }

 private:
  /// Linear in the share.
  template <typename Value>
  struct Ramp {
    Value start{};
    Value end{};

    [[nodiscard]] Value at(double share) const { return end + (1 - share) * (start - end); }
    [[nodiscard]] Value slope() const { return end - start; }
  };

  struct Node {
    int bus = 0;
    double no_load_angle = 0;  ///< What the shifts on a path from the reference add. Angles here leave it out.
    Phasor shunt;
    Ramp<Phasor> injection;  ///< Without the slack, or a plant's reactive output.
    Ramp<double> set_point;
    bool is_plant = false;
    double q_min = 0;
    double q_max = 0;
    double rounding_pu = 0;  ///< Of its mismatches.

    Phasor voltage;
    Phasor drawn;  ///< By its lines and its shunt.
    double slack_part = 0;
    double slack_offset = 0;
  };

  struct Line {
    int from = 0;
    int to = 0;
    Phasor series;
    double half_charging = 0;
    Phasor log_ratio;
    Phasor inverse_ratio;

    /// With u = V_from / ratio, its ends draw |u|^2 y* - u (y V_to)* and |V_to|^2 y* - V_to (y u)*, and the charging.
    double from_squared = 0;
    Phasor from_mutual;
    Phasor to_mutual;
  };

  void add_nodes(const grid::Grid& grid, const WholeNetwork& network);
  void find_kinks();
  [[nodiscard]] Point point_of(const CentralState& state) const;
  void share_slack(const Point& point);
  [[nodiscard]] bool is_held(const Point& point, int node) const;
  [[nodiscard]] double q_made(int node) const;
  /// What is left of the shunts, the charging and the logarithms of the ratios.
  [[nodiscard]] double loading() const { return is_unloading_ ? 1 - std::pow(at_.share, fading_power_) : 1; }
  /// By node: of what its sources must make, along `direction`.
  [[nodiscard]] std::vector<Phasor> power_slopes(const Coordinates& direction) const;
  [[nodiscard]] std::vector<double> mismatch_slopes(const Coordinates& direction) const;
  void differentiate();

  Slack slack_;
  std::vector<Node> nodes_;
  std::vector<Line> lines_;
  std::vector<int> plants_;
  std::vector<int> node_of_;                     ///< By bus, or -1.
  std::vector<std::pair<int, int>> idle_buses_;  ///< Each with the bus whose voltage it has.
  std::vector<int> sharing_nodes_;
  std::vector<double> kinks_;        ///< The totals of slack at which a unit stops, between two infinities.
  std::vector<double> sharp_kinks_;  ///< Those that end a piece. At the others, one of very many units stops.
  int last_kink_ = -1;
  bool is_unloading_ = false;
  int fading_power_ = 1;
  int extra_held_ = -1;
  Point at_;
  SparseSystem jacobian_;
};

/// The lowest and the highest magnitude.
std::pair<double, double> voltage_range(const Point& point);

}  // namespace tieline::solver::testing
