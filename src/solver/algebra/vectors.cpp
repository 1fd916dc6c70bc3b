// Compiled for each instruction set and chosen at run time.

#include "solver/algebra/vectors.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "solver/algebra/vectors.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>
// It needs the two above.
#include <hwy/contrib/math/math-inl.h>

HWY_BEFORE_NAMESPACE();
namespace tieline::solver::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Tag = hn::CappedTag<double, 8>;
using Vector = hn::Vec<Tag>;
constexpr std::size_t lanes = hn::MaxLanes(Tag{});

/// Past the end it gives zeros.
HWY_INLINE Vector load(std::span<const double> values, std::size_t first) {
  if (first + lanes <= values.size()) [[likely]] {
    return hn::LoadU(Tag{}, values.data() + first);
  }
  HWY_ALIGN double rest[lanes] = {};
  std::ranges::copy(values.subspan(first), rest);
  return hn::Load(Tag{}, rest);
}

void from_polar(std::span<const double> magnitudes, std::span<const double> angles, std::complex<double>* results) {
  for (std::size_t first = 0; first < angles.size(); first += lanes) {
    const Vector magnitude = load(magnitudes, first);
    const Vector angle = load(angles, first);
    HWY_ALIGN double real[lanes];
    HWY_ALIGN double imaginary[lanes];
    hn::Store(hn::Mul(magnitude, hn::Cos(Tag{}, angle)), Tag{}, real);
    hn::Store(hn::Mul(magnitude, hn::Sin(Tag{}, angle)), Tag{}, imaginary);
    for (std::size_t lane = 0; lane < std::min(lanes, angles.size() - first); ++lane) {
      results[first + lane] = {real[lane], imaginary[lane]};
    }
  }
}

double dot(std::span<const double> one, std::span<const double> other) {
  Vector sums = hn::Zero(Tag{});
  for (std::size_t first = 0; first < one.size(); first += lanes) {
    sums = hn::MulAdd(load(one, first), load(other, first), sums);
  }
  return hn::GetLane(hn::SumOfLanes(Tag{}, sums));
}

double largest_along(std::span<const double> a, double t, std::span<const double> b) {
  Vector largest = hn::Zero(Tag{});
  Vector sums = largest;
  for (std::size_t first = 0; first < a.size(); first += lanes) {
    const Vector size = hn::Abs(hn::MulAdd(hn::Set(Tag{}, t), load(b, first), load(a, first)));
    largest = hn::Max(largest, size);
    sums = hn::Add(sums, size);
  }
  const double sum = hn::GetLane(hn::SumOfLanes(Tag{}, sums));
  return std::isnan(sum) ? sum : hn::GetLane(hn::MaxOfLanes(Tag{}, largest));
}

std::pair<double, double> range_of_differences(std::span<const double> a, std::span<const double> b) {
  Vector least = hn::Set(Tag{}, std::numeric_limits<double>::infinity());
  Vector most = hn::Neg(least);
  std::size_t first = 0;
  for (; first + lanes <= a.size(); first += lanes) {
    const Vector difference = hn::Sub(load(a, first), load(b, first));
    least = hn::Min(least, difference);
    most = hn::Max(most, difference);
  }
  std::pair range{hn::GetLane(hn::MinOfLanes(Tag{}, least)), hn::GetLane(hn::MaxOfLanes(Tag{}, most))};
  for (; first < a.size(); ++first) {
    range = {std::min(range.first, a[first] - b[first]), std::max(range.second, a[first] - b[first])};
  }
  return range;
}

std::pair<double, double> range_within(std::span<const double> a, std::span<const double> b, double bound) {
  Vector most = hn::Set(Tag{}, std::numeric_limits<double>::infinity());
  Vector least = hn::Neg(most);
  for (std::size_t first = 0; first < a.size(); first += lanes) {
    const Vector speed = load(b, first);
    const Vector start = load(a, first);
    const auto is_still = hn::Eq(speed, hn::Zero(Tag{}));
    const Vector edge = hn::CopySign(hn::Set(Tag{}, bound), speed);
    most = hn::IfThenElse(is_still, most, hn::Min(most, hn::Div(hn::Sub(edge, start), speed)));
    least = hn::IfThenElse(is_still, least, hn::Max(least, hn::Div(hn::Sub(hn::Neg(edge), start), speed)));
  }
  return {hn::GetLane(hn::MaxOfLanes(Tag{}, least)), hn::GetLane(hn::MinOfLanes(Tag{}, most))};
}

}  // namespace tieline::solver::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tieline::solver {

HWY_EXPORT(from_polar);
HWY_EXPORT(dot);
HWY_EXPORT(largest_along);
HWY_EXPORT(range_of_differences);
HWY_EXPORT(range_within);

std::pair<double, double> range_of_differences(std::span<const double> a, std::span<const double> b) {
  return HWY_DYNAMIC_DISPATCH(range_of_differences)(a, b);
}

std::vector<std::complex<double>> from_polar(std::span<const double> magnitudes, std::span<const double> angles) {
  std::vector<std::complex<double>> results(angles.size());
  HWY_DYNAMIC_DISPATCH(from_polar)(magnitudes, angles, results.data());
  return results;
}

double dot(std::span<const double> one, std::span<const double> other) {
  return HWY_DYNAMIC_DISPATCH(dot)(one, other);
}

double largest_along(std::span<const double> a, double t, std::span<const double> b) {
  return HWY_DYNAMIC_DISPATCH(largest_along)(a, t, b);
}

std::pair<double, double> range_within(std::span<const double> a, std::span<const double> b, double bound) {
  return HWY_DYNAMIC_DISPATCH(range_within)(a, b, bound);
}

}  // namespace tieline::solver
#endif
