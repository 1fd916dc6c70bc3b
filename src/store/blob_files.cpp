#include "store/blob_files.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <boost/algorithm/hex.hpp>
#include <cerrno>
#include <system_error>
#include <utility>

#include "store/compression.hpp"
#include "store/file.hpp"

namespace tieline::store {
namespace {

namespace fs = std::filesystem;

bool is_digest(std::string_view name) {
  return name.size() == 2 * sizeof(Digest::value) &&
         name.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

}  // namespace

BlobFiles::BlobFiles(fs::path folder, fs::path damaged) : folder_(std::move(folder)), damaged_(std::move(damaged)) {
  create_blob_folders(folder_);
}

bool BlobFiles::put(const Blob& blob) const {
  const fs::path path = blob_path(folder_, blob.digest);
  // A good file may be a confirmed copy, so it is never replaced. But it may also be left from a sync that failed, and
  // Linux then takes its pages for written. So its own bytes are written over it. A new file needs no temporary name: a
  // torn one fails its digest.
  const auto found = find(blob.digest).blob ? File(path, O_RDONLY).read() : std::nullopt;
  const File file(path, found ? O_WRONLY : O_WRONLY | O_CREAT | O_EXCL);
  const auto write = [&file](std::string_view bytes) { return file.write(bytes); };
  if ((found ? write(*found) : compress(*blob.content, write)) && file.sync() && sync_path(path.parent_path())) {
    return true;
  }
  spdlog::error("cannot write {}: {}", path.string(), std::generic_category().message(errno));
  if (file.is_open() && !found) {
    erase(blob.digest);
  }
  return false;
}

BlobFiles::Found BlobFiles::find(const Digest& digest) const {
  const fs::path path = blob_path(folder_, digest);
  const File file(path, O_RDONLY);
  if (!file.is_open()) {
    return {};
  }
  if (auto blob = unpack_blob(file.read().value_or("")); blob && blob->digest == digest) {
    return {std::move(blob), true};
  }
  spdlog::warn("{} is damaged, and is set aside in {}", path.string(), damaged_.string());
  std::error_code failure;
  fs::rename(path, damaged_ / path.filename(), failure);
  if (failure) {
    erase(digest);
  }
  return {std::nullopt, true};
}

void BlobFiles::erase(const Digest& digest) const {
  std::error_code ignored;
  fs::remove(blob_path(folder_, digest), ignored);
}

std::vector<Digest> BlobFiles::list(int group) const {
  std::vector<Digest> digests;
  std::error_code failed;
  for (fs::directory_iterator file(folder_ / fmt::format("{:x}", group), failed), end; !failed && file != end;
       file.increment(failed)) {
    if (const std::string name = file->path().filename(); is_digest(name)) {
      boost::algorithm::unhex(name, digests.emplace_back().value.begin());
    }
  }
  return digests;
}

void create_blob_folders(const fs::path& folder) {
  fs::create_directory(folder);
  fs::permissions(folder, fs::perms::owner_all);
  for (const char digit : std::string_view("0123456789abcdef")) {
    fs::create_directory(folder / std::string(1, digit), folder);
  }
  require(sync_path(folder), folder);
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
