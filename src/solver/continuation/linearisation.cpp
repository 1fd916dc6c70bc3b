#include "solver/continuation/linearisation.hpp"

#include <cmath>
#include <limits>
#include <tuple>

#include "base/check.hpp"
#include "solver/algebra/boundary_system.hpp"
#include "solver/algebra/vectors.hpp"
#include "solver/continuation/constants.hpp"

namespace tieline::solver {
namespace {

/// `angle` and `magnitude` give values or steps by node.
template <typename Angle, typename Magnitude>
std::vector<double> coordinates_of(const Position& position, std::span<const double> boundary, Angle angle,
                                   Magnitude magnitude) {
  std::vector<double> coordinates;
  if (position.area) {
    const int bus_count = position.area->network().bus_count();
    const std::span lines(position.area->packed().ends);
    coordinates.reserve(bus_count + lines.size() + boundary.size() / 2);
    coordinates.resize(bus_count + lines.size());
    for (Node bus = 0; bus < bus_count; ++bus) {
      coordinates[bus] = magnitude(bus);
    }
    std::ranges::transform(lines, coordinates.begin() + bus_count, [&](const PackedNetwork::Ends& line) {
      return continuation::angle_weight * (angle(line.from) - angle(line.to));
    });
  }
  for (std::size_t row = 1; row + 2 < boundary.size(); row += 2) {
    coordinates.push_back(boundary[row]);
  }
  return coordinates;
}

}  // namespace

std::vector<double> Position::own_part(std::span<const double> values) const {
  return part_of(values, condition->own_x_nodes());
}

std::vector<double> Position::coordinates() const {
  return coordinates_of(
      *this, boundary, [this](Node node) { return area->state().va[node]; },
      [this](Node node) { return area->state().vm[node]; });
}

Linearisation::Linearisation(Position position, std::optional<double> slack) : at(std::move(position)) {
  std::optional<ReducedArea> own;
  if (at.area) {
    if (!at.area->tangent().factors) {
      at.area->refactor();
    }
    own.emplace(*at.area, slack.value_or(at.area->state().slack));
    sign = at.area->sign();
  }
  BoundaryStep step = at.condition->solve(at, own ? &*own : nullptr);
  sign *= step.sign;
  corrector.boundary = std::move(step.corrector);
  tangent.boundary = std::move(step.tangent);
  if (own) {
    std::tie(corrector.nodes, tangent.nodes) =
        own->expand(at.own_part(corrector.boundary), at.own_part(tangent.boundary));
  }
  for (Direction* direction : {&corrector, &tangent}) {
    const std::vector<Pair>& nodes = direction->nodes;
    direction->coordinates = coordinates_of(
        at, direction->boundary, [&](Node node) { return nodes[node].p; }, [&](Node node) { return nodes[node].q; });
  }
  top_speed_ = largest_along(tangent.coordinates, 0, tangent.coordinates);
  corrector_length_ = largest_along(corrector.coordinates, 0, tangent.coordinates);
  nearest_step =
      -dot(corrector.coordinates, tangent.coordinates) /
      (dot(tangent.coordinates, tangent.coordinates) + continuation::parameter_weight * continuation::parameter_weight);
  const bool is_regular = std::isfinite(nearest_step) && std::isfinite(dot(corrector.boundary, tangent.boundary));
  distance = is_regular ? std::max(length_of(nearest_step), continuation::parameter_weight * std::abs(nearest_step))
                        : std::numeric_limits<double>::infinity();
}

double Linearisation::parameter_doubt() const {
  return length_of(0) / top_speed();
}

double Linearisation::length_of(double parameter_step) const {
  return parameter_step == 0 ? corrector_length_
                             : largest_along(corrector.coordinates, parameter_step, tangent.coordinates);
}

std::vector<Pair> Linearisation::node_step(double parameter_step, double length) const {
  std::vector<Pair> step(corrector.nodes.size());
  std::ranges::transform(corrector.nodes, tangent.nodes, step.begin(), [=](Pair a, Pair b) {
    return Pair{length * (a.p + parameter_step * b.p), length * (a.q + parameter_step * b.q)};
  });
  return step;
}

std::vector<double> Linearisation::boundary_step(double parameter_step) const {
  std::vector<double> step(at.boundary.size());
  std::ranges::transform(corrector.boundary, tangent.boundary, step.begin(),
                         [=](double a, double b) { return a + parameter_step * b; });
  return step;
}

Position Linearisation::after(double parameter_step, double length) const {
  Position next = at;
  next.parameter += length * parameter_step;
  for (std::size_t row = 0; row < next.boundary.size(); ++row) {
    next.boundary[row] += length * (corrector.boundary[row] + parameter_step * tangent.boundary[row]);
  }
  if (next.area) {
    next.area->take(node_step(parameter_step, length), 1);
  }
  return next;
}

double distance_between(const Position& one, const Position& other) {
  const std::array both{one.coordinates(), other.coordinates()};
  check(both[0].size() == both[1].size(), "two positions are of the same buses");
  return largest_along(both[0], -1, both[1]);
}

}  // namespace tieline::solver
