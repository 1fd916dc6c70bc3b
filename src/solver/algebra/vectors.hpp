#pragma once

// Passes over long vectors that a compiler does not vectorise by itself. Both arguments have the same length.

#include <complex>
#include <span>
#include <utility>
#include <vector>

namespace tieline::solver {

std::vector<std::complex<double>> from_polar(std::span<const double> magnitudes, std::span<const double> angles);

double dot(std::span<const double> one, std::span<const double> other);

/// The largest |a + t b|, or NaN if there is one.
double largest_along(std::span<const double> a, double t, std::span<const double> b);

/// The least and the most of a - b.
std::pair<double, double> range_of_differences(std::span<const double> a, std::span<const double> b);

/// The least and the most t for which no |a + t b| exceeds `bound`. Entries in which b is 0 do not count.
std::pair<double, double> range_within(std::span<const double> a, std::span<const double> b, double bound);

}  // namespace tieline::solver
