#pragma once

// Where things lie in a federation's folder.

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

namespace tieline::node {

inline std::filesystem::path federation_file(const std::filesystem::path& federation) {
  return federation / "federation.toml";
}
inline std::filesystem::path center_folder(const std::filesystem::path& federation, std::string_view name) {
  return federation / "centers" / name;
}
inline std::string replica_name(std::uint32_t index) {
  return "replica-" + std::to_string(index);
}
inline std::filesystem::path replica_file(const std::filesystem::path& center, std::uint32_t index) {
  return center / (replica_name(index) + ".toml");
}
inline std::filesystem::path authority_file(const std::filesystem::path& center) {
  return center / "keys" / "authority.pem";
}

}  // namespace tieline::node
