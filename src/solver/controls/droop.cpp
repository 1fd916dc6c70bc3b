#include "solver/controls/droop.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "solver/controls/reactive_limits.hpp"

namespace tieline::solver {
namespace {

/// In its first step a plant's voltage droops by this much over its reactive range. That outweighs most series
/// capacitors, and leaves a strained network nearly all its support.
constexpr double first_droop_pu = 0.05;
/// A wider range, or one with no limit, counts as this.
constexpr double widest_range_pu = 100;
/// A plant that keeps returning to a limit leaves it with its gain halved up to this many times.
constexpr int most_halvings = 3;
/// A gain does not grow in a step that takes the voltage past its setpoint by more than this.
constexpr double least_overshoot_pu = 1e-5;
/// This is as stiff as a link of no impedance.
constexpr double highest_gain_pu = 1e7;

double first_gain(const Plant& plant) {
  return std::min(plant.q_max - plant.q_min, widest_range_pu) / first_droop_pu;
}

double within_limits(const Plant& plant, double reactive) {
  return std::max(plant.q_min, std::min(reactive, plant.q_max));
}

Plant without_limits(Plant plant) {
  plant.q_max = std::numeric_limits<double>::infinity();
  plant.q_min = -plant.q_max;
  return plant;
}

}  // namespace

Droops::Droops(const Network& network, std::span<const double> reactive) {
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    if (const Plant& plant = network.buses[bus].plant; plant.regulates) {
      const bool has_range = plant.q_min < plant.q_max;
      plants_.push_back({.bus = bus,
                         .mode = has_range ? Mode::holding : Mode::at_q_max,
                         .reactive = within_limits(plant, reactive[bus]),
                         .gain = has_range ? first_gain(plant) : 0});
    }
  }
}

bool Droops::lift_limits(const Network& network, std::span<const double> vm, std::size_t rank) {
  const auto range_of = [&](const Droop* droop) {
    return network.buses[droop->bus].plant.q_max - network.buses[droop->bus].plant.q_min;
  };
  std::vector<Droop*> ranked;
  for (Droop& droop : plants_) {
    if (range_of(&droop) > 0) {
      ranked.push_back(&droop);
    }
  }
  if (rank <= ranks_by_range) {
    std::ranges::stable_sort(ranked, std::greater{}, range_of);
  } else {
    rank -= ranks_by_range;
    std::ranges::stable_sort(ranked, {}, [&](const Droop* droop) {
      return std::abs(network.buses[droop->bus].plant.set_point - vm[droop->bus]);
    });
  }
  if (rank > ranked.size()) {
    return false;
  }
  Droop& droop = *ranked[rank - 1];
  droop.is_unlimited = true;
  droop.gain = first_gain(without_limits(network.buses[droop.bus].plant));
  return true;
}

bool Droops::regulates() const {
  return std::ranges::count(plants_, Mode::holding, &Droop::mode) > 0;
}

void Droops::subtract_outputs(const Network& network, std::span<const double> vm, std::span<Complex> powers) const {
  for (const Droop& droop : plants_) {
    const Plant& plant = network.buses[droop.bus].plant;
    const double made = droop.reactive + droop.gain * (plant.set_point - vm[droop.bus]);
    powers[droop.bus] -= Complex(0, made - plant.scheduled.imag());
  }
}

double Droops::gain_at(Node bus) const {
  const auto found = std::ranges::lower_bound(plants_, bus, {}, &Droop::bus);
  return found != plants_.end() && found->bus == bus ? found->gain : 0;
}

void Droops::advance(const Network& network, std::span<const double> vm) {
  is_at_rest_ = true;
  for (Droop& droop : plants_) {
    is_at_rest_ &= droop.advance(network.buses[droop.bus].plant, vm[droop.bus]);
  }
}

double Droops::band_pu(std::uint32_t narrowing) {
  return first_droop_pu * std::exp2(-static_cast<double>(narrowing));
}

void Droops::narrow(const Network& network, std::span<const double> vm, std::uint32_t narrowing) {
  is_at_rest_ = false;
  for (Droop& droop : plants_) {
    const Plant& plant = network.buses[droop.bus].plant;
    if (const double range = plant.q_max - plant.q_min; range > 0) {
      const double middle = range < widest_range_pu ? plant.q_min + range / 2 : within_limits(plant, 0);
      const double gain = std::min(std::min(range, widest_range_pu) / band_pu(narrowing), highest_gain_pu);
      // A plant that holds up its bus will narrow its error with its band, so it is judged by the band that it had.
      const bool was_free = droop.gain > 0 && droop.reactive == middle;
      const double made = middle + (was_free ? std::min(droop.gain, gain) : gain) * (plant.set_point - vm[droop.bus]);
      const bool is_free = made == within_limits(plant, made);
      const Mode limit = made > middle ? Mode::at_q_max : Mode::at_q_min;
      droop.mode = is_free ? Mode::holding : limit;
      droop.gain = is_free ? gain : 0;
      droop.reactive = is_free ? middle : within_limits(plant, made);
    }
  }
}

// Behind a series capacitor a plant lowers its voltage by making more, and too long a step then leads the wrong way,
// back to the limit that the plant has left. So each return shortens its next steps, and slows their growth.
bool Droops::Droop::advance(Plant plant, double vm) {
  plant = is_unlimited ? without_limits(plant) : plant;
  const double last_error = std::exchange(error, plant.set_point - vm);
  const double made = reactive + gain * error;
  reactive = within_limits(plant, made);
  if (const Wish wish = wish_of(mode, -error, made, plant.q_min, plant.q_max); wish.size > 0) {
    mode = wish.mode;
    if (mode == Mode::holding) {
      gain = std::ldexp(first_gain(plant), -std::min(returns, most_halvings));
    } else {
      gain = 0;
      returns += std::exchange(last_limit, mode) == mode ? 1 : 0;
    }
    return false;
  }
  if (error * last_error >= 0 || std::abs(error) < least_overshoot_pu) {
    gain = std::min(gain * (1 + 1.0 / (1 + returns)), highest_gain_pu);
  }
  return mode != Mode::holding || std::abs(error) < set_point_tolerance_pu;
}

void Droops::give_modes(std::span<Mode> modes) const {
  for (const Droop& droop : plants_) {
    modes[droop.bus] = droop.mode;
  }
}

}  // namespace tieline::solver
