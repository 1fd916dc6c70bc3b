#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/locale/encoding_utf.hpp>
#include <cmath>
#include <limits>
#include <set>

#include "base/check.hpp"
#include "base/files.hpp"
#include "grid/diagnosis/review.hpp"
#include "grid/formats/csv_rows.hpp"
#include "grid/formats/foreign_formats.hpp"
#include "grid/formats/matpower/case_fields.hpp"
#include "grid/formats/matpower/mat_file.hpp"
#include "grid/formats/matpower/matlab.hpp"
#include "grid/formats/matpower/matpower.hpp"
#include "grid/formats/named_text.hpp"
#include "grid/formats/text.hpp"
#include "grid/model/fields.hpp"
#include "grid/model/names.hpp"
#include "grid/model/numbering.hpp"
#include "grid/model/range.hpp"
#include "grid/model/validation.hpp"

namespace tieline::grid {
namespace {

bool is_wanted(std::string_view field) {
  const FieldUse use = field_use(field);
  return use != FieldUse::no_effect && use != FieldUse::unknown;
}

bool is_optional_equipment(std::string_view table) {
  return table == "dcline" || table == "tie" || table == "dc_terminal";
}

std::string why_unread(std::string_view field) {
  return field_use(field) == FieldUse::misspelt
             ? fmt::format("mpc.{} is nearly the name of a table that Tieline reads; correct or remove it", field)
             : fmt::format("mpc.{} is not modelled; remove it if it has no effect on the power flow", field);
}

/// Takes the values of one row from left to right.
class Row {
 public:
  Row(const Matrix& matrix, std::size_t index, std::string_view file_name, std::string_view table)
      : matrix_(matrix), index_(index), file_name_(file_name), table_(table) {}

  [[nodiscard]] std::int32_t ordinal() const { return static_cast<std::int32_t>(index_ + 1); }
  [[nodiscard]] bool has_more() const { return column_ < matrix_.width; }
  void skip(std::size_t columns) { column_ += columns; }

  double number(std::string_view name, Range range = Range::finite) {
    if (column_ >= matrix_.width) {
      fail(fmt::format("it ends before column {}, {}", column_ + 1, name));
    }
    const double value = matrix_.values[index_ * matrix_.width + column_++];
    if (const auto expected = expected_instead(value, range)) {
      fail(fmt::format("{} is {}; it must be {}", name, value, *expected));
    }
    return value;
  }

  /// For a column in which exports write NaN where they have no value.
  double number_or(double unstated, std::string_view name, Range range = Range::finite) {
    if (column_ < matrix_.width && std::isnan(matrix_.values[index_ * matrix_.width + column_])) {
      ++column_;
      return unstated;
    }
    return number(name, range);
  }

  template <typename Integer = std::int32_t>
  Integer integer(std::string_view name, Integer least, Integer most = std::numeric_limits<Integer>::max()) {
    const double value = number(name);
    if (value != std::floor(value) || value < static_cast<double>(least) || value > static_cast<double>(most)) {
      fail(fmt::format("{} is {}; it must be a whole number from {} to {}", name, value, least, most));
    }
    return static_cast<Integer>(value);
  }

  std::int64_t bus_number(std::string_view name) { return integer<std::int64_t>(name, 1, 999'999'999'999'999); }

  BusIndex bus(std::string_view name, Numbering& buses) {
    const std::int64_t number = bus_number(name);
    const auto index = buses.find(number);
    if (!index) {
      fail(fmt::format("{} is {}, and there is no such bus", name, number));
    }
    return *index;
  }

  [[noreturn]] void fail(std::string_view cause) const {
    reject(file_name_, matrix_.row_lines[index_], fmt::format("row {} of mpc.{}: {}", ordinal(), table_, cause));
  }

 private:
  const Matrix& matrix_;
  std::size_t index_;
  std::string_view file_name_;
  std::string_view table_;
  std::size_t column_ = 0;
};

Bus read_bus(Row row) {
  Bus bus{.number = row.bus_number("BUS_I"),
          .type = static_cast<BusType>(row.integer("BUS_TYPE", 1, 4)),
          .pd_mw = row.number("PD"),
          .qd_mvar = row.number("QD"),
          .gs_mw = row.number("GS"),
          .bs_mvar = row.number("BS"),
          .area = row.integer("BUS_AREA", 0),
          .vm_pu = row.number_or(0, "VM", Range::not_negative),
          .va_deg = row.number("VA"),
          .base_kv = row.number("BASE_KV", Range::not_negative),
          .zone = row.integer("ZONE", 0),
          .vmax_pu = row.number_or(0, "VMAX", Range::upper_limit),
          .vmin_pu = row.number_or(0, "VMIN", Range::lower_limit)};
  // Exports give dead buses 0 pu, from which no iteration can start.
  bus.vm_pu = bus.vm_pu == 0 ? 1 : bus.vm_pu;
  bus.va_deg = usable_angle_deg(bus.va_deg);
  return bus;
}

Generator read_generator(Row row, Numbering& buses) {
  Generator unit{.element = row.ordinal(),
                 .bus = row.bus("GEN_BUS", buses),
                 .pg_mw = row.number("PG"),
                 .qg_mvar = row.number("QG"),
                 .qmax_mvar = row.number("QMAX", Range::upper_limit),
                 .qmin_mvar = row.number("QMIN", Range::lower_limit),
                 .vg_pu = row.number_or(0, "VG")};
  row.skip(1);  // MBASE
  unit.in_service = row.number("GEN_STATUS") > 0;
  unit.pmax_mw = row.number("PMAX", Range::upper_limit);
  unit.pmin_mw = row.number("PMIN", Range::lower_limit);
  return unit;
}

Circuit read_circuit(Row& row) {
  return {.r_pu = row.number("BR_R"),
          .x_pu = row.number("BR_X"),
          .b_pu = row.number("BR_B"),
          .ratings = {row.number("RATE_A", Range::rating), row.number("RATE_B", Range::rating),
                      row.number("RATE_C", Range::rating)},
          .tap = tap_ratio(row.number("TAP", Range::tap)),
          .shift_deg = row.number("SHIFT"),
          .in_service = row.number("BR_STATUS", Range::status) > 0};
}

Branch read_branch(Row row, Numbering& buses) {
  return {row.ordinal(), row.bus("F_BUS", buses), row.bus("T_BUS", buses), read_circuit(row)};
}

HalfTie read_tie(Row row, Numbering& buses) {
  HalfTie tie{.id = static_cast<TieId>(row.integer("TIE_ID", 1)),
              .element = row.integer("BRANCH_ID", 1),
              .peer = static_cast<CenterId>(row.integer("PEER", 1)),
              .bus = row.bus("BUS", buses),
              .from_end = row.number("FROM_END", Range::status) > 0,
              .base_kv = row.number("BASE_KV", Range::not_negative),
              .circuit = read_circuit(row),
              .own_half = row.has_more() && row.number("OWN_HALF", Range::status) > 0};
  if (row.has_more()) {
    tie.circuit.g_pu = row.number("BR_G");
    tie.circuit.g_asym_pu = row.number("BR_G_ASYM");
    tie.circuit.b_asym_pu = row.number("BR_B_ASYM");
  }
  if (tie.own_half && !tie.circuit.has_only_charging()) {
    row.fail("BR_G, BR_G_ASYM and BR_B_ASYM are those of a whole tie, and must be 0 with OWN_HALF");
  }
  return tie;
}

void read_reactive_range(Row& row, DcTerminal& terminal, std::string_view least, std::string_view most) {
  terminal.qmin_mvar = row.number(least, Range::lower_limit);
  terminal.qmax_mvar = row.number(most, Range::upper_limit);
  if (terminal.qmin_mvar > terminal.qmax_mvar && terminal.in_service && terminal.vm_pu > 0) {
    row.fail(fmt::format("{} is above {}", least, most));
  }
}

void read_losses(Row& row, DcTerminal& terminal) {
  terminal.loss0_mw = row.number("LOSS0");
  terminal.loss1 = row.number("LOSS1");
  if (terminal.loss1 >= 1) {
    row.fail(fmt::format("LOSS1 is {}; it must be a share of PF, below 1", terminal.loss1));
  }
}

/// As in MATPOWER, what arrives follows from PF and the losses, whatever the column PT says.
std::array<DcTerminal, 2> read_dc_line(Row row, Numbering& buses) {
  DcTerminal from{.element = row.ordinal(), .bus = row.bus("F_BUS", buses), .end = DcEnd::from};
  DcTerminal to{.element = row.ordinal(), .bus = row.bus("T_BUS", buses), .end = DcEnd::to};
  from.in_service = to.in_service = row.number("BR_STATUS", Range::status) > 0;
  const double sent_mw = row.number("PF");
  row.skip(1);  // PT
  from.q_mvar = row.number("QF");
  to.q_mvar = row.number("QT");
  from.vm_pu = row.number("VF", Range::setpoint_or_none);
  to.vm_pu = row.number("VT", Range::setpoint_or_none);
  row.skip(2);  // PMIN and PMAX
  read_reactive_range(row, from, "QMINF", "QMAXF");
  read_reactive_range(row, to, "QMINT", "QMAXT");
  read_losses(row, to);
  from.set_flow(sent_mw);
  to.set_flow(sent_mw);
  return {from, to};
}

DcTerminal read_dc_terminal(Row row, Numbering& buses) {
  DcTerminal terminal{row.integer("LINE", 1), row.bus("BUS", buses), row.number("P"), row.number("Q"),
                      row.number("STATUS", Range::status) > 0};
  if (row.has_more()) {
    terminal.peer = static_cast<CenterId>(row.integer("PEER", 0));
    terminal.end = static_cast<DcEnd>(row.integer("FROM_END", -1, 1));
    terminal.vm_pu = row.number("V", Range::setpoint_or_none);
    read_reactive_range(row, terminal, "QMIN", "QMAX");
    read_losses(row, terminal);
  }
  return terminal;
}

class CaseReader {
 public:
  CaseReader(const Structure& structure, std::string_view file_name)
      : file_name_(file_name), structure_(structure), fields_(structure.fields) {}

  CaseFile read(Physics physics) {
    CaseFile file{.grid = read_grid(), .closed = structure_.closed};
    if (const std::optional<Flaw> flaw = find_flaw(file.grid, physics)) {
      row_of(flaw->row).fail(flaw->cause);
    }
    std::ranges::sort(file.grid.ties, {}, &HalfTie::id);
    read_bus_names(file);
    for (const auto& [field, matrix] : fields_) {
      refuse_unless_read(field, matrix);
      file.tables.insert(field);
    }
    judge_passed_over(file);
    judge_tables_beside(file);
    add_remark(file.remarks, "Buses whose loads depend on the voltage in pandapower, and are taken as constant power",
               voltage_dependent_loads(file.grid), file.grid);
    add_remark(file.remarks, "Reference buses whose angle is not kept, since their island has an earlier one",
               further_references(file.grid), file.grid);
    return file;
  }

 private:
  [[nodiscard]] Row row_of(TableRow row) const {
    if (row.table != Table::dcline) {
      return rows(name(row.table))[row.position];
    }
    const std::vector<Row> lines = rows("dcline");
    return row.position < 2 * lines.size() ? lines[row.position / 2]
                                           : rows("dc_terminal")[row.position - 2 * lines.size()];
  }

  /// MATPOWER's power flow reads no name, so none is a reason to refuse a case.
  void read_bus_names(CaseFile& file) const {
    std::vector<std::string> names = structure_.bus_names;
    if (names.size() != file.grid.buses.size()) {
      if (const auto found = structure_.passed_over.find("bus_name");
          found != structure_.passed_over.end() && found->second != Content::nothing) {
        file.remarks.emplace_back("bus_name is passed over, since it is not a list of one text for each bus");
      }
      return;
    }
    bool has_lost_letters = false;
    for (std::string& name : names) {
      std::erase_if(name, [](unsigned char letter) { return letter < ' ' || letter == 0x7f; });
      const std::size_t size = name.size();
      // The conversion drops whatever is not UTF-8. A client has put U+FFFD in its place, and must get the same model.
      absl::StrReplaceAll({{"\xEF\xBF\xBD", ""}}, &name);
      using boost::locale::conv::utf_to_utf;
      name = utf_to_utf<char>(name);
      has_lost_letters = has_lost_letters || name.size() < size;
      name = trimmed(utf_to_utf<char>(std::string(trimmed(name).substr(0, longest_name))));
    }
    if (has_lost_letters) {
      file.remarks.emplace_back("bus_name has letters in another encoding, which are left out; save the file as UTF-8");
    }
    RowFinder finder(file.grid);
    for (BusIndex bus = 0; bus < std::ssize(names); ++bus) {
      if (finder.find(Table::bus, names[bus]).value_or(bus) != bus) {
        file.remarks.push_back(
            fmt::format("bus_name calls bus {} '{}', which is another bus's number; "
                        "give this case's buses by their numbers, with a plus sign",
                        file.grid.buses[bus].number, names[bus]));
        break;
      }
    }
    file.grid.names = bus_names(names);
  }

  /// A cell array may hold names, but no table that has an effect.
  void judge_passed_over(CaseFile& file) const {
    std::vector<std::string_view> unknown;
    for (const auto& [field, content] : structure_.passed_over) {
      if (is_wanted(field) && content == Content::nothing) {
        file.tables.insert(field);
      } else if (is_wanted(field) && (content == Content::other || is_optional_equipment(field))) {
        reject(file_name_, 0,
               field_use(field) == FieldUse::read
                   ? fmt::format("mpc.{} is a cell array; it must be a table of numbers", field)
                   : why_unread(field));
      } else if (field_use(field) != FieldUse::no_effect) {
        unknown.push_back(field);
      }
    }
    if (!unknown.empty()) {
      file.remarks.push_back(
          fmt::format("Fields that are passed over, as MATPOWER's power flow does: {}", fmt::join(unknown, ", ")));
    }
  }

  void judge_tables_beside(CaseFile& file) const {
    for (const std::string& name : structure_.beside) {
      if (is_optional_equipment(name) && rows(name).empty()) {
        reject(file_name_, 0, fmt::format("{0} is a variable beside the case; make it mpc.{0}, or remove it", name));
      }
    }
    if (!structure_.beside.empty()) {
      file.remarks.push_back(
          fmt::format("Variables beside the case, which are passed over: {}", fmt::join(structure_.beside, ", ")));
    }
  }

  /// pandapower has 18 columns, with the shares of constant current and impedance where MATPOWER's 17 have prices.
  [[nodiscard]] std::vector<std::int64_t> voltage_dependent_loads(const Grid& grid) const {
    constexpr std::size_t width = 18;
    const Matrix& table = fields_.find("bus")->second;
    std::vector<std::int64_t> buses;
    for (std::size_t row = 0; table.width == width && row < grid.buses.size(); ++row) {
      const auto has_share = [&](std::size_t column) { return std::abs(table.values[row * width + column]) > 0; };
      if (has_share(13) || has_share(14) || has_share(16) || has_share(17)) {
        buses.push_back(grid.buses[row].number);
      }
    }
    return buses;
  }

  void refuse_unless_read(std::string_view field, const Matrix& matrix) const {
    if (field_use(field) != FieldUse::read &&
        std::ranges::any_of(matrix.values, [](double value) { return value != 0; })) {
      reject(file_name_, matrix.line, why_unread(field));
    }
  }

  /// pandapower keeps a branch's shunt conductance, and what its to end has more, in columns of their own.
  void read_branch_shunts(Grid& grid) const {
    for (const auto& [field, member] : branch_shunt_fields) {
      const auto found = fields_.find(field);
      if (found == fields_.end() || found->second.values.empty()) {
        continue;
      }
      const std::vector<double>& values = found->second.values;
      if (values.size() != grid.branches.size() ||
          !std::ranges::all_of(values, [](double each) { return std::abs(each) < 1e9; })) {
        reject(file_name_, found->second.line, fmt::format("mpc.{} must list one admittance for each branch", field));
      }
      for (std::size_t i = 0; i < values.size(); ++i) {
        grid.branches[i].circuit.*member = values[i];
      }
    }
  }

  [[nodiscard]] Grid read_grid() const {
    Grid grid{.base_mva = read_header()};
    for (const Row& row : rows("bus")) {
      grid.buses.push_back(read_bus(row));
    }
    Numbering buses(grid, Table::bus);
    if (const std::optional<Flaw> flaw = find_flaw(grid, {})) {  // Or other rows would seem to name no bus.
      row_of(flaw->row).fail(flaw->cause);
    }
    for (const Row& row : rows("gen")) {
      grid.generators.push_back(read_generator(row, buses));
    }
    renumber(grid.generators, "gen_id");
    for (const Row& row : rows("branch")) {
      grid.branches.push_back(read_branch(row, buses));
    }
    renumber(grid.branches, "branch_id");
    read_branch_shunts(grid);
    for (const Row& row : rows("tie")) {
      grid.ties.push_back(read_tie(row, buses));
    }
    for (const Row& row : rows("dcline")) {
      std::ranges::copy(read_dc_line(row, buses), std::back_inserter(grid.dc_terminals));
    }
    for (const Row& row : rows("dc_terminal")) {
      grid.dc_terminals.push_back(read_dc_terminal(row, buses));
    }
    for (Row row : rows("reference_rank")) {
      Bus& bus = grid.buses[row.bus("BUS", buses)];
      bus.reference_rank = row.integer("RANK", 0);
    }
    return grid;
  }

  /// Returns the base.
  [[nodiscard]] double read_header() const {
    for (const std::string_view field : {"baseMVA", "bus", "gen", "branch"}) {
      if (!fields_.contains(field)) {
        throw InputError(
            fmt::format("{}: mpc.{} is missing; the file is cut off or not a MATPOWER case", file_name_, field));
      }
    }
    if (const auto version = fields_.find("version");
        version != fields_.end() && version->second.values != std::vector<double>{2}) {
      reject(file_name_, version->second.line, "mpc.version must be '2'");
    }
    if (const Matrix& buses = fields_.find("bus")->second; buses.values.empty()) {
      reject(file_name_, buses.line, "mpc.bus is empty");
    }
    const Matrix& base = fields_.find("baseMVA")->second;
    if (base.values.size() != 1 || !std::isfinite(base.values[0]) || base.values[0] <= 0) {
      reject(file_name_, base.line, "mpc.baseMVA must be one positive number");
    }
    return base.values[0];
  }

  [[nodiscard]] std::vector<Row> rows(std::string_view table) const {
    std::vector<Row> found;
    const auto field = fields_.find(table);
    for (std::size_t i = 0; field != fields_.end() && i < field->second.row_lines.size(); ++i) {
      found.emplace_back(field->second, i, file_name_, table);
    }
    return found;
  }

  /// Replaces row numbers with the ones in the column `field`, if the file has it.
  template <typename Element>
  void renumber(std::vector<Element>& elements, std::string_view field) const {
    const auto column = fields_.find(field);
    if (column == fields_.end()) {
      return;
    }
    const Matrix& numbers = column->second;
    if (numbers.values.size() != elements.size() || (numbers.width > 1 && numbers.row_lines.size() > 1)) {
      reject(file_name_, numbers.line,
             fmt::format("mpc.{} must list {} numbers, one for each row of its table", field, elements.size()));
    }
    std::vector<Row> list = rows(field);
    for (std::size_t i = 0; i < elements.size(); ++i) {
      Row& row = list[i / numbers.width];
      elements[i].element = row.integer("the number", 1);
      // The order of rows picks the unit that sets a bus's voltage, so it is not ours to sort them.
      if (i > 0 && elements[i].element <= elements[i - 1].element) {
        row.fail(fmt::format("{} follows {}, but the numbers must rise", elements[i].element, elements[i - 1].element));
      }
    }
  }

  std::string_view file_name_;
  const Structure& structure_;
  const std::map<std::string, Matrix, std::less<>>& fields_;
};

/// Cases head each table with a comment, so one that ends in such a heading has lost the table.
void refuse_lone_heading(std::string_view text, std::string_view file_name, const CaseFile& file) {
  const std::string tail = absl::AsciiStrToLower(std::string(text.substr(text.find_last_of("]}") + 1)));
  constexpr auto headings = std::to_array<std::pair<std::string_view, std::string_view>>(
      {{"dc line data", "dcline"}, {"dcline data", "dcline"}, {"tie_id", "tie"}, {"line bus p q", "dc_terminal"}});
  for (const auto& [heading, table] : headings) {
    if (!file.closed && !file.tables.contains(std::string(table)) && tail.find(heading) != std::string::npos) {
      reject(
          file_name, 0,
          fmt::format(
              "the file stops after the heading of mpc.{}, so it may be cut off; if it is whole, close it with 'end'",
              table));
    }
  }
}

}  // namespace

CaseFile read_case_text(std::string_view text, std::string_view file_name, Physics physics) {
  if (is_named_text(text)) {
    return {.grid = read_named_text(text, file_name, physics), .closed = true};
  }
  try {
    const Structure structure = read_structure(text, file_name, is_wanted);
    CaseFile file = CaseReader(structure, file_name).read(physics);
    refuse_lone_heading(text, file_name, file);
    return file;
  } catch (const InputError&) {
    // A case that was converted names its first format in its comments.
    if (text.find(".baseMVA") == std::string_view::npos) {
      if (text.find("[bus]") != std::string_view::npos && text.find('\0') == std::string_view::npos) {
        reject(file_name, 0, "a named model begins with the row 'tieline model,1', and this file lacks it");
      }
      refuse_foreign_format(text, file_name,
                            "try 'tieline import', or convert it to a MATPOWER case, .m or (for Tieline's commands) "
                            ".mat from version 5 on");
    }
    throw;
  }
}

CaseFile read_case(const std::filesystem::path& file, Physics physics) {
  const std::string bytes = read_file(file);
  if (!is_mat_file(bytes)) {
    return read_case_text(bytes, file.native(), physics);
  }
  const Structure structure = read_mat_structure(file, bytes, is_wanted);
  return CaseReader(structure, file.native()).read(physics);
}

Grid read_matpower(std::string_view text, std::string_view file_name, Physics physics) {
  return read_case_text(text, file_name, physics).grid;
}

}  // namespace tieline::grid
