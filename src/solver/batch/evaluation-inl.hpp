// The AC equations of a whole area; see Kernels::evaluate. Highway includes this file once for each instruction set.

#if defined(TIELINE_SOLVER_LANES_EVALUATION_INL_HPP) == defined(HWY_TARGET_TOGGLE)
#ifdef TIELINE_SOLVER_LANES_EVALUATION_INL_HPP
#undef TIELINE_SOLVER_LANES_EVALUATION_INL_HPP
#else
#define TIELINE_SOLVER_LANES_EVALUATION_INL_HPP
#endif

#include "solver/batch/groups-inl.hpp"
#include "solver/batch/kernels.hpp"
#include "solver/batch/pack-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {

/// `Powers` is ExactPowers or DraftPowers.
template <int Width, typename Powers>
class Evaluation {
  using Real = Powers::Real;
  using Phasor = Powers::Phasor;
  using Value = Powers::Value;
  using Single = Pack<float, Width>;
  using Step = Twin<float, Width>;

 public:
  static Residuals run(const Tables& tables, const PerLane<float>& moving, Origin from, Voltages& voltages,
                       EquationLanes& equations, LinearLanes& linear, std::vector<Excess>& found) {
    Evaluation evaluation(tables, voltages, equations, linear, found);
    EvaluationOrder::Stage done;
    for (int index = 0; const EvaluationOrder::Stage& stage : tables.evaluation.stages) {
      if (from == Origin::base) {
        evaluation.powers_.template seat_buses<Origin::base>(done.arrivals, stage.arrivals, moving);
      } else if (from == Origin::draft || std::is_same_v<Value, float>) {
        evaluation.powers_.template seat_buses<Origin::draft>(done.arrivals, stage.arrivals, moving);
      } else {
        evaluation.powers_.template seat_buses<Origin::exact>(done.arrivals, stage.arrivals, moving);
      }
      evaluation.coming_ = stage.arrivals;
      evaluation.template balance<false>(done.equations, stage.loads);
      evaluation.template balance<true>(stage.loads, stage.equations);
      evaluation.powers_.check_lines(index++);
      done = stage;
    }
    evaluation.regulate_groups(voltages, equations);
    evaluation.find_tie_flows(equations.flows.data());
    // Each side has replaced its bus's step, which was still in the cache.
    std::swap(linear.halfway, linear.steps);
    linear.halfway.clear_from(tables.bus_count);
    return evaluation.worst_.result();
  }

 private:
  class Worst {
   public:
    Worst() : largest_(Single::all(0)), sum_(largest_) {}

    HWY_INLINE void add(const Single& one, const Single& other, float gain) {
      largest_ = largest_.max(one.abs().max(other.abs()));
      sum_ = sum_ + (one.abs() + other.abs()) * gain;
    }

    // Unlike a maximum, a sum keeps a NaN.
    [[nodiscard]] HWY_INLINE Residuals result() const { return {lanes_of(largest_ + sum_ * 0.0F), lanes_of(sum_)}; }

   private:
    Single largest_;
    Single sum_;
  };

  HWY_INLINE Evaluation(const Tables& tables, Voltages& voltages, EquationLanes& equations, LinearLanes& linear,
                        std::vector<Excess>& found)
      : powers_(tables, voltages, equations, linear, found),
        tables_(tables),
        equation_order_(tables.evaluation.equations.data()),
        arrival_order_(tables.evaluation.arrivals.data()),
        last_(tables.bus_count - 1),
        patch_(equations.patches.data()),
        in_base_mode_(equations.in_base_mode.data()),
        tie_gains_(equations.tie_gains.data()),
        sides_(linear.steps.data()),
        regulators_(voltages.regulators.data()),
        drawn_(equations.drawn.data()),
        currents_(tables.currents.empty() ? nullptr : tables.currents.data()),
        slacks_(Real::from(equations.slacks)) {}

  template <bool Stations>
  HWY_INLINE Phasor residual_at(std::ptrdiff_t index, const Phasor& voltage) {
    if (index != patch_->equation) [[likely]] {
      return less_slack<Stations>(index, with_current(index, voltage, powers_.power_at(index, voltage)));
    }
    const Patch& patch = *patch_++;
    const Phasor lost{Real::from(patch.lost_p), Real::from(patch.lost_q)};
    return (less_slack<Stations>(index, with_current(index, voltage, powers_.power_at(patch, voltage))) + lost) *
           (Real::all(1) - Real::from(patch.dark));
  }

  [[nodiscard]] HWY_INLINE Phasor with_current(std::ptrdiff_t index, const Phasor& voltage, const Phasor& power) const {
    if (currents_ == nullptr) [[likely]] {
      return power;
    }
    return power + Powers::drawn_by(currents_[index], voltage);
  }

  template <bool Stations>
  [[nodiscard]] HWY_INLINE Phasor less_slack(std::ptrdiff_t index, Phasor power) const {
    if constexpr (Stations) {
      for (const Tables::Share& share : tables_.shares[static_cast<int>(index)]) {
        const Real wanted = slacks_ * static_cast<Value>(share.weight);
        power.x =
            power.x -
            wanted.max(Real::all(static_cast<Value>(share.lowest))).min(Real::all(static_cast<Value>(share.highest)));
      }
    }
    return power;
  }

  /// The next stage's buses come from memory while this one's are balanced.
  HWY_INLINE void prefetch() {
    coming_ = std::min(coming_, last_);
    Step::prefetch(sides_, arrival_order_[coming_].position);
    powers_.prefetch(coming_++);
  }

  template <bool Stations>
  HWY_INLINE void balance(std::ptrdiff_t first, std::ptrdiff_t end) {
    for (std::ptrdiff_t index = first; index < end; ++index) {
      const auto [position, seat] = equation_order_[index];
      prefetch();
      const Phasor voltage = powers_.seated(seat);
      Phasor residual = residual_at<Stations>(index, voltage);
      if (Stations && tables_.plant_at[position] >= 0) {
        const int plant = tables_.plant_at[position];
        residual.y = regulate(plant, Powers::above_set_point(tables_.regulators[plant], voltage), residual.y,
                              tie_gains_[position]);
      } else if (Stations && tables_.groups.member_at[position] >= 0) {
        Pack<double, Width>::from(residual.y).store(drawn_ + tables_.groups.member_at[position] * Width);
        residual.y = Real::all(0);
      }
      const Step side{-Single::from(residual.x), -Single::from(residual.y)};
      worst_.add(side.x, side.y, tie_gains_[position]);
      side.store(sides_, position);
    }
  }

  /// The second equations of their members and controllers, which `balance` has left at zero.
  HWY_INLINE void regulate_groups(const Voltages& voltages, EquationLanes& equations) {
    GroupLanes<Value, Width> groups(tables_, voltages, equations);
    for (int index = 0; const GroupTables::Entry& entry : tables_.groups.entries) {
      const auto [above, output] = groups.share(index++);
      const Real residual = regulate(tables_.plant_at[entry.position], above, output, tie_gains_[entry.position]);
      (-Single::from(residual)).store(sides_ + (2 * entry.position + 1) * Width);
      for (int member = entry.first_member; member < entry.end_member; ++member) {
        const int position = tables_.groups.members[member].position;
        const Single side = -Single::from(Pack<double, Width>::load(drawn_ + member * Width));
        worst_.add(side, Single::all(0), tie_gains_[position]);
        side.store(sides_ + (2 * position + 1) * Width);
      }
    }
  }

  HWY_INLINE void find_tie_flows(double* flows) {
    for (int tie = 0; tie < tables_.tie_count(); ++tie) {
      Twin<double, Width>::from(residual_at<false>(tables_.bus_count + tie, powers_.seated(tie))).store(flows, tie);
    }
  }

  /// Gives the residual of the plant's second equation.
  HWY_INLINE Real regulate(int plant, const Real& above, const Real& generation, float gain) {
    const Tables::Regulator& regulator = tables_.regulators[plant];
    const Real q = generation - static_cast<Value>(regulator.base_q);

    const Real v = above * static_cast<Value>(regulator.stiffness);
    const bool holding = regulator.mode == Mode::holding;
    const Phasor both = holding ? Phasor{v, q} : Phasor{q, v};
    Twin<double, Width>::from(both).store(regulators_, plant);
    const Real counts = Real::from(Single::load(in_base_mode_ + plant * Width));
    const Real allowed = both.y.max(Real::all(tables_.lowest[plant])).min(Real::all(tables_.highest[plant]));
    worst_.add(Single::from(both.x * counts), Single::from((both.y - allowed) * counts), gain);
    return (holding ? above : q) * counts;
  }

  Powers powers_;
  const Tables& tables_;
  // A vector store may alias anything, so pointers that stayed in the tables would be loaded again after each.
  const EvaluationOrder::Seated* equation_order_;
  const EvaluationOrder::Seated* arrival_order_;
  std::ptrdiff_t last_;
  std::ptrdiff_t coming_ = 0;
  const Patch* patch_;
  const float* in_base_mode_;
  const float* tie_gains_;
  float* sides_;
  double* regulators_;
  double* drawn_;
  const Tables::CurrentLoad* currents_;
  Real slacks_;
  Worst worst_;
};

}  // namespace tieline::solver::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
