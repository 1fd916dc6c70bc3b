#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "round/calls.hpp"
#include "round/liveness.hpp"
#include "round/outbox.hpp"
#include "round/round.hpp"

namespace tieline::round {

/// What all snapshots at one replica share.
struct Site : Rounds::Context {
  Site(Rounds::Context context, Rounds::Events handlers)
      : Rounds::Context(std::move(context)),
        events(std::move(handlers)),
        outbox(*this, events),
        liveness(*this, outbox),
        calls(*this, outbox, liveness) {}

  /// Frees large values away from the protocol thread.
  template <typename... Values>
  void discard(Values... values) {
    if (!closing) {
      auto heap = std::make_shared<std::optional<std::tuple<Values...>>>(std::in_place, std::move(values)...);
      runtime.compute(Urgency::background, [heap] { heap->reset(); }, [] {});
    }
  }

  /// For `Scope::compute`: says that `what` was malformed, and goes on with `then`.
  [[nodiscard]] Scope::Refused refusing(std::string_view what, Task then) {
    return [this, what, then = std::move(then)](const std::string& flaw) {
      report_malformed(what, flaw);
      outbox.count(malformed_event);
      last_equivalents.clear();  // The flaw may lie in one, and would pass to all that are changes from it.
      then();
    };
  }

  [[nodiscard]] const Center& center() const { return membership.at(self.center); }

  Rounds::Events events;
  Outbox outbox;
  Liveness liveness;
  Calls calls;
  std::string agreed_settings = settings_digest(membership, settings);
  /// The newest of each center, this one too. The next are sent as changes from them.
  solver::PerCenter<std::shared_ptr<const peer::Equivalent>> last_equivalents;
  Instant started_at;
  bool closing = false;
};

}  // namespace tieline::round
