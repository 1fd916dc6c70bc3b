#include "solver/continuation/upper_branch.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>
#include <numeric>

#include "base/malformed.hpp"
#include "base/spare_threads.hpp"
#include "solver/algebra/vectors.hpp"
#include "solver/area/blend.hpp"
#include "solver/area/line_angles.hpp"
#include "solver/continuation/switching.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::PathAnswer;
using Signs = std::array<int, blend_weights.size()>;

/// An outage that changes the stiffness of the owner's X-nodes by less than this part, in every direction, leaves the
/// other areas on their branch.
constexpr double hardly_felt = 0.5;
/// Two solves of one root differ by less.
constexpr double same_root = 1e-5;
constexpr std::size_t half = 1;
static_assert(blend_weights[half] == 0.5);

bool are_alike(const Signs& signs) {
  return std::ranges::count(signs, signs.front()) == std::ssize(signs);
}

/// One area's side of the test.
struct AreaBlends {
  std::vector<int> x_nodes;
  std::vector<Blend> blends;
  bool hides_two_noses = false;
};

AreaBlends own_blends(const Interior& area, std::vector<int> x_nodes) {
  AreaBlends own{std::move(x_nodes), blends_of(area)};
  own.hides_two_noses = hides_two_noses(area, own.blends);
  return own;
}

/// Beside a PMAX that stands for no limit, one unit of slack would swamp every mode. Its scale changes no sign.
void rescale_slack(std::span<AreaBlends> areas) {
  constexpr double largest_usual_ratio = 1e3;  // To the other entries, which a resonance makes huge as well.
  std::vector<double*> entries;
  double largest_pu = 0;
  double stiffest_pu = 1;
  for (AreaBlends& area : areas) {
    for (Blend& blend : area.blends) {
      for (int row = 0; row < blend.jacobian.rows(); ++row) {
        entries.push_back(&blend.jacobian[row][blend.jacobian.columns() - 1]);
        largest_pu = std::max(largest_pu, std::abs(*entries.back()));
        for (const double other_pu : std::span(blend.jacobian[row], entries.back())) {
          stiffest_pu = std::max(stiffest_pu, std::abs(other_pu));
        }
      }
    }
  }
  for (double* entry : entries) {
    *entry /= largest_pu > largest_usual_ratio * stiffest_pu ? largest_pu : 1;
  }
}

class IslandBlends {
 public:
  IslandBlends(std::vector<AreaBlends> areas, int x_count) : areas_(std::move(areas)), x_count_(x_count) {
    rescale_slack(areas_);
  }

  /// Held at its X-nodes, an area can be past a nose that the island lacks, as when a neighbour has the series
  /// capacitor of its line. Its equivalent has a pole there, which turns a mode of the boundary system round as well.
  /// At a true nose that mode has passed through zero first, and the pole turns it back.
  ///
  /// Near a series resonance, two modes of the boundary system also turn aside as a complex pair, but at a light load.
  [[nodiscard]] bool is_upper() const {
    if (!have_one_sign()) {
      return false;
    }
    const auto [mode, is_reversed] = boundary_mode_from(0);
    const auto is_past_a_nose = [](const AreaBlends& area) { return area.hides_two_noses || has_turned(area.blends); };
    const bool has_noses = is_reversed && (turns_straight_round(mode) || boundary_mode_from(half).is_reversed);
    return (!has_noses && std::ranges::none_of(areas_, is_past_a_nose)) || (!mode.empty() && passes_a_pole(mode));
  }

 private:
  [[nodiscard]] bool have_one_sign() const {
    Signs signs{};
    for_each_index(
        signs.size(),
        [&](int index) {
          const std::optional<BoundaryLu> system = factored(parts_at(index));
          signs[index] = system ? system->sign() : 1;
          for (const AreaBlends& area : areas_) {
            signs[index] *= area.blends[index].sign;
          }
        },
        x_count_ >= least_shared_rows);
    return are_alike(signs);
  }

  [[nodiscard]] LastingMode boundary_mode_from(std::size_t index) const {
    // An equivalent is not linear in the weight, so its two ends are blended anew.
    const std::vector<BoundaryPart> lighter = parts_at(index);
    std::vector<BoundaryPart> probed = parts_at(blend_weights.size() - 1);
    for (std::size_t part = 0; part < probed.size(); ++part) {
      Matrix& matrix = probed[part].jacobian;
      std::transform(matrix[0], matrix[matrix.rows()], lighter[part].jacobian[0], matrix[0],
                     [](double full, double light) { return std::lerp(light, full, probed_weight); });
    }
    const std::optional<BoundaryLu> system = factored(probed);
    std::vector<bool> is_live(x_count_);
    for (const AreaBlends& area : areas_) {
      std::ranges::for_each(area.x_nodes, [&](int x_node) { is_live[x_node] = true; });
    }
    const auto ratio = [&](std::span<const double> mode) {
      Matrix side(size(), 1);
      std::ranges::copy(flows_of(lighter, mode), side[0]);
      system.value().solve(side);
      std::vector<double> step(side[0], side[size()]);
      // Neither the X-node of a lost tie nor a turn of all angles moves any flow. Both must fade as a stiff mode does,
      // or they would outlast the true ones.
      std::optional<double> turn;
      for (int row = 0; row < 2 * x_count_; ++row) {
        if (!is_live[row / 2]) {
          step[row] = mode[row];
        } else if (row % 2 == 0) {
          turn = turn.value_or(mode[row] - step[row]);
          step[row] += *turn;
        }
      }
      return step;
    };
    return system ? lasting_mode(size(), ratio) : LastingMode();
  }

  /// The stiffness along the mode falls all the way through a nose. On both sides of a pole it rises. No
  /// load is so far past its nose as to have reached it at half the weight, so only a resonance turns a mode there.
  [[nodiscard]] bool passes_a_pole(std::span<const double> mode) const {
    const std::vector<double> unloaded = flows_of(parts_at(0), mode);
    double stiffness = dot(unloaded, unloaded);
    std::size_t rises = 0;
    for (std::size_t index = 1; index < blend_weights.size(); ++index) {
      const double before = std::exchange(stiffness, dot(unloaded, flows_of(parts_at(index), mode)));
      if (index <= half && stiffness < 0) {
        return true;
      }
      rises += stiffness > before ? 1 : 0;
    }
    return 2 * rises >= blend_weights.size();
  }

  [[nodiscard]] bool turns_straight_round(std::span<const double> mode) const {
    constexpr double cosine = -0.8;
    const std::vector<double> unloaded = flows_of(parts_at(0), mode);
    const std::vector<double> loaded = flows_of(parts_at(blend_weights.size() - 1), mode);
    return dot(unloaded, loaded) < cosine * std::sqrt(dot(unloaded, unloaded) * dot(loaded, loaded));
  }

  [[nodiscard]] int size() const { return 2 * x_count_ + 1; }

  [[nodiscard]] std::vector<double> flows_of(std::span<const BoundaryPart> parts, std::span<const double> step) const {
    std::vector<double> flows(size());
    for (const BoundaryPart& part : parts) {
      for (int place = 0; const double flow : part.change_of_flows(step)) {
        flows[row_of(part.x_nodes, place++)] += flow;
      }
    }
    return flows;
  }

  [[nodiscard]] std::vector<BoundaryPart> parts_at(std::size_t index) const {
    std::vector<BoundaryPart> parts;
    for (const AreaBlends& area : areas_) {
      if (!area.x_nodes.empty()) {
        parts.emplace_back(area.x_nodes, area.blends[index].jacobian);
      }
    }
    return parts;
  }

  /// Nothing if the island has no tie.
  [[nodiscard]] std::optional<BoundaryLu> factored(const std::vector<BoundaryPart>& parts) const {
    std::vector<const BoundaryPart*> tied(parts.size());
    std::iota(tied.begin(), tied.end(), parts.data());
    return tied.empty() ? std::nullopt : std::optional(BoundaryLu(tied, x_count_));
  }

  std::vector<AreaBlends> areas_;
  int x_count_;
};

/// `tested` has the other areas' blends.
bool passes_test(const Parties& parties, const CheckedPoint& tested) {
  std::vector<AreaBlends> areas(parties.others.size() + (tested->at.area ? 1 : 0));
  const auto told_by = [&](int party) {
    const Answer& answer = tested.others()[party]->answer;
    const std::vector<int>& x_nodes = parties.others[party].x_nodes;
    return AreaBlends{x_nodes, blends_in(answer, static_cast<int>(x_nodes.size())), answer.hides_two_noses()};
  };
  for_each_index(
      static_cast<int>(areas.size()),
      [&](int area) {
        areas[area] = area < std::ssize(parties.others) ? told_by(area)
                                                        : own_blends(tested->at.area.value(), parties.own_x_nodes);
      },
      parties.x_count >= least_shared_rows);
  return IslandBlends(std::move(areas), parties.x_count).is_upper();
}

/// The owner's X-nodes, numbered from 0, with its own Jacobian and that of all other areas.
BoundaryPart closed(Matrix own, const Matrix& outside) {
  std::transform(own[0], own[own.rows()], outside[0], own[0], std::plus{});
  BoundaryPart part{std::vector<int>(own.rows() / 2), std::move(own)};
  std::iota(part.x_nodes.begin(), part.x_nodes.end(), 0);
  return part;
}

/// Bounds the spectral radius of before^-1 (after - before) by the norm of its 16th power.
bool is_hardly_felt(const BoundaryPart& before, const BoundaryPart& after) {
  constexpr int squarings = 4;
  const int size = before.jacobian.columns();
  Matrix change(size, size);
  std::transform(after.jacobian[0], after.jacobian[size - 1], before.jacobian[0], change[0],
                 [](double now, double then) { return (now - then) / hardly_felt; });
  GaugedLu(before).solve(change);
  for (int squaring = 0; squaring < squarings; ++squaring) {
    Matrix square(size, size);
    multiply_add(square.view(), 1, change.view(), change.view());
    change = std::move(square);
  }
  return std::transform_reduce(change[0], change[size], change[0], 0.0) < 1;
}

/// If the other areas hardly feel the outage, only the owner's buses can have changed their branch, and the others'
/// equivalents serve at every weight. Nothing if they feel it.
std::optional<bool> is_upper_for_owner(const Parties& parties, const CheckedPoint& point) {
  if (!parties.own_base_part || parties.own_x_nodes.empty() || parties.own_base_part->x_nodes != parties.own_x_nodes) {
    return std::nullopt;
  }
  const Interior& own = point->at.area.value();
  Matrix outside = equivalents_at(point->at).surroundings().jacobian;
  Matrix before = closed(parties.own_base_part->jacobian, outside).jacobian;
  // The blends are by the logarithms of the magnitudes.
  const std::vector<double> boundary = own.boundary();
  for (int row = 0; row < outside.rows(); ++row) {
    for (int column = 1; column < outside.rows(); column += 2) {
      outside[row][column] *= boundary[column];
      before[row][column] *= boundary[column];
    }
  }
  std::vector<Blend> blends = blends_of(own);
  const BoundaryPart after = closed(blends.back().jacobian, outside);
  if (!is_hardly_felt({after.x_nodes, std::move(before)}, after)) {
    return std::nullopt;
  }
  for (Blend& blend : blends) {
    blend.jacobian = closed(std::move(blend.jacobian), outside).jacobian;
  }
  const AreaBlends whole{after.x_nodes, blends, hides_two_noses(own, blends)};
  return IslandBlends({whole}, static_cast<int>(whole.x_nodes.size())).is_upper();
}

std::vector<double> place_of(const Position& root) {
  std::vector<double> place = root.coordinates();
  place.push_back(root.boundary.rbegin()[1]);
  return place;
}

/// A search comes to the same lower root from most of its starts.
bool has_failed_before(const Parties& parties, const Position& root) {
  return std::ranges::any_of(parties.lower_roots, [&](const std::vector<double>& known) {
    return largest_along(place_of(root), -1, known) < same_root;
  });
}

/// The areas have told what the angles between their X-nodes leave out. The rest cancels round any ring.
bool circulates_through_ties(const Parties& parties, const CheckedPoint& tested) {
  Rings rings(parties.x_count);
  for (std::size_t party = 0; party < parties.others.size(); ++party) {
    const auto& [x_nodes, pieces] = std::tie(parties.others[party].x_nodes, parties.others[party].pieces);
    const auto& turns = tested.others()[party]->answer.quarter_turns();
    require(turns.empty() || std::ssize(x_nodes) == turns.size(), "the turns cover the area's live halves");
    std::map<std::uint32_t, int> firsts;
    for (int place = 0; place < std::ssize(pieces); ++place) {
      rings.join(x_nodes[place], firsts.try_emplace(pieces[place], x_nodes[place]).first->second,
                 turns.empty() ? 0 : turns[place] * std::numbers::pi / 2);
    }
  }
  return rings.circulates();
}

}  // namespace

void test_branch(const Interior& area, bool is_base_case, Answer& answer) {
  const std::vector<Blend> blends = blends_of(area);
  tell_blends(blends, answer);
  if (is_base_case) {
    Rings rings = rings_of(area.network(), area.state());
    const std::vector<int> turns = quarter_turns_of(area.network(), area.state(), rings);
    answer.mutable_quarter_turns()->Assign(turns.begin(), turns.end());
  }
  answer.set_hides_two_noses(hides_two_noses(area, blends));
}

Task<bool> is_upper(Coordinator& coordinator, CheckedPoint point) {
  // Before any other area has been asked, they stand at the base solution, which has passed.
  const auto is_asked = [](const auto& area) { return area->path != nullptr; };
  if (point->at.parameter == 0 && std::ranges::none_of(point.others(), is_asked)) {
    const std::optional<bool> is_upper = is_upper_for_owner(*coordinator.parties(), point);
    if (is_upper == true || (is_upper == false && coordinator.parties()->send_updates)) {
      co_return *is_upper;
    }
  }
  const CheckedPoint tested = co_await coordinator.test_branch(point);
  co_return tested&& passes_test(*coordinator.parties(), tested);
}

Task<Candidate> with_standing(Coordinator& coordinator, Candidate candidate, bool is_known_upper) {
  if (!candidate.is_root() || candidate.standing != Standing::untested) {
    co_return candidate;
  }
  const CheckedPoint& root = candidate.point;
  bool circulates = false;
  if (!is_known_upper) {
    const Parties& parties = *coordinator.parties();
    candidate.standing = Standing::lower_branch;
    // With many ties the whole test is dear, so the owner's word is enough to turn a root down.
    if (has_failed_before(parties, root->at) || (parties.send_updates && is_upper_for_owner(parties, root) == false)) {
      co_return candidate;
    }
    if (equivalents_at(root->at).is_assumed()) {
      candidate.standing = Standing::untested;
      co_return candidate;
    }
    const CheckedPoint tested = co_await coordinator.test_branch(root);
    if (!tested || !passes_test(parties, tested)) {
      if (tested && root->at.area && !parties.is_large()) {
        parties.lower_roots.push_back(place_of(root->at));
      }
      co_return candidate;
    }
    circulates = circulates_through_ties(parties, tested);
  }
  if (circulates || root.any(&Answer::implausible)) {
    candidate.standing = Standing::implausible;
  } else {
    candidate.standing = root.any(&Answer::holds_voltage) ? Standing::sound : Standing::unregulated;
  }
  co_return candidate;
}

}  // namespace tieline::solver
