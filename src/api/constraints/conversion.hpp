#pragma once

// Release 0.9.0 copied each acknowledgement into its alarms, from inboxes that it rewrote, and saved no rows.

#include <span>

#include "api/constraints/notes.hpp"

namespace tieline::api {

/// Gives such a book today's form, but for its rows. It must not be saved before the note that this gives, which has
/// all that was acknowledged.
center::AcknowledgementNote convert(AlarmBook& book, std::span<const store::KeyedNote> inboxes);

}  // namespace tieline::api
