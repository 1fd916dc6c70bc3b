#include "solver/area/jacobian.hpp"

#include <cmath>
#include <functional>
#include <string_view>

#include "base/check.hpp"

namespace tieline::solver {
namespace {

constexpr double moved_row_share = 3e-3;
constexpr double moved_slack_share = 0.02;

/// Compares `count` values that are `stride` apart.
bool differ(const float* old, const float* fresh, int count, int stride, double share) {
  double change = 0;
  double size = 0;
  for (int place = 0; place < count * stride; place += stride) {
    change += std::abs(fresh[place] - old[place]);
    size += std::abs(fresh[place]);
  }
  return !(change <= share * size);
}

}  // namespace

Matrix boundary_jacobian(const BorderedLu& factors, std::span<const int> ties, std::span<const double> p_by_slack) {
  const int bus_count = factors.pattern().interior_count();
  const int border_size = 2 * (factors.pattern().node_count() - bus_count);
  Matrix whole(border_size, border_size);
  factors.schur_complement(whole.view());
  std::vector<Pair> side(factors.pattern().node_count());
  for (Node bus = 0; bus < bus_count; ++bus) {
    side[bus].p = p_by_slack[bus];
  }
  factors.forward(side);

  const int size = 2 * static_cast<int>(ties.size());
  Matrix jacobian(size, size + 1);
  for (int row = 0; row < size; ++row) {
    const double* source = whole[2 * ties[row / 2] + row % 2];
    for (int column = 0; column < size; ++column) {
      jacobian[row][column] = source[2 * ties[column / 2] + column % 2];
    }
    const Pair& by_slack = side[bus_count + ties[row / 2]];
    jacobian[row][size] = row % 2 == 0 ? by_slack.p : by_slack.q;
  }
  return jacobian;
}

peer::Jacobian pack(const Matrix& jacobian) {
  const int size = jacobian.rows();
  peer::Jacobian packed;
  auto& values = *packed.mutable_values();
  values.Resize(size * (size + 1), 0);
  for (int row = 0; row < size; ++row) {
    float* target = &values[row * (size + 1)];
    std::copy_n(jacobian[row], size + 1, target);
    double by_magnitudes = 0;
    for (int column = 1; column < size; column += 2) {
      by_magnitudes += jacobian[row][column];
    }
    target[row / 2 * 2] = 0;
    target[row / 2 * 2 + 1] = static_cast<float>(by_magnitudes);
  }
  packed.set_id(
      std::hash<std::string_view>{}({reinterpret_cast<const char*>(values.data()), sizeof(float) * values.size()}));
  return packed;
}

Matrix unpack(const peer::Jacobian& packed, int x_count) {
  const int size = 2 * x_count;
  check(packed.values_size() == size * (size + 1), "a Jacobian covers its area's live halves");
  Matrix jacobian(size, size + 1);
  for (int row = 0; row < size; ++row) {
    double* target = jacobian[row];
    std::copy_n(packed.values().data() + row * (size + 1), size + 1, target);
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
  return jacobian;
}

bool has_moved(const peer::Jacobian& old, const peer::Jacobian& fresh, int x_count) {
  const int size = 2 * x_count;
  const float* before = old.values().data();
  const float* after = fresh.values().data();
  for (int row = 0; row < size; ++row) {
    if (differ(before + row * (size + 1), after + row * (size + 1), size, 1, moved_row_share)) {
      return true;
    }
  }
  return size > 0 && differ(before + size, after + size, size, size + 1, moved_slack_share);
}

}  // namespace tieline::solver
