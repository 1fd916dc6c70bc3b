#include "solver_support/federation.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <ctime>
#include <deque>

#include "base/check.hpp"
#include "base/malformed.hpp"
#include "grid/split/split.hpp"
#include "solver/controls/outer_loops.hpp"
#include "solver/islands/area_owner.hpp"
#include "solver/islands/outage_driver.hpp"
#include "solver/round_keys.hpp"
#include "solver/side_by_side.hpp"
#include "solver_support/parallel.hpp"

namespace tieline::solver::testing {
namespace {

/// The thread's own time, which a busy machine disturbs less than the clock's.
double cpu_ms_of(const std::function<void()>& work) {
  const auto now_ms = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return 1e3 * static_cast<double>(time.tv_sec) + 1e-6 * static_cast<double>(time.tv_nsec);
  };
  const double start_ms = now_ms();
  work();
  return now_ms() - start_ms;
}

/// For work that all centers do side by side.
double add_beside(Cost& cost, const std::function<void()>& work) {
  const double ms = cpu_ms_of(work);
  cost.cpu_ms += ms;
  cost.critical_ms = std::max(cost.critical_ms, ms);
  return ms;
}

void append(AreaReport& whole, const AreaReport& part) {
  const auto add = [](auto& to, const auto& from) { to.insert(to.end(), from.begin(), from.end()); };
  add(whole.buses, part.buses);
  add(whole.generators, part.generators);
  add(whole.branches, part.branches);
  add(whole.ties, part.ties);
  add(whole.dc_terminals, part.dc_terminals);
  add(whole.violations, part.violations);
  add(whole.losses, part.losses);
  whole.lost_load_mw += part.lost_load_mw;
  whole.lost_generation_mw += part.lost_generation_mw;
  whole.unsolved_load_mw += part.unsolved_load_mw;
  whole.slack_mw += part.slack_mw;
  whole.unrated_branches += part.unrated_branches;
  whole.least_impedance_pu = std::max(whole.least_impedance_pu, part.least_impedance_pu);
}

FindDetail finder(const std::map<AnswerId, center::Detail>& details, std::deque<std::string>& serialised) {
  return [&](AnswerId answer) -> std::string_view {
    return serialised.emplace_back(details.at(answer).SerializeAsString());
  };
}

/// How an owner names the round that it starts in the step with that ID.
OutageKey key_of_next_round(OutageKey earlier, std::uint64_t id) {
  std::uint64_t key = 0;
  std::memcpy(&key, Digest::of(fmt::format("{} {}", raw(earlier), id)).bytes().data(), sizeof key);
  return OutageKey{(key & ~inherited_key_bits) | (raw(earlier) & inherited_key_bits)};
}

PerCenter<grid::Model> models_of(const grid::Grid& whole, std::span<const grid::Outage> outages,
                                 const Conditions& conditions) {
  PerCenter<grid::Model> models = grid::split(whole, outages);
  if (conditions.change_models) {
    conditions.change_models(models);
  }
  return models;
}

}  // namespace

Cost& Cost::operator+=(const Cost& more) {
  exchanges += more.exchanges;
  bytes += more.bytes;
  cpu_ms += more.cpu_ms;
  critical_ms += more.critical_ms;
  return *this;
}

template <typename Message>
Message Solve::carried(Message message) const {
  if (conditions_.tamper != nullptr) {
    (*conditions_.tamper)(message);
  }
  return message;
}

Solve::Solve(const PerCenter<std::vector<std::shared_ptr<const AreaSolver>>>& solvers,
             PerCenter<grid::Snapshot> snapshots, const Conditions& conditions)
    : conditions_(conditions) {
  PerCenter<peer::Outline> outlines;
  for (const auto& [id, replicas] : solvers) {
    Center& center = centers_[id] = {replicas.front(), std::move(snapshots[id])};
    for (const auto& solver : replicas) {
      add_beside(opening, [&] { center.cases.push_back(solver->open(center.snapshot)); });
    }
    outlines[id] = carried(center.cases.front()->outline());
    for (std::size_t outage = 0; outage < center.solver->keys().size(); ++outage) {
      const std::string& name = center.solver->model().outages[outage].id;
      ids_[keys_[name] = center.solver->keys()[outage]] = name;
    }
  }
  std::vector<Task> none;
  const Task task{.driver = conduct_base(std::move(outlines), conditions.physics, conditions.cancellation,
                                         conditions.precedence, conditions.occasion)};
  base_ = drive(task, base_case, none).base.value();
  if (base_.refusal() == peer::REASON_NONE) {
    settle();
    seal();
  }
}

void Solve::keep(AnswerId id, std::optional<center::Detail> detail) {
  if (detail) {
    const std::scoped_lock lock(mutex_);
    details_[id] = carried(std::move(*detail));
  }
}

PerCenter<peer::Answer> Solve::ask(std::optional<CenterId> asker, const PerCenter<peer::Question>& questions,
                                   Cost& cost) {
  PerCenter<peer::Answer> answers;
  Cost exchange{.exchanges = 1};
  for (const auto& each : questions) {
    const Center& center = centers_.at(each.first);
    // A history is for the replica that has just asked for it.
    const int replica = (cost.exchanges - (each.second.settling().history().empty() ? 0 : 1)) % conditions_.replicas;
    const AnswerId id{++last_id_};
    const peer::Question question = carried(each.second);
    if (!conditions_.owners.empty() && !question.batch().assumed().empty()) {
      owner_at(each.first);
    }
    Reply reply;
    const double ms = add_beside(exchange, [&] {
      reply = center.bases.empty() ? center.cases[replica]->answer(question, id)
                                   : center.bases[replica]->answer(question, id);
    });
    bill.add_answer(asker, each.first, each.second, reply.answer, ms);
    exchange.bytes += each.second.ByteSizeLong() + reply.answer.ByteSizeLong();
    if (conditions_.tap != nullptr) {
      (*conditions_.tap)(each.first, each.second, reply.answer);
    }
    keep(id, std::move(reply.detail));
    answers[each.first] = carried(std::move(reply.answer));
    const std::scoped_lock lock(mutex_);
    answerers_[id] = each.first;
  }
  cost += exchange;
  return answers;
}

Step Solve::drive(const Task& task, Cost& cost, std::vector<Task>& hard_tasks) {
  // One conductor takes all of an outage's rounds.
  const int most_exchanges = 2500 * (conditions_.physics.settles ? most_rounds : 1);
  PerCenter<peer::Answer> answers;
  for (;;) {
    const AnswerId own_id{++last_id_};
    Step step;
    const double ms = cpu_ms_of([&] { step = task.driver->advance(answers, own_id); });
    bill.add_step(task.owner, ms);
    cost += {.cpu_ms = ms, .critical_ms = ms};
    keep(own_id, std::move(step.detail));
    {
      const std::scoped_lock lock(mutex_);
      merge(manifest_, carried(step.finished));
      for (const std::shared_ptr<SolveDriver>& driver : step.hard_tasks) {
        hard_tasks.push_back({task.owner, driver});
      }
    }
    if (step.questions.empty()) {
      return step;
    }
    check(cost.exchanges < most_exchanges, "a conductor ends");
    answers = ask(task.owner, step.questions, cost);
  }
}

void Solve::settle() {
  for (auto& [id, each] : centers_) {
    Center& center = each;
    std::deque<std::string> serialised;
    const center::Detail detail = base_detail(id, base_, finder(details_, serialised));
    for (const auto& open : center.cases) {
      add_beside(settling, [&] { center.bases.push_back(open->settle(carried(base_), detail)); });
    }
    settling.bytes += center.bases.front()->equivalent().ByteSizeLong() * (centers_.size() - 1);
  }
}

std::shared_ptr<const OutageOwner> Solve::owner_at(CenterId id) {
  const std::scoped_lock lock(owners_mutex_);
  auto& owners = owners_[id];
  if (owners.empty()) {
    PerCenter<peer::Equivalent> others;
    for (const auto& [other_id, other] : centers_) {
      if (other_id != id) {
        others[other_id] = carried(other.bases.front()->equivalent());
      }
    }
    const auto& bases = centers_.at(id).bases;
    for (const auto& base : std::span(bases).last(conditions_.siblings_reduce ? bases.size() : 1)) {
      bill.add_reduction(id,
                         add_beside(owning, [&] { owners.push_back(base->own(others, conditions_.cancellation)); }));
    }
  }
  return owners.back();
}

std::vector<Solve::Task> Solve::first_tasks() {
  std::vector<Task> tasks;
  for (const auto& [id, center] : centers_) {
    if (!conditions_.owners.empty() && !conditions_.owners.contains(id)) {
      continue;
    }
    const std::shared_ptr<const OutageOwner> owner = owner_at(id);
    // An outage that is conducted alone has no settled stage. A batch that is resumed has, and skips the lanes too.
    const bool in_batches = conditions_.lanes || conditions_.physics.settles;
    for (std::size_t batch = 0; in_batches && batch < center.solver->batch_count(); ++batch) {
      tasks.push_back({id, conditions_.lanes ? owner->conduct(batch) : resume_batch(*owner, batch, {})});
    }
    for (int outage = 0; !in_batches && outage < std::ssize(center.solver->keys()); ++outage) {
      tasks.push_back({id, dynamic_cast<const AreaOwner&>(*owner).conduct_alone(outage)});
      dynamic_cast<OutageDriver&>(*tasks.back().driver)
          .set_handover({.most_work = conditions_.most_work, .cancellation = conditions_.cancellation});
    }
  }
  return tasks;
}

void Solve::solve_outages() {
  if (base_.refusal() != peer::REASON_NONE) {
    return;
  }
  std::vector<Task> tasks = first_tasks();
  for (bool alone = !conditions_.lanes; !tasks.empty(); alone = true) {
    std::vector<Task> hard_tasks;
    in_parallel(tasks.size(), conditions_.threads, [&](std::size_t index) {
      Cost cost;
      const Step last = drive(std::exchange(tasks[index], {}), cost, hard_tasks);
      const std::scoped_lock lock(mutex_);
      const bool is_one = alone && last.finished.outages_size() == 1 && !last.finished.outages(0).has_settles();
      (is_one ? hard_outages[ids_.at(OutageKey{last.finished.outages(0).key()})] : batches) += cost;
    });
    tasks.clear();
    for (const auto& [owner, hard_task] : hard_tasks) {
      const auto* group = conditions_.groups ? nullptr : dynamic_cast<DriverGroup*>(hard_task.get());
      for (const std::shared_ptr<SolveDriver>& driver : group != nullptr ? group->members() : std::vector{hard_task}) {
        tasks.push_back({owner, driver});
      }
    }
  }
  owners_.clear();
  require(std::ranges::count(manifest_.outages(), false, &peer::OutageResult::has_settles) == std::ssize(keys_),
          "every outage ends, once");
  for (const peer::OutageResult& result : manifest_.outages()) {
    (result.has_settles() ? settled_[OutageKey{result.settles()}] : results_[OutageKey{result.key()}]) = result;
  }
  seal();
}

void Solve::seal() {
  for (auto& [id, center] : centers_) {
    std::deque<std::string> details;
    const std::array<const peer::Manifest*, 1> manifests{&manifest_};
    require(misread_answers(id, manifests, finder(details_, details)).empty(),
            "owners use the flows that were computed");
    details.clear();
    center.record = collect(id, base_, manifests, finder(details_, details));
    center.states.emplace(std::make_shared<const std::string>(std::exchange(center.record.states, {})),
                          manifest_.outages());
  }
}

AreaReport Solve::reduced(AreaReport whole) const {
  if (conditions_.reduce_report) {
    conditions_.reduce_report(whole);
  }
  return whole;
}

AreaReport Solve::report() const {
  AreaReport whole;
  for (const auto& [id, center] : centers_) {
    append(whole, report_base(*center.solver, center.snapshot, center.record.results));
  }
  return reduced(std::move(whole));
}

AreaReport Solve::report(const peer::OutageResult& result) const {
  check(result.no_solution() == peer::REASON_NONE || result.no_solution() == peer::REASON_COLLAPSE,
        "the outage has a state");
  std::call_once(has_reporters_, [this] {
    for (const auto& [id, center] : centers_) {
      reporters_[id] = outage_reporter(*center.solver, center.snapshot, center.record.results);
    }
  });
  AreaReport whole;
  for (const auto& [id, center] : centers_) {
    append(whole, reporters_.at(id)(result, center.states_after(OutageKey{result.key()})));
  }
  return reduced(std::move(whole));
}

double Solve::last_share(const std::string& outage_id) const {
  double share = 1;
  for (const auto& [id, center] : centers_) {
    for (const center::OutageState& state : center.states_after(key(outage_id))) {
      if (state.saved().has_share()) {
        check(share == 1 || share == state.saved().share(), "all states of a collapse are at one share");
        share = state.saved().share();
      }
    }
  }
  return share;
}

std::vector<PerCenter<Moves>> Solve::moves_by_round(const std::string& outage_id) const {
  const peer::OutageResult& last = settled(outage_id);
  std::map<OutageKey, PerCenter<Moves>> by_key;
  for (const auto& [id, detail] : details_) {
    const CenterId center = answerers_.contains(id) ? answerers_.at(id) : CenterId{last.center()};
    for (const center::OutageFindings& findings : detail.findings()) {
      if (!findings.moves().empty()) {
        by_key[OutageKey{findings.key()}][center] = load_moves(findings.moves());
      }
    }
  }
  std::vector<PerCenter<Moves>> rounds;
  OutageKey round = key(outage_id);
  for (std::uint64_t id = 1; id <= last_id_;) {
    if (const OutageKey next = key_of_next_round(round, id); by_key.contains(next) || raw(next) == last.key()) {
      round = next;
      rounds.push_back(by_key[round]);
    } else {
      ++id;  // One step may start several rounds.
    }
  }
  return rounds;
}

Federation::Federation(grid::Grid whole, std::span<const grid::Outage> outages, const Conditions& conditions)
    : Federation(models_of(whole, outages, conditions), conditions) {
  whole_ = std::move(whole);
  conditions_.precedence = grid::precedence_of(whole_);
}

Federation::Federation(const PerCenter<grid::Model>& models, const Conditions& conditions) : conditions_(conditions) {
  std::uint64_t last_key = 0;
  for (auto [center, model] : models) {
    if (!conditions.owners.empty() && !conditions.owners.contains(center)) {
      model.outages.clear();
    }
    std::vector<OutageKey> keys(model.outages.size());
    std::ranges::generate(keys, [&] { return OutageKey{++last_key}; });
    for (int replica = 0; replica < conditions.replicas; ++replica) {
      solvers_[center].push_back(AreaSolver::create(center, model, keys, conditions.physics));
    }
  }
}

std::unique_ptr<Solve> Federation::solve_base(const grid::Snapshot& snapshot) const {
  PerCenter<grid::Snapshot> snapshots;
  for (const auto& [center, replicas] : solvers_) {
    if (!snapshot.readings.empty()) {
      snapshots[center] = grid::split_snapshot(whole_, snapshot, replicas.front()->model().grid);
    }
  }
  return std::make_unique<Solve>(solvers_, std::move(snapshots), conditions_);
}

std::unique_ptr<Solve> Federation::solve(const grid::Snapshot& snapshot) const {
  std::unique_ptr<Solve> run = solve_base(snapshot);
  run->solve_outages();
  return run;
}

}  // namespace tieline::solver::testing
