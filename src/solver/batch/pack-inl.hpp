// One value in each of `Width` lanes, held in as many vectors as that takes. Highway includes this file once for each
// instruction set, hence the toggle in place of a guard.

#if defined(TIELINE_SOLVER_LANES_PACK_INL_HPP) == defined(HWY_TARGET_TOGGLE)
#ifdef TIELINE_SOLVER_LANES_PACK_INL_HPP
#undef TIELINE_SOLVER_LANES_PACK_INL_HPP
#else
#define TIELINE_SOLVER_LANES_PACK_INL_HPP
#endif

#include <hwy/contrib/math/math-inl.h>
#include <hwy/highway.h>

#include "solver/batch/kernels.hpp"

#define TIELINE_EACH_VECTOR _Pragma("GCC unroll 16") for (int i = 0; i < count; ++i)
#define TIELINE_PACK_OF(expression) \
  Pack result;                      \
  TIELINE_EACH_VECTOR {             \
    result.parts_[i] = expression;  \
  }                                 \
  return result

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

template <typename Value, int Width>
class Pack {
  friend class Pack<float, Width>;
  using Tag = hn::CappedTag<Value, Width>;
  using Single = hn::Rebind<float, Tag>;
  static constexpr int lanes = hn::MaxLanes(Tag{});
  static constexpr int count = Width / lanes;

 public:
  static constexpr bool is_one_vector = count == 1;

  HWY_INLINE static Pack all(Value value) { TIELINE_PACK_OF(hn::Set(Tag{}, value)); }

  HWY_INLINE static Pack load(const Value* from) { TIELINE_PACK_OF(hn::LoadU(Tag{}, from + i * lanes)); }

  HWY_INLINE void store(Value* to) const {
    TIELINE_EACH_VECTOR {
      hn::StoreU(parts_[i], Tag{}, to + i * lanes);
    }
  }

  HWY_INLINE static Pack load_widened(const float* from) {
    TIELINE_PACK_OF(hn::PromoteTo(Tag{}, hn::LoadU(Single{}, from + i * lanes)));
  }

  /// In this precision.
  template <typename Other>
  HWY_INLINE static Pack from(const Pack<Other, Width>& other) {
    if constexpr (std::is_same_v<Value, Other>) {
      return other;
    } else if constexpr (std::is_same_v<Value, float>) {
      return narrow(other);
    } else {
      return widen(other);
    }
  }

  HWY_INLINE static Pack from(const PerLane<double>& values) { return from(Pack<double, Width>::load(values.data())); }

  HWY_INLINE static Pack widen(const Pack<float, Width>& single) {
    HWY_ALIGN float values[Width];
    single.store(values);
    return load_widened(values);
  }

  HWY_INLINE static Pack narrow(const Pack<double, Width>& real) {
    using Wide = Pack<double, Width>;
    const auto part = [&real](int i) HWY_ATTR { return hn::DemoteTo(typename Wide::Single{}, real.parts_[i]); };
    if constexpr (Wide::lanes == lanes) {
      TIELINE_PACK_OF(part(i));
    } else {
#if HWY_TARGET != HWY_SCALAR
      TIELINE_PACK_OF(hn::Combine(Tag{}, part(2 * i + 1), part(2 * i)));
#endif
    }
  }

  HWY_INLINE Pack operator+(const Pack& other) const { TIELINE_PACK_OF(hn::Add(parts_[i], other.parts_[i])); }
  HWY_INLINE Pack operator-(const Pack& other) const { TIELINE_PACK_OF(hn::Sub(parts_[i], other.parts_[i])); }
  HWY_INLINE Pack operator*(const Pack& other) const { TIELINE_PACK_OF(hn::Mul(parts_[i], other.parts_[i])); }
  HWY_INLINE Pack operator/(const Pack& other) const { TIELINE_PACK_OF(hn::Div(parts_[i], other.parts_[i])); }
  HWY_INLINE Pack operator+(Value other) const { return *this + all(other); }
  HWY_INLINE Pack operator-(Value other) const { return *this - all(other); }
  HWY_INLINE Pack operator*(Value other) const { return *this * all(other); }
  HWY_INLINE Pack operator-() const { TIELINE_PACK_OF(hn::Neg(parts_[i])); }
  [[nodiscard]] HWY_INLINE Pack abs() const { TIELINE_PACK_OF(hn::Abs(parts_[i])); }
  [[nodiscard]] HWY_INLINE Pack sqrt() const { TIELINE_PACK_OF(hn::Sqrt(parts_[i])); }
  [[nodiscard]] HWY_INLINE Pack sin() const { TIELINE_PACK_OF(hn::Sin(Tag{}, parts_[i])); }
  [[nodiscard]] HWY_INLINE Pack cos() const { TIELINE_PACK_OF(hn::Cos(Tag{}, parts_[i])); }
  [[nodiscard]] HWY_INLINE Pack min(const Pack& other) const { TIELINE_PACK_OF(hn::Min(parts_[i], other.parts_[i])); }
  [[nodiscard]] HWY_INLINE Pack max(const Pack& other) const { TIELINE_PACK_OF(hn::Max(parts_[i], other.parts_[i])); }

  /// Whether any lane is greater than `other`'s.
  [[nodiscard]] HWY_INLINE bool passes(const Pack& other) const {
    auto any = hn::Gt(parts_[0], other.parts_[0]);
    TIELINE_EACH_VECTOR {
      any = i == 0 ? any : hn::Or(any, hn::Gt(parts_[i], other.parts_[i]));
    }
    return !hn::AllFalse(Tag{}, any);
  }

  /// Whether any lane is.
  [[nodiscard]] HWY_INLINE bool is_outside(const Pack& low, const Pack& high) const {
    return (*this - high).max(low - *this).passes(all(0));
  }

  /// A bit for each lane that is greater than `other`'s.
  [[nodiscard]] HWY_INLINE unsigned lanes_above(const Pack& other) const {
    unsigned all = 0;
    TIELINE_EACH_VECTOR {
      std::uint8_t bits[8]{};
      hn::StoreMaskBits(Tag{}, hn::Gt(parts_[i], other.parts_[i]), bits);
      all |= (bits[0] | unsigned{bits[1]} << 8U) << static_cast<unsigned>(i * lanes);
    }
    return all;
  }

 private:
  hn::Vec<Tag> parts_[count];
};

/// A complex number, or a node's two equations or unknowns, in each lane.
template <typename Value, int Width>
struct Twin {
  using Half = Pack<Value, Width>;
  Half x;
  Half y;

  HWY_INLINE static Twin load(const Value* rows, std::ptrdiff_t row) {
    const Value* first = rows + row * 2 * Width;
    return {Half::load(first), Half::load(first + Width)};
  }

  HWY_INLINE static Twin all(const std::complex<Value>& value) {
    return {Half::all(value.real()), Half::all(value.imag())};
  }

  HWY_INLINE static Twin load_widened(const float* rows, std::ptrdiff_t row) {
    const float* first = rows + row * 2 * Width;
    return {Half::load_widened(first), Half::load_widened(first + Width)};
  }

  template <typename Other>
  HWY_INLINE static Twin from(const Twin<Other, Width>& other) {
    return {Half::from(other.x), Half::from(other.y)};
  }

  HWY_INLINE static void prefetch(const Value* rows, std::ptrdiff_t row) {
    constexpr int cache_line = 64 / sizeof(Value);
#pragma GCC unroll 4
    for (int first = 0; first < 2 * Width; first += cache_line) {
      __builtin_prefetch(rows + row * 2 * Width + first);
    }
  }

  HWY_INLINE void store(Value* rows, std::ptrdiff_t row) const {
    Value* first = rows + row * 2 * Width;
    x.store(first);
    y.store(first + Width);
  }

  HWY_INLINE Twin operator+(const Twin& other) const { return {x + other.x, y + other.y}; }
  HWY_INLINE Twin operator-(const Twin& other) const { return {x - other.x, y - other.y}; }
  HWY_INLINE Twin operator*(const Half& scale) const { return {x * scale, y * scale}; }
  HWY_INLINE Twin operator*(const Twin& other) const { return {x * other.x - y * other.y, y * other.x + x * other.y}; }
  /// This plus a b.
  [[nodiscard]] HWY_INLINE Twin plus_product(const Twin& a, const Twin& b) const {
    return {x + a.x * b.x - a.y * b.y, y + a.y * b.x + a.x * b.y};
  }
  /// This plus V conj(I).
  [[nodiscard]] HWY_INLINE Twin plus_power(const Twin& voltage, const Twin& current) const {
    return {x + voltage.x * current.x + voltage.y * current.y, y + voltage.y * current.x - voltage.x * current.y};
  }
  [[nodiscard]] HWY_INLINE Half dot(const Twin& other) const { return x * other.x + y * other.y; }
  [[nodiscard]] HWY_INLINE Half norm() const { return dot(*this); }
};

/// By what share of itself a step changes a voltage: (1 + step of magnitude / base magnitude) exp(j step of angle) - 1.
/// An error in the series is just part of the next residual.
template <int Width>
HWY_INLINE Twin<float, Width> large_change(const Twin<float, Width>& step, float inverse_magnitude) {
  const auto square = step.x * step.x;
  const auto cosine_less_one = ((square * (-1.0F / 720) + 1.0F / 24) * square - 0.5F) * square;
  const auto sine = (square * (1.0F / 120) - 1.0F / 6) * square * step.x + step.x;
  const auto growth = step.y * inverse_magnitude;
  return {cosine_less_one * growth + cosine_less_one + growth, sine * growth + sine};
}

/// The same to the second order, for all steps but the first.
template <int Width>
HWY_INLINE Twin<float, Width> small_change(const Twin<float, Width>& step, float inverse_magnitude) {
  const auto growth = step.y * inverse_magnitude;
  return {step.x * step.x * -0.5F + growth, step.x * growth + step.x};
}

/// |1 + u|^2 - 1.
template <typename Value, int Width>
HWY_INLINE Pack<Value, Width> growth_of(const Twin<Value, Width>& change) {
  return change.x * (change.x + 2) + change.y * change.y;
}

/// A bus's u, after an evaluation.
template <int Width>
HWY_INLINE Twin<double, Width> exact_change(const Voltages& voltages, std::ptrdiff_t arrival) {
  using Phasor = Twin<double, Width>;
  const Phasor change = Phasor::load_widened(voltages.changes.data(), arrival);
  return voltages.origin == Origin::exact ? change + Phasor::load_widened(voltages.rests.data(), arrival) : change;
}

template <typename Value, int Width>
HWY_INLINE PerLane<Value> lanes_of(const Pack<Value, Width>& pack) {
  PerLane<Value> values{};
  pack.store(values.data());
  return values;
}

}  // namespace tieline::solver::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#undef TIELINE_PACK_OF
#undef TIELINE_EACH_VECTOR
#endif
