#pragma once

#include <algorithm>
#include <optional>

#include "base/ports.hpp"

namespace tieline::node {

/// The round trip of one connection's route, without queues. No I/O.
///
/// The kernel knows the least round trip of the last five minutes, which is too short once a route has grown. Echoes
/// show that sooner. A queue lengthens only some of them, and a route all.
class Route {
 public:
  [[nodiscard]] Duration round_trip(Duration kernels_least) const { return std::max(kernels_least, echoed_); }
  /// How long to wait between two pings. With more peers there are more routes to show a change at this end.
  [[nodiscard]] Duration ping_gap(int crowd = 1) const;
  void note_echo(Instant now, Duration took, Duration kernels_least);

 private:
  /// The latest echoes, if all of them took too long.
  struct Doubt {
    Instant since;
    Duration shortest{};
    int echoes = 0;
  };

  Duration echoed_{};
  std::optional<Doubt> doubt_;
};

}  // namespace tieline::node
