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

bool are_alike(const Signs& signs) {
  return std::ranges::count(signs, signs.front()) == std::ssize(signs);
}

class IslandBlends {
 public:
  /// `tested` has the other areas' blends.
  IslandBlends(const Parties& parties, const CheckedPoint& tested)
      : parties_(parties), blends_(parties.others.size() + (tested->at.area ? 1 : 0)) {
    for_each_index(
        static_cast<int>(blends_.size()),
        [&](int area) {
          blends_[area] = area < std::ssize(parties.others)
                              ? blends_in(tested.others()[area]->answer, static_cast<int>(x_nodes_of(area).size()))
                              : blends_of(tested->at.area.value());
        },
        is_large());
  }

  [[nodiscard]] bool have_one_sign() const {
    Signs signs{};
    for_each_index(
        signs.size(),
        [&](int index) {
          const std::optional<BoundaryLu> system = factored(parts_at(index));
          signs[index] = system ? system->sign() : 1;
          for (const std::vector<Blend>& area : blends_) {
            signs[index] *= area[index].sign;
          }
        },
        is_large());
    return are_alike(signs);
  }

  /// One in an area and one in the boundary system, or both there. Below half the load an area can resonate by itself,
  /// which no equivalent tells from a nose, so this looks only beyond.
  [[nodiscard]] bool may_hide_two_noses(const Position& root) const {
    constexpr int half = 1;
    static_assert(blend_weights[half] == 0.5);
    const auto turned =
        std::ranges::count_if(blends_, [](const auto& area) { return area[half].sign != area.back().sign; });
    if (turned > 0) {
      // The boundary system's sign also turns at a pole of that area's equivalent, but then no voltage sags.
      constexpr double sagging_pu = 0.95;
      return turned > 1 || voltage_range_of(root).min < sagging_pu;
    }
    // An equivalent is not linear in the weight, so its two ends are blended anew.
    const std::vector<BoundaryPart> lighter = parts_at(half);
    std::vector<BoundaryPart> probed = parts_at(blend_weights.size() - 1);
    for (std::size_t part = 0; part < probed.size(); ++part) {
      Matrix& matrix = probed[part].jacobian;
      std::transform(matrix[0], matrix[matrix.rows()], lighter[part].jacobian[0], matrix[0],
                     [](double full, double light) { return std::lerp(light, full, probed_weight); });
    }
    const std::optional<BoundaryLu> system = factored(probed);
    const int size = 2 * parties_.x_count + 1;
    const auto ratio = [&](std::span<const double> mode) {
      Matrix side(size, 1);
      for (const BoundaryPart& part : lighter) {
        for (int place = 0; const double flow : part.change_of_flows(mode)) {
          side[row_of(part.x_nodes, place++)][0] += flow;
        }
      }
      system.value().solve(side);
      return std::vector(side[0], side[size]);
    };
    return system && has_reversed_mode(size, ratio);
  }

 private:
  [[nodiscard]] bool is_large() const { return parties_.x_count >= least_shared_rows; }

  [[nodiscard]] const std::vector<int>& x_nodes_of(std::size_t area) const {
    return area < parties_.others.size() ? parties_.others[area].x_nodes : parties_.own_x_nodes;
  }

  [[nodiscard]] std::vector<BoundaryPart> parts_at(std::size_t index) const {
    std::vector<BoundaryPart> parts;
    for (std::size_t area = 0; area < blends_.size(); ++area) {
      if (!x_nodes_of(area).empty()) {
        parts.emplace_back(x_nodes_of(area), blends_[area][index].jacobian);
      }
    }
    return parts;
  }

  /// Nothing if the island has no tie.
  [[nodiscard]] std::optional<BoundaryLu> factored(const std::vector<BoundaryPart>& parts) const {
    std::vector<const BoundaryPart*> tied(parts.size());
    std::iota(tied.begin(), tied.end(), parts.data());
    return tied.empty() ? std::nullopt : std::optional(BoundaryLu(tied, parties_.x_count));
  }

  const Parties& parties_;
  std::vector<std::vector<Blend>> blends_;  ///< By party, and then the driver's own.
};

bool passes_test(const Parties& parties, const CheckedPoint& tested) {
  const IslandBlends blends(parties, tested);
  if (!blends.have_one_sign()) {
    return false;
  }
  // The search for an outage's other states sets out from beyond one nose, and can stray past a second.
  const std::optional<Interior>& own = tested->at.area;
  return !own || tested->at.parameter != 1 ||
         !(tested.any(&Answer::hides_two_noses) || blends.may_hide_two_noses(tested->at) || hides_two_noses(*own));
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
  const std::vector<Blend> blends = blends_of(own);
  const BoundaryPart after = closed(blends.back().jacobian, outside);
  if (!is_hardly_felt({after.x_nodes, std::move(before)}, after)) {
    return std::nullopt;
  }
  Signs signs{};
  std::ranges::transform(blends, signs.begin(), [&](const Blend& blend) {
    return blend.sign * GaugedLu(closed(blend.jacobian, outside)).sign();
  });
  return are_alike(signs);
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
  tell_blends(blends_of(area), answer);
  if (is_base_case) {
    Rings rings = rings_of(area.network(), area.state());
    const std::vector<int> turns = quarter_turns_of(area.network(), area.state(), rings);
    answer.mutable_quarter_turns()->Assign(turns.begin(), turns.end());
  } else if (area.ramp() == 1) {
    answer.set_hides_two_noses(hides_two_noses(area));
  }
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
