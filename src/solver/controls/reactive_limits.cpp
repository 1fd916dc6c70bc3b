#include "solver/controls/reactive_limits.hpp"

#include <array>
#include <cmath>
#include <cstring>
#include <functional>

#include "base/digest.hpp"
#include "solver/area/equations.hpp"

namespace tieline::solver {
namespace {

/// Half the tolerance, which leaves the other half to the residuals.
constexpr double band_pu = set_point_tolerance_pu / 2;

Mode opposite_limit(const Plant& plant, Mode limit) {
  const Mode opposite = limit == Mode::at_q_max ? Mode::at_q_min : Mode::at_q_max;
  return std::isinf(given_reactive(plant, opposite)) ? Mode::holding : opposite;
}

}  // namespace

std::vector<Breach> find_breaches(const PackedNetwork& network, std::span<const Mode> modes, std::span<const double> vm,
                                  std::span<const double> reactive) {
  // That of a plant that holds its voltage is a power. A base case is ten times as exact as an outage.
  const double holding_band_pu = network.impedance.narrowed(10 * band_pu) / 10;
  std::vector<Breach> breaches;
  for (const auto& [bus, end_coupling, load, plant] : network.regulators) {
    const Mode mode = modes[bus];
    const Wish wish = wish_of(mode, vm[bus] - plant.set_point, reactive[bus], plant.q_min, plant.q_max);
    if (wish.size > (mode == Mode::holding ? holding_band_pu : band_pu) && mode != Mode::scheduled) {
      breaches.push_back({bus, wish.mode, opposite_limit(plant, mode == Mode::holding ? wish.mode : mode), wish.size});
    }
  }
  return breaches;
}

void fit_modes(const Network& network, std::vector<Mode>& modes) {
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    const Plant& plant = network.buses[bus].plant;
    if (!plant.regulates) {
      modes[bus] = Mode::scheduled;
    } else if (modes[bus] == Mode::scheduled || std::isinf(modes[bus] == Mode::at_q_max ? plant.q_max : plant.q_min)) {
      modes[bus] = Mode::holding;
    }
  }
}

}  // namespace tieline::solver
