#include "solver/relief/factors.hpp"

#include <algorithm>
#include <map>

#include "base/malformed.hpp"

namespace tieline::solver {
namespace {

using grid::Field;

/// Of the largest of its field.
constexpr double least_listed_share = 1e-3;
/// Of the value, in pu, for a usual move. Less is rounding.
constexpr double least_listed_pu = 1e-10;

/// How far an operator would readily move it, in the field's unit. Shedding load is the last resort.
double usual_move(Field field, double base_mva) {
  switch (field) {
    case Field::gen_pg:
      return base_mva;
    case Field::gen_vg:
    case Field::branch_tap:
      return 0.01;
    case Field::branch_shift:
      return 1;
    case Field::bus_bs:
    case Field::shunt_b:
      return base_mva / 4;
    default:
      return base_mva / 10;
  }
}

std::vector<Pair> weights_of_value(const Limit& limit, const LinearIsland& island) {
  return limit.weights(limit.scale * (limit.is_flow() ? limit.direction(limit.z) : 1), island.network().node_count());
}

RelievedValue describe(const Limit& limit, const LinearIsland& island) {
  RelievedValue relieved{.value = limit.value(), .should_rise = limit.name.first == center::VIOLATION_KIND_LOW_VOLTAGE};
  if (limit.is_flow()) {
    relieved.unit = limit.unit;
  }
  if (std::isfinite(limit.bound) && limit.is_flow()) {
    relieved.limit = limit.bound * limit.scale;
  } else if (std::isfinite(limit.bound)) {
    const grid::Bus& bus = island.model().grid->buses[limit.name.second];
    relieved.limit = relieved.should_rise ? bus.vmin_pu : bus.vmax_pu;
  }
  return relieved;
}

std::vector<double> values_at(const peer::Multipliers& multipliers, std::span<const std::uint32_t> ties) {
  require(multipliers.values_size() == 2 * multipliers.ties_size(), "each X-node has two multipliers");
  std::vector<double> values;
  for (const std::uint32_t tie : ties) {
    const auto found = std::ranges::lower_bound(multipliers.ties(), tie);
    require(found != multipliers.ties().end() && *found == tie, "multipliers cover the area's live halves");
    const auto first = multipliers.values().begin() + 2 * (found - multipliers.ties().begin());
    values.insert(values.end(), first, first + 2);
  }
  return values;
}

/// One that has no room to help comes after all others. Another center does not know which way helps.
void rank(Factors& factors, double base_mva, double scale) {
  const auto size = [&](const Factors::OfControl& each) {
    return std::abs(each.factor) * usual_move(each.control.field, base_mva);
  };
  std::map<Field, double> largest;
  for (const Factors::OfControl& each : factors.controls) {
    largest[each.control.field] = std::max(largest[each.control.field], size(each));
  }
  std::erase_if(factors.controls, [&](const Factors::OfControl& each) {
    return !(size(each) >= std::max(least_listed_share * largest[each.control.field], least_listed_pu * scale));
  });
  std::ranges::stable_sort(factors.controls, std::greater{}, [&](const Factors::OfControl& each) {
    const Control& control = each.control;
    const double room = !factors.relieved                                    ? std::max(control.down, control.up)
                        : factors.relieved->should_rise == (each.factor > 0) ? control.up
                                                                             : control.down;
    return std::pair(room > 0, size(each));
  });
}

}  // namespace

std::vector<const peer::Tangent*> tangents_in(const PerCenter<peer::Tangents>& others, std::uint32_t island,
                                              bool of_base_case) {
  std::vector<const peer::Tangent*> found;
  for (const auto& [center, tangents] : others) {
    for (const peer::Tangent& tangent : of_base_case ? tangents.base() : tangents.relieved()) {
      if (tangent.island() == island) {
        found.push_back(&tangent);
      }
    }
  }
  return found;
}

std::optional<peer::Multipliers> find_multipliers(const SolvedArea& area, const center::ReliefOrder& order,
                                                  const PerCenter<peer::Tangents>& others) {
  const Element element = element_of(area, order);
  const AreaIsland* const own = area.island_at(element.bus);
  if (own == nullptr || !area.is_solved()) {
    return std::nullopt;
  }
  LinearIsland island = area.in_relieved_state(*own);
  const std::vector<Limit> all = limits_in(island);
  const std::vector<const Limit*> limits = limits_of(element, island, all);
  if (limits.empty()) {
    return std::nullopt;
  }
  island.join(tangents_in(others, own->number, false));
  peer::Multipliers multipliers = island.boundary_multipliers(weights_of_value(*limits.front(), island));
  *multipliers.mutable_state() = order.state();
  multipliers.set_island(own->number);
  return multipliers;
}

peer::Multipliers multipliers_for(const peer::Multipliers& all, const peer::Outline& outline) {
  peer::Multipliers own;
  for (int place = 0; place < all.ties_size(); ++place) {
    if (std::ranges::count(outline.halves(), all.ties(place), &peer::Half::id) > 0) {
      own.set_island(all.island());
      own.add_ties(all.ties(place));
      own.add_values(all.values(2 * place));
      own.add_values(all.values(2 * place + 1));
    }
  }
  return own;
}

Factors factors_of(const SolvedArea& area, const peer::Multipliers& multipliers, const center::ReliefOrder* order) {
  Factors factors{.ties = std::vector<double>(area.grid().ties.size())};
  const AreaIsland* const own = area.island(multipliers.island());
  if (own == nullptr || (order == nullptr && multipliers.ties().empty())) {
    return factors;
  }
  const LinearIsland island = area.in_relieved_state(*own);
  const Network& network = island.network();
  const std::vector<Limit> all = order != nullptr ? limits_in(island) : std::vector<Limit>();
  const Limit* const limit = order != nullptr ? limits_of(element_of(area, *order), island, all).at(0) : nullptr;
  const std::vector<Pair> by_node =
      island.multipliers(limit != nullptr ? weights_of_value(*limit, island) : std::vector<Pair>(network.node_count()),
                         values_at(multipliers, island.tie_ids()));
  for (const int tie : island.interior().ties()) {
    factors.ties[island.model().in_area(&grid::Selection::ties, tie)] =
        by_node[network.bus_count() + tie].p / network.base_mva;
  }
  const std::vector<Control> controls = controls_of(area);
  for (auto control = controls.begin(); const std::optional<Effect>& effect : effects_in(island, controls)) {
    if (effect) {
      const Complex directly = limit != nullptr ? std::conj(limit->direction(limit->z)) * effect->directly(*limit) : 0;
      factors.controls.push_back(
          {*control, effect->product(by_node) + (limit != nullptr ? limit->scale : 0) * directly.real()});
    }
    ++control;
  }
  if (limit != nullptr) {
    factors.relieved = describe(*limit, island);
  }
  rank(factors, network.base_mva, limit != nullptr ? limit->scale : 1);
  return factors;
}

}  // namespace tieline::solver
