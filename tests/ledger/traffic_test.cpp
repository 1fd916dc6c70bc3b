// What the ledger sends between centers, 40 ms and 100 Mbit/s apart with a core at each. TIELINE_CENTERS sets their
// number.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <ranges>

#include "ledger/cluster.hpp"
#include "ledger/quorum.hpp"

namespace tieline::ledger {
namespace {

using namespace std::chrono_literals;

class Traffic : public testing::Test {
 protected:
  struct Cost {
    std::uint64_t messages = 0;
    std::uint64_t ballots = 0;
    std::uint64_t bytes = 0;
    std::uint64_t busiest_bytes = 0;  ///< Sent by one center.
    Duration time{};
  };

  static std::uint32_t centers() {
    const char* text = std::getenv("TIELINE_CENTERS");
    return text != nullptr ? std::stoul(text) : 100;
  }

  static peer::Record solution(std::uint64_t snapshot) {
    const std::string digest = Digest().bytes();
    peer::Record record = published(snapshot, digest);
    for (std::uint32_t center = 1; center <= centers(); ++center) {
      peer::SealedArea& area = *record.mutable_published()->add_areas();
      area.set_center(center);
      area.set_model(digest);
      area.set_submission(digest);
      area.set_seal(digest);
      area.set_measured_at_us(1LL << 50);
      area.set_sealed_after_slot(1 << 20);
    }
    return record;
  }

  void SetUp() override {
    cluster.world().conditions() = {.between_centers = {20ms, 20ms}, .cores = 1.0 / 3, .link_bytes_per_s = 12.5e6};
  }
  void TearDown() override { EXPECT_EQ(cluster.violation(), ""); }

  /// From `begin` until `is_done` holds and every running replica knows all.
  Cost measure(std::string_view what, const Task& begin, const std::function<bool()>& is_done) {
    Cost cost;
    std::map<CenterId, std::uint64_t> bytes{{CenterId{1}, 0}};
    cluster.network().tap([&](ReplicaId from, ReplicaId to, const peer::LedgerMessage& message) {
      if (from.center != to.center) {
        ++cost.messages;
        cost.bytes += message.ByteSizeLong();
        bytes[from.center] += message.ByteSizeLong();
      }
    });
    const auto ballots = [this] {
      return cluster.world().counted("ledger_ballot") + cluster.world().counted("ledger_cold_ballot");
    };
    const auto knows_all = [this](ReplicaId id) {
      return !cluster.machine(id).up() || cluster.machine(id).paused() ||
             (cluster.ledger(id).enrolled() && cluster.ledger(id).position() == cluster.history().size());
    };
    const std::uint64_t ballots_before = ballots();
    begin();
    for (; cost.time < 300s && !(is_done() && std::ranges::all_of(cluster.everyone(), knows_all)); cost.time += 1ms) {
      cluster.world().run_for(1ms);
    }
    cluster.world().run_for(1s);
    cluster.network().tap({});
    cost.busiest_bytes = std::ranges::max(bytes | std::views::values);
    cost.ballots = ballots() - ballots_before;
    fmt::print("{:<24} {:>8} messages {:>5} ballots {:>9.3f} MB, {:>9.3f} from the busiest center {:>7} ms\n", what,
               cost.messages, cost.ballots, 1e-6 * static_cast<double>(cost.bytes),
               1e-6 * static_cast<double>(cost.busiest_bytes), cost.time / 1ms);
    std::fflush(stdout);
    cluster.world().run_for(6s);
    return cost;
  }

  /// At some moment within a second after `delay`.
  void soon(Duration delay, Task task) {
    ++waiting;
    cluster.world().after(delay + cluster.world().random().between({}, 1s), [this, task = std::move(task)] {
      --waiting;
      task();
    });
  }

  Cost start() {
    const auto begin = [this] {
      for (const ReplicaId id : cluster.everyone()) {
        soon({}, [this, id] { cluster.machine(id).start(); });
      }
    };
    return measure("cold start", begin, [this] { return waiting == 0; });
  }

  Cost declare_everywhere() {
    const auto begin = [this] {
      for (const ReplicaId id : cluster.everyone()) {
        soon({}, [this, id] { cluster.ledger(id).declare({}); });
      }
    };
    const auto has_declared = [this](ReplicaId id) { return cluster.ledger(id).caught_up_once(id); };
    return measure("all declare", begin, [&] { return std::ranges::all_of(cluster.everyone(), has_declared); });
  }

  Cost register_models() {
    const std::size_t slots = cluster.history().size() + centers();
    const auto begin = [this] {
      for (const ReplicaId id : cluster.everyone()) {
        soon(id.index * 2s, [this, id] { cluster.ledger(id).propose(model_registered(raw(id.center), "model")); });
      }
    };
    return measure("all register a model", begin, [&] { return cluster.history().size() == slots; });
  }

  Cost publish(std::string_view what, std::uint64_t snapshot) {
    Ledger& proposer = cluster.ledger(replica(2, 1));
    const Cost ahead = measure("  phase 1, ahead", [&] { proposer.prepare(); }, [] { return true; });
    const auto begin = [&] { cluster.machine(replica(2, 1)).run([&] { proposer.propose(solution(snapshot)); }); };
    Cost cost = measure(what, begin, [&] { return proposer.outcome(SnapshotId{snapshot}).has_value(); });
    cost.messages += ahead.messages;
    return cost;
  }

  Cluster cluster{1, std::vector<std::uint32_t>(centers(), 3)};
  const std::uint64_t replicas = cluster.everyone().size();
  int waiting = 0;
};

TEST_F(Traffic, GrowsWithTheReplicasAndNotWithTheirPairs) {
  const std::vector<Cost> of_all{start(), declare_everywhere(), register_models()};
  std::vector<Cost> solutions{publish("a solution", 1)};
  const Cost restart =
      measure("one restart", [this] { cluster.machine(replica(5, 2)).restart(); }, [] { return true; });
  for (std::uint32_t center = 3; center <= centers(); ++center) {
    cluster.machine(replica(center, cluster.world().random().below(3))).pause();
  }
  solutions.push_back(publish("with a third paused", 2));
  if (crowd_of(replicas) == 1) {
    GTEST_SKIP() << "a small federation spends messages to save a hop";
  }
  for (const Cost& cost : of_all) {
    EXPECT_LT(cost.messages, 100 * replicas);
    EXPECT_LT(cost.time, 5s);
  }
  EXPECT_LT(restart.messages, 12 * replicas);
  for (const Cost& cost : solutions) {
    EXPECT_LT(cost.messages, 6 * replicas);
    EXPECT_LT(cost.busiest_bytes, solution(1).ByteSizeLong() * centers() / 4);
  }
}

// Phase 1 shows only how long short messages take.
TEST_F(Traffic, SendsALongRecordOnceOverNarrowLinks) {
  start();
  declare_everywhere();
  const std::uint64_t one_to_each = solution(1).ByteSizeLong() * centers();
  std::uint64_t snapshot = 0;
  for (const double bytes_per_s : {3e6, 1.25e6, 0.3e6}) {
    cluster.world().conditions().link_bytes_per_s = bytes_per_s;
    const Cost cost = publish(fmt::format("at {} Mbit/s", 8e-6 * bytes_per_s), ++snapshot);
    EXPECT_LT(cost.bytes, 2 * one_to_each);
    EXPECT_LT(cost.busiest_bytes, one_to_each / 4);
  }
}

TEST_F(Traffic, FinishesTheSlotOfALostProposerWithoutACopyFromEveryReplica) {
  start();
  declare_everywhere();
  const ReplicaId proposer = replica(2, 1);
  cluster.network().drop_if([&](ReplicaId from, ReplicaId to, const peer::LedgerMessage& message) {
    return message.has_accepted() && to == proposer && from.center != to.center;
  });
  const auto begin = [&] {
    cluster.machine(proposer).run([&] { cluster.ledger(proposer).propose(solution(1)); });
    cluster.world().after(400ms, [&] { cluster.machine(proposer).crash(); });
  };
  const auto is_done = [&] { return cluster.ledger(replica(1, 0)).outcome(SnapshotId{1}).has_value(); };
  const Cost cost = measure("its proposer lost", begin, is_done);
  EXPECT_LT(cost.time, 5s);
  EXPECT_LT(cost.bytes, 4 * solution(1).ByteSizeLong() * centers());
}

}  // namespace
}  // namespace tieline::ledger
