// The AC equations of a whole area; see Kernels::evaluate. Highway includes this file once for each instruction set.

#if defined(TIELINE_SOLVER_LANES_EVALUATION_INL_HPP) == defined(HWY_TARGET_TOGGLE)
#ifdef TIELINE_SOLVER_LANES_EVALUATION_INL_HPP
#undef TIELINE_SOLVER_LANES_EVALUATION_INL_HPP
#else
#define TIELINE_SOLVER_LANES_EVALUATION_INL_HPP
#endif

#include <algorithm>

#include "solver/batch/exact-inl.hpp"
#include "solver/batch/groups-inl.hpp"
#include "solver/batch/sweep-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {

/// A sweep takes the calm buses. The others, the groups and the X-nodes are in double precision.
template <int Width>
class Evaluation {
  using Real = Pack<double, Width>;
  using Phasor = Twin<double, Width>;
  using Single = Pack<float, Width>;

 public:
  static Residuals run(const Tables& tables, const PerLane<float>& moving, Voltages& voltages, EquationLanes& equations,
                       LinearLanes& linear) {
    Evaluation evaluation(tables, voltages, equations, linear);
    evaluation.round_x_nodes();
    const std::vector<int> barred = evaluation.altered_or_tied();
    const Origin from =
        std::exchange(voltages.origin, voltages.origin == Origin::base ? Origin::rounded : Origin::exact);
    const auto sweep = equations.state_weights != nullptr
                           ? (from == Origin::base ? sweep_with<false, true> : sweep_with<true, true>)
                           : (from == Origin::base ? sweep_with<false, false> : sweep_with<true, false>);
    const auto remainder =
        sweep(tables, moving, from, voltages, equations, evaluation.sides_, barred.data(), evaluation);
    evaluation.regulate_groups();
    for (int tie = 0; tie < tables.tie_count(); ++tie) {
      evaluation.mismatch_at(tables.bus_count + tie).store(equations.flows.data(), tie);
    }
    // Each side has replaced its bus's step, which was still in the cache.
    std::swap(linear.halfway, linear.steps);
    linear.has_side.clear();
    linear.halfway.clear_from(tables.bus_count);
    return evaluation.sides_.result(remainder);
  }

  /// For the equations that a sweep leaves.
  HWY_NOINLINE void operator()(std::span<const int> disturbed) {
    for (const int index : disturbed) {
      equations_.was_disturbed[index] = 1;
      balance(index);
    }
  }

 private:
  template <bool HasRests, bool Measures>
  static constexpr auto sweep_with = Sweep<Width, HasRests, Measures>::template run<Evaluation>;

  HWY_INLINE Evaluation(const Tables& tables, Voltages& voltages, EquationLanes& equations, LinearLanes& linear)
      : sides_(tables, voltages, equations, linear),
        powers_(tables, voltages, equations),
        tables_(tables),
        voltages_(voltages),
        equations_(equations),
        patch_(equations.patches.data()) {}

  /// Only the tests of a sweep read them so.
  HWY_INLINE void round_x_nodes() {
    for (int x_node = tables_.bus_count; x_node < tables_.node_count; ++x_node) {
      const Complex base = tables_.voltages[x_node];
      const Phasor change = powers_.voltage_at(x_node) - Phasor::all(base);
      Twin<float, Width>::from(change * Phasor::all(std::conj(base) * (1 / std::norm(base))))
          .store(voltages_.changes.data(), x_node);
    }
    voltages_.rests.clear_from(tables_.bus_count);
  }

  /// In order, and then one that is past the buses.
  [[nodiscard]] std::vector<int> altered_or_tied() const {
    std::vector<int> altered(equations_.patches.size());
    std::ranges::transform(equations_.patches, altered.begin(), &Patch::equation);
    std::vector<int> both;
    std::ranges::set_union(altered, tables_.sweep.tied_equations, std::back_inserter(both));
    return both;
  }

  /// For ascending equations, which include all that have a patch.
  HWY_NOINLINE Phasor mismatch_at(int index) {
    return powers_.mismatch_at(index, index == patch_->equation ? patch_++ : nullptr);
  }

  HWY_INLINE void balance(int index) {
    const SweepTables::Equation& equation = tables_.sweep.equations[index];
    const int position = equation.position;
    Phasor mismatch = mismatch_at(index);
    if (const int member = tables_.groups.member_at[position]; member >= 0) {
      std::exchange(mismatch.y, Real::all(0)).store(equations_.drawn.data() + member * Width);
    } else if (const int plant = tables_.plant_at[position]; plant >= 0 && !tables_.regulators[plant].is_group) {
      const Tables::Regulator& regulator = tables_.regulators[plant];
      mismatch.y = sides_.regulate(plant, equation.tie_gain,
                                   powers_.voltage_at(equation.arrival).norm().sqrt() - regulator.set_point,
                                   mismatch.y - regulator.base_q);
    }
    sides_.put(position, equation.tie_gain, Twin<float, Width>::from(mismatch));
  }

  /// The second equations of their members and controllers, which have been left at zero.
  HWY_INLINE void regulate_groups() {
    GroupLanes<Width> groups(tables_, voltages_, equations_);
    for (int index = 0; const GroupTables::Entry& entry : tables_.groups.entries) {
      const auto [above, output] = groups.share(index++);
      const int plant = tables_.plant_at[entry.position];
      sides_.put_reactive(entry.position, Single::from(sides_.regulate(plant, tables_.tie_gains[entry.position], above,
                                                                       output - tables_.regulators[plant].base_q)));
      for (int member = entry.first_member; member < entry.end_member; ++member) {
        const int position = tables_.groups.members[member].position;
        const Single mismatch = Single::from(Real::load(equations_.drawn.data() + member * Width));
        sides_.count(tables_.tie_gains[position], mismatch, Single::all(0));
        sides_.put_reactive(position, mismatch);
      }
    }
  }

  Sides<Width> sides_;
  ExactPowers<Width> powers_;
  const Tables& tables_;
  Voltages& voltages_;
  EquationLanes& equations_;
  const Patch* patch_;
};

}  // namespace tieline::solver::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
