#include "solver/area/blend.hpp"

#include <algorithm>
#include <cmath>

#include "base/malformed.hpp"
#include "base/spare_threads.hpp"
#include "solver/algebra/reversed_modes.hpp"
#include "solver/area/blended_matrices.hpp"
#include "solver/area/jacobian.hpp"

namespace tieline::solver {
namespace {

/// By node. `step` has two values for each bus.
std::vector<Pair> interior_product(const Pattern& pattern, std::span<const Block> blocks,
                                   std::span<const double> step) {
  std::vector<Pair> product(pattern.node_count());
  for (int position = 0; position < pattern.interior_count(); ++position) {
    const Pattern::Row& row = pattern.rows()[position];
    Pair& sum = product[pattern.node_at(position)];
    for (const auto& [first, end] : {std::pair(row.lower, row.pivot + 1), std::pair(row.upper, row.end)}) {
      for (int slot = first; slot < end && pattern.columns()[slot] < pattern.interior_count(); ++slot) {
        const std::span far = step.subspan(2 * pattern.column_nodes()[slot], 2);
        sum.p += blocks[slot].p_by_angle * far[0] + blocks[slot].p_by_magnitude * far[1];
        sum.q += blocks[slot].q_by_angle * far[0] + blocks[slot].q_by_magnitude * far[1];
      }
    }
  }
  return product;
}

std::vector<Pair> held_response(const BorderedLu& factors, std::vector<Pair> side) {
  factors.forward(side);
  std::fill(side.begin() + factors.pattern().interior_count(), side.end(), Pair{});
  factors.backward(side);
  return side;
}

Blend blend_of(const Interior& area, const BorderedLu& factors) {
  const Network& network = area.network();
  const Problem& problem = area.problem();
  std::vector<Pair> by_slack = slack_column(area);
  factors.forward(by_slack);
  std::vector<double> flows;
  for (const int tie : area.ties()) {
    flows.insert(flows.end(), {by_slack[network.bus_count() + tie].p, by_slack[network.bus_count() + tie].q});
  }
  Blend blend{factors.sign(), boundary_jacobian(factors, area.ties(), flows)};
  if (problem.anchor) {
    // By Cramer's rule, this puts the slack's column in place of the anchor's angle.
    factors.backward(by_slack);
    blend.sign *= by_slack[*problem.anchor].p < 0 ? 1 : -1;
  }
  return blend;
}

std::vector<Blend> blends_at(const Interior& area, std::span<const double> weights) {
  const BlendedMatrices matrices(area);
  std::vector<Blend> blends(weights.size());
  for_each_index(
      static_cast<int>(weights.size()),
      [&](int index) { blends[index] = blend_of(area, matrices.factors(weights[index])); },
      !has_cheap_factors(area.network()));
  return blends;
}

/// Gives what `search` makes of the size and the ModeRatio of the area's buses.
auto search_held_modes(const Interior& area, const auto& search) {
  BlendedMatrices matrices(area);
  matrices.dissolve_groups();
  const int bus_count = area.network().bus_count();
  const BorderedLu factors = matrices.factors(probed_weight);
  const std::vector<Block> unloaded = matrices.blocks(0);
  return search(2 * bus_count, [&](std::span<const double> mode) {
    const std::vector<Pair> side = held_response(factors, interior_product(factors.pattern(), unloaded, mode));
    std::vector<double> step;
    step.reserve(mode.size());
    for (const Pair& each : std::span(side).first(bus_count)) {
      step.insert(step.end(), {each.p, each.q});
    }
    return step;
  });
}

Matrix by_magnitudes(Matrix by_logarithms, std::span<const double> boundary) {
  for (int row = 0; row < by_logarithms.rows(); ++row) {
    for (int column = 1; column < by_logarithms.rows(); column += 2) {
      by_logarithms[row][column] /= boundary[column];
    }
  }
  return by_logarithms;
}

/// With no load, a matrix is symmetric once its reactive rows have changed their sign. Most of what flows add is not.
Matrix without_flows(const Matrix& loaded) {
  Matrix guess = loaded;
  for (int row = 0; row < loaded.rows(); ++row) {
    double by_angles = 0;
    for (int column = 0; column < loaded.rows(); ++column) {
      guess[row][column] = (loaded[row][column] + ((row + column) % 2 == 0 ? 1 : -1) * loaded[column][row]) / 2;
      by_angles += column % 2 == 0 ? guess[row][column] : 0;
    }
    guess[row][row / 2 * 2] -= by_angles;
  }
  return guess;
}

Matrix with_difference(const Matrix& from, const peer::Jacobian& difference) {
  Matrix sum = unpack(difference, from.rows() / 2);
  std::transform(from[0], from[from.rows()], sum[0], sum[0], std::plus{});
  return sum;
}

}  // namespace

std::vector<Blend> blends_of(const Interior& area) {
  return blends_at(area, blend_weights);
}

int noses_held(const Interior& area) {
  const auto counts = [](const ReversedMode& mode) {
    return !mode.is_marginal && is_past_a_nose((1.0 + mode.eigenvalue) / 2.0, mode.eigenvalue);
  };
  return static_cast<int>(std::ranges::count_if(search_held_modes(area, reversed_modes), counts));
}

std::optional<BlendEnds> plain_ends_of(const Interior& area) {
  constexpr std::array ends{blend_weights.front(), blend_weights.back()};
  std::vector<Blend> blends;
  bool is_plain = false;
  const auto work = [&](int part) {
    if (part == 0) {
      is_plain = search_held_modes(
          area, [](int size, const ModeRatio& ratio) { return plainly_has_no_reversed_mode(size, ratio); });
    } else {
      // The search for modes takes groups apart, so only the signs see what those do.
      blends = area.network().groups.empty() ? blends_at(area, ends) : blends_of(area);
    }
  };
  for_each_index(2, work, !has_cheap_factors(area.network()));
  if (!is_plain || std::ranges::count(blends, blends.front().sign, &Blend::sign) < std::ssize(blends)) {
    return std::nullopt;
  }
  const std::vector<double> boundary = area.boundary();
  return BlendEnds{by_magnitudes(std::move(blends.front().jacobian), boundary),
                   by_magnitudes(std::move(blends.back().jacobian), boundary)};
}

peer::BlendEnds told_ends(const BlendEnds& ends, const Matrix& known) {
  peer::BlendEnds told;
  *told.mutable_loaded() = rough_difference(known, ends.loaded);
  *told.mutable_unloaded() = rough_difference(without_flows(with_difference(known, told.loaded())), ends.unloaded);
  return told;
}

BlendEnds ends_in(const peer::BlendEnds& told, const Matrix& known) {
  Matrix loaded = with_difference(known, told.loaded());
  return {with_difference(without_flows(loaded), told.unloaded()), std::move(loaded)};
}

std::vector<Pair> rises_by_capacitors(const Interior& area) {
  const Network& network = area.network();
  std::vector<Pair> side(network.node_count());
  for (Node bus = 0; bus < network.bus_count(); ++bus) {
    side[bus].q = is_held(area.state(), bus) ? 0 : std::max(0.0, network.buses[bus].shunt.imag());
  }
  return held_response(BlendedMatrices(area).factors(0), std::move(side));
}

void tell_blends(const std::vector<Blend>& blends, peer::PathAnswer& answer) {
  const int count = static_cast<int>(blends.size());
  const int x_count = blends.front().jacobian.rows() / 2;
  const bool is_dear = 2 * x_count >= least_shared_rows;
  std::vector<peer::Jacobian> wholes(count);
  for_each_index(count, [&](int index) { wholes[index] = rounded(pack(blends[index].jacobian), x_count); }, is_dear);
  for (const Blend& blend : blends) {
    answer.add_blends()->set_is_negative(blend.sign < 0);
  }
  const auto tell = [&](int index) {
    const peer::Jacobian& whole = wholes[index];
    const bool is_change = index > 0 && !whole.rounded().empty() && !wholes[index - 1].rounded().empty();
    *answer.mutable_blends(index)->mutable_jacobian() =
        is_change ? change_from(wholes[index - 1], whole, x_count) : whole;
  };
  for_each_index(count, tell, is_dear);
}

std::vector<Blend> blends_in(const peer::PathAnswer& answer, int x_count) {
  require(answer.blends_size() == blend_weights.size(), "an answer has a blend for each weight");
  std::vector<Blend> blends;
  JacobianReader reader(x_count);
  for (const peer::Blend& told : answer.blends()) {
    blends.push_back({told.is_negative() ? -1 : 1, reader.read(told.jacobian())});
  }
  return blends;
}

}  // namespace tieline::solver
