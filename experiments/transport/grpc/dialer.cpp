#include "node/transport/dialer.hpp"

#include <grpcpp/create_channel.h>
#include <grpcpp/security/credentials.h>
#include <spdlog/spdlog.h>

#include "node/identity/certificates.hpp"
#include "proto/services.grpc.pb.h"

namespace tieline::node {
namespace {

// gRPC's own backoff grows to minutes, and would keep a returning center waiting.
constexpr int redial_ms = 200;
constexpr int connect_timeout_ms = 5000;
constexpr int name_lookup_gap_ms = 1000;

}  // namespace

std::shared_ptr<grpc::Channel> make_channel(const NodeConfig& config, ReplicaId peer) {
  grpc::ChannelArguments arguments;
  for (const auto& [name, value] : connection_options) {
    arguments.SetInt(name, value);
  }
  arguments.SetSslTargetNameOverride(certificate_name(peer));
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, redial_ms / 2);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, redial_ms);
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, connect_timeout_ms);  // Despite its name.
  arguments.SetInt(GRPC_ARG_DNS_MIN_TIME_BETWEEN_RESOLUTIONS_MS, name_lookup_gap_ms);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_SERVICE_CONFIG_DISABLE_RESOLUTION, 1);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  const Card& card = config.federation.cards.at(peer.center);
  const auto credentials = grpc::SslCredentials({card.authority_pem, config.private_key_pem, config.certificate_pem});
  return grpc::CreateCustomChannel("dns:///" + card.replicas.at(peer.index).text(), credentials, arguments);
}

class Dialer::Call final : public Stream {
 public:
  void read(wire::Frame& frame, void* tag) override { stream->Read(&frame, tag); }
  void write(const wire::Frame& frame, void* tag) override { stream->Write(frame, tag); }
  void cancel() override { context.TryCancel(); }

  grpc::ClientContext context;
  std::unique_ptr<grpc::ClientAsyncReaderWriter<wire::Frame, wire::Frame>> stream;
  grpc::Status status;
};

void Dialer::dial() {
  if (loop_.stopping()) {
    return;
  }
  const auto call = std::make_shared<Call>();
  call_ = call;
  call->context.set_wait_for_ready(true);
  call->context.AddMetadata(protocol_header, protocol_version);
  call->stream = service_ == Service::peer
                     ? wire::Peer::Stub(channel_).PrepareAsyncExchange(&call->context, loop_.queue())
                     : wire::Center::Stub(channel_).PrepareAsyncExchange(&call->context, loop_.queue());
  call->stream->StartCall(loop_.tag([this, call](bool ok) { ok ? await_welcome(call) : finish(call); }));
}

void Dialer::cancel() {
  if (const auto call = call_.lock()) {
    call->cancel();
  }
}

void Dialer::await_welcome(const std::shared_ptr<Call>& call) {
  call->stream->ReadInitialMetadata(loop_.tag([this, call](bool ok) {
    if (ok && !loop_.stopping() && stated_version(call->context.GetServerInitialMetadata()) == protocol_version) {
      last_refusal_.clear();
      conduit_.open(call, [this, call] { finish(call); });
    } else {
      finish(call);
    }
  }));
}

void Dialer::finish(const std::shared_ptr<Call>& call) {
  call->stream->Finish(&call->status, loop_.tag([this, call](bool) {
    const grpc::StatusCode code = call->status.error_code();
    const bool refused = code != grpc::UNAVAILABLE && code != grpc::CANCELLED;
    if (refused && call->status.error_message() != last_refusal_) {
      last_refusal_ = call->status.error_message();
      spdlog::error("event=refused_by_peer peer={} cause=\"{}\"", peer_name_, last_refusal_);
    }
    if (!loop_.stopping()) {
      loop_.after(std::chrono::milliseconds(refused ? redial_ms : redial_ms / 10), [this] { dial(); });
    }
  }));
}

}  // namespace tieline::node
