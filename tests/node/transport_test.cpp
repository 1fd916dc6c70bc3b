#include <gmock/gmock.h>

#include <atomic>
#include <boost/asio/read.hpp>
#include <boost/endian/buffers.hpp>
#include <future>
#include <mutex>
#include <set>

#include "base/check.hpp"
#include "node/harness.hpp"
#include "node/identity/certificates.hpp"
#include "node/transport/connection.hpp"

namespace tieline::node::harness {
namespace {

namespace asio = boost::asio;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::string_view hung_up = "hung up";

struct Letter {
  ReplicaId from;
  bool from_sibling = false;
  std::string payload;

  bool operator==(const Letter&) const = default;
};

class Mailbox {
 public:
  Station::Heard slot() {
    return [this](ReplicaId from, bool from_sibling, const std::string& payload) {
      const std::scoped_lock lock(mutex_);
      letters_.push_back({from, from_sibling, payload});
    };
  }
  /// All that has come, once that is at least `count`.
  std::vector<Letter> await(std::size_t count) {
    eventually([&] {
      const std::scoped_lock lock(mutex_);
      return letters_.size() >= count;
    });
    const std::scoped_lock lock(mutex_);
    return letters_;
  }

 private:
  std::mutex mutex_;
  std::vector<Letter> letters_;
};

class TransportTest : public testing::Test {
 protected:
  Station& start(ReplicaId replica) { return start(scratch.config(replica)); }
  Station& start(const NodeConfig& config) {
    return stations.try_emplace(config.self, config, mail[config.self].slot()).first->second;
  }

  [[nodiscard]] Credential authority(CenterId center) const {
    return {read_file(authority_file(scratch.center(center))),
            read_file(scratch.center(center) / "keys/authority.key")};
  }
  [[nodiscard]] Credential own(ReplicaId replica) const {
    const NodeConfig config = scratch.config(replica);
    return {config.certificate_pem, config.private_key_pem};
  }

  /// Sends b1 a greeting, and `bytes` without waiting for the reply. Gives the reply's refusal, or `hung_up` for none.
  /// With `await_end` it returns only once b1 has hung up.
  std::string send_to_b1(const Credential& credential, const wire::Frame& first, const std::string& bytes,
                         bool await_end = false) {
    asio::ssl::context tls(asio::ssl::context::tlsv13);
    if (!credential.certificate_pem.empty()) {
      tls.use_certificate_chain(asio::buffer(credential.certificate_pem));
      tls.use_private_key(asio::buffer(credential.private_key_pem), asio::ssl::context::pem);
    }
    asio::io_context loop;
    asio::ssl::stream<Tcp::socket> stream(loop, tls);
    const Address address = scratch.config(b1).card().replicas[b1.index];
    stream.next_layer().connect({asio::ip::make_address(address.host), address.port});
    stream.handshake(asio::ssl::stream_base::client);
    boost::system::error_code failed;
    asio::write(stream, asio::buffer(encode(first) + bytes), failed);
    std::array<char, 1024> reply{};
    const std::size_t size = stream.read_some(asio::buffer(reply), failed);
    wire::Frame frame;
    if (failed || !frame.ParseFromArray(reply.data() + 4, static_cast<int>(size) - 4)) {
      return std::string(hung_up);
    }
    while (await_end && !failed) {
      stream.read_some(asio::buffer(reply), failed);
    }
    return frame.greeting().refusal();
  }

  std::string call_b1(wire::Service service, const Credential& credential, const std::string& payload,
                      std::uint32_t version = ledger::own_protocol()) {
    wire::Frame first = greeting(service);
    first.mutable_greeting()->set_protocol(version);
    wire::Frame frame;
    frame.add_envelopes(wrap<wire::PeerEnvelope>(payload).SerializeAsString());
    return send_to_b1(credential, first, encode(frame));
  }

  /// The same call with a true certificate arrives, and nothing has before it.
  void expect_only_a_true_caller_is_heard() {
    call_b1(wire::SERVICE_PEER, own(a0), "true");
    EXPECT_THAT(mail[b1].await(1), ElementsAre(Letter{a0, false, "true"}));
  }

  Scratch scratch;
  std::map<ReplicaId, Mailbox> mail;
  std::map<ReplicaId, Station> stations;
};

// Drawn without a claim, 200 of the usual 1,596 runs would all differ less than once in 100,000 tries.
TEST(TestFederations, NoTwoGetTheSamePorts) {
  const std::vector<Scratch> federations(200);
  std::set<std::uint16_t> ports;
  for (const Scratch& federation : federations) {
    ports.insert(federation.config(a0).card().replicas[0].port);
  }
  EXPECT_EQ(ports.size(), federations.size());
}

TEST_F(TransportTest, APeerThatStallsWithAFullWindowLosesNothing) {
  constexpr int letters = 40;
  const auto heard = mail[b1].slot();
  const Station receiver(scratch.config(b1), [&](ReplicaId from, bool from_sibling, const std::string& payload) {
    if (payload == "stall") {
      std::this_thread::sleep_for(std::chrono::seconds(8));
    }
    heard(from, from_sibling, payload.substr(0, 5));
  });
  const Station& sender = start(a0);
  ASSERT_TRUE(sender.reaches(b1));
  sender.send(b1, "stall");
  for (int number = 0; number < letters; ++number) {
    sender.send(b1, std::to_string(number) + std::string(1 << 20, ' '));
  }
  EXPECT_EQ(mail[b1].await(letters + 1).size(), letters + 1);
}

TEST_F(TransportTest, ABusyReplicaReadsAllThatHasArrivedInAFewTurns) {
  constexpr std::size_t letters = 100;
  std::promise<void> all_sent;
  std::atomic<bool> stalled = false;
  std::atomic<int> turns = 0;
  std::size_t heard = 0;
  std::function<void()> take_turn;
  const auto keep = mail[b1].slot();
  Station receiver(scratch.config(b1), [&](ReplicaId from, bool from_sibling, const std::string& payload) {
    if (heard++ == 0) {
      stalled = true;
      all_sent.get_future().wait_for(std::chrono::seconds(30));
      take_turn();
    }
    keep(from, from_sibling, payload);
  });
  take_turn = [&] {
    if (heard < letters) {  // The last may still be on its way.
      ++turns;
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
      receiver.post(take_turn);
    }
  };
  const Station& sender = start(a0);
  ASSERT_TRUE(sender.reaches(b1));
  sender.send(b1, "stall");
  ASSERT_TRUE(eventually([&] { return stalled.load(); }));
  // Each leaves before the next is sent, and so has a frame to itself.
  for (std::size_t number = 1; number <= letters; ++number) {
    sender.send(b1, std::to_string(number));
    ASSERT_TRUE(eventually([&] { return sender.metrics().federation_sent_messages.Value() > number; }));
  }
  all_sent.set_value();
  const std::vector<Letter> arrived = mail[b1].await(letters + 1);
  ASSERT_EQ(arrived.size(), letters + 1);
  for (std::size_t number = 1; number <= letters; ++number) {
    EXPECT_EQ(arrived[number].payload, std::to_string(number));
  }
  EXPECT_LT(turns, letters / 4);
}

// The kernel tells only when the last bytes came, so the time that such a ping lay unread would pass for distance.
TEST_F(TransportTest, APingWithMoreBehindItIsNotEchoed) {
  start(b1);
  asio::io_context loop;
  asio::ssl::context tls = peer_tls(scratch.config(a0));
  tls.set_verify_mode(asio::ssl::verify_none);
  asio::ssl::stream<Tcp::socket> stream(loop, tls);
  const Address address = scratch.config(b1).card().replicas[b1.index];
  stream.next_layer().connect({asio::ip::make_address(address.host), address.port});
  stream.handshake(asio::ssl::stream_base::client);
  const auto send = [&](const std::string& bytes) { asio::write(stream, asio::buffer(bytes)); };
  const auto ping = [](std::uint64_t us) {
    wire::Frame frame;
    frame.set_ping_us(us);
    return encode(frame);
  };
  wire::Frame frame;
  frame.add_envelopes(wrap<wire::PeerEnvelope>("letter").SerializeAsString());
  const std::string letter = encode(frame);
  std::size_t letters = 0;
  for (const std::string& ahead : {encode(greeting(wire::SERVICE_PEER)), std::string(), ping(1)}) {
    send(ahead + letter);
    mail[b1].await(++letters);
  }
  constexpr std::uint64_t lone_us = 1'000'000'000;
  while (frame.echo_us() == 0) {
    send(ping(lone_us));
    boost::endian::little_uint32_buf_t length(0);
    asio::read(stream, asio::buffer(&length, sizeof length));
    std::string bytes(length.value(), '\0');
    asio::read(stream, asio::buffer(bytes));
    ASSERT_TRUE(frame.ParseFromString(bytes));
  }
  EXPECT_GE(frame.echo_us(), lone_us);
}

TEST_F(TransportTest, AMulticastReachesLowerAndHigherReplicasAndTheSender) {
  const std::vector<ReplicaId> all = {a0, a1, b0, b1};
  for (const ReplicaId replica : all) {
    start(replica);
  }
  for (const ReplicaId replica : all) {
    ASSERT_TRUE(stations.at(a1).reaches(replica));
  }
  stations.at(a1).peers().send(all, wrap<wire::PeerEnvelope>("hello"));
  for (const ReplicaId replica : all) {
    EXPECT_THAT(mail[replica].await(1), ElementsAre(Letter{a1, false, "hello"}));
  }
}

TEST_F(TransportTest, OnlyBytesToOtherCentersCountAsTheFederations) {
  start(a1);
  start(b0);
  const Station& sender = start(a0);
  ASSERT_TRUE(sender.reaches(b0) && eventually([&] { return sender.siblings().connected(a1); }));
  sender.siblings().send(a1, wrap<wire::CenterEnvelope>(std::string(5000, 's')));
  sender.send(b0, std::string(1000, 'p'));
  sender.send(b0, "");
  EXPECT_THAT(mail[a1].await(1), ElementsAre(Letter{a0, true, std::string(5000, 's')}));
  mail[b0].await(2);
  EXPECT_THAT(sender.metrics().federation_sent_bytes.Value(), testing::AllOf(testing::Gt(1000), testing::Lt(1200)));
  EXPECT_GT(sender.metrics().center_sent_bytes.Value(), 5000);
}

TEST_F(TransportTest, AHundredMegabytesArriveWhole) {
  start(b0);
  ASSERT_TRUE(start(a0).reaches(b0));
  std::string bulk;
  bulk.resize(100'000'000);
  for (std::size_t index = 0; index < bulk.size(); ++index) {
    bulk[index] = static_cast<char>(index % 251);
  }
  stations.at(a0).send(b0, bulk);
  const std::vector<Letter> letters = mail[b0].await(1);
  ASSERT_EQ(letters.size(), 1);
  EXPECT_TRUE(letters[0].payload == bulk);
}

TEST_F(TransportTest, EitherEndMayStopAndReturn) {
  start(a0);
  start(b0);
  for (const auto& turn : {std::pair(a0, b0), std::pair(b0, a0)}) {
    const ReplicaId leaver = turn.first;
    const Station& stayer = stations.at(turn.second);
    ASSERT_TRUE(stayer.reaches(leaver));
    stations.erase(leaver);
    EXPECT_TRUE(eventually([&] { return !stayer.peers().connected(leaver); }));
    start(leaver);
    ASSERT_TRUE(stayer.reaches(leaver));
    stayer.send(leaver, "again");
    EXPECT_THAT(mail[leaver].await(1), ElementsAre(Letter{turn.second, false, "again"}));
  }
}

TEST_F(TransportTest, APortInUseIsRefused) {
  start(a0);
  const auto start_again = [&] { Station(scratch.config(a0), {}); };
  EXPECT_THAT(start_again, testing::ThrowsMessage<std::runtime_error>(HasSubstr("port in use")));
  // A service manager does not start a replica again after bad input.
  EXPECT_THAT(start_again, testing::Not(testing::Throws<InputError>()));
}

TEST_F(TransportTest, ACallerWithoutACertificateIsRefused) {
  start(b1);
  EXPECT_EQ(call_b1(wire::SERVICE_PEER, {}, "nobody"), hung_up);
  expect_only_a_true_caller_is_heard();
}

TEST_F(TransportTest, AStrangersCertificateIsRefused) {
  start(b1);
  const Credential stranger = issue_certificate(make_authority(a0.center), a0, "127.0.0.1");
  EXPECT_EQ(call_b1(wire::SERVICE_PEER, stranger, "stranger"), hung_up);
  expect_only_a_true_caller_is_heard();
}

TEST_F(TransportTest, OneCenterCannotCallInAnothersName) {
  start(b1);
  const Credential forged = issue_certificate(authority(a0.center), b0, "127.0.0.1");
  EXPECT_THAT(call_b1(wire::SERVICE_PEER, forged, "forged"), HasSubstr("not issued"));
  EXPECT_THAT(call_b1(wire::SERVICE_CENTER, forged, "forged"), HasSubstr("not issued"));
  EXPECT_EQ(stations.at(b1).metrics().refused_peers.Value(), 2);
  expect_only_a_true_caller_is_heard();
}

TEST_F(TransportTest, OneCenterCannotAnswerInAnothersName) {
  NodeConfig impostor = scratch.config(b0);
  const Credential forged = issue_certificate(authority(a0.center), b0, "127.0.0.1");
  impostor.certificate_pem = forged.certificate_pem;
  impostor.private_key_pem = forged.private_key_pem;
  start(impostor);
  start(b1);
  ASSERT_TRUE(start(a0).reaches(b1));
  std::this_thread::sleep_for(std::chrono::milliseconds(500));
  EXPECT_FALSE(stations.at(a0).peers().connected(b0));
  EXPECT_FALSE(stations.at(b0).peers().connected(a0));
}

TEST_F(TransportTest, TheCentersServiceRefusesOtherCenters) {
  start(b1);
  EXPECT_THAT(call_b1(wire::SERVICE_CENTER, own(a0), "outsider"), HasSubstr("own replicas"));
  call_b1(wire::SERVICE_CENTER, own(b0), "sibling");
  EXPECT_THAT(mail[b1].await(1), ElementsAre(Letter{b0, true, "sibling"}));
}

TEST_F(TransportTest, AnotherProtocolVersionIsRefusedByName) {
  start(b1);
  EXPECT_THAT(call_b1(wire::SERVICE_PEER, own(a0), "future", 77), HasSubstr("protocol version 77"));
  expect_only_a_true_caller_is_heard();
}

TEST_F(TransportTest, AnOverlongOrGarbledFrameEndsOnlyItsConnection) {
  start(b1);
  for (const std::string& bytes : {std::string("\xff\xff\xff\xff"), std::string("\x02\0\0\0\xff\xff", 6)}) {
    EXPECT_EQ(send_to_b1(own(a0), greeting(wire::SERVICE_PEER), bytes, true), "");
  }
  expect_only_a_true_caller_is_heard();
}

TEST_F(TransportTest, ASilentPeerIsDroppedAndAnIdleOneIsKept) {
  const Station& listener = start(b1);
  start(b0);
  ASSERT_TRUE(listener.reaches(b0));
  EXPECT_EQ(send_to_b1(own(a0), greeting(wire::SERVICE_PEER), "", true), "");
  EXPECT_TRUE(eventually([&] { return !listener.peers().connected(a0); }));
  const auto until = std::chrono::steady_clock::now() + std::chrono::seconds(1);
  EXPECT_TRUE(eventually([&] {
    EXPECT_TRUE(listener.peers().connected(b0));
    return std::chrono::steady_clock::now() > until;
  }));
}

}  // namespace
}  // namespace tieline::node::harness
