#include "base/malformed.hpp"

#include <spdlog/spdlog.h>

#include <atomic>
#include <chrono>

namespace tieline {

void throw_malformed(std::string_view expected) {
  throw Malformed("it does not hold that " + std::string(expected));
}

std::optional<std::string> flaw_in(const std::function<void()>& work) {
  try {
    work();
    return std::nullopt;
  } catch (const std::exception& error) {
    return error.what();
  }
}

void report_malformed(std::string_view what, std::string_view flaw) {
  static std::atomic<std::int64_t> last_second = -1;
  const std::int64_t second = std::chrono::steady_clock::now().time_since_epoch() / std::chrono::seconds(1);
  if (last_second.exchange(second) != second) {
    spdlog::error("event={}: cannot use {}: {}", malformed_event, what, flaw);
  }
}

}  // namespace tieline
