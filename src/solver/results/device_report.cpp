#include "solver/results/device_report.hpp"

#include <map>

#include "base/rules.hpp"
#include "grid/model/fields.hpp"
#include "solver/controls/moves.hpp"

namespace tieline::solver {

using grid::Field;
using grid::Table;

void list_devices(const grid::Equipment& equipment, AreaReport& report) {
  const auto list = [&](Table table, const auto& rows) {
    for (std::int32_t row = 0; row < std::ssize(rows); ++row) {
      if (rows[row].regulates) {
        report.devices[{table, row}] = {.position = rows[row].position, .base_position = rows[row].position};
      }
    }
  };
  list(Table::tap, equipment.taps);
  list(Table::shunt, equipment.shunts);
  for (std::int32_t row = 0; row < std::ssize(equipment.schemes); ++row) {
    if (equipment.schemes[row].has_trigger()) {
      report.devices[{Table::scheme, row}] = {};
    }
  }
}

void add_readings(const Watches& watches, Band Watch::* band, const grid::Grid& grid, const Network& network,
                  std::span<const Complex> voltages, AreaReport& report) {
  const StateProbe probe = probe_of(network, voltages);
  for (const Watch& watch : watches.all()) {
    if (watches.sense_in(watch, probe,
                         rule::watches_follow_moves(network.rules) ? report.moves : std::span<const grid::Move>()) !=
        0) {
      const bool is_blind = !watch.gauge && network.energised[watch.bus] == 0;
      const double value = is_blind ? 0 : watch.value(network, voltages);
      const double scale = watch.gauge ? watch.gauge->scale(grid, network) : 1;
      DeviceReport& row = report.devices[watch.device];
      row.status = (watch.*band).way_from(value) == 0 ? DeviceStatus::in_band : DeviceStatus::out_of_band;
      row.reading = {value * scale, (watch.*band).low * scale, (watch.*band).high * scale,
                     watch.gauge ? std::optional(watch.gauge->unit) : std::nullopt};
    }
  }
}

void add_moved(const grid::Movables& movables, std::span<const center::OutageFindings> findings, AreaReport& report) {
  if (findings.empty()) {
    return;
  }
  const Moves moves = load_moves(findings.front().moves());
  std::map<grid::TableRow, bool> is_hunting;
  for (const grid::Move& move : moves) {
    is_hunting[move.device] = false;
    for (const grid::ResolvedAction& action :
         movables.actions_of(move.device.table == Table::scheme ? move.device.position : grid::no_row)) {
      if (action.field == Field::tap_position || action.field == Field::shunt_position) {
        is_hunting[{info(action.field).table, action.row}] = false;
      }
    }
  }
  for (const center::OutageFindings& each : findings) {
    for (const center::Device& device : each.hunting()) {
      is_hunting[load_device(device)] = true;
    }
  }
  for (const auto& [device, hunts] : is_hunting) {
    require(movables.has(device), "a stored device is one of the model's");
    MoveReport& row = report.moved.emplace_back(OutageKey{findings.front().key()}, device);
    row.is_hunting = hunts;
    row.turn = static_cast<std::int32_t>(std::ranges::find(moves, device, &grid::Move::device) - moves.begin());
    if (const Field field = device.table == Table::tap ? Field::tap_position : Field::shunt_position;
        device.table != Table::scheme) {
      row.position = movables.setting(field, device.position, moves);
      row.base_position = movables.setting(field, device.position, {});
    }
  }
}

void move_devices(AreaReport& report) {
  for (const MoveReport& moved : report.moved) {
    DeviceReport& row = report.devices[moved.device];
    row.position = moved.position;
    row.base_position = moved.base_position;
    if (moved.is_hunting || moved.device.table == Table::scheme) {
      row.status = moved.is_hunting ? DeviceStatus::hunting : DeviceStatus::fired;
    }
  }
}

}  // namespace tieline::solver
