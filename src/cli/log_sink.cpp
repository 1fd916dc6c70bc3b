#include "cli/log_sink.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <string>

namespace tieline::cli {
namespace {

/// For a reader that is merely behind. It is spent once in a blockage.
constexpr int patience_ms = 200;

}  // namespace

// Standard error is shared with other programs, so it cannot be made non-blocking. A pipe with room takes PIPE_BUF.
bool LogSink::write(const spdlog::details::log_msg& message) {
  spdlog::memory_buf_t line;
  if (line_is_open_) {
    line.push_back('\n');
  }
  formatter_->format(message, line);
  for (std::string_view left(line.data(), line.size()); !left.empty();) {
    pollfd log{.fd = STDERR_FILENO, .events = POLLOUT, .revents = 0};
    const bool has_room = poll(&log, 1, dropped_ == 0 ? patience_ms : 0) > 0;
    const ssize_t written = has_room ? ::write(log.fd, left.data(), std::min<std::size_t>(left.size(), PIPE_BUF)) : 0;
    if (written <= 0) {
      return false;
    }
    left.remove_prefix(written);
    line_is_open_ = !left.empty();
  }
  return true;
}

void LogSink::sink_it_(const spdlog::details::log_msg& message) {
  if (dropped_ > 0) {
    const std::string notice = fmt::format("event=log_lines_dropped count={}", dropped_);
    dropped_ = write({message.logger_name, spdlog::level::warn, notice}) ? 0 : dropped_;
  }
  dropped_ += dropped_ > 0 || !write(message) ? 1 : 0;
}

}  // namespace tieline::cli
