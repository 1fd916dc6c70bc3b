// The calls that change a center's models, charter and certificates, or end a start's wait.

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "api/calls.hpp"
#include "node/identity/endorsements.hpp"
#include "node/service/unready_reason.hpp"
#include "node/settings/charter.hpp"

namespace tieline::api {
namespace {

node::ModelFiles read_model_files(const std::string& body) {
  using Json = nlohmann::json;
  constexpr const char* form = R"(the body must be JSON of the form {"case": TEXT, "contingencies": TEXT})";
  const auto flat = [&](int depth, Json::parse_event_t event, Json& /*parsed*/) {
    if (event == Json::parse_event_t::array_start || (event == Json::parse_event_t::object_start && depth > 0)) {
      throw InputError(form);
    }
    return true;
  };
  Json json = Json::parse(body, flat, false);
  if (!json.is_object() || !json.contains("case")) {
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
  const auto shallow = [&](int depth, Json::parse_event_t /*event*/, Json& /*parsed*/) {
    if (depth > 2) {
      throw InputError(form);
    }
    return true;
  };
  const Json json = Json::parse(body, shallow, false);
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
  service_.raise_ranks(read_ranks(request.body),
                       or_refuse<store::RankedModels>(respond, [respond](const store::RankedModels& models) {
                         respond({.start = render_ranks(models)});
                       }));
}

void Calls::register_model(Request& request, const Respond& respond) {
  auto answer = [respond](const node::Registration& saved) { respond({.start = render_registration(saved)}); };
  auto save = [self = shared_from_this(), respond, answer, wanted = request.wanted,
               rank = request.query.count("rank")](node::ModelFiles files) {
    files.rank = rank;
    files.wanted = wanted;
    self->service_.register_model(std::move(files), or_refuse<node::Registration>(respond, answer));
  };
  node::compute_answer(
      runtime_, Urgency::read, [body = std::move(request.body)] { return read_model_files(body); },
      or_refuse<node::ModelFiles>(respond, std::move(save)));
}

void Calls::approve(Request& request, const Respond& respond) {
  const bool dry_run = request.query.flag("dry_run").value_or(false);
  const node::FederationConfig next = node::parse_federation(request.body, "the amendment");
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
  service_.approve({.amendment = motion.amendment,
                    .endorsement = node::endorse(config_, next),
                    .grows_here = grows,
                    .dry_run = dry_run,
                    .physics = next.settings.physics},
                   or_refuse<std::vector<CenterId>>(respond, [respond, motion, present](const auto& awaited) {
                     respond({.start = render_approval(motion.amendment.revision(), motion.changes, awaited, present)});
                   }));
}

void Calls::charter(Request& /*request*/, const Respond& respond) {
  if (!service_.healthy()) {
    respond(failure(node::not_caught_up()));
    return;
  }
  respond(with_only("charter", node::charter_text(federation_)));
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
