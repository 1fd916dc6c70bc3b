#include "node/metrics.hpp"

#include <prometheus/text_serializer.h>
#include <sys/resource.h>

#include <algorithm>
#include <chrono>
#include <limits>

namespace tieline::node {
namespace {

prometheus::Family<prometheus::Counter>& counters(prometheus::Registry& registry, const std::string& name,
                                                  const std::string& help) {
  return prometheus::BuildCounter().Name("tieline_" + name + "_total").Help(help).Register(registry);
}

prometheus::Counter& counter(prometheus::Registry& registry, const std::string& name, const std::string& help) {
  return counters(registry, name, help).Add({});
}

prometheus::Gauge& gauge(prometheus::Registry& registry, const std::string& name, const std::string& help) {
  return prometheus::BuildGauge().Name("tieline_" + name).Help(help).Register(registry).Add({});
}

}  // namespace

Metrics::Metrics()
    : federation_sent_bytes(
          counter(registry_, "federation_sent_bytes", "Bytes sent to other centers, with TLS framing.")),
      federation_sent_messages(counter(registry_, "federation_sent_messages", "Messages sent to other centers.")),
      center_sent_bytes(counter(registry_, "center_sent_bytes", "Bytes sent to this center's other replicas.")),
      relayed_messages(counter(registry_, "relayed_messages", "Messages that this hub has passed on for others.")),
      dropped_messages(counter(registry_, "dropped_messages", "Messages dropped for a peer that is down or behind.")),
      refused_peers(counter(registry_, "refused_peers", "Streams refused for their certificate or protocol version.")),
      failed_peer_handshakes(counter(registry_, "failed_peer_handshakes", "Failed handshakes with other replicas.")),
      failed_client_handshakes(counter(registry_, "failed_client_handshakes", "Failed handshakes at the HTTPS port.")),
      clock_offset_s(gauge(registry_, "clock_offset_seconds", "How far this machine's clock is ahead of the others.")),
      connected_peers(gauge(registry_, "connected_peers", "Other replicas, connected or reached through a hub.")),
      peer_connections(gauge(registry_, "peer_connections", "Those of them that are connected.")),
      ready(gauge(registry_, "ready", "1 while it has caught up, and a majority of its center answers.")),
      other_histories(gauge(registry_, "other_histories", "Replicas whose ledger contradicts this one's.")),
      lost_solutions(gauge(registry_, "lost_solutions", "Solutions of which this center has lost its part.")),
      lost_files(gauge(registry_, "lost_files", "Stored files that this replica held, and now finds at no replica.")),
      certificate_expiry_s(gauge(registry_, "certificate_expiry_timestamp_seconds", "When the certificate expires.")),
      certificate_due_s(
          gauge(registry_, "certificate_due_timestamp_seconds", "When it should have been renewed or extended.")),
      disk_free_bytes_(gauge(registry_, "disk_free_bytes", "Room left on the data folder's file system.")),
      disk_size_bytes_(gauge(registry_, "disk_size_bytes", "The size of that file system.")),
      disk_left_s_(gauge(registry_, "disk_left_seconds", "Until it is full at the recent pace, or +Inf.")),
      archive_out_of_reach_(gauge(registry_, "archive_out_of_reach", "1 if this replica cannot read its archive.")),
      protocol_active_(gauge(registry_, "protocol_active", "The protocol version that the federation uses.")),
      protocol_newest_(gauge(registry_, "protocol_newest", "The newest protocol version that this replica supports.")),
      holding_back_(gauge(registry_, "upgrade_held_back_by", "Replicas that keep a later protocol version waiting.")),
      holding_back_here_(gauge(registry_, "upgrade_held_back_here", "Those of them that are this center's.")),
      ledger_position_(gauge(registry_, "ledger_position", "The highest ledger slot known here.")),
      latest_published_(gauge(registry_, "latest_published_snapshot", "The highest published ID known here.")),
      published_(counter(registry_, "snapshots_published", "Snapshots published since this run caught up.")),
      incomplete_(counter(registry_, "snapshots_incomplete", "Snapshots refused since this run caught up.")),
      cpu_s_(gauge(registry_, "cpu_seconds", "User and system time of this run.")),
      peak_memory_bytes_(gauge(registry_, "peak_memory_bytes", "The most that this run has had resident.")),
      events_(counters(registry_, "events", "Hedges, dropped messages and other events in solving snapshots.")),
      phases_(prometheus::BuildHistogram()
                  .Name("tieline_snapshot_phase_seconds")
                  .Help("When each phase ended, counted from when this replica first heard of the snapshot.")
                  .Register(registry_)) {}

std::string Metrics::render() const {
  constexpr double bytes_per_kib = 1024;
  const auto seconds = [](const timeval& time) {
    return static_cast<double>(time.tv_sec) + 1e-6 * static_cast<double>(time.tv_usec);
  };
  if (rusage usage{}; getrusage(RUSAGE_SELF, &usage) == 0) {
    cpu_s_.Set(seconds(usage.ru_utime) + seconds(usage.ru_stime));
    peak_memory_bytes_.Set(bytes_per_kib * static_cast<double>(usage.ru_maxrss));
  }
  return prometheus::TextSerializer().Serialize(registry_.Collect());
}

void Metrics::record_position(const ledger::Ledger& ledger) {
  ledger_position_.Set(static_cast<double>(ledger.position()));
  if (const std::optional<ledger::Entry> latest = ledger.latest_published()) {
    latest_published_.Set(static_cast<double>(latest->record.published().snapshot()));
  }
}

void Metrics::count_outcome(const peer::Record& record) {
  if (record.has_published()) {
    published_.Increment();
  } else if (record.has_incomplete() && awaiting_a_record_.erase(SnapshotId{record.incomplete().snapshot()}) == 0) {
    incomplete_.Increment();
  }
}

void Metrics::count_lone_refusal(SnapshotId snapshot) {
  if (awaiting_a_record_.insert(snapshot).second) {
    incomplete_.Increment();
  }
}

void Metrics::record(const round::Timeline& timeline) {
  static const prometheus::Histogram::BucketBoundaries bounds_s = {0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30};
  for (const auto& [name, at] : timeline.phases) {
    phases_.Add({{"phase", std::string(name)}}, bounds_s).Observe(std::chrono::duration<double>(at).count());
  }
}

void Metrics::record(const DiskOutlook& disk) {
  disk_free_bytes_.Set(static_cast<double>(disk.free_bytes));
  disk_size_bytes_.Set(static_cast<double>(disk.size_bytes));
  disk_left_s_.Set(disk.left_s.value_or(std::numeric_limits<double>::infinity()));
  archive_out_of_reach_.Set(disk.archive_in_reach ? 0 : 1);
}

void Metrics::record(const ledger::ProtocolStatus& protocol, CenterId own) {
  protocol_active_.Set(protocol.active.value_or(0));
  protocol_newest_.Set(protocol.own.offered);
  holding_back_.Set(static_cast<double>(protocol.held_back_by.size()));
  holding_back_here_.Set(static_cast<double>(std::ranges::count(protocol.held_back_by, own, &ReplicaId::center)));
}

void Metrics::count(std::string_view event) {
  events_.Add({{"event", std::string(event)}}).Increment();
}

}  // namespace tieline::node
