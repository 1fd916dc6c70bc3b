// The groups of plants in an evaluation. Highway includes this file once for each instruction set.

#if defined(TIELINE_SOLVER_LANES_GROUPS_INL_HPP) == defined(HWY_TARGET_TOGGLE)
#ifdef TIELINE_SOLVER_LANES_GROUPS_INL_HPP
#undef TIELINE_SOLVER_LANES_GROUPS_INL_HPP
#else
#define TIELINE_SOLVER_LANES_GROUPS_INL_HPP
#endif

#include "solver/batch/kernels.hpp"
#include "solver/batch/pack-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {

/// For when every bus has moved, and `equations.drawn` has what the network draws from each member.
template <int Width>
class GroupLanes {
  using Exact = Pack<double, Width>;
  using Entry = GroupTables::Entry;

 public:
  struct Reading {
    Exact above_set_point;
    Exact output;
  };

  HWY_INLINE GroupLanes(const Tables& tables, const Voltages& voltages, EquationLanes& equations)
      : tables_(tables),
        members_(tables.groups.members.data()),
        voltages_(voltages),
        drawn_(equations.drawn.data()),
        altered_(equations.altered_groups) {}

  /// For each group in turn. It leaves in `drawn` what each member's share fails to supply.
  HWY_INLINE Reading share(int index) {
    const Entry& entry = tables_.groups.entries[index];
    Exact output = Exact::all(0);
    for (int member = entry.first_member; member < entry.end_member; ++member) {
      output = output + Exact::load(drawn_ + member * Width);
    }
    const Exact push = output - entry.base_total;
    const Exact above =
        rise_at(entry.regulated_arrival) * entry.base_vm + push * entry.slope + entry.base_above_set_point;
    if (entry.compensates || (!altered_.empty() && altered_.front().index == index) ||
        push.is_outside(Exact::all(entry.lowest), Exact::all(entry.highest))) [[unlikely]] {
      return {above, Exact::from(share_in_each_lane(index, lanes_of(output)))};
    }
    for (int member = entry.first_member; member < entry.end_member; ++member) {
      (Exact::load(drawn_ + member * Width) - push * members_[member].by_push - members_[member].base_reactive)
          .store(drawn_ + member * Width);
    }
    return {above, output};
  }

 private:
  /// Of a bus's magnitude, as a share of that in the base solution.
  [[nodiscard]] HWY_INLINE Exact rise_at(int arrival) const {
    const Exact growth = growth_of(exact_change<Width>(voltages_, arrival));
    return growth / ((growth + 1).sqrt() + 1);
  }

  /// Turns the totals into the outputs.
  HWY_NOINLINE PerLane<double> share_in_each_lane(int index, PerLane<double> totals) {
    const Entry& entry = tables_.groups.entries[index];
    const std::span members(members_ + entry.first_member, members_ + entry.end_member);
    shares_.resize(members.size());
    magnitudes_.resize(members.size());
    for (std::size_t place = 0; entry.compensates && place < members.size(); ++place) {
      magnitudes_[place] = lanes_of((rise_at(members[place].arrival) + 1) * members[place].base_vm);
    }
    for (int lane = 0; lane < Width; ++lane) {
      double* drawn = drawn_ + entry.first_member * Width + lane;
      const VoltageGroup* altered = take_altered(index, lane);
      const double push = totals[lane] - entry.base_total;
      const bool is_straight =
          altered == nullptr && !entry.compensates && push >= entry.lowest && push <= entry.highest;
      for (std::size_t place = 0; place < members.size(); ++place) {
        shares_[place].vm = entry.compensates ? magnitudes_[place][lane] : 1;
        shares_[place].reactive = members[place].base_reactive + push * members[place].by_push;
      }
      if (!is_straight) {
        totals[lane] =
            share_out(altered != nullptr ? *altered : tables_.base.network.groups[index], totals[lane], shares_).output;
      }
      for (std::size_t place = 0; place < members.size(); ++place) {
        drawn[place * Width] -= shares_[place].reactive;
      }
    }
    return totals;
  }

  const VoltageGroup* take_altered(int index, int lane) {
    if (altered_.empty() || altered_.front().index != index || altered_.front().lane != lane) {
      return nullptr;
    }
    return std::exchange(altered_, altered_.subspan(1)).front().group;
  }

  const Tables& tables_;
  const GroupTables::Member* members_;
  const Voltages& voltages_;
  double* drawn_;
  std::span<const EquationLanes::AlteredGroup> altered_;
  std::vector<MemberShare> shares_;
  std::vector<PerLane<double>> magnitudes_;
};

}  // namespace tieline::solver::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
