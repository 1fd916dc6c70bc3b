#include "study/last_solution.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "base/malformed.hpp"
#include "grid/model/fields.hpp"
#include "proto/stored.pb.h"
#include "solver/results/packed_results.hpp"
#include "solver/results/results.hpp"
#include "study/inherited_outages.hpp"
#include "study/own_network.hpp"
#include "study/stand_in.hpp"

namespace tieline::study {
namespace {

bool is_solved(const peer::OutageResult& outage) {
  return outage.no_solution() == peer::REASON_NONE;
}

/// An absent center's end of a tie does not show the flow at its bus, so one end must do.
bool has_same_flows(const peer::Assessment& last, const auto& estimate) {
  constexpr double least_change_mva = 1;
  return std::ranges::equal(last.ties(), estimate.ties(), [](const peer::TieFlow& a, const peer::TieFlow& b) {
    const double from_mva = std::hypot(a.p_from_mw() - b.p_from_mw(), a.q_from_mvar() - b.q_from_mvar());
    const double to_mva = std::hypot(a.p_to_mw() - b.p_to_mw(), a.q_to_mvar() - b.q_to_mvar());
    return std::min(from_mva, to_mva) < least_change_mva;
  });
}

constexpr double least_change = 1e-3;
/// How far a margin is taken to move for a relative change of 1 in the readings.
constexpr double margin_by_change = 5;

/// Of any reading, as a share of its last value.
double largest_change(const Inputs& last, const Inputs& now) {
  const auto solved_with = [](const Inputs& inputs) {
    std::vector<grid::Reading> readings = inputs.readings.readings;
    std::erase_if(readings, [](const grid::Reading& reading) { return grid::is_measurement(reading.field); });
    return readings;
  };
  double largest = 0;
  const auto compare = [&](const grid::Reading& a, const grid::Reading& b) {
    if (a.value != b.value) {
      largest = std::max(largest, std::isnormal(a.value) ? std::fmin(std::abs(b.value / a.value - 1), 1) : 1);
    }
    return a.field == b.field && a.index == b.index;
  };
  const bool have_same_rows =
      last.names.model() == now.names.model() && std::ranges::equal(solved_with(last), solved_with(now), compare);
  return have_same_rows ? largest : 1;
}

LastSolution unpack(LastSolution last, CenterId self, const Blob& assessment, const Blob& roster, const Blob& own) {
  solver::unpack(*assessment.content, *roster.content, last.assessment);
  std::map<std::uint64_t, solver::OutageKey> by_settled_key;
  for (int place = 0; const peer::OutageResult& outage : last.assessment.outages()) {
    last.places[outage.key()] = place++;
    if (CenterId{outage.center()} != self) {
      continue;
    }
    if (outage.has_settled() && outage.settled().key() != outage.key()) {
      by_settled_key[outage.settled().key()] = solver::OutageKey{outage.key()};
    }
    if (outage.islanding()) {
      last.outages[solver::OutageKey{outage.key()}].split = solver::Recollection::Split();
    } else if (is_solved(outage)) {
      last.plainly_solved.insert(solver::OutageKey{outage.key()});
    }
    if (const auto& stage = is_solved(outage) ? outage.settled() : outage;
        stage.no_solution() == peer::REASON_COLLAPSE) {
      last.margins[solver::OutageKey{outage.key()}] = stage.margin();
    }
  }
  center::AreaResults results;
  solver::unpack(*own.content, last.assessment, results);
  for (const center::OutageFindings& findings : solver::all_findings(results)) {
    const solver::OutageKey key{findings.key()};
    if (findings.dark_buses() > 0 || !findings.moves().empty()) {
      last.plainly_solved.erase(key);
    }
    if (const auto found = last.outages.find(key); found != last.outages.end() && found->second.split) {
      solver::Recollection::Split& split = found->second.split.value();
      split.dark_buses += findings.dark_buses();
      split.most_lost_mw += findings.lost_load_mw();
    }
    for (const center::OutageFindings::LargestUnit& unit : findings.largest_units()) {
      const auto instant = by_settled_key.find(findings.key());
      auto& units = instant == by_settled_key.end() ? last.outages[key].largest_units
                                                    : last.outages[instant->second].settled_units;
      units[findings.island()].push_back(unit);
    }
  }
  require(last.base.ParseFromString(results.base_result()), "stored results have a base case");
  last.area.mutable_islands()->Swap(results.mutable_islands());
  last.area.mutable_findings()->Swap(results.mutable_findings());
  return last;
}

/// Of the energised islands, in their order.
std::vector<std::vector<std::uint32_t>> ties_in(const google::protobuf::RepeatedPtrField<peer::Island>& islands) {
  std::vector<std::vector<std::uint32_t>> all;
  for (const peer::Island& island : islands) {
    if (!island.de_energised() && !island.ties().empty()) {
      all.emplace_back(island.ties().begin(), island.ties().end());
    }
  }
  return all;
}

/// The step in which centers compare loads.
constexpr double survey_step = 1.0 / 64;

}  // namespace

const peer::OutageResult* LastSolution::result_for(const peer::OutageResult& estimated) const {
  auto found = places.find(estimated.key());
  if (found == places.end()) {
    found = places.find(inherited_key(estimated.key(), CenterId{estimated.center()}));
  }
  return found == places.end() ? nullptr : &assessment.outages(found->second);
}

// The survivor's lead over the dark buses is the whole load less twice theirs. It must not have shrunk by over a step.
std::map<solver::OutageKey, solver::Recollection::Outage> LastSolution::outages_for(const Inputs& now,
                                                                                    const peer::BaseResult& base,
                                                                                    bool others_changed) const {
  if (!inputs || (outages.empty() && margins.empty()) || ties_in(assessment.islands()) != ties_in(base.islands())) {
    return {};
  }
  const double growth_mw = OwnNetwork(now).tied_load_mw() - (1 - survey_step) * OwnNetwork(*inputs).tied_load_mw();
  const double change = largest_change(*inputs, now);
  auto allowed = outages;
  for (auto& [key, outage] : allowed) {
    if (others_changed) {
      outage.split.reset();
    } else if (outage.split) {
      outage.split->most_lost_mw += growth_mw / 2;
      outage.split->has_same_readings = change == 0;
    }
  }
  if (!others_changed || has_same_flows(assessment, base)) {
    for (const auto& [key, margin] : margins) {
      allowed[key].collapsed = change < std::max(least_change, (1 - margin) / margin_by_change);
    }
  }
  return allowed;
}

bool LastSolution::keeps_slack_unit(const Inputs& now, const peer::Island& island) const {
  const auto before =
      std::ranges::find_if(assessment.islands(), [&](const auto& each) { return overlap(each, island); });
  if (!inputs || before == assessment.islands().end()) {
    return false;
  }
  const OwnNetwork last(*inputs);
  const double last_pmax = last.surveyed_pmax_in(*before);
  const double pmax = OwnNetwork(now).surveyed_pmax_in(island);
  const auto number = static_cast<std::uint32_t>(before - assessment.islands().begin());
  const auto own = std::ranges::find(area.islands(), number, &center::IslandState::island);
  const peer::Scope& scope = own != area.islands().end() ? own->state().scope() : peer::Scope::default_instance();
  const double rival_pmax = scope.has_rival_pmax_mw() ? scope.rival_pmax_mw() : last_pmax;
  if (scope.takes_slack()) {
    const auto is_reference = [](const solver::Unit& unit) { return unit.reference_rank.has_value(); };
    return (pmax >= last_pmax || pmax > rival_pmax) && std::ranges::none_of(last.units_in(*before), is_reference);
  }
  return island.members().empty() || pmax <= last_pmax || pmax < rival_pmax;
}

bool LastSolution::have_others_changed(const Inputs& inputs_now, const peer::StudyInputs& all) const {
  const auto was_published = [&](const peer::SealedArea& each) {
    return each.submission() == inputs_now.names.submission() ||
           std::ranges::count(record.areas(), each.submission(), &peer::SealedArea::submission) > 0;
  };
  const auto is_of_another = [&](const peer::StudyLayer& layer) {
    return CenterId{layer.center()} != inputs_now.solver->center();
  };
  return std::ranges::any_of(all.layers(), is_of_another) || !all.forecasts_given_at_us().empty() ||
         std::ranges::any_of(all.stand_ins(), has_changed) || !std::ranges::all_of(all.areas(), was_published);
}

Likeness LastSolution::likeness_to(const Inputs& own, const peer::StudyInputs& all,
                                   const peer::Assessment& estimate) const {
  if (!inputs || largest_change(*inputs, own) >= least_change) {
    return Likeness::none;
  }
  if (!have_others_changed(own, all)) {
    return Likeness::same_inputs;
  }
  return has_same_flows(assessment, estimate) ? Likeness::same_flows : Likeness::none;
}

void load_solution(const Context& context, const Scope& scope, const peer::Published& record,
                   const std::function<void(std::shared_ptr<const LastSolution>)>& done, const Task& lost) {
  const auto fetch = [&context, &scope, done, lost](const std::string& name, const std::function<void(Blob)>& next) {
    const auto take = [done, lost, next](const store::ReplicatedStore::Fetched& got) {
      if (got.blob) {
        next(*got.blob);
      } else {
        got.expired || got.lost ? done(share(LastSolution())) : lost();
      }
    };
    const std::optional<Digest> digest = Digest::from_bytes(name);
    digest ? context.store.fetch(*digest, scope.guard(take)) : next(Blob::of(""));
  };
  const CenterId self = context.host.self.center;
  const auto own = std::ranges::find(record.areas(), raw(self), &peer::SealedArea::center);
  if (own == record.areas().end()) {
    done(share(LastSolution()));
    return;
  }
  const auto with_results = [=, &context, &scope, name = record.assessment()](bool shares_slack, const Blob& states,
                                                                              const Blob& results) {
    fetch(name, [=, &context, &scope](const Blob& assessment) {
      fetch(solver::roster_of(*assessment.content).value_or(""), [=, &context, &scope](const Blob& roster) {
        load_inputs(context, scope, SnapshotId{record.snapshot()}, [=, &context, &scope](const auto& inputs) {
          const auto work = [=] {
            return share(
                unpack({.record = record, .shares_slack = shares_slack, .states = states.content, .inputs = inputs},
                       self, assessment, roster, results));
          };
          scope.compute(Urgency::long_chain, work, done, context.host.refusing("a stored solution", lost));
        });
      });
    });
  };
  fetch(own->seal(), [=, &context, &scope](const Blob& stored) {
    center::Seal seal;
    const bool is_whole = seal.ParseFromString(*stored.content);
    // Without the states, less is proved.
    const auto go_on = [=](const store::ReplicatedStore::Fetched& states) {
      fetch(seal.results(),
            std::bind_front(with_results, !seal.slack_at_reference(), states.blob.value_or(Blob::of(""))));
    };
    const std::optional<Digest> states = Digest::from_bytes(seal.outage_states());
    is_whole&& states ? context.store.fetch(*states, scope.guard(go_on)) : lost();
  });
}

}  // namespace tieline::study
