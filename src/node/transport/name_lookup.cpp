#include "node/transport/name_lookup.hpp"

#include <boost/asio/post.hpp>
#include <string>
#include <thread>

namespace tieline::node {
namespace {

namespace asio = boost::asio;

constexpr Duration lookup_gap = std::chrono::seconds(1);

NameLookup::Endpoints resolve(const Address& address) {
  asio::io_context own_loop;
  boost::system::error_code failed;
  const auto found = asio::ip::tcp::resolver(own_loop).resolve(address.host, std::to_string(address.port), {}, failed);
  return {found.begin(), found.end()};
}

}  // namespace

NameLookup::NameLookup(asio::io_context& loop, Address address) : address_(std::move(address)) {
  return_->loop = &loop;
  boost::system::error_code is_a_name;
  if (const asio::ip::address number = asio::ip::make_address(address_.host, is_a_name); !is_a_name) {
    endpoints_.emplace_back(number, address_.port);
    next_at_ = Instant::max();
  }
}

NameLookup::~NameLookup() {
  const std::scoped_lock lock(return_->mutex);
  return_->loop = nullptr;
}

void NameLookup::refresh(Task then) {
  const bool is_due = std::chrono::steady_clock::now() >= next_at_;
  if (is_due) {
    begin();
  }
  if (is_due && endpoints_.empty()) {
    waiter_ = std::move(then);
  } else {
    then();
  }
}

// Each lookup has its own thread. Asio's share one, where a lost center's name would hold up all the others.
void NameLookup::begin() {
  next_at_ = Instant::max();
  std::thread([this, address = address_, way_back = return_] {
    Endpoints found = resolve(address);
    const std::scoped_lock lock(way_back->mutex);
    if (way_back->loop != nullptr) {
      asio::post(*way_back->loop, [this, found = std::move(found)]() mutable { take(std::move(found)); });
    }
  }).detach();
}

void NameLookup::take(Endpoints found) {
  if (!found.empty()) {
    endpoints_ = std::move(found);
  }
  if (!address_.is_loopback() || endpoints_.empty()) {
    next_at_ = std::chrono::steady_clock::now() + lookup_gap;
  }
  if (waiter_) {
    std::exchange(waiter_, nullptr)();
  }
}

}  // namespace tieline::node
