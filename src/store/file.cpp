#include "store/file.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace tieline::store {

File::File(const std::filesystem::path& path, int flags)
    : descriptor_(::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR)) {}

File::~File() {
  if (is_open()) {
    ::close(descriptor_);
  }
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

bool File::sync() const {
  return is_open() && ::fsync(descriptor_) == 0;
}

bool File::sync_everything() const {
  return is_open() && ::syncfs(descriptor_) == 0;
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

FileRead read_whole(const std::filesystem::path& path) {
  const File file(path, O_RDONLY);
  std::optional<std::string> bytes = file.read();
  return bytes ? FileRead{std::move(*bytes)} : FileRead{.error = errno};
}

bool sync_path(const std::filesystem::path& path) {
  return File(path, O_RDONLY).sync();
}

void create_synced_folders(const std::filesystem::path& folder) {
  std::filesystem::path path;
  for (const auto& name : std::filesystem::absolute(folder)) {
    path /= name;
    if (std::filesystem::create_directory(path)) {
      require(sync_path(path.parent_path()), path);
    }
  }
}

std::filesystem::path resolved(const std::filesystem::path& path) {
  return (std::filesystem::weakly_canonical(std::filesystem::absolute(path)) / "").parent_path();
}

void require(bool succeeded, const std::filesystem::path& path) {
  if (!succeeded) {
    throw std::system_error(errno, std::generic_category(), path);
  }
}

}  // namespace tieline::store
