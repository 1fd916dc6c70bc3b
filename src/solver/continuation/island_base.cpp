#include "solver/continuation/island_base.hpp"

#include <algorithm>
#include <complex>
#include <limits>
#include <map>

#include "base/malformed.hpp"
#include "solver/area/starts.hpp"
#include "solver/codec/path_code.hpp"
#include "solver/continuation/deficit.hpp"
#include "solver/continuation/method.hpp"

namespace tieline::solver {
namespace {

using Start = peer::PathStart;

class TiedIsland {
 public:
  TiedIsland(const PerCenter<peer::Outline>& outlines, const Island& island)
      : outlines_(outlines), base_mva_(island.base_mva) {
    std::map<std::uint32_t, int> x_nodes;
    for (const std::uint32_t id : island.live_ties) {
      x_nodes.emplace(id, static_cast<int>(x_nodes.size()));
    }
    parties_->x_count = static_cast<int>(x_nodes.size());
    for (const auto& [center, scope] : island.scopes) {
      Parties::Party& party = parties_->others.emplace_back(center, scope);
      if (parties_->x_count > continuation::small_network_ties) {
        // No area has told its stiffness yet, so only the flows are rounded noticeably.
        party.voltage_exponent = voltage_exponent(std::numeric_limits<double>::max());
      }
      const peer::Outline& outline = outlines.at(center);
      for (int place = 0; place < outline.halves_size(); ++place) {
        const peer::Half& half = outline.halves(place);
        if (half.breaker() == peer::Half::CLOSED && x_nodes.contains(half.id())) {
          halves_.push_back({center, place, party.x_nodes.emplace_back(x_nodes.at(half.id()))});
          party.pieces.push_back(half.piece());
        }
      }
    }
  }

  Task<peer::BaseResult> solve(Channel& channel, SharedCancellation cancellation, Occasion occasion) {
    IslandProblem problem{.parties = parties_, .start = [this](Start::Kind kind) { return start(kind); }};
    problem.has_last_solution = midpoint_voltages(Start::LAST_SOLUTION) != midpoint_voltages(Start::MODEL);
    problem.prepare_no_load = [this](Channel& own) { return learn_no_load_angles(own); };
    problem.handover.cancellation = std::move(cancellation);
    const auto search = occasion == Occasion::live_snapshot ? solve_or_prove_deficit : solve_base_case;
    const Candidate candidate = co_await search(channel, problem);
    peer::BaseResult result;
    result.set_refusal(candidate.reason);
    for (const CenterId center : candidate.suspects) {
      result.add_suspect_centers(raw(center));
    }
    if (candidate.reason == peer::REASON_NONE) {
      describe(candidate.point, result);
    }
    co_return result;
  }

 private:
  /// A live one.
  struct Half {
    CenterId center{};
    int place = 0;  ///< In its outline.
    int x_node = 0;
  };

  [[nodiscard]] Position start(Start::Kind kind) const {
    Position position{.boundary = kind == Start::NO_LOAD ? no_load_voltages() : midpoint_voltages(kind)};
    position.boundary.insert(position.boundary.end(), {0, 0});
    EquivalentList areas;
    for (const Parties::Party& party : parties_->others) {
      Equivalent area;
      area.start.set_kind(kind);
      const std::vector<double> own = part_of(position.boundary, party.x_nodes);
      area.start.mutable_voltages()->Assign(own.begin(), own.end() - 2);
      areas.push_back(std::make_shared<const Equivalent>(std::move(area)));
    }
    position.condition = std::make_shared<const Equivalents>(parties_, std::move(areas), nullptr);
    return position;
  }

  /// Its angle and magnitude, as the half's own area has them.
  [[nodiscard]] std::pair<double, double> voltage_of(const Half& half, Start::Kind kind) const {
    const peer::Outline& outline = outlines_.at(half.center);
    const auto& given = kind == Start::LAST_SOLUTION ? outline.seeded_voltages() : outline.stored_voltages();
    return {given.at(2 * half.place), given.at(2 * half.place + 1)};
  }

  /// A center's model may have its angles on a reference of its own. One area after another is turned to fit those
  /// before it.
  [[nodiscard]] PerCenter<double> turns_of_areas(Start::Kind kind) const {
    PerCenter<double> turns;
    std::map<int, double> placed;  // Angles, by X-node.
    for (auto next = halves_.begin(); next != halves_.end();) {
      const auto own = std::ranges::equal_range(halves_, next->center, {}, &Half::center);
      std::vector<double> gaps;
      for (const Half& half : own) {
        if (placed.contains(half.x_node)) {
          gaps.push_back(placed[half.x_node] - voltage_of(half, kind).first);
        }
      }
      const double turn = turns[next->center] = change_of_reference(gaps, least_change_of_reference_rad);
      for (const Half& half : own) {
        placed.emplace(half.x_node, voltage_of(half, kind).first + turn);
      }
      next = std::ranges::find_if(
          halves_, [&](const Half& half) { return !turns.contains(half.center) && placed.contains(half.x_node); });
    }
    return turns;
  }

  /// An X-node is at the midpoint, so its voltage is the mean of what its two ends would give it.
  [[nodiscard]] std::vector<double> midpoint_voltages(Start::Kind kind) const {
    std::vector<double> voltages(2 * parties_->x_count);
    PerCenter<double> turns = turns_of_areas(kind);
    for (const Half& half : halves_) {
      const auto [own_va, own_vm] = voltage_of(half, kind);
      const double turned = own_va + turns[half.center];
      double& va = voltages[2 * half.x_node];
      double& vm = voltages[2 * half.x_node + 1];
      const Complex end = std::polar(own_vm, turned - va);
      const Complex mean = (vm + end) / 2.0;
      va = vm > 0 ? va + std::arg(mean) : turned;
      vm = std::abs(vm > 0 ? mean : end);
    }
    return voltages;
  }

  Task<bool> learn_no_load_angles(Channel& channel) {
    if (no_load_.empty()) {
      for (const Parties::Party& party : parties_->others) {
        channel.questions[party.center].mutable_path()->set_wants_no_load_angles(true);
      }
      co_await channel.exchange();
      no_load_ = *channel.answers;
    }
    for (const auto& [center, answer] : no_load_) {
      require(answer.path().no_load_angles_size() == outlines_.at(center).halves_size(), "each half has an angle");
    }
    co_return true;
  }

  /// With no load, the angles differ by the transformers' shifts alone. Each area knows those within each of its
  /// pieces, and the pieces are turned to agree along a spanning tree of ties.
  [[nodiscard]] std::vector<double> no_load_voltages() const {
    std::vector<double> voltages(2 * parties_->x_count);
    std::map<std::pair<CenterId, std::uint32_t>, double> turns;
    for (bool spreading = true; std::exchange(spreading, false);) {
      for (const auto& [center, place, x_node] : halves_) {
        const std::pair piece(center, outlines_.at(center).halves(place).piece());
        const double angle = no_load_.at(center).path().no_load_angles(place);
        const bool is_placed = voltages[2 * x_node + 1] > 0;
        if (is_placed || turns.empty()) {
          spreading |= turns.try_emplace(piece, voltages[2 * x_node] - angle).second;
        } else if (turns.contains(piece)) {
          voltages[2 * x_node] = turns[piece] + angle;
          voltages[2 * x_node + 1] = 1;
          spreading = true;
        }
      }
    }
    return voltages;
  }

  void describe(const CheckedPoint& solution, peer::BaseResult& result) const {
    const std::vector<double> mismatches = equivalents_at(solution->at).mismatches_pu(solution->at);
    result.set_max_tie_mismatch_pu(std::ranges::max(mismatches));
    for (int x_node = 0; x_node < parties_->x_count; ++x_node) {
      result.add_ties()->set_mismatch_pu(mismatches[x_node]);
    }
    auto live = halves_.begin();
    for (std::size_t party = 0; party < parties_->others.size(); ++party) {
      const Equivalent& area = *solution.others()[party];
      const CenterId center = parties_->others[party].center;
      (*result.mutable_answers())[raw(center)] = raw(area.answer_id);
      if (area.answer.has_rotation_rad()) {
        result.set_rotation_rad(area.answer.rotation_rad());
      }
      for (int row = 0; live != halves_.end() && live->center == center; ++live, row += 2) {
        const peer::Half& half = outlines_.at(center).halves(live->place);
        peer::TieFlow& tie = *result.mutable_ties(live->x_node);
        const double p_mw = area.answer.end_flows().at(row) * base_mva_;
        const double q_mvar = area.answer.end_flows().at(row + 1) * base_mva_;
        tie.set_id(half.id());
        half.from_end() ? tie.set_p_from_mw(p_mw) : tie.set_p_to_mw(p_mw);
        half.from_end() ? tie.set_q_from_mvar(q_mvar) : tie.set_q_to_mvar(q_mvar);
      }
    }
  }

  const PerCenter<peer::Outline>& outlines_;
  double base_mva_;
  std::shared_ptr<Parties> parties_ = std::make_shared<Parties>();
  std::vector<Half> halves_;         ///< By party, and then by place.
  PerCenter<peer::Answer> no_load_;  ///< Asked for only if that start is needed.
};

}  // namespace

Task<peer::BaseResult> solve_island_base(Channel& channel, const PerCenter<peer::Outline>& outlines,
                                         const Island& island, SharedCancellation cancellation, Occasion occasion) {
  if (!island.live_ties.empty()) {
    TiedIsland base(outlines, island);
    co_return co_await base.solve(channel, std::move(cancellation), occasion);
  }
  const PerCenter<peer::Answer> answers = co_await leave_to_one_area(channel, island.scopes, {});
  peer::BaseResult result;
  for (const auto& [center, answer] : answers) {
    (*result.mutable_answers())[raw(center)] = answer.id();
    if (island.scopes.at(center).has_whole_island()) {
      result.set_refusal(answer.path().verdict());
      result.set_rotation_rad(answer.path().rotation_rad());
      if (result.refusal() != peer::REASON_NONE) {
        result.add_suspect_centers(raw(center));
      }
    }
  }
  co_return result;
}

}  // namespace tieline::solver
