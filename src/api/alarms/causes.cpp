#include "api/alarms/causes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <span>
#include <unordered_map>

#include "api/equipment_names.hpp"
#include "api/names.hpp"
#include "api/render_solution.hpp"
#include "api/verdicts.hpp"

namespace tieline::api {
namespace {

/// A person reads a notice. The list beside it has the rest.
constexpr std::size_t most_noticed = 20;

/// What one outage does to this center.
struct Effect {
  const peer::OutageResult* outage = nullptr;
  std::optional<float> margin;  ///< Of a collapse in which buses here give way.
  const solver::ViolationReport* worst = nullptr;
  std::size_t violations = 0;
  double lost_load_mw = 0;
  bool overloads_a_tie = false;
};

struct Cause {
  CenterId owner{};
  std::size_t violations = 0;
  std::vector<Effect> effects;
};

/// Collapses by their margin, then violations by the worst, then lost load.
std::vector<Effect> effects_in(const Findings& findings) {
  std::unordered_map<solver::OutageKey, Effect> by_key;
  for (const solver::ViolationReport* violation : findings.violations()) {
    if (violation->outage && by_key[*violation->outage].violations++ == 0) {
      by_key[*violation->outage].worst = violation;
    }
  }
  for (const solver::LossReport& loss : findings.report().losses) {
    const peer::OutageResult* outage = findings.outage(loss.outage);
    if (loss.lost_load_mw > 0 && outage != nullptr && findings.staged(*outage).no_solution() == peer::REASON_NONE) {
      by_key[loss.outage].lost_load_mw = loss.lost_load_mw;
    }
  }
  for (const auto& [key, buses] : findings.report().gave_way) {
    by_key.try_emplace(key);
  }
  std::vector<Effect> effects;
  for (auto& [key, effect] : by_key) {
    effect.outage = findings.outage(key);
    if (effect.outage != nullptr) {
      effect.margin = margin_of(findings.staged(*effect.outage));
      effect.overloads_a_tie = !findings.staged(*effect.outage).overloaded_ties().empty();
      effects.push_back(effect);
    }
  }
  std::ranges::sort(effects, {}, [](const Effect& effect) {
    return std::tuple(effect.margin.value_or(2), effect.worst != nullptr ? -severity(*effect.worst) : 0,
                      -effect.lost_load_mw, effect.outage->key());
  });
  return effects;
}

/// In the order of each one's gravest effect.
std::vector<Cause> causes_in(const Findings& findings, const std::vector<CenterId>& only) {
  std::vector<Cause> causes;
  std::map<CenterId, std::size_t> places;
  for (const Effect& effect : effects_in(findings)) {
    if (const CenterId owner{effect.outage->center()}; only.empty() || std::ranges::count(only, owner) > 0) {
      if (places.try_emplace(owner, causes.size()).second) {
        causes.push_back({owner});
      }
      Cause& cause = causes[places[owner]];
      cause.violations += effect.violations;
      cause.effects.push_back(effect);
    }
  }
  return causes;
}

/// A tie's flow is public, so its loading would give away a private limit, and so would its place among other loadings.
/// Outages that overload a tie therefore follow the collapses in the order of their keys, and get no figure.
std::vector<Effect> in_order_of_notice(std::vector<Effect> effects) {
  std::ranges::stable_sort(effects, {}, [](const Effect& effect) {
    return std::tuple(!effect.margin, !effect.overloads_a_tie, effect.overloads_a_tie ? effect.outage->key() : 0);
  });
  return effects;
}

std::string violation_text(const solver::ViolationReport& violation, const grid::Grid& model, bool with_names) {
  const bool is_flow = violation.kind == center::VIOLATION_KIND_FLOW;
  const std::string kind = is_flow ? "branch" : "bus";
  const grid::Table table = is_flow ? grid::Table::branch : grid::Table::bus;
  const std::string element =
      with_names ? kind + " " + grid::number_and_name(model, table, violation.element) : "a " + kind;
  return is_flow ? fmt::format("{} at {:.1f}% of its limit", element, 100 * violation.value / violation.limit)
                 : fmt::format("{} {:.4f} pu {} its limit", element, std::abs(violation.value - violation.limit),
                               violation.value < violation.limit ? "below" : "above");
}

std::string effect_text(const Effect& effect, const grid::Grid& model, bool with_names) {
  std::vector<std::string> parts;
  if (effect.margin) {
    parts.push_back(fmt::format("our voltages collapse at {:.0f}% of the outage", 100 * *effect.margin));
  }
  if (effect.worst != nullptr && effect.overloads_a_tie) {
    parts.push_back(fmt::format("a tie is overloaded, and we have {} violation{}", effect.violations,
                                effect.violations > 1 ? "s" : ""));
  } else if (effect.worst != nullptr) {
    parts.push_back(violation_text(*effect.worst, model, with_names) +
                    (effect.violations > 1 ? fmt::format(", the worst of {} violations", effect.violations) : ""));
  }
  if (effect.lost_load_mw > 0) {
    parts.push_back(with_names ? fmt::format("we lose {:.1f} MW of load", effect.lost_load_mw) : "we lose load");
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

std::string notice_of(const Cause& cause, const Findings& findings, const CauseChoice& choice,
                      const Membership& membership) {
  const peer::Published& record = findings.solution().record;
  const solver::AreaSolver& solver = *findings.area().solver;
  const bool is_settled = choice.stage == Stage::settled;
  std::string text =
      fmt::format("From {} to {}\nSolution {}, measured at {}\n\n{} of your outages would endanger our area{}:\n\n",
                  membership.name_of(solver.center()), membership.name_of(cause.owner), record.snapshot(),
                  format_time(std::chrono::floor<std::chrono::seconds>(node::oldest_measurement(record))),
                  cause.effects.size(), is_settled ? " once taps, shunts and schemes have acted" : "");
  const std::vector<Effect> effects = in_order_of_notice(cause.effects);
  for (const Effect& effect : std::span(effects).first(std::min(most_noticed, effects.size()))) {
    text += fmt::format("  {}  {}\n", key_name(effect.outage->key()),
                        effect_text(effect, solver.model().grid, choice.with_names));
  }
  if (cause.effects.size() > most_noticed) {
    text += fmt::format("  and {} more\n", cause.effects.size() - most_noticed);
  }
  return text + fmt::format(
                    "\nYour own results cannot show this. To see which outage a key is, enter it in your console, or "
                    "run:\n  tieline show CENTER {} --contingency {}{}\n",
                    record.snapshot(), key_name(cause.effects.front().outage->key()), is_settled ? " --settled" : "");
}

}  // namespace

CauseChoice read_cause_choice(const Query& query, const Membership& membership) {
  const OutageFilter filter = read_outage_filter(query, membership);
  return {filter.centers, filter.limit.value_or(UINT64_MAX), query.flag("names").value_or(false), filter.stage};
}

std::string render_causes(const Findings& findings, const CauseChoice& choice, const Membership& membership) {
  JsonWriter json;
  EquipmentNames names(*findings.area().solver, *findings.area().readings, json);
  const CenterId own = findings.area().solver->center();
  json.field("snapshot", findings.solution().record.snapshot())
      .field("center", membership.name_of(own))
      .field("base_violations",
             std::ranges::count_if(findings.violations(), [](const auto* violation) { return !violation->outage; }));
  write_cautions(json, findings.cautions(membership));
  json.objects("causes", causes_in(findings, choice.owners), [&](const Cause& cause) {
    const std::string owner = membership.name_of(cause.owner);
    json.field("center", owner)
        .field("outages", cause.effects.size())
        .field("violations", cause.violations)
        .field("notice",
               cause.owner == own ? std::nullopt : std::optional(notice_of(cause, findings, choice, membership)));
    const auto shown = std::span(cause.effects).first(std::min<std::uint64_t>(choice.limit, cause.effects.size()));
    json.objects("effects", shown, [&](const Effect& effect) {
      const std::string key = key_name(effect.outage->key());
      json.field("contingency", key)
          .field("violations", effect.violations)
          .field("lost_load_mw", effect.lost_load_mw)
          .field("margin", effect.margin)
          .key("worst");
      effect.worst == nullptr ? json.value(std::nullopt) : json.object([&] {
        json.field("contingency", key).field("center", owner);
        names.write_violation(*effect.worst);
      });
    });
  });
  return json.take() + '}';
}

}  // namespace tieline::api
