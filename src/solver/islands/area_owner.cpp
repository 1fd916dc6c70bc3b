#include "solver/islands/area_owner.hpp"

#include <algorithm>

#include "solver/area/bridges.hpp"
#include "solver/continuation/constants.hpp"
#include "solver/controls/devices.hpp"
#include "solver/islands/head_start.hpp"
#include "solver/results/results.hpp"

namespace tieline::solver {
namespace {

/// Names the island in all that one of its batches asks and saves.
class InIsland final : public SolveDriver {
 public:
  InIsland(std::shared_ptr<SolveDriver> lanes, std::uint32_t number) : lanes_(std::move(lanes)), number_(number) {}

  Step advance(const PerCenter<peer::Answer>& answers, AnswerId own_id) override {
    Step step = lanes_->advance(answers, own_id);
    for (auto& [center, question] : step.questions) {
      for_each_question(question, [this](peer::Question& each) { each.set_island(number_); });
    }
    mark_island(step.detail, number_);
    for (peer::OutageResult& outage : *step.finished.mutable_outages()) {
      if (number_ != 0) {
        mark_reach(outage, {number_});
      }
    }
    for (std::shared_ptr<SolveDriver>& hard_task : step.hard_tasks) {
      if (dynamic_cast<OutageDriver*>(hard_task.get()) == nullptr) {
        hard_task = std::make_shared<InIsland>(std::move(hard_task), number_);
      }
    }
    return step;
  }

 private:
  std::shared_ptr<SolveDriver> lanes_;
  std::uint32_t number_;
};

/// Goes on as one island's batch, and brings the rest of the area's batch along with its first step.
class WholeBatch final : public SolveDriver {
 public:
  std::shared_ptr<SolveDriver> first;
  std::vector<std::shared_ptr<SolveDriver>> untied;  ///< They ask nothing, so each ends or hands on in one step.
  Step rest;

  void add(std::shared_ptr<SolveDriver> batch, std::uint32_t island) {
    auto lanes = std::make_shared<InIsland>(std::move(batch), island);
    if (!first) {
      first = std::move(lanes);
    } else {
      (island >= first_untied_island ? untied : rest.hard_tasks).push_back(std::move(lanes));
    }
  }

  Step advance(const PerCenter<peer::Answer>& answers, AnswerId own_id) override {
    Step step = first ? first->advance(answers, own_id) : Step();
    add_step(step, std::exchange(rest, {}));
    for (const std::shared_ptr<SolveDriver>& each : std::exchange(untied, {})) {
      add_step(step, each->advance({}, own_id));
    }
    return step;
  }
};

/// At least as much as the moves change the load of all parts together, as the choice of the main part counts it.
double most_moved_load_w(const BaseSolution& base, const Moves& moves) {
  const grid::Alteration altered = base.devices->altered_by(moves);
  double moved_mw = 0;
  for (const grid::Alteration::LoadChange& load : altered.loads) {
    moved_mw += std::abs(load.after_mw - load.before_mw);
  }
  for (const auto& [unit, generator] : altered.generators) {
    const double before_mw = base.network.units[unit].scheduled.real() * base.network.base_mva;
    moved_mw += std::max(-generator.pg_mw, 0.0) + std::max(-before_mw, 0.0);
  }
  return 1e6 * moved_mw;
}

/// Nothing if that takes the general path.
std::optional<OwnersChange> with_moves(const BaseSolution& base, std::optional<OwnersChange> found, Moves moves) {
  if (!found || moves.empty()) {
    return found;
  }
  if (fires_scheme(moves) && (found->needs_survey || most_moved_load_w(base, moves) >= found->lead_w)) {
    return std::nullopt;  // The parts' loads were weighed without it.
  }
  found->change.moves = std::move(moves);
  std::optional<MoveEffects> effects = base.devices->effects_of(base.network, found->change);
  // A line that closes may feed what would go dark.
  if (!effects || (!effects->closed_lines.empty() && !(found->change.dark.empty() && found->dark_ties.empty()))) {
    return std::nullopt;
  }
  found->closed_lines = std::move(effects->closed_lines);
  return found;
}

/// Most of a batch's hard outages leave it in about so many steps, and each step's form groups of their own.
constexpr std::size_t steps_that_hand_on = 3;

struct GroupSize {
  std::size_t fill = 0;    ///< So many go into one group before another is formed.
  std::size_t window = 0;  ///< So many of a group are under way at a time.
  std::size_t most_groups = continuation::hard_outage_groups;
};

GroupSize group_size_of(const IslandMap& map) {
  // Each may then hold reductions of the whole boundary. So each waits for room by itself.
  if (map.tie_count() >= least_shared_x_nodes) {
    return {1, 1, std::size_t{continuation::hard_outage_groups} * continuation::group_window};
  }
  const Network& network = *map.area().whole().network;
  const bool is_light = is_modest(network) && map.tie_count() <= continuation::most_ties_of_wide_groups;
  const int window = is_light ? continuation::modest_group_window : continuation::group_window;
  return {static_cast<std::size_t>(is_light ? continuation::modest_group_fill : 1),
          static_cast<std::size_t>(is_small(network) ? continuation::small_group_window : window)};
}

std::vector<std::shared_ptr<SolveDriver>> in_groups(std::vector<std::shared_ptr<SolveDriver>> hard, GroupSize size) {
  std::vector<std::vector<std::shared_ptr<SolveDriver>>> members(
      std::min<std::size_t>((hard.size() + size.fill - 1) / size.fill, size.most_groups));
  for (std::size_t index = 0; index < hard.size(); ++index) {
    members[index % members.size()].push_back(std::move(hard[index]));
  }
  std::vector<std::shared_ptr<SolveDriver>> groups(members.size());
  std::ranges::transform(members, groups.begin(),
                         [&](auto& each) { return std::make_shared<DriverGroup>(std::move(each), size.window); });
  return groups;
}

/// Lets the hard outages that a driver hands on share their exchanges, in a few groups that each take one thread.
class Grouping final : public SolveDriver {
 public:
  Grouping(std::shared_ptr<SolveDriver> batch, GroupSize size, Handover so_far)
      : batch_(std::move(batch)), size_(size), so_far_(std::move(so_far)) {}

  Step advance(const PerCenter<peer::Answer>& answers, AnswerId own_id) override {
    Step step = batch_->advance(answers, own_id);
    std::vector<std::shared_ptr<SolveDriver>> hard;
    for (std::shared_ptr<SolveDriver>& hard_task : std::exchange(step.hard_tasks, {})) {
      if (auto* outage = dynamic_cast<OutageDriver*>(hard_task.get())) {
        outage->set_handover(so_far_);
        hard.push_back(std::move(hard_task));
      } else {
        step.hard_tasks.push_back(std::make_shared<Grouping>(std::move(hard_task), size_, so_far_));
      }
    }
    const std::vector<std::shared_ptr<SolveDriver>> groups = in_groups(std::move(hard), size_);
    step.hard_tasks.insert(step.hard_tasks.begin(), groups.rbegin(), groups.rend());
    return step;
  }

  [[nodiscard]] bool is_fast_path() const override { return true; }

 private:
  std::shared_ptr<SolveDriver> batch_;
  GroupSize size_;
  Handover so_far_;
};

}  // namespace

AreaOwner::AreaOwner(std::shared_ptr<const IslandMap> map, SharedCancellation cancellation)
    : map_(std::move(map)), cancellation_(std::move(cancellation)) {
  const SettledArea& area = map_->area();
  std::map<std::uint32_t, std::vector<std::vector<int>>> by_island;
  for (const std::vector<int>& outages : area.whole().solver->batches()) {
    Batch& batch = batches_.emplace_back();
    std::map<std::uint32_t, std::vector<int>> shares;
    for (const int outage : outages) {
      const IslandMap::Reach reach = map_->reach_of(outage);
      if (reach.islands.empty()) {
        *batch.without_solve.add_outages() = result_without_solve(area, outage, reach.unstudied);
      } else if (const auto place =
                     reach.islands.size() == 1 ? place_in(*reach.islands.begin(), outage) : std::nullopt) {
        shares[*reach.islands.begin()].push_back(*place);
      } else {
        batch.alone.push_back(outage);
      }
    }
    for (auto& [number, share] : shares) {
      batch.in_lanes.emplace_back(number, by_island[number].size());
      by_island[number].push_back(std::move(share));
    }
  }
  // With no outages of its own in an island, the area still makes proposals on those of others.
  for (const SettledArea::OwnIsland& island : area.islands()) {
    if (island.base && island.number < first_untied_island) {
      by_island.try_emplace(island.number);
    }
  }
  for (auto& [number, batches] : by_island) {
    lanes_[number] = lanes_of(*area.find(number), std::move(batches));
  }
}

std::optional<int> AreaOwner::place_in(std::uint32_t number, int outage) const {
  const SettledArea& area = map_->area();
  const SettledArea::OwnIsland* island = area.find(number);
  const grid::Model& model = area.whole().solver->model();
  const bool lacks_tie = std::ranges::any_of(model.outages[outage].ties, [&](int position) {
    const grid::HalfTie& tie = model.grid.ties[position];
    return map_->island_of(tie.id) == number && area.island_at(tie.bus) != island;
  });
  return island == nullptr || lacks_tie ? std::nullopt : island->model.in_island(&grid::Selection::outages, outage);
}

std::shared_ptr<const OutageOwner> AreaOwner::lanes_of(const SettledArea::OwnIsland& island,
                                                       std::vector<std::vector<int>> batches) {
  const auto view = map_->view_of(island.number);
  const auto bridges = std::make_shared<const Bridges>(view->area, view->equivalents);
  const AreaControls* controls = map_->area().controls();
  const ChangeWith& change_with = changes_[island.number] = [bridges, &island](int outage, Moves moves) {
    const Settled& area = *island.base->area();
    std::optional<OwnersChange> found = bridges->local_change(area.elements_of(outage, moves));
    return found && add_dc_partners(island.network(), found->change)
               ? with_moves(*area.base(), std::move(found), std::move(moves))
               : std::nullopt;
  };
  GeneralPath general{
      [change_with, &island, controls](int outage) {
        if (controls == nullptr) {
          return change_with(outage, {});
        }
        const Moves schemes = controls->schemes_of(island.model.in_area(&grid::Selection::outages, outage));
        return controls->can_solve(schemes, island.model.solver->keys()[outage]) ? change_with(outage, schemes)
                                                                                 : std::nullopt;
      },
      [map = map_, view](Channel& channel, int outage) {
        return tie_of_main_part(channel, view, outage, map->area().precedence());
      },
      [map = map_, &island](int outage) {
        return std::make_shared<OutageDriver>(map, island.model.in_area(&grid::Selection::outages, outage));
      }};
  general_paths_[island.number] = general;
  return own_outages(island.base->lanes(), view->interconnection, std::move(batches), std::move(general),
                     island.model.solver->outage_memory());
}

std::shared_ptr<SolveDriver> AreaOwner::conduct_alone(int outage) const {
  return std::make_shared<OutageDriver>(map_, outage);
}

std::shared_ptr<SolveDriver> AreaOwner::conduct(std::size_t batch) const {
  return to_the_end(fast_path_of(batch));
}

// Where devices settle, an outage's rounds follow from the task that has solved it, and would be taken twice.
Step AreaOwner::begin(std::size_t batch, std::span<const OutageKey> likely_hard) const {
  const ModelSolver& solver = *map_->area().whole().solver;
  if (solver.physics().settles) {
    return {.hard_tasks = {conduct(batch)}};
  }
  std::map<OutageKey, int> left;
  for (const int outage : solver.batches().at(batch)) {
    left.emplace(solver.keys()[outage], outage);
  }
  const auto head_start = std::make_shared<HeadStart>();
  std::vector<std::shared_ptr<SolveDriver>> early;
  for (const OutageKey key : likely_hard) {
    if (const auto found = left.extract(key)) {
      auto outage = std::make_shared<OutageDriver>(map_, found.mapped());
      outage->set_handover({.cancellation = cancellation_});
      early.push_back(head_start->begin(std::move(outage)));
    }
  }
  GroupSize size = group_size_of(*map_);
  size.most_groups *= steps_that_hand_on;
  Step step{.hard_tasks = in_groups(std::move(early), size)};
  step.hard_tasks.push_back(grouped(head_start->watch(fast_path_of(batch))));
  return step;
}

Step begin_batch(const OutageOwner& owner, std::size_t batch, std::span<const OutageKey> likely_hard) {
  return dynamic_cast<const AreaOwner&>(owner).begin(batch, likely_hard);
}

std::shared_ptr<SolveDriver> AreaOwner::fast_path_of(std::size_t batch) const {
  const Batch& plan = batches_.at(batch);
  auto whole = std::make_shared<WholeBatch>();
  whole->rest.finished = plan.without_solve;
  for (const int outage : plan.alone) {
    whole->rest.hard_tasks.push_back(conduct_alone(outage));
  }
  for (const auto& [number, own_batch] : plan.in_lanes) {
    whole->add(lanes_.at(number)->conduct(own_batch), number);
  }
  return whole;
}

std::shared_ptr<SolveDriver> AreaOwner::resume(std::size_t batch, const peer::Manifest& finished) const {
  std::set<OutageKey> keys;
  for (const peer::OutageResult& outage : finished.outages()) {
    keys.insert(OutageKey{outage.key()});
  }
  const ModelSolver& solver = *map_->area().whole().solver;
  auto whole = std::make_shared<WholeBatch>();
  for (const int outage : solver.batches().at(batch)) {
    if (!keys.contains(solver.keys()[outage])) {
      whole->rest.hard_tasks.push_back(conduct_alone(outage));
    }
  }
  return to_the_end(std::move(whole));
}

std::shared_ptr<SolveDriver> resume_batch(const OutageOwner& owner, std::size_t batch, const peer::Manifest& finished) {
  return dynamic_cast<const AreaOwner&>(owner).resume(batch, finished);
}

std::shared_ptr<SolveDriver> AreaOwner::to_the_end(std::shared_ptr<SolveDriver> whole) const {
  const std::shared_ptr<const ModelSolver>& solver = map_->area().whole().solver;
  if (!solver->physics().settles) {
    return grouped(std::move(whole));
  }
  const auto prepare = [self = shared_from_this()] {
    return [self, memories = Memories()](const std::vector<OutageRound>& rounds) mutable {
      return self->conduct(rounds, memories);
    };
  };
  return with_settling(grouped(std::move(whole)), {solver, {map_, map_->area().controls()}, cancellation_, prepare});
}

std::shared_ptr<SolveDriver> AreaOwner::conduct(const std::vector<OutageRound>& rounds, Memories& memories) const {
  const AreaControls* controls = map_->area().controls();
  const auto moves_in = [controls](OutageKey key) { return controls != nullptr ? controls->moves_in(key) : Moves(); };
  auto whole = std::make_shared<WholeBatch>();
  std::map<std::uint32_t, std::map<int, OutageRound>> shares;
  for (const OutageRound& round : rounds) {
    const std::set<std::uint32_t> islands = map_->reach_of(round.outage).islands;
    const bool may_fit = islands.size() == 1 && round.dc_reach->empty();
    if (const auto place = may_fit ? place_in(*islands.begin(), round.outage) : std::nullopt) {
      shares[*islands.begin()][*place] = round;
    } else {
      whole->rest.hard_tasks.push_back(std::make_shared<OutageDriver>(map_, round));
    }
  }
  for (auto& [number, share] : shares) {
    std::shared_ptr<OutageMemory>& memory = memories[number];
    memory =
        memory ? memory : std::make_shared<OutageMemory>(&map_->area().find(number)->model.solver->outage_memory());
    RepeatedBatch batch{.memory = memory};
    for (const auto& [place, round] : share) {
      batch.keys[place] = round.key;
    }
    batch.general = {
        [change_with = changes_.at(number), keys = batch.keys, moves_in](int place) {
          return change_with(place, moves_in(keys.at(place)));
        },
        general_paths_.at(number).tie_of_main_part,
        [map = map_, own = std::move(share)](int place) { return std::make_shared<OutageDriver>(map, own.at(place)); }};
    whole->add(conduct_again(*lanes_.at(number), std::move(batch)), number);
  }
  return grouped(std::move(whole));
}

std::shared_ptr<SolveDriver> AreaOwner::grouped(std::shared_ptr<SolveDriver> batch) const {
  return std::make_shared<Grouping>(std::move(batch), group_size_of(*map_), Handover{.cancellation = cancellation_});
}

}  // namespace tieline::solver
