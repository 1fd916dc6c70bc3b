#include "solver/newton/islands.hpp"

#include <algorithm>
#include <map>

#include "solver/area/disjoint_sets.hpp"
#include "solver/area/pieces.hpp"

namespace tieline::solver {
namespace {

using PieceId = std::pair<CenterId, std::uint32_t>;
/// An island's pieces, or all of them.
using PieceMap = std::map<PieceId, peer::PieceSurvey>;

bool carries(const peer::Half& half, const TieSet& dead) {
  return half.breaker() == peer::Half::CLOSED && !dead.contains(half.id());
}

std::map<int, PieceMap> islands_of(const PieceMap& pieces, const PerCenter<peer::Outline>& outlines,
                                   const TieSet& dead) {
  std::map<PieceId, int> numbers;
  for (const auto& [id, piece] : pieces) {
    numbers.emplace(id, static_cast<int>(numbers.size()));
  }
  DisjointSets sets(static_cast<int>(numbers.size()));
  std::map<std::uint32_t, int> first_ends;
  for (const auto& [center, outline] : outlines) {
    for (const peer::Half& half : outline.halves()) {
      if (carries(half, dead)) {
        const int piece = numbers.at({center, half.piece()});
        sets.join(piece, first_ends.try_emplace(half.id(), piece).first->second);
      }
    }
  }
  std::map<int, PieceMap> islands;
  for (const auto& [id, piece] : pieces) {
    islands[sets.find(numbers[id])].emplace(id, piece);
  }
  return islands;
}

peer::PieceSurvey whole_of(const PieceMap& island) {
  peer::PieceSurvey whole;
  for (const auto& [id, piece] : island) {
    absorb(whole, piece);
  }
  return whole;
}

/// The first center with a piece that `has` it or, failing that, with the largest unit.
CenterId center_with(const PieceMap& island, bool (peer::PieceSurvey::*has)() const) {
  auto found = std::ranges::find_if(island, [&](const auto& each) { return (each.second.*has)(); });
  if (found == island.end()) {
    found = std::ranges::max_element(island, {}, [](const auto& each) { return std::get<2>(rank_of(each.second)); });
  }
  return found->first.first;
}

MainIsland scope_out(const PieceMap& island, const PerCenter<peer::Outline>& outlines, const TieSet& dead,
                     Physics physics) {
  MainIsland main;
  for (const auto& [center, outline] : outlines) {
    peer::Scope& scope = main.scopes[center];
    for (const peer::Half& half : outline.halves()) {
      if (carries(half, dead) && island.contains({center, half.piece()})) {
        main.live_ties.insert(half.id());
      } else if (half.breaker() == peer::Half::CLOSED) {
        scope.add_dead_ties(half.id());
      }
    }
  }
  if (main.live_ties.empty()) {
    const auto [center, piece] = island.begin()->first;
    main.scopes[center].set_whole_island(piece);
  }
  main.scopes[center_with(island, &peer::PieceSurvey::has_reference)].set_gives_reference(true);
  if (physics.slack == SlackRule::reference) {
    main.scopes[center_with(island, &peer::PieceSurvey::has_reference_unit)].set_takes_slack(true);
  }
  return main;
}

}  // namespace

std::optional<MainIsland> main_island(const PerCenter<peer::Outline>& outlines, const TieSet& dead, Physics physics) {
  const auto any = [&](bool (peer::Outline::*has)() const) {
    return std::ranges::any_of(outlines, [&](const auto& each) { return (each.second.*has)(); });
  };
  if (any(&peer::Outline::wants_survey) && any(&peer::Outline::has_untied_piece)) {
    return std::nullopt;
  }
  PieceMap pieces;
  for (const auto& [center, outline] : outlines) {
    for (const peer::Half& half : outline.halves()) {
      if (half.breaker() == peer::Half::CLOSED) {
        peer::PieceSurvey& piece = pieces[{center, half.piece()}];
        piece.set_piece(half.piece());
        piece.set_has_reference(half.reaches_reference());
        piece.set_has_reference_unit(half.reaches_reference_unit());
      }
    }
  }
  const peer::PieceSurvey whole = whole_of(pieces);
  const bool has_reference = physics.slack == SlackRule::reference ? whole.has_reference_unit() : whole.has_reference();
  if (!has_reference || islands_of(pieces, outlines, dead).size() != 1) {
    return std::nullopt;
  }
  return scope_out(pieces, outlines, dead, physics);
}

MainIsland main_island(const PerCenter<peer::Outline>& outlines, const TieSet& dead, Physics physics,
                       const PerCenter<peer::NewtonAnswer>& surveys) {
  PieceMap pieces;
  for (const auto& [center, survey] : surveys) {
    for (const peer::PieceSurvey& piece : survey.pieces()) {
      pieces[{center, piece.piece()}] = piece;
    }
  }
  const auto islands = islands_of(pieces, outlines, dead);
  const auto main =
      std::ranges::max_element(islands, {}, [](const auto& island) { return rank_of(whole_of(island.second)); });
  if (main == islands.end() || !whole_of(main->second).has_largest_pmax_mw()) {
    return {.has_unit = false};
  }
  return scope_out(main->second, outlines, dead, physics);
}

}  // namespace tieline::solver
