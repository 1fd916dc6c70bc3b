#pragma once

#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

namespace tieline::node {

/// OpenSSL straight on a socket that never blocks. Asio's own stream keeps six buffers of a record each, which with
/// hundreds of peers is most of a replica's memory. This keeps none while it is idle.
class TlsStream {
 public:
  using Socket = boost::asio::basic_stream_socket<boost::asio::ip::tcp, boost::asio::io_context::executor_type>;

  struct Progress {
    std::size_t bytes = 0;
    /// If set, the same call is to be made again once the socket is ready for this.
    std::optional<Socket::wait_type> awaits;
    boost::system::error_code failed;
  };

  TlsStream(boost::asio::io_context& loop, boost::asio::ssl::context& tls);

  [[nodiscard]] Socket& socket() { return socket_; }
  [[nodiscard]] SSL& session() { return *session_; }
  /// Whether it has taken more from the socket than it has given.
  [[nodiscard]] bool has_read_ahead() const { return SSL_has_pending(session_.get()) == 1; }

  /// Once the socket is connected.
  void begin(boost::asio::ssl::stream_base::handshake_type side);
  Progress handshake();
  Progress read(std::span<char> into);
  /// All of them, or it is to be called again with the same.
  Progress write(std::string_view bytes);

 private:
  template <typename Operation>
  Progress attempt(Operation operation);

  Socket socket_;
  std::unique_ptr<SSL, void (*)(SSL*)> session_;
};

}  // namespace tieline::node
