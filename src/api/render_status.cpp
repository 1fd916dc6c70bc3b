#include "api/render_status.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "api/event_id.hpp"
#include "api/http.hpp"
#include "api/names.hpp"
#include "api/render_diagnosis.hpp"
#include "api/render_disk.hpp"
#include "node/identity/certificates.hpp"
#include "node/service/unready_reason.hpp"

namespace tieline::api {
namespace {

/// This center has refused it alone, and cannot know what the others will record as the reason.
bool is_provisional(const node::SnapshotState& state) {
  return state.stage == node::SnapshotState::Stage::incomplete && !state.slot;
}

double seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

void write_state(JsonWriter& json, const node::SnapshotState& state, const Membership& membership) {
  constexpr std::array<std::string_view, 3> stages = {"pending", "published", "incomplete"};
  const auto write_center = [&](CenterId center) { json.value(membership.name_of(center)); };
  json.field("snapshot", raw(state.snapshot))
      .field("state", stages.at(raw(state.stage)))
      .field("reason", reason_name(state.reason))
      .key("missing_areas")
      .array(state.missing, write_center)
      .key("suspect_areas")
      .array(state.suspects, write_center)
      .key("disputed_ties")
      .array(state.disputed_ties, [&](TieId tie) { json.value(raw(tie)); })
      .key("disputed_dc_lines")
      .array(state.disputed_dc_lines, [&](std::uint32_t line) { json.value(line); })
      .field("overdue", state.overdue || is_provisional(state))
      .field("provisional", is_provisional(state))
      .field("age_s", state.age_s);
  write_combiner(json, membership, state.combiner);
  json.key("unfinished");
  if (const auto stage = stage_name(state.unfinished)) {
    json.object([&] { json.field("stage", stage).key("areas").array(state.unfinished_at, write_center); });
  } else {
    json.value(std::nullopt);
  }
  write_diagnosis(json, state, membership);
}

void write_timeline(JsonWriter& json, const std::optional<round::Timeline>& timeline) {
  json.objects("timeline", timeline.value_or(round::Timeline{}).phases, [&](const round::Timeline::Phase& phase) {
    json.field("phase", phase.name).field("at_s", seconds(phase.at));
  });
}

void write_replicas(JsonWriter& json, std::string_view key, const std::vector<ReplicaId>& replicas,
                    const Membership& membership) {
  json.key(key).array(replicas, [&](ReplicaId replica) { json.value(membership.name_of(replica)); });
}

void write_protocol(JsonWriter& json, const ledger::ProtocolStatus& protocol, const Membership& membership) {
  json.key("protocol").object([&] {
    json.field("active", protocol.active)
        .field("oldest", protocol.own.spoken)
        .field("newest", protocol.own.offered)
        .field("next", protocol.next);
    write_replicas(json, "held_back_by", protocol.held_back_by, membership);
  });
}

bool has_majority(const node::Overview::Peer& peer, const Membership& membership) {
  return std::ranges::count(peer.connected, true) >= membership.at(peer.center).majority();
}

std::vector<std::string> warnings(const node::Overview& overview, const Identity& identity,
                                  const std::optional<node::DiskOutlook>& disk, WallTime now) {
  std::vector<std::string> found;
  for (const node::Overview::Peer& peer : overview.centers) {
    const auto connected = std::ranges::count(peer.connected, true);
    if (connected < std::ssize(peer.connected)) {
      found.push_back(fmt::format("{}: {} of {} replicas in reach{}", identity.membership.name_of(peer.center),
                                  connected, peer.connected.size(),
                                  has_majority(peer, identity.membership) ? "" : ", too few to publish"));
    }
  }
  if (!overview.other_histories.empty()) {
    found.push_back("this replica's ledger has a different history from that of " +
                    node::names_of(overview.other_histories, identity.membership));
  }
  if (overview.model_versions && overview.model_versions->empty()) {
    found.emplace_back("this center has no model yet");
  }
  for (const std::string& version : overview.newest_models) {
    if (overview.model_versions && std::ranges::count(*overview.model_versions, version) == 0) {
      found.push_back(fmt::format(
          "this center has lost model {}, which its latest solution used; register that, or the one to go on with",
          version));
    }
  }
  if (!overview.outdated_boundaries.empty()) {
    found.push_back(
        fmt::format("the newest model is from before the amendment that made a tie of the boundary {}, or changed it; "
                    "register the model again",
                    fmt::join(overview.outdated_boundaries, ", ")));
  }
  if (disk) {
    std::ranges::move(disk_warnings(*disk), std::back_inserter(found));
  }
  if (identity.certificate_due && *identity.certificate_due < now) {
    found.push_back("this replica's certificate is valid only until " + format_time(*identity.certificate_ends));
  }
  return found;
}

}  // namespace

Identity identity_of(const node::NodeConfig& config) {
  return {config.self,
          config.federation.membership,
          config.federation.settings,
          node::expiry(config.certificate_pem),
          node::renewal_due(config.certificate_pem),
          consoles_of(config)};
}

std::vector<std::string> consoles_of(const node::NodeConfig& config) {
  std::vector<std::string> urls;
  const auto card = config.federation.cards.find(config.self.center);
  if (card == config.federation.cards.end()) {
    return urls;
  }
  for (const node::Address& chartered : card->second.replicas) {
    const node::Address http{chartered.host, static_cast<std::uint16_t>(chartered.port + 1)};
    urls.push_back(urls.size() == config.self.index ? config.url() : http.url());
  }
  return urls;
}

std::string render_state(const node::SnapshotState& state, const Membership& membership) {
  JsonWriter json;
  return json.object([&] { write_state(json, state, membership); }).take();
}

std::string render_approval(std::uint64_t revision, const std::vector<std::string>& changes,
                            const std::vector<CenterId>& awaited, const Membership& membership,
                            const std::vector<node::Address>& held_for) {
  JsonWriter json;
  json.object([&] {
    json.field("revision", revision).field("adopted", awaited.empty());
    json.key("changes").array(changes, [&](const std::string& change) { json.value(change); });
    json.key("awaiting").array(awaited, [&](CenterId center) { json.value(membership.name_of(center)); });
    if (!held_for.empty()) {
      json.key("held_for").array(held_for, [&](const node::Address& address) { json.value(address.text()); });
    }
  });
  return json.take();
}

std::string render_health(const std::optional<node::UnreadyReason>& unready_reason, ledger::Slot position,
                          const Membership& membership) {
  JsonWriter json;
  json.object([&] {
    json.field("healthy", !unready_reason).field("position", position);
    if (unready_reason) {
      json.field("error", "unavailable").field("message", unready_reason->message);
      write_replicas(json, "awaiting", unready_reason->awaited, membership);
    }
  });
  return json.take();
}

std::string render_takeover(const node::SiteTakeover& takeover, const Identity& identity) {
  JsonWriter json;
  json.object([&] {
    json.field("replica", identity.membership.name_of(takeover.taker)).field("taken_over", takeover.is_done());
    write_replicas(json, "shuts_out", takeover.shuts_out, identity.membership);
    write_replicas(json, "vacant", takeover.vacant, identity.membership);
    json.key("losses").array(takeover.losses, [&](const std::string& loss) { json.value(loss); });
  });
  return json.take();
}

std::string render_override(const node::Override& result, bool accepted, const Identity& identity) {
  JsonWriter json;
  json.object([&] {
    json.field("replica", identity.membership.name_of(identity.self)).field("overridden", accepted);
    write_replicas(json, "passed_over", result.passed_over, identity.membership);
    json.key("risks").array(result.risks, [&](const std::string& risk) { json.value(risk); });
  });
  return json.take();
}

std::string render_status(const node::Overview& overview, const Identity& identity, WallTime now,
                          const std::vector<std::string>& machine_warnings,
                          const std::optional<node::DiskOutlook>& disk) {
  const Membership& membership = identity.membership;
  JsonWriter json;
  const auto write_text = [&](const std::string& text) { json.value(text); };
  json.object([&] {
    if (!overview.healthy) {
      json.field("error", "unavailable").field("message", overview.unready_reason.message);
    }
    write_replicas(json, "awaiting", overview.unready_reason.awaited, membership);
    write_replicas(json, "other_histories", overview.other_histories, membership);
    write_replicas(json, "excused", overview.excused, membership);
    json.field("center", membership.name_of(identity.self.center))
        .field("replica", identity.self.index)
        .field("version", TIELINE_VERSION)
        .field("healthy", overview.healthy)
        .field("position", overview.position)
        .field("event_id", event_id(overview.position, overview.chain))
        .field("revision", membership.revision)
        .field("cycle_s", seconds(identity.settings.cycle))
        .field("deadline_s", seconds(identity.settings.deadline));
    std::vector<std::string> all = warnings(overview, identity, disk, now);
    all.insert(all.end(), machine_warnings.begin(), machine_warnings.end());
    json.key("warnings").array(all, write_text);
    json.key("consoles").array(identity.consoles, write_text);
    write_disk(json, disk);
    write_protocol(json, overview.protocol, membership);
    json.key("model_versions");
    overview.model_versions ? json.array(*overview.model_versions, write_text) : json.value(std::nullopt);
    json.key("newest_models");
    overview.model_versions ? json.array(overview.newest_models, write_text) : json.value(std::nullopt);
    json.key("outdated_boundaries").array(overview.outdated_boundaries, write_text);
    json.objects("centers", overview.centers, [&](const node::Overview::Peer& peer) {
      json.field("center", membership.name_of(peer.center)).field("reachable", has_majority(peer, membership));
      json.key("replicas_connected").array(peer.connected, [&](bool connected) { json.value(connected); });
    });
    const auto write_if_any = [&](std::string_view key, const std::optional<node::SnapshotState>& state) {
      json.key(key);
      state ? json.object([&] { write_state(json, *state, membership); }) : json.value(std::nullopt);
    };
    write_if_any("latest", overview.latest);
    write_if_any("refusal", overview.refusal);
    json.objects("pending", overview.pending, [&](const auto& state) { write_state(json, state, membership); });
    json.objects("recent", overview.recent, [&](const node::Overview::Outcome& outcome) {
      write_state(json, outcome.state, membership);
      write_timeline(json, outcome.timeline);
    });
  });
  return json.take();
}

std::string render_ranks(const store::RankedModels& models) {
  JsonWriter json;
  json.object([&] {
    json.field("next_rank", models.next_rank).key("ranks").object([&] {
      for (const store::RankedModel& model : models.all) {
        json.field(round::model_version(model.digest), model.placing.rank);
      }
    });
    json.key("offered_at").object([&] {
      for (const store::RankedModel& model : models.all) {
        json.field(round::model_version(model.digest), model.placing.offered_at);
      }
    });
  });
  return json.take();
}

std::string render_registration(const node::Registration& saved) {
  JsonWriter json;
  json.object([&] {
    json.field("model_version", saved.version).field("new", saved.is_new).field("newest", saved.is_newest);
    json.field("compared_with", saved.compared_with);
    json.key("counts").object([&] {
      for (const auto& each : saved.tables) {
        json.field(each.table, each.rows);
      }
    });
    json.key("changes").object([&] {
      for (const auto& each : saved.tables) {
        json.key(each.table).object([&] {
          json.field("added", each.added).field("removed", each.removed).field("changed", each.changed);
        });
      }
    });
    json.key("remarks").array(saved.remarks, [&](const std::string& remark) { json.value(remark); });
  });
  return json.take();
}

}  // namespace tieline::api
