#include "api/studies/differences.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>

#include "api/alarms/render_alarms.hpp"
#include "api/equipment_names.hpp"
#include "api/names.hpp"

namespace tieline::api {
namespace {

/// Two solves of the same inputs differ by less.
constexpr double least_change_mva = 0.01;
constexpr double least_change_pu = 1e-5;

struct Flow {
  std::int32_t position = 0;  ///< In Table::branch.
  std::complex<double> power_mva;
  solver::Loading loading;
  bool unsolved = false;

  [[nodiscard]] double p_mw() const { return unsolved ? NAN : power_mva.real(); }
  [[nodiscard]] double loading_percent() const { return unsolved || loading.limit <= 0 ? NAN : 100 * loading.share; }
};

/// By outage.
std::map<std::uint64_t, double> lost_loads_mw(const Findings& findings) {
  std::map<std::uint64_t, double> lost_mw;
  for (const solver::LossReport& loss : findings.report().losses) {
    lost_mw[raw(loss.outage)] = loss.lost_load_mw;
  }
  return lost_mw;
}

/// A study is solved by today's, and an amendment may have changed them.
bool has_same_settings(const Comparison& comparison) {
  const Physics now = comparison.now->area().solver->physics();
  const Physics before = comparison.before->area().solver->physics();
  return now.slack == before.slack && now.q_limits == before.q_limits;
}

auto subject_of(const solver::ViolationReport& violation) {
  const solver::PassedLimit limit = violation.passed.value_or(solver::PassedLimit());
  return std::tuple(violation.outage, violation.kind, violation.element, limit.unit, limit.at_to_end);
}

class DifferenceWriter {
 public:
  DifferenceWriter(const Comparison& comparison, std::uint64_t limit, const Membership& membership)
      : comparison_(comparison), limit_(limit), membership_(membership) {}

  std::string write(Provenance provenance) {
    json_.field("snapshot", study_.solution().record.snapshot())
        .field("center", membership_.name_of(study_.area().solver->center()))
        .field("compared_with", published_.solution().record.snapshot())
        .field("same_model", has_same_model_)
        .field("same_settings", has_same_settings(comparison_))
        .field("unlisted", study_.report().unlisted_violations);
    write_violations();
    write_outages(provenance);
    write_losses();
    if (has_same_model_) {
      write_branches();
      write_buses();
    }
    return json_.take() + '}';
  }

 private:
  /// The positions of the greatest `changes` that are over `least`.
  [[nodiscard]] std::vector<std::size_t> greatest(const std::vector<double>& changes, double least) const {
    std::vector<std::size_t> positions;
    for (std::size_t at = 0; at < changes.size(); ++at) {
      if (changes[at] > least) {
        positions.push_back(at);
      }
    }
    std::ranges::stable_sort(positions, std::greater{}, [&](std::size_t at) { return changes[at]; });
    positions.resize(std::min<std::uint64_t>(positions.size(), limit_));
    return positions;
  }

  void write_violations() {
    std::map<decltype(subject_of({})), double> published_values;
    for (const solver::ViolationReport* violation : published_.violations()) {
      published_values[subject_of(*violation)] = has_same_model_ ? violation->value : NAN;
    }
    std::array<std::uint64_t, alarm_state_names.size()> counts{};
    std::uint64_t not_studied = 0;
    json_.key("violations").array(comparison_.alarms, [&](const Alarm& alarm) {
      const std::optional<solver::OutageKey> outage = alarm.violation->outage;
      if (outage && study_.outage(*outage) == nullptr) {
        ++not_studied;
      } else if (counts.at(raw(alarm.state))++ < limit_) {
        const auto published = published_values.find(subject_of(*alarm.violation));
        json_.object([&] { write_violation(alarm, published == published_values.end() ? NAN : published->second); });
      }
    });
    json_.key("violation_counts").object([&] {
      for (std::size_t state = 0; state < counts.size(); ++state) {
        json_.field(alarm_state_names.at(state), counts.at(state));
      }
      json_.field("not_studied", not_studied);
    });
  }

  void write_violation(const Alarm& alarm, double published_value) {
    const std::optional<solver::OutageKey> key = alarm.violation->outage;
    const peer::OutageResult* outage = key ? study_.outage(*key) : nullptr;
    write_alarm(json_, "change", alarm, outage, alarm.is_present() ? names_ : published_names_, membership_);
    json_.field("published_value", published_value);
  }

  void write_outages(Provenance provenance) {
    json_.key("outages").array(study_.solution().assessment.outages(), [&](const peer::OutageResult& outage) {
      const peer::OutageResult* published = published_.outage(solver::OutageKey{outage.key()});
      const peer::Reason now = study_.staged(outage).no_solution();
      const peer::Reason before =
          published == nullptr ? peer::REASON_NONE : published_.staged(*published).no_solution();
      if (now != before) {
        json_.object([&] {
          json_.field("key", key_name(outage.key()))
              .field("center", membership_.name_of(CenterId{outage.center()}))
              .field("status", status_name(now == peer::REASON_NONE, provenance))
              .field("reason", reason_name(now))
              .field("published_reason", reason_name(before))
              .field("was_assessed", published != nullptr);
        });
      }
    });
  }

  /// Of the outages that have a solution in both.
  void write_losses() {
    std::map<std::uint64_t, double> now_mw = lost_loads_mw(study_);
    std::map<std::uint64_t, double> before_mw = lost_loads_mw(published_);
    std::map<std::uint64_t, double> either = now_mw;
    either.insert(before_mw.begin(), before_mw.end());
    std::vector<const peer::OutageResult*> outages;
    std::vector<double> changes;
    for (const auto& [key, lost_mw] : either) {
      const auto solved = [key = solver::OutageKey{key}](const Findings& findings) {
        const peer::OutageResult* outage = findings.outage(key);
        return outage != nullptr && findings.staged(*outage).no_solution() == peer::REASON_NONE ? outage : nullptr;
      };
      if (solved(study_) != nullptr && solved(published_) != nullptr) {
        outages.push_back(solved(study_));
        changes.push_back(std::abs(now_mw[key] - before_mw[key]));
      }
    }
    json_.objects("losses", greatest(changes, least_change_mva), [&](std::size_t at) {
      const std::uint64_t key = outages[at]->key();
      json_.field("key", key_name(key))
          .field("center", membership_.name_of(CenterId{outages[at]->center()}))
          .field("lost_load_mw", now_mw[key])
          .field("published_lost_load_mw", before_mw[key]);
    });
  }

  std::vector<Flow> flows_of(const solver::AreaReport& report) {
    std::vector<Flow> flows;
    for (const solver::BranchReport& branch : report.branches) {
      if (const auto position = names_.position_of(grid::Table::branch, branch.element)) {
        flows.push_back({*position, branch.from_mva, branch.loading, branch.unsolved});
      }
    }
    for (const solver::TieReport& tie : report.ties) {
      flows.push_back({names_.position_of(tie.id), tie.power_mva, tie.loading, tie.unsolved});
    }
    return flows;
  }

  void write_branches() {
    const std::vector<Flow> now = flows_of(study_.report());
    const std::vector<Flow> before = flows_of(published_.report());
    std::vector<double> changes(now.size());
    std::ranges::transform(now, before, changes.begin(),
                           [](const Flow& a, const Flow& b) { return std::abs(a.power_mva - b.power_mva); });
    json_.objects("branches", greatest(changes, least_change_mva), [&](std::size_t at) {
      json_.field("element", grid::number_at(model_, grid::Table::branch, now[at].position));
      names_.write_branch(now[at].position);
      json_.field("p_mw", now[at].p_mw())
          .field("published_p_mw", before[at].p_mw())
          .field("loading_percent", now[at].loading_percent())
          .field("published_loading_percent", before[at].loading_percent());
    });
  }

  void write_buses() {
    const std::vector<grid::BusIndex> nodes = names_.shown_nodes();
    const auto vm_pu = [&](const Findings& findings, const EquipmentNames& names, std::size_t at) {
      const solver::BusReport& bus = findings.report().buses[names.bus_of(nodes[at])];
      return bus.energised ? std::optional(bus.vm_pu) : std::nullopt;
    };
    std::vector<double> changes(nodes.size());
    for (std::size_t at = 0; at < nodes.size(); ++at) {
      changes[at] =
          std::abs(vm_pu(study_, names_, at).value_or(0) - vm_pu(published_, published_names_, at).value_or(0));
    }
    json_.objects("buses", greatest(changes, least_change_pu), [&](std::size_t at) {
      json_.field("bus", model_.buses[nodes[at]].number);
      names_.write_node(nodes[at]);
      json_.field("vm_pu", vm_pu(study_, names_, at)).field("published_vm_pu", vm_pu(published_, published_names_, at));
    });
  }

  const Comparison& comparison_;
  std::uint64_t limit_;
  const Membership& membership_;
  const Findings& study_ = *comparison_.now;
  const Findings& published_ = *comparison_.before;
  const grid::Grid& model_ = study_.area().solver->model().grid;
  bool has_same_model_ = study_.model_digest() == published_.model_digest();
  JsonWriter json_;
  EquipmentNames names_{*study_.area().solver, *study_.area().readings, json_};
  EquipmentNames published_names_{*published_.area().solver, *published_.area().readings, json_};
};

}  // namespace

std::string render_differences(std::shared_ptr<const Findings> study, std::shared_ptr<const Findings> published,
                               Provenance provenance, std::uint64_t limit, const Membership& membership) {
  Comparison comparison = compare(std::move(study), std::move(published), membership);
  for (Alarm& alarm : comparison.alarms) {
    if (alarm.state == AlarmState::cleared && !has_same_settings(comparison)) {
      alarm = {alarm.violation, AlarmState::unknown, Doubt::other_settings};
    } else if (alarm.state == AlarmState::cleared && provenance == Provenance::advisory) {
      alarm = {alarm.violation, AlarmState::unknown, Doubt::estimated};
    }
  }
  return DifferenceWriter(comparison, limit, membership).write(provenance);
}

}  // namespace tieline::api
