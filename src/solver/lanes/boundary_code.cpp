#include "solver/lanes/boundary_code.hpp"

#include <algorithm>
#include <bit>
#include <boost/container/small_vector.hpp>
#include <cmath>

#include "base/check.hpp"
#include "solver/constants.hpp"

namespace tieline::solver {
namespace {

/// One step of the grid drives at most this much power through a half tie.
constexpr double voltage_step_pu = 3e-5;
constexpr double least_stiffness_pu = 25;
constexpr int owners_extra_bits = 4;
constexpr int most_bits = 46;
/// Steps are in single precision, so a finer flow could not be reached.
constexpr int most_flow_bits = 8;

/// There is a run for each outage, area and exchange, which is too often for the heap.
using Counts = boost::container::small_vector<std::int64_t, 512>;

std::span<std::int64_t> span_of(Counts& counts) {
  return {counts.data(), counts.size()};
}

/// Without SSE4, std::llrint is a library call.
std::int64_t nearest(double value) {
  return static_cast<std::int64_t>(value + std::copysign(0.5, value));
}

}  // namespace

BoundaryGrid::BoundaryGrid(std::string exponents, std::string flow_bits)
    : exponents_(std::move(exponents)), flow_bits_(std::move(flow_bits)) {
  check(flow_bits_.size() == exponents_.size(), "each X-node has a weight");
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
  return static_cast<char>(impedance_pu > lanes::firm_impedance_pu
                               ? std::min(std::ilogb(impedance_pu / lanes::firm_impedance_pu), most_flow_bits - 1) + 1
                               : 0);
}

char BoundaryGrid::exponent_for(double stiffness_pu, bool is_owners) {
  const int exponent =
      std::min(std::ilogb(std::max(stiffness_pu, least_stiffness_pu) / voltage_step_pu), most_bits) + 1;
  return static_cast<char>(std::min(exponent + (is_owners ? owners_extra_bits : 0), most_bits));
}

void BoundaryGrid::round(std::span<double> boundary) const {
  for (std::size_t row = 0; row + 1 < boundary.size(); ++row) {
    boundary[row] = static_cast<double>(nearest(boundary[row] * per_unit_[row / 2])) * quanta_[row / 2];
  }
  boundary.back() = static_cast<float>(boundary.back());
}

// Halves round away from zero.
inline std::int64_t BoundaryGrid::on_grid_of(std::size_t x_node, std::int64_t count) const {
  const int finer = x_node == 0 ? 0 : exponents_[x_node] - exponents_[x_node - 1];
  const int up = std::clamp(finer, 0, most_bits);
  const int down = std::clamp(-finer, 0, most_bits);
  const std::int64_t half = (std::int64_t{1} << down) / 2;
  return ((count << up) + half - (count < 0 && down > 0 ? 1 : 0)) >> down;
}

// An area mostly turns as a whole, so each angle is given against the one before it.
std::string BoundaryGrid::pack(std::span<const double> boundary) const {
  Counts angles(quanta_.size(), boost::container::default_init);
  Counts magnitudes(quanta_.size(), boost::container::default_init);
  std::int64_t previous = 0;
  for (std::size_t x_node = 0; x_node < quanta_.size(); ++x_node) {
    const std::int64_t angle = nearest(boundary[2 * x_node] * per_unit_[x_node]);
    angles[x_node] = angle - on_grid_of(x_node, previous);
    magnitudes[x_node] = nearest(boundary[2 * x_node + 1] * per_unit_[x_node]);
    previous = angle;
  }
  BitWriter writer;
  writer.put(std::bit_cast<std::uint32_t>(static_cast<float>(boundary.back())), 32);
  writer.put_run(span_of(angles));
  writer.put_run(span_of(magnitudes));
  return writer.finish();
}

std::vector<double> BoundaryGrid::unpack(std::string_view bytes) const {
  std::vector<double> boundary(2 * quanta_.size() + 1);
  unpack_into(bytes, boundary);
  return boundary;
}

void BoundaryGrid::unpack_into(std::string_view bytes, std::span<double> boundary) const {
  Counts angles(quanta_.size(), boost::container::default_init);
  Counts magnitudes(quanta_.size(), boost::container::default_init);
  BitReader reader(bytes);
  boundary.back() = std::bit_cast<float>(static_cast<std::uint32_t>(reader.get(32)));
  reader.get_run(span_of(angles));
  reader.get_run(span_of(magnitudes));
  check(reader.at_end(), "a boundary covers the area's X-nodes");
  std::int64_t angle = 0;
  for (std::size_t x_node = 0; x_node < quanta_.size(); ++x_node) {
    angle = angles[x_node] + on_grid_of(x_node, angle);
    boundary[2 * x_node] = static_cast<double>(angle) * quanta_[x_node];
    boundary[2 * x_node + 1] = static_cast<double>(magnitudes[x_node]) * quanta_[x_node];
  }
}

Matrix BoundaryGrid::unpack_each(const google::protobuf::RepeatedPtrField<std::string>& packed) const {
  // A cache line of columns at a time, which stay in the cache until they are turned.
  constexpr int together = 8;
  Matrix boundaries(2 * static_cast<int>(quanta_.size()) + 1, packed.size());
  Matrix some(together, boundaries.rows());
  for (int first = 0; first < packed.size(); first += together) {
    const int count = std::min(together, packed.size() - first);
    for (int index = 0; index < count; ++index) {
      unpack_into(packed[first + index], {some[index], some[index + 1]});
    }
    for (int row = 0; row < boundaries.rows(); ++row) {
      for (int index = 0; index < count; ++index) {
        boundaries[row][first + index] = some[index][row];
      }
    }
  }
  return boundaries;
}

bool encodable(std::span<const double> values) {
  constexpr double largest = 1e3;
  return std::ranges::all_of(values, [](double value) { return std::abs(value) < largest; });
}

void BoundaryGrid::put_flows(BitWriter& writer, std::span<const double> flows_pu, bool is_loose) const {
  const double per_unit = 1 / quantum_of(is_loose);
  Counts counts(flows_pu.size(), boost::container::default_init);
  for (std::size_t row = 0; row < flows_pu.size(); ++row) {
    counts[row] = nearest(flows_pu[row] * per_unit * weight_of_row(row));
  }
  writer.put_run(span_of(counts));
}

void BoundaryGrid::get_flows(BitReader& reader, std::span<double> flows_pu, bool is_loose) const {
  const double quantum_pu = quantum_of(is_loose);
  Counts counts(flows_pu.size(), boost::container::default_init);
  reader.get_run(span_of(counts));
  for (std::size_t row = 0; row < flows_pu.size(); ++row) {
    flows_pu[row] = static_cast<double>(counts[row]) * quantum_pu / weight_of_row(row);
  }
}

}  // namespace tieline::solver
