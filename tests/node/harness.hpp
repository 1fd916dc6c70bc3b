#pragma once

#include <google/protobuf/unknown_field_set.h>
#include <spdlog/spdlog.h>

#include <boost/asio/local/stream_protocol.hpp>
#include <cstdlib>
#include <filesystem>
#include <functional>
#include <string>
#include <thread>

#include "base/files.hpp"
#include "node/identity/provision.hpp"
#include "node/runtime/threaded_runtime.hpp"
#include "node/transport/transport.hpp"

namespace tieline::node::harness {

inline constexpr ReplicaId a0{CenterId{1}, 0};
inline constexpr ReplicaId a1{CenterId{1}, 1};
inline constexpr ReplicaId b0{CenterId{2}, 0};
inline constexpr ReplicaId b1{CenterId{2}, 1};

/// A run of ports that no other test takes, even while nothing listens there. Tests run side by side in many
/// processes, so the claim is an abstract socket's name, which ends with its process.
class PortClaim {
 public:
  explicit PortClaim(std::size_t replicas) {
    for (boost::system::error_code taken = boost::asio::error::address_in_use; taken;) {
      first_ = place_replicas(replicas, {}).front().peer_port;
      if (name_.bind({std::string(1, '\0') + "tieline-test-ports-" + std::to_string(first_)}, taken) &&
          taken != boost::asio::error::address_in_use) {
        throw boost::system::system_error(taken);
      }
    }
  }

  [[nodiscard]] std::uint16_t first() const { return first_; }

 private:
  static inline boost::asio::io_context context;
  boost::asio::local::stream_protocol::acceptor name_{context, boost::asio::local::stream_protocol()};
  std::uint16_t first_ = 0;
};

/// The folder of a federation with centers `a` and `b`, of two replicas each.
class Scratch {
 public:
  explicit Scratch(Placement placement = {}, const Settings& settings = {}) {
    spdlog::default_logger();  // Made before any thread starts, as in a node: the sanitizer cannot see the library's
                               // lock.
    std::string name = std::filesystem::temp_directory_path() / "tieline-test-XXXXXX";
    folder_ = std::filesystem::canonical(mkdtemp(name.data()));
    placement.base_port = placement.base_port.value_or(ports_.first());
    provision_federation(folder_, {{{a0.center, "a", 2}, {b0.center, "b", 2}}}, settings, placement);
  }
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  ~Scratch() { std::filesystem::remove_all(folder_); }

  [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }
  [[nodiscard]] std::filesystem::path center(CenterId id) const {
    return center_folder(folder_, id == a0.center ? "a" : "b");
  }
  [[nodiscard]] NodeConfig config(ReplicaId replica) const {
    return read_node_config(SettingsText::read(replica_file(center(replica.center), replica.index)));
  }

 private:
  PortClaim ports_{4};
  std::filesystem::path folder_;
};

/// The transport never looks inside an envelope, so any field will do for a payload.
template <typename Envelope>
Envelope wrap(const std::string& payload) {
  constexpr int unused_field = 1000;
  Envelope envelope;
  Envelope::GetReflection()->MutableUnknownFields(&envelope)->AddLengthDelimited(unused_field, payload);
  return envelope;
}

template <typename Envelope>
const std::string& unwrap(const Envelope& envelope) {
  return Envelope::GetReflection()->GetUnknownFields(envelope).field(0).length_delimited();
}

/// The patience is for a busy machine. Nothing should come near it.
inline bool eventually(const std::function<bool()>& holds) {
  const auto give_up = std::chrono::steady_clock::now() + std::chrono::seconds(60);
  while (!holds()) {
    if (std::chrono::steady_clock::now() > give_up) {
      return false;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return true;
}

/// A transport with a protocol thread.
class Station {
 public:
  using Heard = std::function<void(ReplicaId from, bool from_sibling, const std::string& payload)>;

  Station(NodeConfig config, const Heard& heard)
      : config_(std::move(config)),
        transport_(Transport::start(
            config_, metrics_,
            {.loop = runtime_.context(),
             .clock = runtime_.clock(),
             .certificates = certificates_,
             .from_peer = [heard](ReplicaId from, const wire::PeerEnvelope& in) { heard(from, false, unwrap(in)); },
             .from_sibling = [heard](ReplicaId from,
                                     const wire::CenterEnvelope& in) { heard(from, true, unwrap(in)); }})),
        thread_([this] { runtime_.run(); }) {}
  ~Station() { runtime_.stop(); }

  [[nodiscard]] Link<wire::PeerEnvelope>& peers() const { return transport_->peers(); }
  [[nodiscard]] Link<wire::CenterEnvelope>& siblings() const { return transport_->siblings(); }
  [[nodiscard]] const Metrics& metrics() const { return metrics_; }
  void send(ReplicaId to, const std::string& payload) const { peers().send(to, wrap<wire::PeerEnvelope>(payload)); }
  void post(Task task) { runtime_.post(std::move(task)); }
  [[nodiscard]] bool reaches(ReplicaId peer) const {
    return eventually([&] { return peers().connected(peer); });
  }

 private:
  NodeConfig config_;
  Metrics metrics_;
  KnownCertificates certificates_{config_};
  ThreadedRuntime runtime_{1};
  std::unique_ptr<Transport> transport_;
  std::jthread thread_;
};

}  // namespace tieline::node::harness
