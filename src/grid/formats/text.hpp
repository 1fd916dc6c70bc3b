#pragma once

// What the readers of users' files share.

#include <charconv>
#include <cmath>
#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

namespace tieline::grid {

/// Throws InputError as "FILE, line N: CAUSE", or without the line if that is 0.
[[noreturn]] void reject(std::string_view file_name, std::size_t line, std::string_view cause);

std::string_view without_byte_order_mark(std::string_view text);

/// Drops a byte-order mark. Throws InputError for UTF-16 and for files that are not text.
std::string_view plain_text(std::string_view text, std::string_view file_name);

/// A short, printable form of a user's text, in quotes, for a message.
std::string excerpt(std::string_view text);

/// `word` is in lower case.
constexpr bool is_word(std::string_view text, std::string_view word) {
  if (text.size() != word.size()) {
    return false;
  }
  for (std::size_t i = 0; i < text.size(); ++i) {
    const char letter = text[i] >= 'A' && text[i] <= 'Z' ? static_cast<char>(text[i] - 'A' + 'a') : text[i];
    if (letter != word[i]) {
      return false;
    }
  }
  return true;
}

/// `extension` is in lower case, with its dot.
constexpr bool has_extension(std::string_view file_name, std::string_view extension) {
  return file_name.size() >= extension.size() &&
         is_word(file_name.substr(file_name.size() - extension.size()), extension);
}

/// In MATLAB.
constexpr bool is_name_letter(char letter) {
  return (letter >= 'a' && letter <= 'z') || (letter >= 'A' && letter <= 'Z') || (letter >= '0' && letter <= '9') ||
         letter == '_';
}

/// In a MATLAB table.
constexpr bool parts_cells(char letter) {
  return static_cast<unsigned char>(letter) <= ' ' || letter == ',' || letter == ';';
}

/// Empty unless all of `text` is a number or an infinity. NaN is not a number, and -0 becomes 0.
inline std::optional<double> parse_number(std::string_view text) {
  if (text.starts_with('+') && !text.starts_with("+-")) {
    text.remove_prefix(1);
  }
  double value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size() || std::isnan(value)) {
    return std::nullopt;
  }
  return value + 0.0;
}

}  // namespace tieline::grid
