#pragma once

#include <string>
#include <string_view>

#include "base/digest.hpp"
#include "node/service/client_service.hpp"

namespace tieline::api {

/// Names a slot of the ledger and the history that led to it. A restore of every center gives the same slots other
/// outcomes, but also other chains. Slot 0 begins every history, and its ID is "0".
std::string event_id(ledger::Slot slot, const Digest& chain);

/// Throws InputError for text that `event_id` cannot have written.
ledger::Slot slot_of_event(std::string_view id);

}  // namespace tieline::api
