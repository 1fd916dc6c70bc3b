// The ties between neighbouring areas, and the power that the areas trade over them.

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <map>

#include "synth/draft.hpp"

namespace tieline::synth {
namespace {

constexpr int most_neighbours = 5;
constexpr int double_circuit_every = 15;  // Leaves 15 boundary buses for every 8 ties.

struct Crossing {
  grid::BusIndex from = 0;
  grid::BusIndex to = 0;
  const Level* level = nullptr;
  double cost = 0;
};

struct Border {
  int first_area = 0;
  int second_area = 0;
  std::vector<Crossing> crossings;  ///< Cheapest first.
  int ties = 0;
};

/// Every pair of areas with neighbouring buses, longest border first.
std::vector<Border> find_borders(const Draft& draft, Random& random) {
  std::map<std::pair<int, int>, std::vector<Crossing>> found;
  for (const auto& [level, penalty] : {std::pair(&backbone, 0.0), {&regional, 0.8}, {&local, 4.0}}) {
    std::vector<grid::BusIndex> buses;
    std::vector<Place> places;
    for (grid::BusIndex bus = 0; bus < std::ssize(draft.grid.buses); ++bus) {
      if (draft.grid.buses[bus].base_kv == level->kv) {
        buses.push_back(bus);
        places.push_back(draft.places[bus]);
      }
    }
    for (const auto& [a, b] : neighbours(places)) {
      if (draft.area_of(buses[a]) != draft.area_of(buses[b])) {
        const double cost = penalty + distance_km(places[a], places[b]) / level->usual_length_km + random.unit();
        found[{draft.area_of(buses[a]), draft.area_of(buses[b])}].push_back({buses[a], buses[b], level, cost});
      }
    }
  }
  std::vector<Border> borders;
  for (auto& [areas, crossings] : found) {
    std::ranges::stable_sort(crossings, {}, &Crossing::cost);
    borders.push_back({areas.first, areas.second, std::move(crossings)});
  }
  std::ranges::stable_sort(borders, std::greater(), [](const Border& border) { return border.crossings.size(); });
  return borders;
}

/// Joins all areas, then gives each a second neighbour, then more up to the most, as far as the ties go.
std::vector<Border> choose_borders(std::vector<Border> borders, const Options& options) {
  boost::disjoint_sets_with_storage<> joined(options.areas);
  std::vector<int> degree(options.areas);
  std::vector<Border> chosen;
  const auto take_each = [&](const auto& wanted) {
    for (Border& border : borders) {
      const int a = border.first_area;
      const int b = border.second_area;
      if (!border.crossings.empty() && std::ssize(chosen) < options.ties && wanted(a, b, border.crossings.size())) {
        joined.union_set(a, b);
        ++degree[a];
        ++degree[b];
        chosen.push_back(std::exchange(border, {}));
      }
    }
  };
  const auto apart = [&](int a, int b, std::size_t) { return joined.find_set(a) != joined.find_set(b); };
  const auto lonely = [&](int a, int b, std::size_t) { return std::min(degree[a], degree[b]) < 2; };
  const auto below = [&](int a, int b, int most) { return std::max(degree[a], degree[b]) < most; };
  take_each([&](int a, int b, std::size_t length) { return apart(a, b, length) && below(a, b, 3); });
  take_each(apart);
  take_each([&](int a, int b, std::size_t length) { return lonely(a, b, length) && below(a, b, most_neighbours); });
  take_each(lonely);
  take_each([&](int a, int b, std::size_t length) { return length > 3 && below(a, b, most_neighbours); });
  return chosen;
}

/// The cheapest crossing whose buses have the fewest ties so far.
const Crossing& next_crossing(const Border& border, const std::vector<int>& ties_at_bus) {
  return *std::ranges::min_element(border.crossings, {}, [&](const Crossing& crossing) {
    return crossing.cost + 5.0 * (ties_at_bus[crossing.from] + ties_at_bus[crossing.to]);
  });
}

void schedule_trade(Draft& draft, const std::vector<Border>& borders, const Options& options, Random& random) {
  std::vector<double> load_mw(options.areas);
  for (const grid::Bus& bus : draft.grid.buses) {
    load_mw[bus.area - 1] += bus.pd_mw;
  }
  draft.exports_mw.assign(options.areas, 0);
  for (const Border& border : borders) {
    const double most_mw = std::min(120.0 * options.load_scale * border.ties,
                                    0.1 * std::min(load_mw[border.first_area], load_mw[border.second_area]));
    const double trade_mw = most_mw * random.between(-1, 1);
    draft.exports_mw[border.first_area] += trade_mw;
    draft.exports_mw[border.second_area] -= trade_mw;
  }
}

}  // namespace

void draw_ties(Draft& draft, const Options& options, Random& random) {
  std::vector<Border> borders = choose_borders(find_borders(draft, random), options);
  std::vector<int> ties_at_bus(draft.grid.buses.size());
  for (int left = options.ties, route = 1; left > 0; ++route) {
    // Every border gets a tie, and after that its share by length.
    Border& border = *std::ranges::min_element(
        borders, {}, [](const Border& each) { return each.ties / static_cast<double>(each.crossings.size()); });
    Crossing crossing = next_crossing(border, ties_at_bus);
    if (random.chance(0.5)) {
      std::swap(crossing.from, crossing.to);
    }
    const int circuits = border.ties > 0 && left > 1 && route % double_circuit_every == 0 ? 2 : 1;
    for (int circuit = 0; circuit < circuits; ++circuit) {
      draft.add_line(crossing.from, crossing.to, *crossing.level);
    }
    if (circuits == 1 && route % 25 == 4 && crossing.level != &local) {
      add_phase_shifter(draft.grid.branches.back().circuit, random);
    }
    ++ties_at_bus[crossing.from];
    ++ties_at_bus[crossing.to];
    border.ties += circuits;
    left -= circuits;
  }
  schedule_trade(draft, borders, options, random);
}

}  // namespace tieline::synth
