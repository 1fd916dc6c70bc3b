#include "round/cancellation_timer.hpp"

#include <algorithm>
#include <array>

namespace tieline::round {
namespace {

using solver::CancellationLevel;

/// An ending is all that follows the last outage. Among far siblings it takes seven round trips, and a failure more.
constexpr int round_trips_of_an_ending = 10;
/// It also takes this part of the work's time, for what must be computed and stored.
constexpr double share_of_an_ending = 0.05;

/// The one under way, one that concludes, and the manifests, which queue as those do.
constexpr int exchanges_of_a_drain = 3;

/// A snapshot without long searches takes about so many from its start.
constexpr int endings_of_a_snapshot = 3;

struct Mark {
  CancellationLevel cancellation;
  int endings = 0;        ///< Before the deadline.
  double most_share = 0;  ///< Of the work's time, so that a snapshot which begins late still has its hard outages.
  bool yields = false;    ///< It comes sooner for the sake of a snapshot that waits.
};

/// After the last resorts, the search from the last solution still needs its turn. After an outage's searches, so do
/// the outages that have waited behind them.
constexpr std::array marks{Mark{CancellationLevel::ends_last_resorts, 3, 0.5, true},
                           Mark{CancellationLevel::ends_searches, 2, 0.4, true},
                           Mark{CancellationLevel::ends_hard_outages, 1, 0.3, false}};

}  // namespace

void CancellationTimer::tick(Instant deadline, std::optional<Instant> next_deadline) {
  using Seconds = std::chrono::duration<double>;
  const Instant now = host_.runtime.now();
  began_at_ = began_at_.value_or(now);
  const Seconds whole = deadline - *began_at_;
  const Seconds ending = share_of_an_ending * whole + round_trips_of_an_ending * host_.liveness.longest_round_trip();
  const Seconds yielded =
      next_deadline ? std::max<Seconds>(Seconds(), endings_of_a_snapshot * ending - (*next_deadline - deadline))
                    : Seconds();
  // On a crowded machine or full links, the questions that are under way when the searches stop take a while to drain.
  const Seconds most_wait = share_of_an_ending * whole;
  const Seconds queuing =
      host_.peers.reaches_far() ? host_.calls.longest_exchange() - host_.liveness.longest_round_trip() : Duration();
  const Seconds draining = std::max(most_wait * std::clamp(host_.runtime.load() - 1, 0.0, 1.0),
                                    exchanges_of_a_drain * std::min(queuing, most_wait));
  for (const Mark& mark : marks) {
    const Seconds reserve = draining + mark.endings * ending + (mark.yields ? yielded : Seconds());
    if (*cancellation_ < mark.cancellation && deadline - now < std::min(reserve, mark.most_share * whole)) {
      *cancellation_ = mark.cancellation;
      if (mark.cancellation == CancellationLevel::ends_searches) {
        host_.outbox.count("hurried");
      }
    }
  }
}

}  // namespace tieline::round
