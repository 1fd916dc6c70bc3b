#include "solver/codec/boundary_predictor.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <stdexcept>
#include <utility>

#include "grid/stored/packed_numbers.hpp"
#include "solver/algebra/dense.hpp"
#include "solver/algebra/wide_loops.hpp"
#include "solver/codec/rounding.hpp"

namespace tieline::solver {
namespace {

constexpr int most_pivots = 256;
constexpr int most_fraction_bits = 20;
/// No weight exceeds 1. So while a boundary's residuals add up to less than this, no sum needs over 52 bits.
constexpr double most_residual_sum = 0x1p32;
/// The products of a sample of a few thousand are exact too, so siblings find the same weights.
constexpr double largest_sampled_count = 0x1p20;
/// About the variance of a count's rounding, which nothing predicts.
constexpr double rounding_variance = 0.1;
constexpr int slack_bits = 32;

/// Within 0.09, and the same in every C library.
double rough_log2(double value) {
  return static_cast<double>(std::bit_cast<std::int64_t>(value) - std::bit_cast<std::int64_t>(1.0)) * 0x1p-52;
}

/// A boundary's bits grow only with the logarithm of its size, so the few large ones must not rule the fit.
void shrink_outliers(Matrix& sample) {
  constexpr double most_times_the_median = 4;
  std::vector<double> sizes(sample.columns(), 1);
  for (int row = 0; row + 1 < sample.rows(); ++row) {
    std::transform(sizes.begin(), sizes.end(), sample[row], sizes.begin(),
                   [](double size, double count) { return std::max(size, std::abs(count)); });
  }
  std::vector<double> scales = sizes;
  const auto median = scales.begin() + sample.columns() / 2;
  std::ranges::nth_element(scales, median);
  const double most = std::min(most_times_the_median * *median, largest_sampled_count);
  std::ranges::transform(sizes, scales.begin(), [most](double size) { return std::min(1.0, most / size); });
  for (int row = 0; row + 1 < sample.rows(); ++row) {
    std::transform(scales.begin(), scales.end(), sample[row], sample[row],
                   [](double scale, double count) { return nearest_whole(scale * count); });
  }
}

/// A cache line of columns at a time.
Matrix transposed(View<const double> matrix) {
  constexpr int together = 8;
  Matrix result(matrix.columns, matrix.rows);
  for (int first = 0; first < matrix.columns; first += together) {
    for (int row = 0; row < matrix.rows; ++row) {
      for (int column = first; column < std::min(first + together, matrix.columns); ++column) {
        result[column][row] = matrix[row][column];
      }
    }
  }
  return result;
}

/// Of the rows but the slack's, with each other.
Matrix mean_products(const Matrix& sample) {
  const int rows = sample.rows() - 1;
  const int columns = sample.columns();
  Matrix products(rows, rows);
  multiply_add(products.view(), 1, sample.view().part(0, 0, rows, columns),
               transposed(sample.view()).view().part(0, 0, columns, rows));
  std::for_each(products[0], products[rows], [columns](double& sum) { sum /= columns; });
  return products;
}

struct Pivot {
  int row = 0;
  double variance = 0;
  std::vector<double> weights;  ///< By row.
  double saved_bits = 0;        ///< By this one and those before it, less the cost of their weights.
  double residual_bits = 0;     ///< Mean of the other rows, after it.
};

std::vector<Pivot> find_pivots(const Matrix& products, int sampled, double count) {
  // What a weight costs beyond the bits by which its pivot exceeds the residuals, and what it seems to gain by chance.
  const double overhead_bits = 3 + 1.5 * count / sampled;
  const auto bits_of = [](double variance) { return rough_log2(std::max(variance, 0.0) + rounding_variance) / 2; };
  std::vector<int> open(products.rows());
  std::iota(open.begin(), open.end(), 0);
  std::vector<double> variances(open.size());
  std::ranges::transform(open, variances.begin(), [&](int row) { return products[row][row]; });
  std::vector<Pivot> pivots;
  double saved_bits = 0;
  while (open.size() > 1 && std::ssize(pivots) < std::min(most_pivots, sampled / 3)) {
    const int row = std::ranges::max(open, {}, [&](int each) { return variances[each]; });
    if (variances[row] < 3 * rounding_variance) {
      break;
    }
    std::erase(open, row);
    Pivot pivot{row, variances[row], {products[row], products[row + 1]}};
    for (const Pivot& earlier : pivots) {
      std::ranges::transform(pivot.weights, earlier.weights, pivot.weights.begin(),
                             [scale = earlier.weights[row] * earlier.variance](double left, double weight) {
                               return left - scale * weight;
                             });
    }
    for (const int other : open) {
      const double weight = pivot.weights[other] = std::clamp(pivot.weights[other] / pivot.variance, -1.0, 1.0);
      const double before = bits_of(variances[other]);
      const double after = bits_of(variances[other] -= weight * weight * pivot.variance);
      saved_bits += count * (before - after) - (bits_of(pivot.variance) - after + overhead_bits);
      pivot.residual_bits += after / static_cast<double>(open.size());
    }
    pivot.saved_bits = saved_bits;
    pivots.push_back(std::move(pivot));
  }
  const auto best = std::ranges::max_element(pivots, {}, &Pivot::saved_bits);
  pivots.erase(best != pivots.end() && best->saved_bits > 0 ? best + 1 : pivots.begin(), pivots.end());
  return pivots;
}

void require_sound(bool holds) {
  if (!holds) {
    throw std::runtime_error("a stored predictor of boundaries is malformed");
  }
}

std::vector<int> order_of(const center::PackedPredictor& packed, int rows) {
  std::vector<int> order(rows);
  std::iota(order.begin(), order.end(), 0);
  auto next = order.begin();
  for (const std::uint32_t pivot : packed.pivots()) {
    const auto found = std::find(next, order.end(), pivot);
    require_sound(found != order.end());
    std::iter_swap(next++, found);
  }
  return order;
}

}  // namespace

center::PackedPredictor BoundaryPredictor::fit(Matrix sample, std::size_t count) {
  shrink_outliers(sample);
  const std::vector<Pivot> pivots = find_pivots(mean_products(sample), sample.columns(), static_cast<double>(count));
  center::PackedPredictor packed;
  for (const Pivot& pivot : pivots) {
    // The roundings of all weights together then add little to a residual.
    const double bits =
        rough_log2(pivot.variance * static_cast<double>(pivots.size())) / 2 - pivots.back().residual_bits;
    packed.add_pivots(pivot.row);
    packed.add_fraction_bits(std::clamp(static_cast<int>(bits) + 1, 1, most_fraction_bits));
  }
  const std::vector<int> order = order_of(packed, sample.rows() - 1);
  std::vector<std::int64_t> weights;
  for (int pivot = 0; pivot < packed.pivots_size(); ++pivot) {
    const double scale = 1 << packed.fraction_bits(pivot);
    for (const int row : std::span(order).subspan(pivot + 1)) {
      weights.push_back(static_cast<std::int64_t>(nearest_whole(pivots[pivot].weights[row] * scale)));
    }
  }
  *packed.mutable_weights() = grid::pack_integers(weights);
  return packed;
}

BoundaryPredictor::BoundaryPredictor(const center::PackedPredictor& packed, int rows)
    : order_(order_of(packed, rows)), weights_(rows, packed.pivots_size()) {
  const std::vector<std::int64_t> weights = grid::unpack(packed.weights());
  require_sound(packed.fraction_bits_size() == packed.pivots_size());
  auto next = weights.begin();
  for (int pivot = 0; pivot < packed.pivots_size(); ++pivot) {
    require_sound(packed.fraction_bits(pivot) <= most_fraction_bits && weights.end() - next >= rows - pivot - 1);
    const double unit = 1.0 / (1 << packed.fraction_bits(pivot));
    for (int place = pivot + 1; place < rows; ++place) {
      weights_[place][pivot] = static_cast<double>(*next++) * unit;
    }
  }
  constexpr int first_run = 4;
  constexpr int longest_run = 32;
  for (int end = first_run, last = 0; last < packed.pivots_size() && end < rows; end += std::min(end, longest_run)) {
    run_ends_.push_back(last = end);
  }
  run_ends_.insert(run_ends_.end(), rows > 0 ? 1 : 0, rows);
}

Matrix BoundaryPredictor::residuals_of(const Matrix& counts) const {
  constexpr int pivots_together = 8;
  const int columns = counts.columns();
  const int pivots = weights_.columns();
  Matrix residuals(weights_.rows(), columns);
  for (int first = 0, end = 0; first < residuals.rows(); first = end) {
    end = first < pivots ? std::min(first + pivots_together, pivots) : residuals.rows();
    if (first > 0) {
      multiply_add(residuals.view().part(first, 0, end - first, columns), 1,
                   weights_.view().part(first, 0, end - first, first), residuals.view().part(0, 0, first, columns));
    }
    run_wide([&, columns] {
      for (int place = first; place < end; ++place) {
        double* const sums = residuals[place];
        for (int pivot = first; pivot < std::min(place, pivots); ++pivot) {
          std::transform(sums, sums + columns, residuals[pivot], sums,
                         [weight = weights_[place][pivot]](double sum, double each) { return sum + weight * each; });
        }
        std::transform(sums, sums + columns, counts[order_[place]], sums,
                       [](double sum, double count) { return count - nearest_whole(sum); });
      }
    });
  }
  return residuals;
}

BoundaryPredictor::Chunk BoundaryPredictor::encode(const Matrix& counts) const {
  const Matrix residuals = transposed(residuals_of(counts).view());
  Chunk chunk;
  BitWriter writer;
  std::vector<std::int64_t> whole(order_.size());
  for (int column = 0; column < counts.columns(); ++column) {
    std::int64_t sum = 0;
    run_wide([&] {
      std::transform(residuals[column], residuals[column + 1], whole.begin(), [](double residual) {
        return static_cast<std::int64_t>(std::abs(residual) < most_residual_sum ? residual : most_residual_sum);
      });
      sum = std::accumulate(whole.begin(), whole.end(), sum, [](auto all, auto each) { return all + std::abs(each); });
    });
    const bool is_exact = static_cast<double>(sum) < most_residual_sum;
    writer.put(is_exact ? 1 : 0, 1);
    if (!is_exact) {
      chunk.left_out.push_back(column);
      continue;
    }
    writer.put(std::bit_cast<std::uint32_t>(static_cast<float>(counts[counts.rows() - 1][column])), slack_bits);
    for (int first = 0; const int end : run_ends_) {
      writer.put_run({whole.data() + std::exchange(first, end), whole.data() + end});
    }
  }
  chunk.bytes = writer.finish();
  return chunk;
}

std::optional<float> BoundaryPredictor::read(BitReader& reader, std::vector<std::int64_t>& residuals) const {
  if (reader.get(1) == 0) {
    return std::nullopt;
  }
  const auto slack = std::bit_cast<float>(static_cast<std::uint32_t>(reader.get(slack_bits)));
  for (int first = 0; const int end : run_ends_) {
    reader.get_run({residuals.data() + std::exchange(first, end), residuals.data() + end});
  }
  return slack;
}

std::vector<std::size_t> BoundaryPredictor::starts_in(std::string_view chunk, int columns) const {
  BitReader reader(chunk);
  std::vector<std::int64_t> residuals(order_.size());
  std::vector<std::size_t> starts{0};
  while (std::ssize(starts) < columns) {
    read(reader, residuals);
    starts.push_back(reader.position());
  }
  return starts;
}

std::optional<std::vector<double>> BoundaryPredictor::decode(std::string_view chunk, std::size_t start) const {
  BitReader reader(chunk, start);
  std::vector<std::int64_t> residuals(order_.size());
  const std::optional<float> slack = read(reader, residuals);
  if (!slack) {
    return std::nullopt;
  }
  std::vector<double> counts(order_.size() + 1);
  counts.back() = *slack;
  for (int place = 0; place < weights_.rows(); ++place) {
    double sum = 0;
    for (int pivot = 0; pivot < std::min(place, weights_.columns()); ++pivot) {
      sum += weights_[place][pivot] * static_cast<double>(residuals[pivot]);
    }
    counts[order_[place]] = static_cast<double>(residuals[place]) + nearest_whole(sum);
  }
  return counts;
}

}  // namespace tieline::solver
