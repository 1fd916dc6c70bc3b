#include "cli/relief_choice.hpp"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/check.hpp"
#include "cli/wording.hpp"
#include "grid/model/names.hpp"

namespace tieline::cli {
namespace {

/// Empty if the user has named none.
Json named_element(const ReliefChoice& choice) {
  const std::optional<std::string>& name = choice.branch ? choice.branch : choice.bus;
  if (!name) {
    return Json::object();
  }
  std::int64_t number = 0;
  return {{"kind", choice.branch ? "flow" : "voltage"},
          {"element", grid::is_plain_number(*name) && absl::SimpleAtoi(*name, &number) ? Json(number) : Json(*name)}};
}

/// The gravest that fits, or null.
Json constraint_for(const Json& rows, const ReliefChoice& choice, const Json& named) {
  const auto found = std::find_if(rows.begin(), rows.end(), [&](const Json& row) {
    if (named.empty()) {
      return !choice.id || row.at("id") == *choice.id || row.at("pocket") == *choice.id;
    }
    return row.at("kind") == named.at("kind") &&
           (row.at("element") == named.at("element") || row.value("name", Json()) == named.at("element"));
  });
  return found == rows.end() ? Json() : *found;
}

}  // namespace

Json what_to_relieve(ReplicaClient& replica_client, const ReliefChoice& choice, std::uint64_t snapshot) {
  Json wanted = named_element(choice);
  Json row;
  if (wanted.empty() || (!choice.outage && !choice.is_now)) {
    const Json list = read_solution(replica_client, snapshot, "/constraints", Client::usual_timeout);
    row = constraint_for(list.at("constraints"), choice, wanted);
  }
  if (wanted.empty() && row.is_null()) {
    throw InputError(fmt::format("solution {} has no constraint {}here; name an element with --branch or --bus",
                                 snapshot, choice.id ? printable(*choice.id) + " " : ""));
  }
  if (wanted.empty()) {
    wanted = {{"kind", row.at("kind")}, {"element", row.at("element")}};
  }
  const bool is_now = choice.is_now || row.is_null() || row.at("level") == "now";
  wanted["contingency"] = choice.outage ? Json(*choice.outage) : is_now ? Json() : row.at("contingency");
  if (choice.is_settled || (!choice.outage && !is_now && row.at("stage") == "settled")) {
    wanted["stage"] = "settled";
  }
  if (choice.wants_no_plan) {
    wanted["plan"] = false;
  }
  return wanted;
}

}  // namespace tieline::cli
