#include "grid/formats/text.hpp"

#include <fmt/core.h>

#include "base/check.hpp"

namespace tieline::grid {

void reject(std::string_view file_name, std::size_t line, std::string_view cause) {
  throw InputError(line == 0 ? fmt::format("{}: {}", file_name, cause)
                             : fmt::format("{}, line {}: {}", file_name, line, cause));
}

std::string_view without_byte_order_mark(std::string_view text) {
  constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
  return text.starts_with(byte_order_mark) ? text.substr(byte_order_mark.size()) : text;
}

std::string_view plain_text(std::string_view text, std::string_view file_name) {
  if (text.find('\0') != std::string_view::npos) {
    throw InputError(fmt::format("{}: the file is binary or UTF-16; save it as UTF-8 text", file_name));
  }
  return without_byte_order_mark(text);
}

std::string excerpt(std::string_view text) {
  constexpr std::size_t longest = 60;
  std::string shown = "'";
  for (const char letter : text.substr(0, longest)) {
    // Messages end up in terminals and in JSON, so other bytes are spelled out.
    if (letter >= ' ' && letter <= '~') {
      shown += letter;
    } else {
      shown += fmt::format("\\x{:02x}", static_cast<unsigned char>(letter));
    }
  }
  return shown + (text.size() > longest ? "...'" : "'");
}

}  // namespace tieline::grid
