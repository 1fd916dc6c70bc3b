#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>

namespace tieline::cli {

struct Endpoint {
  std::string url;  ///< Such as http://127.0.0.1:7401.
  std::string token;
  std::string authority_pem;  ///< For HTTPS: the center's own authority. Empty to trust the system's.
  /// For HTTPS: the folder that says which certificates are retired, if there is one.
  std::filesystem::path keys;
};

struct Response {
  int status = 0;  ///< 0 when the replica gave no answer; `body` then says why.
  std::string body;

  [[nodiscard]] bool ok() const { return status >= 200 && status < 300; }
  /// Whether the same call may succeed later or at another replica.
  [[nodiscard]] bool transient() const { return status == 0 || status == 503 || status == 507; }
  /// Whether a sibling may not share this refusal. New tokens reach the replicas one at a time, and a clock may
  /// be wrong.
  [[nodiscard]] bool is_one_replicas_word() const;
  /// The cause of a failure, for people.
  [[nodiscard]] std::string message() const;
};

/// For a parameter of a URL.
std::string escape(const std::string& text);

/// HTTP calls to one replica, over a connection that stays open. One thread at a time.
class Client {
 public:
  using Timeout = std::chrono::milliseconds;
  static constexpr Timeout usual_timeout = std::chrono::seconds(30);

  explicit Client(Endpoint endpoint);

  [[nodiscard]] const Endpoint& endpoint() const { return endpoint_; }

  /// Another thread may `stop` it, which counts as no answer.
  Response get(std::string_view path, Timeout timeout = usual_timeout, const std::stop_token& stop = {});
  Response send(const char* method, std::string_view path, std::string_view content_type, std::string_view body,
                Timeout timeout = usual_timeout);
  /// Hands each line of an event stream to `line`, until it returns false or the stream ends or falls silent.
  Response follow(std::string_view path, std::optional<std::string> last_event_id,
                  const std::function<bool(std::string_view)>& line);

 private:
  Endpoint endpoint_;
  std::unique_ptr<void, void (*)(void*)> handle_;
  std::unique_ptr<void, void (*)(void*)> multi_;
};

}  // namespace tieline::cli
