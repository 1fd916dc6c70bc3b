#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>

#include "messaging/messenger.hpp"
#include "round/pin.hpp"
#include "solver/solver.hpp"

namespace tieline::round {

using messaging::about;
using messaging::CallKind;
using messaging::Calls;

/// What a replica keeps of the last snapshot whose outages it worked on, so that a study can do without a center.
struct LastSolve {
  std::shared_ptr<const peer::Base> base;
  solver::PerCenter<std::shared_ptr<const peer::Equivalent>> equivalents;  ///< Of the other centers.
  solver::PerCenter<std::int64_t> measured_at_us;
};

/// What solving needs of a replica: its threads and the other replicas. It has neither the ledger nor the store, so
/// a role that is given only this knows nothing of publication.
struct SolveHost : messaging::Messenger {
  using Messenger::Messenger;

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

  /// Calls are retried only while there are ticks. This is for those that belong to no snapshot or study.
  void stay_awake_for(Duration span) {
    awake_until = std::max(awake_until, runtime.now() + span);
    wake();
  }

  /// The memory that its machine has left for so many of the replicas there. If it is empty, there is always room.
  std::function<double(double shares)> spare_bytes;
  /// The newest of each center, this one too. The next are sent as changes from them.
  solver::PerCenter<std::shared_ptr<const peer::Equivalent>> last_equivalents;
  LastSolve last_solve;
  /// By batch of this center, at whichever replica it last ran. Kept only across a wide area.
  std::map<std::uint32_t, center::BatchEffort> last_efforts;
  Instant awake_until = Instant::min();
  bool closing = false;
};

}  // namespace tieline::round
