#include "node/transport/handshake_gate.hpp"

#include <gtest/gtest.h>

namespace tieline::node {
namespace {

TEST(HandshakeGate, AdmitsAsManyAsHaveEnded) {
  boost::asio::io_context loop;
  HandshakeGate gate(loop, 4);
  std::vector<HandshakeGate::Done> begun;
  for (int caller = 0; caller < 10; ++caller) {
    gate.await_turn([&](HandshakeGate::Done done) { begun.push_back(std::move(done)); });
  }
  ASSERT_EQ(begun.size(), 4);
  begun[0]();
  begun[0]();
  loop.run_one();
  EXPECT_EQ(begun.size(), 5);
}

TEST(HandshakeGate, HandshakesThatHangKeepNobodyOutForGood) {
  boost::asio::io_context loop;
  HandshakeGate gate(loop, 2);
  int begun = 0;
  for (int caller = 0; caller < 5; ++caller) {
    gate.await_turn([&](const HandshakeGate::Done&) { ++begun; });
  }
  const Instant began_at = std::chrono::steady_clock::now();
  loop.run();
  EXPECT_EQ(begun, 5);
  EXPECT_GE(std::chrono::steady_clock::now() - began_at, 2 * HandshakeGate::longest_turn);
}

TEST(HandshakeGate, IsNarrowOnlyInALargeFederation) {
  EXPECT_GE(HandshakeGate::width_for(41), 41);
  EXPECT_LT(HandshakeGate::width_for(299), 10);
  EXPECT_EQ(HandshakeGate::width_for(899), 4);
}

}  // namespace
}  // namespace tieline::node
