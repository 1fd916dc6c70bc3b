#include "api/constraints/request.hpp"

#include <fmt/format.h>

#include "api/constraints/elements.hpp"
#include "api/json_reader.hpp"
#include "api/studies/request.hpp"

namespace tieline::api {
namespace {

using Json = nlohmann::json;

constexpr std::size_t longest_note = 1000;

ConstraintId id_in(const std::string& text) {
  if (const std::optional<ConstraintId> id = parse_constraint_id(text)) {
    return *id;
  }
  throw InputError("a constraint's id is 16 hexadecimal digits, as GET /v1/constraints gives it");
}

/// False if the body may not have that.
bool read_member(const std::string& name, const Json& value, AcknowledgementRequest& asked) {
  const bool is_text_or_null = value.is_string() || value.is_null();
  if (name == "snapshot") {
    // JavaScript's numbers cannot hold every ID.
    asked.seen.snapshot = parse_snapshot_id(value.is_string() ? value.get<std::string>() : value.dump());
  } else if (name == "note" && is_text_or_null) {
    asked.note = value.is_null() ? "" : value.get<std::string>();
  } else if (name == "study" && is_text_or_null) {
    asked.seen.study = value.is_null() ? 0 : raw(parse_study_id(value.get<std::string>()));
  } else if (name == "turn" && (value.is_number_unsigned() || value.is_null())) {
    asked.seen.turn = value.is_null() ? std::nullopt : std::optional(value.get<std::uint64_t>());
  } else if (name == "constraints" && value.is_array()) {
    for (const Json& id : value) {
      asked.ids.push_back(id_in(id.is_string() ? id.get<std::string>() : ""));
    }
  } else {
    return false;
  }
  return true;
}

}  // namespace

AcknowledgementRequest read_acknowledgement(const Request& request) {
  const bool is_of_several = request.id.empty();
  const std::string form = fmt::format(R"(the body must be JSON of the form {{"snapshot": ID, {}"note": TEXT}})",
                                       is_of_several ? R"("constraints": [ID], )" : "");
  const Json body = read_json_object(request.body, 2, form);
  if (!body.contains("snapshot") || body.contains("constraints") != is_of_several) {
    throw InputError(form);
  }
  AcknowledgementRequest asked{.by = request.caller.name, .may_act = request.allowed};
  for (const auto& [name, value] : body.items()) {
    if (!read_member(name, value, asked)) {
      throw InputError(fmt::format("{}, but \"{}\" does not fit that", form, name));
    }
  }
  if (asked.note.size() > longest_note) {
    throw InputError(fmt::format("a note may have {} bytes", longest_note));
  }
  if (!is_of_several) {
    asked.ids = {id_in(request.id)};
  }
  return asked;
}

}  // namespace tieline::api
