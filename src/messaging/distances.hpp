#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>

#include "messaging/congestion.hpp"
#include "messaging/context.hpp"

namespace tieline::messaging {

/// Which replicas are *distant*: they answer, but so much later than a majority of their center that its work is done
/// sooner without them. So at most a minority is, and none if the whole center is slow, or the replica that judges.
///
/// A pause or a lost packet delays some replies, and a slow link all. So one reply in time ends the suspicion. A delay
/// that overload explains does not count, since work that moves for it only adds to the overload.
class Distances {
 public:
  /// What a probe's reply has shown.
  struct Finding {
    /// It trails the last replies of its siblings, which may be older than the cause.
    bool is_late = false;
    /// The next reply will tell more.
    bool wants_another = false;
    /// A wait that has turned out to be no property of the link.
    Duration passing_delay{};
  };

  /// `margin` gives the delay that is not worth moving work for.
  Distances(const Context& context, const Congestion& congestion, std::function<bool(ReplicaId)> trusted,
            std::function<Duration()> margin);

  /// It has been silent or late several times, and no reply has been in time since.
  [[nodiscard]] bool distant(ReplicaId replica) const { return peers_.at(replica).distant; }
  /// No single pause explains it.
  [[nodiscard]] bool surely_distant(ReplicaId replica) const;
  [[nodiscard]] Duration last_delay(ReplicaId replica) const { return peers_.at(replica).last_delay; }

  /// A silent replica has been heard after so long.
  void revived(ReplicaId replica, Duration waited);
  /// By its own word, overload explains a delay of `queued`.
  Finding replied(ReplicaId replica, Instant sent_at, Duration queued);

 private:
  struct Peer {
    Duration last_delay{};
    Duration queued{};
    /// Late replies in a row, each to a probe that left after the one before had come. A silence counts as one.
    int strikes = 0;
    Instant counts_from = Instant::min();  ///< A probe that left earlier brings no news.
    Duration silence{};                    ///< Until it is known whether the link caused it.
    bool distant = false;
  };

  [[nodiscard]] bool trails_its_center(ReplicaId replica, Duration delay) const;

  const Context& context_;
  const Congestion& congestion_;
  std::function<bool(ReplicaId)> trusted_;
  std::function<Duration()> margin_;
  boost::container::flat_map<ReplicaId, Peer> peers_;
};

}  // namespace tieline::messaging
