#include "cli/in_force.hpp"

#include <fmt/format.h>

#include <cstdlib>

#include "cli/processes.hpp"

namespace tieline::cli {
namespace {

constexpr const char* settings_name = "TIELINE_SETTINGS_IN_FORCE";
constexpr const char* data_dir_name = "TIELINE_DATA_DIR_IN_FORCE";
constexpr const char* tokens_name = "TIELINE_TOKENS_IN_FORCE";

}  // namespace

std::optional<node::SettingsText> settings_in_force(const std::filesystem::path& file) {
  const char* text = std::getenv(settings_name);
  return text == nullptr ? std::nullopt : std::optional(node::SettingsText{file, text});
}

std::optional<std::filesystem::path> data_dir_in_force() {
  const char* folder = std::getenv(data_dir_name);
  return folder == nullptr ? std::nullopt : std::optional<std::filesystem::path>(folder);
}

void put_in_force(const node::SettingsText& settings, const std::filesystem::path& data_dir) {
  setenv(settings_name, settings.text.c_str(), 1);
  setenv(data_dir_name, data_dir.c_str(), 1);
}

std::string tokens_variable(const node::Tokens& tokens) {
  return fmt::format("{}={}", tokens_name, tokens.digests());
}

std::string take_tokens_from_environment() {
  return take_variable(tokens_name).value_or("");
}

}  // namespace tieline::cli
