#pragma once

#include <grpcpp/channel.h>

#include <memory>
#include <string>

#include "node/settings/config.hpp"
#include "node/transport/peer_channel.hpp"
#include "node/transport/terms.hpp"

namespace tieline::node {

/// A connection that accepts only `peer` at its other end, vouched for by the authority of the peer's own center.
std::shared_ptr<grpc::Channel> make_channel(const NodeConfig& config, ReplicaId peer);

/// Keeps a conduit supplied with a stream to one peer, until the loop stops. For the network thread only.
class Dialer {
 public:
  Dialer(NetworkLoop& loop, std::shared_ptr<grpc::Channel> channel, Service service, Conduit& conduit,
         std::string peer_name)
      : loop_(loop),
        channel_(std::move(channel)),
        service_(service),
        conduit_(conduit),
        peer_name_(std::move(peer_name)) {}

  void dial();
  void cancel();

 private:
  class Call;

  void await_welcome(const std::shared_ptr<Call>& call);
  void finish(const std::shared_ptr<Call>& call);

  NetworkLoop& loop_;
  std::shared_ptr<grpc::Channel> channel_;
  Service service_;
  Conduit& conduit_;
  std::string peer_name_;
  std::weak_ptr<Call> call_;
  std::string last_refusal_;  ///< Logged once, not at every attempt.
};

}  // namespace tieline::node
