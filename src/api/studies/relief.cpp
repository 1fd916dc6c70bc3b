#include "api/studies/relief.hpp"

#include <fmt/format.h>

#include "api/equipment_names.hpp"
#include "api/names.hpp"
#include "api/stages.hpp"
#include "grid/model/fields.hpp"
#include "node/service/area_read.hpp"
#include "solver/results/relief_report.hpp"

namespace tieline::api {
namespace {

using grid::Field;
using grid::Table;

/// By center::ReliefPlan::Setback.
constexpr std::array<std::optional<std::string_view>, 6> setbacks = {std::nullopt,  "no_solution",    "lost_load",
                                                                     "other_stage", "other_controls", "search_ended"};

class ReliefWriter {
 public:
  ReliefWriter(const node::StudyResult& result, const Membership& membership)
      : result_(result),
        membership_(membership),
        order_(result.study.outcome->has_relieved() ? &result.study.outcome->relieved() : nullptr),
        relief_(result.study.outcome->relief()),
        names_(*result.solver, result.readings, json_) {}

  std::string take() && {
    const solver::ReliefReport report =
        solver::report_relief({result_.solver,
                               result_.readings,
                               result_.results,
                               result_.solution.assessment,
                               {result_.study.outcome, &result_.study.outcome->states()}},
                              relief_, order_, result_.study.order->changes());
    write_outage(state().has_outage());
    json_.field("stage", state().is_settled() ? "settled" : "instant");
    write_element(report.relieved);
    json_.objects("factors", report.factors, [&](const solver::ReliefReport::Factor& each) {
      write_control(each.control);
      json_.field("factor", each.factor)
          .field("value", each.control.value)
          .field("down", each.down)
          .field("up", each.up);
    });
    json_.objects("ties", report.ties, [&](const auto& each) {
      const auto& [tie, factor] = each;
      json_.field("id", raw(tie.id)).field("element", tie.element);
      names_.write_name(Table::branch, names_.position_of(tie.id));
      json_.field("peer", membership_.name_of(tie.peer)).field("factor", factor);
    });
    write_plan(report.plan);
    return json_.take() + "}";
  }

 private:
  [[nodiscard]] const peer::ReliefState& state() const { return relief_.multipliers().state(); }
  [[nodiscard]] const grid::Grid& model() const { return result_.solver->model().grid; }

  void write_outage(bool has_outage) {
    const auto& outages = result_.solution.assessment.outages();
    const auto found = std::ranges::find(outages, state().outage(), &peer::OutageResult::key);
    json_.field("contingency", has_outage ? std::optional(key_name(state().outage())) : std::nullopt)
        .field("center", has_outage ? std::optional(membership_.name_of(CenterId{found->center()})) : std::nullopt);
  }

  void write_element(const std::optional<solver::RelievedValue>& relieved) {
    if (!relieved) {
      for (const std::string_view name : {"kind", "element", "value", "limit", "unit"}) {
        json_.field(name, std::nullopt);
      }
      return;
    }
    const bool is_voltage = order_->is_voltage();
    json_.field("kind", is_voltage ? "voltage" : "flow")
        .field("element", grid::number_at(model(), is_voltage ? Table::bus : Table::branch, order_->position()));
    is_voltage ? names_.write_node(order_->position()) : names_.write_branch(order_->position());
    json_.field("value", relieved->value)
        .field("limit", relieved->limit)
        .field("unit", relieved->unit ? unit_name(*relieved->unit) : "pu");
  }

  void write_control(const grid::Reading& control) {
    const auto [field, index, value] = control;
    const Table table = grid::info(field).table;
    json_.field("table", grid::name(table))
        .field("element", grid::number_at(model(), table, index))
        .field("field", grid::info(field).name);
    names_.write_name(table, index);
  }

  void write_plan(const std::optional<solver::ReliefReport::Plan>& plan) {
    if (!plan) {
      for (const std::string_view name : {"plan", "after", "cured", "new_violations", "worsened", "obstacles"}) {
        json_.field(name, std::nullopt);
      }
      return;
    }
    json_.key("plan").object([&] {
      double raised_mw = 0;
      json_.field("changes", plan->changes).objects("moves", plan->moves, [&](const solver::ReliefReport::Move& move) {
        write_control(move.to);
        json_.field("from", move.from).field("to", move.to.value);
        raised_mw += move.to.field == Field::gen_pg ? std::max(move.to.value - move.from, 0.0) : 0;
      });
      json_.field("mw", raised_mw).field("trials", relief_.plan().trials());
      json_.field("setback", setbacks.at(relief_.plan().setback()));
      json_.key("unused").array(relief_.plan().unused(),
                                [&](std::uint32_t field) { json_.value(grid::info(static_cast<Field>(field)).name); });
    });
    json_.field("after", relief_.plan().after()).field("cured", relief_.plan().is_cured());
    write_violations("new_violations", plan->new_violations);
    write_violations("worsened", plan->worsened);
    write_violations("obstacles", plan->obstacles);
  }

  void write_violations(std::string_view name, const solver::ReliefReport::Violations& violations) {
    json_.key(name).array(std::array{false, true}, [&](bool is_other_stage) {
      for (const solver::ViolationReport& violation : violations[is_other_stage ? 1 : 0]) {
        json_.object([&] {
          write_outage(violation.outage.has_value());
          json_.field("stage", violation.outage && is_other_stage != state().is_settled() ? "settled" : "instant");
          names_.write_violation(violation);
        });
      }
    });
  }

  const node::StudyResult& result_;
  const Membership& membership_;
  const center::ReliefOrder* order_;  ///< Null at another center.
  const center::ReliefOutcome& relief_;
  JsonWriter json_;
  EquipmentNames names_;
};

}  // namespace

node::Answer<Text> render_relief(const node::StudyResult& result, const Membership& membership) {
  const study::Study& study = result.study;
  const std::string subject = "study " + node::study_name(study.id());
  if (!has_relief(study)) {
    return node::Refusal{node::Obstacle::not_found, subject + " is no relief: it was asked for without relieve"};
  }
  const center::ReliefOrder& order = study.outcome->relieved();
  const peer::ReliefState& state =
      study.order->has_relieve() ? order.state() : study.outcome->relief().multipliers().state();
  if (state.has_outage()) {
    const peer::Assessment& assessment = result.solution.assessment;
    const auto key =
        stored_key(solver::OutageKey{state.outage()}, state.is_settled() ? Stage::settled : Stage::instant, assessment);
    if (auto place = node::locate(*key, peer::REASON_NONE, assessment, subject);
        std::holds_alternative<node::Refusal>(place)) {
      return std::get<node::Refusal>(std::move(place));
    }
  }
  if (!study.outcome->has_relief()) {
    return node::Refusal{
        node::Obstacle::conflict,
        fmt::format(
            "{} has no {} to relieve in that state: it is out of service or dark, or its island has no solution",
            grid::designation(result.solver->model().grid, order.is_voltage() ? Table::bus : Table::branch,
                              order.position()),
            order.is_voltage() ? "voltage" : "flow")};
  }
  return share(ReliefWriter(result, membership).take());
}

}  // namespace tieline::api
