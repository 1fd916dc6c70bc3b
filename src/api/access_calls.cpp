#include "api/access_calls.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "api/json_writer.hpp"
#include "api/router.hpp"
#include "base/check.hpp"
#include "base/microseconds.hpp"
#include "node/identity/access.hpp"
#include "node/identity/impatience.hpp"
#include "node/service/unready_reason.hpp"

namespace tieline::api {
namespace {

constexpr std::size_t longest_name = 64;
constexpr std::size_t shortest_token = 32;
/// With those that were withdrawn. Replicas exchange the whole list.
constexpr int most_tokens = 2000;
constexpr std::size_t longest_target = 300;
constexpr std::uint64_t usual_entries = 100;
constexpr std::uint64_t most_entries = 10'000;
constexpr std::uint64_t usual_days = 31;
constexpr std::uint64_t most_days = 366;
constexpr unsigned first_refusal = 400;
constexpr Duration siblings_awaited_for = std::chrono::seconds(1);

Response without_majority() {
  return failure({node::Obstacle::unavailable,
                  "no majority of this center's replicas has saved its list of tokens; a change may yet take effect, "
                  "so make the same call again"});
}

Response unrecorded() {
  return failure({node::Obstacle::unavailable,
                  "this center's replicas could not save the call in their audit log; it may have taken effect, so "
                  "make the same call again"});
}

std::string read_name(const std::string& name) {
  const auto is_plain = [](char letter) {
    return absl::ascii_isalnum(letter) || std::string_view("._-").find(letter) != std::string_view::npos;
  };
  if (name.empty() || name.size() > longest_name || !absl::ascii_isalnum(name.front()) ||
      !std::ranges::all_of(name, is_plain)) {
    throw InputError(fmt::format("a token's name must be up to {} ASCII letters and digits, with . _ or - between them",
                                 longest_name));
  }
  std::string lowered = absl::AsciiStrToLower(name);
  if (std::ranges::count(node::role_names, lowered) > 0) {
    throw InputError(
        fmt::format("{} is the name of keys/{}.token, which `tieline renew --tokens` replaces", name, lowered));
  }
  return lowered;
}

center::NamedTokens named(const std::string& name, const node::Access& access) {
  center::NamedTokens found;
  for (const center::NamedTokens all = access.tokens().all(); const center::NamedToken& token : all.tokens()) {
    if (token.name() == name) {
      *found.add_tokens() = token;
    }
  }
  return found;
}

Response render_tokens(center::NamedTokens list) {
  std::ranges::sort(*list.mutable_tokens(), {},
                    [](const center::NamedToken& token) { return std::pair(token.name(), token.added_at_us()); });
  const auto time = [](std::int64_t us) { return us == 0 ? std::nullopt : std::optional(format_time(time_at(us))); };
  JsonWriter json;
  json.object([&] {
    json.objects("tokens", list.tokens(), [&](const center::NamedToken& token) {
      json.field("name", token.name())
          .field("role", node::role_names.at(token.role()))
          .field("added_at", time(token.added_at_us()))
          .field("withdrawn_at", time(token.withdrawn_at_us()));
    });
  });
  return {.start = json.take()};
}

/// A client may send any bytes.
std::string tidy(std::string target) {
  target.resize(std::min(target.size(), longest_target));
  std::ranges::replace_if(target, [](char letter) { return !absl::ascii_isgraph(letter); }, '?');
  return target;
}

std::string_view subject_of(std::string_view target) {
  target.remove_prefix(std::string_view("/v1/").size());
  return target.substr(0, target.find_first_of("/?"));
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

AccessCalls::AccessCalls(const Server::Context& context)
    : access_(*context.access),
      service_(context.service),
      runtime_(context.runtime),
      own_tokens_(context.tokens),
      membership_(context.config.federation.membership),
      self_(context.config.self) {}

void AccessCalls::when_in_step(const Respond& respond, Task next) {
  access_.share_tokens({}, [respond, next = std::move(next)](bool is_shared, const auto& /*untold*/) {
    is_shared ? next() : respond(without_majority());
  });
}

void AccessCalls::list_tokens(Request& /*request*/, const Respond& respond) {
  when_in_step(respond, [&access = access_, respond] { respond(render_tokens(access.tokens().all())); });
}

void AccessCalls::add_token(Request& request, const Respond& respond) {
  center::NamedToken token;
  token.set_name(read_name(request.id));
  const auto* role = std::ranges::find(node::role_names, request.query.text("role").value_or("read"));
  if (role == node::role_names.end()) {
    throw InputError("role must be read, submit or admin");
  }
  const std::string secret(absl::StripAsciiWhitespace(request.body));
  if (secret.size() < shortest_token || !std::ranges::all_of(secret, absl::ascii_isgraph)) {
    throw InputError(fmt::format("the body must be the new token: one word of {} or more random letters and digits",
                                 shortest_token));
  }
  token.set_digest(std::string(Digest::of(secret).bytes()));
  token.set_role(role - node::role_names.begin());
  token.set_added_at_us(microseconds_of(runtime_.wall_time()));
  when_in_step(respond, [self = shared_from_this(), token, secret, respond] {
    const std::optional<center::NamedToken> known = self->access_.tokens().find(secret);
    const center::NamedTokens namesakes = named(token.name(), self->access_);
    if (self->own_tokens_->role_of(secret) ||
        (known && (known->name() != token.name() || known->role() != token.role() || known->withdrawn_at_us() != 0))) {
      respond(failure({node::Obstacle::conflict, "this token has been used before; make a new one"}));
    } else if (!known && std::ranges::count(namesakes.tokens(), 0, &center::NamedToken::withdrawn_at_us) > 0) {
      respond(failure({node::Obstacle::conflict, token.name() + " has a token already; withdraw that first"}));
    } else if (!known && self->access_.tokens().all().tokens_size() >= most_tokens) {
      respond(failure({node::Obstacle::too_large, fmt::format("a center can add {} tokens", most_tokens)}));
    } else {
      center::NamedTokens changes;
      *changes.add_tokens() = known.value_or(token);
      self->access_.share_tokens(
          changes,
          [=](bool is_saved, const auto& /*untold*/) {
            respond(is_saved ? render_tokens(changes) : without_majority());
          },
          true);
    }
  });
}

void AccessCalls::withdraw_token(Request& request, const Respond& respond) {
  // Also without a majority, so that the token ends at least here.
  access_.share_tokens(
      {}, [self = shared_from_this(), name = read_name(request.id), respond](bool is_shared, const auto& /*untold*/) {
        const std::int64_t now_us = microseconds_of(self->runtime_.wall_time());
        center::NamedTokens changes = named(name, self->access_);
        for (center::NamedToken& token : *changes.mutable_tokens()) {
          token.set_withdrawn_at_us(token.withdrawn_at_us() == 0 ? now_us : token.withdrawn_at_us());
        }
        if (changes.tokens().empty()) {
          respond(is_shared ? failure({node::Obstacle::not_found, "this center has no token named " + name})
                            : without_majority());
          return;
        }
        self->access_.withdraw(changes, [=](bool lasts, const std::vector<ReplicaId>& untold) {
          if (!is_shared) {
            respond(without_majority());
          } else if (untold.empty()) {
            respond(render_tokens(changes));
          } else {
            respond(failure(
                {node::Obstacle::unavailable,
                 fmt::format(
                     "the replicas in reach now refuse the token of {}, but {} has not saved that. {}", name,
                     node::names_of(untold, self->membership_),
                     lasts ? "If it runs, it takes the token until it reaches a sibling. No replica that starts will"
                           : "Nor could the center confirm it without, so withdraw the token again")}));
          }
        });
      });
}

void AccessCalls::audit(Request& request, const Respond& respond) {
  const std::optional<WallTime> before = request.query.time("before");
  const auto days = std::chrono::days(request.query.bounded_count("days", usual_days, most_days));
  const node::AuditLog::Query query{.from = std::max(before.value_or(runtime_.wall_time()), WallTime(days)) - days,
                                    .before = before.value_or(WallTime::max()),  // A sibling's clock may be ahead.
                                    .name = absl::AsciiStrToLower(tidy(request.query.text("name").value_or(""))),
                                    .subject = tidy(request.query.text("subject").value_or("")),
                                    .limit = request.query.bounded_count("limit", usual_entries, most_entries)};
  const auto is_recorded = [&](const Route& route) {
    return route.method != "GET" && subject_of(route.path) == query.subject;
  };
  if (!query.subject.empty() && std::ranges::none_of(routes(), is_recorded)) {
    throw InputError("subject must be what follows /v1/ in a call that changes something, such as snapshots or models");
  }
  access_.log().find(query, [respond](const node::AuditLog::Found& found) {
    respond({.start =
                 fmt::format(R"({{"complete":{},"entries":[{}]}})", found.is_complete, fmt::join(found.entries, ","))});
  });
}

void AccessCalls::record(const Call& call, const node::AuditLog::Place& place, const Response* response,
                         store::ReplicatedStore::Done done) {
  const std::string target = tidy(call.target);
  const bool has_ended = response != nullptr;
  JsonWriter json;
  json.object([&] {
    json.field("time", node::audit_time(place.time))
        .field("name", call.caller.name)
        .field("role", node::role_names.at(raw(call.caller.role)))
        .field("replica", self_.index)
        .field("subject", subject_of(target))
        .field("call", fmt::format("{} {}", call.method, target))
        .field("status", has_ended ? response->status : 0U)
        .field("result", has_ended ? result_of(response->start) : "");
  });
  if (has_ended) {
    spdlog::info("event=audit name={} call=\"{} {}\" status={}", call.caller.name, call.method, target,
                 response->status);
  }
  access_.log().record(place, has_ended ? node::AuditLog::Stage::ended : node::AuditLog::Stage::begun, json.take(),
                       std::move(done));
}

void AccessCalls::serve_and_record(const Call& call, const std::function<void(const Respond&)>& serve,
                                   const Respond& respond) {
  const auto self = shared_from_this();
  const std::string_view subject = subject_of(call.target);
  // The last approval ends the store's work under this charter, so the entry goes first.
  if (subject == "approvals" && service_.healthy()) {
    const node::AuditLog::Place place = access_.log().next_place();
    record(call, place, nullptr, [=](store::Saved saved) {
      const auto answer = [=](Response response) {
        self->record(call, place, &response, [](store::Saved) {});
        respond(std::move(response));
      };
      saved == store::Saved::yes ? serve(answer) : answer(unrecorded());
    });
    return;
  }
  // These mend a center that has no majority, and so cannot depend on one.
  const bool needs_center = subject != "recovery" && subject != "certificates";
  serve([=](const Response& response) {
    const node::AuditLog::Place place = self->access_.log().next_place();
    if (response.status >= first_refusal) {
      self->record(call, place, &response, [](store::Saved) {});
      respond(response);
    } else if (needs_center) {
      self->record(call, place, &response,
                   [=](store::Saved saved) { respond(saved == store::Saved::yes ? response : unrecorded()); });
    } else {
      self->record(call, place, &response,
                   node::within(siblings_awaited_for, self->runtime_, [=](store::Saved) { respond(response); }));
    }
  });
}

}  // namespace tieline::api
