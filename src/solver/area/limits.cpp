#include "solver/area/limits.hpp"

#include <cmath>
#include <functional>
#include <string_view>

namespace tieline::solver {
namespace {

/// Half the tolerance, which leaves the other half to the residuals.
constexpr double band_pu = set_point_tolerance_pu / 2;

std::size_t hash_of(std::span<const Mode> modes) {
  return std::hash<std::string_view>{}({reinterpret_cast<const char*>(modes.data()), modes.size()});
}

Breach breach_at(Node bus, const Plant& plant, Mode mode, double vm, double reactive) {
  if (mode == Mode::holding) {
    const double over = reactive - plant.q_max;
    const double under = plant.q_min - reactive;
    return {bus, over > under ? Mode::at_q_max : Mode::at_q_min, std::max(over, under)};
  }
  const bool at_max = mode == Mode::at_q_max;
  const Mode opposite = at_max ? Mode::at_q_min : Mode::at_q_max;
  return {bus, plant.q_max > plant.q_min ? Mode::holding : opposite,
          at_max ? vm - plant.set_point : plant.set_point - vm};
}

}  // namespace

std::vector<Breach> find_breaches(const Network& network, const State& state, std::span<const Complex> powers) {
  std::vector<Breach> breaches;
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    if (state.modes[bus] != Mode::scheduled) {
      const Bus& here = network.buses[bus];
      const Breach breach =
          breach_at(bus, here.plant, state.modes[bus], state.vm[bus], (powers[bus] + here.load).imag());
      if (breach.size > band_pu) {
        breaches.push_back(breach);
      }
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

void Switcher::mend(std::vector<Breach> breaches, double share, std::vector<Mode>& modes) {
  tried_.push_back(hash_of(modes));
  std::ranges::stable_sort(breaches, std::greater{}, &Breach::size);
  const auto try_switching = [&](std::span<const Breach> chosen) {
    std::vector<Mode> next = modes;
    for (const Breach& breach : chosen) {
      next[breach.bus] = breach.wanted;
    }
    const bool fresh = std::ranges::find(tried_, hash_of(next)) == tried_.end();
    if (fresh) {
      modes = std::move(next);
    }
    return fresh;
  };
  for (auto count = static_cast<std::size_t>(std::ceil(share * static_cast<double>(breaches.size()))); count > 1;
       count = (count + 3) / 4) {
    if (try_switching(std::span(breaches).first(count))) {
      return;
    }
  }
  for (const Breach& breach : breaches) {
    if (try_switching({&breach, 1})) {
      return;
    }
  }
  // The other areas have moved on since, so an earlier set may be the right one now.
  ++repeats_;
  modes[breaches.front().bus] = breaches.front().wanted;
}

}  // namespace tieline::solver
