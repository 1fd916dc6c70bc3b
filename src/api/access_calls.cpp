#include "api/access_calls.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "api/json_writer.hpp"
#include "api/router.hpp"
#include "api/write_gate.hpp"
#include "base/check.hpp"
#include "base/microseconds.hpp"
#include "node/identity/access.hpp"
#include "node/service/study_service.hpp"
#include "node/service/unready_reason.hpp"

namespace tieline::api {
namespace {

constexpr std::size_t longest_name = 64;
constexpr int most_tokens_in_force = 2000;
constexpr std::uint64_t usual_entries = 100;
constexpr std::uint64_t most_entries = 10'000;
constexpr std::uint64_t usual_days = 31;
constexpr std::uint64_t most_days = 366;
/// They share the protocol thread with snapshots.
constexpr std::size_t searches_at_once = 2;
/// Well within the time that clients wait.
constexpr Duration longest_search = std::chrono::seconds(3);
constexpr int tries_against_a_rival = 5;
constexpr Duration pause_for_a_rival = std::chrono::milliseconds(100);

Response without_majority() {
  return failure({node::Obstacle::unavailable,
                  "no majority of this center's replicas has saved its list of tokens; a change may yet take effect, "
                  "so make the same call again"});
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

/// It tells nothing of the token.
std::string id_of(const center::NamedToken& token) {
  return Digest::of(token.digest()).hex().substr(0, 16);
}

bool is_in_force(const center::NamedToken& token) {
  return token.withdrawn_at_us() == 0;
}

center::NamedTokens list_of(const center::NamedToken& token) {
  center::NamedTokens list;
  *list.add_tokens() = token;
  return list;
}

/// The last withdrawal goes along, since that may not have been confirmed.
center::NamedTokens to_withdraw(const center::NamedTokens& namesakes, const auto& is_meant) {
  const auto last = std::ranges::max_element(namesakes.tokens(), {}, &center::NamedToken::withdrawn_at_us);
  center::NamedTokens list;
  for (const center::NamedToken& token : namesakes.tokens()) {
    if (is_in_force(token) ? is_meant(token) : token.withdrawn_at_us() == last->withdrawn_at_us()) {
      *list.add_tokens() = token;
    }
  }
  return list;
}

Response render_tokens(center::NamedTokens list, std::optional<bool> possibly_stale = std::nullopt) {
  std::ranges::sort(*list.mutable_tokens(), {},
                    [](const center::NamedToken& token) { return std::pair(token.name(), token.added_at_us()); });
  const auto time = [](std::int64_t us) { return us == 0 ? std::nullopt : std::optional(format_time(time_at(us))); };
  JsonWriter json;
  json.object([&] {
    if (possibly_stale) {
      json.field("possibly_stale", *possibly_stale);
    }
    json.objects("tokens", list.tokens(), [&](const center::NamedToken& token) {
      json.field("name", token.name())
          .field("id", id_of(token))
          .field("role", node::role_names.at(token.role()))
          .field("added_at", time(token.added_at_us()))
          .field("withdrawn_at", time(token.withdrawn_at_us()));
    });
  });
  return {.start = json.take()};
}

}  // namespace

AccessCalls::AccessCalls(const Server::Context& context)
    : access_(*context.access),
      runtime_(context.runtime),
      own_tokens_(context.tokens),
      membership_(context.config.federation.membership),
      searches_(std::make_shared<ReadQueue>(runtime_, searches_at_once)) {}

void AccessCalls::when_in_step(const std::optional<std::string>& name, const Respond& respond, Task next) {
  const auto go_on = [respond, next = std::move(next)](bool has_all) {
    has_all ? next() : respond(failure(node::not_caught_up()));
  };
  access_.share_tokens({}, [&access = access_, name, respond, go_on](bool is_shared, const auto& /*untold*/) {
    if (is_shared) {
      name ? access.look_for_name(*name, go_on) : access.look_for_news(go_on);
    } else {
      respond(without_majority());
    }
  });
}

void AccessCalls::list_tokens(Request& request, const Respond& respond) {
  const bool allow_stale = request.query.flag("allow_stale").value_or(false);
  const auto list = [&access = access_, allow_stale, respond](bool possibly_stale) {
    respond(render_tokens(access.tokens().all(), allow_stale ? std::optional(possibly_stale) : std::nullopt));
  };
  const Respond list_anyway = [list](const Response& /*refusal*/) { list(true); };
  when_in_step("", allow_stale ? list_anyway : respond, [list] { list(false); });
}

void AccessCalls::add_token(Request& request, const Respond& respond) {
  if (own_tokens_->role_of(request.id) || access_.tokens().find(request.id)) {
    throw InputError("that is a token, and not a name for one");
  }
  center::NamedToken token;
  token.set_name(read_name(request.id));
  const auto* role = std::ranges::find(node::role_names, request.query.text("role").value_or("read"));
  if (role == node::role_names.end()) {
    throw InputError("role must be read, submit or admin");
  }
  const std::string secret(absl::StripAsciiWhitespace(request.body));
  if (secret.size() < node::shortest_token || !std::ranges::all_of(secret, absl::ascii_isgraph)) {
    throw InputError(fmt::format("the body must be the new token: one word of {} or more random letters and digits",
                                 node::shortest_token));
  }
  token.set_digest(std::string(Digest::of(secret).bytes()));
  token.set_role(role - node::role_names.begin());
  token.set_added_at_us(microseconds_of(runtime_.wall_time()));
  when_in_step(std::nullopt, respond, [self = shared_from_this(), token, secret, timely = request.timely(), respond] {
    const std::optional<center::NamedToken> known = self->access_.tokens().find(secret);
    const center::NamedTokens namesakes = self->access_.tokens().named(token.name());
    if (self->own_tokens_->role_of(secret) ||
        (known && (known->name() != token.name() || known->role() != token.role() || known->withdrawn_at_us() != 0))) {
      respond(failure({node::Obstacle::conflict, "this token has been used before; make a new one"}));
    } else if (!known && std::ranges::any_of(namesakes.tokens(), is_in_force)) {
      respond(failure({node::Obstacle::conflict, token.name() + " has a token already; withdraw that first"}));
    } else if (!known &&
               std::ranges::count_if(self->access_.tokens().all().tokens(), is_in_force) >= most_tokens_in_force) {
      respond(failure(
          {node::Obstacle::too_large, fmt::format("a center can have {} tokens in force", most_tokens_in_force)}));
    } else if (!timely()) {
      respond(failure(node::given_up()));
    } else {
      // An earlier try, or a later one, may have confirmed it.
      self->confirm_alone(
          known.value_or(token), [is_new = !known, timely] { return is_new && timely(); }, tries_against_a_rival,
          respond);
    }
  });
}

// Of two calls for one name, at least one hears of the other from its majority. The one with the lower digest waits a
// little for the other to give way.
void AccessCalls::confirm_alone(const center::NamedToken& token, const std::function<bool()>& may_end, int tries,
                                const Respond& respond) {
  const auto judge = [=, self = shared_from_this()](bool is_saved, const auto& /*untold*/) {
    std::set<std::string> holders;
    for (const center::NamedTokens all = self->access_.tokens().named(token.name()); const auto& each : all.tokens()) {
      if (is_in_force(each)) {
        holders.insert(each.digest());
      }
    }
    const Response taken =
        failure({node::Obstacle::conflict, "another call has just added or withdrawn a token of " + token.name()});
    if (holders == std::set{token.digest()}) {
      respond(is_saved ? render_tokens(list_of(token)) : without_majority());
    } else if (tries > 1 && !holders.empty() && *holders.begin() == token.digest()) {
      self->runtime_.after(pause_for_a_rival, [=] { self->confirm_alone(token, may_end, tries - 1, respond); });
    } else if (may_end()) {
      center::NamedToken ended = token;
      ended.set_withdrawn_at_us(microseconds_of(self->runtime_.wall_time()));
      self->access_.withdraw(list_of(ended), [=](const auto&... /*result*/) { respond(taken); });
    } else {
      respond(taken);
    }
  };
  access_.add(token, judge);
}

void AccessCalls::withdraw_token(Request& request, const Respond& respond) {
  if (const std::optional<node::Role> role = own_tokens_->role_of(unescape(request.id))) {
    throw InputError(
        fmt::format("that is keys/{}.token, which `tieline renew --tokens` replaces", node::role_names.at(raw(*role))));
  }
  // Whoever has found a token in the open need not know its name.
  const std::optional<center::NamedToken> given = access_.tokens().find(unescape(request.id));
  const std::string name = given ? given->name() : read_name(request.id);
  const std::optional<std::string> only = given ? std::optional(id_of(*given)) : request.query.text("only");
  const std::set<std::string> ids = absl::StrSplit(only.value_or(""), ',');
  const auto is_meant = [only, ids](const center::NamedToken& token) { return !only || ids.contains(id_of(token)); };
  const auto end = [self = shared_from_this(), name, only, is_meant,
                    may_act = only ? request.allowed : request.timely(), respond](bool is_shared) {
    const center::NamedTokens namesakes = self->access_.tokens().named(name);
    if (!may_act()) {
      respond(failure(node::given_up()));
    } else if (only == "" && std::ranges::any_of(namesakes.tokens(), is_in_force)) {
      // A 404 would pass for "it is gone already".
      respond(failure({node::Obstacle::bad_input,
                       fmt::format("`only` is empty, so the token of {} is still in force; give its id", name)}));
    } else if (std::ranges::none_of(namesakes.tokens(), is_meant)) {
      const std::string_view which = namesakes.tokens().empty() ? "" : " with that id";
      respond(failure({node::Obstacle::not_found, fmt::format("this center has no token named {}{}", name, which)}));
    } else {
      self->withdraw(to_withdraw(namesakes, is_meant), is_shared, respond);
    }
  };
  // Also without a majority, so that the token ends at least here. But only a majority can say that there is none.
  access_.share_tokens({}, [=, self = shared_from_this()](bool is_shared, const auto& /*untold*/) {
    std::ranges::any_of(self->access_.tokens().named(name).tokens(), is_meant)
        ? end(is_shared)
        : self->when_in_step(name, respond, [end] { end(true); });
  });
}

void AccessCalls::withdraw(center::NamedTokens tokens, bool by_majority, const Respond& respond) {
  for (center::NamedToken& token : *tokens.mutable_tokens()) {
    if (is_in_force(token)) {
      token.set_withdrawn_at_us(microseconds_of(runtime_.wall_time()));
    }
  }
  access_.withdraw(tokens, [=, self = shared_from_this()](bool lasts, const std::vector<ReplicaId>& untold) {
    if (!by_majority) {
      respond(without_majority());
    } else if (untold.empty()) {
      respond(render_tokens(tokens));
    } else {
      respond(failure(
          {node::Obstacle::unavailable,
           fmt::format("the replicas in reach now refuse the token of {}, but {} has not saved that. {}",
                       tokens.tokens(0).name(), node::names_of(untold, self->membership_),
                       lasts ? "If it runs, it takes the token until it reaches a sibling. No replica that starts will"
                             : "Nor could the center confirm it without, so withdraw the token again")}));
    }
  });
}

void AccessCalls::audit(Request& request, const Respond& respond) {
  const std::optional<WallTime> before = request.query.time("before");
  const auto days = std::chrono::days(request.query.bounded_count("days", usual_days, most_days));
  const node::AuditLog::Query query{.from = std::max(before.value_or(runtime_.wall_time()), WallTime(days)) - days,
                                    .before = before.value_or(WallTime::max()),  // A sibling's clock may be ahead.
                                    .name = absl::AsciiStrToLower(request.query.text("name").value_or("")),
                                    .subject = request.query.text("subject").value_or(""),
                                    .limit = request.query.bounded_count("limit", usual_entries, most_entries),
                                    .after = request.query.text("after").value_or(""),
                                    .goes_on = [&runtime = runtime_, until = runtime_.now() + longest_search,
                                                wanted = request.wanted] { return wanted() && runtime.now() < until; }};
  node::AuditLog::check(query);
  const auto is_recorded = [&](const Route& route) {
    return route.method != "GET" && subject_of(route.path) == query.subject;
  };
  if (!query.subject.empty() && std::ranges::none_of(routes(), is_recorded)) {
    throw InputError("subject must be what follows /v1/ in a call that changes something, such as snapshots or models");
  }
  node::AuditLog& log = access_.log();
  log.catch_up([&log, searches = searches_, query, wanted = request.wanted, respond](bool has_all) {
    searches->add(wanted, [&log, query, respond, has_all](const Task& finished) {
      log.find(query, [respond, has_all, finished](const node::AuditLog::Found& found) {
        respond({.start =
                     fmt::format(R"({{"complete":{},"resume":{},"entries":[{}]}})", has_all && found.next.empty(),
                                 found.next.empty() ? "null" : '"' + found.next + '"', fmt::join(found.entries, ","))});
        finished();
      });
    });
  });
}

}  // namespace tieline::api
