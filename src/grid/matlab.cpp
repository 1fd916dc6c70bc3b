#include "grid/matlab.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>
#include <cstring>
#include <limits>
#include <optional>
#include <set>

#include "grid/text.hpp"

namespace tieline::grid {
namespace {

constexpr auto none = std::string_view::npos;

bool is_name_letter(char letter) {
  return std::isalnum(static_cast<unsigned char>(letter)) != 0 || letter == '_';
}

std::string_view trimmed(std::string_view text) {
  const std::size_t first = text.find_first_not_of(" \t\r\n");
  return first == none ? std::string_view() : text.substr(first, text.find_last_not_of(" \t\r\n") + 1 - first);
}

std::string_view leading_name(std::string_view text) {
  return text.substr(0, std::ranges::find_if_not(text, is_name_letter) - text.begin());
}

bool mentions(std::string_view text, std::string_view name) {
  for (; !text.empty(); text.remove_prefix(std::max<std::size_t>(leading_name(text).size(), 1))) {
    if (leading_name(text) == name) {
      return true;
    }
  }
  return false;
}

/// Without comments. '\n' ends a line, and '\r' stands for a line end that does not end a row.
struct Statement {
  std::string code;
  std::size_t line = 0;
};

class StatementReader {
 public:
  StatementReader(std::string_view text, std::string_view file_name) : text_(text), file_name_(file_name) {}

  std::optional<Statement> next() {
    Statement statement;
    std::ptrdiff_t depth = 0;
    while (!rest_.empty() || next_line()) {
      if (depth > 0) {
        statement.code += next_cells();
      }
      const std::string_view piece = next_piece(statement.code.empty() ? ' ' : statement.code.back());
      if (depth == 0 && (piece == "\n" || piece == ";" || piece == ",")) {
        if (!statement.code.empty()) {
          return statement;
        }
      } else if (!statement.code.empty() || !trimmed(piece).empty()) {
        statement.line = statement.code.empty() ? line_ : statement.line;
        statement.code += piece;
        depth += piece == "[" || piece == "{" || piece == "(" ? 1 : 0;
        depth -= piece == "]" || piece == "}" || piece == ")" ? 1 : 0;
      }
    }
    if (depth != 0) {
      reject(file_name_, statement.line, "a bracket of this statement is never closed; the file may be cut off");
    }
    return statement.code.empty() ? std::nullopt : std::optional(std::move(statement));
  }

 private:
  /// Leaves the next line in `rest_`, with '\n' at its end, and empty if a block comment covers it.
  bool next_line() {
    if (text_.empty()) {
      return false;
    }
    const std::size_t end =
        std::ranges::find_if(text_, [](char letter) { return letter == '\n' || letter == '\r'; }) - text_.begin();
    const std::string_view content = trimmed(text_.substr(0, end));
    text_.remove_prefix(std::min(text_.size(), end + (text_.substr(end).starts_with("\r\n") ? 2 : 1)));
    ++line_;
    comment_depth_ += content == "%{" ? 1 : 0;
    buffer_.assign(comment_depth_ > 0 ? "" : content).push_back('\n');
    comment_depth_ -= content == "%}" && comment_depth_ > 0 ? 1 : 0;
    rest_ = buffer_;
    return true;
  }

  /// Most of a file is rows of numbers, which are taken in one piece. It leaves at least the line's end.
  std::string_view next_cells() {
    // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): it ends where `buffer_` does.
    std::string_view cells = rest_.substr(0, std::strspn(rest_.data(), "0123456789.-; \t"));
    cells = cells.substr(0, cells.find("..."));
    rest_.remove_prefix(cells.size());
    return cells;
  }

  /// A string, a run of letters and digits, or one other character.
  std::string_view next_piece(char previous) {
    const char first = rest_.front();
    if (first == '%' || first == '#' || rest_.starts_with("...")) {
      rest_ = {};
      return first == '.' ? "\r" : "\n";
    }
    const bool transposes = is_name_letter(previous) || previous == ']' || previous == ')' || previous == '}';
    std::size_t length = std::max<std::size_t>(leading_name(rest_).size(), 1);
    if (first == '"' || (first == '\'' && !transposes)) {
      length = rest_.find(first, 1) + 1;
      if (length == 0) {
        reject(file_name_, line_, "a quoted text is not closed");
      }
    }
    const std::string_view piece = rest_.substr(0, length);
    rest_.remove_prefix(length);
    return piece;
  }

  std::string_view text_;
  std::string_view file_name_;
  std::string buffer_;
  std::string_view rest_;
  std::size_t line_ = 0;
  std::size_t comment_depth_ = 0;
};

Matrix read_matrix(std::string_view literal, std::size_t line, std::string_view file_name, std::string_view field) {
  Matrix matrix{.line = line};
  std::size_t cells = 0;
  const auto end_row = [&] {
    matrix.width = matrix.width == 0 ? cells : matrix.width;
    if (cells != 0 && cells != matrix.width) {
      reject(file_name, matrix.row_lines.back(),
             fmt::format("this row of {} has {} values, but the first has {}", field, cells, matrix.width));
    }
    cells = 0;
  };
  const auto is_gap = [](char letter) {
    return static_cast<unsigned char>(letter) <= ' ' || letter == ',' || letter == ';';
  };
  while (!literal.empty()) {
    const std::string_view word = literal.substr(0, std::ranges::find_if(literal, is_gap) - literal.begin());
    if (!word.empty()) {
      const auto value = is_word(word, "nan") ? std::numeric_limits<double>::quiet_NaN() : parse_number(word);
      if (!value) {
        reject(file_name, line,
               fmt::format("{} in {} is not a plain number, and Tieline runs no code", excerpt(word), field));
      }
      if (cells++ == 0) {
        matrix.row_lines.push_back(line);
      }
      matrix.values.push_back(*value);
    } else if (literal.front() == ';' || literal.front() == '\n') {
      end_row();
    }
    line += literal.front() == '\n' || literal.front() == '\r' ? 1 : 0;
    literal.remove_prefix(std::max<std::size_t>(word.size(), 1));
  }
  end_row();
  return matrix;
}

class StructureReader {
 public:
  StructureReader(std::string_view text, std::string_view file_name,
                  const std::function<FieldUse(std::string_view)>& use)
      : statements_(plain_text(text, file_name), file_name), file_name_(file_name), use_(use) {}

  std::map<std::string, Matrix, std::less<>> read() {
    bool first = true;
    for (; const auto statement = statements_.next(); first = false) {
      const std::string_view code = trimmed(statement->code);
      const std::string_view name = leading_name(code);
      if (code == "return" || code == "end" || code == "endfunction") {
        break;
      }
      if (name == "function" && first) {
        read_signature(*statement);
      } else if (name == "if" && switched_off_.contains(trimmed(code.substr(name.size())))) {
        skip_block(*statement);
      } else if (code != "define_constants") {
        read_assignment(*statement);
      }
    }
    return std::move(fields_);
  }

 private:
  [[noreturn]] void refuse_code(const Statement& statement) const {
    const std::string_view code = statement.code;
    reject(file_name_, statement.line,
           fmt::format("{} is code that could change the case, and Tieline runs no code; write the final values into "
                       "the tables, as MATPOWER's savecase does",
                       excerpt(code.substr(0, code.find_first_of("\r\n")))));
  }

  void read_signature(const Statement& statement) {
    const std::string_view code = std::string_view(statement.code).substr(std::string_view("function").size());
    const std::string_view result = trimmed(code.substr(0, code.find('=')));
    if (result.find(',') != none) {
      reject(file_name_, statement.line, "this is a version 1 case; save it in MATPOWER's version 2 format");
    }
    structure_ = leading_name(trimmed(result.substr(result.starts_with('[') ? 1 : 0)));
  }

  /// Passes over `if SWITCH ... end`, which published cases use for optional changes.
  void skip_block(const Statement& opening) {
    static const std::set<std::string_view> other_flow = {"if", "else", "elseif", "for", "while", "switch", "try"};
    while (const auto statement = statements_.next()) {
      if (trimmed(statement->code) == "end") {
        return;
      }
      if (other_flow.contains(leading_name(statement->code))) {
        break;
      }
    }
    refuse_code(opening);
  }

  void read_assignment(const Statement& statement) {
    const std::string_view code = statement.code;
    const std::size_t equals = code.find('=');
    const std::string_view target = trimmed(code.substr(0, equals));
    const std::string_view name = leading_name(target);
    if (equals == none || (name != structure_ && name != target && !target.starts_with('['))) {
      refuse_code(statement);
    }
    const std::string_view value = trimmed(code.substr(equals + 1));
    if (name == structure_ && target.substr(name.size()).starts_with('.')) {
      read_field(statement, target.substr(name.size() + 1), value);
    } else if (mentions(target, structure_)) {
      refuse_code(statement);
    } else {
      std::erase_if(switched_off_, [&](const std::string& variable) { return mentions(target, variable); });
      if (value == "0" && switched_off_.size() < most_switches) {
        switched_off_.emplace(name);
      }
    }
  }

  void read_field(const Statement& statement, std::string_view target, std::string_view value) {
    const std::string_view field = leading_name(target);
    const std::string full_name = fmt::format("{}.{}", structure_, field);
    const FieldUse use = use_(field);
    if (use == FieldUse::ignored || (use == FieldUse::refused && field == target && value.starts_with('{'))) {
      return;
    }
    if (use == FieldUse::refused && !field.empty()) {
      reject(file_name_, statement.line,
             fmt::format("{} is not modelled; remove it if it has no effect on the power flow", full_name));
    }
    if (field != target || value.empty()) {
      refuse_code(statement);
    }
    const bool enclosed = value.size() > 1 && ((value.front() == '[' && value.back() == ']') ||
                                               ((value.front() == '\'' || value.front() == '"') && field == "version"));
    const std::size_t line = statement.line + std::count(std::string_view(statement.code).begin(), value.begin(), '\r');
    Matrix matrix = read_matrix(enclosed ? value.substr(1, value.size() - 2) : value, line, file_name_, full_name);
    if (const auto [earlier, is_new] = fields_.try_emplace(std::string(field), std::move(matrix)); !is_new) {
      reject(file_name_, statement.line, fmt::format("{} was set on line {} already", full_name, earlier->second.line));
    }
  }

  static constexpr std::size_t most_switches = 16;

  StatementReader statements_;
  std::string_view file_name_;
  const std::function<FieldUse(std::string_view)>& use_;
  std::string structure_ = "mpc";
  std::set<std::string, std::less<>> switched_off_;  ///< Variables that hold a literal 0.
  std::map<std::string, Matrix, std::less<>> fields_;
};

}  // namespace

std::map<std::string, Matrix, std::less<>> read_structure(std::string_view text, std::string_view file_name,
                                                          const std::function<FieldUse(std::string_view)>& use) {
  return StructureReader(text, file_name, use).read();
}

}  // namespace tieline::grid
