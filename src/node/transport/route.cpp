#include "node/transport/route.hpp"

namespace tieline::node {
namespace {

using namespace std::chrono_literals;

constexpr Duration usual_gap = 3s;
constexpr Duration gap_in_doubt = 300ms;
constexpr Duration convincing_span = 2s;
constexpr int convincing_echoes = 5;

/// A smaller change is within the queue that the uplink allows.
bool is_much_longer(Duration took, Duration known) {
  return took > known + known / 8 + 4ms;
}

}  // namespace

Duration Route::ping_gap(int crowd) const {
  return doubt_ ? gap_in_doubt : usual_gap * crowd * crowd;
}

void Route::note_echo(Instant now, Duration took, Duration kernels_least) {
  if (!is_much_longer(took, round_trip(kernels_least))) {
    echoed_ = std::min(echoed_, took);
    doubt_.reset();
    return;
  }
  Doubt& doubt = doubt_ ? *doubt_ : doubt_.emplace(Doubt{now, took});
  doubt.shortest = std::min(doubt.shortest, took);
  if (++doubt.echoes >= convincing_echoes && now - doubt.since >= convincing_span) {
    echoed_ = doubt.shortest;
    doubt_.reset();
  }
}

}  // namespace tieline::node
