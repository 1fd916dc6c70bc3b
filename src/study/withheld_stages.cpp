#include "study/withheld_stages.hpp"

#include <algorithm>

#include "solver/results/results.hpp"

namespace tieline::study {
namespace {

using Keys = std::set<std::uint64_t>;

bool is_solved(const peer::OutageResult& stage) {
  return stage.no_solution() == peer::REASON_NONE;
}

bool is_undetermined(const peer::OutageResult& stage) {
  return stage.no_solution() == peer::REASON_UNDETERMINED;
}

/// It keeps its keys, by which the states are stored.
void leave_undetermined(peer::OutageResult& stage, Keys& keys) {
  keys.insert(stage.key());
  stage.set_no_solution(peer::REASON_UNDETERMINED);
  stage.clear_margin();
  stage.clear_max_tie_mismatch_pu();
  stage.clear_connected();
  if (stage.has_settled()) {
    leave_undetermined(*stage.mutable_settled(), keys);
  }
}

void forget_effects(peer::OutageResult& stage) {
  stage.clear_islanding();
  stage.clear_overloaded_ties();
  if (stage.has_settled()) {
    forget_effects(*stage.mutable_settled());
  }
}

bool is_unproved(const peer::OutageResult& now, const peer::OutageResult* before, Likeness likeness,
                 const StageDoubts& doubts) {
  const bool is_doubtful = is_solved(now) && doubts.doubtful.contains(now.key());
  if (before == nullptr || (is_doubtful && likeness != Likeness::same_inputs)) {
    return is_doubtful;
  }
  return likeness == Likeness::none ? is_solved(now) && !is_solved(*before)
                                    : now.no_solution() != before->no_solution();
}

void withhold(peer::OutageResult& outage, const peer::OutageResult* before, Likeness likeness,
              const StageDoubts& doubts, Keys& withheld) {
  if (doubts.astray.contains(outage.key()) || is_unproved(outage, before, likeness, doubts)) {
    leave_undetermined(outage, withheld);
  } else if (is_solved(outage) &&
             (doubts.astray_once_settled.contains(outage.key()) ||
              is_unproved(last_stage(outage), before != nullptr ? &last_stage(*before) : nullptr, likeness, doubts))) {
    leave_undetermined(outage.has_settled() ? *outage.mutable_settled() : outage, withheld);
  }
}

void note_last_verdict(const peer::OutageResult& before, peer::OutageResult& outage) {
  peer::OutageResult& stage = is_solved(outage) && outage.has_settled() ? *outage.mutable_settled() : outage;
  if (is_undetermined(stage) && !is_undetermined(last_stage(before))) {
    stage.set_last_verdict(last_stage(before).no_solution());
  }
}

}  // namespace

std::uint32_t erase_stages(const Keys& stages, peer::Assessment& assessment, center::AreaResults& results) {
  std::uint32_t count = 0;
  Keys erased;
  for (peer::OutageResult& outage : *assessment.mutable_outages()) {
    const bool is_whole = stages.contains(outage.key());
    if (is_whole || (outage.has_settled() && stages.contains(outage.settled().key()))) {
      peer::OutageResult& stage = is_whole ? outage : *outage.mutable_settled();
      leave_undetermined(stage, erased);
      forget_effects(stage);
      ++count;
    }
  }
  for (std::string& each : std::exchange(*results.mutable_findings(), {})) {
    if (!erased.contains(solver::parse_findings(each).key())) {
      results.add_findings(std::move(each));
    }
  }
  return count;
}

peer::Manifest missing_settled_stages(const Keys& outages, std::span<const peer::Manifest* const> manifests) {
  std::map<std::uint64_t, const peer::OutageResult*> lacking;
  Keys settled;
  for (const peer::Manifest* manifest : manifests) {
    for (const peer::OutageResult& stage : manifest->outages()) {
      if (stage.has_settles()) {
        settled.insert(stage.settles());
      } else if (is_solved(stage) && outages.contains(stage.key())) {
        lacking[stage.key()] = &stage;
      }
    }
  }
  peer::Manifest missing;
  for (const auto& [key, instant] : lacking) {
    if (!settled.contains(key)) {
      peer::OutageResult& stage = *missing.add_outages();
      stage.set_key(~key);
      stage.set_center(instant->center());
      stage.set_settles(key);
      stage.set_no_solution(peer::REASON_UNDETERMINED);
      stage.set_islanding(instant->islanding());
      *stage.mutable_overloaded_ties() = instant->overloaded_ties();
    }
  }
  return missing;
}

std::vector<Recall> withhold_estimates(const LastSolution& last, Likeness likeness, const StageDoubts& doubts,
                                       peer::Assessment& estimate, center::AreaResults& results) {
  std::vector<Recall> recalls;
  Keys withheld;
  std::vector<center::OutageFindings> more;
  for (peer::OutageResult& outage : *estimate.mutable_outages()) {
    const peer::OutageResult* before = last.result_for(outage);
    const bool has_state = is_solved(outage);
    const bool has_last_state = is_solved(last_stage(outage));
    withhold(outage, before, likeness, doubts, withheld);
    if (outage.has_settled() && outage.settled().key() == ~outage.key()) {
      for (center::OutageFindings& findings : solver::findings_of(results, outage.key())) {
        findings.set_key(outage.settled().key());
        findings.clear_warnings();
        more.push_back(std::move(findings));
      }
    }
    if (before == nullptr) {
      continue;
    }
    note_last_verdict(*before, outage);
    const bool is_astray = doubts.astray.contains(outage.key());
    if (is_undetermined(outage) && is_solved(*before) && (is_astray || !has_state)) {
      // What an outage cuts off at once follows from the switching, which the estimate knows better.
      recalls.push_back({.now = outage.key(), .before = before->key(), .takes_losses = !has_state});
    }
    // Without a settled stage of its own, the outage's one verdict stands for both.
    if (is_undetermined(last_stage(outage)) && is_solved(last_stage(*before)) &&
        (outage.has_settled() || before->has_settled()) &&
        (is_astray || !has_last_state || doubts.astray_once_settled.contains(outage.key()))) {
      recalls.push_back({.now = last_stage(outage).key(), .before = last_stage(*before).key(), .takes_losses = true});
    }
  }
  for (std::string& each : std::exchange(*results.mutable_findings(), {})) {
    if (center::OutageFindings findings = solver::parse_findings(each);
        withheld.contains(findings.key()) && !findings.gave_way().empty()) {
      findings.clear_gave_way();  // They explain a collapse, which is no longer claimed.
      each = findings.SerializeAsString();
    }
    results.add_findings(std::move(each));
  }
  add_findings(more, results);
  return recalls;
}

}  // namespace tieline::study
