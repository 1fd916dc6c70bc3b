#include "cli/name_lookup.hpp"

#include <boost/asio/ip/tcp.hpp>
#include <chrono>
#include <map>
#include <mutex>

namespace tieline::cli {
namespace {

using Clock = std::chrono::steady_clock;

/// A replica that is down is tried ten times a second, and each lookup may be slow.
constexpr std::chrono::minutes trusted_for(1);

struct Known {
  std::mutex mutex;  ///< Held during a lookup, so that the calls to one host share it.
  NameLookup found;
  Clock::time_point asked_at;
  bool is_doubted = false;
};

Known& known_of(const std::string& host) {
  static std::mutex mutex;
  static std::map<std::string, Known> hosts;
  const std::scoped_lock lock(mutex);
  return hosts[host];
}

NameLookup ask_resolver(const std::string& host) {
  boost::asio::io_context loop;
  boost::system::error_code error;
  NameLookup found;
  for (const auto& entry : boost::asio::ip::tcp::resolver(loop).resolve(host, "", error)) {
    const boost::asio::ip::address address = entry.endpoint().address();
    found.addresses.push_back(address.is_v6() ? "[" + address.to_string() + "]" : address.to_string());
  }
  found.failure = error.message();
  return found;
}

}  // namespace

NameLookup look_up(const std::string& host) {
  Known& known = known_of(host);
  const std::scoped_lock lock(known.mutex);
  if (known.found.addresses.empty() || known.is_doubted) {
    if (NameLookup found = ask_resolver(host); !found.addresses.empty() || known.found.addresses.empty()) {
      known.found = std::move(found);
    }
    known.asked_at = Clock::now();
    known.is_doubted = false;
  }
  return known.found;
}

void doubt_addresses_of(const std::string& host) {
  Known& known = known_of(host);
  const std::scoped_lock lock(known.mutex);
  known.is_doubted = Clock::now() - known.asked_at > trusted_for;
}

}  // namespace tieline::cli
