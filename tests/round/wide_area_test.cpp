// What centers do to wait less for each other across a wide area. Times are simulated, so they do not vary.

#include <gmock/gmock.h>

#include "round/batch_results.hpp"
#include "round/driver_windows.hpp"
#include "round/phases.hpp"
#include "round/pin.hpp"

namespace tieline::round::testing {
namespace {

constexpr CenterId owner{1};
constexpr Federation::Shape alone{.replicas = 1, .deadline = 60s};

/// Adds so many copies of the owner's first outage, and then some that part it from all its neighbours.
void lengthen_list(Federation& federation, int easy, int hard) {
  grid::Model model = federation.inputs().models().at(owner);
  grid::Outage parting;
  for (std::int32_t tie = 0; tie < std::ssize(model.grid.ties); ++tie) {
    parting.ties.push_back(tie);
  }
  if (hard > 0) {
    model.grid.buses[model.grid.ties.front().bus].type = grid::BusType::reference;
  }
  for (int copy = 0; copy < easy + hard; ++copy) {
    grid::Outage outage = copy < easy ? model.outages.front() : parting;
    outage.id = "copy-" + std::to_string(copy);
    model.outages.push_back(std::move(outage));
  }
  federation.add_model(owner, model);
}

std::map<std::uint32_t, center::BatchEffort>& efforts_at(Federation& federation, std::uint32_t index = 0) {
  return federation.replica({owner, index})->rounds().host().last_efforts;
}

peer::Assessment assessment_of(Federation& federation, int snapshot) {
  return federation.assessment_at({owner, 0}, federation.outcome(snapshot).published());
}

std::vector<std::string> serialised_outages(const peer::Assessment& assessment) {
  std::vector<std::string> outages;
  for (const peer::OutageResult& outage : assessment.outages()) {
    outages.push_back(outage.SerializeAsString());
  }
  return outages;
}

TEST(HeadStart, AllSiblingsLearnWhichOutagesWereHardAndBeginWithThem) {
  Federation federation(1, {});
  spread_out(federation);
  lengthen_list(federation, 0, 5);
  federation.publish(1);
  EXPECT_EQ(federation.counted("batch_began_with_hard_outages"), 0);
  for (const std::uint32_t index : {0, 1, 2}) {
    EXPECT_GE(efforts_at(federation, index).at(0).hard_size(), 5);
  }
  federation.publish(2);
  EXPECT_GT(federation.counted("batch_began_with_hard_outages"), 0);
}

TEST(HeadStart, NearCentersTakeNone) {
  Federation federation(1, alone);
  lengthen_list(federation, 0, 5);
  federation.publish(1);
  federation.publish(2);
  EXPECT_EQ(federation.counted("batch_began_with_hard_outages"), 0);
}

// Where the lanes' answers are slow, the general path ends first.
TEST(HeadStart, ChangesNoBitOfAnyResultWhicheverPathEndsFirst) {
  enum class Memory : std::uint8_t { none, all_hard, all_hard_and_lanes_slow };
  const auto results = [](Memory memory) {
    Federation federation(1, alone);
    spread_out(federation);
    lengthen_list(federation, 0, 5);
    federation.publish(1);
    efforts_at(federation).clear();
    const peer::Assessment first = assessment_of(federation, 1);
    for (const peer::OutageResult& outage : first.outages()) {
      if (memory != Memory::none) {
        efforts_at(federation)[0].add_hard(outage.key());
      }
    }
    const Duration until = federation.world().elapsed() + 3s;
    federation.peers().drop_if([&](ReplicaId, ReplicaId to, const wire::PeerEnvelope& envelope) {
      return memory == Memory::all_hard_and_lanes_slow && to.center == owner &&
             envelope.round().response().answer().has_batch() && federation.world().elapsed() < until;
    });
    federation.publish(2);
    EXPECT_EQ(efforts_at(federation).at(0).hard_size(), 5);
    return serialised_outages(assessment_of(federation, 2));
  };
  const std::vector<std::string> usual = results(Memory::none);
  EXPECT_EQ(results(Memory::all_hard), usual);
  EXPECT_EQ(results(Memory::all_hard_and_lanes_slow), usual);
}

TEST(BatchResults, KeepTheFastPathsResultAndRankTheOthersByTime) {
  const auto part = [](std::initializer_list<std::uint64_t> keys, std::uint64_t answer) {
    peer::Manifest manifest;
    manifest.add_used()->set_answer(answer);
    for (const std::uint64_t key : keys) {
      manifest.mutable_used(0)->add_outages(manifest.outages_size());
      manifest.add_outages()->set_key(key);
    }
    return share(std::move(manifest));
  };
  BatchResults results;
  results.add_hard(part({1, 2}, 10), 1s);
  results.add_hard(part({3}, 20), 2s);
  results.add(part({1}, 30));
  const auto [manifest, hard] = results.merge();
  EXPECT_THAT(hard, ::testing::ElementsAre(3, 2));
  std::vector<std::pair<std::uint64_t, std::uint64_t>> rests_on;
  for (const peer::UsedAnswer& used : manifest.used()) {
    for (const std::uint32_t position : used.outages()) {
      rests_on.emplace_back(manifest.outages(static_cast<int>(position)).key(), used.answer());
    }
  }
  EXPECT_THAT(rests_on, ::testing::UnorderedElementsAre(std::pair(1, 30), std::pair(2, 10), std::pair(3, 20)));
}

TEST(LongList, BeginsWithTheBatchThatTookLongest) {
  Federation federation(1, {.deadline = 60s});
  spread_out(federation);
  lengthen_list(federation, 8000, 0);
  federation.publish(1);
  const std::uint32_t last = efforts_at(federation).rbegin()->first;
  ASSERT_GT(last, 3 * batch_window);
  for (const std::uint32_t index : {0, 1, 2}) {
    efforts_at(federation, index).at(last).set_took_ms(60'000);
  }
  std::vector<std::uint32_t> given;
  federation.siblings().drop_if([&](ReplicaId from, ReplicaId to, const wire::CenterEnvelope& envelope) {
    if (from.center == owner && to.index == last % 3 && envelope.intra_center().request().has_batch()) {
      given.push_back(envelope.intra_center().request().batch());
    }
    return false;
  });
  federation.publish(2);
  EXPECT_EQ(given.at(0), last);
}

TEST(LongList, HasMoreBatchesUnderWayWhileCoresAreIdle) {
  for (const double load : {0.0, 2.0}) {
    Federation federation(1, alone);
    federation.world().conditions().between_centers = {100ms, 101ms};
    federation.world().conditions().load = load;
    lengthen_list(federation, 8000, 0);
    std::set<std::uint64_t> open;
    std::size_t most_open = 0;
    federation.peers().drop_if([&](ReplicaId from, ReplicaId to, const wire::PeerEnvelope& envelope) {
      const peer::RoundMessage& sent = envelope.round();
      if (from.center == owner && to.center == CenterId{2} && sent.request().question().has_batch()) {
        open.insert(sent.request().nonce());
      }
      open.erase(sent.response().nonce());
      most_open = std::max(most_open, open.size());
      return false;
    });
    federation.publish(1);
    EXPECT_EQ(most_open > batch_window, load < 1);
    EXPECT_LE(most_open, far_batch_window);
  }
}

TEST(LongList, SendsMostOfItsManifestBeforeItsEnd) {
  Federation federation(1, alone);
  spread_out(federation);
  lengthen_list(federation, 8000, 0);
  int in_the_last = 0;
  federation.peers().drop_if([&](ReplicaId, ReplicaId, const wire::PeerEnvelope& envelope) {
    if (const peer::NamedManifest& named = envelope.round().response().manifest(); !named.has_part()) {
      in_the_last = std::max(in_the_last, named.manifest().outages_size());
    }
    return false;
  });
  federation.publish(1);
  EXPECT_LT(in_the_last, 4000);
  EXPECT_EQ(assessment_of(federation, 1).outages_size(), federation.inputs().outages() + 8000);
}

TEST(LongList, HasEachOutageOnceIfItsLeadIsLostAfterSomeParts) {
  for (const int parts : {1, 7}) {
    Federation federation(1, {.deadline = 60s});
    spread_out(federation);
    lengthen_list(federation, 9000, 0);
    bool struck = false;
    federation.on_first(
        [parts, sent = 0](ReplicaId, ReplicaId, const peer::RoundMessage& message) mutable {
          return message.response().manifest().has_part() && ++sent == parts;
        },
        [&](ReplicaId from, ReplicaId, const auto&) {
          struck = true;
          federation.machine(from).crash();
        });
    federation.publish(1);
    EXPECT_TRUE(struck) << parts;
    const peer::Assessment assessment = federation.assessment_at({CenterId{2}, 0}, federation.outcome(1).published());
    EXPECT_EQ(assessment.outages_size(), federation.inputs().outages() + 9000);
  }
}

TEST(LongBaseCase, HasASecondDriverAlsoAmongNearSiblings) {
  // The combiner dies with its base unsent.
  const auto cost_ms = [](std::chrono::milliseconds deadline) {
    Federation federation(1, {.deadline = deadline});
    federation.world().conditions().between_centers = {400ms, 401ms};
    federation.publish(1);
    const Duration usual = federation.publish(2);
    const ReplicaId combiner = rendezvous_order(SnapshotId{3}, federation.membership()).front();
    bool struck = false;
    federation.peers().drop_if([&](ReplicaId from, ReplicaId, const wire::PeerEnvelope& envelope) {
      if (from == combiner && envelope.round().has_base() && !std::exchange(struck, true)) {
        federation.world().after({}, [&] { federation.machine(combiner).crash(); });
      }
      return struck && from == combiner;
    });
    federation.siblings().drop_if([&](ReplicaId from, ReplicaId, const auto&) { return struck && from == combiner; });
    const double cost = ms(federation.publish(3) - usual);
    EXPECT_TRUE(struck);
    EXPECT_EQ(federation.counted("stood_by") > 0, deadline < 1min);
    return cost;
  };
  // Beside the second deadline no base case is long.
  EXPECT_LT(cost_ms(15s), cost_ms(10min) - 800);
}

}  // namespace
}  // namespace tieline::round::testing
