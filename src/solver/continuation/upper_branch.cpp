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
#include "solver/area/jacobian.hpp"
#include "solver/area/line_angles.hpp"
#include "solver/continuation/island_blends.hpp"
#include "solver/continuation/method.hpp"
#include "solver/continuation/start_branch.hpp"
#include "solver/continuation/switching.hpp"
#include "solver/continuation/tracer.hpp"

namespace tieline::solver {
namespace {

using Answer = peer::PathAnswer;

/// Two solves of one root differ by less.
constexpr double same_root = 1e-5;

/// `tested` has the other areas' blends.
Noses noses_at(const Parties& parties, const CheckedPoint& tested) {
  std::vector<AreaBlends> areas(parties.others.size() + (tested->at.area ? 1 : 0));
  const auto told_by = [&](int party) {
    const Answer& answer = tested.others()[party]->answer;
    const std::vector<int>& x_nodes = parties.others[party].x_nodes;
    return AreaBlends{x_nodes, blends_in(answer, static_cast<int>(x_nodes.size())), answer.hides_two_noses()};
  };
  for_each_index(
      static_cast<int>(areas.size()),
      [&](int area) {
        areas[area] = area < std::ssize(parties.others)
                          ? told_by(area)
                          : AreaBlends{parties.own_x_nodes, blends_of(tested->at.area.value())};
      },
      parties.x_count >= least_shared_rows);
  std::function<bool()> own_hides_two;
  if (const std::optional<Interior>& own = tested->at.area) {
    own_hides_two = [&own, turned = has_turned(areas.back().blends)] {
      return hides_two_noses(noses_held(*own), turned);
    };
  }
  return noses_of(std::move(areas), parties.x_count, own_hides_two);
}

/// Newton's method comes down from above to the upper twin of a lower root, and to an upper root itself.
Task<bool> has_upper_twin(Coordinator& coordinator, CheckedPoint root) {
  constexpr double least_gap_pu = 1e-4;
  Coordinator apart = coordinator;
  apart.conclude_only_on_demand();
  apart.set_budget(apart.exchanges() + continuation::brief_search_exchanges);
  CheckedPoint twin = co_await come_down_from_above(apart, root, outage_tolerance);
  const bool is_another = twin && distance_between(root->at, twin->at) > least_gap_pu;
  if (is_another) {
    twin = co_await apart.test_branch(twin);
  }
  co_return is_another&& twin&& noses_at(*coordinator.parties(), twin) != Noses::some;
}

/// `tested` has the other areas' ends.
bool is_plainly_upper(const Parties& parties, const CheckedPoint& tested, std::optional<BlendEnds> own) {
  if (!std::ranges::all_of(tested.others(), [](const auto& area) { return area->answer.ends().has_loaded(); })) {
    return false;
  }
  std::vector<AreaEnds> areas(parties.others.size());
  const auto read = [&](int party) {
    const Equivalent& area = *tested.others()[party];
    areas[party] = {parties.others[party].x_nodes, ends_in(area.answer.ends(), area.part->jacobian)};
  };
  for_each_index(static_cast<int>(areas.size()), read);
  if (own) {
    areas.push_back({parties.own_x_nodes, std::move(*own)});
  }
  return is_plainly_upper(std::move(areas), parties.x_count);
}

/// The whole test would have every area factor itself six times, only to find that. A sign can also turn with no load,
/// but not where the owner holds a voltage and no other area has opposed plants.
bool is_plainly_lower(const Parties& parties, const CheckedPoint& root) {
  return parties.base_branch && root.own.holds_voltage() &&
         std::ranges::none_of(root.others(), [](const auto& area) { return area->answer.has_opposed_plants(); }) &&
         parties.base_branch->is_below_own_nose(*root.point);
}

/// Leaves `point` with the answers to the test, or null if an area has failed.
Task<bool> passes_test(Coordinator& coordinator, CheckedPoint& point) {
  const Parties& parties = *coordinator.parties();
  if (parties.tests_briefly()) {
    std::optional<BlendEnds> own = point->at.area ? plain_ends_of(*point->at.area) : std::nullopt;
    if (own || !point->at.area) {
      point = co_await coordinator.test_branch(point, true);
      if (point && is_plainly_upper(parties, point, std::move(own))) {
        co_return true;
      }
    }
  }
  if (point) {
    point = co_await coordinator.test_branch(point);
  }
  const Noses noses = point ? noses_at(parties, point) : Noses::some;
  if (noses != Noses::uncounted) {
    co_return noses == Noses::none;
  }
  co_return !co_await has_upper_twin(coordinator, point);
}

void tell_quarter_turns(const Interior& area, Answer& answer) {
  Rings rings = rings_of(area.network(), area.state());
  const std::vector<int> turns = quarter_turns_of(area.network(), area.state(), rings);
  answer.mutable_quarter_turns()->Assign(turns.begin(), turns.end());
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
  bool turned = false;
  int noses = 0;
  const auto work = [&](int part) {
    if (part == 0) {
      noses = noses_held(area);
      return;
    }
    const std::vector<Blend> blends = blends_of(area);
    turned = has_turned(blends);
    tell_blends(blends, answer);
  };
  for_each_index(2, work, !has_cheap_factors(area.network()) || 2 * std::ssize(area.ties()) >= least_shared_rows);
  if (is_base_case) {
    tell_quarter_turns(area, answer);
  }
  answer.set_hides_two_noses(hides_two_noses(noses, turned));
}

void test_branch_briefly(const Interior& area, const peer::Jacobian& known, bool is_base_case, Answer& answer) {
  const std::optional<BlendEnds> ends = plain_ends_of(area);
  *answer.mutable_ends() = ends ? told_ends(*ends, unpack(known, ends->loaded.rows() / 2)) : peer::BlendEnds();
  if (is_base_case) {
    tell_quarter_turns(area, answer);
  }
}

Task<bool> is_upper(Coordinator& coordinator, CheckedPoint point) {
  const auto& base = coordinator.parties()->base_branch;
  const StartBranch shown = base && point->at.parameter == 0 ? base->of_start(*point.point) : StartBranch::unknown;
  if (shown == StartBranch::upper) {
    co_return true;
  }
  if (shown == StartBranch::lower) {
    co_return false;
  }
  if (shown == StartBranch::upper_unless_opposed) {
    const CheckedPoint asked = co_await coordinator.check(point->at);
    if (asked && !asked.any(&Answer::has_opposed_plants)) {
      co_return true;
    }
  }
  co_return co_await passes_test(coordinator, point);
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
    if (has_failed_before(parties, root->at)) {
      co_return candidate;
    }
    if (equivalents_at(root->at).is_assumed()) {
      candidate.standing = Standing::untested;
      co_return candidate;
    }
    CheckedPoint tested = root;
    bool passes = false;
    if (!is_plainly_lower(parties, root)) {
      passes = co_await passes_test(coordinator, tested);
    }
    if (!passes) {
      coordinator.note_lower_root(root);
      if (tested && root->at.area && !coordinator.may_be_one_of_several_threads()) {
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
