#include "grid/formats/matpower/matlab.hpp"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <optional>
#include <set>

#include "grid/formats/text.hpp"

namespace tieline::grid {
namespace {

constexpr auto none = std::string_view::npos;
constexpr std::size_t most_names = 10'000;

std::string_view trimmed(std::string_view text) {
  const std::size_t first = text.find_first_not_of(" \t\r\n");
  return first == none ? std::string_view() : text.substr(first, text.find_last_not_of(" \t\r\n") + 1 - first);
}

std::string_view leading_name(std::string_view text) {
  return text.substr(0, std::ranges::find_if_not(text, is_name_letter) - text.begin());
}

std::vector<std::string_view> names_in(std::string_view text) {
  std::vector<std::string_view> names;
  for (; !text.empty(); text.remove_prefix(std::max<std::size_t>(leading_name(text).size(), 1))) {
    if (!leading_name(text).empty()) {
      names.push_back(leading_name(text));
    }
  }
  return names;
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
    if (comment_depth_ > 0) {
      reject(file_name_, line_, "a block comment is never closed; the file may be cut off");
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
    comment_depth_ += content == "%{" || content == "#{" ? 1 : 0;
    buffer_.assign(comment_depth_ > 0 ? "" : content).push_back('\n');
    // A case that was copied from a web page has these.
    if (constexpr const char* no_break_space = "\xC2\xA0"; buffer_.find(no_break_space) != none) {
      absl::StrReplaceAll({{no_break_space, " "}}, &buffer_);
    }
    comment_depth_ -= (content == "%}" || content == "#}") && comment_depth_ > 0 ? 1 : 0;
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
    const bool transposes =
        is_name_letter(previous) || previous == ']' || previous == ')' || previous == '}' || previous == '.';
    std::size_t length = std::max<std::size_t>(leading_name(rest_).size(), 1);
    if (first == '"' || (first == '\'' && !transposes)) {
      length = rest_.find(first, 1) + 1;
      if (length == 0) {
        reject(file_name_, line_, "a quoted text is not closed");
      }
      if (first == '"' && rest_[length - 2] == '\\') {
        reject(file_name_, line_, "MATLAB and Octave differ on where this quoted text ends; use single quotes");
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

Matrix read_matrix(std::string_view literal, std::size_t line, std::string_view file_name, std::string_view field,
                   const Constants& constants) {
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
  while (!literal.empty()) {
    const std::string_view before = literal;
    if (parts_cells(literal.front())) {
      if (literal.front() == ';' || literal.front() == '\n') {
        end_row();
      }
      literal.remove_prefix(1);
    } else if (const std::optional<double> value = take_cell(literal, constants)) {
      if (cells++ == 0) {
        matrix.row_lines.push_back(line);
      }
      matrix.values.push_back(*value);
    } else {
      const std::string_view word = literal.substr(0, std::ranges::find_if(literal, parts_cells) - literal.begin());
      reject(file_name, line,
             fmt::format("{} in {} is not a number or constant arithmetic, and Tieline runs no code", excerpt(word),
                         field));
    }
    line +=
        std::count_if(before.begin(), literal.begin(), [](char letter) { return letter == '\n' || letter == '\r'; });
  }
  end_row();
  return matrix;
}

/// Of a value in brackets.
Content content_of(std::string_view value) {
  Content content = Content::nothing;
  for (char quote = 0; const char letter : value) {
    if (quote != 0) {
      quote = letter == quote ? '\0' : quote;
    } else if (letter == '\'' || letter == '"') {
      quote = letter;
      content = Content::text;
    } else if (!parts_cells(letter) && std::string_view("{}[]").find(letter) == none) {
      return Content::other;
    }
  }
  return content;
}

/// Of a cell array. A quote is doubled inside a text.
std::vector<std::string> texts_in(std::string_view value) {
  std::vector<std::string> texts;
  for (std::size_t open = value.find_first_of("'\""), close = 0; open != none;
       open = value.find_first_of("'\"", close + 1)) {
    if (!texts.empty() && open == close + 1 && value[open] == value[close]) {
      texts.back() += value[open];
    } else {
      texts.emplace_back();
    }
    close = std::min(value.find(value[open], open + 1), value.size());
    texts.back() += value.substr(open + 1, close - open - 1);
  }
  return texts;
}

/// Follows the assignments to one variable, which is the function's result.
class ScriptReader {
 public:
  /// Without `wanted`, the result is itself a table, and is given as the field with the empty name.
  ScriptReader(std::string_view text, std::string_view file_name, std::string_view result, FieldFilter wanted,
               Constants predefined)
      : statements_(plain_text(text, file_name), file_name),
        file_name_(file_name),
        result_(result),
        wanted_(std::move(wanted)),
        predefined_(std::move(predefined)) {}

  Structure read() {
    bool first = true;
    for (; const auto statement = statements_.next(); first = false) {
      const std::string_view code = trimmed(statement->code);
      const std::string_view name = leading_name(code);
      if (code == "return" || code == "end" || code == "endfunction") {
        structure_.closed = true;
        if (code != "return") {
          refuse_stray_statement();
        }
        break;
      }
      if (name == "function" && first) {
        read_signature(*statement);
      } else if (name == "if" && evaluate(trimmed(code.substr(name.size())), constants_) == 0.0) {
        skip_block(*statement);
      } else if (code == "define_constants") {
        forget_capitals();
      } else if (!turns_dc_lines_on(code)) {
        read_assignment(*statement);
      }
      if (variables_.size() + structure_.passed_over.size() > most_names) {
        reject(file_name_, statement->line, fmt::format("the file has over {} variables and fields", most_names));
      }
    }
    return std::move(structure_);
  }

 private:
  [[noreturn]] void refuse_code(const Statement& statement) const {
    const std::string_view code = statement.code;
    reject(file_name_, statement.line,
           fmt::format("{} is code that could change the tables, and Tieline runs no code; write the final values into "
                       "them, as MATPOWER's savecase does",
                       excerpt(code.substr(0, code.find_first_of("\r\n")))));
  }

  void read_signature(const Statement& statement) {
    const std::string_view code = std::string_view(statement.code).substr(std::string_view("function").size());
    const std::string_view result = trimmed(code.substr(0, code.find('=')));
    if (result.find(',') != none) {
      reject(file_name_, statement.line, "this is a version 1 case; save it in MATPOWER's version 2 format");
    }
    result_ = leading_name(trimmed(result.substr(result.starts_with('[') ? 1 : 0)));
  }

  /// Passes over `if SWITCH ... end`, which published cases use for optional changes.
  void skip_block(const Statement& opening) {
    // With Octave's words too. Each of these has an end of its own, or shows that this block has none.
    static const std::set<std::string_view> other_flow = {
        "if",   "else", "elseif",         "for",      "parfor",      "while", "switch", "try",
        "spmd", "do",   "unwind_protect", "function", "endfunction", "end",   "endif"};
    while (const auto statement = statements_.next()) {
      const std::string_view code = trimmed(statement->code);
      if (code == "end" || code == "endif") {
        return;
      }
      if (other_flow.contains(leading_name(code)) || code.ends_with(" end") || code.ends_with(" endif")) {
        break;
      }
    }
    refuse_code(opening);
  }

  /// Only another function may follow the end of one, and a table that was added there would be lost.
  void refuse_stray_statement() {
    if (const auto statement = statements_.next(); statement && leading_name(statement->code) != "function") {
      reject(file_name_, statement->line, "this statement follows the 'end' that closes the file");
    }
  }

  /// MATPOWER's own names for columns replace any variables that are called the same.
  void forget_capitals() { variables_.erase(variables_.lower_bound("A"), variables_.lower_bound("[")); }

  /// They always are.
  [[nodiscard]] bool turns_dc_lines_on(std::string_view code) const {
    constexpr std::size_t longest = 200;
    std::string call(code.substr(0, longest));
    std::erase(call, ' ');
    return call == fmt::format("{0}=toggle_dcline({0},'on')", result_);
  }

  [[nodiscard]] std::optional<double> constant(std::string_view name) const {
    if (const auto variable = variables_.find(name); variable != variables_.end()) {
      return variable->second;
    }
    const std::optional<double> built_in = built_in_constant(name);
    return built_in || !predefined_ ? built_in : predefined_(name);
  }

  void read_assignment(const Statement& statement) {
    const std::string_view code = statement.code;
    const std::size_t equals = code.find('=');
    const std::string_view target = trimmed(code.substr(0, equals));
    const std::string_view name = leading_name(target);
    if (equals == none || (name != result_ && name != target && !target.starts_with('['))) {
      refuse_code(statement);
    }
    const std::string_view value = trimmed(code.substr(equals + 1));
    if (name == result_ && wanted_ && target.substr(name.size()).starts_with('.')) {
      read_field(statement, target.substr(name.size() + 1), value);
    } else if (target == result_ && !wanted_) {
      read_value(statement, "", result_, value);
    } else if (target == result_ && structure_.fields.empty() &&
               (value == "struct()" || value == "struct" || value == "[]")) {
      return;
    } else {
      const std::optional<double> known = name == target ? evaluate(value, constants_) : std::nullopt;
      for (const std::string_view variable : names_in(target)) {
        if (variable == result_) {
          refuse_code(statement);
        }
        variables_[std::string(variable)] = known;
      }
      if (name == target && (value.starts_with('[') || value.starts_with('{')) &&
          content_of(value) != Content::nothing) {
        structure_.beside.emplace(name);
      }
    }
  }

  void read_field(const Statement& statement, std::string_view target, std::string_view value) {
    const std::string_view field = leading_name(target);
    if (!field.empty() &&
        (!wanted_(field) || (field == target && value.starts_with('{') && !structure_.fields.contains(field)))) {
      Content& content = structure_.passed_over[std::string(field)];
      content = std::max(content, content_of(value));
      if (field == "bus_name") {
        const bool is_whole_list = field == target && content_of(value) == Content::text;
        structure_.bus_names = is_whole_list ? texts_in(value) : std::vector<std::string>();
      }
    } else if (field != target || field.empty()) {
      refuse_code(statement);
    } else {
      read_value(statement, field, fmt::format("{}.{}", result_, field), value);
    }
  }

  void read_value(const Statement& statement, std::string_view field, const std::string& full_name,
                  std::string_view value) {
    const bool enclosed = value.size() > 1 && ((value.front() == '[' && value.back() == ']') ||
                                               ((value.front() == '\'' || value.front() == '"') && field == "version"));
    if (!enclosed && (value.empty() || value.find('[') != none)) {
      refuse_code(statement);
    }
    const std::size_t line = statement.line + std::count(std::string_view(statement.code).begin(), value.begin(), '\r');
    const std::optional<double> scalar = evaluate(value, constants_);
    Matrix matrix = scalar ? Matrix{line, 1, {*scalar}, {line}}
                           : read_matrix(enclosed ? value.substr(1, value.size() - 2) : value, line, file_name_,
                                         full_name, constants_);
    if (matrix.values.size() == 1) {
      variables_[full_name] = matrix.values.front();
    }
    if (const auto [earlier, is_new] = structure_.fields.try_emplace(std::string(field), std::move(matrix)); !is_new) {
      reject(file_name_, statement.line, fmt::format("{} was set on line {} already", full_name, earlier->second.line));
    }
  }

  StatementReader statements_;
  std::string_view file_name_;
  std::string result_;
  FieldFilter wanted_;
  Constants predefined_;
  Constants constants_ = [this](std::string_view name) { return constant(name); };
  std::map<std::string, std::optional<double>, std::less<>> variables_;  ///< Empty where the value is not constant.
  Structure structure_;
};

}  // namespace

Structure read_structure(std::string_view text, std::string_view file_name, const FieldFilter& wanted) {
  return ScriptReader(text, file_name, "mpc", wanted, nullptr).read();
}

Matrix read_table(std::string_view text, std::string_view file_name, std::string_view name,
                  const Constants& constants) {
  Structure found = ScriptReader(text, file_name, name, nullptr, constants).read();
  if (found.fields.empty()) {
    reject(file_name, 0, fmt::format("the table {} is missing; the file may be cut off", name));
  }
  return std::move(found.fields.begin()->second);
}

}  // namespace tieline::grid
