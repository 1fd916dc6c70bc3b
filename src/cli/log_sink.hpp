#pragma once

#include <spdlog/sinks/base_sink.h>

#include <cstdint>
#include <mutex>
#include <string_view>

namespace tieline::cli {

/// Writes to standard error, but drops lines while its reader has stopped reading, and then says how many. Waiting
/// would stop the thread that logs, and with it the replica.
class LogSink final : public spdlog::sinks::base_sink<std::mutex> {
 private:
  void sink_it_(const spdlog::details::log_msg& message) override;
  void flush_() override {}
  /// False if the reader had no room for all of it.
  bool write(const spdlog::details::log_msg& message);

  std::uint64_t dropped_ = 0;
  bool line_is_open_ = false;
};

}  // namespace tieline::cli
