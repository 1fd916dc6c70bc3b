#include "solver/continuation/slack_ends.hpp"

#include <cmath>

namespace tieline::solver {
namespace {

/// A close end is a multiple of this. What that leaves of the headroom of a unit of 10 GW is too little to count as
/// overdrawn.
constexpr double close_step = 0x1p-27;
/// The equations bend at an end, which could pass for a nose from a state just short of it.
constexpr double trusted_share = 0.75;

double close_end(double end) {
  return std::trunc(end / close_step) * close_step;
}

double coarse_end(double end) {
  const double close = close_end(end);
  return std::isnormal(close) ? std::copysign(std::ldexp(1, std::ilogb(close)), close) : close;
}

}  // namespace

peer::SlackRange told_slack_range(const Network& network, std::optional<double> asked_end) {
  // Adding zero drops the sign of a zero, which would tell a little headroom from none.
  const auto told = [&](double end) { return (coarse_end(end) == asked_end ? close_end(end) : coarse_end(end)) + 0.0; };
  const SlackRange exact = slack_range_of(network);
  peer::SlackRange range;
  range.set_least(told(exact.least));
  range.set_most(told(exact.most));
  return range;
}

void SlackEnds::note(const SlackRange& range, double slack) {
  const double end = slack > 0 ? range.most : range.least;
  if (bool& is_wanted = slack > 0 ? wants_most_ : wants_least_; !is_wanted && end != 0 && slack / end > trusted_share) {
    is_wanted = must_restart_ = true;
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
