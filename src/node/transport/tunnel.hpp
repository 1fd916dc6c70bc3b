#pragma once

#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <array>
#include <functional>
#include <memory>

#include "node/transport/connection.hpp"
#include "node/transport/name_lookup.hpp"

namespace tieline::node {

/// Passes bytes both ways between a caller and a new connection, until either ends. It reads no more than it has been
/// able to write, so each end still sets the other's pace.
class Tunnel : public std::enable_shared_from_this<Tunnel> {
 public:
  using Socket = Connection::Socket;
  using Passed = std::function<void(std::size_t bytes)>;

  /// The caller is sent one byte once the new connection stands.
  static std::shared_ptr<Tunnel> open(Socket caller, const NameLookup::Endpoints& to, Passed passed);

  Tunnel(Socket caller, Passed passed);

  void close();

 private:
  struct End {
    Socket socket;
    std::array<char, 4 * record_bytes> unsent{};
  };

  void read(End& from, End& to);
  void write(End& from, End& to, std::size_t bytes);

  End caller_;
  End callee_;
  Passed passed_;
};

}  // namespace tieline::node
