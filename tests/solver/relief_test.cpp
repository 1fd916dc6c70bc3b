#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cstdlib>
#include <map>
#include <set>

#include "grid/model/fields.hpp"
#include "solver/drawn_relief.hpp"
#include "solver/relief/plan_search.hpp"
#include "solver_support/named_models.hpp"
#include "solver_support/random_controls.hpp"

namespace tieline::solver::testing {
namespace {

using grid::Field;
using ::testing::IsEmpty;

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
  void for_each_relief(const std::function<void(DrawnRelief&, Dice&)>& check) {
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
          check(*relief, dice);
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

/// The factor of a unit is that of an injection, which a load at its bus gives.
std::pair<Control, double> as_changed(const Control& control, const SolvedArea& area) {
  if (control.field != Field::gen_pg) {
    return {control, 1};
  }
  const grid::Grid stated = grid::with_readings(area.solver().model().grid, area.readings());
  const grid::BusIndex bus = stated.generators[control.index].bus;
  return {{.field = Field::bus_pd, .index = bus, .value = stated.buses[bus].pd_mw}, -1};
}

/// By central differences of whole solves. Nothing where the value has a kink, or is too curved for them.
std::optional<double> true_factor(const DrawnRelief& relief, CenterId center, const Control& listed, double scale) {
  const SolvedArea area = relief.area_in(*relief.first, center);
  const auto [control, sign] = as_changed(listed, area);
  const double step = 0.004 * per_pu(control.field, area.grid().working_base_mva);
  const std::vector<int> regime = relief.regime_of(*relief.first);
  std::vector<double> slopes;
  for (const double move : {step, -step}) {
    const auto run = relief.solve(center, {{{control.field, control.index, control.value + move}}});
    if (!run || relief.regime_of(*run) != regime) {
      return std::nullopt;
    }
    slopes.push_back(sign * (relief.value_in(*run) - relief.value_in(*relief.first)) / move);
  }
  const bool is_straight = std::abs(slopes[0] - slopes[1]) * per_pu(control.field, area.grid().working_base_mva) < 0.02 * scale;
  return is_straight ? std::optional((slopes[0] + slopes[1]) / 2) : std::nullopt;
}

double scale_of(const DrawnRelief& relief, const Factors::Relieved& relieved) {
  const SolvedArea area = relief.area_in(*relief.first, relief.asker);
  const double base_kv = area.grid().buses[element_of(area, relief.order).bus].base_kv;
  return !relieved.unit ? 0.1
                        : area.grid().working_base_mva * (relieved.unit == grid::FlowUnit::ampere ? 577 / base_kv : 1);
}

TEST_P(Reliefs, HaveTheFactorsThatFiniteDifferencesGiveAtEveryCenter) {
  for_each_relief([this](const DrawnRelief& relief, Dice& dice) {
    const Factors::Relieved relieved = relief.factors_at(relief.asker).relieved.value();
    const double scale = scale_of(relief, relieved);
    EXPECT_NEAR(relieved.value, relief.value_in(*relief.first), 1e-6 * scale);
    for (const auto& [center, own] : relief.first->centers()) {
      const SolvedArea area = relief.area_in(*relief.first, center);
      std::map<std::pair<Field, int>, double> said;
      std::map<Field, Control> checked;
      for (const auto& [control, factor] : relief.factors_at(center).controls) {
        said[{control.field, control.index}] = factor;
        checked.try_emplace(control.field, control);
      }
      // Half are drawn from all, so that one which is wrongly left out is found too.
      const std::vector<Control> all = controls_of(area);
      for (std::size_t draw = 0; draw < std::min<std::size_t>(all.size(), 4); ++draw) {
        const Control& control = all[dice.below(all.size())];
        checked[control.field] = control.field == Field::gen_pg && !said.contains({control.field, control.index}) &&
                                         checked.contains(control.field)
                                     ? checked[control.field]
                                     : control;
      }
      for (const auto& [field, control] : checked) {
        const bool is_lost_unit = field == Field::gen_pg && !said.contains({field, control.index});
        if (const auto truth = is_lost_unit ? std::nullopt : true_factor(relief, center, control, scale)) {
          const double unit = scale / per_pu(field, area.grid().working_base_mva);
          EXPECT_NEAR((said[{field, control.index}] / unit), *truth / unit, 0.002 * std::max(1.0, std::abs(*truth / unit)))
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
    const auto found = std::ranges::find_if(report.violations, [](const auto& each) { return each.kind != center::VIOLATION_KIND_FLOW; });
    if (found == report.violations.end()) {
      return false;
    }
    relief.order.set_position(grid::Numbering(model, grid::Table::bus).find(found->element).value());
  } else if (const Factors::Relieved now = relief.factors_at(relief.asker).relieved.value(); now.unit == grid::FlowUnit::mva) {
    const double rating = now.value * dice.between(0.8, 0.99);
    for (const Field field : {Field::branch_rate_a, Field::branch_rate_c}) {
      relief.changes.readings.push_back({field, relief.order.position(), std::max(rating, 1e-3)});
    }
  }
  relief.pose();
  return relief.multipliers.has_value();
}

TEST_P(Reliefs, HavePlansThatDoWhatTheySay) {
  for_each_relief([this](DrawnRelief& relief, Dice& dice) {
    if (!make_violated(relief, dice)) {
      return;
    }
    const SolvedArea area = relief.area_in(*relief.first, relief.asker);
    PlanSearch search(area, relief.order, relief.others);
    while (const std::optional<grid::Snapshot> readings = search.next()) {
      const auto run = relief.solve(relief.asker, *readings);
      run ? search.take(&static_cast<const SolvedArea&>(relief.area_in(*run, relief.asker))) : search.take(nullptr);
    }
    const center::ReliefPlan plan = search.plan();
    const auto run = relief.solve(relief.asker, search.readings());
    ASSERT_TRUE(run);
    const Factors::Relieved before = relief.factors_at(relief.asker).relieved.value();
    const double sense = before.should_rise ? -1 : 1;
    EXPECT_LE(sense * plan.after(), sense * before.value + 1e-9);
    if (relief.first->centers().at(relief.asker).solver->model().grid.limits.empty()) {
      EXPECT_NEAR(plan.after(), relief.value_in(*run), 1e-6 * scale_of(relief, before));
    }
    const bool has_new = !std::ranges::includes(violations_in(relief, *relief.first), violations_in(relief, *run));
    const bool lists_new = plan.base_case().new_ones_size() + plan.outage().new_ones_size() > 0;
    EXPECT_TRUE(lists_new || !has_new);
    EXPECT_TRUE(!plan.is_cured() || (!lists_new && sense * plan.after() <= sense * before.limit.value_or(sense * 1e99) + 1e-6));

    double balance_mw = 0;
    const std::vector<Control> controls = controls_of(area);
    for (const grid::Reading& moved : search.readings().readings) {
      const auto control = std::ranges::find(controls, std::pair(moved.field, moved.index),
                                             [](const Control& each) { return std::pair(each.field, each.index); });
      if (moved.field != Field::shunt_position) {
        ASSERT_NE(control, controls.end());
        EXPECT_THAT(moved.value - control->value, ::testing::AllOf(::testing::Ge(-control->down - 1e-6), ::testing::Le(control->up + 1e-6)));
        balance_mw += moved.field == Field::gen_pg ? moved.value - control->value : 0;
      }
      ++counts[fmt::format("moved_{}", grid::info(moved.field).name)];
    }
    EXPECT_NEAR(balance_mw, 0, 1e-3 * area.grid().working_base_mva);
    ++counts[fmt::format("trials_{}", plan.trials())];
    ++counts[plan.trials() == 0 ? "untried" : plan.is_cured() ? "cured" : lists_new ? "with_new" : search.readings().readings.empty() ? "failed" : "eased"];
  });
  EXPECT_GT(counts["cured"], 0);
}

}  // namespace
}  // namespace tieline::solver::testing
