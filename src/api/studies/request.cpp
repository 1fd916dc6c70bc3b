#include "api/studies/request.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "api/http.hpp"
#include "api/json_reader.hpp"
#include "base/key_text.hpp"

namespace tieline::api {
namespace {

using Json = nlohmann::json;

using Members = std::initializer_list<std::string_view>;

std::string form_of(std::string_view subject, Members members) {
  return fmt::format("{} must be a JSON object with {}", subject, fmt::join(members, ", "));
}

/// A member that is null counts as left out.
Json given_in(Json json, std::string_view subject, Members members) {
  if (!json.is_object()) {
    throw InputError(form_of(subject, members));
  }
  Json given = Json::object();
  for (const auto& [name, value] : json.items()) {
    if (std::ranges::count(members, name) == 0) {
      throw InputError(fmt::format("{}, but \"{}\" is unknown", form_of(subject, members), name));
    }
    if (!value.is_null()) {
      given[name] = std::move(value);
    }
  }
  return given;
}

Json read_object(const std::string& body, Members members) {
  return given_in(read_json_object(body, 2, form_of("the body", members)), "the body", members);
}

std::string text_in(const Json& json, const char* name, std::string_view expected) {
  if (!json.at(name).is_string()) {
    throw InputError(fmt::format("{} must be {}", name, expected));
  }
  return json.at(name);
}

std::vector<std::string> texts_in(const Json& json, const char* name, std::string_view expected) {
  const Json& list = json.at(name);
  if (!list.is_array() || !std::all_of(list.begin(), list.end(), std::mem_fn(&Json::is_string))) {
    throw InputError(fmt::format("{} must be {}", name, expected));
  }
  return list;
}

CenterId absent_center(const std::string& name, const Membership& membership, CenterId own) {
  const auto center = std::ranges::find(membership.centers, name, &Center::name);
  if (center == membership.centers.end()) {
    throw InputError(fmt::format("absent: the federation has no center \"{}\"", name));
  }
  if (center->id == own) {
    throw InputError(fmt::format("absent: {} is this center, and a study cannot do without the one that asks", name));
  }
  return center->id;
}

std::chrono::milliseconds deadline_in(const Json& seconds) {
  const std::chrono::duration<double> asked(seconds.is_number() ? seconds.get<double>() : 0);
  if (asked < std::chrono::seconds(1) || asked > study::longest_deadline) {
    throw InputError(
        fmt::format("deadline_s must be from 1 to {} seconds", study::longest_deadline / std::chrono::seconds(1)));
  }
  return std::chrono::round<std::chrono::milliseconds>(asked);
}

std::string title_in(const Json& json) {
  const std::string expected =
      fmt::format("a title that every center reads: text of 1 to {} bytes", study::longest_title_bytes);
  std::string title = text_in(json, "share", expected);
  if (title.empty() || title.size() > study::longest_title_bytes) {
    throw InputError(fmt::format("share must be {}, not {}", expected, title.size()));
  }
  return title;
}

node::ReliefRequest relief_in(const Json& member) {
  const Json json = given_in(member, "relieve", {"kind", "element", "contingency", "stage", "plan"});
  const Json kind = json.value("kind", Json());
  if (kind != "flow" && kind != "voltage") {
    throw InputError(R"(relieve: kind must be "flow" or "voltage")");
  }
  const Json element = json.value("element", Json());
  if (!element.is_number_integer() && !element.is_string()) {
    throw InputError("relieve: element must be the number of a branch or bus, as in a violation, or its name as text");
  }
  const Json stage = json.value("stage", Json("instant"));
  if (stage != "instant" && stage != "settled") {
    throw InputError(R"(relieve: stage must be "instant" or "settled")");
  }
  const Json plan = json.value("plan", Json(true));
  if (!plan.is_boolean()) {
    throw InputError("relieve: plan must be true, or false for the factors alone");
  }
  node::ReliefRequest request{.is_voltage = kind == "voltage",
                              .element = element.is_string() ? element.get<std::string>() : element.dump(),
                              .is_settled = stage == "settled",
                              .wants_plan = plan == true};
  if (json.contains("contingency")) {
    request.outage = text_in(json, "contingency", "text: any center's key, or this center's ID of an outage");
  }
  return request;
}

}  // namespace

node::StudyRequest read_study_request(const std::string& body, const Membership& membership, CenterId own) {
  const Json json = read_object(body, {"snapshot", "changes", "changes_from_file", "outages", "absent", "forecast_for",
                                       "deadline_s", "share", "with", "relieve"});
  if (!json.contains("snapshot")) {
    throw InputError("snapshot is required: the ID of the snapshot that the study starts from");
  }
  node::StudyRequest request{.snapshot = parse_snapshot_id(json["snapshot"].dump())};
  if (json.contains("changes")) {
    request.changes = text_in(json, "changes", "text: rows as in a snapshot's file, with the header");
  }
  const Json from_file = json.value("changes_from_file", Json(false));
  if (!from_file.is_boolean()) {
    throw InputError("changes_from_file must be true or false");
  }
  if (from_file == true && request.changes.empty()) {
    throw InputError("changes: the file is empty; it needs the header table,element,field,value and its rows");
  }
  // Unlike a file, what was typed cannot have been cut off inside its last number.
  if (from_file == false && !request.changes.empty() && !request.changes.ends_with('\n')) {
    request.changes += '\n';
  }
  if (json.contains("outages") && json["outages"] != "all") {
    request.outages =
        texts_in(json, "outages", "\"all\", or a list of texts: this center's outage IDs, or any center's keys");
  }
  if (json.contains("relieve")) {
    request.relieve = relief_in(json["relieve"]);
    request.outages = json.contains("outages") ? request.outages : std::vector<std::string>();
  }
  if (json.contains("absent")) {
    for (const std::string& name : texts_in(json, "absent", "a list of centers' names")) {
      request.absent.push_back(absent_center(name, membership, own));
    }
  }
  if (json.contains("forecast_for")) {
    request.forecast_for = parse_time(text_in(json, "forecast_for", "an RFC 3339 time"), "forecast_for");
  }
  if (json.contains("deadline_s")) {
    request.deadline = deadline_in(json["deadline_s"]);
  }
  if (json.contains("share")) {
    request.title = title_in(json);
  }
  if (json.contains("with")) {
    request.with = parse_study_id(text_in(json, "with", "the ID of a shared study, as text"));
  }
  return request;
}

bool read_advisory_setting(const std::string& body) {
  const Json setting = read_object(body, {"every_cycle"}).value("every_cycle", Json());
  if (!setting.is_boolean()) {
    throw InputError("every_cycle must be true or false");
  }
  return setting;
}

study::StudyId parse_study_id(std::string_view text) {
  const std::optional<std::uint64_t> id = parse_key(text);
  if (!id) {
    throw InputError(fmt::format("a study's ID has 16 hexadecimal digits, not \"{}\"", text));
  }
  return study::StudyId{*id};
}

}  // namespace tieline::api
