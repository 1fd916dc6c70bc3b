#include "study/last_state.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/malformed.hpp"
#include "grid/model/pockets.hpp"
#include "solver/area/starts.hpp"
#include "solver/islands/division.hpp"
#include "solver/islands/open_area.hpp"
#include "solver/results/saved_state.hpp"
#include "solver/side_by_side.hpp"
#include "solver/switched_solver.hpp"

namespace tieline::study {
namespace {

using solver::Mode;
using solver::Node;

solver::Seed published_state(const solver::AreaAtSnapshot& area, const LastSolution& last) {
  const solver::Division division(area.solver, area.grid, solver::Division::Terms::of(last.base));
  const solver::Network& whole = *division.whole().network;
  solver::Seed seed{solver::flat_state(whole), std::vector<std::uint8_t>(whole.node_count())};
  const solver::Division::Islands islands = division.islands_in(last.base, last.area.islands());
  for (const solver::AreaIsland& island : islands.all) {
    if (island.saved == nullptr) {
      continue;
    }
    const solver::Network& network = *island.model.network;
    const solver::State state = solver::load_base(*island.saved, network);
    for (Node bus = 0; bus < network.bus_count(); ++bus) {
      if (network.energised[bus] != 0) {
        const Node there = island.model.in_area(&grid::Selection::buses, bus);
        seed.state.vm[there] = state.vm[bus];
        seed.state.va[there] = state.va[bus] + island.result.rotation_rad();
        seed.state.modes[there] = state.modes[bus];
        seed.energised[there] = 1;
      }
    }
  }
  return seed;
}

/// Islands have angles of their own, which are no start once something has joined them.
bool may_rejoin(const solver::Network& before, const solver::Network& now, const LastSolution& last) {
  const bool was_split =
      last.area.islands_size() > 1 || std::ranges::count(last.base.islands(), false, &peer::Island::de_energised) > 1;
  return was_split && !std::ranges::equal(before.lines, now.lines, {}, &solver::Line::live, &solver::Line::live);
}

/// A grid states a plant's limit by its units' reactive power, which does nothing else while they regulate.
void store(const solver::State& state, const solver::Network& network, grid::Grid& grid) {
  const std::vector<grid::BusIndex> gauges = grid::gauges_of_outsiders(grid);  // Their voltages are more than a start.
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    grid.buses[bus].vm_pu = std::ranges::count(gauges, bus) > 0 ? grid.buses[bus].vm_pu : state.vm[bus];
    grid.buses[bus].va_deg = state.va[bus] * 180 / std::numbers::pi;
  }
  for (std::size_t row = 0; row < grid.generators.size(); ++row) {
    const solver::Unit& unit = network.units[row];
    const Node bus = unit.controller.value_or(unit.bus);
    const Mode mode = state.modes[bus];
    const double limit = mode == Mode::at_q_max ? unit.q_max : unit.q_min;
    if (unit.running && unit.may_regulate && network.buses[bus].plant.regulates &&
        (mode == Mode::at_q_max || mode == Mode::at_q_min) && std::isfinite(limit)) {
      grid.generators[row].qg_mvar = limit * network.base_mva;
    }
  }
}

/// Only the search for the base case differs from the `plain` one, so outages and reads see the model as it is.
class ResumedCase final : public solver::AreaCase {
 public:
  ResumedCase(std::shared_ptr<const AreaCase> plain, std::shared_ptr<const AreaCase> resumed,
              std::optional<std::uint32_t> reference_piece)
      : plain_(std::move(plain)), resumed_(std::move(resumed)), reference_piece_(reference_piece) {}

  [[nodiscard]] const peer::Outline& outline() const override { return resumed_->outline(); }

  [[nodiscard]] solver::Reply answer(const peer::Question& question, solver::AnswerId id) const override {
    return solver::answer_each(question, id, [&](const peer::Question& each) {
      const bool keeps_reference = !each.path().scope().gives_reference() ||
                                   (reference_piece_ && std::ranges::count(each.pieces(), *reference_piece_) > 0);
      return (each.has_path() && keeps_reference ? resumed_ : plain_)->answer(each, id);
    });
  }

  [[nodiscard]] std::shared_ptr<const solver::AreaBase> settle(const peer::BaseResult& base,
                                                               const center::Detail& detail) const override {
    return plain_->settle(base, detail);
  }

 private:
  std::shared_ptr<const AreaCase> plain_;
  std::shared_ptr<const AreaCase> resumed_;
  std::optional<std::uint32_t> reference_piece_;  ///< Set if the area's reference bus still has the model's angle.
};

}  // namespace

std::shared_ptr<const solver::AreaCase> open_at_last_state(const Inputs& now, solver::AreaAtSnapshot area,
                                                           const LastSolution& last) {
  auto plain = solver::open_area(area.solver, area.grid, now.solver->model().grid);
  if (!last.inputs || last.inputs->names.model() != now.names.model()) {
    return plain;
  }
  const Physics physics = now.solver->physics();
  const solver::AreaAtSnapshot before = solver::at_snapshot(*last.inputs->solver, last.inputs->readings);
  const solver::Network network = solver::build_network(area.grid, physics);
  solver::Seed seed;
  // After an amendment of the physics, the saved state may not fit.
  if (!std::ranges::equal(before.grid.buses, area.grid.buses, {}, &grid::Bus::number, &grid::Bus::number) ||
      may_rejoin(solver::build_network(before.grid, physics), network, last) ||
      flaw_in([&] { seed = published_state(before, last); })) {
    return plain;
  }
  const solver::State stored = solver::stored_state(area.grid, network);
  const solver::State start = solver::seeded_state(seed, network, stored);
  store(start, network, area.grid);
  constexpr double rounding_rad = 1e-9;
  std::optional<std::uint32_t> reference_piece;
  if (const std::optional<Node> bus = solver::reference_bus(network);
      bus && std::abs(start.va[*bus] - stored.va[*bus]) < rounding_rad) {
    reference_piece = solver::Pieces(network).piece_of(*bus);
  }
  return std::make_shared<const ResumedCase>(
      std::move(plain), solver::open_area(area.solver, std::move(area.grid), now.solver->model().grid),
      reference_piece);
}

}  // namespace tieline::study
