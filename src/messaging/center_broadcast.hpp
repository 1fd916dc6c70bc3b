#pragma once

#include <set>

#include "messaging/messenger.hpp"

namespace tieline::messaging {

/// A message that every replica of this center has, on its way to those of the other centers. Among few centers each of
/// those hears it from a majority, so that no failure delays it. Among many the siblings divide them, and one takes
/// over the share of another that has failed.
class CenterBroadcast {
 public:
  /// Sends this replica's share at once.
  CenterBroadcast(Messenger& messenger, peer::RoundMessage message);

  void tick();

 private:
  /// The first replica that is fit, from this one on.
  [[nodiscard]] std::uint32_t sender_of(std::uint32_t share) const;

  Messenger& messenger_;
  peer::RoundMessage message_;
  std::set<std::uint32_t> shares_sent_;
};

}  // namespace tieline::messaging
