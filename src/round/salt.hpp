#pragma once

#include <string_view>

#include "base/digest.hpp"

namespace tieline::round {

/// The stored form of a message with a `salt` field. The salt depends on the key and the content alone, so every
/// replica of a center makes the same bytes, and nobody outside can confirm a guess from the digest.
template <typename Message>
Blob salted(std::string_view center_key, Message message) {
  message.set_salt(Digest::keyed(center_key, message.SerializeAsString()).bytes());
  return Blob::of(message.SerializeAsString());
}

}  // namespace tieline::round
