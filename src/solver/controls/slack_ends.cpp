#include "solver/controls/slack_ends.hpp"

#include <cmath>

namespace tieline::solver {
namespace {

/// What these leave of a headroom of 10 GW is too little to count as overdrawn. They count from the end's own size,
/// which a PMAX that stands for no limit makes tiny.
constexpr int close_bits = 28;
/// The equations bend at an end, which could pass for a nose from a state just short of it.
constexpr double trusted_share = 0.75;

/// Rounded toward zero.
double first_bits(double end, int bits) {
  int exponent = 0;
  const double fraction = std::frexp(end, &exponent);
  return std::ldexp(std::trunc(std::ldexp(fraction, bits)), exponent - bits);
}

}  // namespace

peer::SlackRange told_slack_range(const Network& network, std::optional<double> asked_end) {
  const auto told = [&](double end) { return first_bits(end, first_bits(end, 1) == asked_end ? close_bits : 1); };
  const SlackRange exact = slack_range_of(network);
  peer::SlackRange range;
  range.set_least(told(exact.least));
  range.set_most(told(exact.most));
  return range;
}

void SlackEnds::note(const SlackRange& range, double slack) {
  const double end = slack > 0 ? range.most : range.least;
  if (const std::atomic_ref is_wanted(slack > 0 ? wants_most_ : wants_least_);
      !is_wanted && end != 0 && slack / end > trusted_share) {
    is_wanted = std::atomic_ref(must_restart_) = true;
  }
}

std::vector<double> SlackEnds::wanted_of(const SlackRange& range) const {
  std::vector<double> ends;
  for (const auto& [is_wanted, end] : {std::pair(wants_least_, range.least), {wants_most_, range.most}}) {
    if (is_wanted && std::isnormal(end)) {
      ends.push_back(end);
    }
  }
  return ends;
}

}  // namespace tieline::solver
