#pragma once

#include <array>
#include <cstddef>
#include <map>
#include <optional>
#include <string_view>

#include "api/http.hpp"

namespace tieline::api {

struct Quota {
  std::size_t most_calls = 0;
  std::string_view name;  ///< For messages.
};

/// By CallKind. Each kind has its own, so that no kind of client can take another's places.
inline constexpr std::array<Quota, 4> quotas{
    {{512, "event streams"}, {512, "reads that wait"}, {512, "reads"}, {256, "writes"}}};
/// More than all quotas together, so that some connection can always make way for a new one.
inline constexpr std::size_t most_connections = 2048;
/// A write holds a second descriptor of its socket.
inline constexpr std::size_t most_client_descriptors = most_connections + quotas.at(raw(CallKind::write)).most_calls;
/// Enough for 16 writes at once.
inline constexpr std::size_t least_client_descriptors = most_client_descriptors / 16;

/// A server's open connections, and the call that each is serving.
class ConnectionTable {
 public:
  using Key = const void*;

  /// With fewer than `most_client_descriptors`, every limit shrinks in proportion.
  explicit ConnectionTable(std::size_t descriptors = most_client_descriptors);

  [[nodiscard]] Quota quota(CallKind kind) const;

  /// At the limit, this closes the connection that has gone longest without a call.
  void add(Key key, Task close);
  void remove(Key key);
  void close_all();

  /// False if the kind's quota is used up.
  [[nodiscard]] bool begin_call(Key key, CallKind kind);
  /// The connection is idle from now on, whether or not it had a call.
  void end_call(Key key);

 private:
  struct Entry {
    Task close;
    std::optional<CallKind> call;
    Instant idle_since = std::chrono::steady_clock::now();
  };

  [[nodiscard]] std::size_t share_of(std::size_t limit) const { return limit * descriptors_ / most_client_descriptors; }

  std::size_t descriptors_;
  std::map<Key, Entry> entries_;
  std::array<std::size_t, quotas.size()> calls_{};
};

}  // namespace tieline::api
