#pragma once

#include <toml++/toml.h>

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace tieline::node {

/// As a TOML string.
std::string in_quotes(const std::string& text);

/// A table in a settings file. Whatever is missing, misspelt or out of range throws InputError with the file and line.
class TomlTable {
 public:
  static TomlTable read(const std::filesystem::path& file);
  /// `file` serves for messages and relative paths.
  static TomlTable parse(std::string_view text, const std::filesystem::path& file);

  /// A misspelt key would otherwise leave a default in force unnoticed.
  void allow_only(std::initializer_list<std::string_view> keys) const;
  /// From now on `allow_only`, here and in the tables within, notes such keys and refuses none.
  void pass_over_unknown_keys() { passed_over_ = std::make_shared<Keys>(); }
  [[nodiscard]] std::vector<std::string> passed_over() const;
  [[noreturn]] void refuse(std::string_view key, std::string_view cause) const;

  [[nodiscard]] bool has(std::string_view key) const { return table_->contains(key); }
  [[nodiscard]] std::string text(std::string_view key) const;
  [[nodiscard]] std::vector<std::string> texts(std::string_view key) const;
  [[nodiscard]] bool flag(std::string_view key) const;
  [[nodiscard]] std::int64_t integer(std::string_view key, std::int64_t least, std::int64_t most) const;
  [[nodiscard]] std::vector<std::int64_t> integers(std::string_view key) const;
  [[nodiscard]] double number(std::string_view key, double least, double most) const;
  /// Absolute. A relative one counts from the settings file.
  [[nodiscard]] std::filesystem::path path(std::string_view key) const;
  /// The same with its symbolic links, for a file that is read again after they may have been switched.
  [[nodiscard]] std::filesystem::path unresolved_path(std::string_view key) const;
  [[nodiscard]] TomlTable table(std::string_view key) const;
  [[nodiscard]] std::vector<TomlTable> tables(std::string_view key) const;

 private:
  using Keys = std::set<std::string>;

  TomlTable(std::filesystem::path file, std::shared_ptr<const toml::table> table,
            std::shared_ptr<Keys> passed_over = {})
      : file_(std::move(file)), table_(std::move(table)), passed_over_(std::move(passed_over)) {}

  [[nodiscard]] const toml::node& at(std::string_view key, toml::node_type type, std::string_view expected) const;
  [[nodiscard]] const toml::array& list(std::string_view key, toml::node_type type, std::string_view expected) const;

  std::filesystem::path file_;
  std::shared_ptr<const toml::table> table_;  ///< Shares ownership of the whole document.
  std::shared_ptr<Keys> passed_over_;
};

}  // namespace tieline::node
