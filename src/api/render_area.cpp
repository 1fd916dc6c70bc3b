#include "api/render_area.hpp"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>
#include <span>
#include <unordered_map>
#include <unordered_set>

#include "api/alarms/cautions.hpp"
#include "api/constraints/elements.hpp"
#include "api/equipment_names.hpp"
#include "api/names.hpp"
#include "api/verdicts.hpp"
#include "base/check.hpp"
#include "grid/model/fields.hpp"
#include "node/service/standalone_case.hpp"

namespace tieline::api {
namespace {

constexpr std::array<std::string_view, 15> list_names = {
    "buses",           "generators",  "branches", "ties",         "contingencies",
    "violations",      "no_solution", "losses",   "dc_terminals", "unsolved_buses",
    "base_violations", "unconnected", "devices",  "moves",        "measurements"};

/// By solver::DeviceStatus.
constexpr std::array<std::string_view, 5> device_statuses = {"held", "in_band", "out_of_band", "hunting", "fired"};

using grid::Table;

class AreaWriter {
 public:
  AreaWriter(const node::Solution& solution, const node::AreaRead& area, const AreaChoice& choice,
             const Membership& membership)
      : solution_(solution),
        solver_(*area.solver),
        readings_(*area.readings),
        settled_(choice.stage == Stage::settled ? settled_outages(solution.assessment) : peer::Assessment()),
        assessment_(choice.stage == Stage::settled ? settled_ : solution.assessment),
        both_stages_(area),
        staged_(solver::by_true_buses(in_stage(area.report, choice.stage, solution.assessment), *area.solver,
                                      *area.readings)),
        report_(*staged_),
        share_(area.share),
        choice_(choice),
        membership_(membership),
        names_(solver_, *area.readings, json_) {}

  std::string write() {
    json_.field("snapshot", solution_.record.snapshot())
        .field("center", membership_.name_of(solver_.center()))
        .field("contingency", choice_.outage ? std::optional(key_name(raw(*choice_.outage))) : std::nullopt)
        .field("stage", choice_.stage == Stage::settled ? "settled" : "instant")
        .field("share", share_)
        .field("connected", is_connected())
        .field("lost_load_mw", report_.lost_load_mw)
        .field("lost_generation_mw", report_.lost_generation_mw)
        .field("unsolved_load_mw", report_.unsolved_load_mw)
        .field("slack_mw", report_.slack_mw)
        .field("unrated_branches", report_.unrated_branches);
    write_state();
    choice_.provenance == Provenance::published ? write_names() : write_studied_names();
    find_owners();
    // Limits are not judged part of the way into an outage, and an empty list would read as secure.
    if (!choice_.last_state) {
      write_findings();
    }
    write_unsolved();
    write_unconnected();
    write_devices();
    const Fit fit = !choice_.outage && choice_.is_as_measured ? write_measurements() : Fit();
    const auto stored = stored_key(choice_.outage, choice_.stage, solution_.assessment);
    write_cautions(json_, cautions_of(solution_, both_stages_, stored, fit, membership_));
    return json_.take() + '}';
  }

 private:
  template <typename Items, typename Fields>
  void list(std::string_view name, Items&& items, const Fields& fields) {
    if (choice_.has(name)) {
      json_.objects(name, items, fields);
    }
  }

  void power(std::string_view p_name, std::string_view q_name, std::complex<double> mva, bool is_unsolved) {
    const auto if_solved = [&](double value) { return is_unsolved ? std::nullopt : std::optional(value); };
    json_.field(p_name, if_solved(mva.real())).field(q_name, if_solved(mva.imag()));
  }

  void write_loading(const solver::Loading& loading) {
    const auto if_rated = [&](auto value) { return loading.limit > 0 ? std::optional(value) : std::nullopt; };
    json_.field("limit", if_rated(loading.limit))
        .field("unit", if_rated(unit_name(loading.unit)))
        .field("loading_percent", if_rated(100 * loading.share));
  }

  void write_state() {
    const grid::Grid& model = solver_.model().grid;
    const std::vector<grid::BusIndex> nodes = names_.shown_nodes();
    list("buses", nodes, [&](grid::BusIndex node) {
      const solver::BusReport& bus = report_.buses[names_.bus_of(node)];
      const auto if_energised = [&](double value) { return bus.energised ? std::optional(value) : std::nullopt; };
      json_.field("bus", model.buses[node].number);
      names_.write_node(node);
      json_.field("vm_pu", if_energised(bus.vm_pu)).field("va_deg", if_energised(bus.va_deg));
    });
    const auto of_model = std::span(report_.generators).first(model.generators.size());
    list("generators", of_model, [&](const solver::GeneratorReport& generator) {
      json_.field("element", generator.element);
      names_.write_name(Table::gen, &generator - report_.generators.data());
      power("p_mw", "q_mvar", generator.power_mva, generator.unsolved);
    });
    const auto is_listed = [&](const solver::BranchReport& branch) {
      return names_.position_of(Table::branch, branch.element).has_value();
    };
    list("branches", report_.branches | std::views::filter(is_listed), [&](const solver::BranchReport& branch) {
      json_.field("element", branch.element);
      names_.write_branch(names_.position_of(Table::branch, branch.element).value());
      power("p_from_mw", "q_from_mvar", branch.from_mva, branch.unsolved);
      power("p_to_mw", "q_to_mvar", branch.to_mva, branch.unsolved);
      write_loading(branch.loading);
    });
    list("ties", report_.ties, [&](const solver::TieReport& tie) {
      const std::int32_t position = names_.position_of(tie.id);
      json_.field("id", raw(tie.id)).field("element", grid::number_at(model, Table::branch, position));
      names_.write_branch(position);
      power("p_mw", "q_mvar", tie.power_mva, tie.unsolved);
      write_loading(tie.loading);
    });
    const auto has_own_power = [&](const solver::DcTerminalReport& terminal) {
      return model.dc_terminals[&terminal - report_.dc_terminals.data()].unit == 0;
    };
    list("dc_terminals", report_.dc_terminals | std::views::filter(has_own_power), [&](const auto& terminal) {
      const auto position = static_cast<std::int32_t>(&terminal - report_.dc_terminals.data());
      json_.field("line", terminal.line);
      names_.write_name(Table::dcline, position);
      json_.field("bus", model.buses[model.dc_terminals[position].bus].number).field("running", terminal.running);
      const CenterId peer = model.dc_terminals[position].peer;
      json_.field("peer", peer == CenterId{} ? std::nullopt : std::optional(membership_.name_of(peer)));
      power("p_mw", "q_mvar", terminal.power_mva, terminal.unsolved);
    });
    const auto is_unsolved = [&](grid::BusIndex node) { return report_.buses[names_.bus_of(node)].unsolved; };
    list("unsolved_buses", nodes | std::views::filter(is_unsolved), [&](grid::BusIndex node) {
      json_.field("bus", model.buses[node].number);
      names_.write_node(node);
    });
  }

  void write_device(grid::TableRow device, const auto& row) {
    json_.field("kind", grid::name(device.table))
        .field("element", grid::number_at(solver_.model().grid, device.table, device.position));
    names_.write_name(device.table, device.position);
    json_.field("position", row.position).field("base_position", row.base_position);
  }

  void write_devices() {
    list("devices", report_.devices, [&](const auto& entry) {
      const solver::DeviceReport& row = entry.second;
      const auto read = [&](double solver::DeviceReport::Reading::* part) {
        return row.reading && std::isfinite((*row.reading).*part) ? std::optional((*row.reading).*part) : std::nullopt;
      };
      write_device(entry.first, row);
      json_.field("status", device_statuses[raw(row.status)])
          .field("value", read(&solver::DeviceReport::Reading::value))
          .field("low", read(&solver::DeviceReport::Reading::low))
          .field("high", read(&solver::DeviceReport::Reading::high))
          .field("unit",
                 !row.reading ? std::nullopt : std::optional(row.reading->unit ? unit_name(*row.reading->unit) : "pu"));
    });
    list("moves", report_.moved, [&](const solver::MoveReport& row) {
      write_outage(row.outage);
      write_device(row.device, row);
      json_.field("hunting", row.is_hunting);
    });
  }

  /// A study may have only some of the list, and the rest must not read as secure.
  void write_studied_names() {
    std::unordered_map<solver::OutageKey, bool> has_state;
    for (const peer::OutageResult& outage : assessment_.outages()) {
      has_state[solver::OutageKey{outage.key()}] = outage.no_solution() == peer::REASON_NONE;
    }
    const std::span<const solver::OutageKey> keys = solver_.keys();
    const auto is_studied = [&](std::size_t index) { return has_state.contains(keys[index]); };
    list("contingencies", std::views::iota(std::size_t{0}, keys.size()) | std::views::filter(is_studied),
         [&](std::size_t index) {
           json_.field("id", solver_.model().outages[index].id)
               .field("key", key_name(raw(keys[index])))
               .field("status", status_name(has_state.at(keys[index]), choice_.provenance));
         });
  }

  Fit write_measurements() {
    const grid::Grid& model = solver_.model().grid;
    const std::vector<Measurement> measurements = measurements_in(model, readings_, report_, names_);
    Fit fit = fit_of(measurements, model, readings_, report_);
    write_fit(json_, fit);
    list("measurements", measurements, [&](const Measurement& each) { write_measurement(json_, each, model, names_); });
    return fit;
  }

  void write_names() {
    list("contingencies", std::views::iota(std::size_t{0}, solver_.keys().size()), [&](std::size_t index) {
      json_.field("id", solver_.model().outages[index].id).field("key", key_name(raw(solver_.keys()[index])));
      const grid::Outage& outage = solver_.model().outages[index];
      if (const std::string title = title_of(solver_.model().grid, outage); title != outage.id) {
        json_.field("title", title);
      }
    });
  }

  void write_findings() {
    const auto write = [&](const solver::ViolationReport& violation) {
      write_outage(violation.outage);
      names_.write_violation(violation);
    };
    list("violations", report_.violations, write);
    if (choice_.lists) {  // It repeats a part of the other, so it must be asked for.
      const auto is_base = [](const solver::ViolationReport& violation) { return !violation.outage; };
      list("base_violations", report_.violations | std::views::filter(is_base), write);
    }
    // The parts of an outage are concluded one by one, and a dark one may be before another is found to collapse.
    const auto is_solved = [&](const solver::LossReport& loss) { return !unsolved_.contains(loss.outage); };
    list("losses", report_.losses | std::views::filter(is_solved), [&](const solver::LossReport& loss) {
      write_outage(loss.outage);
      json_.field("lost_load_mw", loss.lost_load_mw)
          .field("lost_generation_mw", loss.lost_generation_mw)
          .field("dark_buses", loss.dark_buses);
    });
  }

  void write_unsolved() {
    std::vector<const peer::OutageResult*> unsolved;
    for (const peer::OutageResult& outage : assessment_.outages()) {
      if (outage.no_solution() != peer::REASON_NONE) {
        unsolved.push_back(&outage);
      }
    }
    std::ranges::stable_sort(unsolved, graver);
    list("no_solution", unsolved, [&](const peer::OutageResult* outage) {
      json_.field("contingency", key_name(outage->key()))
          .field("center", membership_.name_of(CenterId{outage->center()}))
          .field("reason", reason_name(outage->no_solution()))
          .field("margin", margin_of(*outage))
          .field("unstudied", unstudied_name(*outage));
      if (outage->hurried()) {
        json_.field("hurried", true);
      }
      json_.objects("gave_way", gave_way(solver::OutageKey{outage->key()}), [&](const solver::WeakBusReport& weak) {
        json_.field("bus", weak.bus);
        names_.write_name(Table::bus, names_.position_of(Table::bus, weak.bus));
        json_.field("vm_pu", weak.vm_pu).field("base_vm_pu", weak.base_vm_pu);
      });
    });
  }

  void write_unconnected() {
    const auto is_unconnected = [](const peer::OutageResult& outage) { return connected_of(outage) == false; };
    list("unconnected", assessment_.outages() | std::views::filter(is_unconnected),
         [&](const peer::OutageResult& outage) {
           json_.field("contingency", key_name(outage.key()))
               .field("center", membership_.name_of(CenterId{outage.center()}));
         });
  }

  /// Of the outage that is shown.
  [[nodiscard]] std::optional<bool> is_connected() const {
    const auto& outages = assessment_.outages();
    const auto found =
        choice_.outage ? std::ranges::find(outages, raw(*choice_.outage), &peer::OutageResult::key) : outages.end();
    return found == outages.end() ? std::nullopt : connected_of(*found);
  }

  [[nodiscard]] std::span<const solver::WeakBusReport> gave_way(solver::OutageKey outage) const {
    const auto found = report_.gave_way.find(outage);
    return found == report_.gave_way.end() ? std::span<const solver::WeakBusReport>() : found->second;
  }

  void find_owners() {
    for (const solver::ViolationReport& violation : report_.violations) {
      if (violation.outage) {
        owners_.try_emplace(*violation.outage);
      }
    }
    for (const solver::LossReport& loss : report_.losses) {
      owners_.try_emplace(loss.outage);
    }
    for (const solver::MoveReport& moved : report_.moved) {
      owners_.try_emplace(moved.outage);
    }
    for (const peer::OutageResult& outage : assessment_.outages()) {
      if (const auto owner = owners_.find(solver::OutageKey{outage.key()}); owner != owners_.end()) {
        owner->second = membership_.name_of(CenterId{outage.center()});
        if (outage.no_solution() != peer::REASON_NONE) {
          unsolved_.insert(owner->first);
        }
      }
    }
  }

  void write_outage(std::optional<solver::OutageKey> outage) {
    if (outage) {
      json_.field("contingency", key_name(raw(*outage))).field("center", owners_.at(*outage));
    } else {
      json_.field("contingency", std::nullopt).field("center", std::nullopt);
    }
  }

  const node::Solution& solution_;
  const solver::AreaSolver& solver_;
  const grid::Snapshot& readings_;
  peer::Assessment settled_;
  const peer::Assessment& assessment_;  ///< Its outages are those of the chosen stage, as is the report.
  const node::AreaRead& both_stages_;
  std::shared_ptr<const solver::AreaReport> staged_;
  const solver::AreaReport& report_;
  std::optional<double> share_;
  const AreaChoice& choice_;
  const Membership& membership_;
  std::unordered_map<solver::OutageKey, std::string> owners_;  ///< Of the outages that the report mentions.
  std::unordered_set<solver::OutageKey> unsolved_;             ///< Among those.
  JsonWriter json_;
  EquipmentNames names_;
};

}  // namespace

bool AreaChoice::has(std::string_view list) const {
  return !lists || std::ranges::find(*lists, list) != lists->end();
}

AreaChoice read_area_choice(const Query& query) {
  AreaChoice choice{.outage = query.key("contingency"),
                    .last_state = query.flag("last_state").value_or(false),
                    .stage = read_stage(query)};
  if (choice.last_state && !choice.outage) {
    throw InputError("last_state needs contingency, the key of a collapse");
  }
  if (const std::optional<std::string> lists = query.text("lists")) {
    choice.lists = std::vector<std::string>(absl::StrSplit(*lists, ',', absl::SkipEmpty()));
    for (const std::string& name : *choice.lists) {
      if (std::ranges::find(list_names, name) == list_names.end()) {
        throw InputError(fmt::format("there is no list \"{}\"; choose from {}", name, fmt::join(list_names, ", ")));
      }
    }
    if (choice.outage && choice.has("base_violations")) {
      throw InputError("base_violations is a list of the base case; with contingency, ask for violations");
    }
  }
  return choice;
}

std::string render_area(const node::Solution& solution, const node::AreaRead& area, const AreaChoice& choice,
                        const Membership& membership) {
  return AreaWriter(solution, area, choice, membership).write();
}

std::string render_case(const node::Solution& solution, const node::AreaRead& area, const AreaChoice& choice,
                        const Membership& membership) {
  const std::optional<solver::OutageKey> outage = choice.outage;
  std::string title = fmt::format("{} in solution {}{}.", membership.name_of(area.solver->center()),
                                  solution.record.snapshot(), outage ? ", after outage " + key_name(raw(*outage)) : "");
  title += outage && choice.stage == Stage::settled ? " Its devices have settled." : "";
  title += fmt::format("\nMeasured at {}.", format_time(node::oldest_measurement(solution.record)));
  for (const Caution& caution :
       cautions_of(solution, area, stored_key(outage, choice.stage, solution.assessment), Fit(), membership)) {
    title += fmt::format("\n{}{}.", caution.message,
                         caution.kind == Caution::Kind::unsolved_here ? ", and stand as isolated" : "");
  }
  JsonWriter json;
  json.field("snapshot", solution.record.snapshot())
      .field("case", node::standalone_case(area, outage, std::move(title)));
  return json.take() + '}';
}

}  // namespace tieline::api
