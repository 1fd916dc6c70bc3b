// The node's Transport without gRPC: the same frames, each after its length, on Boost.Asio's TLS streams. Linked in
// place of the real one, it shows what gRPC costs in a whole federation. It has no keepalive, no protocol version and
// no limit on the backlog, and knows only numeric addresses.

#include <pthread.h>

#include <utility>  // Boost 1.74 uses std::exchange without it.

#include <boost/asio.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/endian/conversion.hpp>
#include <map>
#include <thread>

#include "node/certificates.hpp"
#include "node/transport/framing.hpp"
#include "node/transport/transport.hpp"

namespace tieline::node {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using Socket = asio::basic_stream_socket<tcp, asio::io_context::executor_type>;

constexpr char peer_mark = 'p';
constexpr char center_mark = 'c';

struct Session {
  Session(asio::io_context& io, asio::ssl::context& tls) : stream(io, tls) {}

  asio::ssl::stream<Socket> stream;
  Inbox inbox;
  std::array<unsigned char, 4> length{};
  std::string incoming;
  std::string outgoing;  ///< Empty unless a write is under way.
};
using SessionPtr = std::shared_ptr<Session>;

struct Remote {
  Outbox outbox;
  SessionPtr session;
  std::atomic<bool> connected = false;
};

std::string peer_certificate(Session& session) {
  const std::unique_ptr<BIO, int (*)(BIO*)> out(BIO_new(BIO_s_mem()), BIO_free);
  PEM_write_bio_X509(out.get(), SSL_get0_peer_certificate(session.stream.native_handle()));
  char* text = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(out.get(), &text));
  return {text, size};
}

class BareTls final : public Transport {
 public:
  BareTls(const NodeConfig& config, Metrics& metrics, Delivery delivery)
      : config_(config), metrics_(metrics), delivery_(std::move(delivery)), acceptor_(io_, address(config.self)) {
    tls_.use_certificate_chain(asio::buffer(config.certificate_pem));
    tls_.use_private_key(asio::buffer(config.private_key_pem), asio::ssl::context::pem);
    tls_.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
    for (const auto& [center, card] : config.federation.cards) {
      tls_.add_certificate_authority(asio::buffer(card.authority_pem));
    }
    for (const ReplicaId peer : config.federation.membership.replicas()) {
      remotes_[peer].connected = peer == config.self;
      dial(peer);
    }
    accept();
    thread_ = std::jthread([this] {
      pthread_setname_np(pthread_self(), "network");
      io_.run();
    });
  }
  ~BareTls() override { io_.stop(); }

  Link<wire::PeerEnvelope>& peers() override { return peers_; }
  Link<wire::CenterEnvelope>& siblings() override { return siblings_; }

 private:
  template <typename Envelope, char Mark>
  struct Marked final : Link<Envelope> {
    explicit Marked(BareTls& transport) : owner(transport) {}

    void send(std::span<const ReplicaId> to, Envelope envelope) override {
      std::vector<ReplicaId> others(to.begin(), to.end());
      if (std::erase(others, owner.config_.self) > 0) {
        owner.deliver(owner.config_.self, envelope);
      }
      if (!others.empty()) {
        asio::post(owner.io_, [this, others = std::move(others), envelope = std::move(envelope)] {
          owner.enqueue(others, envelope.SerializeAsString() + Mark);
        });
      }
    }
    [[nodiscard]] bool connected(ReplicaId replica) const override { return owner.remotes_.at(replica).connected; }

    BareTls& owner;
  };

  [[nodiscard]] tcp::endpoint address(ReplicaId replica) const {
    const Address& place = config_.federation.cards.at(replica.center).replicas.at(replica.index);
    return {asio::ip::make_address(place.host), place.port};
  }

  void accept() {
    const auto session = std::make_shared<Session>(io_, tls_);
    acceptor_.async_accept(session->stream.next_layer(), [this, session](error_code failed) {
      if (!failed) {
        greet(session, std::nullopt);
      }
      accept();
    });
  }

  void dial(ReplicaId peer) {
    if (peer <= config_.self) {
      return;
    }
    const auto timer = std::make_shared<asio::steady_timer>(io_, std::chrono::milliseconds(200));
    timer->async_wait([this, peer, timer](error_code) {
      const auto session = std::make_shared<Session>(io_, tls_);
      session->stream.next_layer().async_connect(
          address(peer), [this, peer, session](error_code failed) { failed ? dial(peer) : greet(session, peer); });
    });
  }

  void greet(const SessionPtr& session, std::optional<ReplicaId> dialled) {
    session->stream.next_layer().set_option(tcp::no_delay(true));
    const auto side = dialled ? asio::ssl::stream_base::client : asio::ssl::stream_base::server;
    session->stream.async_handshake(side, [this, session, dialled](error_code failed) {
      const auto peer = failed ? std::nullopt : identify(config_.federation, peer_certificate(*session));
      if (peer && peer == dialled.value_or(*peer)) {
        Remote& remote = remotes_.at(*peer);
        remote.session = session;
        remote.connected = true;
        remote.outbox.rewind();
        read(*peer, session);
        flush(*peer);
      } else if (dialled) {
        dial(*dialled);
      }
    });
  }

  void enqueue(const std::vector<ReplicaId>& to, std::string bytes) {
    const auto shared = std::make_shared<const std::string>(std::move(bytes));
    for (const ReplicaId peer : to) {
      remotes_.at(peer).outbox.push(shared, {});
      flush(peer);
    }
  }

  void flush(ReplicaId peer) {
    Remote& remote = remotes_.at(peer);
    const SessionPtr session = remote.session;
    if (!session || !session->outgoing.empty() || remote.outbox.empty()) {
      return;
    }
    const wire::Frame frame = remote.outbox.next_frame();
    session->outgoing.resize(session->length.size());
    boost::endian::store_little_u32(reinterpret_cast<unsigned char*>(session->outgoing.data()), frame.ByteSizeLong());
    frame.AppendToString(&session->outgoing);
    if (peer.center != config_.self.center) {
      metrics_.federation_sent_bytes.Increment(session->outgoing.size());
      metrics_.federation_sent_messages.Increment(frame.envelopes_size() + (frame.last_piece() ? 1 : 0));
    }
    asio::async_write(session->stream, asio::buffer(session->outgoing), [this, peer, session](error_code, std::size_t) {
      session->outgoing.clear();
      flush(peer);
    });
  }

  void read(ReplicaId peer, const SessionPtr& session) {
    asio::async_read(session->stream, asio::buffer(session->length), [=, this](error_code, std::size_t) {
      session->incoming.resize(std::min<std::size_t>(boost::endian::load_little_u32(session->length.data()), 1 << 20));
      session->length = {1};  // So that after a failure here the next read is not empty, and fails too.
      asio::async_read(session->stream, asio::buffer(session->incoming), [=, this](error_code failed, std::size_t) {
        failed ? lose(peer, session) : take(peer, session);
      });
    });
  }

  void lose(ReplicaId peer, const SessionPtr& session) {
    if (Remote& remote = remotes_.at(peer); remote.session == session) {
      remote.session = nullptr;
      remote.connected = false;
      dial(peer);
    }
  }

  void take(ReplicaId peer, const SessionPtr& session) {
    wire::Frame frame;
    frame.ParseFromString(session->incoming);
    for (const std::string& bytes : session->inbox.take(std::move(frame)).value_or(std::vector<std::string>())) {
      if (bytes.ends_with(peer_mark)) {
        deliver(peer, parse<wire::PeerEnvelope>(bytes));
      } else if (bytes.ends_with(center_mark) && peer.center == config_.self.center) {
        deliver(peer, parse<wire::CenterEnvelope>(bytes));
      }
    }
    read(peer, session);
  }

  template <typename Envelope>
  static Envelope parse(const std::string& marked) {
    Envelope envelope;
    envelope.ParseFromArray(marked.data(), static_cast<int>(marked.size() - 1));
    return envelope;
  }

  void deliver(ReplicaId from, wire::PeerEnvelope envelope) const {
    delivery_.post([this, from, in = std::move(envelope)]() mutable { delivery_.from_peer(from, std::move(in)); });
  }
  void deliver(ReplicaId from, wire::CenterEnvelope envelope) const {
    delivery_.post([this, from, in = std::move(envelope)]() mutable { delivery_.from_sibling(from, std::move(in)); });
  }

  const NodeConfig& config_;
  Metrics& metrics_;
  Delivery delivery_;
  asio::ssl::context tls_{asio::ssl::context::tlsv13};
  asio::io_context io_{1};
  tcp::acceptor acceptor_;
  std::map<ReplicaId, Remote> remotes_;
  Marked<wire::PeerEnvelope, peer_mark> peers_{*this};
  Marked<wire::CenterEnvelope, center_mark> siblings_{*this};
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<Transport> Transport::start(const NodeConfig& config, Metrics& metrics, Delivery delivery) {
  return std::make_unique<BareTls>(config, metrics, std::move(delivery));
}

}  // namespace tieline::node
