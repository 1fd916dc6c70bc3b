#include "solver/codec/path_code.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <string_view>

#include "base/malformed.hpp"
#include "solver/codec/bit_stream.hpp"
#include "solver/codec/flow_digest.hpp"

namespace tieline::solver {
namespace {

/// Flows are counts of 2 to this power. Near a nose their error is magnified a thousand times in the next step.
constexpr int flow_exponent = -30;
/// A slope only steers, so the largest of its list keeps this many bits. That is still finer than a Jacobian.
constexpr int slope_bits = 16;

using Counts = std::vector<std::int64_t>;
using Values = std::vector<double>;

/// A double holds every count of this many bits, and their sums.
constexpr int most_bits = 52;
/// No voltage is rounded more finely than a double holds an angle of a few turns.
constexpr int least_voltage_exponent = -47;
/// Up to here, both a unit and its inverse are finite.
constexpr int most_exponent = 1022;
constexpr std::size_t longest_run = 16;

template <typename List>
Values values_of(const List& list) {
  return {list.begin(), list.end()};
}

template <typename List>
void assign(List* list, const Values& values) {
  list->Assign(values.begin(), values.end());
}

bool can_count(std::span<const double> values, int exponent) {
  const double largest = std::ldexp(1, most_bits + exponent);
  return std::ranges::all_of(values, [=](double value) { return std::abs(value) < largest; });
}

/// Of the unit that leaves the largest of them this many bits.
int exponent_for(std::span<const double> values, int bits) {
  double largest = std::numeric_limits<float>::min();
  for (const double value : values) {
    largest = std::max(largest, std::min<double>(std::abs(value), std::numeric_limits<float>::max()));
  }
  return std::ilogb(largest) + 1 - bits;
}

/// What is `known` counts as zeros if it does not fit.
Counts counts_of(std::span<const double> known, int exponent, std::size_t size) {
  Counts counts(size);
  if (known.size() == size && can_count(known, exponent)) {
    const double scale = std::ldexp(1, -exponent);
    std::ranges::transform(known, counts.begin(), [=](double value) { return std::llrint(value * scale); });
  }
  return counts;
}

/// Calls `visit(first, length)` for each run of the code. A run takes every second place, since angles and magnitudes,
/// or P and Q, differ in size. It is short, since only a few ties of an area feel most outages.
template <typename Visit>
void for_each_run(std::size_t size, Visit visit) {
  for (std::size_t start = 0; start < size; start += 2 * longest_run) {
    for (std::size_t first = start; first < std::min(start + 2, size); ++first) {
      visit(first, std::min(longest_run, (size - first + 1) / 2));
    }
  }
}

std::span<const double> voltages_in(std::span<const double> boundary) {
  return boundary.first(boundary.empty() ? 0 : boundary.size() - 2);
}

/// Nothing if some flow is too wild to be counted.
std::optional<peer::RoundedFlows> round_flows(const peer::PathAnswer& answer, const peer::PathAnswer& known) {
  const Values flows = values_of(answer.flows());
  const Values by_slack = values_of(answer.by_slack());
  const Values by_share = values_of(answer.by_share());
  Values balancing = values_of(answer.balanced_flows());
  std::ranges::transform(balancing, flows, balancing.begin(), std::minus{});
  const int slack_exponent = exponent_for(by_slack, slope_bits);
  const int share_exponent = exponent_for(by_share, slope_bits);
  if (flows.empty() || !can_count(flows, flow_exponent) || !can_count(balancing, flow_exponent) ||
      !can_count(by_slack, slack_exponent) || !can_count(by_share, share_exponent)) {
    return std::nullopt;
  }
  peer::RoundedFlows rounded;
  *rounded.mutable_flows() = round_to(flow_exponent, flows, values_of(known.flows()));
  *rounded.mutable_balancing() = round_to(flow_exponent, balancing);
  *rounded.mutable_by_slack() = round_to(slack_exponent, by_slack, values_of(known.by_slack()));
  if (!by_share.empty()) {
    *rounded.mutable_by_share() = round_to(share_exponent, by_share, values_of(known.by_share()));
  }
  rounded.set_are_changes(!known.flows().empty());
  return rounded;
}

void round_flows_of(peer::PathAnswer& answer, const peer::PathAnswer& known) {
  if (std::optional<peer::RoundedFlows> rounded = round_flows(answer, known)) {
    *answer.mutable_rounded_flows() = std::move(*rounded);
    answer.clear_flows();
    answer.clear_balanced_flows();
    answer.clear_by_slack();
    answer.clear_by_share();
  }
}

}  // namespace

peer::Rounded round_to(int exponent, std::span<const double> values, std::span<const double> known) {
  Counts counts = counts_of(values, exponent, values.size());
  std::ranges::transform(counts, counts_of(known, exponent, values.size()), counts.begin(), std::minus{});
  BitWriter writer;
  Counts run;
  for_each_run(counts.size(), [&](std::size_t first, std::size_t length) {
    run.resize(length);
    for (std::size_t place = 0; place < length; ++place) {
      run[place] = counts[first + 2 * place];
    }
    writer.put_run(run);
  });
  peer::Rounded rounded;
  rounded.set_exponent(exponent);
  rounded.set_size(static_cast<std::uint32_t>(values.size()));
  rounded.set_counts(writer.finish());
  return rounded;
}

Values restore(const peer::Rounded& rounded, std::size_t size, std::span<const double> known) {
  require(rounded.size() == size, "a rounded list covers its area's live halves");
  require(size <= longest_run * (8 * rounded.counts().size() / order_bits), "a rounded list has a code for each run");
  const int exponent = std::clamp(rounded.exponent(), -most_exponent, most_exponent);
  const Counts counts = counts_of(known, exponent, size);
  const double unit = std::ldexp(1, exponent);
  Values values(size);
  BitReader reader(rounded.counts());
  Counts run;
  for_each_run(size, [&](std::size_t first, std::size_t length) {
    run.resize(length);
    reader.get_run(run);
    for (std::size_t place = 0; place < length; ++place) {
      values[first + 2 * place] = unit * static_cast<double>(counts[first + 2 * place] + run[place]);
    }
  });
  require(reader.position() <= 8 * rounded.counts().size(), "a rounded list has all its counts");
  return values;
}

int voltage_exponent(double stiffness_pu) {
  return std::max(least_voltage_exponent, std::ilogb(voltage_rounding_pu / std::max(1.0, stiffness_pu)));
}

void round_voltages(peer::Move& move, int exponent) {
  const double unit = std::ldexp(1, exponent);
  for (int row = 0; row + 2 < move.boundary_size(); ++row) {
    move.set_boundary(row, unit * std::nearbyint(move.boundary(row) / unit));
  }
}

void shorten(peer::Move& move, int exponent, std::span<const double> before) {
  const Values boundary = values_of(move.boundary());
  if (const auto voltages = voltages_in(boundary); !voltages.empty() && can_count(voltages, exponent)) {
    *move.mutable_rounded_voltages() = round_to(exponent, voltages, voltages_in(before));
    move.mutable_boundary()->Assign(boundary.end() - 2, boundary.end());
  }
}

void restore(peer::Move& move, std::span<const double> before) {
  if (move.has_rounded_voltages()) {
    Values boundary = restore(move.rounded_voltages(), move.rounded_voltages().size(), voltages_in(before));
    boundary.insert(boundary.end(), move.boundary().begin(), move.boundary().end());
    assign(move.mutable_boundary(), boundary);
    move.clear_rounded_voltages();
  }
}

void shorten(peer::PathQuestion& question) {
  const Values tangent = values_of(question.tangent());
  if (const int exponent = exponent_for(tangent, slope_bits); !tangent.empty() && can_count(tangent, exponent)) {
    *question.mutable_rounded_tangent() = round_to(exponent, tangent);
    question.clear_tangent();
  }
}

void restore(peer::PathQuestion& question) {
  if (question.has_rounded_tangent()) {
    assign(question.mutable_tangent(), restore(question.rounded_tangent(), question.rounded_tangent().size()));
    question.clear_rounded_tangent();
  }
}

std::uint64_t digest_of_state(std::uint64_t outage, std::span<const double> boundary, const peer::PathAnswer& answer) {
  Values counts = values_of(answer.flows());
  std::ranges::transform(counts, counts.begin(),
                         [](double flow) { return std::nearbyint(std::ldexp(flow, -flow_exponent)); });
  FlowDigest digest;
  digest.add(outage);
  digest.add(boundary);
  digest.add(counts);
  return digest.value();
}

std::uint64_t digest_of_flows(const peer::PathAnswer& answer) {
  Values all = values_of(answer.flows());
  all.insert(all.end(), answer.by_slack().begin(), answer.by_slack().end());
  all.insert(all.end(), answer.by_share().begin(), answer.by_share().end());
  return std::hash<std::string_view>{}({reinterpret_cast<const char*>(all.data()), sizeof(double) * all.size()});
}

void shorten(peer::PathAnswer& answer, peer::PathAnswer before, std::uint64_t known) {
  const std::size_t rows = before.flows_size();
  round_flows_of(before, {});
  restore(before, rows, {});
  round_flows_of(answer, digest_of_flows(before) == known ? before : peer::PathAnswer::default_instance());
}

void restore(peer::PathAnswer& answer, std::size_t rows, const peer::PathAnswer& before) {
  if (!answer.has_rounded_flows()) {
    return;
  }
  const peer::RoundedFlows& rounded = answer.rounded_flows();
  const peer::PathAnswer& known = rounded.are_changes() ? before : peer::PathAnswer::default_instance();
  const Values flows = restore(rounded.flows(), rows, values_of(known.flows()));
  Values balanced = restore(rounded.balancing(), rows);
  std::ranges::transform(balanced, flows, balanced.begin(), std::plus{});
  assign(answer.mutable_flows(), flows);
  assign(answer.mutable_balanced_flows(), balanced);
  assign(answer.mutable_by_slack(), restore(rounded.by_slack(), rows, values_of(known.by_slack())));
  if (rounded.has_by_share()) {
    assign(answer.mutable_by_share(), restore(rounded.by_share(), rows, values_of(known.by_share())));
  }
  answer.clear_rounded_flows();
}

}  // namespace tieline::solver
