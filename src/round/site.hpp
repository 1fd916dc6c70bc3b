#pragma once

#include <algorithm>
#include <set>
#include <string>

#include "round/pin.hpp"
#include "round/round.hpp"
#include "round/solve_host.hpp"

namespace tieline::round {

/// What it takes besides to bring a snapshot from its submission to the ledger.
struct Site : SolveHost {
  Site(Rounds::Context context, Rounds::Events observers, Handlers handlers)
      : SolveHost({.self = context.self,
                   .membership = std::move(context.membership),
                   .deadline = context.settings.deadline,
                   .runtime = context.runtime,
                   .peers = context.peers,
                   .intra_center = context.intra_center,
                   .has_room = [&ledger = context.ledger,
                                &store = context.store] { return ledger.has_room() && store.keeps_up(); },
                   .counted = observers.counted,
                   .on_one_machine = std::move(context.on_one_machine)},
                  std::move(handlers)),
        settings(std::move(context.settings)),
        hubs(std::move(context.hubs)),
        center_key(std::move(context.center_key)),
        ledger(context.ledger),
        store(context.store),
        model_cache(context.model_cache),
        events(std::move(observers)) {
    const std::vector<ReplicaId> order = rendezvous_order(SnapshotId{}, membership);
    ahead_for_backlog.insert(order.begin(), std::ranges::find(order, self));
  }

  Settings settings;
  std::vector<CenterId> hubs;
  std::string center_key;
  ledger::Ledger& ledger;
  store::ReplicatedStore& store;
  ModelCache& model_cache;
  Rounds::Events events;
  std::string agreed_settings;  ///< From the start on.
  Instant started_at;
  Instant inquiry_heard_at = Instant::min();  ///< From another center, about any snapshot.
  std::int64_t replica_count = std::ssize(membership.replicas());
  /// The replicas that refuse a backlog sooner than this one. The order is the same for all snapshots, so that one
  /// replica proposes their refusals together.
  std::set<ReplicaId> ahead_for_backlog;
  Instant ahead_inquired_at = Instant::min();
};

}  // namespace tieline::round
