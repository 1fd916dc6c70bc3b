#include "node/settings/toml_table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <sstream>

#include "base/check.hpp"
#include "base/files.hpp"

namespace tieline::node {
namespace {

/// toml++ bounds the nesting of values but not of dotted keys, which it walks by recursion.
void limit_dots(std::string_view text, const std::filesystem::path& file) {
  constexpr std::size_t most_dots = 10'000;
  std::size_t line = 1;
  std::size_t dots = 0;
  for (const char letter : text) {
    line += letter == '\n' ? 1 : 0;
    if (letter == '.' && ++dots > most_dots) {
      throw InputError(fmt::format("{}:{}: the file has more than {} dots", file.string(), line, most_dots));
    }
  }
}

}  // namespace

std::string in_quotes(const std::string& text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return out.str();
}

TomlTable TomlTable::read(const std::filesystem::path& file) {
  return parse(read_file(file), file);
}

TomlTable TomlTable::parse(std::string_view text, const std::filesystem::path& file) {
  limit_dots(text, file);
  try {
    return {file, std::make_shared<const toml::table>(toml::parse(text))};
  } catch (const toml::parse_error& error) {
    throw InputError(fmt::format("{}:{}: {}", file.string(), error.source().begin.line, error.description()));
  }
}

void TomlTable::allow_only(std::initializer_list<std::string_view> keys) const {
  for (const auto& [key, value] : *table_) {
    if (std::ranges::find(keys, key.str()) != keys.end()) {
      continue;
    }
    if (!passed_over_) {
      refuse(key.str(), fmt::format("is not a setting here; those are {}", fmt::join(keys, ", ")));
    }
    passed_over_->emplace(key.str());
  }
}

std::vector<std::string> TomlTable::passed_over() const {
  return passed_over_ ? std::vector(passed_over_->begin(), passed_over_->end()) : std::vector<std::string>();
}

void TomlTable::refuse(std::string_view key, std::string_view cause) const {
  const toml::node& place = has(key) ? table_->at(key) : *table_;
  throw InputError(fmt::format("{}:{}: '{}' {}", file_.string(), place.source().begin.line, key, cause));
}

const toml::node& TomlTable::at(std::string_view key, toml::node_type type, std::string_view expected) const {
  if (!has(key)) {
    refuse(key, "is missing");
  }
  const toml::node& value = table_->at(key);
  const bool fits = type == toml::node_type::floating_point ? value.is_number() : value.type() == type;
  if (!fits) {
    refuse(key, fmt::format("must be {}", expected));
  }
  return value;
}

const toml::array& TomlTable::list(std::string_view key, toml::node_type type, std::string_view expected) const {
  const toml::array& values = *at(key, toml::node_type::array, expected).as_array();
  if (!values.is_homogeneous(type)) {
    refuse(key, fmt::format("must be {}", expected));
  }
  return values;
}

std::string TomlTable::text(std::string_view key) const {
  return *at(key, toml::node_type::string, "text in quotes").value<std::string>();
}

std::vector<std::string> TomlTable::texts(std::string_view key) const {
  std::vector<std::string> all;
  for (const toml::node& value : list(key, toml::node_type::string, "a list of one or more texts in quotes")) {
    all.push_back(*value.value<std::string>());
  }
  return all;
}

std::vector<std::int64_t> TomlTable::integers(std::string_view key) const {
  std::vector<std::int64_t> all;
  for (const toml::node& value : list(key, toml::node_type::integer, "a list of one or more whole numbers")) {
    all.push_back(*value.value<std::int64_t>());
  }
  return all;
}

bool TomlTable::flag(std::string_view key) const {
  return at(key, toml::node_type::boolean, "true or false").ref<bool>();
}

std::int64_t TomlTable::integer(std::string_view key, std::int64_t least, std::int64_t most) const {
  const std::int64_t value = at(key, toml::node_type::integer, "a whole number").ref<std::int64_t>();
  if (value < least || value > most) {
    refuse(key, fmt::format("must be from {} to {}", least, most));
  }
  return value;
}

double TomlTable::number(std::string_view key, double least, double most) const {
  const double value = at(key, toml::node_type::floating_point, "a number").value<double>().value_or(NAN);
  if (std::isnan(value) || value < least || value > most) {
    refuse(key, fmt::format("must be from {} to {}", least, most));
  }
  return value;
}

std::filesystem::path TomlTable::path(std::string_view key) const {
  return std::filesystem::weakly_canonical(unresolved_path(key));
}

std::filesystem::path TomlTable::unresolved_path(std::string_view key) const {
  return std::filesystem::absolute(file_).parent_path() / text(key);
}

TomlTable TomlTable::table(std::string_view key) const {
  return {file_, {table_, at(key, toml::node_type::table, "a table").as_table()}, passed_over_};
}

std::vector<TomlTable> TomlTable::tables(std::string_view key) const {
  std::vector<TomlTable> all;
  for (const toml::node& value : list(key, toml::node_type::table, "one or more tables")) {
    all.push_back({file_, {table_, value.as_table()}, passed_over_});
  }
  return all;
}

}  // namespace tieline::node
