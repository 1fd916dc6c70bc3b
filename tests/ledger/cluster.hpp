#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "ledger/ledger.hpp"
#include "simulation/network.hpp"
#include "simulation/world.hpp"

namespace tieline::ledger {

peer::Record published(std::uint64_t snapshot, std::string pin = "pin");
peer::Record incomplete(std::uint64_t snapshot);
peer::Record model_registered(std::uint32_t center, std::string model);
peer::Record approval(CenterId center, const peer::Amendment& amendment);

inline ReplicaId replica(std::uint32_t center, std::uint32_t index) {
  return {CenterId{center}, index};
}

/// What is installed on a machine: a program, and perhaps that of the release before.
struct Release {
  Protocol speaks = 0;
  bool has_previous = true;

  bool operator==(const Release&) const = default;
};

inline constexpr Release todays_release{first_protocol, false};
inline constexpr Release next_release{first_protocol + 1};

/// Ledgers in a simulated world, under an observer that holds every reported entry against one history.
class Cluster {
 public:
  static constexpr Duration grace = std::chrono::seconds(20);

  /// `replicas` gives the size of each center; their IDs count from 1. No machine is started.
  Cluster(std::uint64_t seed, const std::vector<std::uint32_t>& replicas);

  simulation::World& world() { return world_; }
  simulation::Network<peer::LedgerMessage>& network() { return network_; }
  simulation::Machine& machine(ReplicaId id) { return world_.machine(id); }
  /// The one in force at the end of the history.
  [[nodiscard]] const Membership& membership() const { return adopted_.back(); }
  [[nodiscard]] const std::vector<Membership>& adopted() const { return adopted_; }
  [[nodiscard]] bool is_member(ReplicaId id) const;
  /// Every machine, whether its replica is a member yet, or still, or not.
  [[nodiscard]] const std::vector<ReplicaId>& everyone() const { return everyone_; }
  /// Its machine must be up.
  Ledger& ledger(ReplicaId id);

  /// A planted bug: every life of a replica draws the same boot ID, so it votes from an old disk without catching up.
  void reuse_boot_ids() { reuses_boot_ids_ = true; }

  /// Another: a center's replicas with these indices keep counting the founding quorums.
  void keep_old_quorums(std::set<std::uint32_t> indices) { stuck_indices_ = std::move(indices); }

  /// The amendment that leads to these centers. Each newcomer gets a stopped machine, with the new charter in its file.
  peer::Amendment draft(std::vector<Center> centers);
  /// The charter that a replica starts from. Like a real one, it saves the ledger's there and restarts.
  Membership& charter_file(ReplicaId id) { return files_.at(id); }

  /// What a replica runs from its next start. As in a real one, the two programs hand over and back.
  Release& release(ReplicaId id) { return releases_.try_emplace(id, todays_release).first->second; }
  /// The version of the program that it runs now.
  [[nodiscard]] Protocol spoken(ReplicaId id) const { return lives_.at(id).protocols.spoken; }
  /// Why its last run stopped for its protocol versions, if it did. The machine is then down.
  [[nodiscard]] std::string objection(ReplicaId id) const { return lives_.at(id).objection; }
  /// The version that is active at the end of the history.
  [[nodiscard]] Protocol protocol() const { return protocol_; }

  void start_all();
  void crash_all();
  /// Stops the machine and gives it an old or empty disk.
  void swap_disk(ReplicaId id, simulation::SimulatedDisk::Image image = {});
  /// Another process of the replica, with this boot, greets `joiner` as that restarts and proposes seats.
  void seat_replacement(ReplicaId id, std::uint64_t boot, ReplicaId joiner);
  /// True until a replica is first enrolled, and from a swap of its disk until it is enrolled again.
  [[nodiscard]] bool has_amnesia(ReplicaId id) const { return amnesiacs_.contains(id); }

  /// Every member that is up is enrolled and has the whole history.
  bool settled();
  bool settle(Duration limit);
  /// Proposes, and waits for the replica to know an outcome of the snapshot.
  bool publish(ReplicaId id, std::uint64_t snapshot, Duration limit = std::chrono::seconds(5));

  /// Every entry that any replica has ever reported.
  [[nodiscard]] const std::vector<Entry>& history() const { return history_; }
  /// Compares what a replica reads back with the history.
  void audit(ReplicaId id);
  /// For a tap: a ballot may come only from a run that has the charter of its slot.
  void check_proposer(ReplicaId from, const peer::LedgerMessage& message);
  void fail(std::string what);
  /// The first broken promise, or nothing.
  [[nodiscard]] const std::string& violation() const { return violation_; }

 private:
  struct Life {
    std::weak_ptr<Ledger> ledger;
    Slot position = 0;
    Slot decided_before_start = 0;
    Digest charter;
    bool enrolled = false;
    std::string objection;
    Protocols protocols;
    Duration began_at{};
    bool is_handed_back = false;
  };

  /// What a run leaves to the next in its process.
  struct Succession {
    Protocols protocols;
    std::optional<BootId> seat;
    bool is_handed_back = false;
  };

  std::shared_ptr<Ledger> boot(ReplicaId id);
  void succeed(ReplicaId id, Succession succession);
  void hand_over(ReplicaId id);
  void hand_back(ReplicaId id);
  void watch_protocol(ReplicaId id, Slot position);
  void greet(ReplicaId from, ReplicaId to);
  void install(ReplicaId id, const Membership& charter);
  void superseded(ReplicaId id);
  void stop(ReplicaId id, const std::string& objection);
  [[nodiscard]] bool count_protocols(const peer::Record& record);
  [[nodiscard]] bool count_approval(const peer::Approval& approval);
  void enrolled(ReplicaId id);
  void decided(ReplicaId id, const Entry& entry);
  void check_rules(const Entry& entry);

  simulation::World world_;
  simulation::Network<peer::LedgerMessage> network_;
  std::vector<Membership> adopted_;
  std::vector<Slot> amended_slots_;
  std::map<std::string, Membership> drafts_;  ///< By the charter's text.
  std::map<std::string, std::set<std::uint32_t>> approvals_;
  std::map<ReplicaId, Membership> files_;
  std::set<std::uint32_t> stuck_indices_;
  std::vector<ReplicaId> everyone_;
  std::map<ReplicaId, Life> lives_;
  std::map<ReplicaId, Release> releases_;
  std::map<std::uint64_t, Protocols> protocols_by_boot_;
  std::map<ReplicaId, Protocol> offers_;  ///< By seat.
  Protocol protocol_ = 0;
  std::map<ReplicaId, Succession> successions_;
  std::set<ReplicaId> amnesiacs_;
  std::vector<Entry> history_;
  std::map<std::uint64_t, Slot> outcomes_;
  std::set<std::string> models_;
  std::uint64_t latest_published_ = 0;
  std::string violation_;
  bool reuses_boot_ids_ = false;
};

}  // namespace tieline::ledger
