#include "study/ward_equivalent.hpp"

#include <algorithm>
#include <array>
#include <complex>
#include <limits>
#include <map>
#include <numbers>
#include <ranges>
#include <span>
#include <vector>

#include "base/malformed.hpp"
#include "grid/model/pockets.hpp"
#include "solver/algebra/dense.hpp"
#include "solver/area/jacobian.hpp"
#include "solver/area/network.hpp"
#include "study/headroom.hpp"

namespace tieline::study {
namespace {

using Complex = std::complex<double>;
using grid::BusIndex;
using solver::Matrix;

constexpr double unlimited = std::numeric_limits<double>::infinity();
constexpr double degrees = 180 / std::numbers::pi;
/// A bus stands this far along its half tie. At the true end two parallel ties would meet, which no line can express.
constexpr double share_of_the_half = 0.25;
/// Of the lesser of its ends' couplings. The Jacobian is rounded about as coarsely.
constexpr double least_share_of_a_line = 1e-4;
constexpr double least_share_of_a_capacitor = 1e-2;
/// Keeps together what the equivalent says is connected.
constexpr double least_susceptance_pu = 1e-2;
/// Any less is rounding.
constexpr double least_soft_stiffness_pu = 1e-4;
/// A stiffness further below zero is that of a plant behind a series capacitor.
constexpr double most_charging_pu = 1;
/// Stands for an unlimited range, since a unit's headroom is its PMAX less its output, and both must be finite here.
constexpr double farthest_reference_slack = 16;

Complex voltage_at(const grid::Grid& grid, BusIndex bus) {
  return std::polar(grid.buses[bus].vm_pu, grid.buses[bus].va_deg / degrees);
}

BusIndex add_bus(grid::Grid& grid, double vm_pu, double va_deg, grid::BusType type = grid::BusType::pq) {
  grid.buses.push_back({.number = std::ssize(grid.buses) + 1,
                        .type = type,
                        .vm_pu = vm_pu,
                        .va_deg = va_deg,
                        .vmax_pu = 2,
                        .vmin_pu = 0});
  return static_cast<BusIndex>(grid.buses.size() - 1);
}

grid::Generator& add_unit(grid::Grid& grid, BusIndex bus, bool regulates) {
  return grid.generators.emplace_back(grid::Generator{.element = static_cast<std::int32_t>(grid.generators.size() + 1),
                                                      .bus = bus,
                                                      .qmax_mvar = unlimited,
                                                      .qmin_mvar = -unlimited,
                                                      .vg_pu = grid.buses[bus].vm_pu,
                                                      .regulates = regulates});
}

/// It is idle at the stored voltages, where its flow grows by `stiffness` with the angle across it.
void add_line(grid::Grid& grid, BusIndex from, BusIndex to, Complex stiffness) {
  const Complex ratio = voltage_at(grid, from) / voltage_at(grid, to);
  const Complex impedance = Complex(0, std::norm(voltage_at(grid, to))) / std::conj(stiffness);
  grid.branches.push_back({.element = static_cast<std::int32_t>(grid.branches.size() + 1),
                           .from = from,
                           .to = to,
                           .circuit = {.r_pu = impedance.real(),
                                       .x_pu = impedance.imag(),
                                       .tap = std::abs(ratio),
                                       .shift_deg = std::arg(ratio) * degrees}});
}

struct Side {
  double share = 0;
  double told = 0;
};

/// Upward and downward, by a tie's entries for the slack in the Jacobian and in the kink.
std::array<Side, 2> sides_of(const peer::Equivalent& equivalent, double by_slack, double kink) {
  const double here = std::max(0.0, -by_slack);
  const double past_zero = std::max(0.0, -by_slack - kink);
  const bool was_upward = equivalent.slack() > 0;
  return {{{was_upward ? here : past_zero, std::max(equivalent.slack_range().most(), 0.0)},
           {was_upward ? past_zero : here, std::min(equivalent.slack_range().least(), 0.0)}}};
}

class WardEquivalent {
 public:
  WardEquivalent(const peer::Equivalent& equivalent, const std::set<std::uint32_t>& restated, grid::Grid& grid)
      : equivalent_(equivalent),
        restated_(restated),
        grid_(grid),
        ties_(equivalent.outline().halves_size()),
        first_bus_(static_cast<BusIndex>(grid.buses.size())) {
    require(equivalent.voltages_size() == 2 * ties_ && equivalent.flows_size() == 2 * ties_ &&
                equivalent.admittances_pu_size() == ties_,
            "an equivalent has a voltage, a flow and an admittance for every half");
    jacobian_ = solver::unpack(equivalent.jacobian(), ties_);
    require(equivalent.kink().empty() || equivalent.kink_size() == 2 * ties_, "a kink is of every half");
    for (int row = 0; row < equivalent.kink_size(); ++row) {
      kink_[row][0] = equivalent.kink(row);
    }
  }

  void add(double rotation_rad, SlackRule slack, Capacitors capacitors) {
    std::vector<double> reactances_pu;
    std::map<std::uint32_t, std::vector<int>> pieces;
    for (int tie = 0; tie < ties_; ++tie) {
      reactances_pu.push_back(add_tie(tie, rotation_rad));
      pieces[half(tie).piece()].push_back(tie);
    }
    move_behind(reactances_pu);
    const bool has_firm_tie = std::ranges::any_of(pieces, [&](const auto& piece) {
      return half(piece.second.front()).reaches_unit() &&
             std::ranges::any_of(piece.second, [&](int tie) { return is_firm(tie, piece.second, capacitors); });
    });
    std::vector<std::vector<int>> in_turn;
    std::ranges::copy(pieces | std::views::values, std::back_inserter(in_turn));
    if (slack == SlackRule::reference) {  // Among reference units of one rank, the first takes the slack.
      std::ranges::stable_partition(in_turn, [this](const auto& ties) { return !arms_among(ties).empty(); });
    }
    for (const std::vector<int>& ties : in_turn) {
      const bool has_capacitors = capacitors == Capacitors::kept && is_compensated(ties);
      if (half(ties.front()).reaches_unit()) {
        // Its load is not known, so no other piece may take it for a minor part.
        grid_.buses[first_bus_ + ties.front()].impedance_load_mw = unlimited;
        add_condensers(ties, capacitors, has_firm_tie);
        slack == SlackRule::shared ? add_sharing_units(ties) : add_slack_unit(ties);
      }
      has_capacitors ? add_compensated_lines(ties) : add_lines(ties);
    }
  }

 private:
  [[nodiscard]] const peer::Half& half(int tie) const { return equivalent_.outline().halves(tie); }
  [[nodiscard]] double slack_share(int tie) const { return std::max(0.0, -jacobian_[2 * tie][2 * ties_]); }
  [[nodiscard]] double coupling(int a, int b) const { return -(jacobian_[2 * a][2 * b] + jacobian_[2 * b][2 * a]) / 2; }

  /// An area carries the far half of a tie that is open there, as a shunt at the X-node. The stand-in is given that
  /// shunt again if the end is still open, so this takes it out of the Jacobian, and gives the flow without it.
  Complex shed_open_end(int tie) {
    const Complex flow(equivalent_.flows(2 * tie), equivalent_.flows(2 * tie + 1));
    const auto& ends = equivalent_.scope().open_ends();
    const auto end = std::ranges::find(ends, half(tie).id(), &peer::Scope::OpenEnd::tie);
    if (end == ends.end() || !restated_.contains(end->tie())) {
      return flow;
    }
    const double vm_pu = equivalent_.voltages(2 * tie + 1);
    const Complex shunt = Complex(end->g_pu(), -end->b_pu()) * solver::usual_base_mva / grid_.base_mva;
    jacobian_[2 * tie][2 * tie + 1] -= 2 * vm_pu * shunt.real();
    jacobian_[2 * tie + 1][2 * tie + 1] -= 2 * vm_pu * shunt.imag();
    return flow - vm_pu * vm_pu * shunt;
  }

  /// Gives its reactance.
  double add_tie(int tie, double rotation_rad) {
    const double x_pu =
        share_of_the_half / std::max<double>(equivalent_.admittances_pu(tie), std::abs(jacobian_[2 * tie][2 * tie]));
    const double x_node_vm = equivalent_.voltages(2 * tie + 1);
    const Complex current = std::conj(shed_open_end(tie)) / x_node_vm;
    const Complex voltage = x_node_vm - Complex(0, x_pu) * current;
    const Complex load_mva = voltage * std::conj(current) * grid_.base_mva;
    const double va_deg = (equivalent_.voltages(2 * tie) + rotation_rad + std::arg(voltage)) * degrees;
    require(std::isfinite(std::abs(load_mva) + va_deg), "an equivalent has numbers");
    const BusIndex bus = add_bus(grid_, std::abs(voltage), va_deg);
    grid_.buses[bus].pd_mw = load_mva.real();
    grid_.buses[bus].qd_mvar = load_mva.imag();
    grid_.ties.push_back({.id = TieId{half(tie).id()}, .bus = bus, .circuit = {.x_pu = x_pu}, .own_half = true});
    return x_pu;
  }

  /// From the X-nodes to the buses: J becomes (I - J X)^-1 J.
  void move_behind(std::span<const double> reactances_pu) {
    Matrix series(2 * ties_, 2 * ties_);
    for (int row = 0; row < series.rows(); ++row) {
      for (int column = 0; column < series.columns(); ++column) {
        const double vm_pu = equivalent_.voltages(column | 1);
        const double compliance = reactances_pu[column / 2] / (column % 2 == 0 ? vm_pu * vm_pu : vm_pu);
        series[row][column] = (row == column ? 1 : 0) - jacobian_[row][column] * compliance;
      }
    }
    const solver::DenseLu factors(std::move(series));
    factors.solve(jacobian_.view());
    factors.solve(kink_.view());
    require(std::all_of(jacobian_[0], jacobian_[jacobian_.rows()], [](double entry) { return std::isfinite(entry); }),
            "an equivalent has numbers");
  }

  /// How a tie's reactive flow grows as all `ties` of its piece rise together.
  [[nodiscard]] double voltage_stiffness(int tie, std::span<const int> ties) const {
    double stiffness = 0;
    for (const int other : ties) {
      stiffness += jacobian_[2 * tie + 1][2 * other + 1] * grid_.buses[first_bus_ + other].vm_pu;
    }
    return stiffness;
  }

  /// Its stiffness is surely a plant's, and not that of charging.
  [[nodiscard]] bool is_firm(int tie, std::span<const int> ties, Capacitors capacitors) const {
    const double stiffness = voltage_stiffness(tie, ties);
    return stiffness > least_susceptance_pu ||
           (capacitors == Capacitors::kept &&
            std::max(stiffness, jacobian_[2 * tie + 1][2 * tie + 1]) < -most_charging_pu);
  }

  /// Behind a resistive feeder, a plant makes no tie firm. Its stand-in must hold a voltage all the same, or the solver
  /// may leave the last state for one in which another plant does.
  void add_condensers(std::span<const int> ties, Capacitors capacitors, bool has_firm_tie) {
    for (const int tie : ties) {
      const double stiffness = voltage_stiffness(tie, ties);
      const bool is_soft = !has_firm_tie && std::abs(stiffness) > least_soft_stiffness_pu &&
                           (stiffness > 0 || capacitors == Capacitors::kept);
      if (equivalent_.holds_voltage() && (is_soft || is_firm(tie, ties, capacitors))) {
        const grid::Bus bus = grid_.buses[first_bus_ + tie];
        const BusIndex behind = add_bus(grid_, bus.vm_pu, bus.va_deg, grid::BusType::pv);
        add_unit(grid_, behind, true);
        add_line(grid_, behind, first_bus_ + tie, stiffness);
      }
    }
  }

  void mark_reference(const peer::Half& piece, BusIndex bus) {
    if (piece.reaches_reference_unit()) {
      grid_.buses[bus].type = grid::BusType::reference;
      grid_.buses[bus].reference_rank = static_cast<std::int32_t>(piece.reference_unit_rank());
    }
  }

  /// It moves while the slack is from `least` to `most`.
  void add_sharing_unit(int tie, double share, double least, double most) {
    grid::Generator& unit = add_unit(grid_, first_bus_ + tie, false);
    unit.pmax_mw = share * grid_.base_mva;
    unit.pg_mw = (1 - most) * unit.pmax_mw;
    unit.pmin_mw = unit.pg_mw + (share > 0 ? least * unit.pmax_mw : 0);
    grid_.buses[unit.bus].pd_mw += unit.pg_mw + std::clamp(equivalent_.slack(), least, most) * unit.pmax_mw;
  }

  /// See headroom.hpp.
  void add_sharing_side(int tie, double share, double told) {
    // Only a reference unit shares the slack with no output, and so has so wide a range.
    const bool goes_past_one = told >= 1 && half(tie).reaches_reference_unit();
    if (goes_past_one) {
      mark_reference(half(tie), first_bus_ + tie);
    }
    const auto add = [&](double part, double end) {
      add_sharing_unit(tie, part * share, std::min(end, 0.0),
                       std::clamp(end, 0.0, goes_past_one ? farthest_reference_slack : farthest_slack));
    };
    if (const double going_on = share_going_on(told); going_on < 1) {
      add(1 - going_on, told);
      add(going_on, std::copysign(farthest_slack, told));
    } else {
      add(1, 2 * told);
    }
  }

  void add_sharing_units(std::span<const int> ties) {
    for (const int tie : ties) {
      for (const auto& [share, told] : sides_of(equivalent_, jacobian_[2 * tie][2 * ties_], kink_[2 * tie][0])) {
        add_sharing_side(tie, share, told);
      }
    }
    mark_reference(half(ties.front()), first_bus_ + ties.front());
  }

  /// Those that carry the slack of a unit which takes it all.
  [[nodiscard]] std::vector<int> arms_among(std::span<const int> ties) const {
    constexpr double least_share = 0.01;
    std::vector<int> arms;
    std::ranges::copy_if(ties, std::back_inserter(arms), [this](int tie) { return slack_share(tie) > least_share; });
    return arms;
  }

  /// One unit takes it all, so it stands at the hub of a star whose arms give each tie its share. The star couples the
  /// ties too, which the lines between them must not do again.
  void add_slack_unit(std::span<const int> ties) {
    constexpr double most_outsiders = 1000;
    const std::vector<int> arms = arms_among(ties);
    BusIndex bus = first_bus_ + (arms.empty() ? ties.front() : arms.front());
    double shares = 0;
    for (const int arm : arms) {
      shares += slack_share(arm);
    }
    if (arms.size() > 1) {
      double strength = unlimited;
      for (const int arm : arms) {
        for (const int other : arms) {
          if (other != arm) {
            const double allowed = std::max(coupling(arm, other), least_susceptance_pu);
            strength = std::min(strength, allowed / (slack_share(arm) * slack_share(other)));
          }
        }
      }
      bus = add_bus(grid_, grid_.buses[bus].vm_pu, grid_.buses[bus].va_deg);
      for (const int arm : arms) {
        add_line(grid_, bus, first_bus_ + arm, strength * shares * slack_share(arm));
        for (const int other : arms) {
          jacobian_[2 * arm][2 * other] += strength * slack_share(arm) * slack_share(other);
        }
      }
    }
    // Each outsider takes as much as the one unit would.
    const bool has_outsiders = half(ties.front()).reference_unit_rank() == grid::outsider_rank;
    for (long left = has_outsiders ? std::lround(std::clamp(shares, 1.0, most_outsiders)) : 1; left > 0; --left) {
      add_unit(grid_, bus, false).pmax_mw = had_largest_unit(equivalent_) && !arms.empty() ? unlimited : 0;
      grid_.buses[bus].pd_mw += arms.empty() ? 0 : equivalent_.slack() * grid_.base_mva;
    }
    mark_reference(half(ties.front()), bus);
  }

  [[nodiscard]] Complex stiffness(int a, int b) const {
    return {coupling(a, b), -(jacobian_[2 * a + 1][2 * b] + jacobian_[2 * b + 1][2 * a]) / 2};
  }

  [[nodiscard]] double scale(int a, int b) const {
    return std::min(std::abs(stiffness(a, a)), std::abs(stiffness(b, b)));
  }

  /// Series capacitors couple some ties negatively.
  [[nodiscard]] bool is_compensated(std::span<const int> ties) const {
    return std::ranges::any_of(ties, [&](int a) {
      return std::ranges::any_of(ties, [&](int b) {
        return a != b && -coupling(a, b) > std::max(least_share_of_a_capacitor * scale(a, b), least_susceptance_pu);
      });
    });
  }

  /// Their lines nearly cancel, so none may be left out or made more like a real one.
  void add_compensated_lines(std::span<const int> ties) {
    for (std::size_t place = 1; place < ties.size(); ++place) {
      const int tie = ties[place];
      for (const int other : ties.first(place)) {
        if (const Complex line = stiffness(tie, other); std::abs(line) > least_susceptance_pu) {
          add_line(grid_, first_bus_ + tie, first_bus_ + other, line);
        } else if (other == ties.front()) {
          add_line(grid_, first_bus_ + tie, first_bus_ + other, least_susceptance_pu);
        }
      }
    }
  }

  void add_lines(std::span<const int> ties) {
    for (std::size_t place = 1; place < ties.size(); ++place) {
      const int tie = ties[place];
      const auto earlier = ties.first(place);
      const int closest = std::ranges::max(earlier, {}, [&](int other) { return coupling(tie, other); });
      for (const int other : earlier) {
        if (other == closest || coupling(tie, other) > least_share_of_a_line * scale(tie, other)) {
          const double by_p = std::max(coupling(tie, other), other == closest ? least_susceptance_pu : 0);
          const double by_q = stiffness(tie, other).imag();
          // A resistive feeder hangs on its conductance, which the line to the closest tie therefore keeps.
          const double least_by_q = other == closest ? -unlimited : -by_p;
          add_line(grid_, first_bus_ + tie, first_bus_ + other, {by_p, std::clamp(by_q, least_by_q, 0.0)});
        }
      }
    }
  }

  const peer::Equivalent& equivalent_;
  const std::set<std::uint32_t>& restated_;
  grid::Grid& grid_;
  int ties_;
  BusIndex first_bus_;
  Matrix jacobian_;
  Matrix kink_{2 * ties_, 1};
};

}  // namespace

void add_ward_equivalent(const peer::Equivalent& equivalent, double rotation_rad, SlackRule slack,
                         const std::set<std::uint32_t>& restated, Capacitors capacitors, grid::Grid& grid) {
  WardEquivalent(equivalent, restated, grid).add(rotation_rad, slack, capacitors);
}

std::vector<const peer::Equivalent*> islands_of(const peer::Equivalent& whole) {
  std::vector<const peer::Equivalent*> islands{&whole};
  for (const peer::Equivalent& island : whole.other_islands()) {
    islands.push_back(&island);
  }
  return islands;
}

std::vector<peer::StudyInputs::Headroom> headroom_of(const peer::Equivalent& whole) {
  std::vector<peer::StudyInputs::Headroom> all;
  for (const peer::Equivalent* island : islands_of(whole)) {
    const int ties = island->has_island() ? island->outline().halves_size() : 0;
    const Matrix jacobian = ties > 0 ? solver::unpack(island->jacobian(), ties) : Matrix();
    for (int tie = 0; tie < ties; ++tie) {
      const double kink = 2 * tie < island->kink_size() ? island->kink(2 * tie) : 0;
      for (const auto& [share, told] : sides_of(*island, jacobian[2 * tie][2 * ties], kink)) {
        if (share > 0 && told != 0) {
          peer::StudyInputs::Headroom& headroom = all.emplace_back();
          headroom.set_tie(island->outline().halves(tie).id());
          headroom.set_share_pu(static_cast<float>(share));
          headroom.set_told(told);
        }
      }
    }
  }
  return all;
}

bool had_largest_unit(const peer::Equivalent& equivalent) {
  return equivalent.scope().takes_slack() &&
         std::ranges::none_of(equivalent.outline().halves(), &peer::Half::reaches_reference_unit);
}

BusIndex add_dark_bus(grid::Grid& grid) {
  return add_bus(grid, 1, 0, grid::BusType::isolated);
}

BusIndex add_infinite_bus(grid::Grid& grid) {
  const BusIndex bus = add_bus(grid, 1, 0, grid::BusType::pv);
  grid::Generator& unit = add_unit(grid, bus, true);
  unit.pg_mw = grid.buses[bus].pd_mw = 1;
  unit.pmax_mw = unlimited;
  unit.pmin_mw = -unlimited;
  return bus;
}

}  // namespace tieline::study
