#include "api/alarms/fit.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "grid/model/fields.hpp"

namespace tieline::api {
namespace {

using grid::Field;

// Meters are good to a percent or two, and centers measure up to a cycle apart. Reactive flows follow small
// differences of voltage.
constexpr double voltage_tolerance_pu = 0.01;
constexpr double least_tolerance_mw = 5;
constexpr double flow_tolerance = 0.05;
constexpr double reactive_leeway = 2;
/// Of the center's load, and of the flow through it that others' errors cause, for its losses.
constexpr double load_tolerance = 0.01;
constexpr double transit_tolerance = 0.1;
/// A voltmeter on a live bus that reads further from 1 pu is broken.
constexpr double credible_range_pu = 0.2;
/// Grids are run from 1 pu up to this.
constexpr double highest_usual_pu = 1.05;

bool is_reactive(Field field) {
  return field == Field::branch_q_measured || field == Field::branch_q_to_measured;
}

std::string_view unit_of(Field field) {
  return field == Field::bus_vm_measured ? "pu" : is_reactive(field) ? "MVAr" : "MW";
}

/// At the from and to ends, by position in Table::branch.
std::vector<std::array<std::complex<double>, 2>> flows_in(const grid::Grid& model, const solver::AreaReport& report,
                                                          EquipmentNames& names) {
  const std::complex<double> unknown(NAN, NAN);
  std::vector<std::array<std::complex<double>, 2>> flows(grid::table_size(model, grid::Table::branch));
  for (const solver::BranchReport& branch : report.branches) {
    if (const auto position = names.position_of(grid::Table::branch, branch.element)) {
      flows[*position] = {branch.unsolved ? unknown : branch.from_mva, branch.unsolved ? unknown : branch.to_mva};
    }
  }
  for (const solver::TieReport& tie : report.ties) {
    flows[names.position_of(tie.id)][0] = tie.unsolved ? unknown : tie.power_mva;
  }
  return flows;
}

struct Balance {
  double imbalance_mw = 0;
  double tolerance_mw = 0;
  double trifle_mw = 0;  ///< So much explains no difference on a tie.
};

/// What the measurements say of the true voltages.
class Voltmeters {
 public:
  explicit Voltmeters(const std::vector<Measurement>& measurements) {
    std::vector<double> errors_pu;
    for (const auto& [measured, solved, tolerance] : measurements) {
      if (measured.field == Field::bus_vm_measured && solved > 0 && std::abs(measured.value - 1) < credible_range_pu) {
        by_solved_[solved] = measured.value;
        errors_pu.push_back(solved - measured.value);
      }
    }
    std::ranges::sort(errors_pu);
    median_error_pu_ = errors_pu.empty() ? 0 : errors_pu[errors_pu.size() / 2];
  }

  /// The voltages that a bus may truly have. With no meter, a solved one that is usual gives no cause for doubt.
  [[nodiscard]] std::vector<double> candidates_pu(const grid::Bus& bus, double solved_pu) const {
    if (const auto own = by_solved_.find(solved_pu); own != by_solved_.end()) {
      return {own->second};
    }
    const double usual_pu = std::clamp(solved_pu, 1.0, highest_usual_pu);
    return {usual_pu, bus.vm_pu == 1 ? usual_pu : bus.vm_pu, solved_pu - median_error_pu_};
  }

 private:
  std::map<double, double> by_solved_;  ///< Buses that switches join have one voltage, and so share a meter.
  double median_error_pu_ = 0;
};

/// How much of an imbalance the solution may have made, by changing the powers that the readings state.
double solutions_part_mw(const std::vector<Measurement>& measurements, const grid::Grid& stated,
                         const solver::AreaReport& report, bool is_surplus) {
  const Voltmeters voltmeters(measurements);
  double part_mw = is_surplus ? report.lost_load_mw : report.lost_generation_mw;
  for (std::size_t index = 0; index < report.buses.size(); ++index) {
    const grid::Bus& bus = stated.buses.at(index);
    const auto drawn_mw = [&bus](double vm_pu) { return (bus.current_load_mva.real() + bus.gs_mw * vm_pu) * vm_pu; };
    if (const double solved_pu = report.buses[index].vm_pu; report.buses[index].energised) {
      double most_mw = 0;
      for (const double true_pu : voltmeters.candidates_pu(bus, solved_pu)) {
        most_mw = std::max(most_mw, (is_surplus ? 1 : -1) * (drawn_mw(true_pu) - drawn_mw(solved_pu)));
      }
      part_mw += most_mw;
    }
  }
  for (std::size_t index = 0; index < report.dc_terminals.size(); ++index) {
    const grid::DcTerminal& terminal = stated.dc_terminals.at(index);
    part_mw += terminal.in_service && !report.dc_terminals[index].running ? std::abs(terminal.p_mw) : 0;
  }
  return part_mw;
}

std::optional<Balance> balance_of(const std::vector<Measurement>& measurements, const grid::Grid& model,
                                  const solver::AreaReport& report) {
  std::map<TieId, double> measured_mw;
  for (const auto& [measured, solved, tolerance] : measurements) {
    if (measured.field == Field::branch_p_measured && measured.index >= std::ssize(model.branches)) {
      measured_mw[model.ties[measured.index - model.branches.size()].id] = measured.value;
    }
  }
  double imbalance_mw = -report.slack_mw;
  double transit_mw = 0;
  double load_mw = 0;
  double squares_mw2 = 0;
  for (const solver::TieReport& tie : report.ties) {
    const auto measured = measured_mw.find(tie.id);
    if (tie.unsolved || (measured == measured_mw.end() && tie.power_mva != 0.0)) {
      return std::nullopt;
    }
    const double difference_mw = tie.power_mva.real() - (measured == measured_mw.end() ? 0 : measured->second);
    imbalance_mw += difference_mw;
    transit_mw += std::abs(difference_mw);
    load_mw -= tie.power_mva.real();
    squares_mw2 += tie.power_mva.real() * tie.power_mva.real();
  }
  for (const solver::GeneratorReport& generator : report.generators) {
    load_mw += std::max(0.0, generator.power_mva.real());
  }
  for (const solver::DcTerminalReport& terminal : report.dc_terminals) {
    load_mw += terminal.power_mva.real();
  }
  // The meters' errors are independent, and count where much flows through a center with little load.
  const double tolerance_mw = least_tolerance_mw + load_tolerance * std::abs(load_mw) + transit_tolerance * transit_mw +
                              flow_tolerance / 2 * std::sqrt(squares_mw2);
  const Balance balance{imbalance_mw, tolerance_mw, least_tolerance_mw + transit_mw / 2};
  return measured_mw.empty() ? std::nullopt : std::optional(balance);
}

std::string export_text(const Balance& balance) {
  return fmt::format("this center's loads and outputs would export {:.0f} MW {} than it measures on its ties",
                     std::abs(balance.imbalance_mw), balance.imbalance_mw > 0 ? "more" : "less");
}

std::string advice_text(const std::optional<Balance>& balance) {
  if (!balance) {
    return "With p_measured for every tie, it would say whether this center's data add up";
  }
  if (std::abs(balance->imbalance_mw) > balance->tolerance_mw) {
    return fmt::format(
        "As solved, {}. Dark equipment or wrong voltages can explain that, so check the switching here and next door",
        export_text(*balance));
  }
  return std::abs(balance->imbalance_mw) > balance->trifle_mw
             ? fmt::format("As solved, {}, which is too little to blame them, but may be the cause",
                           export_text(*balance))
             : "This center's loads and outputs add up, so look at its switching and setpoints, or ask whether a "
               "neighbour's data fit";
}

std::string differences_text(const Fit& fit, const Measurement& worst, const grid::Grid& model) {
  const auto& [field, index, value] = worst.measured;
  const auto amount = [unit = unit_of(worst.measured.field)](double number) {
    return std::isnan(number) ? "no value" : fmt::format("{:.{}f} {}", number, unit == "pu" ? 3 : 1, unit);
  };
  return fmt::format(
      "the solution differs from {} of this center's {} measurements, most at {}: {} against {} measured",
      fit.differing, fit.measurements, grid::designation(model, grid::info(field).table, index), amount(worst.solved),
      amount(value));
}

}  // namespace

std::vector<Measurement> measurements_in(const grid::Grid& model, const grid::Snapshot& readings,
                                         const solver::AreaReport& report, EquipmentNames& names) {
  std::vector<Measurement> found;
  std::vector<std::array<std::complex<double>, 2>> flows;
  for (const grid::Reading& reading : readings.readings) {
    if (reading.field == Field::bus_vm_measured) {
      const solver::BusReport& bus = report.buses[names.bus_of(reading.index)];
      found.push_back({reading, bus.unsolved ? NAN : bus.vm_pu, voltage_tolerance_pu});
    } else if (grid::is_measurement(reading.field)) {
      if (flows.empty()) {
        flows = flows_in(model, report, names);
      }
      const std::complex<double> mva = flows[reading.index][reading.field >= Field::branch_p_to_measured ? 1 : 0];
      const double tolerance = least_tolerance_mw + flow_tolerance * std::abs(reading.value);
      found.push_back(is_reactive(reading.field) ? Measurement{reading, mva.imag(), reactive_leeway * tolerance}
                                                 : Measurement{reading, mva.real(), tolerance});
    }
  }
  std::ranges::stable_sort(found, std::greater(), [](const Measurement& each) {
    return std::isnan(each.solved) ? HUGE_VAL : std::abs(each.solved - each.measured.value) / each.tolerance;
  });
  return found;
}

Fit fit_of(const std::vector<Measurement>& measurements, const grid::Grid& model, const grid::Snapshot& readings,
           const solver::AreaReport& report) {
  Fit fit{.measurements = measurements.size()};
  if (measurements.empty()) {
    return fit;
  }
  fit.status = Fit::Status::fits;
  fit.differing = measurements.size() - std::ranges::count_if(measurements, &Measurement::fits);
  const std::optional<Balance> balance = balance_of(measurements, model, report);
  fit.imbalance_mw = balance ? std::optional(balance->imbalance_mw) : std::nullopt;
  const bool is_surplus = fit.imbalance_mw > 0.0;
  const double excess_mw = balance ? std::abs(balance->imbalance_mw) - balance->tolerance_mw : 0;
  if (balance && excess_mw > 0 &&
      excess_mw > solutions_part_mw(measurements, grid::with_snapshot(model, readings), report, is_surplus)) {
    fit.status = Fit::Status::unbalanced;
    fit.warning = fmt::format(
        "{}, which distorts every center's results. Look for too {} load, too {} output, or a wrong measurement",
        export_text(*balance), is_surplus ? "little" : "much", is_surplus ? "much" : "little");
  } else if (fit.differing > 0) {
    fit.status = Fit::Status::differs;
    fit.warning = differences_text(fit, measurements.front(), model) + ". " + advice_text(balance);
  }
  return fit;
}

void write_fit(JsonWriter& json, const Fit& fit) {
  json.key("fit").object([&] {
    json.field("status", Fit::status_names[raw(fit.status)])
        .field("measurements", fit.measurements)
        .field("differing", fit.differing)
        .field("imbalance_mw", fit.imbalance_mw)
        .field("warning", fit.warning);
  });
}

void write_measurement(JsonWriter& json, const Measurement& measurement, const grid::Grid& model,
                       EquipmentNames& names) {
  const auto& [field, index, value] = measurement.measured;
  const grid::Table table = grid::info(field).table;
  json.field("table", grid::name(table)).field("element", grid::number_at(model, table, index));
  names.write_name(table, index);
  json.field("field", grid::info(field).name)
      .field("measured", value)
      .field("solved", measurement.solved)
      .field("difference", measurement.solved - value)
      .field("tolerance", measurement.tolerance)
      .field("unit", unit_of(field))
      .field("fits", measurement.fits());
}

}  // namespace tieline::api
