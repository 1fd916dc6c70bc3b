#include "cli/bequest.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/processes.hpp"

namespace tieline::cli {
namespace {

constexpr const char* bequest_variable = "TIELINE_BEQUEST";

}  // namespace

std::string Bequest::variable() const {
  nlohmann::json json{{"has_heard_all_siblings", has_heard_all_siblings}, {"http_addresses", http_addresses}};
  if (stored) {
    json["stored"] = {{"boot", stored->head_boot()}, {"change", stored->head_change()}};
  }
  if (seat) {
    json["seat"] = raw(*seat);
  }
  return fmt::format("{}={}", bequest_variable, json.dump());
}

std::optional<Bequest> Bequest::take_from_environment() {
  const std::optional<std::string> text = take_variable(bequest_variable);
  if (!text) {
    return std::nullopt;
  }
  const nlohmann::json json = nlohmann::json::parse(*text);
  Bequest bequest{.has_heard_all_siblings = json.at("has_heard_all_siblings"),
                  .http_addresses = json.at("http_addresses")};
  if (json.contains("stored")) {
    bequest.stored.emplace().set_head_boot(json.at("stored").at("boot"));
    bequest.stored->set_head_change(json.at("stored").at("change"));
  }
  if (json.contains("seat")) {
    bequest.seat = ledger::BootId{json.at("seat").get<std::uint64_t>()};
  }
  return bequest;
}

}  // namespace tieline::cli
