#include "grid/model/snapshot.hpp"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <cmath>
#include <iterator>
#include <optional>

#include "base/check.hpp"
#include "grid/formats/csv.hpp"
#include "grid/formats/text.hpp"
#include "grid/model/admitted_changes.hpp"
#include "grid/model/bus_cells.hpp"
#include "grid/model/fields.hpp"
#include "grid/model/names.hpp"
#include "grid/model/overlay.hpp"
#include "grid/model/validation.hpp"

namespace tieline::grid {
namespace {

enum Column : std::size_t { table_column, element_column, field_column, value_column };

class SnapshotReader {
 public:
  SnapshotReader(std::string_view text, std::string_view file_name, const Grid& grid, Coverage coverage)
      : csv_(text, file_name, {"table", "element", "field", "value"}),
        file_name_(file_name),
        grid_(grid),
        coverage_(coverage),
        readings_(grid) {}

  /// Without `physics`, the rows are changes to a state that is not known here, and so are not judged.
  Snapshot read(std::optional<Physics> physics) {
    if (!read_rows() && coverage_ != Coverage::study) {
      const std::string missing = describe_missing();
      csv_.fail(fmt::format("the file stops without its last row 'end,,,', so it may be cut off{}{}",
                            missing.empty() ? "" : "; it also lacks ", missing));
    }
    bus_cells_.require_one_meaning(file_name_);
    if (const std::string missing = describe_missing(); !missing.empty()) {
      throw InputError(fmt::format("{}: the file lacks {}; state every load and running unit, or submit it as partial",
                                   file_name_, missing));
    }
    Snapshot snapshot = physics ? laid_over(grid_, {}, readings_.snapshot()) : readings_.snapshot();
    if (physics) {
      judge_state(grid_, snapshot, file_name_, *physics);
    }
    if (!unended_.empty()) {
      csv_.fail(
          fmt::format("the file stops at {} with no line end, so that number may be cut off; if it is whole, "
                      "end the line",
                      excerpt(unended_)));
    }
    return snapshot;
  }

  Snapshot read_admitted() {
    csv_.trust_commas();
    read_rows();
    bus_cells_.require_one_meaning(file_name_);
    return readings_.snapshot();
  }

 private:
  /// Whether the rows closed with the end marker.
  bool read_rows() {
    bool ended = false;
    while (csv_.next()) {
      if (ended) {
        csv_.fail("a row follows the last row 'end,,,'");
      }
      ended = is_word(csv_.text(table_column), "end") && csv_.text(element_column).empty() &&
              csv_.text(field_column).empty() && csv_.text(value_column).empty();
      try {
        if (!ended) {
          read_row();
        }
      } catch (const InputError&) {
        // Where a file is cut off, its last row may be half of one. The cut is the cause to name.
        if (coverage_ == Coverage::study || !csv_.at_last_row()) {
          throw;
        }
      }
    }
    return ended;
  }

  void read_row() {
    const Field field = read_field(read_table());
    const auto& [table, field_name, range] = info(field);
    const auto index = finder_.find(table, csv_.text(element_column));
    if (!index) {
      csv_.fail(finder_.why_not(table, csv_.text(element_column), name(table)));
    }
    if (table == Table::bus) {
      bus_cells_.take(csv_.text(element_column));
    }
    const auto element = [&] { return designation(grid_, info(field).table, *index); };
    const double written = csv_.number(value_column);
    note_cut_cell(field, written);
    if (const auto expected = expected_instead(written, range)) {
      csv_.fail(fmt::format("{} of {} is {}; it must be {}", field_name, element(), written, *expected));
    }
    const double value = field == Field::branch_tap ? tap_ratio(written) : written;
    if (belongs_to_peer(grid_, field, *index) && value != (field == Field::branch_tap ? 1 : 0)) {
      csv_.fail(fmt::format("{} is a tie whose {} is set by the center at its from end", element(), field_name));
    }
    if (is_at_far_end(grid_, field, *index)) {
      csv_.fail(fmt::format("{} is a tie; give the flow into it at this center's end, as p_measured and q_measured",
                            element()));
    }
    if (is_fixed_on_tie(grid_, field, *index)) {
      csv_.fail(fmt::format("{} is a tie, whose {} no snapshot can state", element(), field_name));
    }
    if (field == Field::branch_open_end && (value < 0 || value > 2)) {
      csv_.fail(fmt::format("open_end of {} is {}; it must be 0, 1 or 2", element(), value));
    }
    if (table == Table::dcline && grid_.dc_terminals[*index].unit != 0) {
      csv_.fail(fmt::format("{} ends in a unit here; state its pg or status in the table gen", element()));
    }
    if (table == Table::dcline && !has_dc_end(grid_, field, *index)) {
      csv_.fail(fmt::format("{} of {} is for an end that the model lacks, or does not mark with FROM_END", field_name,
                            element()));
    }
    if (const double kept = readings_.add({field, *index, value}); kept != value) {
      csv_.fail(fmt::format("{} of {} is {} here, but {} in an earlier row", field_name, element(), value, kept));
    }
  }

  /// A study's snapshot needs no end marker, so only a line end shows that its last cell is whole.
  void note_cut_cell(Field field, double value) {
    if (csv_.ends_file(value_column) && info(field).range != Range::status && std::isfinite(value)) {
      unended_ = csv_.text(value_column);
    } else if (csv_.ends_file(element_column)) {
      const std::string_view cell = csv_.text(element_column);
      const auto number = parse_whole_number(cell);
      if ((number && longer_number(grid_, info(field).table, *number)) || longer_name(grid_, info(field).table, cell)) {
        unended_ = cell;
      }
    }
  }

  [[nodiscard]] Table read_table() const {
    const std::optional<Table> table = table_named(csv_.text(table_column));
    if (!table || (*table > Table::dcline && !grid_.equipment)) {
      csv_.fail(fmt::format("table is {}; it must be bus, gen, branch{} or dcline", excerpt(csv_.text(table_column)),
                            grid_.equipment ? ", switch, load, shunt, tap, limit, tie" : ""));
    }
    return *table;
  }

  [[nodiscard]] Field read_field(Table table) const {
    const auto exists = [&](Field field) { return grid_.equipment || !is_of_equipment(field); };
    const std::string_view cell = csv_.text(field_column);
    if (const std::optional<Field> field = field_named(table, cell); field && exists(*field)) {
      return *field;
    }
    std::vector<std::string_view> known;
    for (std::size_t field = 0; field < field_infos.size(); ++field) {
      if (field_infos[field].table == table && exists(static_cast<Field>(field))) {
        known.push_back(field_infos[field].name);
      }
    }
    csv_.fail(fmt::format("field is {}; a {} has {}", excerpt(cell), name(table), fmt::join(known, ", ")));
  }

  /// Empty if the file states all that it must.
  [[nodiscard]] std::string describe_missing() const {
    constexpr std::size_t most_named = 3;
    const std::vector<Reading> missing = coverage_ == Coverage::whole ? readings_.unstated() : std::vector<Reading>();
    std::vector<std::string> named;
    for (std::size_t i = 0; i < std::min(missing.size(), most_named); ++i) {
      const FieldInfo& field = info(missing[i].field);
      named.push_back(fmt::format("{} of {}", field.name, designation(grid_, field.table, missing[i].index)));
    }
    const std::size_t others = missing.size() - named.size();
    return fmt::format("{}{}", fmt::join(named, ", "), others == 0 ? "" : fmt::format(" and {} more", others));
  }

  CsvReader csv_;
  std::string_view file_name_;
  const Grid& grid_;
  Coverage coverage_;
  Readings readings_;
  std::string_view unended_;  ///< The last cell, if a cut could have shortened it.
  RowFinder finder_{grid_};
  BusCells bus_cells_{grid_};
};

}  // namespace

Snapshot read_snapshot(std::string_view text, std::string_view file_name, const Grid& grid, Coverage coverage,
                       Physics physics) {
  return SnapshotReader(text, file_name, grid, coverage).read(physics);
}

Snapshot read_changes(std::string_view text, std::string_view file_name, const Grid& grid) {
  return SnapshotReader(text, file_name, grid, Coverage::study).read(std::nullopt);
}

Snapshot read_admitted_changes(std::string_view text, std::string_view file_name, const Grid& grid) {
  return SnapshotReader(text, file_name, grid, Coverage::study).read_admitted();
}

void judge_state(const Grid& grid, const Snapshot& snapshot, std::string_view file_name, Physics physics) {
  if (const std::optional<Flaw> flaw = find_flaw_in_state(with_readings(grid, snapshot), physics)) {
    throw InputError(fmt::format("{}: with this snapshot, {}", file_name, describe(*flaw, grid)));
  }
}

std::string write_snapshot(const Snapshot& snapshot, const Grid& grid, Coverage coverage) {
  fmt::memory_buffer rows;
  BusCells bus_cells(grid);
  for (const auto& [field, index, value] : snapshot.readings) {
    const Table table = info(field).table;
    const std::string_view sign = table == Table::bus && bus_cells.needs_sign(index) ? "+" : "";
    fmt::format_to(fmt::appender(rows), FMT_COMPILE("{},{}{},{},{}\n"), name(table), sign,
                   number_at(grid, table, index), info(field).name, value);
  }
  return "table,element,field,value\n" + fmt::to_string(rows) + (coverage == Coverage::study ? "" : "end,,,\n");
}

}  // namespace tieline::grid
