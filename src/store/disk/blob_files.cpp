#include "store/disk/blob_files.hpp"

#include <absl/strings/escaping.h>
#include <dirent.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <memory>
#include <system_error>
#include <tuple>
#include <utility>

#include "store/compression.hpp"
#include "store/disk/file.hpp"

namespace tieline::store {
namespace {

namespace fs = std::filesystem;

std::optional<Digest> digest_named(const char* name) {
  constexpr std::size_t digits = 2 * sizeof(Digest::value);
  if (std::strspn(name, "0123456789abcdef") != digits || name[digits] != '\0') {
    return std::nullopt;
  }
  return Digest::from_bytes(absl::HexStringToBytes({name, digits}));
}

}  // namespace

BlobFiles::BlobFiles(fs::path folder, fs::path damaged) : folder_(std::move(folder)), damaged_(std::move(damaged)) {
  create_blob_folders(folder_);
}

bool BlobFiles::put(const Blob& blob) const {
  const fs::path path = blob_path(folder_, blob.digest);
  // A good file may be a confirmed copy, so it is never cut. But it may also be left from a sync that failed, and Linux
  // then takes its pages for written. So its own bytes are written over it. A new file needs no temporary name: a torn
  // one fails its digest. One that cannot be read may be good, and gives way only to a synced copy.
  const BlobFile found = find(blob.digest);
  const bool sound = found.state == BlobFile::State::sound;
  const fs::path target = found.state == BlobFile::State::unreadable ? fs::path(path) += ".new" : path;
  File file(target, sound ? O_WRONLY : O_WRONLY | O_CREAT | O_TRUNC);
  const bool opened = file.is_open();
  const auto write = [&file](std::string_view bytes) { return file.write(bytes); };
  const bool synced = (sound ? write(found.packed) : compress(*blob.content, write)) && file.sync_and_close();
  if (synced && (target == path || std::rename(target.c_str(), path.c_str()) == 0) && sync_path(path.parent_path())) {
    return true;
  }
  spdlog::error("cannot write {}: {}", path.string(), std::generic_category().message(errno));
  if (opened && !sound) {
    std::remove(target.c_str());
  }
  return false;
}

BlobFile BlobFiles::find(const Digest& digest) const {
  const fs::path path = blob_path(folder_, digest);
  const fs::path aside = damaged_ / path.filename();
  BlobFile found = read_blob_file(path, digest);
  std::error_code stays;  // It is then found again next time.
  if (found.state == BlobFile::State::damaged) {
    spdlog::warn("{} is damaged, and is set aside in {}", path.string(), damaged_.string());
    std::ignore = File(path, O_RDONLY).drop_cache();
    fs::rename(path, aside, stays);
  } else if (found.state == BlobFile::State::absent) {
    if (BlobFile again = read_blob_file(aside, digest); again.blob) {
      spdlog::warn("{} is sound, and is put back", aside.string());
      fs::rename(aside, path, stays);
      return stays ? found : again;
    }
  }
  return found;
}

bool BlobFiles::erase(const Digest& digest) const {
  std::error_code ignored;
  return fs::remove(blob_path(folder_, digest), ignored);
}

bool for_each_blob_file(const fs::path& folder, int group, const std::function<void(const Digest&)>& visit) {
  // A directory_iterator builds a whole path for each entry, which takes several times as long.
  const std::unique_ptr<DIR, int (*)(DIR*)> listing(::opendir((folder / fmt::format("{:x}", group)).c_str()),
                                                    ::closedir);
  while (listing) {
    errno = 0;
    const dirent* entry = ::readdir(listing.get());
    if (entry == nullptr) {
      return errno == 0;
    }
    if (const std::optional<Digest> digest = digest_named(entry->d_name)) {
      visit(*digest);
    }
  }
  return false;
}

std::vector<Digest> list_blob_files(const fs::path& folder, int group) {
  std::vector<Digest> digests;
  for_each_blob_file(folder, group, [&](const Digest& digest) { digests.push_back(digest); });
  return digests;
}

BlobFile read_blob_file(const fs::path& path, const Digest& digest) {
  FileRead read = read_whole(path);
  if (read.failed()) {
    spdlog::warn("cannot read {}: {}", path.string(), std::generic_category().message(read.error));
    return {BlobFile::State::unreadable};
  }
  if (read.absent()) {
    return {};
  }
  std::optional<Blob> blob = unpack_blob(read.bytes);
  return blob && blob->digest == digest ? BlobFile{BlobFile::State::sound, std::move(read.bytes), std::move(blob)}
                                        : BlobFile{BlobFile::State::damaged};
}

std::vector<Disk::Presence> look_for_files(const fs::path& folder, std::span<const Digest> digests) {
  // On a network share each name costs a round trip, and a listing gives hundreds in one.
  constexpr std::size_t most_sought_by_name = 1024;
  const bool listing = digests.size() > most_sought_by_name && std::ranges::is_sorted(digests);
  std::vector<Disk::Presence> found;
  found.reserve(digests.size());
  std::optional<int> listed_group;
  std::vector<Digest> listed;
  std::error_code failure;
  for (const Digest& digest : digests) {
    if (const int group = group_of(digest); listing && std::exchange(listed_group, group) != group) {
      listed = list_blob_files(folder, group);
      std::ranges::sort(listed);
    }
    if (std::ranges::binary_search(listed, digest) || fs::exists(blob_path(folder, digest), failure)) {
      found.push_back(Disk::Presence::present);
    } else {
      found.push_back(failure ? Disk::Presence::unknown : Disk::Presence::absent);
    }
  }
  return found;
}

std::vector<fs::path> blob_folders(const fs::path& folder) {
  std::vector<fs::path> folders;
  for (const char digit : std::string_view("0123456789abcdef")) {
    folders.push_back(folder / std::string(1, digit));
  }
  return folders;
}

void create_blob_folders(const fs::path& folder) {
  fs::create_directory(folder);
  fs::permissions(folder, fs::perms::owner_all);
  for (const fs::path& each : blob_folders(folder)) {
    fs::create_directory(each, folder);
  }
  require(sync_path(folder) && sync_path(folder.parent_path()), folder);
}

fs::path blob_path(const fs::path& folder, const Digest& digest) {
  const std::string name = digest.hex();
  return folder / name.substr(0, 1) / name;
}

std::optional<Blob> unpack_blob(std::string_view packed) {
  std::optional<std::string> content = decompress(packed);
  return content ? std::optional(Blob::of(std::move(*content))) : std::nullopt;
}

}  // namespace tieline::store
