#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "round/area.hpp"
#include "round/details.hpp"
#include "solver/results/results.hpp"

namespace tieline::round {

/// Gives the values in their order, once all are known. There is at least one.
template <typename Value>
void when_all(std::vector<Later<Value>*> all,
              std::function<void(const std::vector<std::shared_ptr<const Value>>&)> done) {
  struct Wait {
    std::vector<std::shared_ptr<const Value>> values;
    std::size_t missing;
    decltype(done) then;
  };
  const auto wait = std::make_shared<Wait>(decltype(Wait::values)(all.size()), all.size(), std::move(done));
  for (std::size_t index = 0; index < all.size(); ++index) {
    all[index]->when([wait, index](const auto& value) {
      wait->values[index] = value;
      if (--wait->missing == 0) {
        wait->then(wait->values);
      }
    });
  }
}

/// What the roles in one attempt at one replica share.
struct Solve {
  SolveHost& host;
  Area& area;
  Details& details;
  const Scope& scope;
  const Announcements& announcements;
  std::shared_ptr<const peer::Base> base;
  bool is_latecomer = false;  ///< It keeps its siblings' details, and prepares for no work of its own.
  Later<peer::BaseResult>& whole;
  Instant deadline;
  solver::SharedCancellation cancellation;
  /// Notes the end of a phase in the snapshot's timeline.
  std::function<void(std::string_view phase)> reached;
  /// This center's manifest is complete.
  Task outages_finished;
  /// Gives up the attempt at this replica: something that it rests on is gone.
  Task lost;
  /// Starts the next attempt from the same base, without these answers.
  std::function<void(std::vector<solver::AnswerId>)> reopen;
  /// Tells how the store took a seal.
  std::function<void(store::Saved)> stored;

  [[nodiscard]] const peer::Stamp& stamp() const { return base->stamp(); }
  [[nodiscard]] SnapshotId snapshot() const { return SnapshotId{stamp().snapshot()}; }
  [[nodiscard]] std::uint32_t lead_of(CenterId center) const { return base->leads().at(raw(center)); }

  [[nodiscard]] std::vector<solver::AnswerId> base_answers() const {
    return solver::base_answers(host.self.center, base->result());
  }

  /// For `Scope::compute`. The attempt is then left to this replica's siblings, or begun anew.
  [[nodiscard]] Scope::Refused refusing(std::string_view what) const { return host.refusing(what, lost); }

  void gather(std::vector<Calls::Call> calls) const {
    for (Calls::Call& call : calls) {
      call.lost = lost;
    }
    host.calls.gather(scope, stamp(), std::move(calls));
  }

  void call(Calls::Call call) const {
    call.lost = lost;
    host.calls.start(scope, stamp(), std::move(call));
  }
};

}  // namespace tieline::round
