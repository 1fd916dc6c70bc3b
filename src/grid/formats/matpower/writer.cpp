#include <absl/strings/str_replace.h>
#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "grid/formats/matpower/case_fields.hpp"
#include "grid/formats/matpower/matpower.hpp"
#include "grid/model/dc_lines.hpp"
#include "grid/model/names.hpp"

namespace tieline::grid {
namespace {

class CaseWriter {
 public:
  explicit CaseWriter(const Grid& grid) : grid_(grid) {
    for (const Generator& unit : grid.generators) {
      if (unit.regulates && unit.in_service) {
        setpoints_pu_.try_emplace(unit.bus, unit.vg_pu);
      }
    }
  }

  std::string write(std::string_view comment) {
    fmt::format_to(out(), "function mpc = tieline_case\n");
    std::string lines(comment);
    std::ranges::replace(lines, '\r', '\n');
    for (const auto line : std::views::split(lines, '\n')) {
      fmt::format_to(out(), "% {}\n", std::string_view(line.begin(), line.end()));
    }
    fmt::format_to(out(), "mpc.version = '2';\nmpc.baseMVA = {};\n", grid_.base_mva);
    // The optional tables come first, so that a file cut off between tables lacks a required one.
    if (!grid_.ties.empty()) {
      table(
          "tie",
          fmt::format(
              "TIE_ID BRANCH_ID PEER BUS FROM_END BASE_KV BR_R BR_X BR_B RATE_A RATE_B RATE_C TAP SHIFT BR_STATUS{}{}",
              has_own_halves_ || has_tie_shunts_ ? " OWN_HALF" : "",
              has_tie_shunts_ ? " BR_G BR_G_ASYM BR_B_ASYM" : ""),
          grid_.ties);
    }
    if (!grid_.dc_terminals.empty()) {
      table("dc_terminal",
            fmt::format("LINE BUS P Q STATUS{}", has_dc_controls_ ? " PEER FROM_END V QMIN QMAX LOSS0 LOSS1" : ""),
            grid_.dc_terminals);
    }
    std::vector<std::pair<std::int64_t, std::int32_t>> ranks;
    for (const Bus& bus : grid_.buses) {
      if (bus.reference_rank != 0) {
        ranks.emplace_back(bus.number, bus.reference_rank);
      }
    }
    if (!ranks.empty()) {
      table("reference_rank", "BUS RANK", ranks);
    }
    for (const auto& [field, member] : branch_shunt_fields) {
      const auto values = grid_.branches | std::views::transform(&Branch::circuit) | std::views::transform(member);
      if (std::ranges::any_of(values, [](double value) { return value != 0; })) {
        table(field, "One admittance for each branch", values);
      }
    }
    bus_names();
    numbers("gen_id", grid_.generators);
    numbers("branch_id", grid_.branches);
    table("bus", "BUS_I BUS_TYPE PD QD GS BS BUS_AREA VM VA BASE_KV ZONE VMAX VMIN", grid_.buses);
    table("gen", "GEN_BUS PG QG QMAX QMIN VG MBASE GEN_STATUS PMAX PMIN, and PC1 to APF", grid_.generators);
    table("branch", "F_BUS T_BUS BR_R BR_X BR_B RATE_A RATE_B RATE_C TAP SHIFT BR_STATUS ANGMIN ANGMAX",
          grid_.branches);
    return fmt::to_string(text_);
  }

 private:
  fmt::appender out() { return fmt::appender(text_); }

  /// The shortest digits that read back exactly.
  void cells(auto... values) { (fmt::format_to(out(), FMT_COMPILE("\t{}"), +values), ...); }

  [[nodiscard]] std::int64_t number(BusIndex bus) const { return grid_.buses[bus].number; }

  void row(std::int32_t element) { cells(element); }
  void row(double value) { cells(value); }

  void row(const Bus& bus) {
    cells(bus.number, raw(bus.type), bus.pd_mw, bus.qd_mvar, bus.gs_mw, bus.bs_mvar, bus.area, bus.vm_pu, bus.va_deg,
          bus.base_kv, bus.zone, bus.vmax_pu, bus.vmin_pu);
  }

  void row(Generator unit) {
    // MATPOWER lets every unit of a PV bus regulate, and its programs differ on which one gives the setpoint.
    if (!unit.regulates && grid_.buses[unit.bus].type != BusType::pq) {
      const auto setpoint = setpoints_pu_.find(unit.bus);
      unit.vg_pu = setpoint != setpoints_pu_.end() ? setpoint->second : grid_.buses[unit.bus].vm_pu;
      unit.qmin_mvar = unit.qmax_mvar = unit.qg_mvar;
    }
    cells(number(unit.bus), unit.pg_mw, unit.qg_mvar, unit.qmax_mvar, unit.qmin_mvar, unit.vg_pu, grid_.base_mva,
          unit.in_service, unit.pmax_mw, unit.pmin_mw);
    cells(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);  // Version 2 has these columns, and MATPOWER's savecase needs them.
  }

  void row(const Circuit& circuit) {
    cells(circuit.r_pu, circuit.x_pu, circuit.b_pu, circuit.ratings.a_mva, circuit.ratings.b_mva, circuit.ratings.c_mva,
          circuit.tap == 1 ? 0 : circuit.tap, circuit.shift_deg, circuit.in_service);
  }

  void row(const Branch& branch) {
    cells(number(branch.from), number(branch.to));
    row(branch.circuit);
    cells(-360, 360);
  }

  void row(const HalfTie& tie) {
    cells(raw(tie.id), tie.element, raw(tie.peer), number(tie.bus), tie.from_end, tie.base_kv);
    row(tie.circuit);
    if (has_own_halves_ || has_tie_shunts_) {
      cells(tie.own_half);
    }
    if (has_tie_shunts_) {
      cells(tie.circuit.g_pu, tie.circuit.g_asym_pu, tie.circuit.b_asym_pu);
    }
  }

  void row(const DcTerminal& terminal) {
    cells(terminal.element, number(terminal.bus), terminal.p_mw, terminal.q_mvar, terminal.in_service);
    if (has_dc_controls_) {
      cells(raw(terminal.peer), raw(terminal.end), terminal.vm_pu, terminal.qmin_mvar, terminal.qmax_mvar,
            terminal.loss0_mw, terminal.loss1);
    }
  }

  void row(const std::pair<std::int64_t, std::int32_t>& rank) { cells(rank.first, rank.second); }

  void table(std::string_view name, std::string_view columns, const auto& rows) {
    fmt::format_to(out(), "\n% {}\nmpc.{} = [\n", columns, name);
    for (const auto& each : rows) {
      row(each);
      text_.append(std::string_view(";\n"));
    }
    text_.append(std::string_view("];\n"));
  }

  void bus_names() {
    if (!grid_.names) {
      return;
    }
    fmt::format_to(out(), "\nmpc.bus_name = {{\n");
    for (BusIndex bus = 0; bus < std::ssize(grid_.buses); ++bus) {
      fmt::format_to(out(), "\t'{}';\n",
                     absl::StrReplaceAll(std::string(name_at(grid_, Table::bus, bus)), {{"'", "''"}}));
    }
    fmt::format_to(out(), "}};\n");
  }

  template <typename Element>
  void numbers(std::string_view name, const std::vector<Element>& elements) {
    const auto written = elements | std::views::transform(&Element::element);
    if (!std::ranges::equal(written, std::views::iota(1, static_cast<int>(elements.size()) + 1))) {
      table(name, "The number that names each row in other files and in results", written);
    }
  }

  const Grid& grid_;
  bool has_own_halves_ = std::ranges::any_of(grid_.ties, &HalfTie::own_half);
  bool has_tie_shunts_ = !std::ranges::all_of(grid_.ties, &Circuit::has_only_charging, &HalfTie::circuit);
  bool has_dc_controls_ = has_dc_controls(grid_);
  std::map<BusIndex, double> setpoints_pu_;
  fmt::memory_buffer text_;
};

}  // namespace

std::string write_matpower(const Grid& grid, std::string_view comment) {
  return CaseWriter(grid).write(comment);
}

}  // namespace tieline::grid
