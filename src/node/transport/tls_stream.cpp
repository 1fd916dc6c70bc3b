#include "node/transport/tls_stream.hpp"

#include <cerrno>
#include <csignal>
#include <tuple>

#include "base/check.hpp"

namespace tieline::node {

namespace asio = boost::asio;

TlsStream::TlsStream(asio::io_context& loop, asio::ssl::context& tls)
    : socket_(loop), session_(SSL_new(tls.native_handle()), SSL_free) {
  check(session_ != nullptr, "there is memory for a TLS session");
  // OpenSSL writes without MSG_NOSIGNAL.
  [[maybe_unused]] static const auto ignored = std::signal(SIGPIPE, SIG_IGN);
  SSL_set_mode(session_.get(), SSL_MODE_RELEASE_BUFFERS | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  SSL_set_read_ahead(session_.get(), 1);
  // Frames have lengths, so a stream that is cut short passes for nothing else.
  SSL_set_options(session_.get(), SSL_OP_IGNORE_UNEXPECTED_EOF);
}

void TlsStream::begin(asio::ssl::stream_base::handshake_type side) {
  boost::system::error_code closed;
  std::ignore = socket_.non_blocking(true, closed);
  SSL_set_fd(session_.get(), socket_.native_handle());
  side == asio::ssl::stream_base::client ? SSL_set_connect_state(session_.get()) : SSL_set_accept_state(session_.get());
}

template <typename Operation>
TlsStream::Progress TlsStream::attempt(Operation operation) {
  if (!socket_.is_open()) {  // The session's descriptor may be another file's by now.
    return {.failed = asio::error::operation_aborted};
  }
  if (ERR_peek_error() != 0) {  // It would be taken for this call's.
    ERR_clear_error();
  }
  std::size_t bytes = 0;
  const int result = operation(bytes);
  const int system_error = errno;
  switch (SSL_get_error(session_.get(), result)) {
    case SSL_ERROR_NONE:
      return {.bytes = bytes};
    case SSL_ERROR_WANT_READ:
      return {.awaits = Socket::wait_read};
    case SSL_ERROR_WANT_WRITE:
      return {.awaits = Socket::wait_write};
    case SSL_ERROR_SSL:
      if (const auto error = static_cast<int>(ERR_get_error()); error != 0) {
        return {.failed = {error, asio::error::get_ssl_category()}};
      }
      break;
    case SSL_ERROR_SYSCALL:
      if (system_error != 0) {
        return {.failed = {system_error, boost::system::system_category()}};
      }
      break;
    default:
      break;
  }
  return {.failed = asio::ssl::error::stream_truncated};
}

TlsStream::Progress TlsStream::handshake() {
  return attempt([this](std::size_t&) { return SSL_do_handshake(session_.get()); });
}

TlsStream::Progress TlsStream::read(std::span<char> into) {
  return attempt([&](std::size_t& bytes) { return SSL_read_ex(session_.get(), into.data(), into.size(), &bytes); });
}

TlsStream::Progress TlsStream::write(std::string_view bytes) {
  return attempt([&](std::size_t& sent) { return SSL_write_ex(session_.get(), bytes.data(), bytes.size(), &sent); });
}

}  // namespace tieline::node
