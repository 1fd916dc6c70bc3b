#include "grid/stored/encoding.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <concepts>
#include <span>
#include <stdexcept>
#include <tuple>
#include <type_traits>

#include "grid/model/fields.hpp"
#include "grid/model/schema.hpp"
#include "grid/stored/named_encoding.hpp"
#include "grid/stored/packed_numbers.hpp"
#include "proto/grid.pb.h"

namespace tieline::grid {
namespace {

constexpr std::uint32_t unnamed_format = 1;
constexpr std::uint32_t named_format = 2;

using Numbers = google::protobuf::RepeatedField<double>;

auto columns(Bus& bus) {
  return std::tie(bus.number, bus.type, bus.pd_mw, bus.qd_mvar, bus.gs_mw, bus.bs_mvar, bus.area, bus.vm_pu, bus.va_deg,
                  bus.base_kv, bus.zone, bus.vmax_pu, bus.vmin_pu);
}

auto columns(Generator& unit) {
  return std::tie(unit.element, unit.bus, unit.pg_mw, unit.qg_mvar, unit.qmax_mvar, unit.qmin_mvar, unit.vg_pu,
                  unit.in_service, unit.pmax_mw, unit.pmin_mw);
}

auto columns(Circuit& circuit) {
  return std::tie(circuit.r_pu, circuit.x_pu, circuit.b_pu, circuit.ratings.a_mva, circuit.ratings.b_mva,
                  circuit.ratings.c_mva, circuit.tap, circuit.shift_deg, circuit.in_service);
}

auto columns(Branch& branch) {
  return std::tuple_cat(std::tie(branch.element, branch.from, branch.to), columns(branch.circuit));
}

auto columns(HalfTie& tie) {
  return std::tuple_cat(std::tie(tie.id, tie.element, tie.peer, tie.bus, tie.from_end, tie.base_kv),
                        columns(tie.circuit));
}

auto columns(DcTerminal& terminal) {
  return std::tie(terminal.element, terminal.bus, terminal.p_mw, terminal.q_mvar, terminal.in_service);
}

// Further columns.
constexpr auto reference_rank = [](Bus& bus) { return std::tie(bus.reference_rank); };
constexpr auto own_half = [](HalfTie& tie) { return std::tie(tie.own_half); };
constexpr auto dc_controls = [](DcTerminal& terminal) {
  return std::tie(terminal.peer, terminal.end, terminal.vm_pu, terminal.qmin_mvar, terminal.qmax_mvar,
                  terminal.loss0_mw, terminal.loss1);
};
constexpr auto shunts = [](auto& line) {
  return std::tie(line.circuit.g_pu, line.circuit.g_asym_pu, line.circuit.b_asym_pu);
};

void require(bool holds, std::string_view what) {
  if (!holds) {
    throw std::runtime_error(fmt::format("the stored {} is damaged, or is something else", what));
  }
}

/// Adding 0 turns -0 into 0, so that equal values give equal bytes.
template <typename Value>
double stored(Value value) {
  if constexpr (std::is_enum_v<Value>) {
    return raw(value);
  } else {
    return static_cast<double>(value) + 0.0;
  }
}

template <typename Value>
void restore(Value& value, double number) {
  if constexpr (std::is_enum_v<Value>) {
    value = static_cast<Value>(static_cast<std::underlying_type_t<Value>>(number));
  } else {
    value = static_cast<Value>(number);
  }
}

template <typename Row>
void encode_table(const std::vector<Row>& rows, Numbers& numbers) {
  for (Row row : rows) {
    std::apply([&](const auto&... values) { (numbers.Add(stored(values)), ...); }, columns(row));
  }
}

template <typename Row>
std::vector<Row> decode_table(const Numbers& numbers) {
  constexpr std::size_t width = std::tuple_size_v<decltype(columns(std::declval<Row&>()))>;
  require(numbers.size() % width == 0, "model");
  std::vector<Row> rows(numbers.size() / width);
  const double* next = numbers.data();
  for (Row& row : rows) {
    std::apply([&](auto&... values) { (restore(values, *next++), ...); }, columns(row));
  }
  return rows;
}

template <typename Row>
void encode_further(const std::vector<Row>& rows, const auto& further_columns, Numbers& numbers) {
  Row plain;
  if (std::ranges::all_of(rows, [&](Row row) { return further_columns(row) == further_columns(plain); })) {
    return;
  }
  for (Row row : rows) {
    std::apply([&](const auto&... values) { (numbers.Add(stored(values)), ...); }, further_columns(row));
  }
}

template <typename Row>
void decode_further(const Numbers& numbers, const auto& further_columns, std::vector<Row>& rows) {
  constexpr std::size_t width = std::tuple_size_v<decltype(further_columns(std::declval<Row&>()))>;
  require(numbers.empty() || numbers.size() == width * rows.size(), "model");
  const double* next = numbers.data();
  for (Row& row : std::span(rows).first(numbers.size() / width)) {
    std::apply([&](auto&... values) { (restore(values, *next++), ...); }, further_columns(row));
  }
}

template <typename Message>
Message parse(std::string_view bytes, std::string_view what, std::uint32_t newest_format) {
  Message message;
  require(message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())), what);
  if (message.format() == 0 || message.format() > newest_format) {
    throw std::runtime_error(fmt::format("the stored {} has format {}, and this version of Tieline reads up to {}",
                                         what, message.format(), newest_format));
  }
  require(message.GetReflection()->GetUnknownFields(message).empty(), what);
  return message;
}

void require_position(std::int32_t position, const auto& table) {
  require(position >= 0 && position < table.size(), "model");
}

std::vector<std::int32_t> decode_positions(const google::protobuf::RepeatedField<std::int32_t>& positions,
                                           const auto& table) {
  for (const std::int32_t position : positions) {
    require_position(position, table);
  }
  return {positions.begin(), positions.end()};
}

template <typename Row>
void require_buses(const Grid& grid, const std::vector<Row>& rows, BusIndex Row::* end) {
  for (const Row& row : rows) {
    require_position(row.*end, grid.buses);
  }
}

void encode_case(const Model& model, center::GridModel& message) {
  encode_table(model.grid.buses, *message.mutable_buses());
  encode_table(model.grid.generators, *message.mutable_generators());
  encode_table(model.grid.branches, *message.mutable_branches());
  encode_table(model.grid.ties, *message.mutable_ties());
  encode_table(model.grid.dc_terminals, *message.mutable_dc_terminals());
  encode_further(model.grid.buses, reference_rank, *message.mutable_reference_ranks());
  encode_further(model.grid.ties, own_half, *message.mutable_own_halves());
  encode_further(model.grid.dc_terminals, dc_controls, *message.mutable_dc_controls());
  encode_further(model.grid.branches, shunts, *message.mutable_branch_shunts());
  encode_further(model.grid.ties, shunts, *message.mutable_tie_shunts());
  for (std::int32_t bus = 0; model.grid.names && bus < std::ssize(model.grid.buses); ++bus) {
    message.add_bus_names(std::string(name_at(model.grid, Table::bus, bus)));
  }
}

Grid decode_case(const center::GridModel& message) {
  Grid grid{.base_mva = message.base_mva(),
            .buses = decode_table<Bus>(message.buses()),
            .generators = decode_table<Generator>(message.generators()),
            .branches = decode_table<Branch>(message.branches()),
            .ties = decode_table<HalfTie>(message.ties()),
            .dc_terminals = decode_table<DcTerminal>(message.dc_terminals())};
  decode_further(message.reference_ranks(), reference_rank, grid.buses);
  decode_further(message.own_halves(), own_half, grid.ties);
  decode_further(message.dc_controls(), dc_controls, grid.dc_terminals);
  decode_further(message.branch_shunts(), shunts, grid.branches);
  decode_further(message.tie_shunts(), shunts, grid.ties);
  require_buses(grid, grid.generators, &Generator::bus);
  require_buses(grid, grid.branches, &Branch::from);
  require_buses(grid, grid.branches, &Branch::to);
  require_buses(grid, grid.ties, &HalfTie::bus);
  require_buses(grid, grid.dc_terminals, &DcTerminal::bus);
  if (!message.bus_names().empty()) {
    grid.names = bus_names(std::vector(message.bus_names().begin(), message.bus_names().end()));
  }
  return grid;
}

TableRow decode_row(const center::GridModel::Row& row, const Grid& grid) {
  const auto table = std::ranges::find(schema(), row.table(), &TableSchema::name);
  require(grid.equipment && table != schema().end() && std::cmp_less(row.position(), table->size(grid)) &&
              row.position() >= 0,
          "model");
  return {table->table, row.position()};
}

}  // namespace

std::string encode(const Model& model) {
  center::GridModel message;
  message.set_format(model.grid.names ? named_format : unnamed_format);
  message.set_base_mva(model.grid.base_mva);
  model.grid.equipment ? encode_tables(model.grid, message) : encode_case(model, message);
  for (const Outage& outage : model.outages) {
    auto& entry = *message.add_outages();
    entry.set_id(outage.id);
    entry.mutable_branches()->Assign(outage.branches.begin(), outage.branches.end());
    entry.mutable_ties()->Assign(outage.ties.begin(), outage.ties.end());
    entry.mutable_generators()->Assign(outage.generators.begin(), outage.generators.end());
    entry.mutable_dc_lines()->Assign(outage.dc_lines.begin(), outage.dc_lines.end());
    for (const auto& [table, position] : outage.further) {
      center::GridModel::Row& row = *entry.add_further();
      row.set_table(std::string(schema_of(table).name));
      row.set_position(position);
    }
  }
  return message.SerializeAsString();
}

Model decode_model(std::string_view bytes) {
  const auto message = parse<center::GridModel>(bytes, "model", named_format);
  require(message.base_mva() > 0, "model");
  Model model{.grid = message.tables().empty() ? decode_case(message) : decode_tables(message)};
  const Grid& grid = model.grid;
  for (const auto& entry : message.outages()) {
    model.outages.push_back(
        {entry.id(), decode_positions(entry.branches(), grid.branches), decode_positions(entry.ties(), grid.ties),
         decode_positions(entry.generators(), grid.generators), decode_positions(entry.dc_lines(), grid.dc_terminals)});
    for (const center::GridModel::Row& row : entry.further()) {
      model.outages.back().further.push_back(decode_row(row, grid));
    }
  }
  return model;
}

std::string encode(const Snapshot& snapshot, SnapshotFormat format) {
  center::GridSnapshot message;
  message.set_format(raw(format));
  for (auto next = snapshot.readings.begin(); next != snapshot.readings.end();) {
    const Field field = next->field;
    std::vector<std::int64_t> steps;
    std::vector<double> values;
    for (std::int32_t previous = 0; next != snapshot.readings.end() && next->field == field; ++next) {
      steps.push_back(next->index - std::exchange(previous, next->index));
      values.push_back(stored(next->value));
    }
    center::GridSnapshot::Column& column = *message.add_columns();
    column.set_field(raw(field));
    if (format == SnapshotFormat::packed) {
      *column.mutable_packed_steps() = pack_integers(steps);
      *column.mutable_packed_values() = pack_exactly(values);
    } else {
      column.mutable_index_steps()->Add(steps.begin(), steps.end());
      column.mutable_values()->Add(values.begin(), values.end());
    }
  }
  return message.SerializeAsString();
}

Snapshot decode_snapshot(std::string_view bytes) {
  const auto message = parse<center::GridSnapshot>(bytes, "snapshot", raw(SnapshotFormat::packed));
  const bool is_packed = message.format() == raw(SnapshotFormat::packed);
  Snapshot snapshot;
  for (const auto& column : message.columns()) {
    const auto steps = is_packed ? unpack(column.packed_steps())
                                 : std::vector<std::int64_t>(column.index_steps().begin(), column.index_steps().end());
    const auto values = is_packed ? unpack(column.packed_values())
                                  : std::vector<double>(column.values().begin(), column.values().end());
    require(column.field() < field_infos.size() && steps.size() == values.size(), "snapshot");
    std::uint32_t index = 0;
    for (std::size_t place = 0; place < values.size(); ++place) {
      index += static_cast<std::uint32_t>(steps[place]);
      snapshot.readings.push_back(
          {static_cast<Field>(column.field()), static_cast<std::int32_t>(index), values[place]});
    }
  }
  return snapshot;
}

}  // namespace tieline::grid
