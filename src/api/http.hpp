#pragma once

// Requests and responses as the calls see them, free of sockets.

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

#include "base/ports.hpp"
#include "node/service/client_service.hpp"
#include "node/settings/config.hpp"

namespace tieline::api {

using Text = std::shared_ptr<const std::string>;

struct Response;
/// May be called from any thread, once.
using Respond = std::function<void(Response)>;

struct Response {
  unsigned status = 200;
  std::string_view content_type = "application/json";
  /// The body is `start` followed by `rest`, which a cache may share among many responses.
  std::string start;
  Text rest;
  std::vector<std::pair<std::string_view, std::string>> headers;
  /// Set in a stream: asks for its next piece. It is called only once this piece is written, so a slow reader holds
  /// one piece and no queue.
  std::function<void(Respond)> more;
};

/// `error` is a fixed word for programs, `message` the cause for people.
Response failure(unsigned status, std::string_view error, std::string_view message, bool ask_sibling = false);
Response failure(const node::Refusal& refusal);
Response unauthorized(std::string_view cause);
Response token_ended();

/// A plus sign stays one, since people type a time zone's offset unescaped.
std::string unescape(const std::string& text);

/// The parameters of a URL. Every accessor throws InputError, naming the parameter.
class Query {
 public:
  Query() = default;
  /// Refuses a name outside `known`: a misspelt filter must not give another question's answer.
  Query(std::string_view text, const std::vector<std::string_view>& known);

  [[nodiscard]] std::optional<std::string> text(const std::string& name) const;
  [[nodiscard]] std::optional<bool> flag(const std::string& name) const;
  [[nodiscard]] std::optional<std::uint64_t> count(const std::string& name) const;
  /// From 1 to `most`, and `usual` if it is not given.
  [[nodiscard]] std::uint64_t bounded_count(const std::string& name, std::uint64_t usual, std::uint64_t most) const;
  [[nodiscard]] std::optional<Duration> seconds(const std::string& name, std::chrono::seconds most) const;
  [[nodiscard]] std::optional<WallTime> time(const std::string& name) const;
  [[nodiscard]] std::optional<solver::OutageKey> key(const std::string& name) const;

 private:
  std::map<std::string, std::string> values_;
};

/// What a call holds on to, and so which quota it counts against.
enum class CallKind { stream, waiting_read, read, write };

/// The center's own three tokens go by the names of their roles.
struct Caller {
  std::string name;
  node::Role role{};
};

struct Request {
  std::string id;  ///< What stands for {id} in the path.
  Query query;
  std::optional<std::string> last_event_id;
  std::string body;
  node::Wanted wanted;
  Caller caller;
  std::function<bool()> allowed = [] { return true; };  ///< Whether its token is still in force.
  Instant came_at;                                      ///< When its last byte reached this machine.
  bool lacks_room = false;  ///< For its entry in the audit log. It is then told of its flaws, and must not act.

  /// For a change of tokens, which has no rank: whether its client can have moved on to no later one, as far as this
  /// replica can tell. The age of a call is known only if its body is small enough to have come whole.
  [[nodiscard]] std::function<bool()> timely() const;
};

/// Decimal digits only. Throws InputError, naming `what`.
std::uint64_t parse_count(std::string_view text, std::string_view what);
SnapshotId parse_snapshot_id(std::string_view text);
WallTime parse_time(const std::string& text, std::string_view what);

/// RFC 3339 in UTC, with as many decimals as it needs.
std::string format_time(WallTime time);

/// What a connection asks of the service behind it.
class Service {
 public:
  struct Head {
    std::string_view method;
    std::string_view target;
    std::string_view authorization;
    std::optional<std::string> last_event_id;
    bool was_doubted = false;
  };

  /// A request that is known and allowed, and waits only for its body.
  struct Admitted {
    std::size_t most_body_bytes = 0;
    std::optional<CallKind> kind;  ///< Absent for a call that is answered at once, and is never refused for load.
    std::string caller;
    std::function<void(std::string body, node::Wanted, Instant came_at, Respond)> serve;
  };

  /// A request whose token the siblings must be asked about. Unless this answers with a refusal, it is admitted anew.
  using Doubted = std::function<void(Respond)>;
  using Verdict = std::variant<Admitted, Response, Doubted>;

  virtual ~Service() = default;
  /// Decides before the body is read, so a stranger can make the replica hold nothing.
  virtual Verdict admit(const Head& head) = 0;
  /// Hears of each request that was refused without being served.
  virtual void turned_away(const Head& head, unsigned status) = 0;
};

}  // namespace tieline::api
