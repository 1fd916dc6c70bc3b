#include "solver/area/jacobian.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <utility>

#include "base/malformed.hpp"
#include "solver/codec/bit_stream.hpp"

namespace tieline::solver {
namespace {

/// Beside a derivative this large, single precision loses those of ordinary lines.
constexpr double stiff_pu = 1e5;
constexpr double moved_row_share = 6e-3;

/// A row's step is this many bits below its median coupling: a sum or a mean would be ruled by parallel ties.
constexpr int rounding_bits = 5;
constexpr int fine_bits = 8;
/// A difference is only compared with, and steers no step. Its rows keep their sums all the same.
constexpr int rough_bits = 2;
constexpr double unmoved_share = 0.01;
/// A step is never finer than this many bits below the row's largest coupling.
constexpr int most_bits = 19;
constexpr int float_bits = 32;

void put_float(BitWriter& writer, float value) {
  writer.put(std::bit_cast<std::uint32_t>(value), float_bits);
}

float get_float(BitReader& reader) {
  return std::bit_cast<float>(static_cast<std::uint32_t>(reader.get(float_bits)));
}

/// A power of two, so that every replica reads the same bits. `sizes` is left in another order.
float step_for(std::span<float> sizes, int bits) {
  const float largest = std::ranges::max(sizes);
  const auto middle = sizes.begin() + std::ssize(sizes) / 2;
  std::ranges::nth_element(sizes, middle);
  const float step = std::max({std::ldexp(*middle, -bits), std::ldexp(largest, -most_bits), 1e-20F});
  return std::ldexp(1.0F, std::ilogb(step));
}

/// An earlier count, in steps that are `ratio` times as fine.
std::int64_t carried_over(std::int64_t count, double ratio) {
  constexpr double largest_count = 1 << (most_bits + 2);
  const double scaled = ratio * static_cast<double>(count);
  return static_cast<std::int64_t>(std::abs(scaled) < largest_count ? scaled : 0);
}

/// `amend` may change the counts of each half of the row, and is told their step.
template <typename Amend>
void read_rounded_row(BitReader& reader, int row, std::span<std::int64_t> counts, double* target, const Amend& amend) {
  const float step = get_float(reader);
  for (const int part : {0, 1}) {
    reader.get_run(counts);
    amend(row, part, step, counts);
    for (std::size_t x_node = 0; x_node < counts.size(); ++x_node) {
      target[2 * x_node + part] = static_cast<float>(counts[x_node]) * step;
    }
  }
  target[row / 2 * 2 + 1] = get_float(reader);
  target[2 * counts.size()] = get_float(reader);
}

/// By all that is sent and nothing else: replicas may round alike or not, and peers may learn no finer value from it.
peer::Jacobian named(peer::Jacobian whole) {
  whole.clear_id();
  const std::string bytes = whole.SerializeAsString();
  whole.set_id(XXH3_64bits(bytes.data(), bytes.size()));
  return whole;
}

/// Adds `sign` times the earlier counts, in the steps of `given`, to its own.
peer::Jacobian shifted(const peer::Jacobian& given, int sign, const peer::Jacobian& earlier, int x_count) {
  BitReader reader(given.rounded());
  BitReader earlier_reader(earlier.rounded());
  BitWriter writer;
  std::vector<std::int64_t> counts(x_count);
  std::vector<std::int64_t> earlier_counts(x_count);
  for (int row = 0; row < 2 * x_count; ++row) {
    const float step = get_float(reader);
    const double ratio = static_cast<double>(get_float(earlier_reader)) / step;
    put_float(writer, step);
    for (int part = 0; part < 2; ++part) {
      reader.get_run(counts);
      earlier_reader.get_run(earlier_counts);
      for (int x_node = 0; x_node < x_count; ++x_node) {
        counts[x_node] += sign * carried_over(earlier_counts[x_node], ratio);
      }
      writer.put_run(counts);
    }
    for (int sum = 0; sum < 2; ++sum) {
      put_float(writer, get_float(reader));
      get_float(earlier_reader);
    }
  }
  require(reader.at_end() && earlier_reader.at_end(), "a change is between rounded Jacobians of one size");
  peer::Jacobian result;
  result.set_id(given.id());
  result.set_rounded(writer.finish());
  return result;
}

template <typename Amend>
Matrix unpack(const peer::Jacobian& packed, int x_count, const Amend& amend) {
  const int size = 2 * x_count;
  const bool is_rounded = !packed.rounded().empty();
  require((is_rounded || packed.values_size() == size * (size + 1)) &&
              (packed.remainders().empty() || packed.remainders_size() == size * (size + 1)),
          "a Jacobian covers its area's live halves");
  Matrix jacobian(size, size + 1);
  BitReader reader(packed.rounded());
  std::vector<std::int64_t> counts(x_count);
  for (int row = 0; row < size; ++row) {
    double* target = jacobian[row];
    if (is_rounded) {
      read_rounded_row(reader, row, counts, target, amend);
    } else {
      std::copy_n(packed.values().data() + row * (size + 1), size + 1, target);
    }
    if (!packed.remainders().empty()) {
      std::transform(target, target + size + 1, packed.remainders().data() + row * (size + 1), target, std::plus{});
    }
    const int own = row / 2 * 2;
    Pair others;
    for (int column = 0; column < size; column += 2) {
      if (column != own) {
        others.p += target[column];
        others.q += target[column + 1];
      }
    }
    target[own] -= others.p;
    target[own + 1] -= others.q;
  }
  require(reader.at_end(), "a rounded Jacobian covers its area's live halves");
  return jacobian;
}

auto values_of(const peer::Jacobian& packed, int x_count) {
  return [&packed, x_count](int row, int column) { return packed.values(row * (2 * x_count + 1) + column); };
}

/// In steps so many bits below the couplings that `like` gives for a row and a column.
peer::Jacobian rounded(const peer::Jacobian& packed, int x_count, int bits, const auto& like) {
  constexpr int least_x_count = 16;  // Below it there is little to save.
  if (x_count < least_x_count || !packed.remainders().empty() ||
      !std::ranges::all_of(packed.values(), [](float each) { return std::isfinite(each); })) {
    return packed;
  }
  const int size = 2 * x_count;
  std::vector<float> sizes(x_count);
  std::vector<std::int64_t> counts(x_count);
  BitWriter writer;
  for (int row = 0; row < size; ++row) {
    const float* source = packed.values().data() + row * (size + 1);
    const auto coupling = [&](int x_node, int part) { return x_node == row / 2 ? 0 : source[2 * x_node + part]; };
    for (int x_node = 0; x_node < x_count; ++x_node) {
      sizes[x_node] =
          x_node == row / 2 ? 0 : std::max<float>(std::abs(like(row, 2 * x_node)), std::abs(like(row, 2 * x_node + 1)));
    }
    const float step = step_for(sizes, bits);
    put_float(writer, step);
    for (const int part : {0, 1}) {
      for (int x_node = 0; x_node < x_count; ++x_node) {
        const float steps = coupling(x_node, part) / step;
        counts[x_node] = static_cast<std::int64_t>(steps + std::copysign(0.5F, steps));
      }
      writer.put_run(counts);
    }
    put_float(writer, source[row / 2 * 2 + 1]);
    put_float(writer, source[size]);
  }
  peer::Jacobian result;
  result.set_rounded(writer.finish());
  return named(std::move(result));
}

}  // namespace

void add_boundary_jacobian(const BorderedLu& factors, std::span<const int> ties, std::span<const double> by_slack,
                           View<double> sum) {
  factors.add_schur_complement(ties, sum);
  for (int row = 0; row < sum.rows; ++row) {
    sum[row][sum.rows] += by_slack[row];
  }
}

Matrix boundary_jacobian(const BorderedLu& factors, std::span<const int> ties, std::span<const double> by_slack) {
  const int size = 2 * static_cast<int>(ties.size());
  Matrix jacobian(size, size + 1);
  add_boundary_jacobian(factors, ties, by_slack, jacobian.view());
  return jacobian;
}

peer::Jacobian pack(const Matrix& jacobian) {
  const int size = jacobian.rows();
  const bool is_stiff =
      std::any_of(jacobian[0], jacobian[size], [](double value) { return std::abs(value) > stiff_pu; });
  peer::Jacobian packed;
  auto& values = *packed.mutable_values();
  values.Resize(size * (size + 1), 0);
  std::vector<double> exact(size + 1);
  for (int row = 0; row < size; ++row) {
    std::copy_n(jacobian[row], size + 1, exact.begin());
    double by_magnitudes = 0;
    for (int column = 1; column < size; column += 2) {
      by_magnitudes += exact[column];
    }
    exact[row / 2 * 2] = 0;
    exact[row / 2 * 2 + 1] = by_magnitudes;
    float* target = &values[row * (size + 1)];
    std::ranges::copy(exact, target);
    for (int column = 0; is_stiff && column <= size; ++column) {
      packed.add_remainders(static_cast<float>(exact[column] - target[column]));
    }
  }
  return named(std::move(packed));
}

peer::Jacobian rounded(const peer::Jacobian& packed, int x_count) {
  return rounded(packed, x_count, rounding_bits, values_of(packed, x_count));
}

peer::Jacobian finely_rounded(const peer::Jacobian& packed, int x_count) {
  return rounded(packed, x_count, fine_bits, values_of(packed, x_count));
}

peer::Jacobian rough_difference(const Matrix& from, const Matrix& to) {
  Matrix difference = to;
  std::transform(to[0], to[to.rows()], from[0], difference[0], std::minus{});
  // A coupling that has hardly moved counts as it was, and then most rows have nothing to tell but their sums.
  for (int row = 0; row < to.rows(); ++row) {
    for (int column = 0; column < to.rows(); ++column) {
      if (column / 2 != row / 2 && std::abs(difference[row][column]) < unmoved_share * std::abs(to[row][column])) {
        difference[row][row / 2 * 2 + column % 2] += std::exchange(difference[row][column], 0);
      }
    }
  }
  const auto like = [&](int row, int column) {
    return std::max(std::abs(from[row][column]), std::abs(to[row][column]));
  };
  return rounded(pack(difference), to.rows() / 2, rough_bits, like);
}

peer::Jacobian change_from(const peer::Jacobian& earlier, const peer::Jacobian& whole, int x_count) {
  peer::Jacobian change = shifted(whole, -1, earlier, x_count);
  change.set_changed_from(earlier.id());
  return change;
}

peer::Jacobian with_change(const peer::Jacobian& earlier, const peer::Jacobian& change, int x_count) {
  require(change.changed_from() == earlier.id(), "a change is from the Jacobian that its receiver named");
  return shifted(change, 1, earlier, x_count);
}

Matrix unpack(const peer::Jacobian& packed, int x_count) {
  return unpack(packed, x_count, [](int, int, float, std::span<std::int64_t>) {});
}

Matrix JacobianReader::read(const peer::Jacobian& packed) {
  const bool is_change = packed.has_changed_from();
  require(!is_change || (packed.changed_from() == last_id_ && !packed.rounded().empty()),
          "a change is from the rounded Jacobian before it");
  last_id_ = packed.rounded().empty() ? std::nullopt : std::optional(packed.id());
  steps_.resize(2 * x_count_);
  counts_.resize(steps_.size() * steps_.size());
  return unpack(packed, x_count_, [&](int row, int part, float step, std::span<std::int64_t> counts) {
    const double ratio = is_change ? static_cast<double>(steps_[row]) / step : 0;
    const std::span kept = std::span(counts_).subspan((2 * row + part) * counts.size());
    for (std::size_t x_node = 0; x_node < counts.size(); ++x_node) {
      counts[x_node] += carried_over(kept[x_node], ratio);
      kept[x_node] = static_cast<std::int32_t>(counts[x_node]);
    }
    steps_[row] = part == 1 ? step : steps_[row];
  });
}

bool has_moved(const Matrix& old, const Matrix& fresh) {
  for (int row = 0; row < fresh.rows(); ++row) {
    double change = 0;
    double size = 0;
    for (int column = 0; column < fresh.rows(); ++column) {
      // The diagonal block would be ruled by a stiff tie, which never moves.
      const bool couples = column / 2 != row / 2;
      change += std::abs(fresh[row][column] - old[row][column]);
      size += couples ? std::abs(fresh[row][column]) : 0;
    }
    if (!(change <= moved_row_share * size)) {
      return true;
    }
  }
  return false;
}

}  // namespace tieline::solver
