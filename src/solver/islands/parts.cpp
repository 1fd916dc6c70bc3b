#include "solver/islands/parts.hpp"

#include <algorithm>
#include <map>

#include "grid/model/pockets.hpp"
#include "solver/area/disjoint_sets.hpp"

namespace tieline::solver {
namespace {

using Question = peer::SurveyQuestion;

/// Of the centers whose pieces have it, the one with the lowest rank, and then with the lowest number.
std::optional<CenterId> first_with(const Part& part, const PerCenter<peer::Outline>& outlines,
                                   bool (peer::Half::*has)() const, std::uint32_t (peer::Half::*rank)() const) {
  std::optional<std::pair<std::uint32_t, CenterId>> first;
  for_each_half(part, outlines, [&](CenterId center, const peer::Half& half) {
    if (const std::pair claim((half.*rank)(), center); (half.*has)() && (!first || claim < *first)) {
      first = claim;
    }
  });
  return first ? std::optional(first->second) : std::nullopt;
}

bool has_only_outsiders(const Part& part, const PerCenter<peer::Outline>& outlines) {
  bool has_other = false;
  for_each_half(part, outlines, [&](CenterId, const peer::Half& half) {
    has_other = has_other || (half.reaches_reference_unit() && half.reference_unit_rank() != grid::outsider_rank);
  });
  return !has_other;
}

Task<CenterId> center_of_largest_unit(Survey& survey, const Part& part, const PerCenter<peer::Outline>& outlines) {
  std::vector<PieceNames> rivals;
  for_each_half(part, outlines, [&](CenterId center, const peer::Half& half) {
    if (half.reaches_unit() && (rivals.empty() || !rivals.back().contains(center))) {
      rivals.push_back({{center, part.pieces.at(center)}});
    }
  });
  const std::size_t winner = co_await survey.greatest(rivals, Question::LARGEST_PMAX);
  co_return rivals[winner].begin()->first;
}

}  // namespace

bool Part::holds(CenterId center, std::uint32_t piece) const {
  const auto found = pieces.find(center);
  return found != pieces.end() && std::ranges::binary_search(found->second, piece);
}

std::vector<Part> parts_of(const PerCenter<peer::Outline>& outlines, const TieSet& dead) {
  std::map<std::pair<CenterId, std::uint32_t>, int> numbers;
  std::vector<std::pair<int, const peer::Half*>> closed;
  for (const auto& [center, outline] : outlines) {
    for (const peer::Half& half : outline.halves()) {
      if (half.breaker() == peer::Half::CLOSED) {
        closed.emplace_back(numbers.try_emplace({center, half.piece()}, numbers.size()).first->second, &half);
      }
    }
  }
  DisjointSets sets(static_cast<int>(numbers.size()));
  std::map<std::uint32_t, int> first_ends;
  for (const auto& [piece, half] : closed) {
    if (!dead.contains(half->id())) {
      sets.join(piece, first_ends.try_emplace(half->id(), piece).first->second);
    }
  }
  std::vector<Part> parts(numbers.size());
  for (const auto& [name, piece] : numbers) {
    parts[sets.find(piece)].pieces[name.first].push_back(name.second);
  }
  for (const auto& [piece, half] : closed) {
    Part& part = parts[sets.find(piece)];
    part.has_unit = part.has_unit || half->reaches_unit();
    if (!dead.contains(half->id())) {
      part.ties.insert(half->id());
    }
  }
  std::erase_if(parts, [](const Part& part) { return part.pieces.empty(); });
  return parts;
}

Task<std::size_t> main_part(Survey& survey, const std::vector<Part>& parts) {
  std::vector<PieceNames> rivals(parts.size());
  std::ranges::transform(parts, rivals.begin(), &Part::pieces);
  co_return co_await survey.greatest(rivals, Question::LOAD);
}

Task<Island> scope_out(Survey& survey, const Part& part, const PerCenter<peer::Outline>& outlines, Physics physics,
                       std::optional<CenterId> largest) {
  Island island{.live_ties = part.ties};
  for (const auto& [center, outline] : outlines) {
    peer::Scope& scope = island.scopes[center];
    for (const peer::Half& half : outline.halves()) {
      if (half.breaker() == peer::Half::CLOSED && !part.ties.contains(half.id())) {
        scope.add_dead_ties(half.id());
      }
    }
  }
  if (part.ties.empty()) {
    const auto& [center, pieces] = *part.pieces.begin();
    island.scopes[center].set_whole_island(pieces.front());
    largest = center;
  }
  const bool has_taker = physics.slack == SlackRule::reference;
  const auto giver = first_with(part, outlines, &peer::Half::reaches_reference, &peer::Half::reference_rank);
  const auto taker = first_with(part, outlines, &peer::Half::reaches_reference_unit, &peer::Half::reference_unit_rank);
  if (!largest && (!giver || (has_taker && !taker))) {
    largest = co_await center_of_largest_unit(survey, part, outlines);
  }
  island.scopes[(giver ? giver : largest).value()].set_gives_reference(true);
  if (has_taker) {
    island.scopes[(taker ? taker : largest).value()].set_takes_slack(true);
  }
  if (has_taker && taker && has_only_outsiders(part, outlines)) {
    for_each_half(part, outlines, [&](CenterId center, const peer::Half& half) {
      if (half.reaches_reference_unit()) {
        island.scopes[center].set_takes_slack(true);
      }
    });
  }
  co_return island;
}

}  // namespace tieline::solver
