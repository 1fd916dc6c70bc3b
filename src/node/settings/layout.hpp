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
/// Has the path of the settings with which a replica last started on the folder.
inline std::filesystem::path started_with_file(const std::filesystem::path& data) {
  return data / "started-with";
}
inline std::filesystem::path keys_folder(const std::filesystem::path& center) {
  return center / "keys";
}
inline std::filesystem::path authority_file(const std::filesystem::path& center) {
  return keys_folder(center) / "authority.pem";
}
inline std::filesystem::path authority_key_file(const std::filesystem::path& keys) {
  return keys / "authority.key";
}
/// While the authority changes.
inline std::filesystem::path former_authority_key_file(const std::filesystem::path& keys) {
  return keys / "former-authority.key";
}
inline std::filesystem::path certificate_file(const std::filesystem::path& keys, std::uint32_t index) {
  return keys / (replica_name(index) + ".pem");
}
inline std::filesystem::path private_key_file(const std::filesystem::path& keys, std::uint32_t index) {
  return keys / (replica_name(index) + ".key");
}
/// Clients refuse any certificate that is older than its replica's in this file.
inline std::filesystem::path retirements_file(const std::filesystem::path& keys) {
  return keys / "retirements.pem";
}
/// The digests of replaced tokens that running replicas still take. It is copied along with `*.token`.
inline std::filesystem::path outgoing_tokens_file(const std::filesystem::path& keys) {
  return keys / "outgoing.token";
}
/// Like the next, it is a replica's own, and outlasts its data folder.
inline std::filesystem::path named_tokens_file(const std::filesystem::path& keys, std::uint32_t index) {
  return keys / (replica_name(index) + ".named-tokens");
}
/// The most recent certificates that this replica has seen.
inline std::filesystem::path peers_file(const std::filesystem::path& keys, std::uint32_t index) {
  return keys / (replica_name(index) + ".peers.pem");
}

}  // namespace tieline::node
