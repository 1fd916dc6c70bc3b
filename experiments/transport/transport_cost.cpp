// What one message costs between two replicas on loopback, both ends together, over three carriers with the same
// certificates: the node's gRPC streams, one gRPC call per round trip, and bare TLS with blocking sockets.

#include <fmt/format.h>
#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/security/server_credentials.h>
#include <grpcpp/server_builder.h>
#include <spdlog/spdlog.h>

#include <boost/asio.hpp>
#include <boost/asio/ssl.hpp>
#include <ctime>
#include <future>
#include <semaphore>

#include "node/harness.hpp"
#include "node/transport/dialer.hpp"

namespace tieline::node::harness {
namespace {

constexpr int round_trips = 3000;

void measure(std::string_view carrier, std::size_t bytes, const Task& all_round_trips) {
  const Instant began = std::chrono::steady_clock::now();
  const std::clock_t cpu_us = std::clock();
  all_round_trips();
  const std::chrono::duration<double, std::micro> taken = std::chrono::steady_clock::now() - began;
  fmt::print("{:<22} {:>7} bytes  {:7.1f} us per message  {:7.1f} us of CPU\n", carrier, bytes,
             taken.count() / (2 * round_trips), static_cast<double>(std::clock() - cpu_us) / (2 * round_trips));
}

void streams(const Scratch& scratch, const std::string& payload, int in_flight) {
  std::binary_semaphore finished(0);
  int answered = 0;
  const Station echo(scratch.config(b0), [&](ReplicaId from, bool, const std::string& in) { echo.send(from, in); });
  const Station caller(scratch.config(a0), [&](ReplicaId from, bool, const std::string& in) {
    if (++answered == round_trips) {
      finished.release();
    } else if (answered + in_flight <= round_trips) {
      caller.send(from, in);
    }
  });
  std::ignore = caller.reaches(b0);
  measure(fmt::format("stream, {} in flight", in_flight), payload.size(), [&] {
    for (int index = 0; index < in_flight; ++index) {
      caller.send(b0, std::to_string(index) + payload);
    }
    finished.acquire();
  });
}

class Echo final : public grpc::CallbackGenericService {
  struct Reactor final : grpc::ServerGenericBidiReactor {
    Reactor() { StartRead(&message); }
    void OnReadDone(bool) override { StartWriteAndFinish(&message, {}, {}); }
    void OnDone() override { delete this; }
    grpc::ByteBuffer message;
  };
  grpc::ServerGenericBidiReactor* CreateReactor(grpc::GenericCallbackServerContext*) override { return new Reactor; }
};

void calls(const Scratch& scratch, const std::string& payload) {
  const NodeConfig config = scratch.config(b0);
  grpc::SslServerCredentialsOptions options(GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  options.pem_root_certs = scratch.config(a0).card().authority_pem;
  options.pem_key_cert_pairs.push_back({config.private_key_pem, config.certificate_pem});
  Echo echo;
  const auto server = grpc::ServerBuilder()
                          .AddListeningPort(config.card().replicas[0].text(), grpc::SslServerCredentials(options))
                          .RegisterCallbackGenericService(&echo)
                          .BuildAndStart();
  grpc::GenericStub stub(make_channel(scratch.config(a0), b0));
  measure("call", payload.size(), [&] {
    for (int trip = 0; trip < round_trips; ++trip) {
      const grpc::Slice slice(payload);
      const grpc::ByteBuffer request(&slice, 1);
      grpc::ByteBuffer answer;
      grpc::ClientContext context;
      std::promise<bool> done;
      stub.UnaryCall(&context, "/echo", {}, &request, &answer,
                     [&](const grpc::Status& status) { done.set_value(status.ok()); });
      if (!done.get_future().get()) {
        throw std::runtime_error("a call failed");
      }
    }
  });
}

void bare_tls(const Scratch& scratch, const std::string& payload) {
  namespace asio = boost::asio;
  using asio::ip::tcp;
  const NodeConfig config = scratch.config(b0);
  asio::io_context io;
  asio::ssl::context tls(asio::ssl::context::tlsv13);
  tls.use_certificate_chain(asio::buffer(config.certificate_pem));
  tls.use_private_key(asio::buffer(config.private_key_pem), asio::ssl::context::pem);
  tcp::acceptor acceptor(io, {asio::ip::address_v4::loopback(), 0});
  asio::ssl::stream<tcp::socket> client(io, tls);
  client.next_layer().connect(acceptor.local_endpoint());
  asio::ssl::stream<tcp::socket> server(acceptor.accept(), tls);
  client.next_layer().set_option(tcp::no_delay(true));
  server.next_layer().set_option(tcp::no_delay(true));
  const std::jthread echo([&] {
    server.handshake(asio::ssl::stream_base::server);
    std::string message = payload;
    for (int trip = 0; trip < round_trips; ++trip) {
      asio::read(server, asio::buffer(message));
      asio::write(server, asio::buffer(message));
    }
  });
  client.handshake(asio::ssl::stream_base::client);
  measure("bare TLS", payload.size(), [&] {
    std::string message = payload;
    for (int trip = 0; trip < round_trips; ++trip) {
      asio::write(client, asio::buffer(message));
      asio::read(client, asio::buffer(message));
    }
  });
}

}  // namespace
}  // namespace tieline::node::harness

int main() try {
  using namespace tieline::node::harness;
  spdlog::set_level(spdlog::level::warn);
  const Scratch scratch;
  for (const std::size_t bytes : {1'000, 15'000, 200'000}) {
    const std::string payload(bytes, 'x');
    streams(scratch, payload, 1);
    streams(scratch, payload, 16);
    calls(scratch, payload);
    bare_tls(scratch, payload);
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
