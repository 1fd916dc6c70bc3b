#pragma once

#include <string>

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
                   .has_room = [&ledger = context.ledger] { return ledger.has_room(); },
                   .counted = observers.counted},
                  std::move(handlers)),
        settings(std::move(context.settings)),
        center_key(std::move(context.center_key)),
        ledger(context.ledger),
        store(context.store),
        model_cache(context.model_cache),
        events(std::move(observers)) {}

  Settings settings;
  std::string center_key;
  ledger::Ledger& ledger;
  store::ReplicatedStore& store;
  ModelCache& model_cache;
  Rounds::Events events;
  std::string agreed_settings;  ///< From the start on.
  Instant started_at;
};

}  // namespace tieline::round
