// The voltages and powers of a draft, in single precision. Highway includes this file once for each instruction set.
//
// A draft holds each voltage as V0 (1 + u), where V0 is the base solution. With K_ij = conj(V0_i) Y_ij V0_j, and S0_i
// the power that leaves node i through its lines and shunt in the base case, that power is now
//
//   S0_i |1 + u_i|^2 + (1 + u_i) conj(sum over j of K_ij (u_j - u_i)).
//
// Only changes of flows are summed, so the rounding is that of those, whatever the admittances.

#if defined(TIELINE_SOLVER_LANES_DRAFT_INL_HPP) == defined(HWY_TARGET_TOGGLE)
#ifdef TIELINE_SOLVER_LANES_DRAFT_INL_HPP
#undef TIELINE_SOLVER_LANES_DRAFT_INL_HPP
#else
#define TIELINE_SOLVER_LANES_DRAFT_INL_HPP
#endif

#include <algorithm>

#include "solver/batch/kernels.hpp"
#include "solver/batch/pack-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {

template <int Width>
class DraftPowers {
 public:
  using Value = float;
  using Real = Pack<float, Width>;
  using Phasor = Twin<float, Width>;

  HWY_INLINE DraftPowers(const Tables& tables, Voltages& voltages, EquationLanes& equations, const LinearLanes& linear,
                         std::vector<Excess>& /*found*/)
      : tables_(tables),
        neighbour_starts_(tables.evaluation.neighbours.starts.data()),
        equations_(tables.draft_equations.data()),
        mutuals_(tables.draft_mutuals.data()),
        steps_(linear.steps.data()),
        drafts_(voltages.drafts.data()),
        seats_(equations.draft_seats.data()) {
    for (int tie = 0; tie < tables.tie_count(); ++tie) {
      using Exact = Twin<double, Width>;
      const Complex base = tables.voltages[tables.bus_count + tie];
      const Exact change = Exact::load(equations.seats.data(), tie) - Exact::all(base);
      Phasor::from(change * Exact::all(std::conj(base) * (1 / std::norm(base)))).store(seats_, tie);
    }
  }

  template <Origin From>
  HWY_INLINE void seat_buses(std::ptrdiff_t first, std::ptrdiff_t end, const PerLane<float>& moving) {
    const Real factor = Real::load(moving.data());
    const EvaluationOrder::Seated* order = tables_.evaluation.arrivals.data();
    const float* inverse_magnitudes = tables_.inverse_magnitudes.data();
    for (std::ptrdiff_t index = first; index < end; ++index) {
      const auto [position, seat] = order[index];
      const Phasor step = Phasor::load(steps_, position) * factor;
      Phasor draft = From == Origin::base ? large_change(step, inverse_magnitudes[index])
                                          : small_change(step, inverse_magnitudes[index]);
      if constexpr (From != Origin::base) {
        const Phasor old = Phasor::load(drafts_, index);
        draft = old + draft.plus_product(old, draft);
      }
      draft.store(drafts_, index);
      draft.store(seats_, seat);
    }
  }

  HWY_INLINE void prefetch(std::ptrdiff_t arrival) const { Phasor::prefetch(drafts_, arrival); }

  [[nodiscard]] HWY_INLINE Phasor seated(int seat) const { return Phasor::load(seats_, seat); }

  [[nodiscard]] HWY_INLINE Phasor power_at(std::ptrdiff_t index, const Phasor& draft) const {
    Phasor current = Phasor::all({});
    for (std::ptrdiff_t entry = neighbour_starts_[index], end = neighbour_starts_[index + 1]; entry < end; ++entry) {
      current = current.plus_product(seated(mutuals_[entry].seat) - draft, Phasor::all(mutuals_[entry].value));
    }
    return power_of(equations_[index], draft, current);
  }

  /// The voltage across an open line would drive a vast current, so the line must leave the sum before that is rounded.
  [[nodiscard]] HWY_INLINE Phasor power_at(const Patch& patch, const Phasor& draft) const {
    Phasor current = Phasor::all({});
    for (int entry = neighbour_starts_[patch.equation]; entry < neighbour_starts_[patch.equation + 1]; ++entry) {
      current = current.plus_product(seated(mutuals_[entry].seat) - draft, mutual_left(patch, entry));
    }
    Phasor power = power_of(equations_[patch.equation], draft, current);
    for (const Patch::End& end : patch.ends) {
      power = power - Phasor::all(end.base_power) * ((growth_of(draft) + 1) * Real::from(end.open));
    }
    return power;
  }

  HWY_INLINE static Phasor drawn_by(const Tables::CurrentLoad& load, const Phasor& draft) {
    return Phasor::all(load.at_base) * (growth_of(draft) + 1).sqrt();
  }

  HWY_INLINE static Real above_set_point(const Tables::Regulator& regulator, const Phasor& draft) {
    const Real growth = growth_of(draft);
    return growth / ((growth + 1).sqrt() + 1) * regulator.base_vm + regulator.base_above_set_point;
  }

  /// A draft is never the result.
  HWY_INLINE static void check_lines(int /*stage*/) {}

 private:
  /// K without the open lines. A parallel line that stays may have a millionth of their admittance.
  [[nodiscard]] HWY_INLINE Phasor mutual_left(const Patch& patch, int entry) const {
    using Exact = Twin<double, Width>;
    Exact admittance = Exact::all(tables_.mutuals[entry]);
    const Patch::End* open = nullptr;
    for (const Patch::End& end : patch.ends) {
      if (end.far_seat == mutuals_[entry].seat) {
        admittance = admittance - Exact::all(end.by_far) * Exact::Half::from(end.open);
        open = &end;
      }
    }
    return open == nullptr ? Phasor::all(mutuals_[entry].value) : Phasor::from(admittance * Exact::all(open->turn));
  }

  /// |1 + u|^2 - 1.
  HWY_INLINE static Real growth_of(const Phasor& draft) { return draft.x * (draft.x + 2) + draft.y * draft.y; }

  HWY_INLINE static Phasor power_of(const Tables::DraftEquation& equation, const Phasor& draft, const Phasor& current) {
    return (Phasor::all(equation.base_power) * growth_of(draft) + Phasor::all(equation.base_balance))
        .plus_power({draft.x + 1, draft.y}, current);
  }

  const Tables& tables_;
  // A vector store may alias anything, so pointers that stayed in the tables would be loaded again after each.
  const int* neighbour_starts_;
  const Tables::DraftEquation* equations_;
  const Tables::DraftMutual* mutuals_;
  const float* steps_;
  float* drafts_;
  float* seats_;
};

}  // namespace tieline::solver::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
