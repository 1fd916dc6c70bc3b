// First, what survives in each island that the outage touches. Then the DC lines that this takes out, which may touch
// more islands but darken nothing. Then each island is solved, all at one share of the outage.

#include "solver/islands/outage_driver.hpp"

#include <algorithm>
#include <ranges>

#include "grid/model/dc_lines.hpp"
#include "solver/area/violations.hpp"
#include "solver/continuation/constants.hpp"
#include "solver/continuation/island_outage.hpp"
#include "solver/islands/remnant.hpp"
#include "solver/sort_unique.hpp"

namespace tieline::solver {
namespace {

using OwnIsland = SettledArea::OwnIsland;
using LargestUnit = center::OutageFindings::LargestUnit;

/// An outage in one island.
struct Effect {
  std::shared_ptr<const OwnerView> view;
  Change change;
  Part survivor;
  Island main;
  PerCenter<const peer::Outline*> rewired;  ///< By their schemes, in place of their equivalents' outlines.
  std::optional<Recollection::Split> last_split;
  std::vector<LargestUnit> recalled_units;  ///< Of the absent centers.
  Survey::UnitBounds largest_units;         ///< If they decided who takes the slack.
  std::shared_ptr<const Remnant> lit;       ///< In the round before, if any, until the survivor is found.
  bool others_have_stepped = false;         ///< Their schemes may have started or stopped units.
  bool is_guessed = false;                  ///< The survivor, or the unit that takes its slack.
};

/// What is solved in one go: an island that the owner conducts, or another center's islands with no tie.
struct Target {
  std::uint32_t island = first_untied_island;
  std::optional<CenterId> untied_at;
  std::optional<IslandOutcome> outcome;  ///< The latest.
  int solves = 0;
};

/// The center with the island's largest unit, if the base case tells, that unit survives, and none has been started.
std::optional<CenterId> standing_largest(const Effect& effect, const Network& after, const Pieces& own) {
  const BaseSolution& base = *effect.view->area->base();
  const auto ran_before = [](const Unit& now, const Unit& before) { return before.running || !now.running; };
  if (effect.others_have_stepped || !std::ranges::equal(after.units, base.network.units, ran_before)) {
    return std::nullopt;
  }
  for (const auto& [center, equivalent] : effect.view->equivalents) {
    const auto& halves = equivalent.outline().halves();
    const peer::Scope& scope = equivalent.scope();
    if (!(scope.gives_reference() && std::ranges::none_of(halves, &peer::Half::reaches_reference)) &&
        !(scope.takes_slack() && std::ranges::none_of(halves, &peer::Half::reaches_reference_unit))) {
      continue;
    }
    if (center == base.solver->center()) {
      const Unit& unit = after.units[largest_unit(base.network).value()];
      return unit.running && effect.survivor.holds(center, own.piece_of(unit.bus)) ? std::optional(center)
                                                                                   : std::nullopt;
    }
    const bool is_whole = std::ranges::all_of(halves, [&, &id = center](const peer::Half& half) {
      return !half.reaches_unit() || effect.survivor.holds(id, half.piece());
    });
    return is_whole && !effect.rewired.contains(center) ? std::optional(center) : std::nullopt;
  }
  return std::nullopt;
}

/// The only part whose survival darkens as many own buses as in the last solution, if it has kept its lead.
std::optional<std::size_t> last_survivor(const Effect& effect, const std::vector<Part>& parts, const Pieces& own) {
  const BaseSolution& base = *effect.view->area->base();
  if (!effect.last_split) {
    return std::nullopt;
  }
  const Recollection::Split& last = *effect.last_split;
  std::optional<std::size_t> leader;
  int candidates = 0;
  for (std::size_t place = 0; place < parts.size(); ++place) {
    std::vector<Node> dark;
    for (Node bus = 0; bus < base.network.bus_count(); ++bus) {
      if (base.network.energised[bus] != 0 && !parts[place].holds(base.solver->center(), own.piece_of(bus))) {
        dark.push_back(bus);
      }
    }
    if (last.dark_buses == count_shown(base.network, dark)) {
      const bool leads = stake_at(base.network, dark).load_mw <= last.most_lost_mw;
      leader = leads ? place : leader;
      // With other readings, a part that has lost its lead may still be the one that survived.
      candidates += leads || !last.has_same_readings ? 1 : 0;
    }
  }
  return candidates == 1 ? leader : std::nullopt;
}

std::vector<std::uint32_t> cut_off_ties(const Effect& effect, CenterId center) {
  std::vector<std::uint32_t> ties;
  for (const peer::Half& half : effect.view->equivalents.at(center).outline().halves()) {
    if (half.reaches_unit() && !effect.survivor.holds(center, half.piece())) {
      ties.push_back(half.id());
    }
  }
  return ties;
}

/// They hold if the same pieces survive as then.
Survey::UnitBounds recalled_bounds(const Effect& effect) {
  Survey::UnitBounds bounds;
  for (const LargestUnit& unit : effect.recalled_units) {
    if (const CenterId center{unit.center()}; effect.survivor.pieces.contains(center) &&
                                              std::ranges::equal(unit.cut_off_ties(), cut_off_ties(effect, center))) {
      bounds[center] = {unit.low(), unit.high()};
    }
  }
  return bounds;
}

/// For a later advisory study, in which some of these centers cannot be asked.
void note_largest_units(const Effect& effect, OutageKey key, center::Detail& detail) {
  for (const auto& [center, bounds] : effect.largest_units) {
    center::OutageFindings& findings = detail.findings().empty() ? *detail.add_findings() : *detail.mutable_findings(0);
    findings.set_key(raw(key));
    LargestUnit& unit = *findings.add_largest_units();
    unit.set_center(raw(center));
    unit.set_low(bounds.first);
    unit.set_high(bounds.second);
    const std::vector<std::uint32_t> ties = cut_off_ties(effect, center);
    unit.mutable_cut_off_ties()->Add(ties.begin(), ties.end());
  }
}

/// Sets the survivor and the scopes. False if no part has a running unit.
Task<bool> find_survivor(Channel& channel, Effect& effect, const TieSet& lost_ties,
                         std::span<const CenterId> precedence) {
  const Settled& area = *effect.view->area;
  const CenterId owner = area.base()->solver->center();
  const Network network = area.network_after(effect.change, nullptr);
  const Pieces pieces(network);
  PerCenter<peer::Outline> outlines;
  for (const auto& [center, equivalent] : effect.view->equivalents) {
    outlines[center] = center == owner ? pieces.outline(area.model_grid(), false) : equivalent.outline();
  }
  for (const auto& [center, outline] : effect.rewired) {
    outlines.at(center) = *outline;
  }
  std::vector<Part> parts = parts_of(outlines, lost_ties);
  const auto remnant_of = [&](const Part& part) { return Remnant(part, outlines, owner, pieces, network.bus_count()); };
  const auto was_lit = [&](const Part& part) { return !effect.lit || effect.lit->overlaps(remnant_of(part)); };
  std::erase_if(parts, [&](const Part& part) { return !part.has_unit || !was_lit(part); });
  // Those without a tie are in order of their claims.
  for (auto piece = pieces.all().lower_bound(network.tie_count()); piece != pieces.all().end(); ++piece) {
    if (Part part{.pieces = {{owner, {static_cast<std::uint32_t>(piece->first)}}}, .has_unit = true}; was_lit(part)) {
      parts.push_back(std::move(part));
      break;
    }
  }
  // A center whose scheme cuts a unit off has weighed that piece against all that it keeps tied. It is the lesser part
  // only if all of that survives.
  const auto may_outweigh = [&effect](const auto& rewired) {
    const auto survives = [&](const peer::Half& half) { return effect.survivor.holds(rewired.first, half.piece()); };
    return rewired.second->has_untied_piece() && !std::ranges::all_of(rewired.second->halves(), survives);
  };
  if (parts.empty()) {
    effect.is_guessed = std::ranges::any_of(effect.rewired, may_outweigh);
    co_return false;
  }
  Survey survey(channel, precedence, owner, pieces);
  const std::size_t main = co_await main_part(survey, parts);
  const std::optional<std::size_t> as_before = survey.has_guessed() ? last_survivor(effect, parts, pieces) : main;
  effect.survivor = std::move(parts[as_before.value_or(main)]);
  if (area.base()->solver->physics().settles) {
    effect.lit = std::make_shared<const Remnant>(remnant_of(effect.survivor));
  }
  const std::optional<CenterId> largest = standing_largest(effect, network, pieces);
  const Physics physics = area.base()->solver->physics();
  Survey of_units(channel, precedence, owner, pieces);
  of_units.recall(recalled_bounds(effect));
  effect.main = co_await scope_out(of_units, effect.survivor, outlines, physics, largest);
  if (physics.slack == SlackRule::reference) {
    effect.largest_units = of_units.largest_units();
  }
  effect.is_guessed = !as_before || (physics.slack == SlackRule::reference && of_units.has_guessed()) ||
                      std::ranges::any_of(effect.rewired, may_outweigh);
  co_return true;
}

class OutageStudy {
 public:
  /// `asked` is kept at what the channel's questions are about.
  OutageStudy(const IslandMap& map, OutageKey key, const Handover& handover, Channel& channel, Topic& asked)
      : map_(map),
        area_(map.area()),
        self_(area_.whole().solver->center()),
        key_(key),
        handover_(handover),
        channel_(channel),
        asked_(asked),
        moves_(area_.controls() != nullptr ? area_.controls()->moves_in(key) : Moves()) {
    peer::OutageResult& result = *step_.finished.add_outages();
    result.set_key(raw(key));
    result.set_center(raw(self_));
  }

  Step no_solution(peer::Reason reason) {
    result().set_no_solution(reason);
    return std::move(step_);
  }

  Step hurried() {
    result().set_hurried(true);
    return no_solution(peer::REASON_UNDETERMINED);
  }

  Task<Step> own(const OutageRound& round) {
    const int outage = round.outage;
    stepped_ = round.stepped;
    if (const AreaControls* controls = area_.controls()) {
      moves_ = moves_.empty() ? controls->schemes_of(outage) : moves_;
      if (!controls->can_solve(moves_, area_.whole().solver->keys()[outage])) {
        co_return no_solution(peer::REASON_UNDETERMINED);
      }
    }
    const auto& recalled = map_.recollection.outages;
    if (const auto last = recalled.find(area_.whole().solver->keys()[outage]); last != recalled.end()) {
      last_ = last->second;
      if (key_ != last->first && !last_.settled_units.empty()) {
        last_.largest_units = last_.settled_units;
      }
    }
    const IslandMap::Reach reach = map_.reach_of(outage);
    if (reach.islands.empty()) {
      result() = result_without_solve(area_, outage, reach.unstudied);
      co_return std::move(step_);
    }
    const grid::Model& model = area_.whole().solver->model();
    for (const int tie : model.outages[outage].ties) {
      lost_ties_.insert(raw(model.grid.ties[tie].id));
    }
    for (const std::uint32_t number : reach.islands) {
      std::shared_ptr<const Remnant>& lit = (*round.remnants)[number];
      if (!lit && !stepped_.empty()) {
        lit = co_await lit_at_once(number, outage);
        note_lost_lines(*round.dc_reach);
        own_terminals_.clear();
        far_lines_.clear();
        far_untied_lines_.clear();
      }
      const bool survives = co_await touch(number, elements_in(number, outage, moves_), lit);
      lit = lit ? effects_.at(number).lit : nullptr;
      if (!survives) {
        co_return no_solution(effects_.at(number).is_guessed ? peer::REASON_UNDETERMINED : peer::REASON_SHORTFALL);
      }
    }
    for (const std::uint32_t number : reach.islands) {
      follow_dc_lines(number, effects_.at(number));
    }
    note_lost_lines(*round.dc_reach);
    for (const std::uint32_t number : round.dc_reach->islands) {
      far_lines_.try_emplace(number);
    }
    for (const CenterId center : round.dc_reach->untied_at) {
      far_untied_lines_.try_emplace(center);
    }
    co_return co_await solve();
  }

  Task<Step> untied(const peer::UntiedQuestion& question) {
    share_ = question.has_share() ? question.share() : 1;
    for (const OwnIsland& island : area_.islands()) {
      if (island.base && island.number >= first_untied_island) {
        const bool may_have_moved = !moves_.empty() && !island.model.grid->dc_terminals.empty();
        if (std::vector<int> units = converters_of(island.network(), question.dead_dc_lines());
            !units.empty() || may_have_moved) {
          own_terminals_[island.number] = std::move(units);
        }
      }
    }
    co_return co_await solve();
  }

  /// Of the states that the last step keeps.
  [[nodiscard]] double share() const { return share_; }

 private:
  peer::OutageResult& result() { return *step_.finished.mutable_outages(0); }

  [[nodiscard]] Change elements_in(std::uint32_t number, int outage, const Moves& moves) const {
    const OwnIsland* island = area_.find(number);
    const auto there = island != nullptr ? island->model.in_island(&grid::Selection::outages, outage) : std::nullopt;
    return there ? island->base->area()->elements_of(*there, moves) : Change();
  }

  Task<std::shared_ptr<const Remnant>> lit_at_once(std::uint32_t number, int outage) {
    const bool has_devices = area_.controls() != nullptr && area_.find(number) != nullptr;
    const Moves schemes = has_devices ? area_.controls()->schemes_of(outage) : Moves();
    Effect instant{
        .view = map_.view_of(number), .change = elements_in(number, outage, schemes), .last_split = last_.split};
    instant.change.moves = schemes;
    asked_ = {number, true};
    const bool survives = co_await find_survivor(channel_, instant, lost_ties_, area_.precedence());
    if (survives) {
      follow_dc_lines(number, instant);
    }
    co_return instant.lit;
  }

  void note_lost_lines(DcReach& reach) const {
    std::ranges::copy(own_terminals_ | std::views::keys, std::inserter(reach.islands, reach.islands.end()));
    std::ranges::copy(far_lines_ | std::views::keys, std::inserter(reach.islands, reach.islands.end()));
    std::ranges::copy(far_untied_lines_ | std::views::keys, std::inserter(reach.untied_at, reach.untied_at.end()));
  }

  Task<bool> touch(std::uint32_t number, Change change, std::shared_ptr<const Remnant> lit) {
    const auto [effect, is_new] = effects_.try_emplace(number);
    if (!is_new) {
      co_return true;
    }
    change.moves = area_.find(number) != nullptr ? moves_ : Moves();
    effect->second = {.view = map_.view_of(number), .change = std::move(change), .last_split = last_.split};
    effect->second.lit = std::move(lit);
    std::ranges::copy_if(
        last_.largest_units[number], std::back_inserter(effect->second.recalled_units),
        [this](const auto& unit) { return map_.recollection.absent.contains(CenterId{unit.center()}); });
    for (const auto& [center, stepping] : stepped_) {
      effect->second.others_have_stepped |= center != self_;
      for (const peer::Stepping::Rewired& rewired : stepping.rewired()) {
        if (rewired.island() == number) {
          effect->second.rewired[center] = &rewired.outline();
        }
      }
    }
    asked_ = {number};
    const bool survives = co_await find_survivor(channel_, effect->second, lost_ties_, area_.precedence());
    if (survives && guesses_slack_ties(*effect->second.view, effect->second.main, map_.recollection.absent)) {
      effect->second.is_guessed = true;
    }
    co_return survives;
  }

  void follow_dc_lines(std::uint32_t number, const Effect& effect) {
    for (const auto& [center, equivalent] : effect.view->equivalents) {
      const peer::Outline& outline =
          effect.rewired.contains(center) ? *effect.rewired.at(center) : equivalent.outline();
      // Its schemes may have cut an end off from the ties, or stopped it.
      std::multiset<DcLineId> running;
      for (const peer::DcEnd& end : outline.dc_ends()) {
        if (end.has_piece() && effect.survivor.holds(center, end.piece())) {
          running.insert(id_of(center, end));
        }
      }
      for (const peer::DcEnd& end : equivalent.outline().dc_ends()) {
        if (center != self_ && running.extract(id_of(center, end)).empty()) {
          lose(id_of(center, end));
        }
      }
    }
    const OwnIsland* island = area_.find(number);
    if (island == nullptr || island->model.grid->dc_terminals.empty()) {
      return;
    }
    const Network after = effect.view->area->network_after(effect.change, &effect.main.scopes.at(self_));
    const int first = static_cast<int>(island->model.grid->generators.size());
    for (int index = first; index < std::ssize(after.units); ++index) {
      const Unit& unit = after.units[index];
      if (unit.running || !island->network().units[index].running || unit.link.line == 0) {
        continue;
      }
      if (unit.link.peer != 0) {
        lose(id_of(self_, unit.link));
        continue;
      }
      const int terminal = island->model.in_area(&grid::Selection::dc_terminals, index - first);
      for (const int end : grid::ends_of(*area_.whole().grid, terminal)) {
        lose_own(end);
      }
    }
  }

  /// A line that has an end in another area.
  void lose(const DcLineId& line) {
    for (const auto& [center, island] : map_.far_ends(line)) {
      (island ? far_lines_[*island] : far_untied_lines_)[center].insert(line);
    }
    const std::vector<grid::DcTerminal>& terminals = area_.whole().grid->dc_terminals;
    for (int terminal = 0; terminal < std::ssize(terminals); ++terminal) {
      if (id_of(self_, DcLink{raw(terminals[terminal].peer), terminals[terminal].link}) == line) {
        lose_own(terminal);
      }
    }
  }

  void lose_own(int terminal) {
    const OwnIsland* island = area_.island_at(area_.whole().grid->dc_terminals[terminal].bus);
    if (island != nullptr && island->base) {
      own_terminals_[island->number].push_back(island->unit_of(terminal));
      const std::vector<grid::Generator>& units = island->model.grid->generators;
      if (const auto unit =
              std::ranges::find(units, area_.whole().grid->dc_terminals[terminal].unit, &grid::Generator::element);
          unit != units.end()) {
        own_terminals_[island->number].push_back(static_cast<int>(unit - units.begin()));
      }
    }
  }

  Task<bool> take_out_dc_lines() {
    for (const auto& [number, units] : own_terminals_) {
      co_await touch(number, {}, nullptr);
      std::vector<int>& lost = effects_.at(number).change.units;
      lost.insert(lost.end(), units.begin(), units.end());
      sort_unique(lost);
    }
    for (const auto& [number, centers] : far_lines_) {
      co_await touch(number, {}, nullptr);
      for (const auto& [center, lines] : centers) {
        for (const DcLineId& line : lines) {
          *effects_.at(number).main.scopes.at(center).add_dead_dc_lines() = name_at(center, line);
        }
      }
    }
    co_return true;
  }

  /// Where one island collapses, the others are solved again at the share of its last state, and may collapse sooner.
  Task<Step> solve() {
    co_await take_out_dc_lines();
    if (std::ranges::any_of(effects_, [](const auto& each) { return each.second.is_guessed; })) {
      co_return no_solution(peer::REASON_UNDETERMINED);
    }
    std::vector<Target> targets;
    targets.reserve(effects_.size() + far_untied_lines_.size());
    for (const auto& [number, effect] : effects_) {
      targets.push_back({.island = number});
    }
    for (const auto& [center, lines] : far_untied_lines_) {
      targets.push_back({.untied_at = center});
    }
    const auto is_open = [this](const Target& target) { return !target.outcome || target.outcome->share != share_; };
    for (auto next = targets.begin(); next != targets.end(); next = std::ranges::find_if(targets, is_open)) {
      if (++next->solves > continuation::most_solves_of_an_island) {
        co_return no_solution(peer::REASON_UNDETERMINED);
      }
      if (next->untied_at) {
        next->outcome = co_await ask_untied(*next->untied_at);
      } else {
        next->outcome = co_await solve_island(next->island);
      }
      share_ = next->outcome->share;
    }
    co_return join(std::move(targets));
  }

  Task<IslandOutcome> solve_island(std::uint32_t number) {
    Effect& effect = effects_.at(number);
    for (auto& [center, scope] : effect.main.scopes) {
      if (stepped_.contains(center)) {
        scope.set_round(raw(key_));
      }
    }
    asked_ = {number};
    IslandOutcome outcome =
        co_await solve_island_outage(channel_, *effect.view, key_, effect.change, effect.main, share_, handover_);
    const CurvePoint last_point = std::exchange(outcome.last_point, nullptr);  // It holds the area's factors.
    if (outcome.result().no_solution() == peer::REASON_COLLAPSE && !last_.collapsed &&
        may_be_invented(*effect.view, effect.main, last_point.get(), map_.recollection.absent)) {
      outcome.step.finished.mutable_outages(0)->set_no_solution(peer::REASON_UNDETERMINED);
    }
    if (outcome.step.detail) {
      note_largest_units(effect, key_, *outcome.step.detail);
    }
    mark_island(outcome.step.detail, number);
    if (area_.find(number) == nullptr) {
      leave_owner_out(outcome.step);
    }
    co_return outcome;
  }

  Step join(std::vector<Target> targets) {
    for (const peer::Reason reason : {peer::REASON_SHORTFALL, peer::REASON_UNDETERMINED}) {
      if (std::ranges::any_of(targets,
                              [&](const Target& each) { return each.outcome->result().no_solution() == reason; })) {
        const auto is_hurried = [](const Target& each) { return each.outcome->result().hurried(); };
        return reason == peer::REASON_UNDETERMINED && std::ranges::any_of(targets, is_hurried) ? hurried()
                                                                                               : no_solution(reason);
      }
    }
    std::vector<std::uint32_t> islands(targets.size());
    std::ranges::transform(targets, islands.begin(), &Target::island);
    mark_reach(result(), std::move(islands));
    for (Target& target : targets) {
      IslandOutcome& outcome = target.outcome.value();
      add(outcome.result(), target.island);
      step_.finished.mutable_used()->MergeFrom(outcome.step.finished.used());
      add_detail(step_.detail, std::move(outcome.step.detail));
    }
    if (result().no_solution() != peer::REASON_NONE) {
      result().clear_max_tie_mismatch_pu();
      result().set_last_share(share_);
    } else {
      result().set_connected(
          std::ranges::all_of(targets, [](const Target& each) { return each.outcome->result().connected(); }));
    }
    // All of the owner's states go out with the last step.
    for (peer::UsedAnswer& used : *step_.finished.mutable_used()) {
      used.set_answer(CenterId{used.center()} == self_ ? raw(channel_.own_id) : used.answer());
    }
    return std::move(step_);
  }

  void leave_owner_out(Step& part) const {
    part.detail.reset();
    auto& used = *part.finished.mutable_used();
    used.erase(std::remove_if(used.begin(), used.end(),
                              [this](const peer::UsedAnswer& each) { return CenterId{each.center()} == self_; }),
               used.end());
  }

  Task<IslandOutcome> ask_untied(CenterId center) {
    asked_ = {};
    peer::UntiedQuestion& question = *channel_.questions[center].mutable_untied();
    question.set_outage(raw(key_));
    if (share_ < 1) {
      question.set_share(share_);
    }
    for (const DcLineId& line : far_untied_lines_.at(center)) {
      *question.add_dead_dc_lines() = name_at(center, line);
    }
    co_await channel_.exchange();
    const peer::Answer& answer = channel_.answers->at(center);
    const bool collapses = answer.untied().outage().no_solution() == peer::REASON_COLLAPSE;
    IslandOutcome outcome{.share = collapses ? answer.untied().last_share() : share_};
    *outcome.step.finished.add_outages() = answer.untied().outage();
    if (answer.untied().has_state()) {
      peer::UsedAnswer& used = *outcome.step.finished.add_used();
      used.set_center(raw(center));
      used.set_answer(answer.id());
      used.add_outages(0);
    }
    co_return outcome;
  }

  void add(const peer::OutageResult& part, std::uint32_t number) {
    peer::OutageResult& whole = result();
    if (part.no_solution() == peer::REASON_COLLAPSE) {
      const bool is_first = whole.no_solution() == peer::REASON_NONE;
      whole.set_margin(is_first ? part.margin() : std::min(whole.margin(), part.margin()));
      whole.set_no_solution(peer::REASON_COLLAPSE);
    }
    whole.set_islanding(whole.islanding() || part.islanding());
    whole.set_max_tie_mismatch_pu(std::max(whole.max_tie_mismatch_pu(), part.max_tie_mismatch_pu()));
    whole.mutable_overloaded_ties()->MergeFrom(part.overloaded_ties());
    sort_unique(*whole.mutable_overloaded_ties());
    if (number >= first_untied_island) {
      return;  // A read turns it by itself.
    }
    if (number == effects_.begin()->first) {
      whole.set_rotation_rad(part.rotation_rad());
    } else {
      peer::OutageResult::Rotation& rotation = *whole.add_rotations();
      rotation.set_island(number);
      rotation.set_rotation_rad(part.rotation_rad());
    }
  }

  const IslandMap& map_;
  const SettledArea& area_;
  CenterId self_;
  OutageKey key_;
  const Handover& handover_;
  Channel& channel_;
  Topic& asked_;
  Moves moves_;  ///< This area's.
  PerCenter<peer::Stepping> stepped_;
  TieSet lost_ties_;
  Recollection::Outage last_;
  std::map<std::uint32_t, Effect> effects_;  ///< By island, as are the next two.
  std::map<std::uint32_t, std::vector<int>> own_terminals_;
  std::map<std::uint32_t, PerCenter<std::set<DcLineId>>> far_lines_;
  PerCenter<std::set<DcLineId>> far_untied_lines_;
  double share_ = 1;  ///< The least that an island has been found to carry.
  Step step_;
};

Task<Step> study(const IslandMap& map, const OutageRound& round, const Handover& handover, Channel& channel,
                 Topic& asked) {
  OutageStudy study(map, round.key, handover, channel, asked);
  co_return co_await study.own(round);
}

/// For the other owners of those ties, which study the outage while this center is absent.
Step with_lost_ties(const IslandMap& map, const OutageRound& round, Step last) {
  const ModelSolver& solver = *map.area().whole().solver;
  auto& lost = *last.finished.mutable_outages(0)->mutable_lost_ties();
  for (const int position : solver.model().outages[round.outage].ties) {
    if (const TieId tie = solver.model().grid.ties[position].id;
        round.key == solver.keys()[round.outage] && map.island_of(tie)) {
      lost.Add(raw(tie));
    }
  }
  sort_unique(lost);
  return last;
}

}  // namespace

OutageDriver::OutageDriver(std::shared_ptr<const IslandMap> map, int outage)
    : map_(std::move(map)), round_{outage, map_->area().whole().solver->keys()[outage]} {}

OutageDriver::OutageDriver(std::shared_ptr<const IslandMap> map, OutageRound round)
    : map_(std::move(map)), round_(std::move(round)) {}

Step OutageDriver::advance(const PerCenter<peer::Answer>& answers, AnswerId own_id) {
  if (has_given_up_) {
    return with_lost_ties(*map_, round_, OutageStudy(*map_, round_.key, handover_, script_.channel, topic_).hurried());
  }
  has_asked_ = true;
  script_.channel.own_id = own_id;
  std::optional<Step> last =
      script_.advance(answers, [this] { return study(*map_, round_, handover_, script_.channel, topic_); });
  if (last) {
    return with_lost_ties(*map_, round_, std::move(*last));
  }
  Step step{std::exchange(script_.channel.questions, {})};
  for (auto& [center, question] : step.questions) {
    const bool has_stepped = round_.stepped.contains(center);
    for_each_question(question, [&](peer::Question& each) {
      each.set_island(topic_.island);
      if (has_stepped && !topic_.is_instant && each.has_survey()) {
        each.mutable_survey()->set_round(raw(round_.key));
      }
    });
  }
  return step;
}

Task<std::optional<TieId>> tie_of_main_part(Channel& channel, std::shared_ptr<const OwnerView> view, int outage,
                                            std::span<const CenterId> precedence) {
  const grid::Model& model = view->area->base()->solver->model();
  TieSet lost_ties;
  for (const int tie : model.outages[outage].ties) {
    lost_ties.insert(raw(model.grid.ties[tie].id));
  }
  Effect effect{view, view->area->elements_of(outage, {})};
  co_await find_survivor(channel, effect, lost_ties, precedence);
  const TieSet& ties = effect.survivor.ties;
  co_return ties.empty() || effect.is_guessed ? std::nullopt : std::optional(TieId{*ties.begin()});
}

peer::OutageResult result_without_solve(const SettledArea& area, int outage, peer::OutageResult::Unstudied unstudied) {
  peer::OutageResult result;
  result.set_key(raw(area.whole().solver->keys()[outage]));
  result.set_center(raw(area.whole().solver->center()));
  result.set_unstudied(unstudied);
  if (unstudied == peer::OutageResult::STUDIED) {
    result.set_connected(true);
    mark_reach(result, {});
    result.set_max_tie_mismatch_pu(static_cast<float>(area.base_mismatch_pu()));
  } else {
    result.set_no_solution(peer::REASON_UNDETERMINED);
  }
  return result;
}

Reply answer_untied_outage(std::shared_ptr<const SettledArea> area, const peer::UntiedQuestion& question, AnswerId id) {
  const IslandMap map(std::move(area), {});
  Script<Step> script;
  Topic asked;
  const Handover handover;
  OutageStudy study(map, OutageKey{question.outage()}, handover, script.channel, asked);
  Step step = script.advance({}, [&] { return study.untied(question); }).value();
  Reply reply{.detail = std::move(step.detail)};
  reply.answer.set_id(raw(id));
  peer::UntiedAnswer& answer = *reply.answer.mutable_untied();
  *answer.mutable_outage() = step.finished.outages(0);
  answer.mutable_outage()->clear_rotation_rad();
  answer.set_has_state(!step.finished.used().empty());
  if (answer.outage().no_solution() == peer::REASON_COLLAPSE) {
    answer.set_last_share(study.share());
  }
  return reply;
}

}  // namespace tieline::solver
