// The calls that change a center's models, charter and certificates, or end a start's wait.

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "api/calls.hpp"
#include "api/json_reader.hpp"
#include "api/newcomers.hpp"
#include "node/identity/endorsements.hpp"
#include "node/service/unready_reason.hpp"
#include "node/settings/charter.hpp"

namespace tieline::api {
namespace {

constexpr Duration look_for_newcomers = std::chrono::milliseconds(500);

node::ModelFiles read_model_files(const std::string& body) {
  using Json = nlohmann::json;
  constexpr const char* form = R"(the body must be JSON of the form {"case": TEXT, "contingencies": TEXT})";
  Json json = read_json_object(body, 1, form);
  if (!json.contains("case")) {
    throw InputError(form);
  }
  node::ModelFiles files;
  for (const auto& [name, value] : json.items()) {
    std::string* text = name == "case"                 ? &files.case_text
                        : name == "case_name"          ? &files.case_name
                        : name == "contingencies"      ? &files.outages_text.emplace()
                        : name == "contingencies_name" ? &files.outages_name
                                                       : nullptr;
    if (text == nullptr || !value.is_string()) {
      throw InputError(fmt::format("{}, but \"{}\" is {}", form, name, text == nullptr ? "unknown" : "not text"));
    }
    *text = std::move(value.get_ref<std::string&>());
  }
  return files;
}

std::map<std::string, std::uint64_t> read_ranks(const std::string& body) {
  using Json = nlohmann::json;
  constexpr const char* form = R"(the body must be JSON of the form {"ranks": {VERSION: RANK}})";
  const Json json = read_json_object(body, 2, form);
  if (!json.contains("ranks") || json.size() != 1 || !json["ranks"].is_object() ||
      !std::all_of(json["ranks"].begin(), json["ranks"].end(), std::mem_fn(&Json::is_number_unsigned))) {
    throw InputError(form);
  }
  return json["ranks"];
}

std::optional<peer::Amendment> lawful_amendment(const node::FederationConfig& present,
                                                const node::FederationConfig& next) {
  try {
    return node::move_to(present, next).amendment;
  } catch (const InputError&) {
    return std::nullopt;
  }
}

}  // namespace

void Calls::recover(Request& request, const Respond& respond) {
  const bool accepted = request.query.flag("accept_loss").value_or(false);
  or_refuse<node::Override>(respond, [&](const node::Override& result) {
    if (accepted) {
      certificates_.vouch_for_all();
      spdlog::warn("event=override passed_over={}", node::names_of(result.passed_over, identity_.membership));
    }
    respond({.start = render_override(result, accepted, identity_)});
  })(service_.override_wait(!accepted, certificates_.kept_waiting()));
}

void Calls::model_ranks(Request& /*request*/, const Respond& respond) {
  service_.model_ranks(or_refuse<store::RankedModels>(
      respond, [respond](const store::RankedModels& models) { respond({.start = render_ranks(models)}); }));
}

void Calls::raise_ranks(Request& request, const Respond& respond) {
  using Ranks = std::map<std::string, std::uint64_t>;
  const auto raise = [self = shared_from_this(), respond](Ranks ranks) {
    self->service_.raise_ranks(std::move(ranks),
                               or_refuse<store::RankedModels>(respond, [respond](const store::RankedModels& models) {
                                 respond({.start = render_ranks(models)});
                               }));
  };
  node::compute_answer(
      runtime_, Urgency::read, [body = std::move(request.body)] { return read_ranks(body); },
      or_refuse<Ranks>(respond, raise));
}

void Calls::register_model(Request& request, const Respond& respond) {
  auto answer = [respond](const node::Registration& saved) { respond({.start = render_registration(saved)}); };
  auto save = [self = shared_from_this(), respond, answer, wanted = request.wanted, allowed = request.allowed,
               rank = request.query.count("rank")](node::ModelFiles files) {
    files.rank = rank;
    files.wanted = [=] { return wanted() && allowed(); };
    self->service_.register_model(std::move(files), or_refuse<node::Registration>(respond, answer));
  };
  node::compute_answer(
      runtime_, Urgency::read, [body = std::move(request.body)] { return read_model_files(body); },
      or_refuse<node::ModelFiles>(respond, std::move(save)));
}

void Calls::approve(Request& request, const Respond& respond) {
  const auto judge = [self = shared_from_this(), dry_run = request.query.flag("dry_run").value_or(false),
                      allowed = request.allowed, respond](const node::FederationConfig& next) {
    try {
      allowed() ? self->approve_charter(next, dry_run, allowed, respond) : respond(token_ended());
    } catch (const InputError& error) {
      respond(failure({node::Obstacle::bad_input, error.what()}));
    }
  };
  node::compute_answer(
      runtime_, Urgency::read,
      [body = std::move(request.body)] { return node::parse_federation(body, "the amendment"); },
      or_refuse<node::FederationConfig>(respond, judge));
}

void Calls::approve_charter(const node::FederationConfig& next, bool dry_run, const std::function<bool()>& allowed,
                            const Respond& respond) {
  const Membership& present = federation_.membership;
  // Only then is this replica's charter known to be the ledger's.
  if (!service_.healthy()) {
    // The centers that it waits for may have their certificates from the very authorities that this brings.
    if (const auto amendment = lawful_amendment(federation_, next); amendment && !dry_run) {
      trust_if_pending_(*amendment);
    }
    respond(failure(node::not_caught_up()));
    return;
  }
  if (node::charter_text(next) == node::charter_text(federation_)) {
    respond({.start = render_approval(present.revision, {}, {}, present)});
    return;
  }
  const node::Motion motion = node::move_to(federation_, next);
  certificates_.require_valid_under(next);
  const CenterId own = identity_.self.center;
  const Center* after = next.membership.find(own);
  const bool grows = after != nullptr && after->replicas > present.at(own).replicas;
  node::ApprovalRequest request{.amendment = motion.amendment,
                                .endorsement = node::endorse(config_, next),
                                .grows_here = grows,
                                .dry_run = dry_run,
                                .physics = next.settings.physics};
  const auto tell = [respond, motion, present](const std::vector<CenterId>& awaited,
                                               const std::vector<node::Address>& held_for = {}) {
    respond({.start = render_approval(motion.amendment.revision(), motion.changes, awaited, present, held_for)});
  };
  const std::vector<node::Address> needed = needed_newcomers(own, federation_, next);
  if (!dry_run) {
    held_approval_ = nullptr;
  }
  if (dry_run || needed.empty()) {
    service_.approve(request, or_refuse<std::vector<CenterId>>(respond, tell));
    return;
  }
  const auto hold = [=, self = shared_from_this()](const std::vector<CenterId>& awaited) {
    const auto held = std::make_shared<HeldApproval>(HeldApproval{request, allowed, watch_for_listeners(needed)});
    self->runtime_.after(look_for_newcomers, [=] {
      if (*held->newcomers_run || std::ranges::count(awaited, own) == 0) {
        self->service_.approve(request, or_refuse<std::vector<CenterId>>(respond, tell));
      } else {
        self->held_approval_ = held;
        self->approve_once_they_run(held);
        tell(awaited, needed);
      }
    });
  };
  request.dry_run = true;
  service_.approve(request, or_refuse<std::vector<CenterId>>(respond, hold));
}

void Calls::approve_once_they_run(const std::weak_ptr<HeldApproval>& approval) {
  runtime_.after(look_for_newcomers, [self = shared_from_this(), approval] {
    const auto held = approval.lock();
    if (!held || !held->allowed()) {
      return;
    }
    if (!*held->newcomers_run) {
      self->approve_once_they_run(approval);
      return;
    }
    self->service_.approve(held->request, [self, approval](const node::Answer<std::vector<CenterId>>& answer) {
      if (std::holds_alternative<node::Refusal>(answer)) {
        self->approve_once_they_run(approval);
      }
    });
  });
}

void Calls::charter(Request& /*request*/, const Respond& respond) {
  if (!service_.healthy()) {
    respond(failure(node::not_caught_up()));
    return;
  }
  JsonWriter json;
  json.object(
      [&] { json.field("charter", node::charter_text(federation_)).field("settings", config_.shared_settings); });
  respond({.start = json.take()});
}

void Calls::retire(Request& request, const Respond& respond) {
  const std::optional<node::Certified> certified = node::identify(federation_, request.body);
  const bool is_own = certified && certified->replica.center == identity_.self.center;
  const auto standing = is_own ? certificates_.note(request.body) : std::nullopt;
  if (!standing) {
    throw InputError("the body must be a replica's certificate from this center's authority, and valid by now");
  }
  if (standing->retired) {
    respond(failure({node::Obstacle::conflict, "this certificate is retired itself, by a more recent one"}));
    return;
  }
  respond(with_only("replica", standing->replica.index));
}

void Calls::extend(Request& request, const Respond& respond) {
  // One for a newer key would retire this replica's own.
  if (!node::key_matches({request.body, config_.private_key_pem})) {
    respond(failure(
        {node::Obstacle::conflict,
         "the body is no certificate for the key that this replica runs with; give it its new keys, and restart it"}));
    return;
  }
  if (!certificates_.note(request.body)) {
    throw InputError("the body must be a certificate from this center's authority");
  }
  respond(with_only("valid_until", format_time(*node::expiry(certificates_.own()))));
}

}  // namespace tieline::api
