#include "api/http.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <curl/curl.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <limits>

#include "api/json_writer.hpp"
#include "base/check.hpp"

namespace tieline::api {
namespace {

template <typename Number, typename... Format>
std::optional<Number> parse_number(std::string_view text, Format... format) {
  Number value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value, format...);
  return error == std::errc{} && end == text.data() + text.size() ? std::optional(value) : std::nullopt;
}

[[noreturn]] void reject(std::string_view name, std::string_view value, std::string_view expected) {
  throw InputError(fmt::format("{} must be {}, not \"{}\"", name, expected, value));
}

}  // namespace

Response failure(unsigned status, std::string_view error, std::string_view message, bool ask_sibling) {
  // A message may quote what the client has sent.
  constexpr std::size_t longest_message = 16 << 10;
  JsonWriter json;
  json.object([&] {
    json.field("error", error).field("message", message.substr(0, longest_message));
    if (ask_sibling) {
      json.field("ask_sibling", true);
    }
  });
  Response response{.status = status, .start = json.take()};
  if (status == 503) {
    response.headers.emplace_back("Retry-After", "1");
  }
  return response;
}

Response failure(const node::Refusal& refusal) {
  switch (refusal.obstacle) {
    case node::Obstacle::bad_input:
      return failure(400, "bad_input", refusal.message, refusal.rests_on_clock);
    case node::Obstacle::not_found:
      return failure(404, "not_found", refusal.message);
    case node::Obstacle::conflict:
      return failure(409, "conflict", refusal.message);
    case node::Obstacle::expired:
      return failure(410, "expired", refusal.message);
    case node::Obstacle::unavailable:
      return failure(503, "unavailable", refusal.message);
    case node::Obstacle::disk_full:
      return failure(507, "disk_full", refusal.message);
    case node::Obstacle::too_large:
      return failure(413, "too_large", refusal.message);
    case node::Obstacle::broken:
      break;
  }
  return failure(500, "broken", refusal.message);
}

Response unauthorized(std::string_view cause) {
  Response response = failure(401, "unauthorized", cause);
  response.headers.emplace_back("WWW-Authenticate", "Bearer");
  return response;
}

Response token_ended() {
  return unauthorized("the bearer token has been replaced or withdrawn");
}

std::function<bool()> Request::timely() const {
  // A proxy may hold the connection open after its client has left.
  constexpr Duration longest_wait = std::chrono::seconds(5);
  return [wanted = wanted, allowed = allowed, until = came_at + longest_wait] {
    return wanted() && allowed() && std::chrono::steady_clock::now() < until;
  };
}

std::string unescape(const std::string& text) {
  int size = 0;
  const std::unique_ptr<char, decltype(&curl_free)> plain(curl_easy_unescape(nullptr, text.c_str(), 0, &size),
                                                          curl_free);
  check(plain != nullptr, "there is memory for a parameter");
  return {plain.get(), static_cast<std::size_t>(size)};
}

Query::Query(std::string_view text, const std::vector<std::string_view>& known) {
  for (const absl::string_view item :
       absl::StrSplit(absl::string_view(text.data(), text.size()), '&', absl::SkipEmpty())) {
    std::pair<std::string, std::string> pair = absl::StrSplit(item, absl::MaxSplits('=', 1));
    const std::string name = unescape(pair.first);
    if (std::ranges::find(known, name) == known.end()) {
      throw InputError(known.empty()
                           ? fmt::format("unknown parameter \"{}\"; this call takes none", name)
                           : fmt::format("unknown parameter \"{}\"; this call takes {}", name, fmt::join(known, ", ")));
    }
    if (name == "branch" || name == "bus") {  // Clients write the spaces of a name so.
      std::ranges::replace(pair.second, '+', ' ');
    }
    if (!values_.emplace(name, unescape(pair.second)).second) {
      throw InputError(fmt::format("{} is given twice", name));
    }
  }
}

std::optional<std::string> Query::text(const std::string& name) const {
  const auto found = values_.find(name);
  return found == values_.end() ? std::nullopt : std::optional(found->second);
}

std::optional<bool> Query::flag(const std::string& name) const {
  const std::optional<std::string> value = text(name);
  bool flag = false;
  if (value && !absl::SimpleAtob(*value, &flag)) {
    reject(name, *value, "true or false");
  }
  return value ? std::optional(flag) : std::nullopt;
}

std::optional<std::uint64_t> Query::count(const std::string& name) const {
  const std::optional<std::string> value = text(name);
  return value ? std::optional(parse_count(*value, name)) : std::nullopt;
}

std::uint64_t Query::bounded_count(const std::string& name, std::uint64_t usual, std::uint64_t most) const {
  const std::uint64_t value = count(name).value_or(usual);
  if (value == 0 || value > most) {
    throw InputError(fmt::format("{} must be from 1 to {}, not {}", name, most, value));
  }
  return value;
}

std::optional<Duration> Query::seconds(const std::string& name, std::chrono::seconds most) const {
  const std::optional<std::string> value = text(name);
  if (!value) {
    return std::nullopt;
  }
  const double seconds = parse_number<double>(*value).value_or(-1);
  if (std::isnan(seconds) || seconds < 0 || seconds > static_cast<double>(most.count())) {
    reject(name, *value, fmt::format("from 0 to {} seconds", most.count()));
  }
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

std::optional<WallTime> Query::time(const std::string& name) const {
  const std::optional<std::string> value = text(name);
  return value ? std::optional(parse_time(*value, name)) : std::nullopt;
}

WallTime parse_time(const std::string& text, std::string_view what) {
  absl::Time time;
  // RFC 3339 allows a space for the T, and `date --rfc-3339` and Python's str() write one.
  if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr) &&
      !absl::ParseTime("%Y-%m-%d %H:%M:%E*S%Ez", text, &time, nullptr)) {
    reject(what, text, "an RFC 3339 time with its zone, such as 2026-01-31T12:00:00Z");
  }
  if (time < absl::UnixEpoch()) {
    reject(what, text, "in 1970 or later");
  }
  // Times are stored in microseconds. One past the clock's range becomes its last, which is in the future too.
  return std::chrono::floor<std::chrono::microseconds>(absl::ToChronoTime(time));
}

std::optional<solver::OutageKey> Query::key(const std::string& name) const {
  const std::optional<std::string> value = text(name);
  if (!value) {
    return std::nullopt;
  }
  const std::optional<std::uint64_t> key = parse_number<std::uint64_t>(*value, 16);
  if (!key || value->size() != 16) {
    reject(name, *value, "an outage's key of 16 hexadecimal digits");
  }
  return solver::OutageKey{*key};
}

std::uint64_t parse_count(std::string_view text, std::string_view what) {
  const std::optional<std::uint64_t> count = parse_number<std::uint64_t>(text);
  if (!count || *count > std::numeric_limits<std::int64_t>::max()) {
    reject(what, text, "a whole number below 2^63");
  }
  return *count;
}

SnapshotId parse_snapshot_id(std::string_view text) {
  const std::int64_t id = parse_number<std::int64_t>(text).value_or(0);
  if (id <= 0) {
    reject("a snapshot's ID", text, "a positive whole number below 2^63");
  }
  return SnapshotId{static_cast<std::uint64_t>(id)};
}

std::string format_time(WallTime time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E*SZ", absl::FromChrono(time), absl::UTCTimeZone());
}

}  // namespace tieline::api
