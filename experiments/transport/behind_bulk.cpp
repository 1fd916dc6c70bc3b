// How long a short message waits behind a long one. Run it in a network namespace whose loopback is slowed:
//   ip link set lo mtu 1500 up && tc qdisc add dev lo root tbf rate 10mbit burst 10k latency 50ms

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <semaphore>

#include "node/harness.hpp"

int main() try {
  using namespace tieline::node::harness;
  using Clock = std::chrono::steady_clock;
  using Milliseconds = std::chrono::duration<double, std::milli>;
  spdlog::set_level(spdlog::level::warn);
  const Scratch scratch;
  std::atomic<bool> bulk_arrived = false;
  std::binary_semaphore short_arrived(0);
  const Station receiver(scratch.config(b0), [&](tieline::ReplicaId, bool, const std::string& payload) {
    payload.empty() ? short_arrived.release() : bulk_arrived.store(true);
  });
  const Station sender(scratch.config(a0), {});
  std::ignore = sender.reaches(b0);

  const auto began = Clock::now();
  sender.send(b0, std::string(8'000'000, 'x'));
  std::vector<double> waits_ms;
  while (!bulk_arrived) {
    const auto sent = Clock::now();
    sender.send(b0, "");
    short_arrived.acquire();
    waits_ms.push_back(Milliseconds(Clock::now() - sent).count());
  }
  std::ranges::sort(waits_ms);
  fmt::print(
      "8 MB took {:.0f} ms. Short messages waited {:.0f} ms at the median, {:.0f} ms at worst. Counted: {} bytes\n",
      Milliseconds(Clock::now() - began).count(), waits_ms[waits_ms.size() / 2], waits_ms.back(),
      sender.metrics().federation_sent_bytes.Value());
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
