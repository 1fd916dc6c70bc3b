#include "api/event_id.hpp"

#include <fmt/format.h>

#include <charconv>

#include "base/check.hpp"

namespace tieline::api {
namespace {

constexpr std::size_t chain_digits = 16;

}  // namespace

std::string event_id(ledger::Slot slot, const Digest& chain) {
  return slot == 0 ? "0" : fmt::format("{}-{}", slot, chain.hex().substr(0, chain_digits));
}

ledger::Slot slot_of_event(std::string_view id) {
  ledger::Slot slot = 0;
  std::from_chars(id.data(), id.data() + id.size(), slot);
  const std::string start = fmt::format("{}-", slot);
  if (id != "0" && (slot == 0 || !id.starts_with(start) || id.size() != start.size() + chain_digits)) {
    throw InputError(
        "Last-Event-ID must be 0 for every outcome, an event's id, or the event_id of /v1/status; a bare number does "
        "not say which history it counts in");
  }
  return slot;
}

}  // namespace tieline::api
