#include "node/desk/approval.hpp"

#include <algorithm>

namespace tieline::node {
namespace {

constexpr Duration ledger_patience = std::chrono::seconds(10);

bool is_awaited(const Desk::Context& context, const peer::Amendment& amendment) {
  return std::ranges::count(context.ledger.awaited(amendment), context.self.center) > 0;
}

void propose(const Desk::Context& context, Horizon& horizon, const peer::Amendment& amendment,
             const Answered<std::vector<CenterId>>& done) {
  peer::Record record;
  record.mutable_approval()->set_center(raw(context.self.center));
  *record.mutable_approval()->mutable_amendment() = amendment;
  context.ledger.propose(std::move(record));
  const auto recorded = [&context, amendment] { return !is_awaited(context, amendment); };
  horizon.hold(ledger_patience, recorded, [&context, amendment, recorded, done] {
    if (recorded()) {
      done(context.ledger.awaited(amendment));
    } else {
      done(Refusal{Obstacle::unavailable, "the ledger has not recorded the approval yet; it may still do so"});
    }
  });
}

}  // namespace

void record_approval(const Desk::Context& context, Horizon& horizon, const ApprovalRequest& request,
                     const Answered<std::vector<CenterId>>& done) {
  if (request.dry_run || !is_awaited(context, request.amendment)) {
    done(context.ledger.awaited(request.amendment));
    return;
  }
  // The larger center starts only from a majority of disks that have served, and that may be all there are now.
  if (request.grows_here &&
      !std::ranges::all_of(context.membership.replicas_of(context.self.center), context.connected)) {
    done(Refusal{Obstacle::conflict, "a center can grow only while all its present replicas are running"});
    return;
  }
  // A majority answers only once it has caught up, so one change of replicas is complete before the next begins.
  context.vault.list_models([&context, &horizon, amendment = request.amendment, done](const auto& models) {
    if (models) {
      propose(context, horizon, amendment, done);
    } else {
      done(Refusal{Obstacle::unavailable, "a majority of this center's replicas must be healthy to approve"});
    }
  });
}

}  // namespace tieline::node
