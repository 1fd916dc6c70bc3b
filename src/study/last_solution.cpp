#include "study/last_solution.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "grid/model/fields.hpp"
#include "proto/stored.pb.h"
#include "solver/area/pieces.hpp"
#include "solver/area/violations.hpp"
#include "solver/results/packed_results.hpp"
#include "solver/results/results.hpp"

namespace tieline::study {
namespace {

bool is_solved(const peer::OutageResult& outage) {
  return outage.no_solution() == peer::REASON_NONE;
}

/// It keeps its keys, by which the states are stored.
void leave_undetermined(peer::OutageResult& outage, std::set<std::uint64_t>& keys) {
  keys.insert(outage.key());
  outage.set_no_solution(peer::REASON_UNDETERMINED);
  outage.clear_islanding();
  outage.clear_margin();
  outage.clear_overloaded_ties();
  outage.clear_max_tie_mismatch_pu();
  outage.clear_connected();
  if (outage.has_settled()) {
    leave_undetermined(*outage.mutable_settled(), keys);
  }
}

/// An absent center's end of a tie does not show the flow at its bus, so one end must do.
bool has_same_flows(const peer::Assessment& last, const peer::Assessment& estimate) {
  constexpr double least_change_mva = 1;
  return std::ranges::equal(last.ties(), estimate.ties(), [](const peer::TieFlow& a, const peer::TieFlow& b) {
    const double from_mva = std::hypot(a.p_from_mw() - b.p_from_mw(), a.q_from_mvar() - b.q_from_mvar());
    const double to_mva = std::hypot(a.p_to_mw() - b.p_to_mw(), a.q_to_mvar() - b.q_to_mvar());
    return std::min(from_mva, to_mva) < least_change_mva;
  });
}

bool are_alike(const Inputs& last, const Inputs& now) {
  constexpr double least_change = 1e-3;
  const auto solved_with = [](const Inputs& inputs) {
    std::vector<grid::Reading> readings = inputs.readings.readings;
    std::erase_if(readings, [](const grid::Reading& reading) { return grid::is_measurement(reading.field); });
    return readings;
  };
  const auto agree = [](const grid::Reading& a, const grid::Reading& b) {
    return a.field == b.field && a.index == b.index &&
           (a.value == b.value || std::abs(a.value - b.value) < least_change * std::abs(a.value));
  };
  return last.names.model() == now.names.model() && std::ranges::equal(solved_with(last), solved_with(now), agree);
}

/// Of the buses that reach a tie.
double tied_load_mw(const Inputs& inputs) {
  const solver::Network network = solver::build_network(
      grid::with_snapshot(inputs.solver->model().grid, inputs.readings), inputs.solver->physics());
  const solver::Pieces pieces(network);
  std::vector<solver::Node> tied;
  for (solver::Node bus = 0; bus < network.bus_count(); ++bus) {
    if (const int piece = pieces.piece_of(bus); piece >= 0 && piece < network.tie_count()) {
      tied.push_back(bus);
    }
  }
  return solver::stake_at(network, tied).load_mw;
}

LastSolution unpack(LastSolution last, CenterId self, const Blob& assessment, const Blob& roster, const Blob& own) {
  solver::unpack(*assessment.content, *roster.content, last.assessment);
  for (const peer::OutageResult& outage : last.assessment.outages()) {
    if (outage.islanding() && CenterId{outage.center()} == self) {
      last.splits[solver::OutageKey{outage.key()}] = {};
    }
  }
  center::AreaResults results;
  solver::unpack(*own.content, last.assessment, results);
  for (const center::OutageFindings& findings : solver::all_findings(results)) {
    if (const auto found = last.splits.find(solver::OutageKey{findings.key()}); found != last.splits.end()) {
      found->second.dark_buses += findings.dark_buses();
      found->second.most_lost_mw += findings.lost_load_mw();
    }
  }
  return last;
}

}  // namespace

bool LastSolution::has_same_ties_as(const peer::BaseResult& base) const {
  const auto ties_in = [](const auto& islands) {
    std::set<std::vector<std::uint32_t>> all;
    for (const peer::Island& island : islands) {
      if (!island.de_energised() && !island.ties().empty()) {
        all.emplace(island.ties().begin(), island.ties().end());
      }
    }
    return all;
  };
  return ties_in(assessment.islands()) == ties_in(base.islands());
}

// The survivor's lead over the dark buses is the whole load less twice theirs. It must not have shrunk by more than the
// step in which centers compare loads.
std::map<solver::OutageKey, solver::IslandMap::LastSplit> LastSolution::splits_for(const Inputs& now) const {
  constexpr double load_step = 1.0 / 64;
  if (!inputs || splits.empty()) {
    return {};
  }
  const double growth_mw = tied_load_mw(now) - (1 - load_step) * tied_load_mw(*inputs);
  auto allowed = splits;
  for (auto& [key, split] : allowed) {
    split.most_lost_mw += growth_mw / 2;
  }
  return allowed;
}

bool LastSolution::is_unchanged_in(const Inputs& own, const peer::StudyInputs& all,
                                   const peer::Assessment& estimate) const {
  const auto was_published = [&](const peer::SealedArea& area) {
    return area.submission() == own.names.submission() ||
           std::ranges::count(record.areas(), area.submission(), &peer::SealedArea::submission) > 0;
  };
  return inputs && are_alike(*inputs, own) &&
         ((all.forecasts_given_at_us().empty() && std::ranges::all_of(all.areas(), was_published)) ||
          has_same_flows(assessment, estimate));
}

void load_last_solution(const Context& context, const Scope& scope,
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
  const peer::Published record = context.last_published();
  const CenterId self = context.host.self.center;
  const auto own = std::ranges::find(record.areas(), raw(self), &peer::SealedArea::center);
  if (own == record.areas().end()) {
    done(share(LastSolution()));
    return;
  }
  const auto with_results = [=, &context, &scope, name = record.assessment()](const Blob& results) {
    fetch(name, [=, &context, &scope](const Blob& assessment) {
      fetch(solver::roster_of(*assessment.content).value_or(""), [=, &context, &scope](const Blob& roster) {
        load_inputs(context, scope, SnapshotId{record.snapshot()}, [=, &context, &scope](const auto& inputs) {
          const auto work = [=] {
            return share(unpack({.record = record, .inputs = inputs}, self, assessment, roster, results));
          };
          scope.compute(Urgency::long_chain, work, done, context.host.refusing("a stored solution", lost));
        });
      });
    });
  };
  fetch(own->seal(), [=](const Blob& stored) {
    center::Seal seal;
    seal.ParseFromString(*stored.content) ? fetch(seal.results(), with_results) : lost();
  });
}

void withhold_estimates(const peer::Assessment& last, bool is_unchanged, peer::Assessment& estimate,
                        center::AreaResults& results) {
  std::map<std::uint64_t, const peer::OutageResult*> by_key;
  for (const peer::OutageResult& outage : last.outages()) {
    by_key[outage.key()] = &outage;
  }
  const auto contradicts = [is_unchanged](const auto& now, const auto& before) {
    return now.no_solution() != before.no_solution() && (is_solved(now) || is_unchanged);
  };
  std::set<std::uint64_t> withheld;
  for (peer::OutageResult& outage : *estimate.mutable_outages()) {
    const auto found = by_key.find(outage.key());
    if (found == by_key.end()) {
      continue;
    }
    const peer::OutageResult& before = *found->second;
    peer::OutageResult& settled = outage.has_settled() ? *outage.mutable_settled() : outage;
    if (contradicts(outage, before)) {
      leave_undetermined(outage, withheld);
    } else if (is_solved(outage) && contradicts(settled, before.has_settled() ? before.settled() : before)) {
      leave_undetermined(settled, withheld);
    }
  }
  auto& findings = *results.mutable_findings();
  findings.erase(
      std::remove_if(findings.begin(), findings.end(),
                     [&](const std::string& each) { return withheld.contains(solver::parse_findings(each).key()); }),
      findings.end());
}

}  // namespace tieline::study
