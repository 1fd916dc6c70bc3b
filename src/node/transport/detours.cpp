#include "node/transport/detours.hpp"

#include <openssl/crypto.h>
#include <openssl/rand.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <boost/asio/connect.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <ranges>
#include <vector>

#include "base/check.hpp"
#include "node/transport/relay.hpp"

namespace tieline::node {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;
using boost::system::error_code;

/// No TLS record begins so.
constexpr char ticket_mark = 'T';
constexpr std::size_t ticket_bytes = 17;
/// The first to answer is taken, so one that is paused or far costs nothing.
constexpr int asked_at_once = 3;
constexpr Duration ticket_awaited_for = 1s;
/// A peer that has only just started is about to be dialled by the asker too. For each crowd.
constexpr Duration proven_after = 1s;

std::string draw_ticket() {
  std::array<unsigned char, ticket_bytes> ticket{ticket_mark};
  check(RAND_bytes(&ticket[1], ticket_bytes - 1) == 1, "OpenSSL has random bytes");
  return {ticket.begin(), ticket.end()};
}

}  // namespace

Detours::Detours(asio::io_context& loop, const NodeConfig& config, Metrics& metrics,
                 std::map<ReplicaId, PeerChannel>& channels, int crowd)
    : loop_(loop), config_(config), metrics_(metrics), channels_(channels), crowd_(crowd) {}

NameLookup& Detours::lookup_of(ReplicaId replica) {
  const Address& address = config_.federation.cards.at(replica.center).replicas.at(replica.index);
  NameLookup& lookup = lookups_.try_emplace(replica, loop_, address).first->second;
  lookup.refresh([] {});
  return lookup;
}

void Detours::connection_changed(ReplicaId peer, bool connected) {
  if (connected && peer.center != config_.self.center) {
    connected_since_[peer] = std::chrono::steady_clock::now();
  } else {
    connected_since_.erase(peer);
  }
}

std::vector<ReplicaId> Detours::draw_thirds(ReplicaId peer) {
  std::vector<ReplicaId> thirds;
  std::ranges::copy_if(connected_since_ | std::views::keys, std::back_inserter(thirds),
                       [peer](ReplicaId each) { return each.center != peer.center; });
  std::ranges::shuffle(thirds, random_);
  std::vector<ReplicaId> sound;
  for (auto next = thirds.begin(); next != thirds.end() && std::ssize(sound) < asked_at_once; ++next) {
    if (!channels_.at(*next).is_stalled()) {
      sound.push_back(*next);
    }
  }
  return sound;
}

void Detours::report_stall(ReplicaId peer) {
  wire::Notice notice;
  notice.add_stalled_towards(wire_name(peer));
  for (const ReplicaId third : draw_thirds(peer)) {
    channels_.at(third).notify(notice);
  }
}

void Detours::doubt_route(CenterId center) {
  if (crowd_ > 1) {
    return;
  }
  sound(center);
  wire::Notice notice;
  notice.add_doubted_routes(raw(center));
  for (auto& [peer, channel] : channels_) {
    if (peer.center == config_.self.center) {
      channel.notify(notice);
    }
  }
}

void Detours::sound(CenterId center) {
  for (auto& [peer, channel] : channels_) {
    if (peer.center == center && !channel.is_stalled()) {
      channel.sound();
    }
  }
}

void Detours::pass_on_stall(ReplicaId from, ReplicaId to) {
  if (connected_since_.contains(to)) {
    wire::Notice notice;
    notice.add_stalled_at(wire_name(from));
    channels_.at(to).notify(notice);
  }
}

PeerChannel& Detours::note_taken(ReplicaId peer) {
  metrics_.count("detour_taken");
  spdlog::warn("event=detour peer={} through={}", config_.federation.name_of(peer),
               config_.federation.name_of(carriers_.at(peer)));
  return channels_.at(carriers_.at(peer));
}

void Detours::connect(ReplicaId peer, std::shared_ptr<Connection> connection, Done done) {
  wire::Notice notice;
  notice.add_detours_wanted(wire_name(peer));
  for (const ReplicaId third : draw_thirds(peer)) {
    lookup_of(third);
    channels_.at(third).notify(notice);
  }
  Search search{std::move(connection), std::move(done), asio::steady_timer(loop_, ticket_awaited_for)};
  Search& begun = searches_.insert_or_assign(peer, std::move(search)).first->second;
  begun.timer.async_wait([this, peer](error_code cancelled) {
    if (const auto ended = cancelled ? decltype(searches_)::node_type() : searches_.extract(peer)) {
      ended.mapped().done(asio::error::timed_out);
    }
  });
}

void Detours::receive(ReplicaId from, const wire::Notice& notice) {
  if (from.center == config_.self.center) {
    std::ranges::for_each(notice.doubted_routes(), [this](std::uint32_t center) { sound(CenterId{center}); });
  }
  if (!connected_since_.contains(from)) {
    return;
  }
  for (const std::uint64_t name : notice.detours_wanted()) {
    offer(from, replica_named(name));
  }
  for (const std::uint64_t name : notice.stalled_towards()) {
    pass_on_stall(from, replica_named(name));
  }
  for (const std::uint64_t name : notice.stalled_at()) {
    if (const ReplicaId peer = replica_named(name); config_.self < peer && connected_since_.contains(peer)) {
      channels_.at(peer).presume_stall();
    }
  }
  for (const auto& [name, ticket] : notice.detour_tickets()) {
    follow(replica_named(name), from, ticket);
  }
}

void Detours::offer(ReplicaId from, ReplicaId to) {
  const auto since = connected_since_.find(to);
  if (to.center == from.center || since == connected_since_.end() ||
      std::chrono::steady_clock::now() - since->second < crowd_ * proven_after || channels_.at(to).is_stalled()) {
    return;
  }
  lookup_of(to);
  wire::Notice notice;
  (*notice.mutable_detour_tickets())[wire_name(to)] = passages_[{from, to}].ticket = draw_ticket();
  channels_.at(from).notify(notice);
}

// The third writes one byte once it has reached the peer.
void Detours::follow(ReplicaId peer, ReplicaId through, const std::string& ticket) {
  const auto search = searches_.extract(peer);
  if (!search) {
    return;
  }
  const auto connection = search.mapped().connection;
  const auto bytes = std::make_shared<std::string>(ticket);
  const Done done = search.mapped().done;
  carriers_[peer] = through;
  const auto passed = [connection, bytes, done](error_code failed, std::size_t) { done(failed); };
  const auto shown = [=](error_code failed, std::size_t) {
    failed ? done(failed) : asio::async_read(connection->socket(), asio::buffer(*bytes, 1), passed);
  };
  asio::async_connect(connection->socket(), lookup_of(through).endpoints(),
                      [=](error_code failed, const Tcp::endpoint&) {
                        failed ? done(failed) : asio::async_write(connection->socket(), asio::buffer(*bytes), shown);
                      });
}

bool Detours::shows_ticket(Connection& caller) {
  char first = 0;
  return recv(caller.socket().native_handle(), &first, 1, MSG_PEEK | MSG_DONTWAIT) == 1 && first == ticket_mark;
}

void Detours::admit(const std::shared_ptr<Connection>& caller, Task done) {
  const auto shown = std::make_shared<std::array<char, ticket_bytes>>();
  const auto join = [this, caller, shown, done = std::move(done)](error_code failed, std::size_t) {
    const auto found = std::ranges::find_if(passages_, [&](const auto& each) {
      return !each.second.ticket.empty() && CRYPTO_memcmp(each.second.ticket.data(), shown->data(), ticket_bytes) == 0;
    });
    if (!failed && found != passages_.end()) {
      auto& [ends, passage] = *found;
      if (const auto earlier = passage.tunnel.lock()) {
        earlier->close();
      }
      const auto count = [this](std::size_t bytes) {
        metrics_.federation_sent_bytes.Increment(static_cast<double>(bytes));
      };
      passage = {.tunnel = Tunnel::open(std::move(caller->socket()), lookup_of(ends.second).endpoints(), count)};
    }
    done();
  };
  asio::async_read(caller->socket(), asio::buffer(*shown), join);
}

}  // namespace tieline::node
