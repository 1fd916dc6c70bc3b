#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "synth/random.hpp"

namespace tieline::synth {

/// Whole metres, so that triangulation is exact.
struct Place {
  std::int32_t x_m = 0;
  std::int32_t y_m = 0;
};

struct Territory {
  double west_m = 0;
  double south_m = 0;
  double width_m = 0;
  double height_m = 0;
};

/// Two positions in a list of places, the lower first.
using Route = std::pair<int, int>;

double distance_km(Place a, Place b);

/// Tiles a square with one rectangle per area, all with the same density of buses.
std::vector<Territory> divide_land(std::span<const int> area_buses);

/// `count` distinct places in random order, so that any first few of them are spread over the territory too.
std::vector<Place> scatter(const Territory& territory, int count, Random& random);

/// The Delaunay triangulation: every pair of neighbours, sorted.
std::vector<Route> neighbours(std::span<const Place> places);

/// The pairs of neighbours that have no way round by two legs each shorter than `detour` times the direct one.
/// At 1 that is the relative neighbourhood graph, and below 1 a denser mesh. Each is planar and connected.
std::vector<Route> mesh(std::span<const Place> places, double detour);

}  // namespace tieline::synth
