#include "messaging/probe_queue.hpp"

#include <algorithm>
#include <utility>

namespace tieline::messaging {

void ProbeQueue::add(ReplicaId to, std::span<const std::uint64_t> nonces) {
  const auto [waiting, is_new] = nonces_.try_emplace(to);
  if (is_new) {
    order_.push_back(to);
  }
  if (!nonces.empty()) {  // A caller names all that it waits for, so the earlier list is out of date.
    waiting->second.assign(nonces.begin(), nonces.end());
  }
}

std::optional<ProbeQueue::Probe> ProbeQueue::take(Instant now, Duration allowance) {
  const std::chrono::duration<double> passed = now - std::exchange(credited_at_, now).value_or(now);
  credit_ = std::min<double>(burst, credit_ + probes_per_allowance * (passed / allowance));
  if (order_.empty() || credit_ < 1) {
    return std::nullopt;
  }
  --credit_;
  auto next = order_.begin();
  is_turn_of_calls_ = !is_turn_of_calls_;
  if (is_turn_of_calls_) {
    next = std::ranges::max_element(order_, {}, [this](ReplicaId to) { return !nonces_.at(to).empty(); });
  }
  auto waiting = nonces_.extract(*next);
  order_.erase(next);
  return Probe{waiting.key(), std::move(waiting.mapped())};
}

void ProbeQueue::clear() {
  order_.clear();
  nonces_.clear();
}

}  // namespace tieline::messaging
