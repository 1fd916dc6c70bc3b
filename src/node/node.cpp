#include "node/node.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "ledger/rows.hpp"
#include "node/folder_owner.hpp"
#include "node/host.hpp"
#include "node/identity/certificates.hpp"
#include "node/maintenance/backup.hpp"
#include "node/runtime/large_blocks.hpp"
#include "node/runtime/limits.hpp"
#include "node/settings/layout.hpp"
#include "round/solve_host.hpp"
#include "solver/continuation/kept_reduction.hpp"
#include "store/disk/backup.hpp"

namespace tieline::node {
namespace {

/// A second gained nothing, and cost CPU time (journal/decisions/snapshots/a-snapshots-critical-path.md).
constexpr unsigned reserved_workers = 1;

NodeConfig with_own_folder(NodeConfig config) {
  require_own_folder(config);
  // The keys may have come from a backup too, and then nothing here knows what has been withdrawn since.
  if (NamedTokens tokens(named_tokens_file(config.keys_dir, config.self.index)); !has_been_started_on(config)) {
    tokens.forget_those_in_force();
  }
  return config;
}

Settings own_settings(const NodeConfig& config) {
  Settings settings = config.federation.settings;
  settings.physics.warning_percent = config.warning_percent;
  return settings;
}

store::Retention retention_of(const NodeConfig& config) {
  store::Retention retention = config.retention;
  retention.is_a_standbys = config.is_standby;
  return retention;
}

std::set<CenterId> centers_on_one_machine(const FederationConfig& federation) {
  std::set<CenterId> centers;
  for (const auto& [center, card] : federation.cards) {
    if (card.is_on_one_machine()) {
      centers.insert(center);
    }
  }
  return centers;
}

void log_outcome(const FederationConfig& federation, const ledger::Entry& entry) {
  if (entry.record.has_published()) {
    const peer::Published& published = entry.record.published();
    spdlog::info("event=published snapshot={} slot={} combiner={}", published.snapshot(), entry.slot,
                 federation.name_of({CenterId{published.combiner_center()}, published.combiner_replica()}));
  } else if (entry.record.has_incomplete()) {
    const peer::Incomplete& incomplete = entry.record.incomplete();
    spdlog::warn("event=incomplete snapshot={} slot={} reason={} missing_centers={}", incomplete.snapshot(), entry.slot,
                 peer::Reason_Name(incomplete.reason()), fmt::join(incomplete.missing_centers(), ","));
  } else if (entry.record.has_approval()) {
    const peer::Approval& approval = entry.record.approval();
    spdlog::info("event=approval revision={} slot={} center={}", approval.amendment().revision(), entry.slot,
                 federation.membership.name_of(CenterId{approval.center()}));
  } else if (entry.record.has_takeover()) {
    const peer::Takeover& takeover = entry.record.takeover();
    spdlog::warn("event=takeover center={} slot={} ousted={}",
                 federation.membership.name_of(CenterId{takeover.center()}), entry.slot,
                 fmt::join(takeover.ousted(), ","));
  }
  if (entry.record.activates() > 0) {
    spdlog::info("event=protocol_activated version={} slot={}", entry.record.activates(), entry.slot);
  }
}

void log_timeline(const round::Timeline& timeline) {
  std::string phases;
  for (const auto& [name, at] : timeline.phases) {
    phases += fmt::format(" {}_ms={:.1f}", name, std::chrono::duration<double, std::milli>(at).count());
  }
  spdlog::info("event=timeline snapshot={}{}", raw(timeline.snapshot), phases);
}

}  // namespace

Node::Node(NodeConfig config, store::RowsFailed rows_failed)
    : config_(with_own_folder(std::move(config))),
      certificates_(config_),
      runtime_(config_.threads, core_use, reserved_workers, config_.further_threads),
      archive_(config_.archive_link, owner_of(config_)),
      disk_(store::open_disk(config_.data_dir, runtime_.poster(), &archive_, store::daily, std::move(rows_failed),
                             &hold_,
                             config_.has_checked_rows ? store::RowsCheck::by_scrub : store::RowsCheck::at_once)),
      provenance_(take_ownership(config_, *disk_)),
      activated_on_disk_(ledger::activated_in(disk_->get(ledger::activated_key))),
      transport_(Transport::start(config_, metrics_, delivery())),
      replica_({.self = config_.self,
                .membership = config_.federation.membership,
                .settings = own_settings(config_),
                .center_key = config_.center_key,
                .grace = config_.grace,
                .retention = retention_of(config_),
                .provenance = provenance_,
                .host = host_of(config_),
                .former_host = former_host_of(config_),
                .on_one_machine = centers_on_one_machine(config_.federation),
                .hubs = config_.federation.hubs,
                .protocols = config_.protocols,
                .study_limits = {.per_minute = config_.studies_per_minute,
                                 .threads = static_cast<int>((config_.threads + 1) / 2)},
                .place = {config_.backup_replicas, seat_file_.claim().seated_at}},
               {runtime_, *disk_, transport_->peers(), transport_->siblings()}) {
  replica_.rounds().host().spare_bytes = [this](double shares) {
    return static_cast<double>(available_bytes()) * std::min(1.0, shares / config_.replicas_on_host) +
           static_cast<double>(count_pages().free);
  };
  solver::limit_kept_reductions(available_bytes() / config_.replicas_on_host / 8);
  allow_writes_once_active();
  const auto record_certificate = [this](ReplicaId changed) {
    if (changed == config_.self) {
      metrics_.certificate_expiry_s.Set(std::chrono::system_clock::to_time_t(*expiry(certificates_.own())));
      metrics_.certificate_due_s.Set(std::chrono::system_clock::to_time_t(*renewal_due(certificates_.own())));
    }
  };
  record_certificate(config_.self);
  certificates_.subscribe(record_certificate);
  if (store::is_just_restored(config_.data_dir, *disk_)) {
    replica_.ledger().come_from_a_backup();
  }
  watch_lifetimes();
  metrics_.record_position(replica_.ledger());
  replica_.subscribe(reporter());
  for (const peer::Approval& approval : replica_.ledger().approvals_by(config_.self.center)) {
    trust_if_pending(approval.amendment());
  }
}

void Node::allow_writes_once_active() {
  if (!awaits_own_protocol()) {
    hold_.lift();
  }
}

void Node::trust_if_pending(const peer::Amendment& approved) {
  if (approved.revision() == config_.federation.membership.revision + 1 &&
      trusted_charters_.insert(Digest::of(approved.charter())).second) {
    transport_->trust(parse_federation(approved.charter(), "the ledger's charter"));
  }
}

std::vector<std::string> Node::warnings() {
  std::vector<std::string> found = certificates_.warnings();
  if (std::optional<std::string> skew = runtime_.clock().warning({})) {
    found.push_back(std::move(*skew));
  }
  for (const std::filesystem::path& file : misplaced_keys(config_)) {
    found.push_back(fmt::format("{} does not belong on this replica's machine; see tieline pack", file.string()));
  }
  for (const std::string& key : config_.passed_over) {
    found.push_back(fmt::format("the setting '{}' is of a later release, and waits for the upgrade's activation", key));
  }
  const store::Loss loss = replica_.store().loss();
  if (loss.solutions > 0) {
    const std::string which = loss.solutions == 1 ? fmt::format("solution {}", raw(loss.first))
                                                  : fmt::format("{} solutions, from {} to {}", loss.solutions,
                                                                raw(loss.first), raw(loss.last));
    found.push_back(
        fmt::format("this center has lost its part of {}, at every replica. Calls for what is lost answer 503 unless a "
                    "backup or an archive brings it back",
                    which));
  }
  if (loss.model) {
    found.push_back(fmt::format("this center has lost model {}, the last that it added, at every replica",
                                round::model_version(loss.model->digest)));
  }
  for (const Digest& model : loss.model_files) {
    found.push_back(fmt::format("this center has lost the file of model {}, at every replica. Register it again",
                                round::model_version(model)));
  }
  if (const store::Indices copiers = replica_.store().awaited_copiers();
      !copiers.empty() && replica_.store().healthy()) {
    const auto name = [this](std::uint32_t index) { return config_.federation.name_of({config_.self.center, index}); };
    found.push_back(
        fmt::format("this replica may hold the only copy of old solutions, which {} have yet to copy; replace no disk "
                    "until they are healthy",
                    fmt::join(copiers | std::views::transform(name), ", ")));
  }
  if (loss.files > 0) {
    found.push_back(
        fmt::format("this center has lost {} of its stored files, at every replica. Calls that need them answer 503 "
                    "until they are put back from a backup",
                    loss.files));
  }
  std::ranges::move(access_.warnings(), std::back_inserter(found));
  if (charter_file_.warning()) {
    found.push_back(*charter_file_.warning());
  }
  return found;
}

std::vector<std::string> Node::disputes() {
  std::vector<std::string> found = transport_->disputes();
  for (const ReplicaId sibling : certificates_.kept_waiting()) {
    found.push_back(
        fmt::format("{} answers, but counts only once another replica has said that its key is not retired, or after "
                    "`tieline recover`. If the other centers have changed their authorities, restart this replica with "
                    "its sibling's federation.toml instead",
                    config_.federation.name_of(sibling)));
  }
  return found;
}

std::optional<DiskOutlook> Node::disk_outlook() const {
  const auto room = room_at(config_.data_dir);
  if (!room) {
    return std::nullopt;
  }
  DiskOutlook outlook = forecast_.outlook(runtime_.now(), *room);
  outlook.archive_in_reach = archive_.in_reach();
  return outlook;
}

Transport::Delivery Node::delivery() {
  const auto receive = [this](ReplicaId from, auto envelope) { replica_.receive(from, std::move(envelope)); };
  return {
      .loop = runtime_.context(),
      .clock = runtime_.clock(),
      .certificates = certificates_,
      .from_peer = receive,
      .from_sibling =
          [this, receive](ReplicaId from, wire::CenterEnvelope envelope) {
            envelope.has_access() ? access_.receive(from, envelope.access(), replica_.counts(from, envelope))
                                  : receive(from, std::move(envelope));
          },
      .greeter = std::make_shared<LedgerGreeter>(
          config_, seat_file_.claim(), activated_on_disk_, [this]() -> ledger::Ledger& { return replica_.ledger(); },
          [this](const wire::Greeting& greeting) { incompatible_(greeting); })};
}

bool Node::send_to_sibling(ReplicaId sibling, const center::AccessMessage& message) {
  if (!transport_->siblings().connected(sibling)) {
    return false;
  }
  wire::CenterEnvelope envelope;
  envelope.set_access(message.SerializeAsString());
  replica_.send_to_siblings(std::span(&sibling, 1), std::move(envelope));
  return true;
}

void Node::watch_lifetimes() {
  runtime_.after(std::chrono::seconds(1), [this] {
    certificates_.review_lifetimes();
    watch_lifetimes();
  });
}

void Node::retire_absent_keys(Duration patience) {
  constexpr Duration gap = std::chrono::milliseconds(250);
  const bool may_wait = patience > Duration::zero();
  const auto is_absent = [&](ReplicaId sibling) {
    return !replica_.connected(sibling) && (!may_wait || replica_.stopped(sibling));
  };
  if (certificates_.retire_absent(is_absent) && may_wait) {
    runtime_.after(gap, [=, this] { retire_absent_keys(patience - gap); });
  }
}

Replica::Observer Node::reporter() {
  return {
      .ready =
          [this] {
            spdlog::info("event=ready slot={}", replica_.ledger().position());
            std::error_code stays;  // It then only makes a later cold start wait for more centers.
            std::filesystem::remove(config_.data_dir / store::restored_mark, stays);
            runtime_.compute(
                Urgency::background, [file = seat_file_, claim = replica_.ledger().seat_claim()] { file.save(claim); },
                [] {});
            access_.look_for_news([](bool) {});
            retire_absent_keys(std::chrono::seconds(10));
          },
      .decided =
          [this](const ledger::Entry& entry) {
            allow_writes_once_active();
            metrics_.record_position(replica_.ledger());
            if (replica_.ledger().enrolled()) {
              metrics_.count_outcome(entry.record);
            }
            log_outcome(config_.federation, entry);
            if (entry.record.has_approval() && CenterId{entry.record.approval().center()} == config_.self.center) {
              trust_if_pending(entry.record.approval().amendment());
            }
          },
      .refused =
          [this](SnapshotId snapshot) {
            metrics_.count_lone_refusal(snapshot);
            spdlog::warn("event=refused_here snapshot={}", raw(snapshot));
          },
      .finished =
          [this](const round::Timeline& timeline) {
            transport_->drop_messages_of(timeline.snapshot);
            metrics_.record(timeline);
            if (const auto room = room_at(config_.data_dir)) {
              forecast_.sample(runtime_.now(), *room);
            }
            log_timeline(timeline);
            heap_.after_snapshot();
          },
      .counted = [this](std::string_view event) { metrics_.count(event); },
      .model_prepared =
          [this](const grid::Model& model) {
            // One that comes back to a federation at work has to catch up, and may be started only to be read.
            if (!replica_.ledger().latest_published()) {
              heap_.prepare_for(model.grid.buses.size(), model.outages.size());
            }
          },
      .histories_compared =
          [this] { metrics_.other_histories.Set(static_cast<double>(replica_.ledger().other_histories().size())); }};
}

}  // namespace tieline::node
