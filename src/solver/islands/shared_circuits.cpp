#include "solver/islands/shared_circuits.hpp"

#include <algorithm>
#include <array>
#include <map>
#include <ranges>

#include "grid/model/agreement.hpp"
#include "grid/model/moves.hpp"
#include "solver/area/network.hpp"

namespace tieline::solver {
namespace {

constexpr std::array circuit_values{&grid::Circuit::x_pu, &grid::Circuit::r_pu,      &grid::Circuit::b_pu,
                                    &grid::Circuit::g_pu, &grid::Circuit::b_asym_pu, &grid::Circuit::g_asym_pu};

/// The order of a table's steps: by the first value in which they differ by more than two owners' roundings do.
bool precedes(const grid::Circuit& a, const grid::Circuit& b) {
  for (const auto value : circuit_values) {
    if (!grid::same_tie_value(a.*value, b.*value)) {
      return a.*value < b.*value;
    }
  }
  return false;
}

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

const peer::Half* find_half(const google::protobuf::RepeatedPtrField<peer::Half>& halves, std::uint32_t id) {
  const auto found = std::ranges::find(halves, id, &peer::Half::id);
  return found == halves.end() ? nullptr : &*found;
}

void add_offer(const peer::Half& half, CenterId taker, PerCenter<peer::Question>& offers) {
  peer::Half& offer = *offers[taker].mutable_circuits()->add_halves();
  offer.set_id(half.id());
  offer.set_peer(raw(taker));
  state_circuit(circuit_of(half), offer);
}

void note_taken(const peer::Half& offer, const peer::Half& declared, PerCenter<peer::Outline>& outlines,
                peer::Circuits& shared) {
  peer::Half& half = *counterpart(offer, outlines);
  state_circuit(circuit_of(declared), half);
  half.set_own_half(declared.own_half());
  *shared.add_halves() = offer;
}

/// For the ties whose owners both have a table, and have taken nothing. If the two tables overlap, both have the later
/// of their first steps.
PerCenter<peer::Question> offers_of_steps(const PerCenter<peer::Question>& asked, const auto& answers,
                                          const PerCenter<peer::Outline>& outlines) {
  std::map<std::uint32_t, std::map<CenterId, const peer::Half*>> first_steps;
  for (const auto& [center, question] : asked) {
    for (const peer::Half& step : answers.at(center).circuits().first_steps()) {
      if (find_half(outlines.at(center).halves(), step.id()) != nullptr) {
        first_steps[step.id()][center] = &step;
      }
    }
  }
  PerCenter<peer::Question> offers;
  for (const auto& [id, by_owner] : first_steps) {
    if (by_owner.size() == 2) {
      const peer::Half* const later = std::ranges::max(by_owner | std::views::values, precedes,
                                                       [](const peer::Half* step) { return circuit_of(*step); });
      for (const auto& [owner, step] : by_owner) {
        add_offer(*later, owner, offers);
      }
    }
  }
  return offers;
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
  return std::ranges::all_of(circuit_values, [&](auto value) { return grid::same_tie_value(a.*value, b.*value); });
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

void add_first_steps(const peer::Circuits& offered, const grid::Grid& grid, peer::Circuits& answer) {
  for (const peer::Half& half : offered.halves()) {
    const auto tie = std::ranges::find(grid.ties, TieId{half.id()}, &grid::HalfTie::id);
    if (tie == grid.ties.end() || tie->own_half || grid::untapped_circuit(grid, *tie) == nullptr ||
        find_half(answer.halves(), half.id()) != nullptr) {
      continue;
    }
    const std::vector<grid::Circuit> circuits = grid::tapped_circuits(grid, static_cast<int>(tie - grid.ties.begin()));
    if (!circuits.empty()) {
      peer::Half& step = *answer.add_first_steps();
      step.set_id(half.id());
      state_circuit(rebased(std::ranges::min(circuits, precedes), grid.base_mva, usual_base_mva), step);
    }
  }
}

Task<peer::Circuits> agree_on_circuits(Channel& channel, PerCenter<peer::Outline>& outlines) {
  PerCenter<peer::Question> offers;
  for (const auto& [center, outline] : outlines) {
    for (const peer::Half& half : outline.halves()) {
      const peer::Half* const other = half.own_half() ? nullptr : counterpart(half, outlines);
      if (other != nullptr && !same_values(circuit_of(half), circuit_of(*other))) {
        add_offer(half, CenterId{half.peer()}, offers);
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
    for (const peer::Half& offer : question.circuits().halves()) {
      const peer::Half* const declared = find_half(channel.answers->at(center).circuits().halves(), offer.id());
      if (declared != nullptr && settled.insert(offer.id()).second) {
        note_taken(offer, *declared, outlines, shared);
      }
    }
  }
  offers = offers_of_steps(offers, *channel.answers, outlines);
  if (offers.empty()) {
    co_return shared;
  }
  channel.questions = offers;
  co_await channel.exchange();
  for (const auto& [center, question] : offers) {
    for (const peer::Half& offer : question.circuits().halves()) {
      if (const peer::Half* const declared = find_half(channel.answers->at(center).circuits().halves(), offer.id())) {
        note_taken(offer, *declared, outlines, shared);
      }
    }
  }
  co_return shared;
}

}  // namespace tieline::solver
