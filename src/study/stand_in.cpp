#include "study/stand_in.hpp"

#include <algorithm>
#include <limits>
#include <optional>
#include <ranges>

#include "base/malformed.hpp"
#include "solver/area/network.hpp"
#include "solver/area/starts.hpp"
#include "solver/islands/idle_units.hpp"
#include "solver/islands/shared_circuits.hpp"
#include "solver/islands/shared_pockets.hpp"

namespace tieline::study {
namespace {

constexpr double unlimited = std::numeric_limits<double>::infinity();

using Ties = std::set<std::uint32_t>;

bool has_one_of(const Ties& ties, const peer::Outline& outline) {
  return std::ranges::any_of(outline.halves(), [&](const peer::Half& half) { return ties.contains(half.id()); });
}

/// `restated` are the ties that the present centers declare. In an island with a `relieved` one, the units were idle,
/// and shared the slack only because it had no other.
grid::Grid network_of(const peer::LastEquivalent& last, SlackRule slack, const Ties& restated, const Ties& relieved,
                      Capacitors capacitors) {
  grid::Grid grid{.base_mva = solver::base_mva_at(last.base().base_decades())};
  for (const peer::Equivalent* island : islands_of(last.equivalent())) {
    if (island->has_island() && !island->outline().halves().empty()) {
      const double rotation_rad = last.base().islands().at(static_cast<int>(island->island())).rotation_rad();
      const std::size_t first_unit = grid.generators.size();
      add_ward_equivalent(*island, rotation_rad, slack, restated, capacitors, grid);
      if (has_one_of(relieved, island->outline())) {
        for (grid::Generator& unit : std::span(grid.generators).subspan(first_unit)) {
          unit.pmax_mw = unit.pmin_mw = 0;
        }
      }
    }
  }
  return grid;
}

/// The stand-in's units that share only as idle ones are no slack of its pieces.
void recall_idle_units(const peer::BaseResult& last, peer::Outline& outline) {
  const auto idle = solver::IdleUnits::of(last);
  outline.set_has_outside_tie(idle.share);
  outline.set_has_idle_untied_piece(false);
  for (peer::Half& half : *outline.mutable_halves()) {
    half.set_reaches_slack(half.reaches_slack() && !idle.share_behind(half.id()));
  }
}

/// The ties behind which an absent center's idle units shared the slack, and whose island now has another.
Ties relieved_ties(const solver::PerCenter<peer::LastEquivalent>& absent,
                   const solver::PerCenter<peer::Outline>& outlines, const Ties& relieved_before) {
  Ties relieved;
  for (const solver::Part& part : solver::parts_of(outlines, {})) {
    const bool has_slack = solver::has_slack(part, outlines);
    std::uint32_t present_signs = 0;
    solver::for_each_half(part, outlines, [&](CenterId center, const peer::Half& half) {
      present_signs |= absent.contains(center) ? 0 : half.supply().signs();
    });
    solver::for_each_half(part, outlines, [&](CenterId center, const peer::Half& half) {
      if (!absent.contains(center) || !half.reaches_unit()) {
        return;
      }
      const bool was_idle = solver::IdleUnits::of(absent.at(center).base()).share_behind(half.id());
      if (was_idle && has_slack) {
        relieved.insert(half.id());
      }
      const bool shows_idle_units = was_idle && !has_one_of(relieved_before, outlines.at(center));
      const bool is_fed_again = (half.supply().signs() & present_signs) != 0;  // By outsiders, which have yet to start.
      require(has_slack || is_fed_again || shows_idle_units || solver::are_whole_case(outlines),
              "the equivalents tell how idle units share the slack");
    });
  }
  return relieved;
}

/// A tie that was not live in the equivalent stays open.
grid::HalfTie& half_of(std::uint32_t id, grid::Grid& grid) {
  const auto tie = std::ranges::find(grid.ties, TieId{id}, &grid::HalfTie::id);
  if (tie != grid.ties.end()) {
    return *tie;
  }
  const auto live =
      std::ranges::find_if(grid.buses, [](const auto& bus) { return bus.type != grid::BusType::isolated; });
  const auto bus =
      live == grid.buses.end() ? add_infinite_bus(grid) : static_cast<grid::BusIndex>(live - grid.buses.begin());
  return grid.ties.emplace_back(
      grid::HalfTie{.id = TieId{id}, .bus = bus, .circuit = {.x_pu = 1, .in_service = false}, .own_half = true});
}

bool has_run(const peer::LastEquivalent& last, CenterId neighbour, std::uint32_t line) {
  const auto is_it = [&](const peer::DcEnd& end) { return end.line() == line && CenterId{end.peer()} == neighbour; };
  return std::ranges::any_of(last.equivalent().untied_dc_ends(), is_it) ||
         std::ranges::any_of(islands_of(last.equivalent()), [&](const peer::Equivalent* island) {
           return std::ranges::any_of(island->outline().dc_ends(), is_it);
         });
}

/// Gives the grid the far end of every tie and DC line that the neighbours have to it. An equivalent does not say where
/// a DC line ends, so an end that ran takes whatever flows, and any other stays dark.
void join_to_present(CenterId center, const peer::LastEquivalent& last, const solver::PerCenter<peer::Outline>& present,
                     grid::Grid& grid) {
  std::optional<grid::BusIndex> apart;
  const auto bus_apart = [&] { return apart ? *apart : apart.emplace(add_infinite_bus(grid)); };
  for (const auto& [neighbour, outline] : present) {
    for (const peer::Half& half : outline.halves()) {
      if (CenterId{half.peer()} != center) {
        continue;
      }
      grid::HalfTie& tie = half_of(half.id(), grid);
      tie.peer = neighbour;
      tie.from_end = !half.from_end();
      tie.base_kv = half.base_kv();
    }
    for (const peer::DcEnd& end : outline.dc_ends()) {
      if (CenterId{end.peer()} == center) {
        grid.dc_terminals.push_back({.element = static_cast<std::int32_t>(end.line()),
                                     .bus = has_run(last, neighbour, end.line()) ? bus_apart() : add_dark_bus(grid),
                                     .in_service = end.in_service(),
                                     .peer = neighbour,
                                     .end = end.from_end() ? grid::DcEnd::to : grid::DcEnd::from});
        grid.dc_terminals.back().set_flow(end.flow_mw());
        grid.dc_terminals.back().is_switched_off = std::ranges::any_of(
            last.base().lone_dc_ends(),
            [&](const peer::DcEnd& lone) { return lone.line() == end.line() && CenterId{lone.peer()} == center; });
      }
    }
  }
}

void join_to_each_other(const peer::Assessment& last, solver::PerCenter<grid::Grid>& grids) {
  std::map<TieId, std::pair<CenterId, grid::HalfTie*>> first_ends;
  for (auto& [center, grid] : grids) {
    for (grid::HalfTie& tie : grid.ties) {
      if (const auto [found, is_first] = first_ends.try_emplace(tie.id, center, &tie); !is_first) {
        const auto& [other_center, other] = found->second;
        other->peer = center;
        tie.peer = other_center;
        tie.from_end = false;
      }
    }
  }
  for (const peer::TieFlow& tie : last.ties()) {
    const CenterId from{tie.from_center()};
    const CenterId to{tie.to_center()};
    if (!grids.contains(from) || !grids.contains(to)) {
      continue;
    }
    for (const auto& [center, other] : {std::pair(from, to), std::pair(to, from)}) {
      grid::HalfTie& half = half_of(tie.id(), grids.at(center));
      half.peer = other;
      half.from_end = center == from;
    }
  }
}

/// The absent owner's own rating is not known, but it was no lower than the agreed one.
void rate_as_agreed(const google::protobuf::RepeatedPtrField<peer::TieFlow>& agreed, grid::HalfTie& tie) {
  const auto found = std::ranges::lower_bound(agreed, raw(tie.id), {}, &peer::TieFlow::id);
  if (found != agreed.end() && TieId{found->id()} == tie.id) {
    tie.circuit.ratings = {.a_mva = found->base_limit_mva(),
                           .c_mva = found->outage_limit_mva() > 0 ? found->outage_limit_mva() : unlimited};
  }
}

/// It has no reference unit, and an absent center's units have rivals there.
bool has_open_choice(const solver::Part& part, const solver::PerCenter<StandIn>& absent,
                     const solver::PerCenter<peer::Outline>& outlines) {
  std::set<CenterId> with_units;
  for (const CenterId center : part.pieces | std::views::keys) {
    for (const peer::Half& half : outlines.at(center).halves()) {
      if (half.breaker() == peer::Half::CLOSED && part.holds(center, half.piece()) && half.reaches_unit()) {
        if (half.reaches_reference_unit()) {
          return false;
        }
        with_units.insert(center);
      }
    }
  }
  return with_units.size() > 1 && std::ranges::any_of(with_units, [&](CenterId each) { return absent.contains(each); });
}

/// With no reference unit, the largest takes the slack. It is known only whether a stand-in had the largest before, so
/// the part must lie within one island of that time, and still have the unit if that was a stand-in's.
peer::Island choice_to_confirm(const solver::Part& part, const solver::PerCenter<peer::LastEquivalent>& absent,
                               const solver::PerCenter<StandIn>& built, const peer::Assessment& solution) {
  constexpr const char* wanted = "the equivalents tell which unit takes the slack";
  peer::Island choice;
  choice.mutable_ties()->Add(part.ties.begin(), part.ties.end());
  const auto overlaps = [&](const peer::Island& island) { return overlap(island, choice); };
  require(std::ranges::count_if(solution.islands(), overlaps) == 1, wanted);
  const peer::Island& before = *std::ranges::find_if(solution.islands(), overlaps);
  for (const auto& [center, last] : absent) {
    for (const peer::Equivalent* island : islands_of(last.equivalent())) {
      if (!island->scope().takes_slack() || island->outline().halves().empty() ||
          std::ranges::count(before.ties(), island->outline().halves(0).id()) == 0) {
        continue;
      }
      require(had_largest_unit(*island) && part.pieces.contains(center), wanted);
      peer::Question question;
      question.mutable_survey()->set_quantity(peer::SurveyQuestion::LARGEST_PMAX);
      const std::vector<std::uint32_t>& pieces = part.pieces.at(center);
      question.mutable_survey()->add_groups()->mutable_pieces()->Add(pieces.begin(), pieces.end());
      require(built.at(center).area_case->answer(question, {}).answer.survey().lows(0) == unlimited, wanted);
      choice.add_members()->set_center(raw(center));
    }
  }
  return choice;
}

/// A tie that was closed at one end and yet in no island, not even a dark one, had a dead bus at the other. It draws no
/// charging current.
void keep_dead(const peer::Assessment& solution, peer::Outline& outline) {
  for (peer::Half& half : *outline.mutable_halves()) {
    const auto tie = std::ranges::lower_bound(solution.ties(), half.id(), {}, &peer::TieFlow::id);
    const auto had_it = [&](const peer::Island& island) {
      return std::ranges::binary_search(island.ties(), half.id());
    };
    if (half.breaker() == peer::Half::OPEN && tie != solution.ties().end() && tie->id() == half.id() &&
        !tie->energised() && (half.from_end() ? tie->to_closed() : tie->from_closed()) &&
        std::ranges::none_of(solution.islands(), had_it)) {
      half.set_breaker(peer::Half::DEAD);
    }
  }
}

// The base case refuses a tie whose two owners differ on its impedance.
void state_as_neighbours_do(const solver::PerCenter<peer::Outline>& present, const peer::Circuits& shared,
                            peer::Outline& outline) {
  for (peer::Half& half : *outline.mutable_halves()) {
    const auto neighbour = present.find(CenterId{half.peer()});
    if (neighbour == present.end()) {
      continue;
    }
    const peer::Half& other = *std::ranges::find(neighbour->second.halves(), half.id(), &peer::Half::id);
    // Its equivalent has its half of the circuit that it stated, if the neighbour took that.
    const auto stated = std::ranges::find_if(
        shared.halves(), [&](const peer::Half& each) { return each.id() == half.id() && each.peer() == half.peer(); });
    const peer::Half& model = stated != shared.halves().end() ? *stated : other;
    half.set_own_half(model.own_half());
    solver::state_circuit(solver::circuit_of(model), half);
  }
}

StandIn open_stand_in(CenterId center, grid::Grid grid, const peer::LastEquivalent& last,
                      const peer::Assessment& solution, Physics physics) {
  if (grid.buses.empty()) {
    add_infinite_bus(grid);
  }
  // A neighbour's new model may have dropped a tie.
  std::erase_if(grid.ties, [](const grid::HalfTie& tie) { return tie.peer == CenterId{}; });
  std::ranges::sort(grid.ties, {}, &grid::HalfTie::id);
  std::ranges::sort(grid.dc_terminals, {}, &grid::DcTerminal::element);
  for (auto element = static_cast<std::int32_t>(grid.branches.size()); grid::HalfTie & tie : grid.ties) {
    tie.element = ++element;
    rate_as_agreed(solution.ties(), tie);
    rate_as_agreed(last.base().ties(), tie);
  }
  StandIn stand_in;
  stand_in.area_case = solver::AreaSolver::create(center, {std::move(grid)}, {}, physics)->open({});
  stand_in.outline = stand_in.area_case->outline();
  keep_dead(solution, stand_in.outline);
  solver::recall_supplies(last.base(), stand_in.outline);
  recall_idle_units(last.base(), stand_in.outline);
  return stand_in;
}

}  // namespace

// The solver starts an X-node at the mean of what its two owners state.
void start_at_last_voltages(const peer::LastEquivalent& last, solver::PerCenter<peer::Outline>& outlines) {
  std::map<std::uint32_t, std::pair<double, double>> voltages;
  for (const peer::Equivalent* island : islands_of(last.equivalent())) {
    for (int tie = 0; island->has_island() && tie < island->outline().halves_size(); ++tie) {
      const double rotation_rad = last.base().islands().at(static_cast<int>(island->island())).rotation_rad();
      voltages[island->outline().halves(tie).id()] = {island->voltages().at(2 * tie) + rotation_rad,
                                                      island->voltages().at(2 * tie + 1)};
    }
  }
  for (peer::Outline& outline : outlines | std::views::values) {
    for (int tie = 0; tie < std::min(outline.halves_size(), outline.stored_voltages_size() / 2); ++tie) {
      const auto found = voltages.find(outline.halves(tie).id());
      // An area that starts from its model may have its angles on another reference.
      if (found != voltages.end() &&
          std::abs(found->second.first - outline.stored_voltages(2 * tie)) < solver::least_change_of_reference_rad) {
        outline.set_stored_voltages(2 * tie, found->second.first);
        outline.set_stored_voltages(2 * tie + 1, found->second.second);
      }
    }
  }
}

bool overlap(const peer::Island& a, const peer::Island& b) {
  return !a.de_energised() && !b.de_energised() &&
         std::ranges::any_of(a.ties(), [&](std::uint32_t tie) { return std::ranges::binary_search(b.ties(), tie); });
}

bool can_stand_in(CenterId absent, const peer::LastEquivalent& last) {
  return std::ranges::none_of(last.base().islands(), [absent](const peer::Island& island) {
    return island.no_solution() != peer::REASON_NONE && island.members_size() > 1 &&
           std::ranges::count(island.members(), raw(absent), &peer::Island::Member::center) > 0;
  });
}

StandIns stand_ins(const solver::PerCenter<peer::LastEquivalent>& absent,
                   const solver::PerCenter<peer::Outline>& present, const peer::Assessment& solution, Physics physics,
                   Capacitors capacitors) {
  Ties restated;
  for (const peer::Outline& outline : present | std::views::values) {
    std::ranges::transform(outline.halves(), std::inserter(restated, restated.end()), &peer::Half::id);
  }
  solver::PerCenter<peer::Outline> outlines = present;
  solver::PerCenter<StandIn> built;
  bool have_capacitors = false;
  const auto build = [&](const Ties& relieved) {
    solver::PerCenter<grid::Grid> grids;
    for (const auto& [center, last] : absent) {
      grids[center] = network_of(last, physics.slack, restated, relieved, capacitors);
      join_to_present(center, last, present, grids[center]);
    }
    join_to_each_other(solution, grids);
    for (auto& [center, grid] : grids) {
      have_capacitors =
          have_capacitors || std::ranges::any_of(grid.branches, [](const auto& line) { return line.circuit.x_pu < 0; });
      StandIn& stand_in = built[center] = open_stand_in(center, std::move(grid), absent.at(center), solution, physics);
      state_as_neighbours_do(present, absent.at(center).base().shared_circuits(), stand_in.outline);
      if (!has_one_of(relieved, stand_in.outline)) {
        stand_in.headroom = headroom_of(absent.at(center).equivalent());
      }
      outlines[center] = stand_in.outline;
    }
    return physics.slack == SlackRule::shared ? relieved_ties(absent, outlines, relieved) : Ties();
  };
  if (const Ties relieved = build({}); !relieved.empty()) {
    build(relieved);
  }
  std::vector<peer::Island> to_confirm;
  if (physics.slack == SlackRule::reference) {
    for (const solver::Part& part : solver::parts_of(outlines, {})) {
      if (has_open_choice(part, built, outlines)) {
        to_confirm.push_back(choice_to_confirm(part, absent, built, solution));
      }
    }
  }
  return {std::move(built), std::move(to_confirm), have_capacitors};
}

void open_survey_bounds(const peer::Question& question, peer::Answer& answer) {
  for (int place = 0; place < std::min(question.several().each_size(), answer.several().each_size()); ++place) {
    open_survey_bounds(question.several().each(place), *answer.mutable_several()->mutable_each(place));
  }
  const peer::SurveyQuestion::Quantity quantity = question.survey().quantity();
  if (answer.has_survey() && quantity != peer::SurveyQuestion::REFERENCE_RANK &&
      !solver::asks_for_supply(question.survey())) {
    std::ranges::fill(*answer.mutable_survey()->mutable_lows(),
                      quantity == peer::SurveyQuestion::LOAD ? 0 : -unlimited);
    std::ranges::fill(*answer.mutable_survey()->mutable_highs(), unlimited);
  }
}

}  // namespace tieline::study
