// One pass over an area in single precision; see sweep_tables.hpp. Highway includes this file once for each instruction
// set.

#if defined(TIELINE_SOLVER_LANES_SWEEP_INL_HPP) == defined(HWY_TARGET_TOGGLE)
#ifdef TIELINE_SOLVER_LANES_SWEEP_INL_HPP
#undef TIELINE_SOLVER_LANES_SWEEP_INL_HPP
#else
#define TIELINE_SOLVER_LANES_SWEEP_INL_HPP
#endif

#include <algorithm>

#include "solver/batch/kernels.hpp"
#include "solver/batch/pack-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {

/// Turns the buses' mismatches into the next step's sides, and keeps their sizes.
template <int Width>
class Sides {
  using Single = Pack<float, Width>;

 public:
  HWY_INLINE Sides(const Tables& tables, Voltages& voltages, const EquationLanes& equations, LinearLanes& linear)
      : largest_(Single::all(0)),
        sum_(largest_),
        tables_(&tables),
        in_base_mode_(equations.in_base_mode.data()),
        values_(linear.steps.data()),
        regulators_(voltages.regulators.data()) {}

  /// They replace the steps.
  [[nodiscard]] HWY_INLINE const float* steps() const { return values_; }

  HWY_INLINE void count(float tie_gain, const Single& one, const Single& other) {
    largest_ = largest_.max(one.abs().max(other.abs()));
    sum_ = sum_ + (one.abs() + other.abs()) * tie_gain;
  }

  HWY_INLINE void add(const Sides& other) {
    largest_ = largest_.max(other.largest_);
    sum_ = sum_ + other.sum_;
  }

  HWY_INLINE void put(int position, float tie_gain, const Twin<float, Width>& mismatch) {
    count(tie_gain, mismatch.x, mismatch.y);
    Twin<float, Width>{-mismatch.x, -mismatch.y}.store(values_, position);
  }

  HWY_INLINE void put_reactive(int position, const Single& mismatch) {
    (-mismatch).store(values_ + (2 * position + 1) * Width);
  }

  /// `q` counts from the plant's `base_q`. Gives the residual of its second equation.
  template <typename Value>
  HWY_INLINE Pack<Value, Width> regulate(int plant, float tie_gain, const Pack<Value, Width>& above,
                                         const Pack<Value, Width>& q) {
    using Real = Pack<Value, Width>;
    const Tables::Regulator& regulator = tables_->regulators[plant];
    const Real v = above * static_cast<Value>(regulator.stiffness);
    // A branch on the mode would often be mispredicted.
    const auto holding = static_cast<Value>(regulator.mode == Mode::holding);
    const auto by_mode = [holding](const Real& if_holding, const Real& otherwise)
                             HWY_ATTR { return if_holding * holding + otherwise * (1 - holding); };
    const Twin<Value, Width> both{by_mode(v, q), by_mode(q, v)};
    Twin<double, Width>::from(both).store(regulators_, plant);
    const Real counts = Real::from(Single::load(in_base_mode_ + plant * Width));
    const Real allowed = both.y.max(Real::all(tables_->lowest[plant])).min(Real::all(tables_->highest[plant]));
    count(tie_gain, Single::from(both.x * counts), Single::from((both.y - allowed) * counts));
    return by_mode(above, q) * counts;
  }

  HWY_INLINE void prefetch_plant(std::ptrdiff_t plant) const {
    Twin<double, Width>::prefetch(regulators_, plant);
    __builtin_prefetch(in_base_mode_ + plant * Width);
    __builtin_prefetch(tables_->regulators.data() + plant);
  }

  // Unlike a maximum, a sum keeps a NaN.
  [[nodiscard]] HWY_INLINE Residuals result(const Effects<PerLane<float>>& remainder) const {
    return {lanes_of(largest_ + sum_ * 0.0F), lanes_of(sum_), remainder};
  }

 private:
  Single largest_;
  Single sum_;
  const Tables* tables_;
  const float* in_base_mode_;
  float* values_;
  double* regulators_;
};

template <int Width, bool HasRests, bool Measures>
class Sweep {
  using Single = Pack<float, Width>;
  using Step = Twin<float, Width>;

 public:
  /// Moves every bus, and balances those that are calm. After each stage it gives `leave` the other equations, while
  /// their voltages are in the cache. `barred` has those that it must leave, and then one that is past the buses. Gives
  /// Residuals::remainder.
  template <typename Leave>
  static Effects<PerLane<float>> run(const Tables& tables, const PerLane<float>& moving, Origin from,
                                     Voltages& voltages, EquationLanes& equations, Sides<Width>& sides,
                                     const int* barred, Leave& leave) {
    std::array<int, EvaluationOrder::pivots_in_a_stage> left{};
    Sweep sweep(tables, voltages, equations, sides, barred);
    const Single factor = Single::load(moving.data());
    EvaluationOrder::Stage done;
    for (const EvaluationOrder::Stage& stage : tables.evaluation.stages) {
      sweep.move(done.arrivals, stage.arrivals, factor, from);
      sweep.coming_ = stage.arrivals;
      sweep.left_ = left.data();
      sweep.template balance<false>(done.equations, stage.loads);
      sweep.template balance<true>(stage.loads, stage.equations);
      if (sweep.left_ != left.data()) {
        leave(std::span<const int>(left.data(), sweep.left_));
      }
      done = stage;
    }
    sides.add(sweep.sides_);
    return {lanes_of(sweep.largest_remainder_), lanes_of(sweep.pending_remainder_)};
  }

 private:
  HWY_INLINE Sweep(const Tables& tables, Voltages& voltages, EquationLanes& equations, const Sides<Width>& sides,
                   const int* barred)
      : sides_(sides),
        slack_changes_(Single::from(Pack<double, Width>::from(equations.slacks) - tables.base.state.slack)),
        counted_(Single::load(equations.fineness.data()).min(Single::all(1))),
        fineness_(Single::load(equations.fineness.data()) * Single::load(equations.fineness.data())),
        largest_remainder_(Single::all(0)),
        pending_remainder_(Single::all(0)),
        tables_(tables),
        arrivals_(tables.sweep.arrivals.data()),
        station_(tables.sweep.stations.data()),
        shares_(tables.sweep.shares.data()),
        equations_(tables.sweep.equations.data()),
        mutuals_(tables.sweep.mutuals.data()),
        currents_(tables.currents.empty() ? nullptr : tables.sweep.currents.data()),
        by_across_(Measures ? equations.state_weights->by_across.data() : nullptr),
        bus_weights_(Measures ? equations.state_weights->buses.data() : nullptr),
        changes_(voltages.changes.data()),
        rests_(voltages.rests.data()),
        drawn_(equations.drawn.data()),
        barred_(barred),
        last_(tables.bus_count - 1) {}

  HWY_INLINE void move(std::ptrdiff_t first, std::ptrdiff_t end, const Single& factor, Origin from) {
    for (std::ptrdiff_t arrival = first; arrival < end; ++arrival) {
      const auto [position, inverse_magnitude] = arrivals_[arrival];
      const Step step = Step::load(sides_.steps(), position) * factor;
      if constexpr (HasRests) {
        const Step change = Step::load(changes_, arrival);
        const Step share = small_change(step, inverse_magnitude);
        Step rest = share.plus_product(share, change);
        if (from == Origin::exact) {
          // The change takes what it can hold, so that the rest stays small and rounds finely.
          const Step last = Step::load(rests_, arrival);
          const Step sum = change + last;
          rest = share.plus_product(share, sum) + (last - (sum - change));
          sum.store(changes_, arrival);
        }
        rest.store(rests_, arrival);
      } else {
        large_change(step, inverse_magnitude).store(changes_, arrival);
      }
    }
  }

  /// The next stage's buses come from memory while this one's are balanced.
  HWY_INLINE void prefetch(std::ptrdiff_t index) {
    constexpr int ahead = 24;
    coming_ = std::min(coming_, last_);
    __builtin_prefetch(equations_ + index + ahead);
    __builtin_prefetch(mutuals_ + entry_ + 3 * ahead);
    __builtin_prefetch(arrivals_ + coming_ + ahead);
    Step::prefetch(sides_.steps(), arrivals_[coming_].position);
    Step::prefetch(changes_, coming_);
    if constexpr (HasRests) {
      Step::prefetch(rests_, coming_);
    }
    ++coming_;
  }

  /// The tables in double precision come from memory while the stage goes on.
  HWY_INLINE void leave(std::ptrdiff_t index, std::ptrdiff_t first_entry) {
    barred_ += index == *barred_ ? 1 : 0;
    *left_++ = static_cast<int>(index);
    __builtin_prefetch(&tables_.equations[index]);
    __builtin_prefetch(&tables_.shares.starts[index]);
    __builtin_prefetch(&tables_.arrivals[equations_[index].arrival]);
    for (std::ptrdiff_t entry = first_entry; entry < entry_; ++entry) {
      __builtin_prefetch(&tables_.mutuals[entry]);
      __builtin_prefetch(&tables_.arrivals[mutuals_[entry].arrival]);
    }
  }

  template <bool Stations>
  HWY_INLINE void balance(std::ptrdiff_t first, std::ptrdiff_t end) {
    for (std::ptrdiff_t index = first; index < end; ++index) {
      const SweepTables::Equation& equation = equations_[index];
      const SweepTables::Station* station = Stations ? station_++ : nullptr;
      const int arrival = equation.arrival;
      const std::ptrdiff_t first_entry = entry_;
      prefetch(index);
      const Step coarse = Step::load(changes_, arrival);
      const Step rest = HasRests ? Step::load(rests_, arrival) : Step::all({});
      const Step change = HasRests ? coarse + rest : coarse;
      const Single growth = change.norm() + change.x * 2;
      Single unrest = change.norm() * equation.by_change;
      Single remainder = Measures ? growth * growth * bus_weights_[index].by_growth : Single::all(0);
      Step current = Step::all({});
      for (const std::ptrdiff_t last = equation.end_mutual; entry_ < last; ++entry_) {
        const SweepTables::Mutual& mutual = mutuals_[entry_];
        Step across = Step::load(changes_, mutual.arrival) - coarse;
        if constexpr (HasRests) {
          across = across + (Step::load(rests_, mutual.arrival) - rest);
        }
        current = current.plus_product(across, Step::all(mutual.value));
        unrest = unrest + across.norm() * mutual.by_across;
        if constexpr (Measures) {
          remainder = remainder + across.norm() * by_across_[entry_];
        }
      }
      if constexpr (Measures) {
        largest_remainder_ = largest_remainder_.max(remainder);
        pending_remainder_ = pending_remainder_ + remainder * bus_weights_[index].gain;
      }
      const Single beyond = (growth - equation.highest_growth).max(Single::all(equation.lowest_growth) - growth);
      if (index == *barred_ || (beyond * counted_).max(unrest * fineness_ - 1).passes(Single::all(0))) [[unlikely]] {
        leave(index, first_entry);
        continue;
      }
      Step mismatch = (Step::all(equation.base_power) * growth + Step::all(equation.base_mismatch))
                          .plus_power({change.x + 1, change.y}, current);
      if (currents_ != nullptr) [[unlikely]] {
        mismatch = mismatch + Step::all(currents_[index]) * (growth / ((growth + 1).sqrt() + 1));
      }
      if constexpr (Stations) {
        mismatch = {less_slack(*station, mismatch.x), regulate(*station, equation, mismatch.y)};
      }
      sides_.put(equation.position, equation.tie_gain, mismatch);
    }
  }

  [[nodiscard]] HWY_INLINE Single less_slack(const SweepTables::Station& station, Single power) const {
    for (const SweepTables::Share& share : std::span(shares_ + station.first_share, shares_ + station.end_share)) {
      const Single wanted = slack_changes_ * share.weight + share.start;
      power = power - wanted.max(Single::all(share.lowest)).min(Single::all(share.highest));
    }
    return power;
  }

  /// Gives the residual of a station's second equation.
  HWY_INLINE Single regulate(const SweepTables::Station& station, const SweepTables::Equation& equation,
                             const Single& reactive) {
    const int arrival = equation.arrival;
    using Phasor = Twin<double, Width>;
    if (const int plant = station.plant; plant >= 0) {
      constexpr int ahead = 4;
      sides_.prefetch_plant(plant + ahead);
      // Its stiffness would magnify the rounding of g.
      const Tables::Regulator& regulator = tables_.regulators[plant];
      const Phasor coarse = Phasor::load_widened(changes_, arrival);
      const Single past = Single::from(growth_of(HasRests ? coarse + Phasor::load_widened(rests_, arrival) : coarse) -
                                       regulator.set_growth) *
                          (regulator.base_vm * regulator.base_vm);
      const auto set_point = static_cast<float>(regulator.set_point);
      return sides_.regulate(plant, equation.tie_gain, past / ((past + set_point * set_point).sqrt() + set_point),
                             reactive);
    }
    if (const int member = station.member; member >= 0) {
      (Phasor::Half::from(reactive) + tables_.groups.members[member].base_reactive).store(drawn_ + member * Width);
      return Single::all(0);
    }
    return reactive;
  }

  Sides<Width> sides_;
  Single slack_changes_;
  Single counted_;   ///< 1 or 0.
  Single fineness_;  ///< Squared.
  Single largest_remainder_;
  Single pending_remainder_;
  const Tables& tables_;
  // A vector store may alias anything, so pointers that stayed in the tables would be loaded again after each.
  const SweepTables::Arrival* arrivals_;
  const SweepTables::Station* station_;  ///< The next.
  const SweepTables::Share* shares_;
  const SweepTables::Equation* equations_;
  const SweepTables::Mutual* mutuals_;
  const std::complex<float>* currents_;
  const float* by_across_;
  const StateWeights::Bus* bus_weights_;
  float* changes_;
  float* rests_;
  double* drawn_;
  const int* barred_;
  int* left_ = nullptr;
  std::ptrdiff_t entry_ = 0;
  std::ptrdiff_t last_;
  std::ptrdiff_t coming_ = 0;
};

}  // namespace tieline::solver::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
