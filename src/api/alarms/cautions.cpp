#include "api/alarms/cautions.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "api/alarms/findings.hpp"
#include "api/names.hpp"
#include "api/stages.hpp"
#include "api/verdicts.hpp"
#include "solver/results/true_buses.hpp"

namespace tieline::api {
namespace {

using Kind = Caution::Kind;
using solver::OutageKey;
using solver::ViolationReport;

/// Among hundreds of centers, a whole list would fill the page.
std::string some(const std::vector<std::string>& texts, std::string_view separator) {
  constexpr std::size_t most = 6;
  return texts.size() <= most + 1 ? fmt::format("{}", fmt::join(texts, separator))
                                  : fmt::format("{}{}and {} more", fmt::join(std::span(texts).first(most), separator),
                                                separator, texts.size() - most);
}

bool is_solved(const peer::OutageResult& outage) {
  return outage.no_solution() == peer::REASON_NONE;
}

std::string verdict_text(const peer::OutageResult& outage) {
  const std::optional<float> margin = margin_of(outage);
  const auto last = reason_name(outage.last_verdict());
  return fmt::format("{}{}{}", reason_name(outage.no_solution()).value_or(""),
                     margin ? fmt::format(", margin {:.2f}", *margin) : "",
                     last ? fmt::format(", and a {} in the latest solution", *last) : "");
}

/// Of the outages that an estimate leaves undetermined.
std::string last_verdicts_text(const peer::Assessment& estimate) {
  std::string text;
  for (const auto& [verdict, name] :
       {std::pair(peer::REASON_COLLAPSE, "COLLAPSE"), std::pair(peer::REASON_SHORTFALL, "SHORTFALL")}) {
    if (const auto count = std::ranges::count(estimate.outages(), verdict, &peer::OutageResult::last_verdict);
        count > 0) {
      text += fmt::format(". {} of them had a {} in the latest solution", count, name);
    }
  }
  return text;
}

class Account {
 public:
  Account(const node::Solution& solution, const node::AreaRead& area, const Membership& membership)
      : solution_(solution), area_(area), membership_(membership) {}

  void add_own_area() {
    if (const double generation_mw = report_.lost_generation_mw; report_.lost_load_mw != 0 || generation_mw != 0) {
      add(Kind::dark_here, 1, "DE-ENERGISED HERE: buses with {1:.1f} MW of load{2}", report_.lost_load_mw,
          generation_mw == 0 ? "" : fmt::format(" and {:.1f} MW of generation", generation_mw));
    }
    add(Kind::unsolved_here, unsolved_buses(),
        "NOT ASSESSED: {} buses with {:.1f} MW of load here are in an island that has no solution",
        report_.unsolved_load_mw);
    add(Kind::island_here, report_.solved_islands > 1 ? report_.untied_islands : 0,
        "SPLIT HERE: {} of this center's {} islands run with no tie, on their own units and angles",
        report_.solved_islands);
  }

  void add_islands() {
    std::vector<std::string> all;
    std::vector<std::string> dark;
    std::vector<std::string> unsolved;
    for (const peer::Island& island : assessment_.islands()) {
      std::vector<std::string> names;
      for (const peer::Island::Member& member : island.members()) {
        names.push_back(membership_.name_of(CenterId{member.center()}));
      }
      const std::string centers = some(names, ", ");
      all.push_back(centers);
      if (island.de_energised()) {
        all.back() += ": DE-ENERGISED";
        dark.push_back(fmt::format("an island of {} is de-energised", centers));
      } else if (const auto reason = reason_name(island.no_solution())) {
        all.back() += fmt::format(": NO SOLUTION, {}", *reason);
        unsolved.push_back(fmt::format("an island of {} has no solution ({})", centers, *reason));
      }
    }
    add(Kind::split, all.size() > 1 ? all.size() : 0, "SPLIT into {} islands: {}", some(all, " | "));
    add(Kind::dark_island, dark.size(), "NOT ASSESSED: {1}", some(dark, "; "));
    add(Kind::unsolved_island, unsolved.size(), "NOT ASSESSED: {1}", some(unsolved, "; "));
  }

  void add_data(const Fit& fit) {
    std::vector<std::string> partial;
    for (const peer::SealedArea& area : solution_.record.areas()) {
      if (area.partial()) {
        partial.push_back(membership_.name_of(CenterId{area.center()}));
      }
    }
    add(Kind::partial, partial.size(), "PARTIAL snapshot from {1}: some values are the model's, not measured",
        some(partial, ", "));
    const bool is_unbalanced = fit.status == Fit::Status::unbalanced;
    add(Kind::unbalanced, is_unbalanced ? 1 : 0, "DATA DO NOT FIT: {1}", fit.warning.value_or(""));
    const std::size_t differing = is_unbalanced ? 0 : fit.differing;
    std::vector<std::string> misfits(differing > 0 ? 1 : 0, fit.warning.value_or(""));
    for (const auto& [center, corrected_mva, misfit_mva] : solution_.changed_while_absent) {
      misfits.push_back(fmt::format(
          "{} HAS CHANGED while absent, by {:.0f} MVA on a tie. The estimate {}, but keeps its old response to outages",
          membership_.name_of(center), std::max(corrected_mva, misfit_mva),
          misfit_mva > 0 ? fmt::format("is still {:.0f} MVA off", misfit_mva) : "follows the measurements"));
    }
    add(Kind::differs, differing + solution_.changed_while_absent.size(), "DATA DO NOT FIT: {1}", some(misfits, "; "));
  }

  void add_jumps() {
    std::vector<std::string> texts;
    texts.reserve(area_.jumps.size());
    for (const auto& [center, from_mw, to_mw] : area_.jumps) {
      texts.push_back(fmt::format("{} from {:.0f} to {:.0f} MW", membership_.name_of(center), from_mw, to_mw));
    }
    add(Kind::jump, texts.size(),
        "NET EXPORT HAS JUMPED since the solution before: {1}. Unless something has tripped, some readings are wrong, "
        "and so are the flows here",
        some(texts, ", "));
  }

  void add_unlisted() {
    add(Kind::unlisted, report_.unlisted_violations,
        "VIOLATIONS AFTER OUTAGES ARE NOT LISTED, ONLY THE BASE CASE'S: there are {}. Check the units of the ratings "
        "and voltage limits");
  }

  void add_verdicts() {
    const auto count = [this](const auto& holds) { return std::ranges::count_if(assessment_.outages(), holds); };
    add(Kind::collapse, count_with(peer::REASON_COLLAPSE, assessment_),
        "Outages: {} COLLAPSE: of the worst, the network carries a share of {:.2f}",
        smallest_margin(assessment_).value_or(1));
    add(Kind::shortfall, count_with(peer::REASON_SHORTFALL, assessment_),
        "Outages: {} SHORTFALL: the units lack the headroom");
    const auto unstudied = count([](const auto& outage) { return unstudied_name(outage).has_value(); });
    const auto undetermined =
        count_with(peer::REASON_UNDETERMINED, assessment_) + count_with(peer::REASON_DIVERGED, assessment_) - unstudied;
    if (solution_.may_fall_short) {
      add(Kind::undetermined, undetermined + 1,
          "The BASE CASE and {1} outages are UNDETERMINED: it needs headroom that an absent center may lack{2}",
          undetermined, last_verdicts_text(assessment_));
    } else if (const auto hurried = count(&peer::OutageResult::hurried); hurried > 0) {
      add(Kind::undetermined, undetermined, "Outages: {} UNDETERMINED: the deadline ended the search for {} of them{}",
          hurried, last_verdicts_text(assessment_));
    } else {
      add(Kind::undetermined, undetermined, "Outages: {} UNDETERMINED: neither a solution nor a collapse was shown{}",
          last_verdicts_text(assessment_));
    }
    add(Kind::unstudied, unstudied, "Outages: {} NOT STUDIED: they lie in a part that is dark or has no solution");
    add(Kind::unconnected, count([](const auto& each) {
          return !connected_of(each).value_or(true) || !connected_of(each.settled()).value_or(true);
        }),
        "Outages: {} solved, but NOT CONNECTED to the base case: other legal states may exist");
  }

  /// What is worse there than in the instant stage.
  void add_settled_stage() {
    std::vector<const peer::OutageResult*> unsolved;
    absl::flat_hash_map<OutageKey, OutageKey> instant_keys;
    for (const peer::OutageResult& outage : assessment_.outages()) {
      if (is_solved(outage) && !is_solved(outage.settled())) {
        unsolved.push_back(&outage.settled());
      } else if (outage.has_settled()) {
        instant_keys[OutageKey{outage.settled().key()}] = OutageKey{outage.key()};
      }
    }
    if (!unsolved.empty()) {
      add(Kind::settled_no_solution, unsolved.size(), "Outages: {} more have NO SOLUTION ONCE SETTLED, at worst: {}",
          verdict_text(*std::ranges::min(unsolved, graver)));
    }
    if (!instant_keys.empty()) {
      add_settled_losses(instant_keys);
      add_settled_violations();
    }
  }

  void add_outage(OutageKey key) {
    for (const peer::OutageResult& outage : assessment_.outages()) {
      const bool is_instant = outage.key() == raw(key);
      if (!is_instant && (!outage.has_settled() || outage.settled().key() != raw(key))) {
        continue;
      }
      add(Kind::unconnected, connected_of(is_instant ? outage : outage.settled()) == false ? 1 : 0,
          "This state is NOT CONNECTED to the base case: it is legal, but other legal states may exist");
      if (is_instant) {
        add_sequel(outage.settled());
      }
    }
  }

  std::vector<Caution> take() {
    std::ranges::sort(cautions_, {}, &Caution::kind);
    return std::move(cautions_);
  }

 private:
  /// Unless `count` is 0. That is the message's first argument.
  void add(Kind kind, auto count, std::string_view message, const auto&... more) {
    if (count > 0) {
      cautions_.push_back({kind, static_cast<std::size_t>(count), fmt::format(fmt::runtime(message), count, more...)});
    }
  }

  void add_settled_losses(const absl::flat_hash_map<OutageKey, OutageKey>& instant_keys) {
    absl::flat_hash_map<OutageKey, double> lost_mw;
    for (const solver::LossReport& loss : report_.losses) {
      lost_mw[loss.outage] = loss.lost_load_mw;
    }
    std::size_t count = 0;
    double worst_mw = 0;
    for (const solver::LossReport& loss : report_.losses) {
      if (const auto instant = instant_keys.find(loss.outage);
          instant != instant_keys.end() && loss.lost_load_mw > lost_mw[instant->second] + least_loss_mw) {
        ++count;
        worst_mw = std::max(worst_mw, loss.lost_load_mw);
      }
    }
    add(Kind::settled_loss, count, "Outages: {} LOSE MORE LOAD here ONCE SETTLED, at worst {:.1f} MW", worst_mw);
  }

  /// The solver cuts some buses into pieces, which are joined here as those that gave way are.
  [[nodiscard]] std::size_t unsolved_buses() const {
    const auto pieces = std::make_shared<solver::AreaReport>();
    for (const solver::BusReport& bus : report_.buses) {
      if (bus.unsolved) {
        pieces->gave_way[OutageKey{}].push_back({.bus = bus.bus});
      }
    }
    if (pieces->gave_way.empty()) {
      return 0;
    }
    const auto joined = solver::by_true_buses(pieces, *area_.solver, *area_.readings);
    return std::max<std::size_t>(joined->gave_way.at(OutageKey{}).size(), 1);
  }

  void add_settled_violations() {
    const auto listed_in = [this](Stage stage) {
      return solver::by_true_buses(in_stage(area_.report, stage, assessment_), *area_.solver, *area_.readings);
    };
    const auto instant = listed_in(Stage::instant);
    absl::flat_hash_map<std::pair<OutageKey, LimitName>, double> severities;
    for (const ViolationReport& violation : instant->violations) {
      if (violation.outage) {
        severities[{*violation.outage, limit_of(violation)}] = severity(violation);
      }
    }
    const auto is_worse = [&](const ViolationReport& violation) {
      if (!violation.outage) {
        return false;
      }
      const auto before = severities.find({*violation.outage, limit_of(violation)});
      return before == severities.end() || severity(violation) > before->second + 1;
    };
    add(Kind::settled_violation, std::ranges::count_if(listed_in(Stage::settled)->violations, is_worse),
        "After outages, {} VIOLATIONS here appear or grow ONCE SETTLED");
  }

  void add_sequel(const peer::OutageResult& settled) {
    if (!is_solved(settled)) {
      add(Kind::settled_no_solution, 1, "ONCE SETTLED, this outage has NO SOLUTION: {1}", verdict_text(settled));
      return;
    }
    const auto& [violations, moved, lost_mw] = report_.once_settled;
    const double at_once_mw = report_.losses.empty() ? 0 : report_.losses.front().lost_load_mw;
    add(Kind::settled_loss, lost_mw > std::max(0.0, at_once_mw) + least_loss_mw ? 1 : 0,
        "ONCE SETTLED, this outage LOSES {1:.1f} MW of load here", lost_mw);
    const auto pieces = std::make_shared<solver::AreaReport>();
    pieces->violations = violations;
    pieces->moved = moved;
    add(Kind::settled_violation, solver::by_true_buses(pieces, *area_.solver, *area_.readings)->violations.size(),
        "ONCE SETTLED, this outage causes {} VIOLATIONS here");
  }

  /// Two sums of the same loads differ by less.
  static constexpr double least_loss_mw = 1e-6;

  const node::Solution& solution_;
  const peer::Assessment& assessment_ = solution_.assessment;
  const node::AreaRead& area_;
  const solver::AreaReport& report_ = *area_.report;
  const Membership& membership_;
  std::vector<Caution> cautions_;
};

}  // namespace

std::vector<Caution> cautions_of(const node::Solution& solution, const node::AreaRead& area,
                                 std::optional<OutageKey> outage, const Fit& fit, const Membership& membership) {
  Account account(solution, area, membership);
  account.add_own_area();
  account.add_islands();
  account.add_data(fit);
  if (outage) {
    account.add_outage(*outage);
  } else {
    account.add_jumps();
    account.add_unlisted();
    account.add_verdicts();
    account.add_settled_stage();
  }
  return account.take();
}

void write_cautions(JsonWriter& json, const std::vector<Caution>& cautions) {
  json.objects("cautions", cautions, [&](const Caution& caution) {
    json.field("kind", caution.name())
        .field("level", caution.level())
        .field("count", caution.count)
        .field("message", caution.message);
  });
}

}  // namespace tieline::api
