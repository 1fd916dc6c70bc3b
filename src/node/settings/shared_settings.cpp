#include "node/settings/shared_settings.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/check.hpp"
#include "base/files.hpp"
#include "node/settings/toml_table.hpp"
#include "store/replicated_store.hpp"

namespace tieline::node {
namespace {

/// By the table, which may be the top one, and the key.
using Name = std::pair<std::string, std::string>;
using Values = std::map<Name, double>;

Values values_in(const toml::table& settings) {
  Values values;
  for (const char* key : {"grace_s", "newest_protocol", "studies_per_minute", "warning_percent"}) {
    if (const std::optional<double> value = settings[key].value<double>()) {
      values[{"", key}] = *value;
    }
  }
  if (const toml::table* limits = settings["retention"].as_table()) {
    for (const auto& [key, limit] : *limits) {
      const std::optional<double> value = limit.value<double>();
      if (!value) {
        throw InputError(fmt::format("retention.{} must be a number", key.str()));
      }
      if (key.empty() || key.str().find_first_not_of("abcdefghijklmnopqrstuvwxyz_") != std::string_view::npos) {
        throw InputError(fmt::format("retention has no setting \"{}\"", key.str()));
      }
      values[{"retention", std::string(key.str())}] = *value;
    }
  }
  return values;
}

Values with_default_limits(const std::string& text) {
  const store::Retention usual;
  Values values = values_in(toml::parse(text));
  values.try_emplace({"retention", "detail_hours"},
                     std::chrono::duration<double, std::ratio<3600>>(usual.detail_age).count());
  values.try_emplace({"retention", "detail_gb"}, static_cast<double>(usual.detail_bytes) / 1e9);
  return values;
}

std::string text_of(const Values& values) {
  std::string text;
  std::string table;
  for (const auto& [name, value] : values) {
    if (name.first != table) {
      table = name.first;
      text += fmt::format("\n[{}]\n", table);
    }
    text += fmt::format("{} = {}\n", name.second, value);
  }
  return text;
}

}  // namespace

std::string shared_settings_in(const std::filesystem::path& file) {
  TomlTable::read(file);  // Names the line of a mistake.
  return shared_settings_of(read_file(file));
}

std::string shared_settings_of(const std::string& text) {
  return text_of(values_in(toml::parse(text)));
}

std::string shared_by_most(const std::vector<std::string>& of_replicas) {
  std::map<Name, std::multiset<double>> votes;
  for (const std::string& text : of_replicas) {
    for (const auto& [name, value] : values_in(toml::parse(text))) {
      votes[name].insert(value);
    }
  }
  const auto is_most = [&](std::size_t count) { return 2 * count > of_replicas.size(); };
  Values agreed;
  for (const auto& [name, values] : votes) {
    const auto most =
        std::ranges::find_if(values, [&, &all = values](double value) { return is_most(all.count(value)); });
    if (most != values.end()) {
      agreed[name] = *most;
    } else if (!is_most(of_replicas.size() - values.size())) {
      throw InputError(
          fmt::format("this center's replicas differ in {}{}{}, so a new one cannot take theirs; give all "
                      "the same first, and restart those that change",
                      name.first, name.first.empty() ? "" : ".", name.second));
    }
  }
  return text_of(agreed);
}

std::optional<std::string> lower_limit(const std::string& one, const std::string& other) {
  const Values others = with_default_limits(other);
  for (const auto& [name, value] : with_default_limits(one)) {
    if (name.first == "retention" && (!others.contains(name) || value < others.at(name))) {
      return name.second;
    }
  }
  return std::nullopt;
}

}  // namespace tieline::node
