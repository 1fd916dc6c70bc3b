#include "solver/islands/idle_units.hpp"

#include <algorithm>
#include <ranges>
#include <set>

#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

std::set<int> pieces_with_slack(const Network& network, const Pieces& pieces) {
  std::set<int> names;
  for (const Unit& unit : network.units) {
    if (unit.running && unit.weight > 0 && pieces.piece_of(unit.bus) >= 0) {
      names.insert(pieces.piece_of(unit.bus));
    }
  }
  return names;
}

}  // namespace

void declare_slack(const grid::Grid& registered, const Network& network, const Pieces& pieces, peer::Outline& outline) {
  // A reference of a later rank is only somebody's choice of an angle.
  outline.set_has_first_reference(
      std::ranges::any_of(network.buses, [](const Bus& bus) { return bus.is_reference && bus.reference_rank == 0; }));
  outline.set_has_outside_tie(std::ranges::count(registered.ties, CenterId{}, &grid::HalfTie::peer) > 0);
  const std::set<int> sharing = pieces_with_slack(network, pieces);
  outline.set_has_idle_untied_piece(std::ranges::any_of(pieces.all() | std::views::keys, [&](int name) {
    return name >= network.tie_count() && !sharing.contains(name);
  }));
  for (peer::Half& half : *outline.mutable_halves()) {
    half.set_reaches_slack(half.breaker() == peer::Half::CLOSED && sharing.contains(static_cast<int>(half.piece())));
  }
}

bool has_slack(const Part& part, const PerCenter<peer::Outline>& outlines) {
  bool found = false;
  for_each_half(part, outlines, [&](CenterId, const peer::Half& half) { found = found || half.reaches_slack(); });
  return found;
}

bool are_whole_case(const PerCenter<peer::Outline>& outlines) {
  return std::ranges::any_of(outlines | std::views::values, &peer::Outline::has_first_reference) &&
         std::ranges::none_of(outlines | std::views::values, &peer::Outline::has_outside_tie);
}

IdleUnits choose_idle_units(const std::vector<Part>& parts, const PerCenter<peer::Outline>& outlines) {
  if (are_whole_case(outlines)) {
    return {};
  }
  IdleUnits idle{.share = std::ranges::any_of(outlines | std::views::values, &peer::Outline::has_idle_untied_piece)};
  for (const Part& part : parts) {
    if (has_slack(part, outlines)) {
      for_each_half(part, outlines, [&](CenterId, const peer::Half& half) { idle.ties_with_slack.Add(half.id()); });
    } else {
      idle.share = idle.share || part.has_unit;
    }
  }
  sort_unique(idle.ties_with_slack);
  return idle.share ? idle : IdleUnits();
}

void let_idle_units_share(const IdleUnits& idle, const Network& network, const Pieces& pieces, grid::Grid& grid) {
  std::set<int> with_slack = pieces_with_slack(network, pieces);
  for (const int tie : live_ties(network)) {
    if (!idle.share_behind(raw(grid.ties[tie].id))) {
      with_slack.insert(pieces.piece_of(grid.ties[tie].bus));
    }
  }
  for (grid::Generator& unit : grid.generators) {
    unit.always_shares = !with_slack.contains(pieces.piece_of(unit.bus));
  }
}

}  // namespace tieline::solver
