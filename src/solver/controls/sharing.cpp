#include "solver/controls/sharing.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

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
  Sharing sharing(members, total, shares);
  if (total >= most || total <= least) {
    sharing.pass_limit(total >= most ? 1 : -1);
  } else {
    sharing.find_level();
  }
  GroupShare whole{.total = total, .level = sharing.finish(), .output = total};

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
  double free_keys = 0;
  for (std::size_t index = 0; index < shares.size(); ++index) {
    free_keys += shares[index].by_push > 0 ? group.members[index].key : 0;
  }
  std::vector<ShareBend> bends;
  for (int index = 0; index < std::ssize(shares); ++index) {
    const GroupMember& member = group.members[index];
    const bool is_free = shares[index].by_push > 0;
    for (const double side : {-1, 1}) {
      const double inside = side * (limit_of(member, shares[index].vm, side) - wanted_of(member, whole.level));
      const bool is_at_it = !is_free && shares[index].reactive == limit_of(member, shares[index].vm, side);
      if (member.key > 0 && std::isfinite(inside) && (is_free || is_at_it)) {
        const double sign = is_free ? 1 : -1;
        bends.push_back({index, sign * side * member.key / free_keys,
                         -sign * side * (side > 0 ? member.b_max : member.b_min), sign * inside});
      }
    }
  }
  return bends;
}

}  // namespace tieline::solver
