#include "synth/geography.hpp"

#include <algorithm>
#include <boost/polygon/voronoi.hpp>
#include <cmath>
#include <numeric>

namespace tieline::synth {
namespace {

constexpr double metres_between_buses = 10'000;

void divide(const Territory& land, std::span<const int> area_buses, std::vector<Territory>& out) {
  if (area_buses.size() == 1) {
    out.push_back(land);
    return;
  }
  const double total = std::accumulate(area_buses.begin(), area_buses.end(), 0.0);
  std::size_t first_count = 1;
  double first_buses = area_buses[0];
  while (first_count + 1 < area_buses.size() && first_buses + area_buses[first_count] / 2.0 < total / 2) {
    first_buses += area_buses[first_count++];
  }
  Territory first = land;
  Territory second = land;
  if (land.width_m > land.height_m) {
    first.width_m *= first_buses / total;
    second.west_m += first.width_m;
    second.width_m -= first.width_m;
  } else {
    first.height_m *= first_buses / total;
    second.south_m += first.height_m;
    second.height_m -= first.height_m;
  }
  divide(first, area_buses.first(first_count), out);
  divide(second, area_buses.subspan(first_count), out);
}

}  // namespace

double distance_km(Place a, Place b) {
  const double east = a.x_m - b.x_m;
  const double north = a.y_m - b.y_m;
  return std::sqrt(east * east + north * north) / 1000;
}

std::vector<Territory> divide_land(std::span<const int> area_buses) {
  const double side_m = metres_between_buses * std::sqrt(std::accumulate(area_buses.begin(), area_buses.end(), 0.0));
  std::vector<Territory> territories;
  divide({.width_m = side_m, .height_m = side_m}, area_buses, territories);
  return territories;
}

std::vector<Place> scatter(const Territory& territory, int count, Random& random) {
  // One place in each of a third of the plots of a lattice: irregular, yet never two on the same spot.
  const int plots = 3 * count;
  const int columns = std::max(1, static_cast<int>(std::sqrt(plots * territory.width_m / territory.height_m)));
  const int rows = (plots + columns - 1) / columns;
  const std::vector<int> chosen = random.permutation(rows * columns);
  // Every district of 4 by 4 plots has its first place listed before any has its second.
  std::vector<int> in_district(chosen.size());
  std::vector<double> precedence;
  for (const int plot : std::span(chosen).first(count)) {
    precedence.push_back(-in_district[plot / columns / 4 * columns + plot % columns / 4]++);
  }
  std::vector<Place> places;
  for (const int index : largest_first(precedence)) {
    const auto [row, column] = std::div(chosen[index], columns);
    const double east = (column + random.between(0.15, 0.85)) / columns;
    const double north = (row + random.between(0.15, 0.85)) / rows;
    places.push_back({static_cast<std::int32_t>(territory.west_m + east * territory.width_m),
                      static_cast<std::int32_t>(territory.south_m + north * territory.height_m)});
  }
  return places;
}

std::vector<Route> neighbours(std::span<const Place> places) {
  boost::polygon::default_voronoi_builder builder;
  for (const Place place : places) {
    builder.insert_point(place.x_m, place.y_m);
  }
  boost::polygon::voronoi_diagram<double> diagram;
  builder.construct(&diagram);
  std::vector<Route> routes;
  for (const auto& edge : diagram.edges()) {
    const Route route(edge.cell()->source_index(), edge.twin()->cell()->source_index());
    if (route.first < route.second) {
      routes.push_back(route);
    }
  }
  std::ranges::sort(routes);
  return routes;
}

std::vector<Route> mesh(std::span<const Place> places, double detour) {
  std::vector<Route> routes = neighbours(places);
  std::vector<std::vector<int>> near(places.size());
  for (const auto& [a, b] : routes) {
    near[a].push_back(b);
    near[b].push_back(a);
  }
  std::erase_if(routes, [&](const Route& route) {
    const Place a = places[route.first];
    const Place b = places[route.second];
    const double leg_km = detour * distance_km(a, b);
    const auto lies_between = [&](int other) {
      return std::max(distance_km(a, places[other]), distance_km(b, places[other])) < leg_km;
    };
    return std::ranges::any_of(near[route.first], lies_between) ||
           std::ranges::any_of(near[route.second], lies_between);
  });
  return routes;
}

}  // namespace tieline::synth
