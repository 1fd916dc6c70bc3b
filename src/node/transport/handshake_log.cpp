#include "node/transport/handshake_log.hpp"

#include <openssl/ssl.h>
#include <spdlog/spdlog.h>

namespace tieline::node {
namespace {

constexpr Duration repeat_gap = std::chrono::minutes(1);
constexpr std::size_t most_lines_per_gap = 512;

}  // namespace

std::optional<std::string> tls_failure(SSL& connection, const boost::system::error_code& error) {
  if (BIO_number_read(SSL_get_rbio(&connection)) == 0) {
    return std::nullopt;
  }
  if (const long verdict = SSL_get_verify_result(&connection); verdict != X509_V_OK) {
    return fmt::format("its certificate is not accepted: {}", X509_verify_cert_error_string(verdict));
  }
  return error.message();
}

void HandshakeLog::report(const std::string& other_end, const std::string& cause) {
  failures_.Increment();
  const Instant now = std::chrono::steady_clock::now();
  std::erase_if(logged_at_, [&](const auto& line) { return line.second + repeat_gap <= now; });
  const std::string line = fmt::format("event=handshake_failed {} cause={:?}", other_end, cause);
  if (logged_at_.size() < most_lines_per_gap && logged_at_.emplace(line, now).second) {
    spdlog::warn("{}", line);
  }
}

}  // namespace tieline::node
