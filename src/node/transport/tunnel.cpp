#include "node/transport/tunnel.hpp"

#include <netinet/tcp.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/write.hpp>

namespace tieline::node {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

/// As a direct connection does, a leg ends after five seconds of a cut, and keeps little waiting in the kernel.
void tune(Tunnel::Socket& socket) {
  close_on_exec(socket.native_handle());
  error_code closed;
  std::ignore = socket.set_option(asio::socket_base::keep_alive(true), closed);
  for (const auto& [option, value] : {std::pair(TCP_NODELAY, 1),
                                      {TCP_KEEPIDLE, 1},
                                      {TCP_KEEPINTVL, 1},
                                      {TCP_USER_TIMEOUT, 5000},
                                      {TCP_NOTSENT_LOWAT, 8 * record_bytes}}) {
    setsockopt(socket.native_handle(), IPPROTO_TCP, option, &value, sizeof value);
  }
}

}  // namespace

Tunnel::Tunnel(Socket caller, Passed passed)
    : caller_{std::move(caller)}, callee_{Socket(caller_.socket.get_executor())}, passed_(std::move(passed)) {}

// Reading begins only with the connection. Until then the wait notices a caller that has given up.
std::shared_ptr<Tunnel> Tunnel::open(Socket caller, const NameLookup::Endpoints& to, Passed passed) {
  auto tunnel = std::make_shared<Tunnel>(std::move(caller), std::move(passed));
  tune(tunnel->caller_.socket);
  tunnel->caller_.socket.async_wait(Socket::wait_read, [tunnel](error_code cancelled) {
    if (!cancelled) {
      tunnel->close();
    }
  });
  asio::async_connect(tunnel->callee_.socket, to, [tunnel](error_code failed, const Tcp::endpoint&) {
    if (failed || tunnel->caller_.socket.cancel(failed)) {
      tunnel->close();
      return;
    }
    tune(tunnel->callee_.socket);
    tunnel->write(tunnel->callee_, tunnel->caller_, 1);
    tunnel->read(tunnel->caller_, tunnel->callee_);
  });
  return tunnel;
}

void Tunnel::read(End& from, End& to) {
  from.socket.async_read_some(asio::buffer(from.unsent),
                              [self = shared_from_this(), &from, &to](error_code failed, std::size_t bytes) {
                                failed ? self->close() : self->write(from, to, bytes);
                              });
}

void Tunnel::write(End& from, End& to, std::size_t bytes) {
  passed_(bytes);
  asio::async_write(to.socket, asio::buffer(from.unsent, bytes),
                    [self = shared_from_this(), &from, &to](error_code failed, std::size_t) {
                      failed ? self->close() : self->read(from, to);
                    });
}

void Tunnel::close() {
  error_code ignored;
  std::ignore = caller_.socket.close(ignored);
  std::ignore = callee_.socket.close(ignored);
}

}  // namespace tieline::node
