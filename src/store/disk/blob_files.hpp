#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/ports.hpp"

namespace tieline::store {

/// As for Disk::list_blobs. Each group has a folder.
inline int group_of(const Digest& digest) {
  return digest.value.front() / Disk::blob_groups;
}

void create_blob_folders(const std::filesystem::path& folder);
/// Those that it creates in `folder`.
std::vector<std::filesystem::path> blob_folders(const std::filesystem::path& folder);
std::filesystem::path blob_path(const std::filesystem::path& folder, const Digest& digest);
/// What a blob's file holds, named by the digest that it really has.
std::optional<Blob> unpack_blob(std::string_view packed);

/// What was found in the place of a blob's file.
struct BlobFile {
  enum class State { sound, absent, unreadable, damaged };

  State state = State::absent;
  std::string packed;        ///< If it is sound.
  std::optional<Blob> blob;  ///< Likewise.
};

BlobFile read_blob_file(const std::filesystem::path& path, const Digest& digest);
/// Files with other names are left out. False if an error may have hidden some.
bool for_each_blob_file(const std::filesystem::path& folder, int group,
                        const std::function<void(const Digest&)>& visit);
/// As Disk::list_blobs, but for those that an error hides.
std::vector<Digest> list_blob_files(const std::filesystem::path& folder, int group);
/// Which of `digests` have a file in `folder`. Many are found soonest if they come sorted.
std::vector<Disk::Presence> look_for_files(const std::filesystem::path& folder, std::span<const Digest> digests);

/// Blobs as one zstd file each. Calls block, and may run side by side for different digests.
class BlobFiles {
 public:
  /// Files that were read, and do not match their names, are moved to `damaged`. One there that proves sound when it is
  /// next sought comes back.
  BlobFiles(std::filesystem::path folder, std::filesystem::path damaged);

  /// True once the content and its folder entry are synced.
  [[nodiscard]] bool put(const Blob& blob) const;
  [[nodiscard]] BlobFile find(const Digest& digest) const;
  /// False if it had no file.
  [[nodiscard]] bool erase(const Digest& digest) const;

 private:
  std::filesystem::path folder_;
  std::filesystem::path damaged_;
};

}  // namespace tieline::store
