// A request may be refused with an InputError and in no other way.

#include <nlohmann/json.hpp>
#include <tuple>

#include "api/constraints/request.hpp"
#include "api/event_id.hpp"
#include "api/http.hpp"
#include "api/studies/request.hpp"
#include "base/check.hpp"
#include "targets.hpp"

namespace tieline {
namespace {

void read_or_refuse(const auto& read) {
  try {
    std::ignore = read();
  } catch (const InputError& error) {
    check(nlohmann::json::accept(api::failure(400, "bad_input", error.what()).start), "a refusal is JSON");
  }
}

}  // namespace

void fuzz_query(std::string_view input) {
  read_or_refuse([&] {
    const api::Query query(input, {"flag", "count", "seconds", "time", "key", "id"});
    return std::tuple(query.flag("flag"), query.count("count"), query.seconds("seconds", std::chrono::seconds(600)),
                      query.time("time"), query.key("key"), api::parse_snapshot_id(query.text("id").value_or("1")));
  });
  read_or_refuse([&] { return api::slot_of_event(input); });
  read_or_refuse([&] { return api::parse_study_id(input); });
}

void fuzz_study(std::string_view input) {
  static const Membership members{.centers = {{CenterId{1}, "north", 3}, {CenterId{2}, "south", 3}}};
  const std::string body(input);
  read_or_refuse([&] { return api::read_study_request(body, members, CenterId{1}); });
  read_or_refuse([&] { return api::read_advisory_setting(body); });
}

void fuzz_acknowledgement(std::string_view input) {
  const std::string text(input);
  read_or_refuse([&] { return api::read_acknowledgement({.body = text}); });
  read_or_refuse([&] { return api::read_acknowledgement({.id = "0123456789abcdef", .body = text}); });
  read_or_refuse([&] { return api::read_acknowledgement({.id = text, .body = R"({"snapshot": 1})"}); });
}

}  // namespace tieline
