#pragma once

#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <openssl/types.h>
#include <prometheus/counter.h>

#include <boost/system/error_code.hpp>
#include <map>
#include <optional>
#include <string>

#include "base/ports.hpp"

namespace tieline::node {

/// Why a TLS connection failed, for people. Nothing if the other end never sent a byte, as when it only probed the
/// port.
std::optional<std::string> tls_failure(SSL& connection, const boost::system::error_code& error);

/// Counts every failed handshake. Callers try several times a second, so it logs each caller's cause once a minute.
/// One thread at a time.
class HandshakeLog {
 public:
  explicit HandshakeLog(prometheus::Counter& failures) : failures_(failures) {}

  /// `other_end` is a field of the log line, such as `peer=north/1`.
  void report(const std::string& other_end, const std::string& cause);

 private:
  prometheus::Counter& failures_;
  std::map<std::string, Instant> logged_at_;
};

}  // namespace tieline::node
