#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cstdlib>
#include <map>
#include <set>

#include "grid/model/fields.hpp"
#include "solver/drawn_relief.hpp"
#include "solver/relief/plan_search.hpp"
#include "solver/relief/rehearsal.hpp"
#include "solver_support/named_models.hpp"
#include "solver_support/random_controls.hpp"

namespace tieline::solver::testing {
namespace {

using grid::Field;

enum class Family : std::uint8_t { plain, with_features, controlled, named };

RandomStudy study_of(Family family, int seed) {
  switch (family) {
    case Family::plain:
      return random_study(seed);
    case Family::with_features:
      return random_study(first_seed_with_features + seed);
    case Family::controlled:
      return controlled_study(seed, 1 + seed % 4, true);
    default:
      return named_study(first_seed_with_features + seed);
  }
}

class Reliefs : public ::testing::TestWithParam<std::tuple<Family, int>> {
 protected:
  /// TIELINE_RELIEF_SEEDS makes an audit of them.
  void for_each_relief(const std::function<void(DrawnRelief&, const RandomStudy&, Dice&)>& check) {
    const char* const asked = std::getenv("TIELINE_RELIEF_SEEDS");  // NOLINT(concurrency-mt-unsafe)
    const int count = asked != nullptr ? std::stoi(asked) : 12;
    const auto [family, part] = GetParam();
    for (int seed = part * count; seed < (part + 1) * count; ++seed) {
      SCOPED_TRACE(fmt::format("seed {}", seed));
      const RandomStudy study = study_of(family, seed);
      Dice dice(seed);
      for (int turn = 0; turn < 3; ++turn) {
        if (std::optional<DrawnRelief> relief = DrawnRelief::drawn(study, dice)) {
          SCOPED_TRACE(fmt::format("{}after {}", relief->order.DebugString(), relief->outage.value_or("nothing")));
          check(*relief, study, dice);
        }
      }
    }
    for (const auto& [name, sum] : counts) {
      RecordProperty(name, sum);
    }
  }

  std::map<std::string, int> counts;
};

INSTANTIATE_TEST_SUITE_P(RandomNetworks, Reliefs,
                         ::testing::Combine(::testing::Values(Family::plain, Family::with_features, Family::controlled,
                                                              Family::named),
                                            ::testing::Range(0, 2)));

/// In pu, and so in the same proportion for each.
double per_pu(Field field, double base_mva) {
  return field == Field::gen_vg || field == Field::branch_tap ? 0.1 : field == Field::branch_shift ? 5 : base_mva;
}

/// Central differences of whole solves of the undivided network.
class Differences {
 public:
  Differences(const DrawnRelief& divided, const RandomStudy& study, double value, double scale)
      : divided_(divided), whole_(divided.undivided(study)), scale_(scale) {
    if (whole_.multipliers) {
      first_ = read(*whole_.first);
      const auto nearest =
          std::ranges::min_element(first_.values, {}, [=](double each) { return std::abs(each - value); });
      place_ =
          std::abs(*nearest - value) < 1e-3 * scale ? std::optional(nearest - first_.values.begin()) : std::nullopt;
    }
  }

  /// Nothing where the value has a kink, or is too curved for them. A load at a unit's bus stands for an injection.
  [[nodiscard]] std::optional<double> factor(CenterId center, const Control& control) const {
    if (!place_) {
      return std::nullopt;
    }
    const SolvedArea area = whole_.area_in(*whole_.first, whole_.asker);
    grid::Reading reading{control.field,
                          whole_.position_of(divided_, center, grid::info(control.field).table, control.index),
                          control.value};
    if (const grid::Grid& model = area.solver().model().grid; control.field == Field::gen_pg) {
      const grid::BusIndex bus = model.generators[reading.index].bus;
      reading = {Field::bus_pd, bus, model.buses[bus].pd_mw};
    }
    const double unit = per_pu(control.field, area.grid().working_base_mva);
    std::vector<double> slopes;
    for (const double move : {1e-3 * unit, -1e-3 * unit}) {
      const auto run = whole_.solve(whole_.asker, {{{reading.field, reading.index, reading.value + move}}});
      const Read moved = run ? read(*run) : Read();
      if (moved.regime != first_.regime) {
        return std::nullopt;
      }
      slopes.push_back((moved.values.at(*place_) - first_.values[*place_]) /
                       (control.field == Field::gen_pg ? -move : move));
    }
    return std::abs(slopes[0] - slopes[1]) * unit < 0.02 * scale_ ? std::optional((slopes[0] + slopes[1]) / 2)
                                                                  : std::nullopt;
  }

 private:
  struct Read {
    std::vector<double> values;  ///< At each end, and in each unit that has a limit.
    std::vector<int> regime;     ///< The plants' limit states, and which units and members of groups still move.
  };

  /// The solver's tolerance would drown a difference, so the values take one more Newton step.
  [[nodiscard]] Read read(const Solve& run) const {
    Read found;
    const SolvedArea area = whole_.area_in(run, whole_.asker);
    const Element element = element_of(area, whole_.order);
    if (!area.is_solved() || area.island_at(element.bus) == nullptr) {
      return found;
    }
    const LinearIsland island = area.in_relieved_state(*area.island_at(element.bus));
    const std::vector<Pair> excess = island.step(island.interior().residuals());
    const std::vector<Limit> all = limits_in(island);
    std::vector<const Limit*> limits = limits_of(element, island, all);
    std::ranges::sort(limits);
    for (const Limit* limit : limits) {
      found.values.push_back(std::abs(2.0 * limit->z - limit->after(excess)) * limit->scale);
    }
    std::ranges::transform(island.state().modes, std::back_inserter(found.regime), [](Mode mode) { return raw(mode); });
    for (const Unit& unit : island.network().units) {
      found.regime.push_back(unit.running && unit.slope(island.state().slack) > 0 ? 1 : 0);
    }
    for (int group = 0; group < std::ssize(island.network().groups); ++group) {
      for (const MemberShare& share : island.interior().groups()->shares(group)) {
        found.regime.push_back(share.by_push > 0 ? 1 : 0);
      }
    }
    return found;
  }

  const DrawnRelief& divided_;
  DrawnRelief whole_;
  double scale_;
  Read first_;
  std::optional<std::size_t> place_;  ///< Unset if the undivided network has another solution.
};

double scale_of(const DrawnRelief& relief, const RelievedValue& relieved) {
  const SolvedArea area = relief.area_in(*relief.first, relief.asker);
  const double base_kv = area.grid().buses[element_of(area, relief.order).bus].base_kv;
  return !relieved.unit ? 0.1
                        : area.grid().working_base_mva * (relieved.unit == grid::FlowUnit::ampere ? 577 / base_kv : 1);
}

/// The first of each field, or one that is drawn from all, so that one which is wrongly left out is found too.
std::map<Field, Control> sample_of(const Factors& factors, const SolvedArea& area, const AreaReport& report,
                                   Dice& dice) {
  std::map<Field, Control> sample;
  for (const auto& [control, factor] : factors.controls) {
    sample.try_emplace(control.field, control);
  }
  const std::vector<Control> all = controls_of(area);
  for (std::size_t draw = 0; draw < std::min<std::size_t>(all.size(), 4); ++draw) {
    const Control& control = all[dice.below(all.size())];
    if (control.field != Field::gen_pg || report.generators[control.index].power_mva != 0.0) {
      sample[control.field] = control;
    }
  }
  return sample;
}

void count_kind_of(const DrawnRelief& relief, std::map<std::string, int>& counts) {
  if (relief.outage) {
    const peer::OutageResult& result = relief.result_in(*relief.first);
    counts["darkening"] += result.islanding() ? 1 : 0;
    counts["after_moves"] += result.rounds() > 0 ? 1 : 0;
    counts["opening_ties"] +=
        std::ranges::any_of(relief.others,
                            [](const auto& each) {
                              return each.second.relieved_size() == 1 &&
                                     each.second.relieved(0).ties_size() < each.second.base(0).ties_size();
                            })
            ? 1
            : 0;
  }
}

TEST_P(Reliefs, HaveTheFactorsThatFiniteDifferencesGiveAtEveryCenter) {
  for_each_relief([this](const DrawnRelief& relief, const RandomStudy& study, Dice& dice) {
    const RelievedValue relieved = relief.factors_at(relief.asker).relieved.value();
    const double scale = scale_of(relief, relieved);
    EXPECT_NEAR(relieved.value, relief.value_in(*relief.first), 1e-6 * scale);
    count_kind_of(relief, counts);
    const Differences differences(relief, study, relieved.value, scale);
    for (const auto& [center, own] : relief.first->centers()) {
      const SolvedArea area = relief.area_in(*relief.first, center);
      std::map<std::pair<Field, int>, double> said;
      std::map<Field, double> largest;
      const Factors factors = relief.factors_at(center);
      for (const auto& [control, factor] : factors.controls) {
        said[{control.field, control.index}] = factor;
        largest[control.field] = std::max(largest[control.field], std::abs(factor));
      }
      for (const auto& [field, control] :
           sample_of(factors, area, relief.report_in(*relief.first, true, center), dice)) {
        if (const std::optional<double> truth = differences.factor(center, control)) {
          const double unit = scale / per_pu(field, area.grid().working_base_mva);
          const bool may_lack = !said.contains({field, control.index}) && std::abs(*truth) < 1e-3 * largest[field];
          EXPECT_NEAR((may_lack ? *truth / unit : said[{field, control.index}] / unit), *truth / unit,
                      0.002 * std::max(1.0, std::abs(*truth / unit)))
              << grid::name(grid::info(field).table) << " " << control.index << " " << grid::info(field).name
              << (center == relief.asker ? " of the asker" : " of another center");
          ++counts["compared"];
          counts[std::string(grid::info(field).name)] += std::abs(*truth / unit) > 0.01 ? 1 : 0;
          counts["elsewhere"] += center != relief.asker && std::abs(*truth / unit) > 0.01 ? 1 : 0;
        }
      }
    }
  });
  EXPECT_GT(counts["compared"], 100);
  EXPECT_GT(counts["elsewhere"], 5);
  EXPECT_GT(counts["darkening"] + counts["opening_ties"], 0);
}

using Violated = std::set<std::tuple<bool, center::ViolationKind, std::int64_t>>;

Violated violations_in(const DrawnRelief& relief, const Solve& run) {
  Violated found;
  for (const bool after_outage : {false, true}) {
    for (const ViolationReport& each : relief.report_in(run, after_outage).violations) {
      found.emplace(after_outage, each.kind, each.element);
    }
  }
  return found;
}

/// Ratings that it passes by a few percent, or else some violated voltage.
bool make_violated(DrawnRelief& relief, Dice& dice) {
  const grid::Grid& model = relief.first->centers().at(relief.asker).solver->model().grid;
  if (relief.order.is_voltage()) {
    const AreaReport report = relief.report_in(*relief.first, true);
    const auto found = std::ranges::find_if(report.violations,
                                            [](const auto& each) { return each.kind != center::VIOLATION_KIND_FLOW; });
    if (found == report.violations.end()) {
      return false;
    }
    relief.order.set_position(grid::Numbering(model, grid::Table::bus).find(found->element).value());
  } else if (const RelievedValue now = relief.factors_at(relief.asker).relieved.value();
             now.unit == grid::FlowUnit::mva) {
    const double rating = now.value * dice.between(0.8, 0.99);
    for (const Field field : {Field::branch_rate_a, Field::branch_rate_c}) {
      relief.changes.readings.push_back({field, relief.order.position(), std::max(rating, 1e-3)});
    }
  }
  relief.pose();
  return relief.multipliers.has_value();
}

void expect_balanced_and_in_room(const grid::Snapshot& moves, const SolvedArea& area) {
  double balance_mw = 0;
  const std::vector<Control> controls = controls_of(area);
  for (const grid::Reading& moved : moves.readings) {
    const auto control = std::ranges::find(controls, std::pair(moved.field, moved.index),
                                           [](const Control& each) { return std::pair(each.field, each.index); });
    if (moved.field != Field::shunt_position) {
      ASSERT_NE(control, controls.end());
      EXPECT_THAT(moved.value - control->value,
                  ::testing::AllOf(::testing::Ge(-control->down - 1e-6), ::testing::Le(control->up + 1e-6)));
      balance_mw += moved.field == Field::gen_pg ? moved.value - control->value : 0;
    }
  }
  EXPECT_NEAR(balance_mw, 0, 1e-3 * area.grid().working_base_mva);
}

PlanSearch searched(const DrawnRelief& relief) {
  PlanSearch search(relief.area_in(*relief.first, relief.asker), relief.order, relief.others);
  while (const std::optional<grid::Snapshot> readings = search.next()) {
    const auto run = relief.solve(relief.asker, *readings);
    search.take(run ? std::optional(relief.area_in(*run, relief.asker)) : std::nullopt);
  }
  return search;
}

TEST_P(Reliefs, HavePlansThatDoWhatTheySay) {
  for_each_relief([this](DrawnRelief& relief, const RandomStudy& /*study*/, Dice& dice) {
    if (!make_violated(relief, dice)) {
      return;
    }
    const SolvedArea area = relief.area_in(*relief.first, relief.asker);
    const PlanSearch search = searched(relief);
    const center::ReliefPlan plan = search.plan();
    const auto run = relief.solve(relief.asker, search.readings());
    ASSERT_TRUE(run);
    const RelievedValue before = relief.factors_at(relief.asker).relieved.value();
    const double sense = before.should_rise ? -1 : 1;
    EXPECT_LE(sense * plan.after(), sense * before.value + 1e-9);
    if (relief.first->centers().at(relief.asker).solver->model().grid.limits.empty()) {
      EXPECT_NEAR(plan.after(), relief.value_in(*run), 1e-6 * scale_of(relief, before));
    }
    const bool has_new = !std::ranges::includes(violations_in(relief, *relief.first), violations_in(relief, *run));
    const bool lists_new =
        plan.base_case().new_ones_size() + plan.outage().new_ones_size() + plan.other_stage().new_ones_size() > 0;
    EXPECT_TRUE(plan.base_case().new_ones_size() + plan.outage().new_ones_size() > 0 || !has_new);
    EXPECT_TRUE(!plan.is_cured() ||
                (!lists_new && sense * plan.after() <= sense * before.limit.value_or(sense * 1e99) + 1e-6));

    expect_balanced_and_in_room(search.readings(), area);
    for (const grid::Reading& moved : search.readings().readings) {
      ++counts[fmt::format("moved_{}", grid::info(moved.field).name)];
    }
    ++counts[fmt::format("trials_{}", plan.trials())];
    ++counts[plan.is_cured() && plan.trials() > 0 ? "cured" : "not_cured"];
    ++counts[center::ReliefPlan::Setback_Name(plan.setback())];
    counts["with_new"] += lists_new ? 1 : 0;
    counts["tried_in_vain"] += plan.trials() > 0 && search.readings().readings.empty() ? 1 : 0;
  });
  EXPECT_GT(counts["cured"], 0);
}

/// One move of each kind that a plan makes.
std::vector<ControlMove> drawn_moves(std::span<const Control> controls, Dice& dice) {
  std::map<Field, ControlMove> moves;
  for (std::size_t draw = 0; draw < controls.size(); ++draw) {
    const Control& control = controls[dice.below(controls.size())];
    if (control.field == Field::gen_pg) {
      moves[control.field] = {&control, 0, -std::min(control.down, 0.3 * std::abs(control.value))};
    } else if (control.field == Field::gen_vg) {
      moves[control.field] = {&control, 0, dice.between(-0.02, 0.02)};
    } else if (control.field == Field::bus_bs) {
      moves[control.field] = {&control, 0, -control.value / 2};
    }
  }
  const auto all = moves | std::views::values;
  return {all.begin(), all.end()};
}

/// Of a live bus's magnitude, or of the angle across a live line.
double distance_between(const LinearIsland& island, const State& other) {
  double largest = 0;
  for (const Line& line : island.network().lines) {
    if (const State& own = island.state(); line.live) {
      largest = std::max({largest, std::abs(own.vm[line.from] - other.vm[line.from]),
                          std::abs(own.vm[line.to] - other.vm[line.to]),
                          std::abs(own.va[line.from] - own.va[line.to] - other.va[line.from] + other.va[line.to])});
    }
  }
  return largest;
}

// Other areas bend and switch unseen, and plants may switch in a circle, so some are far out or not found.
TEST(Rehearsals, ComeNearToWhatATrialGives) {
  std::map<std::string, int> counts;
  for (int seed = 0; seed < 240; ++seed) {
    Dice dice(seed);
    const std::optional<DrawnRelief> relief = DrawnRelief::drawn(random_study(seed), dice);
    if (!relief) {
      continue;
    }
    const SolvedArea area = relief->area_in(*relief->first, relief->asker);
    const AreaIsland& own = *area.island_at(element_of(area, relief->order).bus);
    const std::vector<Control> controls = controls_of(area);
    const std::vector<ControlMove> moves = drawn_moves(controls, dice);
    grid::Snapshot readings;
    for (const auto& [control, from, to] : moves) {
      readings.readings.push_back({control->field, control->index, control->value + to});
    }
    const auto run = relief->solve(relief->asker, readings);
    if (!run || !relief->area_in(*run, relief->asker).is_solved()) {
      continue;
    }
    const SolvedArea tried = relief->area_in(*run, relief->asker);
    const State truth = tried.in_relieved_state(*tried.island(own.number)).state();
    LinearIsland island = area.in_relieved_state(own);
    const std::vector<const peer::Tangent*> others = tangents_in(relief->others, own.number, false);
    island.join(others);
    if (const double way = distance_between(island, truth); way > 2e-3) {
      const std::optional<LinearIsland> rehearsed = rehearse(island, network_after(island, moves), others);
      const bool is_near = rehearsed && distance_between(*rehearsed, truth) < way / 20;
      ++counts[is_near ? "near" : "far"];
      counts["switched"] += is_near && truth.modes != island.state().modes ? 1 : 0;
      counts["tied"] += is_near && !others.empty() ? 1 : 0;
    }
  }
  EXPECT_GT(counts["near"], 4 * counts["far"]);
  EXPECT_GT(counts["switched"], 3);
  EXPECT_GT(counts["tied"], 20);
  for (const auto& [name, sum] : counts) {
    RecordProperty(name, sum);
  }
}

/// Rates each other branch whose flow those moves raise only a little, so that they take nearly all of its room.
bool leave_little_room(DrawnRelief& relief, const grid::Snapshot& moves) {
  const auto mva_of = [](const BranchReport& each) { return std::max(std::abs(each.from_mva), std::abs(each.to_mva)); };
  const std::size_t count = relief.changes.readings.size();
  const AreaReport before = relief.report_in(*relief.first, false);
  const AreaReport after = relief.report_in(*relief.solve(relief.asker, moves), false);
  grid::Numbering rows(relief.first->centers().at(relief.asker).solver->model().grid, grid::Table::branch);
  for (auto old = before.branches.begin(); const BranchReport& branch : after.branches) {
    const double rise = mva_of(branch) - mva_of(*old++);
    if (const auto row = rows.find(branch.element);
        row && *row != relief.order.position() && rise > 1e-3 * mva_of(branch) && rise < 4e-3 * mva_of(branch)) {
      relief.changes.readings.push_back({Field::branch_rate_a, *row, mva_of(branch) + rise / 5});
      relief.changes.readings.push_back({Field::branch_rate_c, *row, 1e6});
    }
  }
  relief.pose();
  return relief.changes.readings.size() > count;
}

// A few such flows first rise and then fall, which no local search sees.
TEST(ReliefPlans, CureWithTheLastRoomOfAnotherLimit) {
  int scenes = 0;
  int cured = 0;
  for (int seed = 0; seed < 400; ++seed) {
    Dice dice(seed);
    std::optional<DrawnRelief> relief = DrawnRelief::drawn(random_study(seed), dice);
    if (!relief || relief->order.is_voltage() || !make_violated(*relief, dice)) {
      continue;
    }
    if (const PlanSearch roomy = searched(*relief);
        roomy.plan().is_cured() && leave_little_room(*relief, roomy.readings())) {
      cured += searched(*relief).plan().is_cured() ? 1 : 0;
      ++scenes;
    }
  }
  EXPECT_GT(cured, 0.85 * scenes);
  RecordProperty("cured", cured);
  RecordProperty("scenes", scenes);
}

/// With a rating for the busiest other branch, which its flow in the base case just passes.
std::unique_ptr<Solve> solve_with_an_overload(const DrawnRelief& relief, grid::Snapshot moves) {
  const auto run = relief.solve(relief.asker, moves);
  if (!run) {
    return nullptr;
  }
  grid::Numbering rows(run->centers().at(relief.asker).solver->model().grid, grid::Table::branch);
  grid::Reading rating{Field::branch_rate_a, 0, 0};
  for (const BranchReport& branch : relief.report_in(*run, false).branches) {
    const double mva = 0.999 * std::max(std::abs(branch.from_mva), std::abs(branch.to_mva));
    if (const auto row = rows.find(branch.element); row && *row != relief.order.position() && mva > rating.value) {
      rating = {Field::branch_rate_a, *row, mva};
    }
  }
  if (rating.value > 0) {
    moves.readings.push_back(rating);
  }
  return relief.solve(relief.asker, moves);
}

// The search avoids new violations so well that no drawn plan has one by itself.
TEST(ReliefPlans, ListAViolationThatEveryTrialBrings) {
  int with_new = 0;
  for (int seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Dice dice(seed);
    std::optional<DrawnRelief> relief = DrawnRelief::drawn(random_study(seed), dice);
    if (!relief || relief->order.is_voltage() || !make_violated(*relief, dice)) {
      continue;
    }
    const SolvedArea area = relief->area_in(*relief->first, relief->asker);
    PlanSearch search(area, relief->order, relief->others);
    while (const std::optional<grid::Snapshot> readings = search.next()) {
      const auto run = solve_with_an_overload(*relief, *readings);
      search.take(run ? std::optional(relief->area_in(*run, relief->asker)) : std::nullopt);
    }
    if (search.readings().readings.empty()) {
      continue;
    }
    const auto run = solve_with_an_overload(*relief, search.readings());
    ASSERT_TRUE(run);
    const Violated before = violations_in(*relief, *relief->first);
    const auto is_new = [&](const auto& each) { return !std::get<0>(each) && !before.contains(each); };
    const auto new_ones = std::ranges::count_if(violations_in(*relief, *run), is_new);
    EXPECT_EQ(search.plan().base_case().new_ones_size(), new_ones);
    EXPECT_FALSE(search.plan().is_cured() && new_ones > 0);
    with_new += new_ones > 0 ? 1 : 0;
  }
  EXPECT_GT(with_new, 5);
}

}  // namespace
}  // namespace tieline::solver::testing
