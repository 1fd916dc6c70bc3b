// The calls that change a center's models and certificates, or end a start's wait.

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "api/calls.hpp"
#include "api/json_reader.hpp"
#include "node/service/unready_reason.hpp"

namespace tieline::api {
namespace {

/// Reading takes several times a model's size, so larger ones take turns.
constexpr std::size_t large_model_bytes = 8 << 20;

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

void Calls::assess_takeover(Request& request, const Respond& respond) {
  const std::optional<std::uint64_t> standby = request.query.count("standby");
  if (const auto certified_at_s = request.query.count("certified_at_s"); standby && certified_at_s) {
    const ReplicaId replica{identity_.self.center, static_cast<std::uint32_t>(*standby)};
    if (*certified_at_s < node::certified_at_s(federation_, certificates_.of(replica).value_or(""))) {
      respond(failure(
          {node::Obstacle::expired, "this standby's certificate is retired, since its center has issued a newer one"}));
      return;
    }
    // That of release 0.9.0 names none.
    if (request.query.count("protocol").value_or(0) < config_.protocols.spoken) {
      respond(failure({node::Obstacle::expired,
                       fmt::format("this standby lacks protocol version {}, until it is upgraded and started again",
                                   config_.protocols.spoken)}));
      return;
    }
  }
  const auto tell =
      or_refuse<node::SiteTakeover>(respond, [self = shared_from_this(), respond](const node::SiteTakeover& takeover) {
        respond({.start = render_takeover(takeover, self->identity_)});
      });
  standby ? tell(service_.hear_standby(*standby)) : service_.assess_takeover(tell);
}

void Calls::take_over(Request& request, const Respond& respond) {
  const auto tell = [self = shared_from_this(), respond](const node::SiteTakeover& takeover) {
    respond({.start = render_takeover(takeover, self->identity_)});
  };
  service_.take_over(request.query.flag("accept_loss").value_or(false), or_refuse<node::SiteTakeover>(respond, tell));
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
  const bool is_large = request.body.size() > large_model_bytes;
  const std::optional<std::uint64_t> rank = request.query.count("rank");
  const auto body = std::make_shared<std::string>(std::move(request.body));
  const auto start = [self = shared_from_this(), respond, body, rank, wanted = request.wanted,
                      allowed = request.allowed, lacks_room = request.lacks_room](const Task& finished) {
    const Respond end = [respond, finished](Response response) {
      respond(std::move(response));
      finished();
    };
    const auto answer = [end](const node::Registration& saved) { end({.start = render_registration(saved)}); };
    const auto save = [=](node::ModelFiles files) {
      files.rank = rank;
      files.wanted = [=] { return wanted() && allowed(); };
      files.lacks_room = lacks_room;
      self->service_.register_model(std::move(files), or_refuse<node::Registration>(end, answer));
    };
    node::compute_answer(
        self->runtime_, Urgency::read, [body] { return read_model_files(std::exchange(*body, {})); },
        or_refuse<node::ModelFiles>(end, save));
  };
  if (const auto queue = large_models_.lock(); queue && is_large) {
    queue->add(request.wanted, start);
  } else {
    start([] {});
  }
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
