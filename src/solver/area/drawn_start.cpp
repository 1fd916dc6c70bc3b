#include "solver/area/drawn_start.hpp"

#include <bit>
#include <cmath>
#include <map>
#include <random>

namespace tieline::solver {
namespace {

/// An area draws a share of its plants to start at a limit, from this to all. With all holding their voltages, a series
/// capacitor between two would send every curve the same wrong way.
constexpr double least_share_at_limits = 0.2;
/// Such a plant starts up to this far from its setpoint.
constexpr double widest_clearance_pu = 0.1;

/// The standard fixes an engine's output, but not that of the distributions.
double between(std::minstd_rand& engine, double low, double high) {
  return std::lerp(low, high, static_cast<double>(engine()) / std::minstd_rand::modulus);
}

/// By values that depend neither on the MVA base nor on how the model numbers its rows.
std::minstd_rand engine_for(std::uint64_t draw, const Unit& unit, const Bus& bus) {
  const auto bits_of = [](double value) { return std::bit_cast<std::uint32_t>(static_cast<float>(value)); };
  std::seed_seq seed{static_cast<std::uint32_t>(draw), bits_of(unit.set_point),
                     bits_of(std::atan2(unit.scheduled.real(), unit.q_max)),
                     bits_of(std::atan2(unit.q_min, unit.q_max)), bits_of(bus.load_mw)};
  return std::minstd_rand(seed);
}

}  // namespace

void relieve_in_drawn_states(Problem& problem, std::uint64_t draw) {
  const Network& network = *problem.network;
  State& start = problem.start;
  std::minstd_rand common = engine_for(draw, {}, {});
  const double at_limits = between(common, least_share_at_limits, 1);
  std::map<Node, std::minstd_rand> engines;
  for (const Unit& unit : network.units) {
    if (unit.running) {
      engines.try_emplace(unit.controller.value_or(unit.bus), engine_for(draw, unit, network.buses[unit.bus]));
    }
  }
  std::vector<double> reactive(network.bus_count());
  for (auto& [bus, engine] : engines) {
    const Plant& plant = network.buses[bus].plant;
    const Mode limit = between(engine, 0, 1) < 0.5 ? Mode::at_q_max : Mode::at_q_min;
    start.modes[bus] = between(engine, 0, 1) < at_limits ? limit : Mode::holding;
    reactive[bus] = std::isinf(plant.q_max - plant.q_min) ? 0 : between(engine, plant.q_min, plant.q_max);
  }
  fit_modes(network, start.modes);
  relieve(problem, reactive);
  for (auto& [bus, engine] : engines) {
    if (const Mode mode = start.modes[bus]; mode == Mode::at_q_max || mode == Mode::at_q_min) {
      const double clearance = between(engine, 0, widest_clearance_pu);
      problem.set_point_relief[bus] =
          start.vm[bus] - network.buses[bus].plant.set_point + (mode == Mode::at_q_max ? clearance : -clearance);
    }
  }
}

}  // namespace tieline::solver
