#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <set>
#include <string>
#include <string_view>

#include "ledger/ledger.hpp"
#include "node/disk_forecast.hpp"
#include "round/round.hpp"

namespace tieline::node {

/// What one replica tells Prometheus. Any thread may use it.
class Metrics {
  prometheus::Registry registry_;  // First, as the members below live in it.

 public:
  Metrics();

  /// The text for `GET /metrics`.
  [[nodiscard]] std::string render() const;
  /// For a part of the node that has metrics of its own.
  [[nodiscard]] prometheus::Registry& registry() { return registry_; }

  void record_position(const ledger::Ledger& ledger);
  /// Not for what a start learns of the past, which would raise old alerts again.
  void count_outcome(const peer::Record& record);
  /// Its record may be long in coming, and is then not counted. Both counts are for the protocol's thread alone.
  void count_lone_refusal(SnapshotId snapshot);
  void record(const round::Timeline& timeline);
  void record(const DiskOutlook& disk);
  void record(const ledger::ProtocolStatus& protocol, CenterId own);
  void count(std::string_view event);

  prometheus::Counter& federation_sent_bytes;
  prometheus::Counter& federation_sent_messages;
  prometheus::Counter& center_sent_bytes;
  prometheus::Counter& relayed_messages;
  prometheus::Counter& dropped_messages;
  prometheus::Counter& refused_peers;
  prometheus::Counter& failed_peer_handshakes;
  prometheus::Counter& failed_client_handshakes;
  prometheus::Gauge& clock_offset_s;
  prometheus::Gauge& connected_peers;
  prometheus::Gauge& peer_connections;
  prometheus::Gauge& ready;
  prometheus::Gauge& other_histories;
  prometheus::Gauge& lost_solutions;
  prometheus::Gauge& lost_files;
  prometheus::Gauge& certificate_expiry_s;
  prometheus::Gauge& certificate_due_s;

 private:
  prometheus::Gauge& disk_free_bytes_;
  prometheus::Gauge& disk_size_bytes_;
  prometheus::Gauge& disk_left_s_;
  prometheus::Gauge& archive_out_of_reach_;
  prometheus::Gauge& protocol_active_;
  prometheus::Gauge& protocol_newest_;
  prometheus::Gauge& holding_back_;
  prometheus::Gauge& holding_back_here_;
  prometheus::Gauge& ledger_position_;
  prometheus::Gauge& latest_published_;
  prometheus::Counter& published_;
  prometheus::Counter& incomplete_;
  prometheus::Gauge& cpu_s_;
  prometheus::Gauge& peak_memory_bytes_;
  prometheus::Family<prometheus::Counter>& events_;
  prometheus::Family<prometheus::Histogram>& phases_;
  std::set<SnapshotId> awaiting_a_record_;
};

}  // namespace tieline::node
