// Each area's own network: three meshed voltage levels over the same substations, with plants and radial spurs.

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <cmath>

#include "base/check.hpp"
#include "synth/draft.hpp"

namespace tieline::synth {
namespace {

using grid::BusIndex;

constexpr double mean_load_mw = 13;
constexpr int supply_group_width_m = 110'000;

/// Sizes that differ more than tenfold, where the total allows it.
std::vector<int> draw_area_sizes(const Options& options, Random& random) {
  std::vector<double> running_weight{0};
  for (const int rank : random.permutation(options.areas)) {
    const double place = rank / std::max(1.0, options.areas - 1.0);
    running_weight.push_back(running_weight.back() + 1 + 10 * place * std::sqrt(place));
  }
  const int free_buses = options.buses - least_area_buses * options.areas;
  const auto buses_before = [&](int area) {
    return std::lround(free_buses * running_weight[area] / running_weight.back());
  };
  std::vector<int> sizes(options.areas);
  for (int area = 0; area < options.areas; ++area) {
    sizes[area] = least_area_buses + static_cast<int>(buses_before(area + 1) - buses_before(area));
  }
  return sizes;
}

/// How an area's buses are spent.
struct Census {
  explicit Census(int buses)
      : backbone(std::max(1, buses * 5 / 100)),
        regional(std::max(2, buses * 11 / 100)),
        stations(std::max(1, buses * 4 / 100)),
        spurs(std::max(1, buses * 6 / 100)),
        local(buses - backbone - regional - stations - spurs) {}

  int backbone;
  int regional;
  int stations;  ///< Terminals of power stations, each behind a step-up transformer.
  int spurs;
  int local;
};

class AreaBuilder {
 public:
  AreaBuilder(Draft& draft, const Options& options, Random& random, int area, int buses)
      : draft_(draft), options_(options), random_(random), area_(area), census_(buses) {}

  void build(const Territory& territory, int pockets) {
    sites_ = scatter(territory, census_.local, random_);
    first_backbone_ = add_level(backbone, census_.backbone);
    first_regional_ = add_level(regional, census_.regional);
    first_local_ = add_level(local, census_.local);
    add_mesh(backbone, first_backbone_, census_.backbone);
    add_mesh(regional, first_regional_, census_.regional);
    add_supply_groups();
    add_transformers(first_backbone_, first_regional_, census_.backbone, 450);
    add_transformers(first_regional_, first_local_, census_.regional, 140);
    add_stations();
    add_local_loads_and_plants();
    if (pockets > census_.spurs) {
      throw InputError("--collapse-share asks for more collapsing outages than a network of this size can hold");
    }
    for (int spur = 0; spur < census_.spurs; ++spur) {
      spur < pockets ? add_pocket() : add_spur();
    }
  }

 private:
  BusIndex add_bus(double kv, Place place) {
    const auto index = static_cast<BusIndex>(draft_.grid.buses.size());
    draft_.grid.buses.push_back(
        {.number = index + 1, .area = area_ + 1, .base_kv = kv, .vmax_pu = 1.08, .vmin_pu = 0.94});
    draft_.places.push_back(place);
    return index;
  }

  /// A level's buses stand at the first `count` sites, so every higher bus has a lower one beside it.
  BusIndex add_level(const Level& level, int count) {
    const auto first = static_cast<BusIndex>(draft_.grid.buses.size());
    for (int site = 0; site < count; ++site) {
      add_bus(level.kv, sites_[site]);
    }
    return first;
  }

  void add_circuits(const Level& level, BusIndex from, BusIndex to) {
    const int line = draft_.add_line(from, to, level);
    if (random_.chance(level.double_circuit_share)) {
      const int second = draft_.add_line(from, to, level);
      draft_.grid.branches[second].circuit.in_service = !random_.chance(0.08);
    } else if (level.kv > local.kv && random_.chance(0.01)) {
      add_phase_shifter(draft_.grid.branches[line].circuit, random_);
    }
  }

  void add_mesh(const Level& level, BusIndex first, int count) {
    for (const auto& [a, b] : mesh(std::span(sites_).first(count), level.detour)) {
      add_circuits(level, first + a, first + b);
    }
  }

  /// The lowest level runs in groups, as real ones do, so that bulk transfers stay on the levels above. A line joins
  /// two groups only to give a bus its second supply, or to reach buses that have no transformer.
  void add_supply_groups() {
    const auto group = [&](int site) {
      return std::pair(sites_[site].x_m / supply_group_width_m, sites_[site].y_m / supply_group_width_m);
    };
    std::vector<Route> routes = mesh(sites_, local.detour);
    std::ranges::stable_partition(routes,
                                  [&](const Route& route) { return group(route.first) == group(route.second); });
    boost::disjoint_sets_with_storage<> fed(sites_.size());
    std::vector<int> supplies(sites_.size());
    for (int site = 0; site < census_.regional; ++site) {
      fed.union_set(0, site);
      supplies[site] = 1;
    }
    for (const auto& [a, b] : routes) {
      if (group(a) == group(b) || std::min(supplies[a], supplies[b]) < 2 || fed.find_set(a) != fed.find_set(b)) {
        add_circuits(local, first_local_ + a, first_local_ + b);
        fed.union_set(a, b);
        ++supplies[a];
        ++supplies[b];
      }
    }
  }

  grid::Circuit transformer(double rating_mva) {
    const double x_pu = random_.between(0.09, 0.13) * draft_.grid.base_mva / rating_mva;
    return {.r_pu = x_pu / 45, .x_pu = x_pu, .ratings = {.a_mva = rating_mva}};
  }

  void add_transformers(BusIndex first_high, BusIndex first_low, int count, double rating_mva) {
    for (int site = 0; site < count; ++site) {
      grid::Circuit circuit = transformer(rating_mva);
      circuit.tap = 1 + 0.005 * (random_.below(5) - 2);
      const int banks = count == 1 || random_.chance(0.1) ? 2 : 1;
      for (int bank = 0; bank < banks; ++bank) {
        draft_.add_branch(first_high + site, first_low + site, circuit);
      }
    }
  }

  /// Until dispatch, `pg_mw` is only a size relative to the area's other units, and `pmax_mw` follows it.
  void add_plant(BusIndex bus, double size_mw, int units) {
    draft_.grid.buses[bus].type = grid::BusType::pv;
    for (int unit = 0; unit < units; ++unit) {
      const double output_mw = size_mw / units;
      double use = 0.45;  // A small area carries the reserve to lose one of its few units.
      if (census_.stations >= 3) {
        use = random_.chance(0.1) ? 1 : random_.between(0.55, 0.9);
      }
      draft_.grid.generators.push_back({.element = static_cast<int>(draft_.grid.generators.size()) + 1,
                                        .bus = bus,
                                        .pg_mw = output_mw,
                                        .pmax_mw = output_mw / use});
    }
  }

  void add_stations() {
    for (int station = 0; station < census_.stations; ++station) {
      const bool large = station % 3 == 0;
      const BusIndex high =
          large ? first_backbone_ + random_.below(census_.backbone) : first_regional_ + random_.below(census_.regional);
      const double size_mw = options_.load_scale * (large ? 330 : 90) * random_.skewed();
      const BusIndex terminal = add_bus(20, draft_.places[high]);
      draft_.add_branch(high, terminal, transformer(rounded(1.5 * size_mw, 0.1)));
      add_plant(terminal, size_mw, census_.stations < 3 || random_.chance(0.2) ? 2 : 1);
    }
  }

  void add_load(BusIndex bus, double load_mw, double reactive_ratio) {
    draft_.grid.buses[bus].pd_mw = load_mw;
    draft_.grid.buses[bus].qd_mvar = load_mw * reactive_ratio;
  }

  void add_town(BusIndex bus) {
    const double load_mw = options_.load_scale * mean_load_mw * random_.skewed();
    add_load(bus, load_mw, random_.between(0.15, 0.4));
  }

  void add_local_loads_and_plants() {
    for (int site = 0; site < census_.local; ++site) {
      if ((census_.local - site) % 14 == 2) {
        add_plant(first_local_ + site, options_.load_scale * 25 * random_.skewed(), 1);
      }
      if (site % 5 != 2) {
        add_town(first_local_ + site);
      }
    }
  }

  void add_spur() {
    const BusIndex root = first_local_ + random_.below(census_.local);
    const BusIndex end = add_bus(33, draft_.places[root]);
    add_town(end);
    draft_.add_branch(root, end, transformer(rounded(20 + 1.5 * draft_.grid.buses[end].pd_mw, 0.1)));
  }

  /// From a stiff source at V, a line of reactance x delivers at most V^2 / 2x, and less to a lagging load. Pockets
  /// take turns to stand beyond that bound and, allowing for their source, just short of it.
  void add_pocket() {
    const BusIndex root = first_local_ + random_.below(census_.regional);
    const BusIndex end = add_bus(66, draft_.places[root]);
    const double load_mw = random_.between(70, 120);
    add_load(end, load_mw, 0.2);
    const double stress = draft_.pockets.size() % 2 == 0 ? random_.between(0.9, 1.3) : random_.between(0.45, 0.58);
    const double x_pu = stress * draft_.grid.base_mva / (2 * load_mw);
    const grid::Ratings ratings{.a_mva = 150};
    draft_.pockets.push_back({draft_.add_branch(root, end, {.r_pu = 0.005, .x_pu = 0.025, .ratings = ratings}),
                              draft_.add_branch(root, end, {.r_pu = x_pu / 6, .x_pu = x_pu, .ratings = ratings})});
  }

  Draft& draft_;
  const Options& options_;
  Random& random_;
  int area_;
  Census census_;
  std::vector<Place> sites_;
  BusIndex first_backbone_ = 0;
  BusIndex first_regional_ = 0;
  BusIndex first_local_ = 0;
};

}  // namespace

Draft draw_areas(const Options& options, Random& random) {
  const std::vector<int> sizes = draw_area_sizes(options, random);
  const std::vector<Territory> territories = divide_land(sizes);
  const auto pockets = 2 * static_cast<std::int64_t>(std::ceil(options.collapse_share * options.contingencies - 1e-9));
  Draft draft;
  for (int area = 0; area < options.areas; ++area) {
    const std::int64_t due = pockets * (std::ssize(draft.grid.buses) + sizes[area]) / options.buses;
    AreaBuilder(draft, options, random, area, sizes[area])
        .build(territories[area], static_cast<int>(due - std::ssize(draft.pockets)));
  }
  const auto largest = std::ranges::max_element(draft.grid.generators, {}, &grid::Generator::pmax_mw);
  draft.grid.buses[largest->bus].type = grid::BusType::reference;
  return draft;
}

}  // namespace tieline::synth
