#include "grid/formats/matpower/arithmetic.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <limits>
#include <map>
#include <numbers>

#include "grid/formats/text.hpp"

namespace tieline::grid {
namespace {

constexpr int deepest_nesting = 32;

/// A line that is continued ends in '\r'.
constexpr bool is_blank(char letter) {
  return letter == ' ' || letter == '\t' || letter == '\r';
}

std::string_view after_blanks(std::string_view text) {
  return text.substr(std::ranges::find_if_not(text, is_blank) - text.begin());
}

// NOLINTBEGIN(misc-no-recursion): `deepest_nesting` bounds it.
/// In MATLAB's order of precedence. After a failure the values mean nothing.
class Expression {
 public:
  Expression(std::string_view text, const Constants& constants, bool in_table)
      : rest_(text), constants_(constants), in_table_(in_table) {}

  std::optional<double> read() {
    const double value = sum();
    return failed_ ? std::nullopt : std::optional(value + 0.0);
  }

  [[nodiscard]] std::string_view rest() const { return rest_; }

 private:
  /// Takes the next operator if it is among `letters`, and otherwise gives 0.
  char take_operator(std::string_view letters) {
    std::string_view next = after_blanks(rest_);
    const bool is_additive = letters.front() == '+';
    next.remove_prefix(!is_additive && next.starts_with('.') ? 1 : 0);
    if (failed_ || next.empty() || letters.find(next.front()) == std::string_view::npos) {
      return 0;
    }
    if (is_additive && in_table_ && depth_ == 0 && is_blank(rest_.front()) && next.size() > 1 && !is_blank(next[1])) {
      return 0;  // The sign of the next cell.
    }
    rest_ = next.substr(1);
    return next.front();
  }

  double take_signs() {
    double sign = 1;
    for (rest_ = after_blanks(rest_); rest_.starts_with('-') || rest_.starts_with('+');
         rest_ = after_blanks(rest_.substr(1))) {
      sign = rest_.front() == '-' ? -sign : sign;
    }
    return sign;
  }

  double sum() {
    double value = product();
    while (const char operation = take_operator("+-")) {
      value += operation == '+' ? product() : -product();
    }
    return value;
  }

  double product() {
    double value = power();
    while (const char operation = take_operator("*/")) {
      const double factor = power();
      value = operation == '*' ? value * factor : value / factor;
    }
    return value;
  }

  double power() {
    const double sign = take_signs();
    double value = operand();
    while (take_operator("^") != 0) {
      const double exponent_sign = take_signs();
      value = std::pow(value, exponent_sign * operand());
    }
    return sign * value;
  }

  double operand() {
    if (rest_.starts_with('(')) {
      return parenthesised();
    }
    if (!rest_.empty() && absl::ascii_isalpha(rest_.front())) {
      return named();
    }
    double value = 0;
    const auto [end, error] = std::from_chars(rest_.data(), rest_.data() + rest_.size(), value);
    failed_ = failed_ || error != std::errc();
    rest_.remove_prefix(end - rest_.data());
    return value;
  }

  double parenthesised() {
    if (++depth_ > deepest_nesting) {
      return fail();
    }
    rest_.remove_prefix(1);
    const double value = sum();
    rest_ = after_blanks(rest_);
    if (!rest_.starts_with(')')) {
      return fail();
    }
    rest_.remove_prefix(1);
    --depth_;
    return value;
  }

  double named() {
    static const std::map<std::string_view, double (*)(double)> functions = {
        {"sqrt", std::sqrt}, {"abs", std::fabs}, {"exp", std::exp},   {"log", std::log},   {"sin", std::sin},
        {"cos", std::cos},   {"tan", std::tan},  {"asin", std::asin}, {"acos", std::acos}, {"atan", std::atan}};
    std::size_t length = 0;
    while (length < rest_.size() &&
           (is_name_letter(rest_[length]) ||
            (rest_[length] == '.' && length + 1 < rest_.size() && absl::ascii_isalpha(rest_[length + 1])))) {
      ++length;
    }
    const std::string_view name = rest_.substr(0, length);
    rest_.remove_prefix(length);
    if (const auto function = functions.find(name); function != functions.end() && rest_.starts_with('(')) {
      return function->second(parenthesised());
    }
    const std::optional<double> value = constants_(name);
    return value ? *value : fail();
  }

  double fail() {
    failed_ = true;
    return 0;
  }

  std::string_view rest_;
  const Constants& constants_;
  bool in_table_;
  int depth_ = 0;
  bool failed_ = false;
};
// NOLINTEND(misc-no-recursion)

}  // namespace

std::optional<double> take_cell(std::string_view& text, const Constants& constants) {
  // Nearly every cell is a plain number with another one after it, and that is told apart at little cost.
  double number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  const std::string_view rest = text.substr(end - text.data());
  if (error == std::errc() && rest.size() > 1 && is_blank(rest[0]) && absl::ascii_isdigit(rest[1]) &&
      std::isfinite(number)) {
    text = rest;
    return number + 0.0;
  }
  Expression expression(text, constants, true);
  const std::optional<double> value = expression.read();
  if (!value || !(expression.rest().empty() || parts_cells(expression.rest().front()))) {
    return std::nullopt;
  }
  text = expression.rest();
  return value;
}

std::optional<double> evaluate(std::string_view text, const Constants& constants) {
  Expression expression(text, constants, false);
  const std::optional<double> value = expression.read();
  return expression.rest().empty() ? value : std::nullopt;
}

std::optional<double> built_in_constant(std::string_view name) {
  using Limits = std::numeric_limits<double>;
  static constexpr std::array<std::pair<std::string_view, double>, 7> constants = {{{"pi", std::numbers::pi},
                                                                                    {"inf", Limits::infinity()},
                                                                                    {"infinity", Limits::infinity()},
                                                                                    {"nan", Limits::quiet_NaN()},
                                                                                    {"eps", Limits::epsilon()},
                                                                                    {"true", 1},
                                                                                    {"false", 0}}};
  const auto* const found =
      std::ranges::find_if(constants, [&](const auto& each) { return is_word(name, each.first); });
  return found == constants.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace tieline::grid
