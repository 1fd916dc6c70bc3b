#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "node/replica.hpp"
#include "round/connections.hpp"
#include "round/inputs.hpp"
#include "simulation/network.hpp"

namespace tieline::round::testing {

using namespace std::chrono_literals;

/// Production replicas in a simulated world. It fails the running test as soon as a promise is broken.
class Federation {
 public:
  struct Shape {
    int centers = 3;
    std::uint32_t replicas = 3;
    int buses = 150;
    int outages = 30;
    int ties_per_center = 4;
    std::chrono::milliseconds deadline = 10s;
    /// The replicas of the first centers, where they differ from `replicas`.
    std::vector<std::uint32_t> sizes;
    bool settles = false;  ///< With that setting, and a study that has devices.
    /// If it is set, centers talk over Connections and not over `peers`, and so many of the first are hubs.
    std::optional<int> hubs;
    bool is_on_one_machine = false;      ///< As far as the replicas are told.
    std::vector<std::uint32_t> backups;  ///< The replicas at each center's backup site.
  };
  using Match = std::function<bool(ReplicaId from, ReplicaId to, const peer::RoundMessage&)>;

  /// Returns with every replica ready and every model saved.
  Federation(std::uint64_t seed, Shape shape);

  simulation::World& world() { return world_; }
  simulation::Machine& machine(ReplicaId id) { return world_.machine(id); }
  simulation::Network<wire::PeerEnvelope>& peers() { return peers_; }
  simulation::Network<wire::CenterEnvelope>& siblings() { return siblings_; }
  [[nodiscard]] const Membership& membership() const { return membership_; }
  [[nodiscard]] const Inputs& inputs() const { return inputs_; }
  /// Null while it is down.
  node::Replica* replica(ReplicaId id);
  [[nodiscard]] std::size_t connections_of(ReplicaId id) const { return connections_.at(id).lock()->open_count(); }
  [[nodiscard]] std::uint64_t counted(std::string_view what) const { return world_.counted(what); }
  [[nodiscard]] std::uint64_t messages_sent() const { return messages_sent_; }

  /// As a client would: at one replica after another, until one confirms. Snapshot N has the readings numbered N.
  void submit(int snapshot, CenterId center, Duration measured_ago = {});
  /// The same, beginning at that replica.
  void submit_at(int snapshot, ReplicaId first) { send(first, snapshot, {}, inputs_.readings(first.center, snapshot)); }
  /// A second client sends other readings under the same ID, beginning at another replica.
  void submit_rival(int snapshot, CenterId center, grid::Snapshot readings);
  void submit_everywhere(int snapshot);
  /// Once it is saved, the center's submissions name it. `offer_model` tries once, and does not wait.
  void add_model(CenterId center, const grid::Model& model);
  void offer_model(ReplicaId at, const grid::Model& model);
  /// Starts two more replicas of a center of three, and has all centers approve that. `membership` has them at once.
  void grow(CenterId center);
  /// Restarts it as the program that stands in for the next release. It changes to that release at the activation.
  void upgrade(ReplicaId id);
  void each_replica_of(CenterId center, void (simulation::Machine::*action)());
  /// Leaves the machine down, with `image` on its disk.
  void lose_disk(ReplicaId id, simulation::SimulatedDisk::Image image = {});
  /// The same with another machine in its place, which has never served.
  void replace_machine(ReplicaId id);
  /// From the loss of its disk until it is ready again.
  [[nodiscard]] bool has_amnesia(ReplicaId id) const { return amnesiacs_.contains(id); }
  [[nodiscard]] bool serves(ReplicaId id);
  /// Otherwise a refusal of a message as malformed fails the test: it would hide a slip in the program's own logic.
  void allow_malformed() { allows_malformed_ = true; }
  /// For a test that takes more disks than the promises allow.
  void allow_losses() { allows_losses_ = true; }
  void cut_off(CenterId center);
  /// Its replicas lose each other, and still reach all others.
  void part(CenterId center);
  /// Runs `action` just after the first message between centers that `match` accepts has been sent.
  void on_first(Match match, std::function<void(ReplicaId from, ReplicaId to, const peer::RoundMessage&)> action);
  /// Runs `action` just after the next outcome is first reported. An empty one cancels that.
  void on_next_outcome(Task action) { at_outcome_ = std::move(action); }
  bool await_ready(Duration limit);

  /// Runs until some replica has learnt the outcome. The record is empty if `limit` passes first.
  peer::Record outcome(int snapshot, Duration limit = 60s);
  /// Submits everywhere, expects a right solution, and gives the time that it took.
  Duration publish(int snapshot);
  /// Expects a solution from exactly this snapshot's inputs, which every running replica can read.
  void audit(int snapshot);
  peer::Assessment assessment_at(ReplicaId id, const peer::Published& published);
  [[nodiscard]] bool refused_alone(int snapshot, CenterId center) const;

 private:
  struct Model {
    Digest digest;
    std::shared_ptr<const grid::Model> model;
  };
  struct Submission {
    Digest model;
    Inputs::Sent sent;
    bool confirmed = false;
  };
  using Drafts = std::map<Digest, Submission>;

  void install(ReplicaId id);
  void sent(ReplicaId from, ReplicaId to, const wire::PeerEnvelope& envelope);
  void approve(CenterId center, const peer::Amendment& amendment);
  void take_new_charter(ReplicaId id);
  void hand_back(ReplicaId id);
  /// Replicas of two versions only greet each other, and one that has missed the activation then follows.
  bool connects(ReplicaId from, ReplicaId to);
  void send(ReplicaId first, int snapshot, Duration measured_ago, grid::Snapshot readings);
  void expect_caught_up(ReplicaId ready);
  void expect_saved(const peer::Published& published, const Membership& membership);
  void offer(ReplicaId at, SnapshotId snapshot, const Blob& submission);
  void decided(const ledger::Entry& entry, SnapshotId& latest);
  void audit_area(ReplicaId id, const peer::Published& published, const peer::SealedArea& area,
                  const peer::BaseResult& reference);
  std::string fetch_bytes(ReplicaId at, const std::string& digest);
  template <typename Message>
  Message fetch(ReplicaId at, const std::string& digest);

  const Inputs& inputs_;
  Membership membership_;
  Membership founding_;
  std::set<ReplicaId> amended_;  ///< Those that start under `membership_`, and not under `founding_`.
  std::set<ledger::Slot> approvals_;
  Settings settings_;
  std::optional<int> hubs_;
  std::set<CenterId> on_one_machine_;
  std::vector<std::uint32_t> backups_;
  std::map<ReplicaId, std::uint64_t> hosts_;
  std::map<ReplicaId, ledger::Protocols> programs_;
  std::map<ReplicaId, ledger::Slot> seat_files_;
  Connections::Directory connections_;
  std::map<ReplicaId, std::weak_ptr<node::Replica>> replicas_;
  std::map<CenterId, Model> models_;
  std::map<std::pair<SnapshotId, CenterId>, Drafts> submitted_;
  std::map<SnapshotId, Duration> first_submitted_at_;
  std::map<SnapshotId, peer::Record> outcomes_;
  std::set<std::pair<SnapshotId, CenterId>> refused_;
  std::vector<std::pair<Match, std::function<void(ReplicaId, ReplicaId, const peer::RoundMessage&)>>> triggers_;
  std::map<ReplicaId, Duration> disk_lost_at_;
  std::set<ReplicaId> amnesiacs_;
  Task at_outcome_;
  bool allows_malformed_ = false;
  bool allows_losses_ = false;
  std::uint64_t messages_sent_ = 0;
  simulation::World world_;
  simulation::Network<wire::PeerEnvelope> peers_{world_};
  simulation::Network<wire::CenterEnvelope> siblings_{world_};
};

}  // namespace tieline::round::testing
