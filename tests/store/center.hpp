#pragma once

#include <gtest/gtest.h>

#include <chrono>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "simulation/network.hpp"
#include "simulation/world.hpp"
#include "store/ledger.hpp"
#include "store/replicated_store.hpp"

namespace tieline::store {

using namespace std::chrono_literals;

/// The stores of one center in a simulated world.
class SimulatedCenter {
 public:
  /// What one life of a replica has been told.
  struct Replica {
    std::unique_ptr<Witness> witness;
    std::unique_ptr<ReplicatedStore> store;
    std::map<SnapshotId, Digest> confirmed;
    std::set<Digest> models;
    std::shared_ptr<void> user;
  };

  struct Options {
    std::uint32_t replicas = 3;
    std::uint64_t seed = 1;
    Retention retention;
  };

  explicit SimulatedCenter(const Options& options);

  static ReplicaId id(std::uint32_t index) { return {CenterId{1}, index}; }
  [[nodiscard]] std::uint32_t size() const { return lives_.size(); }
  simulation::Machine& machine(std::uint32_t index) { return world.machine(id(index)); }
  simulation::SimulatedDisk& disk(std::uint32_t index) { return machine(index).disk(); }
  Replica& replica(std::uint32_t index) { return *lives_[index].lock(); }
  ReplicatedStore& store(std::uint32_t index) { return *replica(index).store; }
  bool healthy(std::uint32_t index) { return machine(index).up() && store(index).healthy(); }

  /// Starts those that are down, and waits until all are healthy and enrolled.
  [[nodiscard]] bool start_all(Duration limit = 1s);
  [[nodiscard]] bool await_healthy(std::uint32_t index, Duration limit = 1s);
  void restart_with(std::uint32_t index, simulation::SimulatedDisk::Image image);
  /// Adds stopped machines with empty disks. The others keep their size until `adopt_size`.
  void grow_to(std::uint32_t replicas);
  /// From its next start on, the replica knows the center's present size.
  void adopt_size(std::uint32_t index) { known_sizes_[index] = size(); }
  /// From its next start on, the replica has these limits.
  void set_retention(std::uint32_t index, const Retention& retention) { own_retention_[index] = retention; }
  /// From its next start on, the replica runs on another host.
  void move(std::uint32_t index) { ++hosts_[index]; }
  /// Its hosts are numbered from 0.
  void move(std::uint32_t index, std::uint64_t host) { hosts_[index] = host; }
  void isolate(std::uint32_t index);
  std::uint32_t holders(const Blob& blob);

  /// Runs the world until `call` has used its callback, and gives the result.
  template <typename Result, typename Call>
  Result await(const Call& call) {
    const auto result = std::make_shared<std::optional<Result>>();
    call([result](Result given) { result->emplace(std::move(given)); });
    EXPECT_FALSE(result->has_value()) << "called back before it returned";
    world.run_until([&] { return result->has_value(); }, 25s);
    return result->value();
  }

  Saved submit(std::uint32_t at, std::uint64_t snapshot, const Blob& submission);
  Saved seal(std::uint32_t at, std::uint64_t snapshot, const Bundle& bundle);
  Saved refuse(std::uint32_t at, std::uint64_t snapshot);
  Saved add_model(std::uint32_t at, const Blob& model);
  std::optional<std::vector<Digest>> list_models(std::uint32_t at);
  ReplicatedStore::Fetched fetch(std::uint32_t at, const Blob& blob);
  std::optional<std::uint64_t> read_position(std::uint32_t at, std::uint64_t known);
  /// Submits and seals at replica 0, tells the ledger, and settles at every replica that is up.
  void publish(std::uint64_t snapshot);
  void settle(std::uint64_t snapshot, std::optional<Digest> seal);

  simulation::World world;
  simulation::Network<center::StoreMessage> network{world};
  SimulatedLedger ledger{world};
  /// Every submission that any replica was ever told is confirmed.
  std::map<SnapshotId, std::set<Digest>> ever_confirmed;
  /// Starts what uses the store in each life.
  std::function<std::shared_ptr<void>(std::uint32_t, ReplicatedStore&)> start_user;

 private:
  std::shared_ptr<Replica> boot(std::uint32_t index);

  Options options_;
  std::vector<std::uint32_t> known_sizes_;
  std::vector<Retention> own_retention_;
  std::map<std::uint32_t, std::uint64_t> hosts_;
  std::deque<std::weak_ptr<Replica>> lives_;
};

/// Each of these blobs has 100 bytes.
Blob blob_of(std::string_view kind, std::uint64_t snapshot, std::uint64_t variant = 0);
Blob submission_of(std::uint64_t snapshot, std::uint64_t variant = 0);
/// The attempts at one snapshot share their last kept blob.
Bundle bundle_of(std::uint64_t snapshot, std::uint64_t attempt = 0);
std::vector<Blob> blobs_in(const Bundle& bundle);

}  // namespace tieline::store
