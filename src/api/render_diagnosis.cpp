#include "api/render_diagnosis.hpp"

#include <fmt/format.h>

#include <cmath>
#include "grid/model/fields.hpp"
#include "grid/model/names.hpp"

namespace tieline::api {
namespace {

using grid::Table;

std::string words_for(const grid::Departure& departure, const grid::Grid& model) {
  const Table table = grid::table_named(departure.table).value();
  const std::string element =
      table == Table::bus ? ""
                          : fmt::format(", {} {}", departure.table, number_and_name(model, table, departure.element));
  return fmt::format("bus {}{}: {} is {:.6g}, {}", number_and_name(model, Table::bus, departure.bus), element,
                     departure.field, departure.value,
                     departure.usual ? fmt::format("was {:.6g}", *departure.usual) : "which strains the network");
}

std::string words_for(const node::Diagnosis::Tie& tie, const grid::Grid& model, const Membership& membership) {
  const grid::Circuit& circuit = tie.half.circuit;
  return fmt::format("bus {}: the {} end of tie {} with {}, at {:g} kV, {} r {:g}, x {:g}, b {:g}",
                     number_and_name(model, Table::bus, tie.bus), tie.half.from_end ? "from" : "to", raw(tie.half.id),
                     membership.name_of(tie.half.peer), tie.half.base_kv,
                     tie.half.own_half ? "its own half with" : "with", circuit.r_pu, circuit.x_pu, circuit.b_pu);
}

std::string words_for(const node::Diagnosis::DcLine& line, const grid::Grid& model, const Membership& membership) {
  const grid::DcTerminal& terminal = line.terminal;
  return fmt::format("bus {}: the {} end of DC line {} with {}, {} with pf {:g} MW",
                     number_and_name(model, Table::bus, line.bus), terminal.end == grid::DcEnd::from ? "from" : "to",
                     number_and_name(model, Table::dcline, terminal.element), membership.name_of(terminal.peer),
                     terminal.in_service ? "in service" : "out of service", terminal.flow_mw());
}

std::string message_of(const node::Diagnosis& diagnosis, peer::Reason reason, const Membership& membership) {
  if (diagnosis.unreadable) {
    return "this center's submission has expired, or is not in this replica's reach now";
  }
  if (diagnosis.lead_s) {
    return fmt::format("this center's measured_at is {:.1f} s {} the other centers'", std::abs(*diagnosis.lead_s),
                       *diagnosis.lead_s < 0 ? "before" : "after");
  }
  std::vector<std::string> places;
  if (reason == peer::REASON_TIE_DISAGREEMENT) {
    for (const node::Diagnosis::Tie& tie : diagnosis.ties) {
      places.push_back(words_for(tie, *diagnosis.model, membership));
    }
    for (const node::Diagnosis::DcLine& line : diagnosis.dc_lines) {
      places.push_back(words_for(line, *diagnosis.model, membership));
    }
    return places.empty() ? "this center's model lacks a tie or DC line that another center declares with it"
                          : fmt::format("{}", fmt::join(places, "; "));
  }
  for (const grid::Departure& departure : diagnosis.departures) {
    places.push_back(words_for(departure, *diagnosis.model));
  }
  const std::string usual =
      diagnosis.compared_with ? fmt::format("snapshot {}", raw(*diagnosis.compared_with)) : "the model";
  if (places.empty()) {
    return fmt::format("no load, output, setpoint, tap or switch here differs from {}", usual);
  }
  return fmt::format("{}{}", fmt::join(places, "; "), diagnosis.departures.back().usual ? " in " + usual : "");
}

}  // namespace

void write_diagnosis(JsonWriter& json, const node::SnapshotState& state, const Membership& membership) {
  const std::optional<CenterId> lone = state.diagnosis ? state.diagnosis->lone_submitter : std::nullopt;
  if (lone) {
    json.field("submitted_alone", membership.name_of(*lone));
  }
  if (!state.diagnosis || lone) {
    json.field("where_to_look", std::nullopt);
    return;
  }
  const node::Diagnosis& diagnosis = *state.diagnosis;
  std::vector<std::int64_t> buses;
  const auto add_bus = [&](std::int64_t bus) {
    if (std::ranges::count(buses, bus) == 0) {
      buses.push_back(bus);
    }
  };
  std::ranges::for_each(diagnosis.departures, add_bus, &grid::Departure::bus);
  std::ranges::for_each(diagnosis.ties, add_bus, &node::Diagnosis::Tie::bus);
  std::ranges::for_each(diagnosis.dc_lines, add_bus, &node::Diagnosis::DcLine::bus);
  json.key("where_to_look").object([&] {
    json.field("message", message_of(diagnosis, state.reason, membership));
    json.key("buses").array(buses, [&](std::int64_t bus) { json.value(bus); });
    json.objects("readings", diagnosis.departures, [&](const grid::Departure& departure) {
      json.field("bus", departure.bus)
          .field("table", departure.table)
          .field("element", departure.element)
          .field("field", departure.field)
          .field("value", departure.value)
          .field("usual", departure.usual);
      const Table table = grid::table_named(departure.table).value();
      const auto position = has_names(*diagnosis.model, table)
                                ? grid::Numbering(*diagnosis.model, table).find(departure.element)
                                : std::nullopt;
      if (position && !name_at(*diagnosis.model, table, *position).empty()) {
        json.field("name", name_at(*diagnosis.model, table, *position));
      }
    });
    json.field("compared_with", diagnosis.compared_with ? std::optional(raw(*diagnosis.compared_with)) : std::nullopt);
  });
}

}  // namespace tieline::api
