#pragma once

#include <memory>
#include <optional>
#include <set>

#include "node/charter_file.hpp"
#include "node/disk_forecast.hpp"
#include "node/identity/access.hpp"
#include "node/ledger_greeter.hpp"
#include "node/metrics.hpp"
#include "node/replica.hpp"
#include "node/runtime/heap.hpp"
#include "node/runtime/threaded_runtime.hpp"
#include "node/seat_file.hpp"
#include "node/settings/config.hpp"
#include "node/transport/transport.hpp"
#include "store/disk/archive_reader.hpp"
#include "store/disk/file_disk.hpp"

namespace tieline::node {

/// A replica on real threads, sockets and files. It works while `runtime().run()` does.
class Node {
 public:
  /// Throws if the data folder or the peer port cannot be used.
  explicit Node(NodeConfig config, store::RowsFailed rows_failed = {});

  [[nodiscard]] const NodeConfig& config() const { return config_; }
  [[nodiscard]] Metrics& metrics() { return metrics_; }
  [[nodiscard]] ThreadedRuntime& runtime() { return runtime_; }
  [[nodiscard]] Replica& replica() { return replica_; }
  [[nodiscard]] KnownCertificates& certificates() { return certificates_; }
  [[nodiscard]] Access& access() { return access_; }
  [[nodiscard]] CharterFile& charter_file() { return charter_file_; }
  /// What is amiss with this machine's clock, keys and charter, and what its center has lost.
  [[nodiscard]] std::vector<std::string> warnings();
  /// Why peers that answer are not connected.
  [[nodiscard]] std::vector<std::string> disputes();
  /// Any thread may ask. Nothing if the file system does not say.
  [[nodiscard]] std::optional<DiskOutlook> disk_outlook() const;
  /// Takes the members' authorities in an amendment of this run's charter, which this center's operator has approved.
  void trust_if_pending(const peer::Amendment& approved);
  /// Tells of each greeting from a peer that speaks another protocol version.
  void on_incompatible(LedgerGreeter::Incompatible listener) { incompatible_ = std::move(listener); }
  /// Until the ledger has activated this program's protocol version, nothing but the ledger is written to the data
  /// folder. So the release before can still run on it.
  [[nodiscard]] bool awaits_own_protocol() const { return replica_.ledger().protocol() < config_.protocols.spoken; }
  /// The release before goes by the disk's mark, which may be ahead of the ledger.
  [[nodiscard]] bool suits_earlier_program() const {
    return awaits_own_protocol() && activated_on_disk_ < config_.protocols.spoken;
  }

 private:
  [[nodiscard]] Transport::Delivery delivery();
  [[nodiscard]] Replica::Observer reporter();
  bool send_to_sibling(ReplicaId sibling, const center::AccessMessage& message);
  void allow_writes_once_active();
  void watch_lifetimes();
  /// A start can be over before a running sibling has connected. So one that has not stopped is given `patience`.
  void retire_absent_keys(Duration patience);

  NodeConfig config_;
  SeatFile seat_file_{config_};
  Metrics metrics_;
  KnownCertificates certificates_;
  ThreadedRuntime runtime_;
  HeapKeeper heap_{runtime_, config_.replicas_on_host};
  DiskForecast forecast_;
  store::ArchiveReader archive_;
  store::WriteHold hold_{"ledger/"};
  std::unique_ptr<Disk> disk_;
  ledger::Provenance provenance_;
  ledger::Protocol activated_on_disk_;  ///< At the start.
  LedgerGreeter::Incompatible incompatible_ = [](const wire::Greeting&) {};
  std::unique_ptr<Transport> transport_;
  std::set<Digest> trusted_charters_;
  Replica replica_;
  Access access_{config_, runtime_, replica_.store(), std::bind_front(&Node::send_to_sibling, this),
                 [this] { return replica_.ledger().lease_end(); }};
  CharterFile charter_file_{config_.federation_file, replica_};
};

}  // namespace tieline::node
