#include "solver/codec/boundary_code.hpp"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cmath>
#include <numeric>

#include "base/malformed.hpp"
#include "solver/algebra/wide_loops.hpp"
#include "solver/batch/constants.hpp"
#include "solver/codec/rounding.hpp"

namespace tieline::solver {
namespace {

/// One step of the grid drives at most this much power through a half tie.
constexpr double voltage_step_pu = 3e-5;
constexpr double least_stiffness_pu = 25;
constexpr int owners_extra_bits = 4;
constexpr int most_bits = 46;
constexpr double largest_value = 1e3;
/// Steps are in single precision, so a finer flow could not be reached.
constexpr int most_flow_bits = 8;

/// There is a run for each outage, area and exchange, which is too often for the heap.
using Counts = boost::container::small_vector<std::int64_t, 512>;

std::span<std::int64_t> span_of(Counts& counts) {
  return {counts.data(), counts.size()};
}

}  // namespace

BoundaryGrid::BoundaryGrid(std::string exponents, std::string flow_bits)
    : exponents_(std::move(exponents)), flow_bits_(std::move(flow_bits)) {
  require(flow_bits_.size() == exponents_.size(), "each X-node has a weight");
  for (const char exponent : exponents_) {
    per_unit_.push_back(std::ldexp(1, exponent));
    quanta_.push_back(1 / per_unit_.back());
  }
  for (const char bits : flow_bits_) {
    weights_.push_back(std::ldexp(1, std::clamp<int>(bits, 0, most_flow_bits)));
    largest_weight_ = std::max(largest_weight_, weights_.back());
  }
}

BoundaryGrid BoundaryGrid::part(std::span<const int> x_nodes) const {
  std::string exponents;
  std::string flow_bits;
  for (const int x_node : x_nodes) {
    exponents += exponents_[x_node];
    flow_bits += flow_bits_[x_node];
  }
  return {std::move(exponents), std::move(flow_bits)};
}

char BoundaryGrid::flow_bits_for(double impedance_pu) {
  return static_cast<char>(impedance_pu > batch::firm_impedance_pu
                               ? std::min(std::ilogb(impedance_pu / batch::firm_impedance_pu), most_flow_bits - 1) + 1
                               : 0);
}

char BoundaryGrid::exponent_for(double stiffness_pu, bool is_owners) {
  const int exponent =
      std::min(std::ilogb(std::max(stiffness_pu, least_stiffness_pu) / voltage_step_pu), most_bits) + 1;
  return static_cast<char>(std::min(exponent + (is_owners ? owners_extra_bits : 0), most_bits));
}

void BoundaryGrid::round(std::span<double> boundary) const {
  for (std::size_t row = 0; row + 1 < boundary.size(); ++row) {
    boundary[row] = nearest_whole(boundary[row] * per_unit_[row / 2]) * quanta_[row / 2];
  }
  boundary.back() = static_cast<float>(boundary.back());
}

std::vector<int> BoundaryGrid::round_each(Matrix& boundaries) const {
  const int count = boundaries.columns();
  const double finest = per_unit_.empty() ? 1 : std::ranges::max(per_unit_);
  const double limit = std::min(largest_value, ColumnCounts::limit / 4 / finest);
  std::vector<double> excesses(count);
  run_wide([&, count, limit] {
    for (int row = 0; row < 2 * x_count(); ++row) {
      const double per_unit = per_unit_[row / 2];
      const double quantum = quanta_[row / 2];
      double* values = boundaries[row];
      for (int column = 0; column < count; ++column) {
        excesses[column] = std::abs(values[column]) < limit ? excesses[column] : 1;
        values[column] = nearest_whole(values[column] * per_unit) * quantum;
      }
    }
  });
  std::vector<int> too_large;
  for (int column = 0; column < count; ++column) {
    double& slack = boundaries[2 * x_count()][column];
    if (excesses[column] == 0 && std::abs(slack) < largest_value) {
      slack = static_cast<float>(slack);
    } else {
      too_large.push_back(column);
    }
  }
  return too_large;
}

// No count is so large that the excess could change anything but a half.
double BoundaryGrid::per_unit_after(int x_node) const {
  return x_node == 0 ? 0 : per_unit_[x_node] * (1 + 1 / ColumnCounts::limit);
}

// An area mostly turns as a whole, so each angle is given against the one before it.
PackedColumns BoundaryGrid::pack_each(View<const double> columns, std::span<const int> rows) const {
  const int count = columns.columns;
  ColumnCounts counts(x_count(), count);
  std::copy_n(columns[rows.back()], count, counts.heads.begin());
  run_wide([&, count] {
    for (int x_node = 0; x_node < x_count(); ++x_node) {
      const double per_unit = per_unit_[x_node];
      const double per_unit_before = per_unit_after(x_node);
      const double* before = columns[rows[2 * std::max(x_node - 1, 0)]];
      const double* angles = columns[rows[2 * x_node]];
      const double* magnitudes = columns[rows[2 * x_node + 1]];
      std::transform(angles, angles + count, before, counts.row(0, x_node), [=](double angle, double last) {
        return nearest_whole(angle * per_unit) - nearest_whole(last * per_unit_before);
      });
      std::transform(magnitudes, magnitudes + count, counts.row(1, x_node),
                     [=](double magnitude) { return nearest_whole(magnitude * per_unit); });
    }
  });
  return pack_columns(counts);
}

Matrix BoundaryGrid::unpack_each(std::string_view bytes, std::span<const std::uint32_t> sizes) const {
  const ColumnCounts counts = unpack_columns(bytes, sizes, x_count());
  const int count = counts.columns();
  Matrix boundaries(2 * x_count() + 1, count);
  std::ranges::copy(counts.heads, boundaries[2 * x_count()]);
  run_wide([&, count] {
    for (int x_node = 0; x_node < x_count(); ++x_node) {
      const double quantum = quanta_[x_node];
      const double per_unit_before = per_unit_after(x_node);
      const double* before = boundaries[x_node == 0 ? 1 : 2 * x_node - 2];
      std::transform(
          counts.row(0, x_node), counts.row(0, x_node) + count, before, boundaries[2 * x_node],
          [=](double step, double last) { return (step + nearest_whole(last * per_unit_before)) * quantum; });
      std::transform(counts.row(1, x_node), counts.row(1, x_node) + count, boundaries[2 * x_node + 1],
                     [=](double magnitude) { return magnitude * quantum; });
    }
  });
  return boundaries;
}

std::string BoundaryGrid::pack(std::span<const double> boundary) const {
  std::vector<int> rows(boundary.size());
  std::iota(rows.begin(), rows.end(), 0);
  return pack_each({boundary.data(), static_cast<int>(rows.size()), 1, 1}, rows).bytes;
}

std::vector<double> BoundaryGrid::unpack(std::string_view bytes) const {
  const Matrix boundary = unpack_each(bytes, std::array{static_cast<std::uint32_t>(bytes.size())});
  return {boundary[0], boundary[boundary.rows()]};
}

bool encodable(std::span<const double> values) {
  return std::ranges::all_of(values, [](double value) { return std::abs(value) < largest_value; });
}

void BoundaryGrid::round_flows(std::span<double> flows_pu, bool is_loose) const {
  const double quantum_pu = quantum_of(is_loose);
  const double per_unit = 1 / quantum_pu;
  for (std::size_t row = 0; row < flows_pu.size(); ++row) {
    flows_pu[row] = nearest_whole(flows_pu[row] * per_unit * weight_of_row(row)) * quantum_pu / weight_of_row(row);
  }
}

void BoundaryGrid::put_flows(BitWriter& writer, std::span<const double> flows_pu, bool is_loose) const {
  const double per_unit = 1 / quantum_of(is_loose);
  Counts counts(flows_pu.size(), boost::container::default_init);
  for (std::size_t row = 0; row < flows_pu.size(); ++row) {
    counts[row] = static_cast<std::int64_t>(nearest_whole(flows_pu[row] * per_unit * weight_of_row(row)));
  }
  writer.put_run(span_of(counts));
}

void BoundaryGrid::to_flows(std::span<const std::int64_t> counts, std::span<double> flows_pu, bool is_loose) const {
  const double quantum_pu = quantum_of(is_loose);
  std::ranges::fill(flows_pu.subspan(counts.size()), 0);
  for (std::size_t row = 0; row < counts.size(); ++row) {
    flows_pu[row] = static_cast<double>(counts[row]) * quantum_pu / weight_of_row(row);
  }
}

}  // namespace tieline::solver
