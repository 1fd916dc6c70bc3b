#include "api/write_gate.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "api/json_writer.hpp"
#include "node/identity/access.hpp"
#include "node/identity/impatience.hpp"

namespace tieline::api {
namespace {

using store::Saved;

constexpr unsigned first_refusal = 400;
constexpr Duration siblings_awaited_for = std::chrono::seconds(1);
constexpr Duration start_awaited_for = std::chrono::seconds(3);
constexpr Duration start_poll = std::chrono::milliseconds(50);
/// Further ones share an entry, so that a token which may write nothing cannot fill the disks.
constexpr int most_refusals = 20;
constexpr Duration refusals_period = std::chrono::minutes(1);

Response unrecorded(Saved saved, std::string_view consequence) {
  const bool is_full = saved == Saved::disk_full;
  return failure({is_full ? node::Obstacle::disk_full : node::Obstacle::unavailable,
                  fmt::format("this center's replicas could not save the call in their audit log{}; {}",
                              is_full ? ", since a disk is full" : "", consequence)});
}

Response not_begun(Saved saved) {
  return unrecorded(saved, "nothing was done");
}

/// What an answer says was made, such as "model_version=1a2b".
std::string result_of(const std::string& body) {
  const nlohmann::json answer = nlohmann::json::parse(body, nullptr, false);
  for (const char* name : {"study", "model_version", "revision"}) {
    if (answer.contains(name)) {
      return fmt::format("{}={}", name,
                         answer[name].is_string() ? answer[name].get<std::string>() : answer[name].dump());
    }
  }
  return "";
}

}  // namespace

std::string_view subject_of(std::string_view target) {
  target.remove_prefix(std::string_view("/v1/").size());
  return target.substr(0, target.find_first_of("/?"));
}

WriteGate::WriteGate(const Server::Context& context)
    : access_(*context.access),
      log_(access_.log()),
      service_(context.service),
      runtime_(context.runtime),
      own_tokens_(context.tokens),
      self_(context.config.self) {}

void WriteGate::pass(Call call, const Serve& serve, const Respond& respond) {
  call.target = fit_for_the_log(call.method, call.target);
  const std::string_view subject = subject_of(call.target);
  // At a replica that is not healthy, an approval only brings the authorities that it may be waiting for.
  if (subject == "recovery" || subject == "takeover" || subject == "certificates" || call.method == "DELETE" ||
      (subject == "approvals" && !service_.healthy())) {
    mend(call, serve, respond);
  } else if (subject == "snapshots" || (subject == "models" && !call.target.starts_with("/v1/models/ranks"))) {
    save(call, serve, respond);
  } else {
    act_once_recorded(call, serve, respond);
  }
}

// These shut somebody out, or mend a center that has no majority, and so cannot depend on one, or on room.
void WriteGate::mend(const Call& call, const Serve& serve, const Respond& respond) {
  const node::AuditLog::Place place = log_.next_place();
  const auto answer = [=, self = shared_from_this()](const Response& response) {
    const bool is_done = response.status < first_refusal;
    const bool insists = is_done && call.method == "DELETE" && !self->service_.healthy();
    const Duration wait = is_done ? siblings_awaited_for : Duration();
    self->record_soon(
        self->entry(call, place, response.status, result_of(response.start)),
        self->runtime_.now() + (insists ? start_awaited_for : Duration()),
        node::within(insists ? start_awaited_for : wait, self->runtime_, [=](Saved) { respond(response); }));
  };
  const node::AuditLog::Entry begun = entry(call, place);
  log_.keep(begun);
  log_.record(begun, [](Saved) {});
  const auto act = node::within(siblings_awaited_for, runtime_, [=](Saved) { serve(answer, false); });
  log_.sync(place, [act](bool) { act(Saved::yes); });
}

// A store that is starting gives up at once, though its siblings may be running.
void WriteGate::record_soon(const node::AuditLog::Entry& ended, Instant until,
                            const store::ReplicatedStore::Done& done) {
  log_.record(ended, [=, self = shared_from_this()](Saved saved) {
    if (saved == Saved::unavailable && self->runtime_.now() < until) {
      self->runtime_.after(start_poll, [=] { self->record_soon(ended, until, done); });
    } else {
      done(saved);
    }
  });
}

// The entry goes to each sibling ahead of what the call stores there, and by the same way. So a snapshot need not wait
// for its confirmation, but only until this disk has it.
void WriteGate::save(const Call& call, const Serve& serve, const Respond& respond) {
  struct Progress {
    bool has_begun = false;
    bool is_off_this_disk = false;
    std::optional<Saved> recorded;
  };
  const auto self = shared_from_this();
  const auto progress = std::make_shared<Progress>();
  const node::AuditLog::Place place = log_.next_place();
  const auto answer = [=](const Response& response) {
    if (response.status >= first_refusal) {
      self->complete(call, place, response);
      respond(response);
      return;
    }
    self->complete(call, place, response, [=](Saved saved) {
      respond(saved == Saved::yes || progress->recorded == Saved::yes
                  ? response
                  : unrecorded(saved, "it may have taken effect, so make the same call again"));
    });
  };
  const auto go_on = [=](bool is_saved) {
    const bool lacks_room = progress->is_off_this_disk && progress->recorded == Saved::disk_full;
    if ((is_saved || lacks_room) && !std::exchange(progress->has_begun, true)) {
      serve(answer, lacks_room);
    } else if (!progress->has_begun && progress->is_off_this_disk && progress->recorded) {
      answer(not_begun(*progress->recorded));
    }
  };
  log_.record(entry(call, place), [=](Saved saved) {
    progress->recorded = saved;
    go_on(saved == Saved::yes);
  });
  log_.sync(place, [=](bool synced) {
    progress->is_off_this_disk = !synced;
    go_on(synced);
  });
}

// Once the entry is confirmed, the answer no longer depends on the log: a repeat would start another study.
void WriteGate::act_once_recorded(const Call& call, const Serve& serve, const Respond& respond) {
  const node::AuditLog::Place place = log_.next_place();
  const auto answer = [=, self = shared_from_this()](const Response& response) {
    // The last approval ends the store's work under this charter.
    const bool waits = response.status < first_refusal && subject_of(call.target) != "approvals";
    self->complete(call, place, response, [=](Saved) {
      if (waits) {
        respond(response);
      }
    });
    if (!waits) {
      respond(response);
    }
  };
  if (!service_.healthy()) {
    answer(failure(node::not_caught_up()));
    return;
  }
  log_.record(entry(call, place),
              [=](Saved saved) { saved == Saved::yes ? serve(answer, false) : answer(not_begun(saved)); });
}

void WriteGate::refuse(const Call& call, const Response& refusal) {
  complete({call.caller, call.method, fit_for_the_log(call.method, call.target)}, log_.next_place(), refusal);
}

void WriteGate::turn_away(Call call, unsigned status) {
  call.target = fit_for_the_log(call.method, call.target);
  Refusals& refusals = refusals_[call.caller.name];
  if (refusals.count == 0) {
    runtime_.after(refusals_period, [self = shared_from_this(), name = call.caller.name] {
      if (const Refusals all = self->refusals_.extract(name).mapped(); all.count > most_refusals) {
        self->log_.record(self->entry(all.last, self->log_.next_place(), all.last_status,
                                      fmt::format("refusals={}", all.count - most_refusals)),
                          [](Saved) {});
      }
    });
  }
  if (++refusals.count <= most_refusals) {
    log_.record(entry(call, log_.next_place(), status), [](Saved) {});
  }
  refusals.last = std::move(call);
  refusals.last_status = status;
}

std::string WriteGate::fit_for_the_log(std::string_view method, const std::string& target) const {
  const auto is_secret = [&](const std::string& word) {
    // What is given in place of a name may also be a token of another center, or one that is mistyped.
    return own_tokens_->role_of(word) || access_.tokens().find(word) ||
           (method == "DELETE" && word.size() >= node::shortest_token && word.find(',') == std::string::npos &&
            access_.tokens().named(absl::AsciiStrToLower(word)).tokens().empty());
  };
  std::string text;
  for (std::size_t first = 0; first < target.size() && text.size() < longest_write_target;) {
    const std::size_t end = std::min(target.find_first_of("/?&=", first), target.size());
    const std::string word = unescape(target.substr(first, end - first));
    text += is_secret(std::string(absl::StripAsciiWhitespace(word))) ? "(a-token)" : word;
    text += target.substr(end, 1);
    first = end + 1;
  }
  text.resize(std::min(text.size(), longest_write_target));
  // A client may send any bytes.
  std::ranges::replace_if(text, [](char letter) { return !absl::ascii_isgraph(letter) || letter == '"'; }, '?');
  return text;
}

node::AuditLog::Entry WriteGate::entry(const Call& call, const node::AuditLog::Place& place, unsigned status,
                                       std::string_view result) const {
  JsonWriter json;
  json.object([&] {
    json.field("time", node::audit_time(place.time))
        .field("name", call.caller.name)
        .field("role", node::role_names.at(raw(call.caller.role)))
        .field("replica", self_.index)
        .field("subject", subject_of(call.target))
        .field("call", fmt::format("{} {}", call.method, call.target))
        .field("status", status)
        .field("result", result);
  });
  if (status != 0) {
    spdlog::info("event=audit name={} call=\"{} {}\" status={}", call.caller.name, call.method, call.target, status);
  }
  return {place, status == 0 ? node::AuditLog::Stage::begun : node::AuditLog::Stage::ended, json.take()};
}

void WriteGate::complete(const Call& call, const node::AuditLog::Place& place, const Response& response,
                         store::ReplicatedStore::Done done) {
  log_.record(entry(call, place, response.status, result_of(response.start)), std::move(done));
}

}  // namespace tieline::api
