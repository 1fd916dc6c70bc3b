#include "api/router.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

#include "api/assets.hpp"
#include "api/write_gate.hpp"
#include "base/check.hpp"
#include "node/identity/access.hpp"

namespace tieline::api {
namespace {

using node::Role;

constexpr std::size_t most_snapshot_bytes = 32 << 20;
constexpr std::size_t most_charter_bytes = 4 << 20;  // A card takes 0.9 kB, and 1.5 kB while its authority changes.
constexpr std::size_t most_certificate_bytes = 16 << 10;
constexpr std::size_t most_forecast_bytes = 8 << 20;  // It is one row of the database that the ledger commits to.
constexpr std::size_t most_setting_bytes = 1 << 10;
constexpr std::size_t most_acknowledgement_bytes = 256 << 10;  // Of over 10,000 alarms at once.
constexpr std::size_t most_ranks_bytes = 1 << 20;
constexpr std::size_t most_model_bytes = 128 << 20;

/// What stands for {id} in `path`, if it fits `pattern`.
std::optional<std::string_view> match(std::string_view pattern, std::string_view path) {
  constexpr std::string_view mark = "{id}";
  const std::size_t at = pattern.find(mark);
  if (at == std::string_view::npos) {
    return pattern == path ? std::optional<std::string_view>("") : std::nullopt;
  }
  if (!path.starts_with(pattern.substr(0, at))) {
    return std::nullopt;
  }
  const std::size_t end = std::min(path.find('/', at), path.size());
  return path.substr(end) == pattern.substr(at + mark.size()) ? std::optional(path.substr(at, end - at)) : std::nullopt;
}

Response with_header(Response response, std::string_view name, std::string value) {
  response.headers.emplace_back(name, std::move(value));
  return response;
}

std::string bearer_token(std::string_view authorization) {
  constexpr std::string_view scheme = "Bearer ";
  return std::string(boost::istarts_with(authorization, scheme) ? authorization.substr(scheme.size()) : "");
}

/// Whether or not it is still in force.
std::optional<Caller> holder_of(const std::string& token, const node::Tokens& own, const node::Access* access) {
  if (const std::optional<Role> role = own.role_of(token)) {
    return Caller{std::string(node::role_names.at(raw(*role))), *role};
  }
  const auto named = access != nullptr ? access->tokens().find(token) : std::nullopt;
  return named ? std::optional(Caller{named->name(), static_cast<Role>(named->role())}) : std::nullopt;
}

std::variant<Caller, Response> identify(const std::string& token, const node::Tokens& own, const node::Access* access) {
  if (const std::optional<Role> role = own.role_of(token)) {
    return Caller{std::string(node::role_names.at(raw(*role))), *role};
  }
  const auto named = access != nullptr ? access->tokens().find(token) : std::nullopt;
  if (!named || named->withdrawn_at_us() != 0) {
    return unauthorized(named ? "the bearer token has been withdrawn" : "the bearer token is not one of this center's");
  }
  if (!access->knows_withdrawals(static_cast<Role>(named->role()))) {
    return failure({node::Obstacle::unavailable,
                    "this replica has not caught up, or heard too few of its siblings, since it started. So it cannot "
                    "know whether this token has been withdrawn; those in keys/ work"});
  }
  return Caller{named->name(), static_cast<Role>(named->role())};
}

/// A read that waits, and a stream, outlast their admission, and must end with their token.
Respond while_allowed(std::function<bool()> allowed, Respond respond) {
  return [allowed = std::move(allowed), respond = std::move(respond)](Response response) {
    if (!allowed()) {
      response = token_ended();
    } else if (response.more) {
      response.more = [allowed, more = std::move(response.more)](Respond next) {
        more(while_allowed(allowed, std::move(next)));
      };
    }
    respond(std::move(response));
  };
}

std::string_view path_of(std::string_view target) {
  return target.substr(0, target.find('?'));
}

class Router final : public Service {
 public:
  explicit Router(const Server::Context& context)
      : post_(context.post),
        queues_(context),
        calls_(std::make_shared<Calls>(context, queues_)),
        charter_calls_(std::make_shared<CharterCalls>(context)),
        study_calls_(context.studies != nullptr
                         ? std::make_shared<StudyCalls>(context, queues_.computed_reads, queues_.room)
                         : nullptr),
        access_calls_(context.access != nullptr ? std::make_shared<AccessCalls>(context) : nullptr),
        gate_(context.access != nullptr ? std::make_shared<WriteGate>(context) : nullptr),
        tokens_(context.tokens),
        access_(context.access) {
    charter_calls_->follow_held_approvals();
  }

  void turned_away(const Head& head, unsigned status) override {
    if (!gate_ || head.method == "GET") {
      return;
    }
    const auto route = std::ranges::find_if(routes(), [&](const Route& each) {
      return each.method == head.method && match(each.path, path_of(head.target));
    });
    if (const auto caller = holder_of(bearer_token(head.authorization), *tokens_, access_);
        caller && route != routes().end()) {
      post_([gate = gate_, call = WriteGate::Call{*caller, route->method, std::string(head.target)}, status] {
        gate->turn_away(call, status);
      });
    }
  }

  Verdict admit(const Head& head) override {
    const std::string_view path = path_of(head.target);
    const std::string_view query = head.target.substr(std::min(path.size() + 1, head.target.size()));
    if (const Asset* asset = find_asset(path); asset != nullptr && head.method == "GET") {
      return Response{.content_type = asset->content_type, .start = std::string(asset->content)};
    }
    std::vector<std::string_view> methods;
    for (const Route& route : routes()) {
      if (const std::optional<std::string_view> id = match(route.path, path)) {
        if (route.method == head.method) {
          return admit(route, head, *id, query);
        }
        methods.push_back(route.method);
      }
    }
    if (methods.empty()) {
      return failure(404, "not_found", fmt::format("there is no call {}; /v1/openapi.json lists them all", path));
    }
    const std::string allowed = fmt::format("{}", fmt::join(methods, ", "));
    return with_header(failure(405, "bad_input", fmt::format("{} takes {}, not {}", path, allowed, head.method)),
                       "Allow", allowed);
  }

 private:
  /// A sibling may have added or withdrawn it a moment ago, or while this replica was cut off.
  [[nodiscard]] bool is_in_doubt(const std::string& token) const {
    if (access_ == nullptr || token.size() < node::shortest_token || tokens_->role_of(token)) {
      return false;
    }
    const std::optional<center::NamedToken> named = access_->tokens().find(token);
    return !named || (named->withdrawn_at_us() == 0 && !(access_->has_caught_up() && access_->has_fresh_news()));
  }

  Doubted doubt(const std::string& token) {
    return [post = post_, access = access_, token](const Respond& respond) {
      post([=] {
        access->look_for_token(token, [=](bool has_all) {
          const std::optional<center::NamedToken> named = access->tokens().find(token);
          respond(has_all || (named && named->withdrawn_at_us() != 0)
                      ? Response()
                      : failure({node::Obstacle::unavailable,
                                 "this replica has not caught up, or hears too few of its siblings. So it cannot find "
                                 "out whether the bearer token is in force; those in keys/ work"}));
        });
      });
    };
  }

  Verdict admit(const Route& route, const Head& head, std::string_view id, std::string_view query) {
    const std::string token = bearer_token(head.authorization);
    auto request = std::make_shared<Request>(Request{.id = std::string(id), .last_event_id = head.last_event_id});
    if (route.role) {
      if (!head.was_doubted && is_in_doubt(token)) {
        return doubt(token);
      }
      std::variant<Caller, Response> caller = identify(token, *tokens_, access_);
      if (auto* refusal = std::get_if<Response>(&caller)) {
        return head.authorization.empty() ? unauthorized("this call needs the header \"Authorization: Bearer TOKEN\"")
                                          : std::move(*refusal);
      }
      request->caller = std::get<Caller>(std::move(caller));
      if (request->caller.role < *route.role) {
        return failure(403, "forbidden",
                       fmt::format("this call needs the {} token", node::role_names.at(raw(*route.role))));
      }
    }
    try {
      request->query = Query(query, route.parameters);
    } catch (const InputError& error) {
      return failure({node::Obstacle::bad_input, error.what()});
    }
    if (route.method != "GET" && head.target.size() > longest_write_target) {
      return failure({node::Obstacle::bad_input,
                      fmt::format("a write's path and parameters may have {} bytes", longest_write_target)});
    }
    if (route.role) {
      request->allowed = [tokens = tokens_, access = access_, token] {
        return std::holds_alternative<Caller>(identify(token, *tokens, access));
      };
    }
    return Admitted{
        route.most_body_bytes, request->query.text("wait") ? CallKind::waiting_read : route.kind, request->caller.name,
        [this, &route, request, target = std::string(head.target)](std::string body, node::Wanted wanted,
                                                                   Instant came_at, Respond respond) {
          request->wanted = std::move(wanted);
          request->body = std::move(body);
          request->came_at = came_at;
          dispatch(route, target, request,
                   route.method == "GET" ? while_allowed(request->allowed, std::move(respond)) : std::move(respond));
        }};
  }

  void dispatch(const Route& route, const std::string& target, const std::shared_ptr<Request>& request,
                Respond answer) {
    node::Wanted wanted = request->wanted;
    const auto serve = [handlers = std::tuple(calls_, charter_calls_, study_calls_, access_calls_), call = route.call,
                        request](const Respond& respond, bool lacks_room) {
      request->lacks_room = lacks_room;
      const auto make = [&]<typename Handler>(Route::Call<Handler> member) {
        const auto& handler = std::get<std::shared_ptr<Handler>>(handlers);
        handler ? std::invoke(member, handler, *request, respond)
                : respond(failure({node::Obstacle::unavailable, "this server was started without that call"}));
      };
      try {
        request->allowed() ? std::visit(make, call) : respond(token_ended());
      } catch (const InputError& error) {
        respond(failure({node::Obstacle::bad_input, error.what()}));
      }
    };
    Task task = [&route, request, serve, answer = std::move(answer), gate = route.method == "GET" ? nullptr : gate_,
                 call = WriteGate::Call{request->caller, route.method, target}] {
      if (!gate) {
        serve(answer, false);
        return;
      }
      try {
        route.check(*request);
      } catch (const InputError& error) {
        const Response refusal =
            request->allowed() ? failure({node::Obstacle::bad_input, error.what()}) : token_ended();
        gate->refuse(call, refusal);
        answer(refusal);
        return;
      }
      gate->pass(call, serve, answer);
    };
    if (route.role == Role::read && route.kind) {
      calls_->post_read(std::move(wanted), std::move(task));
    } else {
      post_(std::move(task));
    }
  }

  std::function<void(Task)> post_;
  Calls::Queues queues_;
  std::shared_ptr<Calls> calls_;
  std::shared_ptr<CharterCalls> charter_calls_;
  std::shared_ptr<StudyCalls> study_calls_;
  std::shared_ptr<AccessCalls> access_calls_;
  std::shared_ptr<WriteGate> gate_;
  std::shared_ptr<const node::Tokens> tokens_;
  node::Access* access_;
};

}  // namespace

const std::vector<Route>& routes() {
  static const std::vector<Route> all = {
      {"GET", "/v1/health", std::nullopt, {"synced"}, 0, &Calls::health, std::nullopt},
      {"GET", "/v1/status", Role::read, {}, 0, &Calls::status},
      {"GET", "/v1/charter", Role::read, {"allow_stale"}, 0, &CharterCalls::charter},
      // A registration's first step, which readers must not crowd out.
      {"GET", "/v1/models/ranks", Role::admin, {}, 0, &Calls::model_ranks, CallKind::write},
      {"POST", "/v1/models/ranks", Role::admin, {}, most_ranks_bytes, &Calls::raise_ranks, CallKind::write},
      {"POST", "/v1/models", Role::admin, {"rank"}, most_model_bytes, &Calls::register_model, CallKind::write},
      {"POST", "/v1/approvals", Role::admin, {"dry_run"}, most_charter_bytes, &CharterCalls::approve, CallKind::write},
      {"POST", "/v1/recovery", Role::admin, {"accept_loss"}, 0, &Calls::recover, CallKind::write},
      {"GET", "/v1/takeover", Role::read, {"standby", "certified_at_s", "protocol"}, 0, &Calls::assess_takeover},
      {"POST", "/v1/takeover", Role::admin, {"accept_loss"}, 0, &Calls::take_over, CallKind::write},
      {"PUT", "/v1/certificates", Role::admin, {}, most_certificate_bytes, &Calls::extend, CallKind::write},
      {"POST", "/v1/certificates", Role::admin, {}, most_certificate_bytes, &Calls::retire, CallKind::write},
      {"PUT",
       "/v1/snapshots/{id}",
       Role::submit,
       {"measured_at", "model_version", "partial"},
       most_snapshot_bytes,
       &Calls::submit,
       CallKind::write,
       submission_in},
      {"GET", "/v1/snapshots/{id}", Role::read, {"wait"}, 0, &Calls::snapshot},
      {"GET", "/v1/solutions/{id}", Role::read, {"allow_stale"}, 0, &Calls::solution},
      {"GET",
       "/v1/solutions/{id}/contingencies",
       Role::read,
       {"allow_stale", "status", "reason", "order", "center", "connected", "islanding", "overloading", "stage", "tie",
        "key", "offset", "limit"},
       0,
       &Calls::contingencies},
      {"GET",
       "/v1/solutions/{id}/area",
       Role::read,
       {"allow_stale", "contingency", "last_state", "lists", "stage"},
       0,
       &Calls::area},
      {"GET", "/v1/solutions/{id}/case", Role::admin, {"allow_stale", "contingency", "stage"}, 0, &Calls::area_case},
      {"GET",
       "/v1/solutions/{id}/alarms",
       Role::read,
       {"allow_stale", "alarm", "limit", "since", "stage"},
       0,
       &Calls::alarms},
      {"GET",
       "/v1/solutions",
       Role::read,
       {"allow_stale", "alarms", "before", "limit", "until"},
       0,
       &Calls::list_solutions},
      {"GET",
       "/v1/solutions/{id}/causes",
       Role::read,
       {"allow_stale", "center", "limit", "names", "stage"},
       0,
       &Calls::causes},
      {"GET",
       "/v1/trend",
       Role::read,
       {"allow_stale", "before", "branch", "bus", "limit", "numbered_as", "until"},
       0,
       &Calls::trend},
      {"GET", "/v1/solutions/{id}/constraints", Role::read, {"allow_stale", "limit", "stage"}, 0, &Calls::constraints},
      {"GET", "/v1/constraints", Role::read, {"allow_stale", "limit"}, 0, &Calls::live_list},
      {"GET", "/v1/constraints/handover", Role::read, {"since"}, 0, &Calls::handover},
      {"PUT",
       "/v1/constraints/acknowledgement",
       Role::submit,
       {},
       most_acknowledgement_bytes,
       &Calls::acknowledge,
       CallKind::write},
      {"PUT",
       "/v1/constraints/{id}/acknowledgement",
       Role::submit,
       {},
       most_acknowledgement_bytes,
       &Calls::acknowledge,
       CallKind::write},
      {"GET", "/v1/events", Role::read, {"alarms", "estimates"}, 0, &Calls::events, CallKind::stream},
      {"GET", "/v1/tokens", Role::admin, {"allow_stale"}, 0, &AccessCalls::list_tokens, CallKind::write},
      {"PUT", "/v1/tokens/{id}", Role::admin, {"role"}, most_setting_bytes, &AccessCalls::add_token, CallKind::write},
      {"DELETE", "/v1/tokens/{id}", Role::admin, {"only"}, 0, &AccessCalls::withdraw_token, CallKind::write},
      {"GET", "/v1/audit", Role::read, {"after", "before", "days", "limit", "name", "subject"}, 0, &AccessCalls::audit},
      {"GET", "/metrics", Role::read, {}, 0, &Calls::metrics, std::nullopt},
      {"POST", "/v1/studies", Role::submit, {"key"}, most_snapshot_bytes, &StudyCalls::start, CallKind::write},
      {"GET", "/v1/studies", Role::read, {"advisory", "limit", "shared", "snapshot"}, 0, &StudyCalls::list},
      {"GET", "/v1/studies/{id}", Role::read, {"wait"}, 0, &StudyCalls::state},
      {"GET",
       "/v1/studies/{id}/contingencies",
       Role::read,
       {"status", "reason", "order", "center", "connected", "islanding", "overloading", "stage", "tie", "key", "offset",
        "limit"},
       0,
       &StudyCalls::contingencies},
      {"GET",
       "/v1/studies/{id}/area",
       Role::read,
       {"contingency", "last_state", "lists", "stage"},
       0,
       &StudyCalls::area},
      {"GET", "/v1/studies/{id}/differences", Role::read, {"limit", "solution", "stage"}, 0, &StudyCalls::differences},
      {"GET", "/v1/studies/{id}/relief", Role::read, {}, 0, &StudyCalls::relief},
      {"PUT",
       "/v1/forecast",
       Role::submit,
       {"for", "rank"},
       most_forecast_bytes,
       &StudyCalls::set_forecast,
       CallKind::write},
      {"GET", "/v1/forecast/rank", Role::submit, {"for"}, 0, &StudyCalls::forecast_rank, CallKind::write},
      {"GET", "/v1/advisory/rank", Role::submit, {}, 0, &StudyCalls::advisory_rank, CallKind::write},
      {"GET", "/v1/advisory", Role::read, {}, 0, &StudyCalls::advisories},
      {"PUT", "/v1/advisory", Role::submit, {"rank"}, most_setting_bytes, &StudyCalls::set_advisories, CallKind::write},
  };
  return all;
}

std::shared_ptr<Service> make_router(const Server::Context& context) {
  return std::make_shared<Router>(context);
}

}  // namespace tieline::api
