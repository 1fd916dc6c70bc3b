#include "base/key_text.hpp"

#include <charconv>

namespace tieline {

std::optional<std::uint64_t> parse_key(std::string_view text) {
  std::uint64_t key = 0;
  const bool is_key =
      text.size() == 2 * sizeof key && std::from_chars(text.begin(), text.end(), key, 16).ptr == text.end();
  return is_key ? std::optional(key) : std::nullopt;
}

}  // namespace tieline
