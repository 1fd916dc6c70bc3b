#include "solver/islands/open_area.hpp"
#include "grid/model/moves.hpp"
#include "grid/model/unit_limits.hpp"

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "base/digest.hpp"
#include "grid/model/equipment.hpp"
#include "solver/area/violations.hpp"
#include "solver/continuation/island_base.hpp"
#include "solver/islands/dark_parts.hpp"
#include "solver/islands/dc_lines.hpp"
#include "solver/islands/idle_units.hpp"
#include "solver/islands/resonance.hpp"
#include "solver/islands/settled_area.hpp"
#include "solver/islands/shared_circuits.hpp"
#include "solver/islands/shared_pockets.hpp"

namespace tieline::solver {
namespace {

using Names = Division::Names;
using Terms = Division::Terms;

/// An island's share of a state of the whole area.
State share_of(const State& whole, const IslandModel& model) {
  if (!model.selection) {
    return whole;
  }
  State state{.slack = whole.slack};
  const auto add = [&](Node node) {
    state.vm.push_back(whole.vm[node]);
    state.va.push_back(whole.va[node]);
  };
  for (const Node bus : model.selection->buses) {
    add(bus);
    state.modes.push_back(whole.modes[bus]);
  }
  for (const int tie : model.selection->ties) {
    add(static_cast<Node>(whole.modes.size()) + tie);
  }
  return state;
}

void declare_circuit(const grid::Grid& grid, const Network& network, int position, peer::Half& half) {
  const grid::HalfTie& tie = grid.ties[position];
  const grid::Circuit* const untapped = grid::untapped_circuit(grid, tie);
  grid::Circuit circuit = rebased(untapped != nullptr ? *untapped : tie.circuit, grid.base_mva, usual_base_mva);
  // The neighbour carries a half that is open. For a tapped one it is told the shunt that this comes to.
  const Line& line = network.lines[network.branch_count + position];
  const bool is_shunt = untapped != nullptr && !line.live && (tie.own_half || tie.from_end) &&
                        (circuit.b_pu != 0 || !circuit.has_only_charging());
  if (is_shunt) {
    const Complex shunt = (line.y_tt - line.y_tf * line.y_ft / line.y_ff) * network.base_mva / usual_base_mva;
    circuit = {.b_pu = shunt.imag(), .g_pu = shunt.real()};
  }
  state_circuit(circuit, half);
  half.set_own_half(tie.own_half || is_shunt);
}

class OpenArea final : public AreaCase {
 public:
  OpenArea(const std::shared_ptr<const ModelSolver>& solver, grid::Grid at_snapshot, const grid::Grid& registered)
      : division_(std::make_shared<const Division>(solver, std::move(at_snapshot), Terms())),
        whole_(division_->whole()),
        stored_(stored_state(*whole_.grid, *whole_.network)),
        outline_(division_->pieces().outline(*whole_.grid, true)) {
    const auto seed = whole_.solver->seed();
    seeded_ = seed ? seeded_state(*seed, *whole_.network, stored_) : stored_;
    for (int tie = 0; tie < whole_.network->tie_count(); ++tie) {
      declare(tie);
      const Node x_node = whole_.network->bus_count() + tie;
      if (seed && seed->is_split && seed->energised[x_node] == 0 && whole_.network->energised[x_node] != 0 &&
          seed->energised[whole_.grid->ties[tie].bus] != 0) {
        outline_.set_rejoins(true);
      }
    }
    declare_boundaries(registered);
    declare_slack(registered, *whole_.network, division_->pieces(), outline_);
    outline_.set_is_senseless(grid::find_contradiction(*whole_.grid, solver->physics()).has_value());
    outline_.set_may_resonate(grid::may_resonate(*whole_.grid));
    outline_.set_base_decades(base_decades_for(*whole_.grid));
    declare_watched_pieces(*whole_.grid, *whole_.network, division_->pieces(), outline_);
    declare_supplies(*whole_.grid, division_->pieces(), outline_);
    declare_dc_lines(*whole_.grid, division_->pieces(), outline_);
  }

  [[nodiscard]] const peer::Outline& outline() const override { return outline_; }

  [[nodiscard]] Reply answer(const peer::Question& question, AnswerId id) const override {
    return answer_each(question, id, [&](const peer::Question& each) { return answer_one(each, id); });
  }

  [[nodiscard]] std::shared_ptr<const AreaBase> settle(const peer::BaseResult& base,
                                                       const center::Detail& detail) const override {
    {
      const std::scoped_lock lock(mutex_);
      cases_.clear();
      loops_.reset();
    }
    return std::make_shared<const SettledArea>(as_agreed(Terms::of(base)), base, detail);
  }

 private:
  /// Every driver of one snapshot chooses the same terms.
  [[nodiscard]] std::shared_ptr<const Division> as_agreed(const Terms& terms) const {
    if (terms.are_usual()) {
      return division_;
    }
    const std::scoped_lock lock(mutex_);
    if (!agreed_) {
      agreed_ = std::make_shared<const Division>(whole_.solver, *whole_.grid, terms);
    }
    return agreed_;
  }

  [[nodiscard]] peer::Circuits answer_circuits(const peer::Circuits& offered) const {
    peer::Circuits taken;
    grid::Grid grid = *whole_.grid;
    if (const std::vector<int> changed = share_circuits(offered, grid); !changed.empty()) {
      const Network network = build_network(grid, whole_.solver->physics());
      for (const int position : changed) {
        peer::Half& half = *taken.add_halves();
        half.set_id(raw(grid.ties[position].id));
        declare_circuit(grid, network, position, half);
      }
    }
    add_first_steps(offered, *whole_.grid, taken);
    return taken;
  }

  [[nodiscard]] grid::LoopIteration loop_iteration() const {
    const std::scoped_lock lock(mutex_);
    return loops_ ? *loops_ : loops_.emplace(*whole_.grid, grid::LoopIteration::Ties::held);
  }

  void declare(int position) {
    const grid::HalfTie& tie = whole_.grid->ties[position];
    peer::Half& half = *outline_.mutable_halves(position);
    half.set_peer(raw(tie.peer));
    half.set_from_end(tie.from_end);
    half.set_base_kv(tie.base_kv);
    declare_circuit(*whole_.grid, *whole_.network, position, half);
    const FlowLimits limits = limits_of(tie.circuit.ratings);
    half.set_base_limit_mva(limits.base_mva);
    half.set_outage_limit_mva(limits.outage_mva);
    if (whole_.network->energised[tie.bus] == 0) {
      half.set_breaker(peer::Half::DEAD);
    }
    const Node node = whole_.network->bus_count() + position;
    outline_.add_seeded_voltages(seeded_.va[node]);
    outline_.add_seeded_voltages(seeded_.vm[node]);
    outline_.add_stored_voltages(stored_.va[node]);
    outline_.add_stored_voltages(stored_.vm[node]);
  }

  /// A model keeps the number and the voltage that a boundary had in the charter when it was registered. Another
  /// boundary may have that number by now.
  void declare_boundaries(const grid::Grid& model) {
    auto& halves = *outline_.mutable_halves();
    for (std::size_t row = 0; model.equipment && row < model.ties.size(); ++row) {
      const std::string& name = model.equipment->ties[row].boundary;
      const auto half = std::ranges::find(halves, raw(model.ties[row].id), &peer::Half::id);
      if (!name.empty() && model.ties[row].peer != CenterId{} && half != halves.end()) {
        half->set_boundary(boost::endian::load_big_u64(Digest::of(name).value.data()));
        half->set_declared_kv(model.ties[row].base_kv);
      }
    }
  }

  [[nodiscard]] Reply answer_one(const peer::Question& question, AnswerId id) const {
    Reply reply;
    reply.answer.set_id(raw(id));
    if (asks_for_supply(question.survey())) {
      *reply.answer.mutable_survey() = answer_supply(*whole_.grid, division_->pieces(), question.survey());
    } else if (question.has_survey()) {
      *reply.answer.mutable_survey() = answer_survey(as_agreed(Terms::of(question))->pieces(), question.survey());
    } else if (question.path().wants_no_load_angles()) {
      const std::vector<double> angles = no_load_state(*whole_.network, {}).va;
      reply.answer.mutable_path()->mutable_no_load_angles()->Assign(angles.begin() + whole_.network->bus_count(),
                                                                    angles.end());
    } else if (question.has_circuits()) {
      *reply.answer.mutable_circuits() = answer_circuits(question.circuits());
    } else if (question.has_loop()) {
      *reply.answer.mutable_loop() = answer_loop(loop_iteration(), outline_.halves_size(), question.loop());
    } else if (question.has_untied()) {
      solve_untied(question, *reply.answer.mutable_untied(), reply.detail.emplace());
    } else {
      const Names pieces(question.pieces().begin(), question.pieces().end());
      reply = tied_case(pieces, *as_agreed(Terms::of(question)), question.forget())->answer(question, id);
      if (reply.detail) {
        add_state(question.island(), pieces, *reply.detail).mutable_state()->Swap(reply.detail->mutable_base());
        reply.detail->clear_base();
      }
    }
    return reply;
  }

  [[nodiscard]] std::shared_ptr<const IslandCase> case_of(const IslandModel& model, bool forget) const {
    const auto start_from = [&](const State& whole) {
      State state = share_of(whole, model);
      // The driver may have started an outsider since.
      for (const Unit& unit : model.network->units) {
        if (unit.is_outsider && unit.running) {
          state.modes[unit.bus] = Mode::holding;
          state.vm[unit.bus] = unit.set_point;
        }
      }
      return state;
    };
    return std::make_shared<const IslandCase>(model.solver, model.grid, model.network, start_from(stored_),
                                              start_from(forget ? stored_ : seeded_));
  }

  [[nodiscard]] std::shared_ptr<const IslandCase> tied_case(const Names& pieces, const Division& division,
                                                            bool forget) const {
    const std::scoped_lock lock(mutex_);
    std::shared_ptr<const IslandCase>& known = cases_[{pieces, forget}];
    if (!known) {
      known = case_of(division.models_of({pieces}).front(), forget);
    }
    return known;
  }

  center::IslandState& add_state(std::uint32_t island, const Names& pieces, center::Detail& detail) const {
    center::IslandState& state = *detail.add_islands();
    state.set_island(island);
    for (const std::uint32_t piece : pieces) {
      state.add_buses(division_->pieces().all().at(static_cast<int>(piece)).first_bus);
    }
    return state;
  }

  void solve_untied(const peer::Question& asked, peer::UntiedAnswer& answer, center::Detail& detail) const {
    const peer::UntiedQuestion& question = asked.untied();
    const std::shared_ptr<const Division> agreed = as_agreed(Terms::of(asked));
    const Pieces& pieces = agreed->pieces();
    const int greatest = whole_.network->tie_count();
    std::vector<Names> islands;
    for (const auto& [name, piece] : pieces.all()) {
      if (name >= greatest || std::ranges::count(question.pieces(), name) > 0) {
        islands.push_back({static_cast<std::uint32_t>(name)});
      }
    }
    const auto load_w = [&](const auto& names) {
      return pieces.measure(peer::SurveyQuestion::LOAD, Names(names.begin(), names.end()));
    };
    const Names& heaviest = *std::ranges::max_element(islands, {}, load_w);
    const bool is_outweighed = std::ranges::any_of(
        question.tied(), [&](const auto& tied) { return load_w(tied.pieces()) >= load_w(heaviest); });
    const std::vector<IslandModel> models = agreed->models_of(islands);
    for (std::uint32_t place = 0; place < islands.size(); ++place) {
      const std::uint32_t name = islands[place].front();
      center::IslandState& state = add_state(first_untied_island + place, islands[place], detail);
      const peer::Reason reason = solve_alone(models[place], question, state);
      if (std::cmp_less_equal(name, greatest)) {
        peer::UntiedAnswer::Verdict& verdict = *answer.add_verdicts();
        verdict.set_piece(name);
        verdict.set_no_solution(reason);
        verdict.set_is_main_part(&islands[place] == &heaviest && !is_outweighed);
      }
    }
  }

  /// Conducts the island's base case, and answers its questions in place.
  peer::Reason solve_alone(const IslandModel& model, const peer::UntiedQuestion& question,
                           center::IslandState& state) const {
    const CenterId center = whole_.solver->center();
    Island island;
    peer::Scope& scope = island.scopes[center];
    const Node bus = model.in_island(&grid::Selection::buses, static_cast<int>(state.buses(0))).value();
    scope.set_whole_island(Pieces(*model.network).piece_of(bus));
    scope.set_gives_reference(true);
    scope.set_takes_slack(whole_.solver->physics().slack == SlackRule::reference);
    *scope.mutable_dead_dc_lines() = question.dead_dc_lines();
    for (const int tie : live_ties(*model.network)) {
      scope.add_dead_ties(raw(model.grid->ties[tie].id));
    }

    const PerCenter<peer::Outline> outlines{{center, {}}};
    const auto area = case_of(model, false);
    Script<peer::BaseResult> script;
    PerCenter<peer::Answer> answers;
    std::map<AnswerId, center::Detail> details;
    for (std::uint64_t id = 1;; ++id) {
      if (const auto result =
              script.advance(answers, [&] { return solve_island_base(script.channel, outlines, island); })) {
        if (result->refusal() == peer::REASON_NONE) {
          state.mutable_state()->Swap(details.at(AnswerId{result->answers().at(raw(center))}).mutable_base());
          state.set_rotation_rad(result->rotation_rad());
        }
        return result->refusal();
      }
      Reply reply = area->answer(std::exchange(script.channel.questions, {}).at(center), AnswerId{id});
      answers[center] = std::move(reply.answer);
      if (reply.detail) {
        details[AnswerId{id}] = std::move(*reply.detail);
      }
    }
  }

  std::shared_ptr<const Division> division_;
  const IslandModel& whole_;
  State stored_;
  State seeded_;
  peer::Outline outline_;
  mutable std::mutex mutex_;
  mutable std::shared_ptr<const Division> agreed_;
  mutable std::optional<grid::LoopIteration> loops_;
  mutable std::map<std::pair<Names, bool>, std::shared_ptr<const IslandCase>> cases_;
};

}  // namespace

std::shared_ptr<const AreaCase> open_area(const std::shared_ptr<const ModelSolver>& solver, grid::Grid at_snapshot,
                                          const grid::Grid& registered) {
  return std::make_shared<const OpenArea>(solver, std::move(at_snapshot), registered);
}

}  // namespace tieline::solver
