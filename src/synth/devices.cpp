// Turns a study into a named model with devices. Each is set so that the stored voltages still solve the equations.

#include <algorithm>
#include <cmath>
#include <complex>
#include <numbers>

#include "grid/model/schema.hpp"
#include "synth/draft.hpp"

namespace tieline::synth {
namespace {

using grid::BusIndex;
using grid::Table;

constexpr int tap_positions = 8;  ///< Either way.
constexpr double tap_step = 0.0125;
constexpr double shift_step_deg = 1;
constexpr double tap_half_band_pu = 0.0125;
constexpr double shunt_half_band_pu = 0.02;
/// A step of a shunt, as a share of its bus's admittance. It moves the voltage by some tenths of a percent.
constexpr double shunt_step_share = 0.0012;
constexpr double undervoltage_pu = 0.05;

// Of the buses, plants or outages that could have one.
constexpr double shunt_share = 0.04;
constexpr double shedding_share = 0.01;
constexpr double dependent_load_share = 0.3;
constexpr double compensator_share = 0.002;
constexpr double remote_plant_share = 0.3;
constexpr double listed_scheme_share = 0.01;
constexpr double injection_outage_share = 0.01;

class DeviceDrawer {
 public:
  DeviceDrawer(Study& study, const Options& options)
      : study_(study),
        grid_(draft_.grid),
        equipment_(*draft_.equipment),
        random_(options.seed, 1U << 31),
        admittance_pu_(study.grid.buses.size()),
        lines_at_(study.grid.buses.size()),
        is_held_(study.grid.buses.size()) {
    grid_ = std::move(study.grid);
    grid_.names = draft_.names;
    grid_.equipment = draft_.equipment;
    for (const grid::TableSchema& table : grid::schema()) {
      table.resize(draft_, table.size(grid_));
    }
    for (grid::Generator& unit : grid_.generators) {
      is_held_[unit.bus] = unit.regulates = grid_.buses[unit.bus].type != grid::BusType::pq;
    }
    for (int index = 0; index < std::ssize(grid_.branches); ++index) {
      const grid::Branch& branch = grid_.branches[index];
      for (const BusIndex end : {branch.from, branch.to}) {
        admittance_pu_[end] += 1 / std::max(std::abs(branch.circuit.x_pu), 0.005);
        if (is_internal(branch)) {
          lines_at_[end].push_back(index);
        }
      }
    }
  }

  void add_controls() {
    regulate_remotely();
    for (BusIndex bus = 0; bus < std::ssize(grid_.buses); ++bus) {
      if (grid_.buses[bus].pd_mw > 0 && random_.chance(dependent_load_share)) {
        make_dependent(equipment_.loads[separate_load(bus, 0.6)]);
      } else if (!is_held_[bus] && random_.chance(compensator_share)) {
        add_compensator(bus);
      }
    }
  }

  void add_steps() {
    for (int index = 0; index < std::ssize(grid_.branches); ++index) {
      const grid::Branch& branch = grid_.branches[index];
      const double rise_kv = grid_.buses[branch.to].base_kv - grid_.buses[branch.from].base_kv;
      if (is_internal(branch) && branch.circuit.shift_deg != 0) {
        add_shifter(index);
      } else if (const BusIndex low = rise_kv < 0 ? branch.to : branch.from;
                 is_internal(branch) && rise_kv != 0 && !is_held_[low]) {
        add_tap(index, low);
      }
    }
    for (BusIndex bus = 0; bus < std::ssize(grid_.buses); ++bus) {
      if (!is_held_[bus] && random_.chance(shunt_share)) {
        add_shunt(bus);
      }
    }
  }

  void add_schemes() {
    for (BusIndex bus = 0; bus < std::ssize(grid_.buses); ++bus) {
      if (grid_.buses[bus].pd_mw > 0 && !lines_at_[bus].empty() && random_.chance(shedding_share)) {
        add_shedding(bus);
      }
    }
    for (grid::Outage& outage : study_.outages) {
      if (outage.branches.size() != 1 || !is_internal(grid_.branches[outage.branches.front()])) {
        continue;
      }
      const BusIndex bus = grid_.branches[outage.branches.front()].to;
      if (random_.chance(listed_scheme_share)) {
        add_remedy(outage, bus);
      } else if (grid_.buses[bus].pd_mw > 0 && random_.chance(injection_outage_share)) {
        outage.further.push_back({Table::load, separate_load(bus, 0.5)});
      }
    }
  }

  void finish() { study_.grid = std::move(grid_); }

 private:
  [[nodiscard]] bool is_internal(const grid::Branch& branch) const {
    return grid_.buses[branch.from].area == grid_.buses[branch.to].area;
  }

  static std::int32_t count(const auto& rows) { return static_cast<std::int32_t>(rows.size()); }

  /// Round the stored voltage, which is seldom in its middle.
  std::pair<double, double> band_at(BusIndex bus, double half_pu) {
    const double middle = grid_.buses[bus].vm_pu + random_.between(-0.5, 0.5) * half_pu;
    return {rounded(middle - half_pu, 1e4), rounded(middle + half_pu, 1e4)};
  }

  std::int32_t separate_load(BusIndex index, double share) {
    grid::Bus& bus = grid_.buses[index];
    const grid::Load load{count(equipment_.loads) + 1, index, rounded(share * bus.pd_mw, 1e3),
                          rounded(share * bus.qd_mvar, 1e3)};
    bus.pd_mw = rounded(bus.pd_mw - load.p_mw, 1e9);
    bus.qd_mvar = rounded(bus.qd_mvar - load.q_mvar, 1e9);
    equipment_.loads.push_back(load);
    return load.element - 1;
  }

  void make_dependent(grid::Load& load) const {
    const double vm = grid_.buses[load.bus].vm_pu;
    load.p_current = 0.7;
    load.p_impedance = 0.3;
    load.q_impedance = 1;
    load.p_mw = rounded(load.p_mw / (load.p_current * vm + load.p_impedance * vm * vm), 1e6);
    load.q_mvar = rounded(load.q_mvar / (vm * vm), 1e6);
  }

  void add_compensator(BusIndex bus) {
    const double range_mvar = rounded(8 * shunt_step_share * admittance_pu_[bus] * grid_.base_mva + 1, 1);
    grid_.generators.push_back({.element = count(grid_.generators) + 1,
                                .bus = bus,
                                .qmax_mvar = range_mvar,
                                .qmin_mvar = -range_mvar,
                                .vg_pu = grid_.buses[bus].vm_pu});
    equipment_.units.push_back({.slope_pu = rounded(0.02 * grid_.base_mva / range_mvar, 1e4), .compensator = true});
    is_held_[bus] = true;
  }

  /// Plants that hold their own bus take the nearest one that nothing holds, or join the plant that holds it.
  void regulate_remotely() {
    std::vector<BusIndex> regulated(grid_.buses.size(), grid::no_row);
    std::vector<bool> is_decided(grid_.buses.size());
    for (std::size_t index = 0; index < grid_.generators.size(); ++index) {
      grid::Generator& unit = grid_.generators[index];
      const bool holds = unit.regulates && std::abs(unit.vg_pu - grid_.buses[unit.bus].vm_pu) < 1e-6;
      if (!is_decided[unit.bus] && holds && !lines_at_[unit.bus].empty() && random_.chance(remote_plant_share)) {
        const grid::Branch& nearest = grid_.branches[std::ranges::min(
            lines_at_[unit.bus], {}, [this](int line) { return std::abs(grid_.branches[line].circuit.x_pu); })];
        if (const BusIndex far = nearest.from + nearest.to - unit.bus; nearest.circuit.in_service && !is_held_[far]) {
          is_held_[regulated[unit.bus] = far] = true;
        }
      }
      is_decided[unit.bus] = true;
      if (const BusIndex far = regulated[unit.bus]; far != grid::no_row) {
        equipment_.units[index].regulated_bus = far;
        unit.vg_pu = grid_.buses[far].vm_pu;
      }
    }
  }

  void add_changer(grid::TapChanger changer, double ratio_step, double step_deg) {
    for (int position = -tap_positions; position <= tap_positions; ++position) {
      equipment_.tap_steps.push_back({count(equipment_.taps), position, rounded(1 + position * ratio_step, 1e4),
                                      rounded(position * step_deg, 1e2)});
    }
    changer.element = count(equipment_.taps) + 1;
    changer.regulates = true;
    equipment_.taps.push_back(changer);
  }

  void add_tap(int branch, BusIndex bus) {
    const auto [low, high] = band_at(bus, tap_half_band_pu);
    add_changer({.branch = branch, .regulated_bus = bus, .low = low, .high = high}, tap_step, 0);
  }

  void add_shifter(int index) {
    const auto& [element, from, to, circuit] = grid_.branches[index];
    const double to_rad = std::numbers::pi / 180;
    const auto inner =
        std::polar(grid_.buses[from].vm_pu / circuit.tap, (grid_.buses[from].va_deg - circuit.shift_deg) * to_rad);
    const auto current = (inner - std::polar(grid_.buses[to].vm_pu, grid_.buses[to].va_deg * to_rad)) /
                         std::complex(circuit.r_pu, circuit.x_pu);
    const double flow_mw = (inner * std::conj(current)).real() * grid_.base_mva;
    const double half_mw = 25 + 0.15 * std::abs(flow_mw);
    add_changer({.branch = index,
                 .controls = grid::TapControl::power,
                 .low = rounded(flow_mw - half_mw, 1),
                 .high = rounded(flow_mw + half_mw, 1)},
                0, shift_step_deg);
  }

  void add_shunt(BusIndex bus) {
    const double step_mvar = rounded(shunt_step_share * admittance_pu_[bus] * grid_.base_mva + 0.1, 10);
    for (const int position : {-2, -1, 1, 2, 3}) {
      equipment_.shunt_steps.push_back(
          {.shunt = count(equipment_.shunts), .position = position, .b_mvar = rounded(position * step_mvar, 10)});
    }
    const auto [low, high] = band_at(bus, shunt_half_band_pu);
    equipment_.shunts.push_back(
        {.element = count(equipment_.shunts) + 1, .bus = bus, .regulates = true, .low_pu = low, .high_pu = high});
  }

  void add_action(std::string table, std::int32_t element, std::string field, double value,
                  grid::Operation operation = {}) {
    equipment_.actions.push_back(
        {count(equipment_.schemes) - 1, std::move(table), std::to_string(element), std::move(field), value, operation});
  }

  /// On a low voltage, or on a high flow in one of the bus's lines.
  void add_shedding(BusIndex bus) {
    grid::Scheme scheme{.element = count(equipment_.schemes) + 1};
    if (random_.chance(0.5)) {
      scheme.watched_bus = bus;
      scheme.low = rounded(grid_.buses[bus].vm_pu - undervoltage_pu, 1e3);
    } else {
      scheme.watched_branch = lines_at_[bus].front();
      scheme.high = rounded(2 * study_.flows_mva[scheme.watched_branch] + 0.5 * grid_.buses[bus].base_kv, 1);
    }
    equipment_.schemes.push_back(scheme);
    add_action("load", separate_load(bus, 0.5) + 1, "status", 0);
  }

  /// The outage also closes a standby branch of its area, turns a unit there down, or sheds load at `bus`.
  void add_remedy(grid::Outage& outage, BusIndex bus) {
    const auto is_near = [&](BusIndex other) { return grid_.buses[other].area == grid_.buses[bus].area; };
    std::vector<std::int32_t> standby;
    for (const grid::Branch& branch : grid_.branches) {
      if (!branch.circuit.in_service && is_near(branch.from) && is_near(branch.to)) {
        standby.push_back(branch.element);
      }
    }
    std::vector<std::int32_t> units;
    for (const grid::Generator& unit : grid_.generators) {
      if (unit.pg_mw > 0 && is_near(unit.bus)) {
        units.push_back(unit.element);
      }
    }
    outage.further.push_back({Table::scheme, count(equipment_.schemes)});
    equipment_.schemes.push_back({.element = count(equipment_.schemes) + 1});
    if (const int kind = random_.below(3); kind == 0 && !standby.empty()) {
      add_action("branch", standby[random_.below(standby.size())], "status", 1);
    } else if (kind == 1 && !units.empty()) {
      add_action("gen", units[random_.below(units.size())], "pg", 0.5, grid::Operation::scale);
    } else {
      add_action("load", separate_load(bus, 0.5) + 1, "status", 0);
    }
  }

  Study& study_;
  grid::Draft draft_;
  grid::Grid& grid_;
  grid::Equipment& equipment_;
  Random random_;
  std::vector<double> admittance_pu_;       ///< By bus, like the next two.
  std::vector<std::vector<int>> lines_at_;  ///< Without the ties.
  std::vector<bool> is_held_;
};

}  // namespace

void add_devices(Study& study, const Options& options) {
  DeviceDrawer drawer(study, options);
  if (options.controls) {
    drawer.add_controls();
  }
  if (options.steps) {
    drawer.add_steps();
  }
  if (options.schemes) {
    drawer.add_schemes();
  }
  drawer.finish();
}

}  // namespace tieline::synth
