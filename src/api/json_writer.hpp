#pragma once

#include <array>
#include <charconv>
#include <cmath>
#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

namespace tieline::api {

/// Writes JSON straight into a string. An area's answer has 100,000 numbers, and a document tree would cost several
/// times their formatting.
class JsonWriter {
 public:
  /// `fields` writes the members.
  template <typename Fields>
  JsonWriter& object(const Fields& fields) {
    open('{');
    fields();
    return close('}');
  }

  /// `write` writes the value for each item, or nothing to leave it out.
  template <typename Items, typename Write>
  JsonWriter& array(Items&& items, const Write& write) {
    open('[');
    for (const auto& item : items) {
      write(item);
    }
    return close(']');
  }

  /// The member `name`: an array with an object for each item.
  template <typename Items, typename Fields>
  JsonWriter& objects(std::string_view name, Items&& items, const Fields& fields) {
    return key(name).array(items, [&](const auto& item) { object([&] { fields(item); }); });
  }

  /// `name` is the program's own, and is not escaped.
  JsonWriter& key(std::string_view name) {
    open('"');
    text_.append(name).append("\":");
    return *this;
  }

  template <typename Value>
  JsonWriter& field(std::string_view name, const Value& content) {
    return key(name).value(content);
  }

  JsonWriter& value(std::string_view text);
  JsonWriter& value(std::nullopt_t /*none*/) { return literal("null"); }

  template <typename Value>
  JsonWriter& value(const std::optional<Value>& content) {
    return content ? value(*content) : value(std::nullopt);
  }

  /// The shortest text that reads back as the same number. JSON has no NaN or infinity, so they become null.
  template <typename Number>
    requires std::is_arithmetic_v<Number>
  JsonWriter& value(Number number) {
    if constexpr (std::is_same_v<Number, bool>) {
      return literal(number ? "true" : "false");
    } else {
      if (!std::isfinite(number)) {
        return value(std::nullopt);
      }
      std::array<char, 32> digits;
      return literal({digits.data(), std::to_chars(digits.begin(), digits.end(), number).ptr});
    }
  }

  std::string take() { return std::move(text_); }

 private:
  void separate() {
    if (std::exchange(after_value_, true)) {
      text_.push_back(',');
    }
  }

  void open(char mark) {
    separate();
    text_.push_back(mark);
    after_value_ = false;
  }

  JsonWriter& close(char mark) {
    text_.push_back(mark);
    after_value_ = true;
    return *this;
  }

  JsonWriter& literal(std::string_view text) {
    separate();
    text_.append(text);
    return *this;
  }

  std::string text_;
  bool after_value_ = false;
};

}  // namespace tieline::api
