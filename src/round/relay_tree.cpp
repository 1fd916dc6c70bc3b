#include "round/relay_tree.hpp"

#include <algorithm>
#include <ranges>
#include <vector>

namespace tieline::round {
namespace {

/// Four derivatives of ten bits for each pair of ties.
double bytes_for(int ties) {
  return 5.0 * ties * ties;
}

/// What 100 Mbit/s carry in a round trip of 40 ms. Less is sent sooner than it is relayed.
constexpr double least_load_bytes = 500e3;
/// A thinner tree loses more by its depth than it gains at each level.
constexpr int least_fan_out = 3;

}  // namespace

// Each center receives every equivalent, so their sum is what a link carries on average.
void plan_relays(const solver::PerCenter<int>& ties, peer::Base& base) {
  double load_bytes = 0;
  for (const auto& [center, count] : ties) {
    load_bytes += bytes_for(count);
  }
  load_bytes = std::max(load_bytes, least_load_bytes);
  for (const auto& [center, count] : ties) {
    const double fan_out = std::max<double>(least_fan_out, load_bytes / bytes_for(std::max(count, 1)));
    if (fan_out < static_cast<double>(ties.size()) - 1) {
      (*base.mutable_fan_outs())[raw(center)] = static_cast<std::uint32_t>(fan_out);
    }
  }
}

// With a fan-out of three, two thirds of a tree are leaves.
void note_the_distant(const solver::PerCenter<Duration>& latencies, peer::Base& base) {
  constexpr Duration noise = std::chrono::milliseconds(20);
  std::vector<Duration> all(latencies.size());
  std::ranges::copy(latencies | std::views::values, all.begin());
  std::ranges::sort(all);
  const Duration usual = std::max(all.at(all.size() / 2) * 3 / 2 + noise, all.at(all.size() * 2 / 3));
  for (const auto& [center, latency] : latencies) {
    if (latency > usual) {
      base.add_distant(raw(center));
    }
  }
}

CenterId source_of(CenterId author, CenterId receiver, const peer::Base& base, const Membership& membership) {
  const auto planned = base.fan_outs().find(raw(author));
  if (planned == base.fan_outs().end()) {
    return author;
  }
  // Those with little of their own to send come first, and take turns at the top of the trees.
  std::vector<CenterId> order;
  std::vector<CenterId> busy;
  std::vector<CenterId> distant;
  std::size_t turn = 0;
  for (const Center& center : membership.centers) {
    const bool is_distant = std::ranges::binary_search(base.distant(), raw(center.id));
    if (const auto fan_out = base.fan_outs().find(raw(center.id)); fan_out == base.fan_outs().end()) {
      (is_distant ? distant : order).push_back(center.id);
    } else if (center.id != author) {
      (is_distant ? distant : busy).push_back(center.id);
      turn += center.id < author ? fan_out->second : 0;
    }
  }
  if (!order.empty()) {
    std::ranges::rotate(order, order.begin() + static_cast<std::ptrdiff_t>(turn % order.size()));
  }
  order.insert(order.begin(), author);
  order.insert(order.end(), busy.begin(), busy.end());
  order.insert(order.end(), distant.begin(), distant.end());

  const auto place = std::ranges::find(order, receiver) - order.begin();
  const std::ptrdiff_t fan_out = std::max<std::ptrdiff_t>(planned->second, 1);
  std::ptrdiff_t level_start = 0;
  std::ptrdiff_t level_size = 1;
  while (place >= level_start + level_size * (1 + fan_out)) {
    level_start += level_size;
    level_size *= fan_out;
  }
  return order[level_start + (place - level_start) % level_size];
}

}  // namespace tieline::round
