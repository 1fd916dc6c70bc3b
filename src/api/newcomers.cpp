#include "api/newcomers.hpp"

#include <algorithm>
#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <thread>

namespace tieline::api {
namespace {

using namespace std::chrono_literals;
using boost::asio::ip::tcp;

bool listens(const node::Address& address) {
  boost::asio::io_context loop;
  boost::system::error_code unknown;
  tcp::socket socket(loop);
  bool is_connected = false;
  boost::asio::async_connect(socket,
                             tcp::resolver(loop).resolve(address.host, std::to_string(address.port), {}, unknown),
                             [&](boost::system::error_code failed, const tcp::endpoint&) { is_connected = !failed; });
  loop.run_for(3s);
  return is_connected;
}

}  // namespace

std::vector<node::Address> needed_newcomers(CenterId center, const node::FederationConfig& present,
                                            const node::FederationConfig& next) {
  if (!next.cards.contains(center)) {
    return {};
  }
  const std::vector<node::Address>& before = present.cards.at(center).replicas;
  const std::vector<node::Address>& after = next.cards.at(center).replicas;
  std::vector<node::Address> fresh;
  for (std::size_t index = 0; index < after.size(); ++index) {
    if (index >= before.size() || before[index].text() != after[index].text()) {
      fresh.push_back(after[index]);
    }
  }
  return 2 * fresh.size() >= after.size() ? fresh : std::vector<node::Address>();
}

std::shared_ptr<const std::atomic<bool>> watch_for_listeners(std::vector<node::Address> addresses) {
  auto result = std::make_shared<std::atomic<bool>>(false);
  std::thread([kept = std::weak_ptr(result), addresses = std::move(addresses)] {
    while (!kept.expired() && !std::ranges::all_of(addresses, listens)) {
      std::this_thread::sleep_for(200ms);
    }
    if (const auto all_listen = kept.lock()) {
      *all_listen = true;
    }
  }).detach();
  return result;
}

}  // namespace tieline::api
