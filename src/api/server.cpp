#include "api/server.hpp"

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <boost/asio/ip/v6_only.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <map>
#include <mutex>
#include <set>
#include <stdexcept>
#include <thread>
#include <tuple>

#include "api/connection.hpp"
#include "api/router.hpp"
#include "base/check.hpp"
#include "node/transport/name_lookup.hpp"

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

using Addresses = std::set<asio::ip::address>;

Addresses addresses_of_host(asio::io_context& loop, const Server::Context& context) {
  Addresses found;
  for (const std::string& known : context.addresses) {
    found.insert(asio::ip::make_address(known));
  }
  if (found.empty()) {
    for (const auto& entry : tcp::resolver(loop).resolve(context.config.http.host, "", tcp::resolver::flags())) {
      found.insert(entry.endpoint().address());
    }
  }
  return found;
}

/// Debian maps a machine's own name to 127.0.1.1, where no other machine could reach it by that name.
Addresses where_to_listen(const Addresses& of_host, bool is_own_name) {
  Addresses addresses;
  for (const asio::ip::address& address : of_host) {
    const tcp::endpoint found(address, 0);
    addresses.insert(
        (is_own_name && found.address().is_loopback() ? tcp::endpoint(found.protocol(), 0) : found).address());
  }
  const Addresses named = addresses;
  std::erase_if(addresses, [&](const asio::ip::address& address) {
    const auto any = tcp::endpoint(tcp::endpoint(address, 0).protocol(), 0).address();
    return address != any && named.contains(any);
  });
  return addresses;
}

tcp::acceptor listen(asio::io_context& loop, const tcp::endpoint& endpoint, bool is_one_of_several) {
  tcp::acceptor acceptor(loop, endpoint.protocol());
  acceptor.set_option(tcp::acceptor::reuse_address(true));
  if (endpoint.address().is_v6() && is_one_of_several) {
    acceptor.set_option(asio::ip::v6_only(true));
  }
  acceptor.bind(endpoint);
  acceptor.listen();
  return acceptor;
}

bool is_not_here(const error_code& error) {
  return error == boost::system::errc::address_not_available || error == asio::error::address_family_not_supported;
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
  explicit BeastServer(const Context& context)
      : is_own_name_(context.config.address && context.config.address->host == context.config.http.host &&
                     !context.config.http.is_loopback()),
        port_(context.config.http.port),
        lookup_(*loop_, context.config.http) {
    // A name may also have addresses that this machine has not, as one that is out of date. One is enough, and a
    // replica that has served already waits for it.
    if (const error_code error = listen_at(addresses_of_host(*loop_, context));
        error && (!is_not_here(error) || (acceptors_.empty() && context.addresses.empty()))) {
      throw boost::system::system_error(error, "bind");
    }
    hub_->connections = ConnectionTable(descriptors_for_clients(context.config));
    hub_->loop = loop_;
    hub_->consoles = consoles_of(context.config);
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
    follow_name();
    thread_ = std::thread([this] { loop_->run(); });
  }

  ~BeastServer() override {
    loop_->stop();
    thread_.join();
    hub_->connections.close_all();
    hub_->service.reset();
  }

  [[nodiscard]] std::uint16_t port() const override { return port_; }

  [[nodiscard]] std::vector<std::string> addresses() const override {
    const std::scoped_lock lock(mutex_);
    return addresses_;
  }

 private:
  /// Gives the gravest failure. It keeps its earlier addresses, at which clients may go on calling for a while.
  error_code listen_at(const Addresses& of_host) {
    const Addresses wanted = where_to_listen(of_host, is_own_name_);
    error_code gravest;
    for (const asio::ip::address& address : wanted) {
      try {
        if (!acceptors_.contains(address)) {
          tcp::acceptor& acceptor =
              acceptors_.emplace(address, listen(*loop_, {address, port_}, wanted.size() > 1)).first->second;
          port_ = acceptor.local_endpoint().port();
          accept(acceptor);
        }
      } catch (const boost::system::system_error& error) {
        gravest = !gravest || is_not_here(gravest) ? error.code() : gravest;
      }
    }
    const std::scoped_lock lock(mutex_);
    addresses_.clear();
    std::ranges::transform(of_host, std::back_inserter(addresses_), [](const auto& each) { return each.to_string(); });
    return gravest;
  }

  void follow_name() {
    constexpr auto period = std::chrono::seconds(5);
    name_timer_.expires_after(period);
    name_timer_.async_wait([this](error_code cancelled) {
      if (cancelled) {
        return;
      }
      lookup_.refresh([this] {
        Addresses found;
        for (const tcp::endpoint& endpoint : lookup_.endpoints()) {
          found.insert(endpoint.address());
        }
        if (!found.empty()) {
          std::ignore = listen_at(found);
        }
        follow_name();
      });
    });
  }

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
  std::map<asio::ip::address, tcp::acceptor> acceptors_;
  bool is_own_name_;
  std::atomic<std::uint16_t> port_;
  node::NameLookup lookup_;
  asio::steady_timer name_timer_{*loop_};
  mutable std::mutex mutex_;  ///< For the next.
  std::vector<std::string> addresses_;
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
