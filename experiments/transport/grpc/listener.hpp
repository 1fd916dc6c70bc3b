#pragma once

#include <grpcpp/server.h>

#include <functional>
#include <memory>
#include <string>

#include "node/settings/config.hpp"
#include "node/transport/peer_channel.hpp"
#include "node/transport/terms.hpp"
#include "proto/services.grpc.pb.h"

namespace tieline::node {

/// Takes peers' streams, and decides by its certificate alone who is at the other end of each.
class Listener {
 public:
  struct Events {
    std::function<void(ReplicaId, Service, std::shared_ptr<Stream>)> admitted;
    Task refused;
  };

  /// Listens before it returns. Throws InputError if the address cannot be used.
  Listener(const NodeConfig& config, Events events);

  /// The loop on which the events are called.
  [[nodiscard]] NetworkLoop& loop() { return *loop_; }
  /// Off the network thread, once the loop has been told to stop.
  void shut_down();

 private:
  class Call;

  void await_stream(Service service);
  void examine(Service service, const std::shared_ptr<Call>& call);
  void refuse(const std::shared_ptr<Call>& call, grpc::StatusCode code, const std::string& cause);

  const NodeConfig& config_;
  Events events_;
  wire::Peer::AsyncService peer_service_;
  wire::Center::AsyncService center_service_;
  std::unique_ptr<NetworkLoop> loop_;
  std::unique_ptr<grpc::Server> server_;
  Instant next_complaint_;
};

}  // namespace tieline::node
