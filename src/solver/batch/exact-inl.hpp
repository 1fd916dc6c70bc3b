// An area's voltages and powers in double precision. Highway includes this file once for each instruction set.

#if defined(TIELINE_SOLVER_LANES_EXACT_INL_HPP) == defined(HWY_TARGET_TOGGLE)
#ifdef TIELINE_SOLVER_LANES_EXACT_INL_HPP
#undef TIELINE_SOLVER_LANES_EXACT_INL_HPP
#else
#define TIELINE_SOLVER_LANES_EXACT_INL_HPP
#endif

#include "solver/batch/kernels.hpp"
#include "solver/batch/pack-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {

/// For when every bus has moved.
template <int Width>
class ExactPowers {
  using Real = Pack<double, Width>;
  using Phasor = Twin<double, Width>;

 public:
  HWY_INLINE ExactPowers(const Tables& tables, const Voltages& voltages, const EquationLanes& equations)
      : tables_(tables), voltages_(voltages), equations_(equations) {}

  [[nodiscard]] HWY_INLINE Phasor voltage_at(int arrival) const {
    if (arrival >= tables_.bus_count) {
      return Phasor::load(equations_.x_nodes.data(), arrival - tables_.bus_count);
    }
    const Phasor base = Phasor::all(tables_.arrivals[arrival].voltage);
    return base.plus_product(base, exact_change<Width>(voltages_, arrival));
  }

  /// What leaves a node through its lines, shunt and load, less its generation. A regulating plant has only P. `patch`
  /// may be null.
  [[nodiscard]] HWY_INLINE Phasor mismatch_at(int index, const Patch* patch) const {
    const Rows<int>& neighbours = tables_.evaluation.neighbours;
    const Tables::Equation& equation = tables_.equations[index];
    const Phasor voltage = voltage_at(tables_.evaluation.equations[index].arrival);
    Phasor current = voltage * Phasor::all(equation.admittance);
    for (int entry = neighbours.starts[index], end = neighbours.starts[index + 1]; entry < end; ++entry) {
      current = current.plus_product(voltage_at(neighbours.entries[entry]), Phasor::all(tables_.mutuals[entry]));
    }
    for (const Patch::End& end : patch != nullptr ? patch->ends : std::span<const Patch::End>()) {
      const Phasor through =
          (voltage * Phasor::all(end.by_near)).plus_product(voltage_at(end.far_arrival), Phasor::all(end.by_far));
      current = current - through * Real::load(end.open.data());
    }
    Phasor power = Phasor::all(equation.load).plus_power(voltage, current);
    if (!tables_.currents.empty()) {
      power = power + Phasor::all(tables_.currents[index]) * voltage.norm().sqrt();
    }
    for (const Tables::Share& share : tables_.shares[index]) {
      const Real wanted = Real::load(equations_.slacks.data()) * share.weight;
      power.x = power.x - wanted.max(Real::all(share.lowest)).min(Real::all(share.highest));
    }
    if (patch == nullptr) {
      return power;
    }
    return (power + Phasor{Real::from(patch->lost_p), Real::from(patch->lost_q)}) *
           (Real::all(1) - Real::from(patch->dark));
  }

 private:
  const Tables& tables_;
  const Voltages& voltages_;
  const EquationLanes& equations_;
};

}  // namespace tieline::solver::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
