#include "solver/controls/sharing.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>

namespace tieline::solver {
namespace {

/// Like units reach their limits together, but for rounding.
constexpr double together_pu = 1e-10;

double wanted_of(const GroupMember& member, double level) {
  return member.offset + member.key * level;
}

double limit_of(const GroupMember& member, double vm, double side) {
  return side > 0 ? member.most(vm) : member.least(vm);
}

void cut_off(const GroupMember& member, double side, MemberShare& share) {
  share.reactive = limit_of(member, share.vm, side);
  share.by_push = 0;
  share.by_vm = 2 * share.vm * (side > 0 ? member.b_max : member.b_min);
}

/// Until the level is found, `by_push` holds the key of a member that is not cut off.
class Sharing {
 public:
  Sharing(std::span<const GroupMember> members, double total, std::span<MemberShare> shares)
      : members_(members), total_(total), shares_(shares) {
    for (std::size_t index = 0; index < members.size(); ++index) {
      cut_off(members[index], 1, shares[index]);
      shares[index].by_push = members[index].key;
    }
  }

  /// Leaves only those that reach their limits on that `side` last.
  void pass_limit(double side) {
    double last = -std::numeric_limits<double>::infinity();
    for_each_free([&](const GroupMember& member, const MemberShare& share) {
      last = std::max(last, side * (limit_of(member, share.vm, side) - member.offset) / member.key);
    });
    cut_off_past(side, side * last);
  }

  /// Those on the side that is passed by more in all are cut off at the true level too.
  void find_level() {
    for (std::size_t round = 1; round < members_.size(); ++round) {
      const double level = this->level();
      double balance = 0;
      bool is_passed = false;
      for_each_free([&](const GroupMember& member, const MemberShare& share) {
        const double excess = excess_of(member, share, 1, level) - excess_of(member, share, -1, level);
        balance += excess;
        is_passed = is_passed || excess != 0;
      });
      if (!is_passed) {
        return;
      }
      cut_off_past(balance > 0 ? 1 : -1, level);
    }
  }

  /// Gives the level.
  double finish() {
    const double level = this->level();
    const double keys = free_keys();
    for_each_free([&](const GroupMember& member, MemberShare& share) {
      share = {.vm = share.vm, .reactive = wanted_of(member, level), .by_push = member.key / keys};
    });
    return level;
  }

 private:
  template <typename Visit>
  void for_each_free(const Visit& visit) const {
    for (std::size_t index = 0; index < members_.size(); ++index) {
      if (shares_[index].by_push > 0) {
        visit(members_[index], shares_[index]);
      }
    }
  }

  static double excess_of(const GroupMember& member, const MemberShare& share, double side, double level) {
    const double excess = side * (wanted_of(member, level) - limit_of(member, share.vm, side));
    return excess > together_pu ? excess : 0;
  }

  [[nodiscard]] double free_keys() const {
    double keys = 0;
    for (const MemberShare& share : shares_) {
      keys += share.by_push;
    }
    return keys;
  }

  [[nodiscard]] double level() const {
    double rest = total_;
    for (std::size_t index = 0; index < members_.size(); ++index) {
      rest -= shares_[index].by_push > 0 ? members_[index].offset : shares_[index].reactive;
    }
    const double keys = free_keys();
    return keys > 0 ? rest / keys : 0;
  }

  /// One stays, so that the members always make the total.
  void cut_off_past(double side, double level) {
    auto left = std::ranges::count_if(shares_, [](const MemberShare& share) { return share.by_push > 0; });
    for_each_free([&](const GroupMember& member, MemberShare& share) {
      if (excess_of(member, share, side, level) > 0 && --left > 0) {
        cut_off(member, side, share);
      }
    });
  }

  std::span<const GroupMember> members_;
  double total_;
  std::span<MemberShare> shares_;
};

/// Gives the level.
double share_among(std::span<const GroupMember> members, double total, std::span<MemberShare> shares) {
  double least = 0;
  double most = 0;
  for (std::size_t index = 0; index < members.size(); ++index) {
    least += members[index].least(shares[index].vm);
    most += members[index].most(shares[index].vm);
  }
  Sharing sharing(members, total, shares);
  if (total >= most || total <= least) {
    sharing.pass_limit(total >= most ? 1 : -1);
  } else {
    sharing.find_level();
  }
  return sharing.finish();
}

/// The pieces of one plant.
struct SplitPlant {
  std::vector<int> places;
  GroupMember whole;  ///< With its limits at the pieces' voltages.
};

std::map<int, SplitPlant> split_plants(std::span<const GroupMember> members, std::span<const MemberShare> shares) {
  std::map<int, SplitPlant> plants;
  for (int place = 0; place < std::ssize(members); ++place) {
    if (const GroupMember& piece = members[place]; piece.plant >= 0) {
      SplitPlant& plant = plants[piece.plant];
      plant.places.push_back(place);
      plant.whole.key += piece.key;
      plant.whole.q_min += piece.least(shares[place].vm);
      plant.whole.q_max += piece.most(shares[place].vm);
    }
  }
  return plants;
}

void share_within(const SplitPlant& plant, const MemberShare& whole, std::span<const GroupMember> members,
                  std::span<MemberShare> shares) {
  std::vector<GroupMember> pieces;
  std::vector<MemberShare> own;
  for (const int place : plant.places) {
    pieces.push_back(members[place]);
    cut_off(members[place], whole.reactive == plant.whole.q_max ? 1 : -1, own.emplace_back(shares[place]));
  }
  if (whole.by_push > 0) {
    share_among(pieces, whole.reactive, own);
  }
  for (auto share = own.begin(); const int place : plant.places) {
    shares[place] = *share++;
    shares[place].by_push *= whole.by_push;
  }
}

/// As `share_among`. In the first of the two sharings, a split plant has the place of its first piece.
double share_by_plants(std::span<const GroupMember> members, double total, std::span<MemberShare> shares) {
  const std::map<int, SplitPlant> plants = split_plants(members, shares);
  if (plants.empty()) {
    return share_among(members, total, shares);
  }
  std::vector<GroupMember> wholes(members.begin(), members.end());
  for (const auto& [number, plant] : plants) {
    for (const int place : plant.places) {
      wholes[place] = place == plant.places.front() ? plant.whole : GroupMember();
    }
  }
  const double level = share_among(wholes, total, shares);
  for (const auto& [number, plant] : plants) {
    share_within(plant, MemberShare(shares[plant.places.front()]), members, shares);
  }
  return level;
}

/// The level moves by the push over `keys`.
void add_bends(int place, const GroupMember& member, const MemberShare& share, double level, double keys,
               std::vector<ShareBend>& bends) {
  const bool is_free = share.by_push > 0;
  for (const double side : {-1, 1}) {
    const double inside = side * (limit_of(member, share.vm, side) - wanted_of(member, level));
    const bool is_at_it = !is_free && share.reactive == limit_of(member, share.vm, side);
    if (member.key > 0 && std::isfinite(inside) && (is_free || is_at_it)) {
      const double sign = is_free ? 1 : -1;
      bends.push_back({place, sign * side * member.key / keys, -sign * side * (side > 0 ? member.b_max : member.b_min),
                       sign * inside});
    }
  }
}

void add_bends(const SplitPlant& plant, std::span<const GroupMember> members, std::span<const MemberShare> shares,
               double level, double keys, std::vector<ShareBend>& bends) {
  const int first = plant.places.front();
  const auto free = std::ranges::find_if(plant.places, [&](int place) { return shares[place].by_push > 0; });
  if (std::ranges::any_of(plant.places, [&](int place) { return members[place].compensates(); })) {
    // What a compensator's limit loses with its voltage goes to the other pieces, and not by the push. No range is
    // straight.
    bends.push_back({first, 1, 0, -1});
    bends.push_back({first, -1, 0, -1});
  } else if (free != plant.places.end()) {
    const double key = members[*free].key;
    for (const int place : plant.places) {
      add_bends(place, members[place], shares[place], shares[*free].reactive / key, key / shares[*free].by_push, bends);
    }
  } else {
    MemberShare whole;
    for (const int place : plant.places) {
      whole.reactive += shares[place].reactive;
    }
    add_bends(first, plant.whole, whole, level, keys, bends);
  }
}

}  // namespace

GroupShare share_out(const VoltageGroup& group, double total, std::span<MemberShare> shares) {
  const std::span members(group.members);
  double least = 0;
  double most = 0;
  double stated_range = 0;
  for (std::size_t index = 0; index < members.size(); ++index) {
    least += members[index].least(shares[index].vm);
    most += members[index].most(shares[index].vm);
    stated_range += members[index].q_max - members[index].q_min;
  }
  GroupShare whole{.total = total, .level = share_by_plants(members, total, shares), .output = total};

  // With one limit, the output is as far from that as the total is from the true one.
  double part = std::isinf(most) ? 0 : 1;
  if (most > least && std::isfinite(stated_range)) {
    part = (total - least) / (most - least);
    whole.output_by_push = stated_range / (most - least);
  }
  for (std::size_t index = 0; index < members.size(); ++index) {
    MemberShare& share = shares[index];
    const double susceptance = members[index].b_min + part * (members[index].b_max - members[index].b_min);
    whole.output -= susceptance * (share.vm * share.vm - 1);
    share.output_by_vm = whole.output_by_push * (share.by_vm - 2 * share.vm * susceptance);
  }
  return whole;
}

std::vector<ShareBend> bends_of(const VoltageGroup& group, const GroupShare& whole,
                                std::span<const MemberShare> shares) {
  const std::span members(group.members);
  const std::map<int, SplitPlant> plants = split_plants(members, shares);
  const auto is_free = [&](int place) { return shares[place].by_push > 0; };
  double free_keys = 0;
  for (int place = 0; place < std::ssize(members); ++place) {
    const int plant = members[place].plant;
    free_keys +=
        (plant < 0 ? is_free(place) : std::ranges::any_of(plants.at(plant).places, is_free)) ? members[place].key : 0;
  }
  std::vector<ShareBend> bends;
  for (int place = 0; place < std::ssize(members); ++place) {
    if (members[place].plant < 0) {
      add_bends(place, members[place], shares[place], whole.level, free_keys, bends);
    }
  }
  for (const auto& [number, plant] : plants) {
    add_bends(plant, members, shares, whole.level, free_keys, bends);
  }
  return bends;
}

}  // namespace tieline::solver
