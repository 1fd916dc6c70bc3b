#pragma once

#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <functional>

namespace tieline::cli {

/// Catches SIGINT, SIGTERM and, except under nohup, SIGHUP. Unlike Asio's `signal_set`, it loses none that comes as its
/// loop ends.
class StopSignals {
 public:
  /// `stop` is called on the loop.
  StopSignals(boost::asio::io_context& loop, std::function<void()> stop);

  /// From now on a signal ends the process at once. Says whether one has ever come before. On any thread.
  [[nodiscard]] static bool release();

 private:
  boost::asio::posix::stream_descriptor caught_;
};

}  // namespace tieline::cli
