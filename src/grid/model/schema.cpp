#include "grid/model/schema.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <type_traits>

namespace tieline::grid {
namespace {

using Kind = Column::Kind;
constexpr std::nullopt_t required = std::nullopt;
constexpr double unlimited = std::numeric_limits<double>::infinity();
constexpr double largest_integer = std::numeric_limits<std::int32_t>::max();

template <typename Rows>
const Rows& rows_in(const Grid& grid, Rows Grid::* rows) {
  return grid.*rows;
}
template <typename Rows>
const Rows& rows_in(const Grid& grid, Rows Equipment::* rows) {
  return (*grid.equipment).*rows;
}
template <typename Rows>
Rows& rows_in(Draft& draft, Rows Grid::* rows) {
  return draft.grid.*rows;
}
template <typename Rows>
Rows& rows_in(Draft& draft, Rows Equipment::* rows) {
  return (*draft.equipment).*rows;
}

/// The field that `Members` lead to, in each of `Rows`.
template <auto Rows, auto... Members>
Column field(Column column) {
  using Value = std::decay_t<decltype((rows_in(std::declval<Draft&>(), Rows)[0].*....*Members))>;
  if constexpr (std::is_same_v<Value, std::string>) {
    column.get_text = [](const Grid& grid, std::size_t row) -> std::string_view {
      return (rows_in(grid, Rows)[row].*....*Members);
    };
    column.set_text = [](Draft& draft, std::size_t row, std::string_view text) {
      (rows_in(draft, Rows)[row].*....*Members) = text;
    };
  } else {
    using Number = std::conditional_t<std::is_same_v<Value, double>, double, std::int64_t>;
    column.get = [](const Grid& grid, std::size_t row) {
      return static_cast<double>(static_cast<Number>((rows_in(grid, Rows)[row].*....*Members)));
    };
    column.set = [](Draft& draft, std::size_t row, double value) {
      (rows_in(draft, Rows)[row].*....*Members) = static_cast<Value>(static_cast<Number>(value));
    };
  }
  return column;
}

Column real(std::string_view name, std::optional<double> unstated = 0, Range range = Range::finite) {
  return {.name = name, .unstated = unstated, .range = range};
}

Column integer(std::string_view name, std::optional<double> unstated, double least, double most = largest_integer) {
  return {.name = name, .kind = Kind::integer, .unstated = unstated, .least = least, .most = most};
}

Column flag(std::string_view name, bool unstated) {
  return {.name = name, .kind = Kind::flag, .unstated = unstated ? 1 : 0, .most = 1};
}

Column word(std::string_view name, std::vector<std::string_view> words, std::optional<double> unstated = 0) {
  const auto most = static_cast<double>(words.size() - 1);
  return {.name = name, .kind = Kind::word, .unstated = unstated, .most = most, .words = std::move(words)};
}

Column reference(std::string_view name, Table target, std::optional<double> unstated = required) {
  return {.name = name, .kind = Kind::reference, .unstated = unstated, .target = target};
}

Column text(std::string_view name, std::optional<double> unstated = 0) {
  return {.name = name, .kind = Kind::text, .unstated = unstated};
}

/// The reader puts the row's place for the default.
Column number(double most = largest_integer) {
  return integer("number", 0, 1, most);
}

Column position(std::optional<double> unstated = required) {
  return integer("position", unstated, -largest_integer);
}

template <Table Of, auto Lists>
Column name_column(std::string_view name) {
  Column column = text(name);
  column.get_text = [](const Grid& grid, std::size_t row) { return ((*grid.names).*Lists)[raw(Of)][row]; };
  column.set_text = [](Draft& draft, std::size_t row, std::string_view text) {
    ((*draft.names).*Lists)[raw(Of)].set(row, text);
  };
  return column;
}

/// `Details` have one entry for each of `Rows`.
template <Table Of, auto Rows, auto... Details>
TableSchema table(std::string_view name, std::vector<Column> columns) {
  TableSchema made{.table = Of, .name = name, .columns = std::move(columns)};
  made.size = [](const Grid& grid) { return rows_in(grid, Rows).size(); };
  made.resize = [](Draft& draft, std::size_t rows) {
    rows_in(draft, Rows).resize(rows);
    (rows_in(draft, Details).resize(rows), ...);
  };
  if (made.has_numbers()) {
    made.columns.insert(made.columns.begin() + 1,
                        {name_column<Of, &Names::identifiers>("name"), name_column<Of, &Names::labels>("label")});
  }
  return made;
}

/// Whether a bus is a PV bus follows from its units, so only these two types are stated. Isolation prevails.
template <BusType Type, bool Says>
Column bus_type(std::string_view name) {
  Column column = flag(name, !Says);
  column.get = [](const Grid& grid, std::size_t row) { return (grid.buses[row].type == Type) == Says ? 1.0 : 0.0; };
  column.set = [](Draft& draft, std::size_t row, double value) {
    if (BusType& type = draft.grid.buses[row].type; (value != 0) == Says) {
      type = std::max(type, Type);
    }
  };
  return column;
}

TableSchema bus_table() {
  constexpr auto rows = &Grid::buses;
  constexpr auto details = &Equipment::nodes;
  return table<Table::bus, rows, details>(
      "bus", {field<rows, &Bus::number>(number(999'999'999'999'999)),
              field<details, &NodeDetail::voltage_level>(reference("voltage_level", Table::voltage_level, no_row)),
              field<rows, &Bus::base_kv>(real("base_kv", required, Range::not_negative)),
              field<rows, &Bus::area>(integer("area", 1, 0)),
              field<rows, &Bus::zone>(integer("zone", 1, 0)),
              bus_type<BusType::reference, true>("reference"),
              field<rows, &Bus::reference_rank>(integer("reference_rank", 0, 0)),
              bus_type<BusType::isolated, false>("status"),
              field<rows, &Bus::vmin_pu>(real("vmin_pu", 0, Range::lower_limit)),
              field<rows, &Bus::vmax_pu>(real("vmax_pu", 0, Range::upper_limit)),
              field<rows, &Bus::vm_pu>(real("vm_pu", 1, Range::not_negative)),
              field<rows, &Bus::va_deg>(real("va_deg")),
              field<details, &NodeDetail::busbar>(flag("busbar", false)),
              field<rows, &Bus::hidden>(flag("hidden", false)),
              field<rows, &Bus::pd_mw>(real("pd_mw")),
              field<rows, &Bus::qd_mvar>(real("qd_mvar")),
              field<rows, &Bus::gs_mw>(real("gs_mw")),
              field<rows, &Bus::bs_mvar>(real("bs_mvar")),
              field<details, &NodeDetail::bay>(flag("bay", false)),
              field<details, &NodeDetail::by_output>(flag("by_output", false))});
}

template <auto Rows, auto Own>
std::vector<Column> with_circuit(std::vector<Column> columns) {
  constexpr auto ratings = &Circuit::ratings;
  columns.insert(
      columns.end(),
      {field<Rows, Own, &Circuit::r_pu>(real("r_pu")), field<Rows, Own, &Circuit::x_pu>(real("x_pu", required)),
       field<Rows, Own, &Circuit::b_pu>(real("b_pu")), field<Rows, Own, &Circuit::g_pu>(real("g_pu")),
       field<Rows, Own, &Circuit::b_asym_pu>(real("b_asym_pu")),
       field<Rows, Own, &Circuit::g_asym_pu>(real("g_asym_pu")),
       field<Rows, Own, &Circuit::tap>(real("tap", 1, Range::ratio)),
       field<Rows, Own, &Circuit::shift_deg>(real("shift_deg")),
       field<Rows, Own, &Circuit::in_service>(flag("status", true)),
       field<Rows, Own, ratings, &Ratings::a_mva>(real("rate_a_mva", 0, Range::rating)),
       field<Rows, Own, ratings, &Ratings::b_mva>(real("rate_b_mva", 0, Range::rating)),
       field<Rows, Own, ratings, &Ratings::c_mva>(real("rate_c_mva", 0, Range::rating))});
  return columns;
}

TableSchema branch_table() {
  constexpr auto rows = &Grid::branches;
  constexpr auto details = &Equipment::branches;
  return table<Table::branch, rows, details>(
      "branch",
      with_circuit<rows, &Branch::circuit>(
          {field<rows, &Branch::element>(number()), field<rows, &Branch::from>(reference("from_bus", Table::bus)),
           field<rows, &Branch::to>(reference("to_bus", Table::bus)),
           field<details, &BranchDetail::transformer>(reference("transformer", Table::transformer, no_row))}));
}

TableSchema tie_table() {
  constexpr auto rows = &Grid::ties;
  constexpr auto details = &Equipment::ties;
  return table<Table::tie, rows, details>(
      "tie",
      with_circuit<rows, &HalfTie::circuit>(
          {field<rows, &HalfTie::element>(number()), field<rows, &HalfTie::bus>(reference("bus", Table::bus)),
           field<rows, &HalfTie::base_kv>(real("base_kv", required, Range::not_negative)),
           field<details, &TieDetail::boundary>(text("boundary")), field<details, &TieDetail::p_mw>(real("p_mw")),
           field<details, &TieDetail::q_mvar>(real("q_mvar")), field<rows, &HalfTie::id>(integer("id", 0, 0)),
           field<rows, &HalfTie::peer>(integer("peer", 0, 0)), field<rows, &HalfTie::from_end>(flag("from_end", true)),
           field<rows, &HalfTie::own_half>(flag("own_half", false)),
           field<details, &TieDetail::agreed_kv>(real("agreed_kv", 0, Range::not_negative)),
           field<details, &TieDetail::transformer>(reference("transformer", Table::transformer, no_row)),
           field<details, &TieDetail::former_boundary>(text("former_boundary")),
           field<details, &TieDetail::far_g_pu>(real("far_g_pu")),
           field<details, &TieDetail::far_b_pu>(real("far_b_pu")),
           field<details, &TieDetail::vm_pu>(real("vm_pu", 0, Range::setpoint_or_none)),
           field<details, &TieDetail::pmin_mw>(real("pmin_mw", -unlimited, Range::lower_limit)),
           field<details, &TieDetail::pmax_mw>(real("pmax_mw", unlimited, Range::upper_limit))}));
}

TableSchema gen_table() {
  constexpr auto rows = &Grid::generators;
  constexpr auto details = &Equipment::units;
  return table<Table::gen, rows, details>(
      "gen", {field<rows, &Generator::element>(number()),
              field<rows, &Generator::bus>(reference("bus", Table::bus)),
              field<rows, &Generator::pg_mw>(real("pg_mw")),
              field<rows, &Generator::qg_mvar>(real("qg_mvar")),
              field<rows, &Generator::pmin_mw>(real("pmin_mw", 0, Range::lower_limit)),
              field<rows, &Generator::pmax_mw>(real("pmax_mw", required, Range::upper_limit)),
              field<rows, &Generator::qmin_mvar>(real("qmin_mvar", -unlimited, Range::lower_limit)),
              field<rows, &Generator::qmax_mvar>(real("qmax_mvar", unlimited, Range::upper_limit)),
              field<rows, &Generator::vg_pu>(real("vg_pu", 1)),
              field<rows, &Generator::in_service>(flag("status", true)),
              field<rows, &Generator::regulates>(flag("regulates", true)),
              field<details, &UnitControl::regulated_bus>(reference("regulated_bus", Table::bus, no_row)),
              field<details, &UnitControl::key>(real("key")),
              field<details, &UnitControl::slope_pu>(real("slope_pu", 0, Range::not_negative)),
              field<details, &UnitControl::compensator>(flag("compensator", false)),
              field<details, &UnitControl::converter>(flag("converter", false)),
              field<details, &UnitControl::dc_end>(flag("dc_end", false)),
              field<details, &UnitControl::dc_line>(integer("dc_line", 0, 0)),
              field<details, &UnitControl::plant>(integer("plant", 0, 0)),
              field<details, &UnitControl::pool>(integer("pool", 0, 0))});
}

TableSchema dc_terminal_table() {
  constexpr auto rows = &Grid::dc_terminals;
  return table<Table::dcline, rows>(
      "dc_terminal",
      {field<rows, &DcTerminal::element>(integer("number", required, 1)),
       field<rows, &DcTerminal::bus>(reference("bus", Table::bus)), field<rows, &DcTerminal::p_mw>(real("p_mw")),
       field<rows, &DcTerminal::q_mvar>(real("q_mvar")), field<rows, &DcTerminal::in_service>(flag("status", true)),
       field<rows, &DcTerminal::peer>(integer("peer", 0, 0)),
       field<rows, &DcTerminal::end>(integer("from_end", -1, -1, 1)),
       field<rows, &DcTerminal::vm_pu>(real("vm_pu", 0, Range::setpoint_or_none)),
       field<rows, &DcTerminal::qmin_mvar>(real("qmin_mvar", 0, Range::lower_limit)),
       field<rows, &DcTerminal::qmax_mvar>(real("qmax_mvar", 0, Range::upper_limit)),
       field<rows, &DcTerminal::loss0_mw>(real("loss0_mw")), field<rows, &DcTerminal::loss1>(real("loss1")),
       field<rows, &DcTerminal::unit>(integer("unit", 0, 0))});
}

TableSchema switch_table() {
  constexpr auto rows = &Equipment::switches;
  return table<Table::switchgear, rows>(
      "switch",
      {field<rows, &Switch::element>(number()), field<rows, &Switch::from>(reference("from_bus", Table::bus)),
       field<rows, &Switch::to>(reference("to_bus", Table::bus)), field<rows, &Switch::closed>(flag("status", true)),
       field<rows, &Switch::kind>(word("kind", {"breaker", "disconnector", "link"}))});
}

TableSchema load_table() {
  constexpr auto rows = &Equipment::loads;
  return table<Table::load, rows>(
      "load", {field<rows, &Load::element>(number()), field<rows, &Load::bus>(reference("bus", Table::bus)),
               field<rows, &Load::p_mw>(real("p_mw")), field<rows, &Load::q_mvar>(real("q_mvar")),
               field<rows, &Load::in_service>(flag("status", true)), field<rows, &Load::p_current>(real("p_current")),
               field<rows, &Load::p_impedance>(real("p_impedance")), field<rows, &Load::q_current>(real("q_current")),
               field<rows, &Load::q_impedance>(real("q_impedance"))});
}

TableSchema shunt_table() {
  constexpr auto rows = &Equipment::shunts;
  return table<Table::shunt, rows>(
      "shunt", {field<rows, &Shunt::element>(number()), field<rows, &Shunt::bus>(reference("bus", Table::bus)),
                field<rows, &Shunt::g_mw>(real("g_mw")), field<rows, &Shunt::b_mvar>(real("b_mvar")),
                field<rows, &Shunt::in_service>(flag("status", true)), field<rows, &Shunt::position>(position(0)),
                field<rows, &Shunt::regulates>(flag("regulates", false)),
                field<rows, &Shunt::regulated_bus>(reference("regulated_bus", Table::bus, no_row)),
                field<rows, &Shunt::low_pu>(real("low_pu", -unlimited, Range::lower_limit)),
                field<rows, &Shunt::high_pu>(real("high_pu", unlimited, Range::upper_limit)),
                field<rows, &Shunt::between_steps>(flag("between_steps", false))});
}

TableSchema shunt_step_table() {
  constexpr auto rows = &Equipment::shunt_steps;
  return table<Table::shunt_step, rows>(
      "shunt_step",
      {field<rows, &ShuntStep::shunt>(reference("shunt", Table::shunt)), field<rows, &ShuntStep::position>(position()),
       field<rows, &ShuntStep::g_mw>(real("g_mw")), field<rows, &ShuntStep::b_mvar>(real("b_mvar"))});
}

TableSchema curve_table() {
  constexpr auto rows = &Equipment::curves;
  return table<Table::curve, rows>("curve", {field<rows, &CurvePoint::generator>(reference("gen", Table::gen)),
                                             field<rows, &CurvePoint::p_mw>(real("p_mw", required)),
                                             field<rows, &CurvePoint::qmin_mvar>(real("qmin_mvar", required)),
                                             field<rows, &CurvePoint::qmax_mvar>(real("qmax_mvar", required))});
}

TableSchema limit_table() {
  constexpr auto rows = &Grid::limits;
  return table<Table::limit, rows>(
      "limit",
      {field<rows, &FlowLimit::element>(number()), field<rows, &FlowLimit::branch>(reference("branch", Table::branch)),
       field<rows, &FlowLimit::at_to_end>(word("end", {"from", "to"}, required)),
       field<rows, &FlowLimit::unit>(word("unit", {"MVA", "A", "MW"}, required)),
       field<rows, &FlowLimit::value>(real("value", required, Range::rating)),
       field<rows, &FlowLimit::duration_s>(real("duration_s", unlimited, Range::duration)),
       field<rows, &FlowLimit::outages_only>(flag("outages_only", false))});
}

TableSchema tap_table() {
  constexpr auto rows = &Equipment::taps;
  return table<Table::tap, rows>(
      "tap",
      {field<rows, &TapChanger::element>(number()),
       field<rows, &TapChanger::branch>(reference("branch", Table::branch)),
       field<rows, &TapChanger::position>(position()), field<rows, &TapChanger::regulates>(flag("regulates", false)),
       field<rows, &TapChanger::controls>(word("controls", {"voltage", "power", "current"})),
       field<rows, &TapChanger::regulated_bus>(reference("regulated_bus", Table::bus, no_row)),
       field<rows, &TapChanger::at_to_end>(word("end", {"from", "to"})),
       field<rows, &TapChanger::low>(real("low", -unlimited, Range::lower_limit)),
       field<rows, &TapChanger::high>(real("high", unlimited, Range::upper_limit))});
}

TableSchema tap_step_table() {
  constexpr auto rows = &Equipment::tap_steps;
  return table<Table::tap_step, rows>(
      "tap_step",
      {field<rows, &TapStep::tap>(reference("tap", Table::tap)), field<rows, &TapStep::position>(position()),
       field<rows, &TapStep::ratio>(real("ratio", 1, Range::ratio)),
       field<rows, &TapStep::shift_deg>(real("shift_deg")), field<rows, &TapStep::r_factor>(real("r_factor", 1)),
       field<rows, &TapStep::x_factor>(real("x_factor", 1)), field<rows, &TapStep::g_factor>(real("g_factor", 1)),
       field<rows, &TapStep::b_factor>(real("b_factor", 1))});
}

TableSchema scheme_table() {
  constexpr auto rows = &Equipment::schemes;
  return table<Table::scheme, rows>(
      "scheme", {field<rows, &Scheme::element>(number()),
                 field<rows, &Scheme::watched_bus>(reference("watched_bus", Table::bus, no_row)),
                 field<rows, &Scheme::watched_branch>(reference("watched_branch", Table::branch, no_row)),
                 field<rows, &Scheme::at_to_end>(word("end", {"from", "to"})),
                 field<rows, &Scheme::unit>(word("unit", {"MVA", "A", "MW"})),
                 field<rows, &Scheme::low>(real("low", -unlimited, Range::lower_limit)),
                 field<rows, &Scheme::high>(real("high", unlimited, Range::upper_limit))});
}

TableSchema action_table() {
  constexpr auto rows = &Equipment::actions;
  return table<Table::action, rows>(
      "action",
      {field<rows, &Action::scheme>(reference("scheme", Table::scheme)),
       field<rows, &Action::table>(text("table", required)), field<rows, &Action::element>(text("element", required)),
       field<rows, &Action::field>(text("field", required)), field<rows, &Action::value>(real("value", required)),
       field<rows, &Action::operation>(
           word("operation", {"set", "add", "scale", "share", "shed", "receive", "total", "shed_fraction"})),
       field<rows, &Action::past_limits>(flag("past_limits", false))});
}

TableSchema voltage_level_table() {
  constexpr auto rows = &Equipment::voltage_levels;
  return table<Table::voltage_level, rows>(
      "voltage_level", {field<rows, &VoltageLevel::element>(number()),
                        field<rows, &VoltageLevel::substation>(reference("substation", Table::substation, no_row))});
}

template <Table Of, auto Rows>
TableSchema group_table(std::string_view name) {
  return table<Of, Rows>(name, {field<Rows, &Group::element>(number())});
}

}  // namespace

std::optional<std::string> Column::expected_instead(double value, const Grid& grid) const {
  if (kind == Kind::real) {
    return std::optional<std::string>(grid::expected_instead(value, range));
  }
  const bool is_reference = kind == Kind::reference;
  const double first = is_reference ? unstated.value_or(0) : least;
  const double last = is_reference ? table_size(grid, target) - 1 : most;
  if (value == std::floor(value) && value >= first && value <= last) {
    return std::nullopt;
  }
  return kind == Kind::flag ? "0 or 1" : fmt::format("a whole number from {} to {}", first, last);
}

bool Column::is_used(const Grid& grid, std::size_t rows) const {
  for (std::size_t row = 0; row < rows; ++row) {
    if (kind == Kind::text ? !get_text(grid, row).empty() : get(grid, row) != unstated) {
      return true;
    }
  }
  return false;
}

std::span<const TableSchema> schema() {
  static const std::vector<TableSchema> tables = {
      group_table<Table::substation, &Equipment::substations>("substation"),
      voltage_level_table(),
      bus_table(),
      switch_table(),
      group_table<Table::transformer, &Equipment::transformers>("transformer"),
      branch_table(),
      tie_table(),
      gen_table(),
      curve_table(),
      dc_terminal_table(),
      load_table(),
      shunt_table(),
      shunt_step_table(),
      limit_table(),
      tap_table(),
      tap_step_table(),
      scheme_table(),
      action_table()};
  return tables;
}

const TableSchema& schema_of(Table table) {
  static const auto by_table = [] {
    std::array<const TableSchema*, table_count> found{};
    for (const TableSchema& each : schema()) {
      found[raw(each.table)] = &each;
    }
    return found;
  }();
  return *by_table[raw(table)];
}

}  // namespace tieline::grid
