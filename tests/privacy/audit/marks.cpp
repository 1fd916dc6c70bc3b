#include "privacy/audit/marks.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "grid/model/schema.hpp"
#include "grid/split/split.hpp"
#include "solver/area/disjoint_sets.hpp"

namespace tieline::privacy {
namespace {

// Few distinct values, so that a computed one rarely matches any of them even in single precision.
constexpr double rungs_per_octave = 8;
constexpr double first_rung = 1.012345678901234;
constexpr double base_mva = 100;

bool splits(const grid::Grid& grid, const grid::Outage& outage) {
  const int bus_count = static_cast<int>(grid.buses.size());
  solver::DisjointSets sets(bus_count);
  for (int index = 0; index < std::ssize(grid.branches); ++index) {
    const grid::Branch& branch = grid.branches[index];
    if (branch.circuit.in_service && std::ranges::count(outage.branches, index) == 0) {
      sets.join(branch.from, branch.to);
    }
  }
  return std::ranges::any_of(grid.branches,
                             [&](const auto& each) { return sets.find(each.from) != sets.find(each.to); });
}

}  // namespace

std::int32_t Marks::plant_integer(std::int32_t integer) {
  integers_.insert(integer);
  return integer;
}

void Marks::plant_value(double& value) {
  if (value == 0 || !std::isfinite(value)) {
    return;
  }
  const double rung = std::round(rungs_per_octave * std::log2(std::abs(value) / first_rung));
  const double mark = first_rung * std::exp2(rung / rungs_per_octave);
  for (const double form : {mark, mark / base_mva}) {
    values_.insert({form, static_cast<float>(form)});
  }
  value = std::copysign(mark, value);
}

void Marks::derive_from(const grid::Generator& unit) {
  for (const double room_mw : {unit.pmax_mw - unit.pg_mw, unit.pg_mw - unit.pmin_mw, unit.pg_mw}) {
    for (const double form : {room_mw, room_mw / base_mva, room_mw / unit.pmax_mw}) {
      // Two marks can differ by a factor of two, and so short a quotient stands in many fields by chance.
      if (const auto single = static_cast<float>(form); std::isnormal(form) && std::abs(form / single - 1) > 1e-12) {
        values_.insert(std::abs(form));
      }
    }
  }
}

bool Marks::has_integer(std::int64_t integer) const {
  return integers_.contains(integer);
}

bool Marks::has_value(double value, double relative_tolerance) const {
  const double size = std::abs(value);
  const auto nearest = values_.lower_bound(size * (1 - relative_tolerance));
  return (nearest != values_.end() && std::isfinite(size) && *nearest <= size * (1 + relative_tolerance)) ||
         (size < 1e18 && size == std::floor(size) && has_integer(static_cast<std::int64_t>(size)));
}

MarkedStudy::MarkedStudy(int buses, int numbering, int ties, int areas)
    : first_row_(1'919'000'000 + numbering * 1'234'567) {
  const synth::Options options{.areas = areas,
                               .buses = buses,
                               .ties = ties,
                               .contingencies = 40,
                               .snapshots = snapshots,
                               .collapse_share = 0.1,
                               .multi_element_share = 0.1};
  study_ = synth::make_study(options);
  for (int number = 1; number <= snapshots; ++number) {
    mark(snapshots_[number] = synth::make_snapshot(study_, options, number));
  }
  mark_whole(1'717'000'000 + numbering * 1'234'567);
  for (const auto& [number, snapshot] : snapshots_) {
    for (const grid::Generator& unit : grid::with_snapshot(study_.grid, snapshot).generators) {
      marks_.derive_from(unit);
    }
  }
  split();
}

void MarkedStudy::drop_splitting_outages() {
  for (const auto& [number, snapshot] : snapshots_) {
    const grid::Grid grid = grid::with_snapshot(study_.grid, snapshot);
    std::erase_if(study_.outages, [&](const grid::Outage& outage) { return splits(grid, outage); });
  }
  split();
}

void MarkedStudy::add_dc_lines() {
  grid::Grid& grid = study_.grid;
  const auto marked = [&](double value) {
    marks_.plant_value(value);
    return value;
  };
  const auto island = static_cast<int>(grid.buses.size());
  grid.buses.push_back({.number = marks_.plant_integer(first_row_ - 1), .type = grid::BusType::pv});
  grid.buses.back().area = centers;
  grid::Generator unit = grid.generators.front();
  unit.element = static_cast<int>(grid.generators.size()) + 1;
  unit.bus = island;
  unit.in_service = true;
  unit.pg_mw = marked(12);
  unit.pmin_mw = 0;
  unit.pmax_mw = marked(40);
  grid.generators.push_back(unit);
  for (const int area : {1, centers}) {
    const auto far_bus = static_cast<int>(std::ranges::find(grid.buses, area, &grid::Bus::area) - grid.buses.begin());
    const bool inside = area == centers;
    study_.outages.push_back(
        {.id = fmt::format("{}-dc-{}", marked_name, area), .dc_lines = {static_cast<int>(grid.dc_terminals.size())}});
    for (const grid::DcEnd end : {grid::DcEnd::from, grid::DcEnd::to}) {
      grid::DcTerminal terminal{.element = inside ? 2 : 1, .bus = end == grid::DcEnd::from ? island : far_bus};
      terminal.end = end;
      terminal.q_mvar = marked(2);
      terminal.set_flow(inside ? marked(7) : 5);
      grid.dc_terminals.push_back(terminal);
    }
  }
  study_.outages.push_back({.id = fmt::format("{}-dc-unit", marked_name), .generators = {unit.element - 1}});
  split();
}

void MarkedStudy::add_opposed_plant() {
  grid::Grid& grid = study_.grid;
  grid::Generator unit = *std::ranges::find(grid.generators, true, &grid::Generator::in_service);
  grid::Branch capacitor{static_cast<int>(grid.branches.size()) + 1, unit.bus, static_cast<int>(grid.buses.size())};
  marks_.plant_value(capacitor.circuit.x_pu = -0.05);
  grid.branches.push_back(capacitor);
  grid::Bus bus = grid.buses[unit.bus];
  bus.number = marks_.plant_integer(first_row_ - 2);
  bus.type = grid::BusType::pv;
  bus.pd_mw = bus.qd_mvar = 0;
  unit.element = static_cast<int>(grid.generators.size()) + 1;
  unit.bus = static_cast<int>(grid.buses.size());
  unit.pg_mw = unit.pmin_mw = 0;
  grid.buses.push_back(bus);
  grid.generators.push_back(unit);
  split();
}

void MarkedStudy::add_names() {
  for (auto& [center, model] : models_) {
    grid::Draft draft;
    grid::Grid& grid = draft.grid = model.grid;
    grid.names = draft.names;
    grid.equipment = draft.equipment;
    grid::Equipment& equipment = *draft.equipment;
    for (grid::Generator& unit : grid.generators) {
      unit.regulates = grid.buses[unit.bus].type != grid::BusType::pq;
    }
    for (std::int32_t tie = 0; tie < std::ssize(grid.ties); ++tie) {
      const std::int32_t number = marks_.plant_integer(first_row_ + 1 + tie);
      const auto bay = static_cast<grid::BusIndex>(grid.buses.size());
      const grid::Bus bus = grid.buses[grid.ties[tie].bus];
      grid.buses.push_back({.number = number, .area = bus.area, .base_kv = bus.base_kv});
      equipment.switches.push_back({number, std::exchange(grid.ties[tie].bus, bay), bay});
      marks_.plant_value(equipment.loads.emplace_back(number, bay, 3).p_mw);
      marks_.plant_value(equipment.shunts.emplace_back(number, bay, 0, 2).b_mvar);
      const auto branch = static_cast<std::int32_t>(grid.branches.size()) + tie;
      marks_.plant_value(grid.limits.emplace_back(number, branch, false, grid::FlowUnit::ampere, 40).value);
    }
    equipment.substations = {{1}};
    equipment.voltage_levels = {{1, 0}};
    model.outages.front() = {.id = model.outages.front().id, .further = {{grid::Table::switchgear, 0}}};
    for (const grid::TableSchema& table : grid::schema()) {
      table.resize(draft, table.size(grid));
      for (std::size_t row = 0; table.has_numbers() && row < table.size(grid); ++row) {
        const std::string name = fmt::format("{} {} {}", marked_name, table.name, first_row_ + row);
        draft.names->identifiers[raw(table.table)].set(row, name);
        draft.names->labels[raw(table.table)].set(row, name);
      }
    }
    model.grid = grid;
  }
}

void MarkedStudy::add_devices() {
  has_devices_ = true;
  for (auto& [center, model] : models_) {
    const auto equipment = std::make_shared<grid::Equipment>(*model.grid.equipment);
    const auto position = [&](int steps) { return marks_.plant_integer(919'191'000 + steps); };
    for (std::int32_t row = 0; grid::Shunt & shunt : equipment->shunts) {
      // A band is widened until it has the base value.
      shunt.low_pu = shunt.high_pu = 1;
      shunt.regulates = true;
      shunt.position = position(0);
      equipment->taps.push_back(
          {.element = shunt.element, .branch = row, .position = position(0), .regulates = true, .low = 1, .high = 1});
      for (int steps = -2; steps <= 2; ++steps) {
        marks_.plant_value(equipment->shunt_steps.emplace_back(row, position(steps), 0, 7.0 * steps).b_mvar);
        equipment->tap_steps.push_back({row, position(steps), 1 + 0.004 * steps});
      }
      ++row;
    }
    const grid::Switch& bay = equipment->switches.back();
    equipment->schemes = {
        {.element = bay.element, .watched_branch = static_cast<std::int32_t>(model.grid.branches.size()), .high = 0}};
    equipment->actions = {{0, "switch", std::to_string(bay.element), "status", 0}};
    model.grid.equipment = equipment;
  }
}

grid::Snapshot MarkedStudy::readings(CenterId center, int number) const {
  return grid::split_snapshot(study_.grid, snapshot(number), parts_.at(center).grid);
}

bool MarkedStudy::is_interior(const grid::Branch& branch) const {
  return study_.grid.buses[branch.from].area == study_.grid.buses[branch.to].area;
}

void MarkedStudy::mark_whole(std::int32_t first_number) {
  for (grid::Bus& bus : study_.grid.buses) {
    bus.number = marks_.plant_integer(first_number + static_cast<std::int32_t>(bus.number));
    marks_.plant_value(bus.pd_mw);
    marks_.plant_value(bus.qd_mvar);
  }
  for (grid::Generator& unit : study_.grid.generators) {
    marks_.plant_value(unit.pg_mw);
    marks_.plant_value(unit.pmax_mw);
  }
  for (grid::Branch& branch : study_.grid.branches) {
    grid::Circuit& circuit = branch.circuit;
    for (double* value : {&circuit.r_pu, &circuit.x_pu, &circuit.b_pu, &circuit.ratings.a_mva, &circuit.ratings.b_mva,
                          &circuit.ratings.c_mva}) {
      if (is_interior(branch)) {
        marks_.plant_value(*value);
      }
    }
  }
  for (grid::Outage& outage : study_.outages) {
    outage.id = fmt::format("{}-{}", marked_name, outage.id);
  }
}

void MarkedStudy::mark(grid::Snapshot& snapshot) {
  for (grid::Reading& reading : snapshot.readings) {
    if (reading.field == grid::Field::bus_pd || reading.field == grid::Field::bus_qd ||
        reading.field == grid::Field::gen_pg) {
      marks_.plant_value(reading.value);
    }
  }
}

void MarkedStudy::split() {
  const auto renumber = [&](auto& elements) {
    for (auto& each : elements) {
      each.element = marks_.plant_integer(first_row_ + each.element);
    }
  };
  models_ = parts_ = grid::split(study_.grid, study_.outages);
  for (auto& [center, model] : models_) {
    renumber(model.grid.generators);
    renumber(model.grid.branches);
    renumber(model.grid.ties);
    auto inside = std::views::filter(model.grid.dc_terminals, [](const auto& each) { return each.peer == CenterId{}; });
    renumber(inside);
    for (std::size_t index = 0; index < model.outages.size(); ++index) {
      model.outages[index].id = fmt::format("{}-{}", marked_name, index);
    }
  }
}

}  // namespace tieline::privacy
