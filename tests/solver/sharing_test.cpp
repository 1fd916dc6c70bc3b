#include "solver/controls/sharing.hpp"

#include <gtest/gtest.h>

#include <limits>
#include <random>

namespace tieline::solver {
namespace {

constexpr double unlimited = std::numeric_limits<double>::infinity();

/// A plant in three pieces, of which one has an endless range, and then two other plants.
VoltageGroup split_group(std::mt19937& dice) {
  const auto size = [&] { return static_cast<double>(dice() % 100 + 1) / 100; };
  VoltageGroup group;
  for (Node bus = 0; bus < 5; ++bus) {
    group.members.push_back({.bus = bus, .key = size(), .q_min = -size(), .q_max = size(), .plant = bus < 3 ? 0 : -1});
  }
  GroupMember& large = group.members[dice() % 3];
  const auto sides = dice() % 3;
  large.q_min = sides == 0 ? large.q_min : -unlimited;
  large.q_max = sides == 1 ? large.q_max : unlimited;
  return group;
}

VoltageGroup with_whole_plant(VoltageGroup group) {
  GroupMember whole;
  for (const GroupMember& piece : std::span(group.members).first(3)) {
    whole = {.key = whole.key + piece.key, .q_min = whole.q_min + piece.q_min, .q_max = whole.q_max + piece.q_max};
  }
  group.members = {whole, group.members[3], group.members[4]};
  return group;
}

std::vector<MemberShare> shares_at(const VoltageGroup& group, double total) {
  std::vector<MemberShare> shares(group.members.size());
  share_out(group, total, shares);
  return shares;
}

double any_total(std::mt19937& dice) {
  return static_cast<double>(dice() % 80'000) / 10'007 - 4;
}

TEST(SplitPlant, MakesWhatTheWholeWould) {
  std::mt19937 dice(1);
  for (int trial = 0; trial < 2000; ++trial) {
    const VoltageGroup group = split_group(dice);
    const double total = any_total(dice);
    const auto split = shares_at(group, total);
    const auto whole = shares_at(with_whole_plant(group), total);
    ASSERT_NEAR(split[0].reactive + split[1].reactive + split[2].reactive, whole[0].reactive, 1e-9) << trial;
    ASSERT_NEAR(split[3].reactive, whole[1].reactive, 1e-9) << trial;
    ASSERT_NEAR(split[4].reactive, whole[2].reactive, 1e-9) << trial;
  }
}

TEST(SplitPlant, FollowsItsSlopesUpToTheFirstBend) {
  std::mt19937 dice(2);
  int straight = 0;
  for (int trial = 0; trial < 4000; ++trial) {
    const VoltageGroup group = split_group(dice);
    const double total = any_total(dice);
    const double push = any_total(dice) / 4;
    std::vector<MemberShare> before(group.members.size());
    const GroupShare whole = share_out(group, total, before);
    if (std::ranges::all_of(bends_of(group, whole, before), [&](const ShareBend& bend) {
          return bend.room >= 0 && bend.by_push * push <= bend.room;
        })) {
      ++straight;
      const auto after = shares_at(group, total + push);
      for (std::size_t place = 0; place < after.size(); ++place) {
        ASSERT_NEAR(after[place].reactive, before[place].reactive + push * before[place].by_push, 1e-9) << trial;
      }
    }
  }
  EXPECT_GT(straight, 1000);
}

}  // namespace
}  // namespace tieline::solver
