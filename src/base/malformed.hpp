#pragma once

// What a peer sends or a disk holds may be wrong without this program being so. It is refused, and the replica goes on.
// `check` is for the program's own logic alone.

#include <functional>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

namespace tieline {

class Malformed : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

[[noreturn]] void throw_malformed(std::string_view expected);

/// For the content of a message or a blob. Only code that changes no lasting state may use it, under `flaw_in`.
inline void require(bool holds, std::string_view expected) {
  if (!holds) [[unlikely]] {
    throw_malformed(expected);
  }
}

/// Runs `work`, and gives the reason if it threw: by `require`, or by `at` or `value` for a part that is not there.
[[nodiscard]] std::optional<std::string> flaw_in(const std::function<void()>& work);

/// The name under which refusals are counted.
constexpr std::string_view malformed_event = "malformed_refused";
/// Logs a refusal. A peer may repeat itself without end, so at most one line is written in a second.
void report_malformed(std::string_view what, std::string_view flaw);

}  // namespace tieline
