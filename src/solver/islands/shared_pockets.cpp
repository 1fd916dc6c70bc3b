#include "solver/islands/shared_pockets.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "base/malformed.hpp"
#include "grid/model/pockets.hpp"

namespace tieline::solver {
namespace {

using grid::Sign;
using grid::Supply;
using Question = peer::SurveyQuestion;

static_assert(peer::FedPiece::Sign_MAX == raw(Sign::has_voltage));

std::vector<Supply> supplies_by_piece(const grid::Grid& grid, const Pieces& pieces) {
  std::vector<int> piece_of(grid.buses.size());
  for (Node bus = 0; bus < std::ssize(piece_of); ++bus) {
    piece_of[bus] = pieces.piece_of(bus);
  }
  return grid::supplies_of(grid, piece_of);
}

/// Then only the driver knows whether the piece's units hold a voltage of their island.
bool watches_another(const grid::Grid& grid, const Pieces& pieces, std::int64_t piece) {
  return std::ranges::any_of(grid.generators, [&](const grid::Generator& unit) {
    return unit.in_service && unit.regulates && pieces.piece_of(unit.bus) == piece &&
           pieces.piece_of(unit.regulated_bus()) != piece;
  });
}

/// Without its powers.
Supply supply_behind(const peer::Half& half) {
  const peer::Supply& told = half.supply();
  return {.holds_voltage = told.holds_voltage() || !half.has_supply(),
          .has_prime_mover = told.has_prime_mover() || !half.has_supply(),
          .signs = told.signs(),
          .lacks_range = told.lacks_range()};
}

struct Sum {
  double low = 0;
  double high = 0;
};

Task<Sum> sum_over(Channel& channel, const Part& part, Question::Quantity quantity,
                   Question::Precision precision = Question::ONE_IN_64, Sign sign = Sign::none) {
  for (const auto& [center, pieces] : part.pieces) {
    Question& question = *channel.questions[center].mutable_survey();
    question.set_quantity(quantity);
    question.set_precision(precision);
    question.set_sign(static_cast<peer::FedPiece::Sign>(sign));
    question.add_groups()->mutable_pieces()->Assign(pieces.begin(), pieces.end());
  }
  co_await channel.exchange();
  Sum sum;
  for (const auto& [center, pieces] : part.pieces) {
    const peer::SurveyAnswer& answer = channel.answers->at(center).survey();
    require(answer.lows_size() == 1 && answer.highs_size() == 1, "a survey has bounds for each group");
    sum.low += answer.lows(0);
    sum.high += answer.highs(0);
  }
  co_return sum;
}

/// A sum, only as precisely as its sign needs.
Task<double> rough_sum_over(Channel& channel, const Part& part, Question::Quantity quantity) {
  Sum sum;
  for (const Question::Precision precision : {Question::FACTOR_16, Question::FACTOR_2, Question::ONE_IN_64}) {
    sum = co_await sum_over(channel, part, quantity, precision);
    if (sum.low >= 0 || sum.high < 0) {
      break;
    }
  }
  co_return std::midpoint(sum.low, sum.high);
}

/// Of an island whose outsiders with that sign feed it.
Task<double> most_of_flow_in(Channel& channel, const Part& part, Sign sign) {
  Supply whole;
  whole.drawn_mw = (co_await sum_over(channel, part, Question::DRAWN)).low;
  whole.delivered_mw.at(raw(sign)) =
      (co_await sum_over(channel, part, Question::DELIVERED, Question::ONE_IN_64, sign)).low;
  co_return whole.most_of_flow(sign);
}

double amount_of(const Supply& supply, const Question& question) {
  require(peer::FedPiece::Sign_IsValid(question.sign()), "a pocket's sign is a known one");
  switch (question.quantity()) {
    case Question::DRAWN:
      return supply.drawn_mw;
    case Question::DELIVERED:
      return supply.delivered_mw.at(question.sign());
    case Question::SURPLUS:
      return supply.surplus_mw;
    case Question::INFEED:
      return supply.infeed_mw;
    case Question::SPARE:
      return supply.spare_mw;
    default:
      return supply.room_mw;
  }
}

void add_outsider(std::uint32_t piece, peer::Outline& outline) {
  for (peer::Half& half : *outline.mutable_halves()) {
    if (half.breaker() == peer::Half::CLOSED && half.piece() == piece) {
      half.set_reference_rank(half.reaches_reference() ? half.reference_rank() : grid::outsider_rank);
      half.set_reference_unit_rank(half.reaches_reference_unit() ? half.reference_unit_rank() : grid::outsider_rank);
      half.set_reaches_unit(true);
      half.set_reaches_slack(true);
      half.set_reaches_reference(true);
      half.set_reaches_reference_unit(true);
    }
  }
}

/// Null if none did.
const peer::FedPiece* piece_that_fed(const peer::Island& island, const FedPieces& fed) {
  const auto piece = std::ranges::find_if(fed, [&](const peer::FedPiece& each) {
    const auto member = std::ranges::find(island.members(), each.center(), &peer::Island::Member::center);
    return member != island.members().end() && std::ranges::count(member->pieces(), each.piece()) > 0;
  });
  return piece != fed.end() && peer::FedPiece::Sign_IsValid(piece->sign()) ? &*piece : nullptr;
}

/// A stand-in has no flows or sizes to add up, so it tells which sign fed the island. It marks that with the bit of
/// `none`, which no area sets.
Sign recalled_sign(const Supply& supply) {
  for (const Sign sign : {Sign::takes_surplus, Sign::delivers_power, Sign::has_voltage}) {
    if (supply.signs[raw(Sign::none)] && supply.has(sign)) {
      return sign;
    }
  }
  return Sign::none;
}

}  // namespace

void declare_supplies(const grid::Grid& grid, const Pieces& pieces, peer::Outline& outline) {
  const std::vector<Supply> supplies = supplies_by_piece(grid, pieces);
  for (peer::Half& half : *outline.mutable_halves()) {
    if (half.breaker() == peer::Half::CLOSED &&
        (!supplies[half.piece()].runs_itself() || supplies[half.piece()].goes_by_size() ||
         !half.watched_pieces().empty())) {
      Supply supply = supplies[half.piece()];
      half.mutable_supply()->set_holds_voltage(supply.holds_voltage);
      half.mutable_supply()->set_has_prime_mover(supply.has_prime_mover);
      half.mutable_supply()->set_lacks_range(supply.lacks_range);
      half.mutable_supply()->set_signs(supply.signs.reset(raw(Sign::none)).to_ulong());
    }
  }
}

bool asks_for_supply(const Question& question) {
  return question.quantity() >= Question::SURPLUS;
}

peer::SurveyAnswer answer_supply(const grid::Grid& grid, const Pieces& pieces, const Question& question) {
  const std::vector<Supply> supplies = supplies_by_piece(grid, pieces);
  peer::SurveyAnswer answer;
  for (const Question::Group& group : question.groups()) {
    Supply together;
    for (const std::uint32_t piece : group.pieces()) {
      require(piece < std::min(supplies.size(), grid.ties.size()) &&
                  (question.quantity() >= Question::SPARE || !supplies[piece].runs_itself() ||
                   watches_another(grid, pieces, piece)),
              "only a pocket is asked for its flows");
      together.add(supplies[piece]);
    }
    add_bounds(amount_of(together, question), question, answer);
  }
  return answer;
}

Task<FedPieces> feed_pockets(Channel& channel, std::vector<Part>& parts, PerCenter<peer::Outline>& outlines) {
  FedPieces fed;
  for (Part& part : parts) {
    Supply whole;
    Sign recalled = Sign::none;
    bool was_too_small = false;
    double most_of_flow = 0;
    for_each_half(part, outlines, [&](CenterId, const peer::Half& half) {
      whole.add(supply_behind(half));
      recalled = std::max(recalled, recalled_sign(supply_behind(half)));
      was_too_small = was_too_small || half.supply().was_too_small();
      most_of_flow = std::max(most_of_flow, half.supply().most_of_flow());
    });
    const bool is_recalled = recalled != Sign::none && !whole.runs_itself() && !whole.has(Sign::has_voltage);
    if (!is_recalled && whole.goes_by_flows()) {
      whole.surplus_mw = (co_await sum_over(channel, part, Question::SURPLUS)).low;
      whole.infeed_mw = (co_await sum_over(channel, part, Question::INFEED)).low;
    } else if (whole.goes_by_size() && whole.signs[raw(Sign::none)]) {
      whole.spare_mw = was_too_small ? -1 : 0;
    } else if (whole.goes_by_size()) {
      whole.spare_mw = co_await rough_sum_over(channel, part, Question::SPARE);
      if (whole.spare_mw >= 0) {
        whole.room_mw = co_await rough_sum_over(channel, part, Question::ROOM);
      }
    }
    const Sign sign = is_recalled ? recalled : whole.feeders();
    if (sign != Sign::none && whole.lacks_range && most_of_flow == 0) {
      most_of_flow = co_await most_of_flow_in(channel, part, sign);
    }
    std::set<std::pair<CenterId, std::uint32_t>> feeding;
    for_each_half(part, outlines, [&](CenterId center, const peer::Half& half) {
      // A stand-in has no outsider to start. Those that its center had are among its units already.
      if (const Supply supply = supply_behind(half); supply.has(sign) && recalled_sign(supply) == Sign::none) {
        feeding.emplace(center, half.piece());
      }
    });
    for (const auto& [center, name] : feeding) {
      peer::FedPiece& piece = *fed.Add();
      piece.set_center(raw(center));
      piece.set_piece(name);
      piece.set_sign(static_cast<peer::FedPiece::Sign>(sign));
      piece.set_is_too_small(whole.goes_by_size() || was_too_small);
      piece.set_most_of_flow(most_of_flow);
      add_outsider(name, outlines.at(center));
      part.has_unit = true;
    }
  }
  co_return fed;
}

bool start_outsiders(const FedPieces& fed, CenterId center, const Pieces& pieces, grid::Grid& grid) {
  std::map<std::int64_t, grid::Feeders> own;
  for (const peer::FedPiece& each : fed) {
    require(peer::FedPiece::Sign_IsValid(each.sign()), "a pocket's sign is a known one");
    if (CenterId{each.center()} == center) {
      own[each.piece()] = {static_cast<Sign>(each.sign()), each.most_of_flow()};
    }
  }
  if (own.empty()) {
    return false;
  }
  grid::start_outsiders([&](grid::BusIndex bus) { return own[pieces.piece_of(bus)]; }, grid);
  return true;
}

void recall_supplies(const peer::BaseResult& last, peer::Outline& outline) {
  for (peer::Half& half : *outline.mutable_halves()) {
    if (!half.reaches_unit()) {
      continue;
    }
    peer::Supply& supply = *half.mutable_supply();
    supply.set_holds_voltage(true);
    supply.set_has_prime_mover(true);
    supply.set_signs(1U << raw(Sign::none));
    for (const peer::Island& island : last.islands()) {
      const peer::FedPiece* piece = piece_that_fed(island, last.fed_pieces());
      if (piece != nullptr && std::ranges::count(island.ties(), half.id()) > 0) {
        supply.Clear();
        supply.set_signs(1U << static_cast<unsigned>(piece->sign()) | 1U << raw(Sign::none));
        supply.set_was_too_small(piece->is_too_small());
        supply.set_most_of_flow(piece->most_of_flow());
      }
    }
  }
}

void keep_pockets_dark(const peer::BaseResult& last, CenterId absent, PerCenter<peer::Outline>& outlines) {
  std::set<std::uint32_t> dark;
  for (const peer::Island& island : last.islands()) {
    if (island.de_energised() && std::ranges::count(island.members(), raw(absent), &peer::Island::Member::center) > 0) {
      dark.insert(island.ties().begin(), island.ties().end());
    }
  }
  for (auto& [center, outline] : outlines) {
    for (peer::Half& half : *outline.mutable_halves()) {
      if (half.has_supply() && dark.contains(half.id())) {
        half.mutable_supply()->set_signs(half.supply().signs() & (1U << raw(Sign::has_voltage)));
      }
    }
  }
}

}  // namespace tieline::solver
