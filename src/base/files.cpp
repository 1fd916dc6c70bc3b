#include "base/files.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <memory>
#include <system_error>

#include "base/check.hpp"

namespace tieline {
namespace {

using File = std::unique_ptr<std::FILE, decltype([](std::FILE* file) { std::fclose(file); })>;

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

}  // namespace

std::string read_file(const std::filesystem::path& path) {
  const File file(std::fopen(path.c_str(), "rbe"));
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
  using std::filesystem::perms;
  std::string content = read_file(path);
  // The mode of a terminal says nothing about who sees what is typed there.
  if (const auto status = std::filesystem::status(path);
      is_regular_file(status) && (status.permissions() & (perms::group_all | perms::others_all)) != perms::none) {
    throw InputError(fmt::format("{0} is open to other users of this machine; run: chmod 600 {0}", path.string()));
  }
  return content;
}

void write_file(const std::filesystem::path& path, std::string_view content, FileMode mode) {
  const auto bits = static_cast<mode_t>(mode);
  const int descriptor = ::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, bits);
  const File file(descriptor < 0 ? nullptr : ::fdopen(descriptor, "wb"));
  // A file that was there already has kept its old mode. That of a terminal or a pipe is not ours to change.
  if (!file ||
      (mode == FileMode::owner_only && std::filesystem::is_regular_file(path) && ::fchmod(descriptor, bits) != 0) ||
      std::fwrite(content.data(), 1, content.size(), file.get()) != content.size() || std::fflush(file.get()) != 0) {
    fail("write", path);
  }
}

}  // namespace tieline
