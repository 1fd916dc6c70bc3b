#pragma once

// How the questions and answers of a large island travel. Each list is rounded to whole counts of a power of
// two, and only the change of those counts since the last exchange is sent. An outage that takes many exchanges moves
// little in each, so its later ones are short.

#include <span>
#include <vector>

#include "proto/solve.pb.h"

namespace tieline::solver {

/// A large island's outage travels rounded. The X-node voltages are so fine that no flow moves by more than this, a
/// hundredth of the tolerance.
inline constexpr double voltage_rounding_pu = 1e-7;

/// `values` less `known`, which may be empty. Both are rounded first, so no error gathers along a path.
peer::Rounded round_to(int exponent, std::span<const double> values, std::span<const double> known = {});
/// The rounded values, of which there must be `size`.
std::vector<double> restore(const peer::Rounded& rounded, std::size_t size, std::span<const double> known = {});

/// For the X-node voltages of an area whose flows change by this much at most for each pu of them.
int voltage_exponent(double stiffness_pu);
/// Leaves the X-node voltages of `move` as the area will read them.
void round_voltages(peer::Move& move, int exponent);

/// `before` is the boundary of the last move, or empty. Values that are too wild to be counted stay as they are.
void shorten(peer::Move& move, int exponent, std::span<const double> before);
void restore(peer::Move& move, std::span<const double> before);

/// These two are for its tangent.
void shorten(peer::PathQuestion& question);
void restore(peer::PathQuestion& question);

/// The FlowDigest of an outage's `answer` at `boundary`. It is the same before and after the flows have been rounded.
std::uint64_t digest_of_state(std::uint64_t outage, std::span<const double> boundary, const peer::PathAnswer& answer);

/// Replicas can differ in their last bits, so the driver names the flows that it holds by this.
std::uint64_t digest_of_flows(const peer::PathAnswer& answer);
/// `before` is the area's answer to the last move, which is of use if it rounds to the `known` digest.
void shorten(peer::PathAnswer& answer, peer::PathAnswer before, std::uint64_t known);
/// For an area with this many rows. `before` is the answer that the question named.
void restore(peer::PathAnswer& answer, std::size_t rows, const peer::PathAnswer& before);

}  // namespace tieline::solver
