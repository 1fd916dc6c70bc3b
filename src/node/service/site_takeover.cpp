#include "node/service/site_takeover.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "node/service/answers.hpp"
#include "node/service/unready_reason.hpp"

namespace tieline::node {
namespace {

constexpr Duration decision_limit = std::chrono::seconds(10);
constexpr Duration standby_remembered = std::chrono::seconds(15);

std::vector<std::string> losses_at(const ClientService::Context& context, const HeldSolutions& held) {
  std::vector<std::string> losses;
  const bool is_excused =
      std::ranges::any_of(context.membership.replicas_of(context.self.center), [&](ReplicaId writer) {
        return std::ranges::count(context.ledger.declared(writer).excused(), context.self.index) > 0;
      });
  if (is_excused || !context.store.serves()) {
    losses.push_back(
        fmt::format("{}. Any submission, model, forecast, acknowledgement, token or withdrawal that it has missed "
                    "would be lost, and "
                    "so would all that the other site still confirms. A second content or outcome could then be given "
                    "for such an ID.",
                    is_excused ? "The center has gone on without this replica"
                               : "This replica has restarted since, and cannot show that its disk has everything"));
  }
  if (const std::vector<SnapshotId> lacking = held.lacking(); !lacking.empty()) {
    losses.push_back(lacking.size() == 1
                         ? fmt::format("This center's part of solution {} would be lost.", raw(lacking.front()))
                         : fmt::format("This center's part of {} recent solutions would be lost, from {} to {}.",
                                       lacking.size(), raw(lacking.front()), raw(lacking.back())));
  } else if (context.store.lacks_saved_files()) {
    losses.emplace_back("This replica has yet to copy some saved files, which would be lost.");
  }
  return losses;
}

}  // namespace

Answer<SiteTakeover> assess_takeover(const ClientService::Context& context, const HeldSolutions& held,
                                     const Standbys& standbys) {
  const std::vector<std::uint32_t>& backups = context.ledger.backups();
  if (std::ranges::count(backups, context.self.index) == 0) {
    return Refusal{Obstacle::conflict, "this replica is not among the backup_replicas of its settings"};
  }
  if (context.membership.centers.size() < 3) {
    return Refusal{Obstacle::conflict, "a takeover needs three centers or more, so that the others can record it"};
  }
  if (!context.ledger.enrolled()) {
    return Refusal{Obstacle::unavailable,
                   "a takeover needs most of the other centers, and this replica has not joined them"};
  }
  SiteTakeover takeover{.losses = losses_at(context, held)};
  std::vector<ReplicaId> heedless;
  for (const ReplicaId replica : context.membership.replicas_of(context.self.center)) {
    if (std::ranges::count(backups, replica.index) > 0) {
      continue;
    }
    takeover.shuts_out.push_back(replica);
    if (const ledger::Slot slot = context.ledger.ousted_slot(replica);
        slot > 0 && !context.ledger.caught_up_once(replica)) {
      takeover.vacant.push_back(replica);
    } else if (std::ranges::count(context.ledger.declared(replica).backups(), context.self.index) == 0) {
      heedless.push_back(replica);
    }
  }
  if (heedless.size() >= context.membership.at(context.self.center).majority()) {
    return Refusal{Obstacle::conflict,
                   fmt::format("{} have not run with this replica among their backup_replicas, so nothing would stop "
                               "them from serving on",
                               names_of(heedless, context.membership))};
  }
  std::vector<ReplicaId> unmanned = takeover.shuts_out;
  std::erase_if(unmanned, [&](ReplicaId replica) {
    return standbys.contains(replica.index) && context.runtime.now() < standbys.at(replica.index) + standby_remembered;
  });
  if (takeover.vacant.empty() && unmanned.size() >= context.membership.at(context.self.center).majority()) {
    return Refusal{Obstacle::conflict,
                   fmt::format("no standby waits for {}, so the backup site would have no majority. Start one, or pack "
                               "one anew",
                               names_of(unmanned, context.membership))};
  }
  return takeover;
}

void take_over(const ClientService::Context& context, const HeldSolutions& held, const Standbys& standbys,
               ReadWatermark& watermark, bool accepts_loss, const Answered<SiteTakeover>& done) {
  const auto propose = [&context, &watermark, done](SiteTakeover takeover) {
    peer::Record record;
    record.mutable_takeover()->set_center(raw(context.self.center));
    record.mutable_takeover()->set_after_slot(context.ledger.position());
    for (const ReplicaId replica : takeover.shuts_out) {
      record.mutable_takeover()->add_ousted(replica.index);
    }
    context.ledger.propose(record, context.runtime.now() + decision_limit);
    const auto conclude = [&context, done, takeover = std::move(takeover),
                           after = context.ledger.position()]() mutable {
      takeover.vacant = takeover.shuts_out;
      context.ledger.ousted_slot(takeover.shuts_out.front()) > after
          ? done(std::move(takeover))
          : done(Refusal{Obstacle::unavailable,
                         "the other centers have not recorded the takeover, though they still may: most are out of "
                         "reach, or the other site is still at work with them. Ask again"});
    };
    watermark.hold(decision_limit, [&context, record] { return !context.ledger.admits(record); }, conclude);
  };
  const auto go_on = [=, &context, &held, &standbys](const std::optional<std::uint64_t>& has_majority) {
    const Answer<SiteTakeover> assessed = assess_takeover(context, held, standbys);
    const auto* takeover = std::get_if<SiteTakeover>(&assessed);
    if (takeover != nullptr && has_majority) {
      done(Refusal{Obstacle::conflict, "most of this center's replicas answer, so there is nothing to take over"});
    } else if (takeover == nullptr || takeover->is_done() || (!takeover->losses.empty() && !accepts_loss)) {
      done(assessed);
    } else {
      propose(*takeover);
    }
  };
  context.ledger.catch_up();
  context.store.read_position(0, or_nothing_after<std::uint64_t>(context.runtime, std::chrono::seconds(2), go_on));
}

}  // namespace tieline::node
