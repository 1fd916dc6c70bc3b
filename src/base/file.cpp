#include "base/file.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>
#include <utility>

namespace tieline {
namespace {

namespace fs = std::filesystem;

void sync_entry_of(const fs::path& path) {
  if (!sync_path(fs::absolute(path).parent_path())) {
    throw std::system_error(errno, std::generic_category(), path);
  }
}

}  // namespace

File::File(const fs::path& path, int flags, mode_t mode) : descriptor_(::open(path.c_str(), flags | O_CLOEXEC, mode)) {}

File::~File() {
  if (is_open()) {
    const int cause = errno;
    ::close(descriptor_);
    errno = cause;
  }
}

bool File::is_regular() const {
  struct stat status{};
  return ::fstat(descriptor_, &status) != 0 || S_ISREG(status.st_mode);
}

bool File::set_mode(mode_t mode) const {
  return is_open() && ::fchmod(descriptor_, mode) == 0;
}

std::optional<std::string> File::read() const {
  struct stat status{};
  if (!is_open() || ::fstat(descriptor_, &status) != 0) {
    return std::nullopt;
  }
  std::string bytes(status.st_size, '\0');
  for (std::size_t filled = 0; filled < bytes.size();) {
    const auto count = ::read(descriptor_, bytes.data() + filled, bytes.size() - filled);
    if (count <= 0) {
      errno = count == 0 ? EAGAIN : errno;  // The file has shrunk meanwhile.
      return std::nullopt;
    }
    filled += count;
  }
  return bytes;
}

bool File::write(std::string_view bytes) const {
  while (is_open() && !bytes.empty()) {
    const auto count = ::write(descriptor_, bytes.data(), bytes.size());
    if (count <= 0) {
      return false;
    }
    bytes.remove_prefix(count);
  }
  return is_open();
}

bool File::allocate(std::uintmax_t bytes) const {
  if (is_open()) {
    errno = ::posix_fallocate(descriptor_, 0, static_cast<off_t>(bytes));
  }
  return is_open() && errno == 0;
}

// `syncfs` would be quicker for many files, but it succeeds without asking the server of a FUSE share.
bool File::sync_and_close() {
  // A pipe or a terminal has nothing to sync, and on some shares neither has a folder.
  return is_open() && (::fsync(descriptor_) == 0 || (errno == EINVAL && !is_regular())) &&
         ::close(std::exchange(descriptor_, -1)) == 0;
}

bool File::drop_cache() const {
  return is_open() && ::posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED) == 0;
}

void File::fill_cache() const {
  constexpr std::size_t piece_bytes = 1 << 20;
  for (std::string piece(piece_bytes, '\0'); ::read(descriptor_, piece.data(), piece.size()) > 0;) {
  }
}

bool File::lock() const {
  return ::flock(descriptor_, LOCK_EX | LOCK_NB) == 0;
}

bool File::share_lock() const {
  return ::flock(descriptor_, LOCK_SH | LOCK_NB) == 0;
}

bool sync_path(const fs::path& path) {
  return File(path, O_RDONLY).sync_and_close();
}

void create_synced_folders(const fs::path& folder) {
  fs::path path;
  for (const auto& name : fs::absolute(folder)) {
    path /= name;
    if (fs::create_directory(path)) {
      sync_entry_of(path);
    }
  }
}

void rename_synced(const fs::path& from, const fs::path& to) {
  fs::rename(from, to);
  sync_entry_of(to);
}

}  // namespace tieline
