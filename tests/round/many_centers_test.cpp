// A federation of so many centers that its traffic is thinned. Times are simulated, so they do not vary.

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "round/phases.hpp"
#include "round/pin.hpp"

namespace tieline::round::testing {
namespace {

constexpr int centers = 36;
constexpr Federation::Shape many{
    .centers = centers, .buses = 15 * centers, .outages = 3 * centers, .ties_per_center = 2, .deadline = 30s};

/// The fields that lead to a message's content, such as "round.request.question".
std::string kind_of(const google::protobuf::Message& message, int levels = 3) {
  const auto* type = message.GetDescriptor();
  const auto* field = type->real_oneof_decl_count() > 0
                          ? message.GetReflection()->GetOneofFieldDescriptor(message, type->oneof_decl(0))
                          : nullptr;
  field = field != nullptr ? field : type->FindFieldByName("common");
  if (field == nullptr || levels == 0) {
    return "";
  }
  const std::string rest =
      field->message_type() == nullptr
          ? ""
          : kind_of(message.GetReflection()->GetMessage(message, field), levels - (field->name() == "common" ? 0 : 1));
  return field->name() == "common" ? rest : field->name() + (rest.empty() ? "" : "." + rest);
}

class ManyCenters : public ::testing::Test {
 protected:
  ManyCenters() {
    spread_out(federation);
    federation.world().conditions().compute = {5ms, 60ms};
    publish_ms();
    usual_ms = publish_ms();
  }

  double publish_ms() {
    const Duration began = federation.world().elapsed();
    ++snapshot;
    for (const Center& center : federation.membership().centers) {
      federation.submit_rival(snapshot, center.id, federation.inputs().readings(center.id, 1));
    }
    EXPECT_TRUE(federation.outcome(snapshot).has_published());
    const Duration took = federation.world().elapsed() - began;
    federation.world().run_for(1s);
    return ms(took);
  }

  /// `fault` is given the sender and the receiver of the phase's first message.
  void expect_cost_in_each_phase(double most_ms, const std::function<void(ReplicaId, ReplicaId)>& fault) {
    for (const Phase& phase : all_phases) {
      federation.on_first(phase.match(), [&](ReplicaId from, ReplicaId to, const auto&) { fault(from, to); });
      const double cost_ms = publish_ms() - usual_ms;
      fmt::print("{}: {:.0f} ms more than {:.0f}\n", phase.name, cost_ms, usual_ms);
      EXPECT_LT(cost_ms, most_ms) << phase;
      federation.world().heal();
      for (const ReplicaId id : federation.membership().replicas()) {
        federation.machine(id).resume();
        federation.machine(id).start();
      }
      ASSERT_TRUE(federation.await_ready(20s));
      publish_ms();
    }
    federation.audit(snapshot - 1);
  }

  Federation federation{1, many};
  int snapshot = 0;
  double usual_ms = 0;
};

TEST_F(ManyCenters, SendLittleButQuestionsAndAnswers) {
  std::map<std::string, int> sent;
  const auto count = [&](ReplicaId, ReplicaId, const auto& envelope) {
    ++sent[kind_of(envelope)];
    return false;
  };
  federation.peers().drop_if(count);
  federation.siblings().drop_if(count);
  publish_ms();
  fmt::print("{}\n", sent);
  EXPECT_LT(sent["round.probe"], sent["round.request.question"] * 2 / 3);
  EXPECT_EQ(sent["round.announcement"], many.replicas * centers * (centers - 1));
  EXPECT_EQ(sent["round.request.equivalent"], centers * (centers - 1));
  EXPECT_LT(sent["intra_center.request.equivalent"], sent["round.request.equivalent"] / 2);
}

TEST(ManyCentersWithASlowOne, AskTheOthersSeveralQuestionsAtOnce) {
  constexpr CenterId owner{1};
  Federation federation(
      1, {.centers = 20, .replicas = 1, .buses = 300, .outages = 60, .ties_per_center = 2, .deadline = 60s});
  spread_out(federation);
  grid::Model model = federation.inputs().models().at(owner);
  for (int copy = 0; copy < 1500; ++copy) {
    grid::Outage outage = model.outages.front();
    outage.id = std::to_string(copy);
    model.outages.push_back(std::move(outage));
  }
  federation.add_model(owner, model);
  int questions = 0;
  std::set<Duration> departures;
  federation.peers().drop_if([&](ReplicaId from, ReplicaId to, const wire::PeerEnvelope& envelope) {
    if (from.center == owner && to.center == CenterId{3} && envelope.round().request().question().has_batch()) {
      ++questions;
      departures.insert(federation.world().elapsed());
    }
    const bool is_slow = from.center == CenterId{2};
    if (is_slow) {
      federation.world().after(200ms, [=, &federation] { federation.peers().inject(from, to, envelope); });
    }
    return is_slow;
  });
  for (const int snapshot : {1, 2}) {
    questions = 0;
    departures.clear();
    federation.submit_everywhere(snapshot);
    ASSERT_TRUE(federation.outcome(snapshot).has_published());
  }
  EXPECT_GT(questions, 2 * departures.size());
}

TEST_F(ManyCenters, LoseLittleTimeToAKilledReplica) {
  expect_cost_in_each_phase(1000, [&](ReplicaId from, ReplicaId) { federation.machine(from).crash(); });
}

// All its replicas have missed the base, so none may leave the work to the others.
TEST_F(ManyCenters, SolveOnceMoreAtTheUsualPaceAfterAWholeCenterRestarts) {
  const CenterId center = federation.membership().centers[7].id;
  federation.on_first(outages.match(), [&](ReplicaId, ReplicaId, const auto&) {
    federation.each_replica_of(center, &simulation::Machine::restart);
  });
  const double took_ms = publish_ms();
  fmt::print("{:.0f} ms for {:.0f}\n", took_ms, usual_ms);
  EXPECT_LT(took_ms, 2 * usual_ms + 1000);
  federation.audit(snapshot);
}

TEST_F(ManyCenters, LoseLittleTimeToAPausedCombiner) {
  expect_cost_in_each_phase(1000, [&](ReplicaId, ReplicaId) {
    federation.machine(rendezvous_order(SnapshotId(snapshot), federation.membership()).front()).pause();
  });
}

TEST_F(ManyCenters, LoseLittleTimeToAPausedReplicaInEach) {
  expect_cost_in_each_phase(2000, [&](ReplicaId from, ReplicaId) {
    for (const Center& center : federation.membership().centers) {
      federation.machine({center.id, (from.index + raw(center.id) + 2 * raw(from.center)) % 3}).pause();
    }
  });
}

// No sibling sees anything wrong, so the two must find it out by themselves.
TEST_F(ManyCenters, LoseLittleTimeToACutBetweenTwoReplicas) {
  expect_cost_in_each_phase(2000, [&](ReplicaId from, ReplicaId to) {
    federation.world().partition(std::span(&from, 1), std::span(&to, 1));
  });
}

TEST_F(ManyCenters, LoseLittleTimeToAReplicaThatReachesOnlyItsSiblings) {
  expect_cost_in_each_phase(3000, [&](ReplicaId from, ReplicaId) {
    std::vector<ReplicaId> others = federation.membership().replicas();
    std::erase_if(others, [&](ReplicaId id) { return id.center == from.center; });
    federation.world().partition(std::span(&from, 1), others);
  });
}

}  // namespace
}  // namespace tieline::round::testing
