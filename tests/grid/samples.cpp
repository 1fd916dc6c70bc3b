#include "grid/samples.hpp"

#include <cmath>
#include <random>

#include "grid/formats/matpower/matpower.hpp"

namespace tieline::grid::samples {

Grid four_bus_grid() {
  return read_matpower(four_buses, "case.m");
}

std::string replaced(std::string_view text, std::string_view old_part, std::string_view new_part) {
  const std::size_t place = text.find(old_part);
  check(place != std::string_view::npos && place == text.rfind(old_part), "the part to replace stands once");
  return std::string(text).replace(place, old_part.size(), new_part);
}

Grid random_grid(std::uint64_t seed, int buses) {
  std::mt19937_64 random(seed);
  const auto between = [&](double low, double high) { return std::uniform_real_distribution(low, high)(random); };
  const auto one_in = [&](unsigned chances) { return random() % chances == 0; };
  Grid grid{.base_mva = between(10, 1000)};
  const auto join = [&](BusIndex from, BusIndex to, bool in_service) {
    grid.branches.push_back(
        {static_cast<std::int32_t>(grid.branches.size() + 1),
         from,
         to,
         {between(0, 0.05), between(0.1, 0.5), between(0, 1), Ratings{between(0, 99), between(0, 99), between(0, 99)},
          one_in(3) ? between(0.9, 1.1) : 1, one_in(5) ? between(-30, 30) : 0, in_service}});
  };
  for (BusIndex bus = 0; bus < buses; ++bus) {
    grid.buses.push_back({(bus % 2 == 0 ? 1 : 5'000'000'000) + bus * 7, bus == 0 ? BusType::reference : BusType::pv,
                          one_in(3) ? 0 : between(-5, 90), between(-9, 9), between(0, 1), between(-9, 9), 1,
                          between(0.9, 1.1), between(-90, 90), between(1, 765), 1 + bus % 3, between(1, 1.2),
                          between(0.8, 1)});
    if (bus == 0 || one_in(3)) {
      grid.generators.push_back({static_cast<std::int32_t>(grid.generators.size() + 1), bus, between(0, 99),
                                 between(-9, 9), one_in(4) ? HUGE_VAL : between(0, 99), between(-99, 0),
                                 between(0.95, 1.05), !one_in(6), between(99, 200), between(0, 9)});
    }
    if (one_in(10)) {
      grid.dc_terminals.push_back({bus + 1, bus, between(-99, 99), between(-9, 9), !one_in(3)});
    }
    if (bus > 0) {
      join(static_cast<BusIndex>(bus - 1 - random() % std::min(bus, 12)), bus, true);
    }
    if (bus > 0 && one_in(2)) {
      join(bus, static_cast<BusIndex>(random() % bus), !one_in(8));
    }
  }
  return grid;
}

std::string damaged(std::string_view text, std::uint64_t seed) {
  constexpr std::string_view letters = "\"',;.\t\r\n []{}()%=-+e019x\xff";
  std::mt19937_64 random(seed);
  std::string result(text);
  for (auto edits = 1 + random() % 4; edits > 0 && !result.empty(); --edits) {
    const std::size_t place = random() % result.size();
    const auto kind = random() % 4;
    if (kind == 0) {
      result.erase(place, random() % 30);
    } else if (kind == 1) {
      result.insert(random() % result.size(), result.substr(place, 20));
    } else {
      result.replace(place, kind - 2, 1, letters[random() % letters.size()]);
    }
  }
  return result;
}

}  // namespace tieline::grid::samples
