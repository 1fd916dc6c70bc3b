#include "api/server.hpp"

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <boost/asio/ip/v6_only.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <list>
#include <set>
#include <stdexcept>
#include <thread>

#include "api/connection.hpp"
#include "api/router.hpp"
#include "base/check.hpp"

namespace tieline::api {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

asio::ssl::context tls_context(const node::NodeConfig& config) {
  asio::ssl::context tls(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(tls.native_handle(), TLS1_2_VERSION);
  tls.use_certificate_chain(asio::buffer(config.certificate_pem));
  tls.use_private_key(asio::buffer(config.private_key_pem), asio::ssl::context::pem);
  return tls;
}

/// Every address of the host's name.
std::set<asio::ip::address> where_to_listen(asio::io_context& loop, const node::NodeConfig& config) {
  const node::Address& http = config.http;
  // Debian maps a machine's own name to 127.0.1.1, where no other machine could reach it by that name.
  const bool is_own_name = config.address && config.address->host == http.host && !http.is_loopback();
  std::set<asio::ip::address> addresses;
  for (const auto& entry : tcp::resolver(loop).resolve(http.host, "", tcp::resolver::flags())) {
    const tcp::endpoint found = entry.endpoint();
    addresses.insert(
        (is_own_name && found.address().is_loopback() ? tcp::endpoint(found.protocol(), 0) : found).address());
  }
  const std::set<asio::ip::address> named = addresses;
  std::erase_if(addresses, [&](const asio::ip::address& address) {
    const auto any = tcp::endpoint(tcp::endpoint(address, 0).protocol(), 0).address();
    return address != any && named.contains(any);
  });
  return addresses;
}

/// A name may also have addresses that this machine has not, as one that is out of date. One is enough.
std::list<tcp::acceptor> listen(asio::io_context& loop, const node::NodeConfig& config) {
  const std::set<asio::ip::address> addresses = where_to_listen(loop, config);
  std::list<tcp::acceptor> acceptors;
  std::uint16_t port = config.http.port;
  for (const asio::ip::address& address : addresses) {
    try {
      const tcp::endpoint endpoint(address, port);
      tcp::acceptor acceptor(loop, endpoint.protocol());
      acceptor.set_option(tcp::acceptor::reuse_address(true));
      if (address.is_v6() && addresses.size() > 1) {
        acceptor.set_option(asio::ip::v6_only(true));
      }
      acceptor.bind(endpoint);
      acceptor.listen();
      port = acceptors.emplace_back(std::move(acceptor)).local_endpoint().port();
    } catch (const boost::system::system_error& error) {
      const bool is_not_here = error.code() == boost::system::errc::address_not_available ||
                               error.code() == asio::error::address_family_not_supported;
      if (!is_not_here || (acceptors.empty() && address == *addresses.rbegin())) {
        throw;
      }
    }
  }
  return acceptors;
}

/// Clients must leave the replica those for its disk and its peers, or it would take its disk for full.
std::size_t descriptors_for_clients(const node::NodeConfig& config) {
  constexpr std::size_t for_files = 256;
  const std::size_t own = for_files + config.federation.membership.replicas().size() * 2;  // Both may dial.
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  if (limit.rlim_cur < own + least_client_descriptors) {
    throw InputError(fmt::format("this process may open only {} files, and needs {}; raise `ulimit -n`, best to {}",
                                 limit.rlim_cur, own + least_client_descriptors, own + most_client_descriptors));
  }
  return limit.rlim_cur - own;
}

class BeastServer final : public Server {
 public:
  explicit BeastServer(const Context& context) : acceptors_(listen(*loop_, context.config)) {
    port_ = acceptors_.front().local_endpoint().port();
    hub_->connections = ConnectionTable(descriptors_for_clients(context.config));
    hub_->loop = loop_;
    hub_->service = make_router(context);
    if (!context.config.http.is_loopback()) {
      hub_->tls = tls_context(context.config);
      context.certificates.subscribe([&certificates = context.certificates, self = context.config.self,
                                      loop = std::weak_ptr(loop_), &tls = *hub_->tls](ReplicaId changed) {
        if (const auto running = loop.lock(); running && changed == self) {  // It stops before `tls` ends.
          asio::post(*running, [&tls, pem = certificates.own()] { tls.use_certificate_chain(asio::buffer(pem)); });
        }
      });
      hub_->handshakes.emplace(context.failed_handshakes);
    }
    for (tcp::acceptor& acceptor : acceptors_) {
      accept(acceptor);
    }
    thread_ = std::thread([this] { loop_->run(); });
  }

  ~BeastServer() override {
    loop_->stop();
    thread_.join();
    hub_->connections.close_all();
    hub_->service.reset();
  }

  [[nodiscard]] std::uint16_t port() const override { return port_; }

 private:
  void accept(tcp::acceptor& acceptor) {
    acceptor.async_accept([this, &acceptor](error_code error, tcp::socket socket) {
      if (error) {  // Out of descriptors, most likely. Trying again at once would spin.
        const auto pause = std::make_shared<asio::steady_timer>(*loop_, std::chrono::milliseconds(100));
        pause->async_wait([this, &acceptor, pause](error_code /*cancelled*/) { accept(acceptor); });
        return;
      }
      serve_connection(std::move(socket), hub_);
      accept(acceptor);
    });
  }

  std::shared_ptr<asio::io_context> loop_ = std::make_shared<asio::io_context>(1);
  std::shared_ptr<Hub> hub_ = std::make_shared<Hub>();
  std::list<tcp::acceptor> acceptors_;
  std::uint16_t port_ = 0;
  std::thread thread_;
};

}  // namespace

std::unique_ptr<Server> Server::start(const Context& context) {
  try {
    return std::make_unique<BeastServer>(context);
  } catch (const boost::system::system_error& error) {
    // Not an InputError: a name that does not resolve yet, or a busy port, passes, so a service manager should retry.
    throw std::runtime_error(fmt::format("cannot serve HTTP on {}: {}", context.config.http.text(), error.what()));
  }
}

}  // namespace tieline::api
