#pragma once

#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <memory>
#include <mutex>
#include <vector>

#include "base/ports.hpp"
#include "node/settings/federation_config.hpp"

namespace tieline::node {

/// The addresses that a peer's name last had. A name server may take half a minute not to answer, so neither a dialer
/// that has an address nor the end of a run waits for one.
class NameLookup {
 public:
  using Endpoints = std::vector<boost::asio::ip::tcp::endpoint>;

  NameLookup(boost::asio::io_context& loop, Address address);
  NameLookup(const NameLookup&) = delete;
  NameLookup& operator=(const NameLookup&) = delete;
  /// The loop must have stopped for good.
  ~NameLookup();

  [[nodiscard]] const Endpoints& endpoints() const { return endpoints_; }
  /// Looks the name up again, if it is time. `then` runs at once if an address is known, or else after the lookup.
  void refresh(Task then);

 private:
  /// A lookup's way back, which it may outlive.
  struct Return {
    std::mutex mutex;
    boost::asio::io_context* loop = nullptr;
  };

  void begin();
  void take(Endpoints found);

  Address address_;
  std::shared_ptr<Return> return_ = std::make_shared<Return>();
  Endpoints endpoints_;
  Instant next_at_;
  Task waiter_;
};

}  // namespace tieline::node
