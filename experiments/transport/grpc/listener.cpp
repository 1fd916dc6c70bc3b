#include "node/transport/listener.hpp"

#include <fmt/format.h>
#include <grpc/grpc_security_constants.h>
#include <grpcpp/security/server_credentials.h>
#include <grpcpp/server_builder.h>
#include <spdlog/spdlog.h>

#include "base/check.hpp"
#include "node/identity/certificates.hpp"

namespace tieline::node {
namespace {

// A refused peer tries five times a second.
constexpr Duration complaint_gap = std::chrono::seconds(5);
constexpr int handshake_timeout_ms = 10000;

std::shared_ptr<grpc::ServerCredentials> credentials(const NodeConfig& config) {
  grpc::SslServerCredentialsOptions options(GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  for (const auto& [center, card] : config.federation.cards) {
    options.pem_root_certs += card.authority_pem + "\n";
  }
  options.pem_key_cert_pairs.push_back({config.private_key_pem, config.certificate_pem});
  return grpc::SslServerCredentials(options);
}

std::optional<ReplicaId> caller(const FederationConfig& federation, const grpc::ServerContext& context) {
  const auto certificates = context.auth_context()->FindPropertyValues(GRPC_X509_PEM_CERT_PROPERTY_NAME);
  return certificates.size() == 1 ? identify(federation, {certificates[0].data(), certificates[0].size()})
                                  : std::nullopt;
}

}  // namespace

class Listener::Call final : public Stream {
 public:
  void read(wire::Frame& frame, void* tag) override { stream.Read(&frame, tag); }
  void write(const wire::Frame& frame, void* tag) override { stream.Write(frame, tag); }
  void cancel() override { context.TryCancel(); }

  grpc::ServerContext context;
  grpc::ServerAsyncReaderWriter<wire::Frame, wire::Frame> stream{&context};
};

Listener::Listener(const NodeConfig& config, Events events) : config_(config), events_(std::move(events)) {
  Address address = config.card().replicas.at(config.self.index);
  if (!address.is_loopback()) {
    address.host = "::";  // The name that peers use may be a gateway's, or resolve to loopback on this machine.
  }
  grpc::ServerBuilder builder;
  for (const auto& [name, value] : connection_options) {
    builder.AddChannelArgument(name, value);
  }
  builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);  // Or a replica started twice would share its port.
  builder.AddChannelArgument(GRPC_ARG_SERVER_HANDSHAKE_TIMEOUT_MS, handshake_timeout_ms);
  builder.AddListeningPort(address.text(), credentials(config));
  builder.RegisterService(&peer_service_);
  builder.RegisterService(&center_service_);
  loop_ = std::make_unique<NetworkLoop>(builder.AddCompletionQueue());
  server_ = builder.BuildAndStart();
  if (!server_) {
    throw InputError(fmt::format("cannot listen for peers on {}; is the port in use?", address.text()));
  }
  await_stream(Service::peer);
  await_stream(Service::center);
}

void Listener::shut_down() {
  server_->Shutdown(gpr_inf_past(GPR_CLOCK_MONOTONIC));
}

void Listener::await_stream(Service service) {
  const auto call = std::make_shared<Call>();
  void* tag = loop_->tag([this, service, call](bool ok) {
    if (ok && !loop_->stopping()) {
      await_stream(service);
      examine(service, call);
    }
  });
  if (service == Service::peer) {
    peer_service_.RequestExchange(&call->context, &call->stream, loop_->queue(), loop_->queue(), tag);
  } else {
    center_service_.RequestExchange(&call->context, &call->stream, loop_->queue(), loop_->queue(), tag);
  }
}

void Listener::examine(Service service, const std::shared_ptr<Call>& call) {
  const std::optional<ReplicaId> peer = caller(config_.federation, call->context);
  const std::string version = stated_version(call->context.client_metadata());
  if (!peer || peer == config_.self) {
    refuse(call, grpc::UNAUTHENTICATED, "the certificate was not issued to another replica by its own center");
  } else if (service == Service::center && peer->center != config_.self.center) {
    refuse(call, grpc::PERMISSION_DENIED, "this service is for the center's own replicas");
  } else if (version != protocol_version) {
    refuse(
        call, grpc::FAILED_PRECONDITION,
        fmt::format("the caller speaks protocol version {}, and this replica version {}", version, protocol_version));
  } else {
    call->context.AddInitialMetadata(protocol_header, protocol_version);
    call->stream.SendInitialMetadata(loop_->tag([this, from = *peer, service, call](bool ok) {
      if (ok && !loop_->stopping()) {
        events_.admitted(from, service, call);
      }
    }));
  }
}

void Listener::refuse(const std::shared_ptr<Call>& call, grpc::StatusCode code, const std::string& cause) {
  if (const Instant now = std::chrono::steady_clock::now(); now >= next_complaint_) {
    next_complaint_ = now + complaint_gap;
    spdlog::warn("event=peer_refused address={} cause=\"{}\"", call->context.peer(), cause);
  }
  events_.refused();
  call->stream.Finish({code, cause}, loop_->tag([call](bool) {}));
}

}  // namespace tieline::node
