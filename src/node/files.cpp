#include "node/files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <fstream>
#include <sstream>
#include <system_error>

#include "base/check.hpp"

namespace tieline::node {

std::string read_text(const std::filesystem::path& file) {
  const std::ifstream in(file, std::ios::binary);
  if (!in || std::filesystem::is_directory(file)) {
    throw InputError(fmt::format("{}: cannot be read: {}", file.string(), std::strerror(in ? EISDIR : errno)));
  }
  std::ostringstream text;
  text << in.rdbuf();
  return std::move(text).str();
}

void write_text(const std::filesystem::path& file, std::string_view text, Secrecy secrecy) {
  const std::filesystem::path draft = file.string() + ".new";
  std::filesystem::remove(draft);
  const int out =
      ::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, secrecy == Secrecy::secret ? 0600 : 0644);
  errno = out < 0 ? errno : ENOSPC;  // A short write sets none.
  const bool written = out >= 0 && ::write(out, text.data(), text.size()) == std::ssize(text) && ::fsync(out) == 0;
  const int cause = errno;
  ::close(out);
  if (!written) {
    throw std::system_error(cause, std::generic_category(), file.string());
  }
  std::filesystem::rename(draft, file);
}

}  // namespace tieline::node
