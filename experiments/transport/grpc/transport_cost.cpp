// What one message costs between two processes on loopback, over three carriers with the same certificates: the node's
// gRPC streams, one gRPC call per round trip, and bare TLS on blocking sockets.

#include <absl/synchronization/mutex.h>
#include <fmt/format.h>
#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/security/server_credentials.h>
#include <grpcpp/server_builder.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <boost/asio.hpp>
#include <boost/asio/ssl.hpp>
#include <ctime>
#include <semaphore>

#include "base/check.hpp"
#include "node/harness.hpp"
#include "node/transport/dialer.hpp"

namespace tieline::node::harness {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr int round_trips = 3000;

/// In a round trip the caller sends one message and receives one, so its CPU time is that of one message's two ends.
void measure(std::string_view carrier, std::size_t bytes, const Task& all_round_trips) {
  const Instant began = std::chrono::steady_clock::now();
  const std::clock_t cpu_us = std::clock();
  all_round_trips();
  const std::chrono::duration<double, std::micro> taken = std::chrono::steady_clock::now() - began;
  fmt::print("{:<22} {:>7} bytes  {:7.1f} us per message  {:7.1f} us of CPU\n", carrier, bytes,
             taken.count() / (2 * round_trips), static_cast<double>(std::clock() - cpu_us) / round_trips);
}

pid_t in_child(const Task& task) {
  const pid_t child = fork();
  if (child == 0) {
    task();
    std::fflush(stdout);
    _exit(0);
  }
  return child;
}

/// Each end needs a process of its own, as all of gRPC in one process shares one poller.
void converse(const Task& echo, const Task& caller) {
  const pid_t echoing = in_child(echo);
  std::this_thread::sleep_for(std::chrono::milliseconds(300));
  waitpid(in_child(caller), nullptr, 0);
  kill(echoing, SIGKILL);
  waitpid(echoing, nullptr, 0);
}

void echo_streams(const NodeConfig& config) {
  const Station echo(config, [&](ReplicaId from, bool, const std::string& in) { echo.send(from, in); });
  pause();
}

void call_streams(const NodeConfig& config, const std::string& payload, int in_flight) {
  std::binary_semaphore finished(0);
  int answered = 0;
  const Station caller(config, [&](ReplicaId from, bool, const std::string& in) {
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

void await(grpc::CompletionQueue& queue) {
  void* tag = nullptr;
  bool ok = false;
  queue.Next(&tag, &ok);
}

void echo_calls(const NodeConfig& config) {
  grpc::SslServerCredentialsOptions options(GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  options.pem_root_certs = config.federation.cards.at(a0.center).authority_pem;
  options.pem_key_cert_pairs.push_back({config.private_key_pem, config.certificate_pem});
  grpc::AsyncGenericService service;
  grpc::ServerBuilder builder;
  builder.AddListeningPort(config.card().replicas[0].text(), grpc::SslServerCredentials(options));
  const auto queue = builder.RegisterAsyncGenericService(&service).AddCompletionQueue();
  const auto server = builder.BuildAndStart();
  for (int trip = 0; trip < round_trips; ++trip) {
    grpc::GenericServerContext context;
    grpc::GenericServerAsyncReaderWriter call(&context);
    grpc::ByteBuffer message;
    service.RequestCall(&context, &call, queue.get(), queue.get(), &call);
    await(*queue);
    call.Read(&message, &call);
    await(*queue);
    call.WriteAndFinish(message, {}, {}, &call);
    await(*queue);
  }
  pause();
}

void call_calls(const NodeConfig& config, const std::string& payload) {
  grpc::GenericStub stub(make_channel(config, b0));
  grpc::CompletionQueue queue;
  measure("call", payload.size(), [&] {
    for (int trip = 0; trip < round_trips; ++trip) {
      const grpc::Slice slice(payload);
      grpc::ByteBuffer answer;
      grpc::ClientContext context;
      grpc::Status status;
      const auto call = stub.PrepareUnaryCall(&context, "/echo", grpc::ByteBuffer(&slice, 1), &queue);
      call->StartCall();
      call->Finish(&answer, &status, &status);
      await(queue);
      check(status.ok(), "a call is answered");
    }
  });
}

void bare_tls(const NodeConfig& config, std::string message, bool echoes) {
  asio::io_context io;
  asio::ssl::context tls(asio::ssl::context::tlsv13);
  tls.use_certificate_chain(asio::buffer(config.certificate_pem));
  tls.use_private_key(asio::buffer(config.private_key_pem), asio::ssl::context::pem);
  const tcp::endpoint address(asio::ip::address_v4::loopback(), config.card().replicas[0].port);
  asio::ssl::stream<tcp::socket> stream(io, tls);
  echoes ? tcp::acceptor(io, address).accept(stream.next_layer()) : stream.next_layer().connect(address);
  stream.next_layer().set_option(tcp::no_delay(true));
  stream.handshake(echoes ? asio::ssl::stream_base::server : asio::ssl::stream_base::client);
  const Task converse = [&] {
    for (int turn = 0; turn < 2 * round_trips; ++turn) {
      (turn % 2 == 0) == echoes ? asio::read(stream, asio::buffer(message))
                                : asio::write(stream, asio::buffer(message));
    }
  };
  echoes ? converse() : measure("bare TLS", message.size(), converse);
}

}  // namespace
}  // namespace tieline::node::harness

int main() try {
  using namespace tieline::node::harness;
  spdlog::set_level(spdlog::level::warn);
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  const Scratch scratch;
  const auto caller = scratch.config(a0);
  const auto echo = scratch.config(b0);
  for (const std::size_t bytes : {1'000, 15'000, 200'000}) {
    const std::string payload(bytes, 'x');
    for (const int in_flight : {1, 16}) {
      converse([&] { echo_streams(echo); }, [&] { call_streams(caller, payload, in_flight); });
    }
    converse([&] { echo_calls(echo); }, [&] { call_calls(caller, payload); });
    converse([&] { bare_tls(echo, payload, true); }, [&] { bare_tls(echo, payload, false); });
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
