#include "base/files.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <memory>
#include <system_error>
#include <utility>

#include "base/check.hpp"
#include "base/digest.hpp"
#include "base/file.hpp"
#include "base/file_batch.hpp"

namespace tieline {
namespace {

namespace fs = std::filesystem;

using Stream = std::unique_ptr<std::FILE, decltype([](std::FILE* file) { std::fclose(file); })>;

[[noreturn]] void fail(std::string_view action, const std::filesystem::path& path) {
  const int cause = errno;
  const std::string message =
      fmt::format("cannot {} {}: {}", action, path.string(), std::generic_category().message(cause));
  // These are the machine's trouble, and the same command may well succeed later.
  if (cause == ENOSPC || cause == EDQUOT || cause == EFBIG || cause == EIO || cause == EMFILE || cause == ENFILE ||
      cause == ENOMEM) {
    throw std::runtime_error(message);
  }
  throw InputError(message);
}

/// It has yet to be synced.
std::unique_ptr<File> begin_file(const fs::path& path, int flags, std::string_view content, FileMode mode) {
  const auto bits = static_cast<mode_t>(mode);
  auto file = std::make_unique<File>(path, O_WRONLY | flags, bits);
  // A file that was there already has kept its old mode. That of a terminal or a pipe is not ours to change.
  if (!file->is_open() || (mode == FileMode::owner_only && file->is_regular() && !file->set_mode(bits)) ||
      !file->write(content)) {
    fail("write", path);
  }
  return file;
}

void finish_file(File& file, const fs::path& path) {
  if (!file.sync_and_close()) {
    fail("write", path);
  }
}

void sync_entries(const fs::path& folder) {
  // Nobody can sync a folder that they may fill but not list.
  if (!sync_path(folder) && errno != EACCES) {
    fail("write in", folder);
  }
}

void read_back(const fs::path& path, const Digest& written) {
  const File file(path, O_RDONLY);
  const std::optional<std::string> found = file.drop_cache() ? file.read() : std::nullopt;
  if (!found) {
    throw std::system_error(errno, std::generic_category(), "cannot read back " + path.string());
  }
  if (Digest::of(*found) != written) {
    throw std::runtime_error(fmt::format("{} does not read back as it was written", path.string()));
  }
}

}  // namespace

std::string read_file(const std::filesystem::path& path) {
  const Stream file(std::fopen(path.c_str(), "rbe"));
  if (!file) {
    fail("read", path);
  }
  std::string content;
  std::array<char, 65536> block{};
  while (std::feof(file.get()) == 0) {
    content.append(block.data(), std::fread(block.data(), 1, block.size(), file.get()));
    if (std::ferror(file.get()) != 0) {
      fail("read", path);
    }
  }
  return content;
}

std::string read_file_if_there(const std::filesystem::path& path) {
  return std::filesystem::exists(path) ? read_file(path) : "";
}

std::string read_private_file(const std::filesystem::path& path) {
  std::string content = read_file(path);
  require_private(path);
  return content;
}

void require_private(const std::filesystem::path& path) {
  using std::filesystem::perms;
  // The mode of a terminal says nothing about who sees what is typed there.
  if (const auto status = std::filesystem::status(path);
      is_regular_file(status) && (status.permissions() & (perms::group_all | perms::others_all)) != perms::none) {
    throw InputError(fmt::format("{0} is open to other users of this machine; run: chmod 600 {0}", path.string()));
  }
}

void write_file(const std::filesystem::path& path, std::string_view content, FileMode mode) {
  finish_file(*begin_file(path, O_CREAT | O_TRUNC, content, mode), path);
  sync_entries(fs::absolute(path).parent_path());
}

void FileBatch::write(const fs::path& path, std::string_view content) {
  add(path, O_CREAT | O_TRUNC, content);
}

void FileBatch::write_again(const fs::path& path, std::string_view content) {
  add(path, 0, content);
}

void FileBatch::add(const fs::path& path, int flags, std::string_view content) {
  constexpr std::size_t most_files = 64;
  constexpr std::size_t most_bytes = std::size_t{64} << 20;
  while (syncing_.size() >= most_files || syncing_bytes_ > most_bytes) {
    await_oldest();
  }
  const auto written = check_ == Check::read_back ? std::optional(Digest::of(content)) : std::nullopt;
  auto finish = [file = begin_file(path, flags, content, mode_), path, written] {
    finish_file(*file, path);
    if (written) {
      read_back(path, *written);
    }
  };
  syncing_.push_back({std::async(std::launch::async, std::move(finish)), content.size()});
  syncing_bytes_ += content.size();
  folders_.insert(fs::absolute(path).parent_path());
}

void FileBatch::await_oldest() {
  Syncing oldest = std::move(syncing_.front());
  syncing_.pop_front();
  syncing_bytes_ -= oldest.bytes;
  oldest.done.get();
}

void FileBatch::finish() {
  while (!syncing_.empty()) {
    await_oldest();
  }
  for (const fs::path& folder : std::exchange(folders_, {})) {
    sync_entries(folder);
  }
}

}  // namespace tieline
