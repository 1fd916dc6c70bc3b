// Solves a study in one process, prints what each phase cost, and can audit every result.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <set>

#include "base/check.hpp"
#include "grid/formats/study.hpp"
#include "grid/model/outages.hpp"
#include "grid/model/resonance.hpp"
#include "grid/split/split.hpp"
#include "solver_support/audit.hpp"
#include "solver_support/controlled_flow.hpp"
#include "solver_support/feeders.hpp"
#include "solver_support/grafts.hpp"
#include "solver_support/kept_case.hpp"
#include "solver_support/named_audit.hpp"
#include "solver_support/named_models.hpp"
#include "solver_support/narrow_ranges.hpp"
#include "solver_support/open_ties.hpp"
#include "solver_support/other_cuts.hpp"
#include "solver_support/padding.hpp"
#include "solver_support/parallel.hpp"
#include "solver_support/random_controls.hpp"
#include "solver_support/random_grids.hpp"
#include "solver_support/reported.hpp"
#include "solver_support/shocks.hpp"

namespace tieline::solver::testing {
namespace {

struct Options {
  std::filesystem::path study;
  std::filesystem::path kept;
  std::filesystem::path write;
  std::filesystem::path verdicts;
  Conditions conditions;
  int areas = 0;
  int more_buses = 0;
  int idle_buses = 0;
  bool padded = false;
  Padding padding{.plants = 33, .loaded_buses = 1501, .ties = 101};
  int other_cuts = 0;
  int snapshots = 3;
  std::size_t outages = 1'000'000;
  std::set<std::string> only;
  std::pair<int, int> drifts;  ///< The first, and how many.
  bool flat = false;
  bool narrow_ranges = false;
  bool feeders = false;
  bool named = false;
  bool open_ties = false;
  bool stiff_links = false;
  std::string controls;
  bool each_hard_outage = false;
  bool bills = false;
  std::uint64_t cut_seed = 0;
  std::string audit;
  double load_factor = 1;
  double overload = 1;
  std::pair<int, int> seeds;   ///< The first, and how many.
  std::pair<int, int> shocks;  ///< Likewise, as is the next.
  std::pair<int, int> grafts;
};

void print(std::string_view phase, const Cost& cost) {
  fmt::print("  {:<34} {:6} exchanges {:9.3f} MB {:10.1f} ms CPU {:9.1f} ms critical\n", phase, cost.exchanges,
             static_cast<double>(cost.bytes) / 1e6, cost.cpu_ms, cost.critical_ms);
}

void print(const Solve& run, bool each_hard_outage) {
  print("open", run.opening);
  print(fmt::format("base case, {:.1e} pu", run.base().max_tie_mismatch_pu()), run.base_case);
  print("settle", run.settling);
  print("own", run.owning);
  print("batches", run.batches);
  std::map<peer::Reason, std::pair<int, Cost>> hard;
  for (const auto& [id, cost] : run.hard_outages) {
    auto& [count, sum] = hard[run.outage(id).no_solution()];
    ++count;
    if (each_hard_outage) {
      print(fmt::format("{}, {}", id, peer::Reason_Name(run.outage(id).no_solution())), cost);
    }
    sum += cost;
  }
  for (const auto& [reason, each] : hard) {
    print(fmt::format("{} alone, {}", each.first, peer::Reason_Name(reason)), each.second);
  }
}

/// Returns the number of faults.
std::size_t print(const Audit& found) {
  fmt::print("  solved by both {} (within {:.1e} pu), by neither {}, only here {}; not connected {}; faults {}\n",
             found.both_solved, found.largest_difference_pu, found.neither_solved, found.only_federation_solved,
             found.unconnected, found.faults.size());
  fmt::print(
      "  collapses {} (margins within {:.3f}, a root beyond {}), undetermined {} (of them solved centrally {}), "
      "unstudied {}, by the finest steps {}, stalls of the oracle {}, on a doubtful branch {}\n",
      found.collapses, found.largest_margin_error, found.roots_beyond_a_nose.size(),
      found.undetermined.size() + found.missed.size(), found.missed.size(), found.unstudied, found.by_finest_steps,
      found.stalls.size(), found.doubtful);
  fmt::print("  cases {}\n", found.cases);
  const auto list = [](std::string_view label, std::vector<std::string> cases) {
    std::ranges::sort(cases);
    for (const std::string& each : cases) {
      fmt::print("  {} {}\n", label, each);
    }
  };
  list("UNDETERMINED", found.undetermined);
  list("ROOT BEYOND A NOSE", found.roots_beyond_a_nose);
  list("ROOT ROUND THE TURNS", found.roots_round_turns);
  list("BELOW ANOTHER STATE", found.below_another_state);
  list("REFUSED MODEL", found.refused_models);
  list("STALL", found.stalls);
  list("MISSED", found.missed);
  list("FAULT", found.faults);
  return found.faults.size();
}

/// A line for each case: `label`, its name and its verdict, with tabs between. bench.verdicts compares two such files.
void write_verdicts(const std::string& label, const Solve& run, std::span<const grid::Outage> outages,
                    const Options& options) {
  if (options.verdicts.empty()) {
    return;
  }
  std::string lines = fmt::format("{}\tbase\t{}\n", label, peer::Reason_Name(run.base().refusal()));
  for (const grid::Outage& outage : outages.first(run.base().refusal() == peer::REASON_NONE ? outages.size() : 0)) {
    lines += fmt::format("{}\t{}\t{}\n", label, outage.id, peer::Reason_Name(run.outage(outage.id).no_solution()));
  }
  static std::mutex mutex;
  static std::ofstream file(options.verdicts);
  const std::scoped_lock lock(mutex);
  require(!(file << lines << std::flush).fail(), "cannot write {}", options.verdicts.string());
}

void select(std::vector<grid::Outage>& outages, const Options& options) {
  std::erase_if(outages, [&](const auto& each) { return !options.only.empty() && !options.only.contains(each.id); });
  outages.resize(std::min(outages.size(), options.outages));
}

grid::Study load(const Options& options) {
  grid::Study study = std::filesystem::is_directory(options.study) ? grid::read_study(options.study)
                                                                   : grid::Study{grid::read_case_file(options.study)};

  if (study.outages.empty()) {
    study.outages = grid::all_single_outages(study.grid);
  }
  select(study.outages, options);
  for (grid::Bus& bus : study.grid.buses) {
    bus.pd_mw *= options.load_factor;
    bus.qd_mvar *= options.load_factor;
  }
  for (grid::Generator& unit : study.grid.generators) {
    unit.pg_mw *= options.load_factor;
    unit.pmax_mw *= options.load_factor;
  }
  if (options.cut_seed != 0) {
    cut_at_random(study.grid, std::max(options.areas, 1), options.cut_seed);
  } else if (options.areas > 0) {
    grid::partition(study.grid, options.areas);
  }
  if (!options.controls.empty()) {
    study.grid = with_usual_controls(study.grid, 1).grid;
    study.snapshots.clear();
  }
  return study;
}

std::size_t count_faults(const Solve& run, const grid::Grid& whole, const grid::Grid& with_voltages,
                         std::vector<grid::Outage> outages, const Options& options) {
  std::erase_if(outages,
                [&](const auto& each) { return options.audit == "hard" && !run.hard_outages.contains(each.id); });
  Audit found = survey(run, whole, outages, options.conditions, &with_voltages);
  found.demand_solutions(found.roots_beyond_a_nose);
  return print(found);
}

PaddedGrid padded(const RandomStudy& study, const Options& options) {
  grid::Grid grid = study.grid;
  enlarge(grid, 0, options.idle_buses);
  Padding padding = options.padded ? options.padding : Padding();
  // With no limits they would hold their voltages.
  padding.plants = study.conditions.physics.q_limits ? padding.plants : 0;
  return {std::move(grid), padding};
}

Audit survey_one(const std::string& label, RandomStudy study, const Options& options, const OpenTies& open_ties = {}) {
  select(study.outages, options);
  const PaddedGrid grid = padded(study, options);
  const grid::Grid& whole = grid.whole();
  study.conditions.threads = 1;
  study.conditions.lanes = study.conditions.lanes && options.conditions.lanes;
  study.conditions.groups = options.conditions.groups;
  if (options.named) {
    return audit_named({whole, study.outages, study.conditions});
  }
  if (options.other_cuts > 0) {
    return {.faults = differences_among_cuts({whole, study.outages, study.conditions}, options.other_cuts)};
  }
  const grid::Grid core = open_ties.with_open_ends(grid.core());
  study.conditions.change_models = [&](PerCenter<grid::Model>& models) { open_ties.open_in(models); };
  study.conditions.reduce_report = [&](AreaReport& report) {
    grid.reduce_to_core(report);
    open_ties.add_open_ends(report, core);
  };
  const auto run = Federation(whole, study.outages, study.conditions).solve();
  if (options.each_hard_outage) {
    print(*run, true);
  }
  write_verdicts(label, *run, study.outages, options);
  if (options.audit == "none") {
    return {};
  }
  Audit found = survey(*run, core, study.outages, study.conditions);
  // That search knows only one island.
  if (options.narrow_ranges && !options.open_ties && options.padding.plant_mva == 0 && found.faults.empty()) {
    found += {.faults = try_every_limit_state(*run, study, core).faults};
  }
  return found;
}

int run_each(std::size_t count, const Options& options, const std::function<Audit(std::size_t)>& judge) {
  Audit total;
  std::mutex mutex;
  in_parallel(count, options.conditions.threads, [&](std::size_t index) {
    const Audit found = judge(index);
    const std::scoped_lock lock(mutex);
    total += found;
  });
  return print(total) == 0 ? 0 : 1;
}

RandomStudy draw_study(int seed, const Options& options) {
  if (options.named) {
    return named_study(seed);
  }
  if (options.feeders) {
    return feeder_study(seed);
  }
  return options.narrow_ranges ? narrow_range_study(seed) : random_study(seed, options.more_buses);
}

int run_random(std::pair<int, int> seeds, const std::function<RandomStudy(int)>& draw, const Options& options) {
  return run_each(seeds.second, options, [&](std::size_t index) {
    const int seed = seeds.first + static_cast<int>(index);
    RandomStudy study = draw(seed);
    for (grid::Bus& bus : study.grid.buses) {
      bus.pd_mw *= options.overload;
      bus.qd_mvar *= options.overload;
    }
    if (options.areas > 0 && options.study.empty()) {
      cut_at_random(study.grid, options.areas, seed);
    }
    if (options.stiff_links) {
      add_stiff_links(study.grid, seed);
    }
    const OpenTies open_ties = options.open_ties ? OpenTies(study.grid, seed) : OpenTies();
    if (!options.write.empty()) {
      write_study_folder({padded(study, options).whole(), study.outages, study.conditions},
                         options.write / std::to_string(seed));
    }
    Audit found;
    try {
      grid::refuse_resonant_loops(study.grid, "the case");
      found = survey_one(std::to_string(seed), std::move(study), options, open_ties);
    } catch (const InputError& refusal) {
      found.refused_models.emplace_back(refusal.what());
    }
    found.label(fmt::format("seed {}, ", seed));
    return found;
  });
}

std::size_t print(const ControlAudit& found) {
  fmt::print(
      "  solved {} (within {:.1e} pu), of them hard {}; groups holding {} (partly at limits {}), at a limit {}\n",
      found.solved, found.largest_difference_pu, found.hard, found.holding, found.partly_limited, found.limited);
  for (const auto& [label, cases] :
       {std::pair("OTHER STATE", found.other_states), {"MISSED", found.missed}, {"FAULT", found.faults}}) {
    for (const std::string& each : cases) {
      fmt::print("  {} {}\n", label, each);
    }
  }
  return found.faults.size();
}

int run_controlled(const Options& options) {
  ControlAudit total;
  std::mutex mutex;
  in_parallel(options.seeds.second, options.conditions.threads, [&](std::size_t index) {
    const int seed = options.seeds.first + static_cast<int>(index);
    RandomStudy study =
        controlled_study(seed, options.areas > 0 ? options.areas : 1 + seed % 5, options.controls == "tame");
    select(study.outages, options);
    study.grid = padded(study, options).whole();
    study.conditions.lanes = options.conditions.lanes;
    const auto run = Federation(study.grid, study.outages, study.conditions).solve();
    if (options.each_hard_outage) {
      print(*run, true);
    }
    write_verdicts(std::to_string(seed), *run, study.outages, options);
    const ControlAudit found = audit_controls(*run, grid::with_snapshot(study.grid, {}), study.outages,
                                              study.conditions.physics, fmt::format("seed {}, ", seed));
    const std::scoped_lock lock(mutex);
    total += found;
  });
  return print(total) == 0 ? 0 : 1;
}

int run_kept(const Options& options) {
  const std::vector<std::filesystem::path> files = kept_case_files(options.kept);
  return run_each(files.size(), options, [&](std::size_t index) {
    const KeptCase kept = read_kept_case(files[index]);
    Audit found = survey_one(files[index].parent_path().filename() / files[index].filename(), kept.study, options);
    found.demand_solutions(kept.may_collapse);
    found.label(files[index].string() + ", ");
    return found;
  });
}

int run_shocks(const grid::Grid& grid, const Options& options) {
  std::atomic<int> returns = 0;
  const int code = run_each(options.shocks.second, options, [&](std::size_t index) {
    const int seed = options.shocks.first + static_cast<int>(index);
    auto [found, has_returned] = shock_and_return(grid, seed);
    returns += has_returned ? 1 : 0;
    found.label(fmt::format("seed {}, ", seed));
    return found;
  });
  fmt::print("  returns {}\n", returns.load());
  return code;
}

int run(const Options& options) {
  const grid::Study study = load(options);
  if (options.shocks.second > 0) {
    return run_shocks(study.grid, options);
  }
  if (options.grafts.second > 0) {
    return run_random(options.grafts, std::bind_front(&Host::with_feeder, Host(study.grid)), options);
  }
  grid::Grid start = study.grid;
  for (grid::Bus& bus : start.buses) {
    bus.vm_pu = options.flat ? 1 : bus.vm_pu;
    bus.va_deg = options.flat && bus.type != grid::BusType::reference ? 0 : bus.va_deg;
  }
  const Federation federation(start, study.outages, options.conditions);
  std::vector<grid::Snapshot> snapshots;
  for (const auto& [id, file] : study.snapshots) {
    if (std::ssize(snapshots) < options.snapshots) {
      snapshots.push_back(study.snapshot(id));
    }
  }
  snapshots.resize(std::max<std::size_t>(snapshots.size(), 1));
  const bool drifts = options.drifts.second > 0;
  const auto [first, count] = drifts ? options.drifts : std::pair(1, static_cast<int>(snapshots.size()));
  std::size_t faults = 0;
  for (int number = first; number < first + count; ++number) {
    const grid::Snapshot& stated = snapshots[(number - 1) % snapshots.size()];
    const grid::Snapshot snapshot = drifts ? drifted(study.grid, stated, number) : stated;
    const auto solved = federation.solve(snapshot);
    fmt::print("snapshot {}: {}\n", number, peer::Reason_Name(solved->base().refusal()));
    print(*solved, options.each_hard_outage);
    if (options.bills) {
      solved->bill.print();
    }
    write_verdicts(std::to_string(number), *solved, study.outages, options);
    if (options.audit == "all" && !options.controls.empty()) {
      faults += print(
          audit_controls(*solved, grid::with_snapshot(start, snapshot), study.outages, options.conditions.physics));
    } else if (!options.audit.empty() && options.audit != "none") {
      faults += count_faults(*solved, grid::with_snapshot(start, snapshot), grid::with_snapshot(study.grid, snapshot),
                             study.outages, options);
    }
  }
  return faults == 0 ? 0 : 1;
}

}  // namespace
}  // namespace tieline::solver::testing

int main(int argc, char** argv) try {
  tieline::solver::testing::Options options;
  CLI::App app("Solves a study in one process, and prints what each phase cost.");
  CLI::App& input = *app.add_option_group("input")->require_option(1);
  input.add_option("study", options.study, "A study folder or a case file");
  input.add_option("--random", options.seeds, "Audit small random networks: the first seed, and how many");
  input.add_option("--kept", options.kept,
                   "Audit a case of tests/solver/cases under its own conditions, or a folder of them");
  app.add_option("--write", options.write, "Also write each random network here, as a study folder named by its seed");
  app.add_option("--more-buses", options.more_buses, "Give each random network this many more");
  app.add_option("--idle-buses", options.idle_buses,
                 "Hang this many unloaded buses on each, so that it counts as large");
  CLI::Option* padded = app.add_flag("--padded", options.padded,
                                     "Make each random or kept network large, with equipment that carries no power");
  for (const auto& [name, count, what] :
       {std::tuple("--pad-plants", &options.padding.plants, "Plants added to each area"),
        {"--pad-loaded", &options.padding.loaded_buses, "Loaded buses added to each area"},
        {"--pad-idle", &options.padding.idle_buses, "Unloaded buses added to each area"},
        {"--pad-ties", &options.padding.ties, "Ties added in all"}}) {
    app.add_option(name, *count, what)->capture_default_str()->check(CLI::NonNegativeNumber)->needs(padded);
  }
  app.add_option("--pad-mva", options.padding.plant_mva,
                 "Let each padded plant make so many MW, and regulate within so many MVAr")
      ->check(CLI::NonNegativeNumber)
      ->needs(padded);
  app.add_option("--pad-centers", options.padding.centers, "New centers in a row, which share those ties")
      ->capture_default_str()
      ->check(CLI::Range(2, 100))
      ->needs(padded);
  app.add_flag("--narrow-ranges", options.narrow_ranges,
               "Draw networks of a few units with little reactive range, and try all their limit states");
  app.add_flag("--feeders", options.feeders,
               "Draw weak and resistive feeders, some as twins or with wrong stored voltages")
      ->excludes("--narrow-ranges");
  app.add_flag("--named", options.named, "Draw named models with switches, ladders of limits, taps and schemes")
      ->excludes("--narrow-ranges", "--feeders");
  app.add_option("--controls", options.controls,
                 "Add remote regulation, compensators and loads that depend on the voltage. A tame random network has "
                 "no series capacitor or stiff link")
      ->check(CLI::IsMember({"tame", "unkind"}));
  app.add_option("--other-cuts", options.other_cuts,
                 "In place of the audit, compare each random or kept network with so many other cuts of it");
  app.add_flag("--open-ties", options.open_ties, "Open some ties of each random network at one end")
      ->excludes("--named", "--controls", "--other-cuts", "--write");
  app.add_flag("--stiff-links", options.stiff_links, "Give each random network more links of almost no impedance")
      ->excludes("--named", "--controls");
  app.add_option("--areas", options.areas, "Partition the case, or cut each random network, anew");
  app.add_option("--snapshots", options.snapshots, "At most this many");
  app.add_option("--outages", options.outages, "At most this many");
  app.add_option("--only", options.only, "Some outages, by their IDs")->delimiter(',');
  app.add_option("--drift", options.drifts, "Take the snapshots in turn, each drifted anew: the first, and how many")
      ->check(CLI::PositiveNumber);
  app.add_option("--shocks", options.shocks,
                 "Shock the case and send its first readings again: the first seed, and how many");
  app.add_option("--grafts", options.grafts, "Audit the case with a weak feeder on it: the first seed, and how many")
      ->excludes("--shocks");
  app.add_option("--cut-seed", options.cut_seed, "Cut the areas at random");
  app.add_option("--load-factor", options.load_factor, "Scale the case's loads and generation");
  app.add_option("--overload", options.overload, "Scale a random network's loads, and not its generation")
      ->excludes("--named");
  app.add_option("--audit", options.audit, "Judge the outages by the rules and a central solver")
      ->check(CLI::IsMember({"all", "hard", "none"}));
  app.add_option("--verdicts", options.verdicts, "Write every case's verdict to this file, for bench.verdicts");
  app.add_option("--threads", options.conditions.threads);
  app.add_flag("--flat", options.flat, "Forget the stored voltages");
  app.add_flag("!--no-lanes", options.conditions.lanes, "Send every outage down the general path");
  app.add_flag("--settle", options.conditions.physics.settles);
  app.add_option("--warning-percent", options.conditions.physics.warning_percent, "100 finds no warnings");
  app.add_flag("!--no-q-limits", options.conditions.physics.q_limits);
  app.add_flag_callback("--reference-slack", [&] { options.conditions.physics.slack = tieline::SlackRule::reference; });
  app.add_flag("--each", options.each_hard_outage, "Print the cost of each outage on the general path");
  app.add_flag("--groups", options.conditions.groups, "Let hard outages share their exchanges, as in a node");
  app.add_flag("--bill", options.bills,
               "Print the cost of each exchange of the base case, and of each center's outages");
  app.add_option("--owners", options.conditions.owners, "Solve only the outages of these centers, by their numbers")
      ->delimiter(',')
      ->excludes("--verdicts", "--audit");
  CLI11_PARSE(app, argc, argv);
  if (!options.kept.empty()) {
    return run_kept(options);
  }
  if (options.study.empty() && !options.controls.empty()) {
    return run_controlled(options);
  }
  const auto draw = [&](int seed) { return draw_study(seed, options); };
  return options.study.empty() ? run_random(options.seeds, draw, options) : run(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
