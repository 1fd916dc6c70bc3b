#include "solver/islands/shared_circuits.hpp"

#include <algorithm>
#include <array>

#include "grid/model/agreement.hpp"
#include "grid/model/moves.hpp"
#include "solver/area/network.hpp"

namespace tieline::solver {
namespace {

/// The other half of a tie, if its peer declares one.
peer::Half* counterpart(const peer::Half& half, PerCenter<peer::Outline>& outlines) {
  const auto outline = outlines.find(CenterId{half.peer()});
  if (outline == outlines.end()) {
    return nullptr;
  }
  auto& halves = *outline->second.mutable_halves();
  const auto found = std::ranges::lower_bound(halves, half.id(), {}, &peer::Half::id);
  return found == halves.end() || found->id() != half.id() ? nullptr : &*found;
}

}  // namespace

grid::Circuit circuit_of(const peer::Half& half) {
  return {.r_pu = half.r_pu(),
          .x_pu = half.x_pu(),
          .b_pu = half.b_pu(),
          .g_pu = half.g_pu(),
          .g_asym_pu = half.g_asym_pu(),
          .b_asym_pu = half.b_asym_pu()};
}

void state_circuit(const grid::Circuit& circuit, peer::Half& half) {
  half.set_r_pu(circuit.r_pu);
  half.set_x_pu(circuit.x_pu);
  half.set_b_pu(circuit.b_pu);
  half.set_g_pu(circuit.g_pu);
  half.set_g_asym_pu(circuit.g_asym_pu);
  half.set_b_asym_pu(circuit.b_asym_pu);
}

bool same_values(const grid::Circuit& a, const grid::Circuit& b) {
  using grid::Circuit;
  return std::ranges::all_of(std::array{&Circuit::r_pu, &Circuit::x_pu, &Circuit::b_pu, &Circuit::g_pu,
                                        &Circuit::g_asym_pu, &Circuit::b_asym_pu},
                             [&](auto value) { return grid::same_tie_value(a.*value, b.*value); });
}

std::vector<int> share_circuits(const peer::Circuits& offered, grid::Grid& grid) {
  std::vector<int> changed;
  for (const peer::Half& half : offered.halves()) {
    const auto tie = std::ranges::find(grid.ties, TieId{half.id()}, &grid::HalfTie::id);
    const auto is_offered = [&](const grid::Circuit& circuit) {
      return same_values(rebased(circuit, grid.base_mva, usual_base_mva), circuit_of(half));
    };
    const grid::Circuit* const untapped =
        tie == grid.ties.end() || tie->own_half ? nullptr : grid::untapped_circuit(grid, *tie);
    if (untapped == nullptr || is_offered(*untapped)) {
      continue;
    }
    const auto position = static_cast<int>(tie - grid.ties.begin());
    const std::vector<grid::Circuit> circuits = grid::tapped_circuits(grid, position);
    if (const auto found = std::ranges::find_if(circuits, is_offered); found != circuits.end()) {
      auto placement = std::make_shared<grid::Placement>(*grid.placement);
      placement->untapped_ties[tie->id] = *found;
      grid.placement = std::move(placement);
      changed.push_back(position);
    }
  }
  return changed;
}

Task<peer::Circuits> agree_on_circuits(Channel& channel, PerCenter<peer::Outline>& outlines) {
  PerCenter<peer::Question> offers;
  for (const auto& [center, outline] : outlines) {
    for (const peer::Half& half : outline.halves()) {
      const peer::Half* const other = half.own_half() ? nullptr : counterpart(half, outlines);
      if (other != nullptr && !same_values(circuit_of(half), circuit_of(*other))) {
        peer::Half& offer = *offers[CenterId{half.peer()}].mutable_circuits()->add_halves();
        offer.set_id(half.id());
        offer.set_peer(half.peer());
        state_circuit(circuit_of(half), offer);
      }
    }
  }
  peer::Circuits shared;
  if (offers.empty()) {
    co_return shared;
  }
  channel.questions = offers;
  co_await channel.exchange();
  TieSet settled;
  for (const auto& [center, question] : offers) {
    const auto& taken = channel.answers->at(center).circuits().halves();
    for (const peer::Half& offer : question.circuits().halves()) {
      const auto declared = std::ranges::find(taken, offer.id(), &peer::Half::id);
      if (declared != taken.end() && settled.insert(offer.id()).second) {
        peer::Half& half = *counterpart(offer, outlines);
        state_circuit(circuit_of(*declared), half);
        half.set_own_half(declared->own_half());
        *shared.add_halves() = offer;
      }
    }
  }
  co_return shared;
}

}  // namespace tieline::solver
