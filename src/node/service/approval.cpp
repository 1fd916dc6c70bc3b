#include "node/service/approval.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "grid/model/validation.hpp"

namespace tieline::node {
namespace {

constexpr Duration ledger_patience = std::chrono::seconds(10);

bool is_awaited(const ClientService::Context& context, const peer::Amendment& amendment) {
  return std::ranges::count(context.ledger.awaited(amendment), context.self.center) > 0;
}

/// Other physics may put to use a value that makes no sense, and then no submission against the model would be taken.
std::optional<Refusal> objection_to(Physics physics, const solver::AreaSolver* newest) {
  if (newest == nullptr) {
    return Refusal{Obstacle::unavailable, "no replica in reach has this center's newest model"};
  }
  const grid::Grid& grid = newest->model().grid;
  if (const auto found = grid::find_flaw_in_state(grid::with_readings(grid, {}), physics)) {
    return Refusal{Obstacle::conflict,
                   fmt::format("this center's newest model cannot meet the amendment's settings: {}. "
                               "Register a corrected model first",
                               grid::describe(*found, grid))};
  }
  return std::nullopt;
}

/// A center that returns after the others have changed their authorities trusts them only by its own disk's approval.
void confirm_once_synced(const ClientService::Context& context, const peer::Amendment& amendment, ledger::Slot position,
                         Duration time_left, const Answered<std::vector<CenterId>>& done) {
  constexpr Duration period = std::chrono::milliseconds(2);
  if (context.ledger.synced_position() >= position) {
    done(context.ledger.awaited(amendment));
  } else if (time_left < period) {
    done(Refusal{Obstacle::unavailable, "the ledger has recorded the approval, but this replica has not saved it yet"});
  } else {
    context.runtime.after(
        period, [=, &context] { confirm_once_synced(context, amendment, position, time_left - period, done); });
  }
}

void propose(const ClientService::Context& context, ReadWatermark& watermark, const ApprovalRequest& request,
             const Answered<std::vector<CenterId>>& done) {
  const peer::Amendment& amendment = request.amendment;
  peer::Record record;
  record.mutable_approval()->set_center(raw(context.self.center));
  *record.mutable_approval()->mutable_amendment() = amendment;
  if (request.endorsement) {
    *record.mutable_approval()->mutable_endorsement() = *request.endorsement;
  }
  context.ledger.propose(std::move(record));
  const auto recorded = [&context, amendment] { return !is_awaited(context, amendment); };
  watermark.hold(ledger_patience, recorded, [&context, amendment, recorded, done] {
    if (recorded()) {
      confirm_once_synced(context, amendment, context.ledger.position(), ledger_patience, done);
    } else {
      done(Refusal{Obstacle::unavailable, "the ledger has not recorded the approval yet; it may still do so"});
    }
  });
}

}  // namespace

void record_approval(const ClientService::Context& context, ReadWatermark& watermark, const ApprovalRequest& request,
                     const Answered<std::vector<CenterId>>& done) {
  if (!is_awaited(context, request.amendment)) {
    confirm_once_synced(context, request.amendment, context.ledger.position(), ledger_patience, done);
    return;
  }
  // The larger center starts only from a majority of disks that have served, and that may be all there are now.
  if (request.grows_here && !request.dry_run &&
      !std::ranges::all_of(context.membership.replicas_of(context.self.center), context.connected)) {
    done(Refusal{Obstacle::conflict, "a center can grow only while all its present replicas are running"});
    return;
  }
  // A majority answers only once it has caught up, so one change of replicas is complete before the next begins.
  context.store.rank_models([&context, &watermark, request, done](const auto& models) {
    if (!models) {
      done(Refusal{Obstacle::unavailable, "a majority of this center's replicas must be healthy to approve"});
      return;
    }
    const auto go_on = [&context, &watermark, request, done] {
      request.dry_run ? done(context.ledger.awaited(request.amendment)) : propose(context, watermark, request, done);
    };
    if (models->all.empty() || request.physics == context.physics) {
      go_on();
      return;
    }
    context.model_cache.load(models->newest().back(), [=](const std::shared_ptr<const solver::AreaSolver>& newest) {
      const std::optional<Refusal> refusal = objection_to(request.physics, newest.get());
      refusal ? done(*refusal) : go_on();
    });
  });
}

}  // namespace tieline::node
