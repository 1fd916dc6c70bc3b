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
/// Of the bodies and the answers under way, for each kind. A call that is alone may have more.
inline constexpr std::size_t most_held_bytes = std::size_t{384} << 20;
/// More than all quotas together, so that some connection can always make way for a new one.
inline constexpr std::size_t most_connections = 2048;
/// A write holds a second descriptor of its socket.
inline constexpr std::size_t most_client_descriptors = most_connections + quotas.at(raw(CallKind::write)).most_calls;
/// Enough for 16 writes at once.
inline constexpr std::size_t least_client_descriptors = most_client_descriptors / 16;

/// A server's open connections, and the call that each is serving.
///
/// At the limit on writes or on bytes, the caller that has most gives way to one that has less. So no token can keep
/// out a snapshot or its own withdrawal.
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
  [[nodiscard]] bool begin_call(Key key, CallKind kind, std::string caller = "");
  /// Its call now holds so many bytes, and `shared`, which counts once among all. False if there is no room for that.
  [[nodiscard]] bool hold(Key key, std::size_t bytes, Text shared = nullptr);
  /// The connection is idle from now on, whether or not it had a call.
  void end_call(Key key);

 private:
  struct Entry {
    Task close;
    std::optional<CallKind> call;
    std::string caller;
    std::size_t bytes = 0;
    Text shared;
    Instant idle_since = std::chrono::steady_clock::now();
  };

  using Cost = std::function<std::size_t(const Entry&)>;

  /// Closes the dearest call of the caller whose calls cost most. False if that is the caller of `own`.
  bool make_way_for(const Entry& own, const Cost& cost);
  [[nodiscard]] std::size_t held_bytes(CallKind kind) const;
  [[nodiscard]] std::size_t share_of(std::size_t limit) const { return limit * descriptors_ / most_client_descriptors; }

  std::size_t descriptors_;
  std::map<Key, Entry> entries_;
  std::array<std::size_t, quotas.size()> calls_{};
};

}  // namespace tieline::api
