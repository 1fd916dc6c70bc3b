#include "solver/islands/settled_area.hpp"

#include "base/malformed.hpp"
#include "solver/islands/area_owner.hpp"
#include "solver/islands/outage_driver.hpp"
#include "solver/islands/survey.hpp"

namespace tieline::solver {

int SettledArea::OwnIsland::unit_of(int terminal) const {
  return static_cast<int>(model.grid->generators.size()) +
         model.in_island(&grid::Selection::dc_terminals, terminal).value();
}

SettledArea::SettledArea(std::shared_ptr<const Division> division, const peer::BaseResult& base,
                         const center::Detail& detail)
    : division_(std::move(division)), base_mismatch_pu_(base.max_tie_mismatch_pu()) {
  Division::Islands found = division_->islands_in(base, detail.islands());
  island_of_bus_ = std::move(found.of_bus);
  std::ranges::transform(base.precedence(), std::back_inserter(precedence_),
                         [](std::uint32_t id) { return CenterId{id}; });
  FindMoves moves;
  if (has_devices(*whole().grid, whole().solver->physics())) {
    moves = std::bind_front(&AreaControls::moves_in, &controls_.emplace(*this));
  }
  for (AreaIsland& each : found.all) {
    require(positions_.emplace(each.number, static_cast<int>(islands_.size())).second, "an island is solved or not");
    OwnIsland& island = islands_.emplace_back(each.number, std::move(each.model));
    if (const IslandModel& model = island.model; each.saved != nullptr) {
      island.base = std::make_shared<const IslandBase>(
          std::make_shared<const Settled>(model.solver, model.solver->layout(), *model.grid, *model.network,
                                          each.result, *each.saved),
          *model.solver, moves);
    }
  }
  for (int number = 0; number < base.islands_size(); ++number) {
    const peer::Island& island = base.islands(number);
    for (const peer::Island::Member& member : island.members()) {
      if (member.has_answer() && !island.ties().empty()) {
        members_.emplace(number, CenterId{member.center()});
      }
    }
    if (island.no_solution() != peer::REASON_NONE) {
      unsolved_ties_.insert(island.ties().begin(), island.ties().end());
    }
  }
  describe_islands();
  store_warm_start(base);
}

void SettledArea::describe_islands() {
  std::vector<peer::DcEnd> untied_ends;
  for (const OwnIsland& island : islands_) {
    if (!island.base) {
      continue;
    }
    const peer::Equivalent& own = island.base->area()->equivalent();
    if (island.number >= first_untied_island) {
      untied_ends.insert(untied_ends.end(), own.outline().dc_ends().begin(), own.outline().dc_ends().end());
    } else {
      peer::Equivalent& copy = equivalent_.has_island() ? *equivalent_.add_other_islands() : equivalent_;
      copy = own;
      copy.set_island(island.number);
      copy.set_slack(island.base->area()->base()->state.slack);
    }
  }
  equivalent_.mutable_untied_dc_ends()->Add(untied_ends.begin(), untied_ends.end());
}

void SettledArea::store_warm_start(const peer::BaseResult& result) const {
  const Network& network = *whole().network;
  Seed seed{flat_state(network), std::vector<std::uint8_t>(network.node_count()),
            std::ranges::count(result.islands(), false, &peer::Island::de_energised) > 1};
  ModelSolver::PartSolvers parts;
  for (const OwnIsland& island : islands_) {
    if (!island.base) {
      continue;
    }
    const BaseSolution& base = *island.base->area()->base();
    for (Node bus = 0; bus < base.network.bus_count(); ++bus) {
      if (base.network.energised[bus] != 0) {
        const Node there = island.model.in_area(&grid::Selection::buses, bus);
        seed.state.vm[there] = base.state.vm[bus];
        seed.state.va[there] = base.state.va[bus] + base.rotation_rad;
        seed.state.modes[there] = base.state.modes[bus];
        seed.energised[there] = 1;
      }
    }
    for (const int tie : live_ties(base.network)) {
      seed.energised[network.bus_count() + island.model.in_area(&grid::Selection::ties, tie)] = 1;
    }
    if (island.model.selection) {
      parts[island.model.selection->buses] = island.model.solver;
    }
  }
  whole().solver->store_warm_start(std::move(seed), std::move(parts));
}

const SettledArea::OwnIsland* SettledArea::find(std::uint32_t number) const {
  const auto found = positions_.find(number);
  return found == positions_.end() ? nullptr : &islands_[found->second];
}

const SettledArea::OwnIsland* SettledArea::island_at(Node bus) const {
  return island_of_bus_[bus] < 0 ? nullptr : &islands_[island_of_bus_[bus]];
}

Reply SettledArea::answer(const peer::Question& question, AnswerId id) const {
  const auto solve = [this](const peer::Question& whole, AnswerId answer) {
    return answer_each(whole, answer, [&](const peer::Question& each) { return answer_one(each, answer); });
  };
  return controls_ && whole().solver->physics().settles ? controls_->answer(question, id, solve) : solve(question, id);
}

Reply SettledArea::answer_one(const peer::Question& question, AnswerId id) const {
  if (question.has_untied()) {
    return answer_untied_outage(shared_from_this(), question.untied(), id);
  }
  const OwnIsland* island = find(question.island());
  require(island != nullptr && island->base, "an area is asked only about its solved islands");
  if (question.has_survey()) {
    Reply reply;
    reply.answer.set_id(raw(id));
    std::optional<Network> moved;
    if (controls_ && question.survey().has_round()) {
      moved = island->base->area()->network_after({.moves = controls_->moves_in(OutageKey{question.survey().round()})},
                                                  nullptr);
    }
    *reply.answer.mutable_survey() = answer_survey(Pieces(moved ? *moved : island->network()), question.survey());
    return reply;
  }
  Reply reply = island->base->answer(question, id);
  mark_island(reply.detail, island->number);
  return reply;
}

std::shared_ptr<const OutageOwner> SettledArea::own(const PerCenter<peer::Equivalent>& others,
                                                    SharedCancellation cancellation) const {
  return std::make_shared<const AreaOwner>(std::make_shared<const IslandMap>(shared_from_this(), others),
                                           std::move(cancellation));
}

void mark_reach(peer::OutageResult& outage, std::vector<std::uint32_t> islands) {
  std::erase_if(islands, [](std::uint32_t number) { return number >= first_untied_island; });
  if (islands != std::vector<std::uint32_t>{0}) {
    outage.mutable_reach()->mutable_islands()->Assign(islands.begin(), islands.end());
  }
}

void mark_island(std::optional<center::Detail>& detail, std::uint32_t number) {
  if (!detail || number == 0) {
    return;
  }
  for (center::OutageState& state : *detail->mutable_states()) {
    state.set_island(number);
  }
  for (center::BareStates& states : *detail->mutable_bare_states()) {
    states.set_island(number);
  }
  for (center::OutageFindings& findings : *detail->mutable_findings()) {
    findings.set_island(number);
  }
}

}  // namespace tieline::solver
