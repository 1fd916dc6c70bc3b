#include "node/service/unready_reason.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "node/settings/federation_config.hpp"

namespace tieline::node {
namespace {

constexpr std::string_view without_lease =
    "the backup site may have taken over. Most other centers are out of reach, and that site is silent, or has been "
    "down and cannot know without them";

/// The siblings that its ledger waits for, or else its storage.
///
/// Without a lease the store hears no sibling, and there is none before the ledger runs. So who runs is for the ledger
/// to say, and with two sites it always hears those that do.
std::vector<ReplicaId> absent_siblings(const ClientService::Context& context) {
  std::vector<ReplicaId> absent;
  if (!context.ledger.enrolled()) {
    std::ranges::copy_if(context.ledger.absent(), std::back_inserter(absent),
                         [&](ReplicaId replica) { return replica.center == context.self.center; });
  } else if (!context.store.serves()) {
    for (const std::uint32_t index : context.store.wait().absent) {
      if (const ReplicaId sibling{context.self.center, index};
          context.ledger.backups().empty() || !context.ledger.hears(sibling)) {
        absent.push_back(sibling);
      }
    }
  }
  return absent;
}

/// A further sentence, or nothing. One replica cannot tell an adoption that is to come from one that all have lost.
std::string charter_ahead(const ClientService::Context& context) {
  const std::uint64_t adopted = context.ledger.amendment().value_or(peer::Amendment()).revision();
  if (adopted >= context.membership.revision) {
    return "";
  }
  return fmt::format(
      ". Its federation.toml is revision {}, and its ledger has reached only revision {}. If that amendment is not "
      "about to be adopted, and no replica has its adoption, put the earlier file back, as from a backup, and restart",
      context.membership.revision, adopted);
}

/// Likewise.
std::string lack_of_room(const ClientService::Context& context) {
  return !context.store.serves() && context.store.wait().needs_room
             ? ". Its disk is full or refuses writes, and it must store more before it can serve"
             : "";
}

}  // namespace

std::string names_of(const std::vector<ReplicaId>& replicas, const Membership& membership) {
  std::vector<std::string> names;
  std::ranges::transform(replicas, std::back_inserter(names), [&](ReplicaId id) { return membership.name_of(id); });
  return fmt::format("{}", fmt::join(names, ", "));
}

UnreadyReason unready_reason_of(const ClientService::Context& context) {
  if (context.ledger.forked()) {
    return {
        fmt::format("this replica has stopped serving: its ledger has a different history from that of {}; see "
                    "\"A different history\" in the operator's guide",
                    names_of(context.ledger.other_histories(), context.membership))};
  }
  if (context.welcome() == Welcome::withdrawn && !context.ledger.superseded()) {
    return {"this replica no longer serves: its center has left the federation, as a member has told it"};
  }
  if (const auto amendment = context.ledger.amendment(); amendment && context.ledger.superseded()) {
    const Membership members = parse_federation(amendment->charter(), "the ledger's charter").membership;
    return {fmt::format("{} under revision {}",
                        members.find(context.self.center) == nullptr
                            ? "this replica no longer serves: its center has left the federation"
                            : "this replica is starting afresh",
                        amendment->revision())};
  }
  UnreadyReason unready_reason{not_caught_up().message, absent_siblings(context)};
  if (!context.ledger.enrolled()) {
    std::ranges::copy_if(context.ledger.absent(), std::back_inserter(unready_reason.awaited),
                         [&](ReplicaId replica) { return replica.center != context.self.center; });
  }
  if (unready_reason.awaited.empty()) {
    unready_reason.message += context.ledger.holds_lease() ? "" : ". It has no lease from its backup site yet";
    unready_reason.message += lack_of_room(context) + charter_ahead(context);
    return unready_reason;
  }
  unready_reason.message = "this replica has not caught up since it started, and waits for " +
                           names_of(unready_reason.awaited, context.membership);
  if (context.store.serves()) {
    unready_reason.message += fmt::format(
        ": too few replicas answer to show that its ledger is whole. It serves the solutions that its "
        "center has shown{}, and takes no submission",
        context.membership.at(context.self.center).replicas == 1 ? ", but only by ID or as possibly stale" : "");
  } else if (!context.ledger.holds_lease()) {
    unready_reason.message += fmt::format(": {}", without_lease);
  } else if (const std::string obstacle = context.store.wait().obstacle; !obstacle.empty()) {
    unready_reason.message += ": " + obstacle;
  }
  if (std::holds_alternative<Override>(override_wait(context, true))) {
    unready_reason.message += fmt::format(". If {} absent replicas are gone for good, run `tieline recover`",
                                          context.ledger.is_from_a_backup() ? "the" : "this center's");
  }
  unready_reason.message += lack_of_room(context) + charter_ahead(context);
  return unready_reason;
}

UnreadyReason without_majority(const ClientService::Context& context, std::string message) {
  if (!context.ledger.holds_lease()) {
    message += "; " + std::string(without_lease);
  }
  UnreadyReason unready_reason{std::move(message), context.membership.replicas_of(context.self.center)};
  std::erase(unready_reason.awaited, context.self);
  return unready_reason;
}

Answer<Override> override_wait(const ClientService::Context& context, bool dry_run,
                               const std::vector<ReplicaId>& unvouched) {
  if (context.ledger.forked()) {
    return Refusal{Obstacle::conflict, "this replica has a different history, which no override can mend"};
  }
  Override result{.passed_over = absent_siblings(context)};
  if (!unvouched.empty()) {
    std::erase_if(result.passed_over, [&](ReplicaId sibling) { return std::ranges::count(unvouched, sibling) > 0; });
    result.risks.push_back(
        fmt::format("{} would be let in, although no other replica has said that its key is not retired.",
                    names_of(unvouched, context.membership)));
  }
  if (result.passed_over.empty() && unvouched.empty() && context.ledger.is_from_a_backup() &&
      !context.ledger.enrolled() && !context.ledger.absent().empty()) {
    if (!dry_run) {
      context.ledger.override_wait();
    }
    return Override{.passed_over = context.ledger.absent(),
                    .risks = {"This replica was restored. If an absent center has a newer backup, that would be of a "
                              "different history, and the center could not start from it."}};
  }
  if (result.passed_over.empty()) {
    return Refusal{Obstacle::conflict, "this replica waits for no replica of its own center"};
  }
  const std::string absent = names_of(result.passed_over, context.membership);
  const Center& center = context.membership.at(context.self.center);
  if (center.replicas - result.passed_over.size() < center.majority()) {
    return Refusal{Obstacle::conflict, fmt::format("a center serves only with a majority, and {} do not answer; start "
                                                   "them, with empty data folders if their disks are lost",
                                                   absent)};
  }
  if (!context.store.serves()) {
    result.risks.push_back(fmt::format(
        "This center's part of any solution that only {} still holds would be lost, and a "
        "second content could be confirmed for such a snapshot ID. If this replica has moved, and its old machine "
        "still runs beside them, they would go on giving an old solution as the latest.",
        absent));
    result.risks.push_back(
        fmt::format("So would any {}. A withdrawn token could then work again, so check the list of `tieline token` "
                    "afterwards.",
                    kinds_of_writes));
    if (const std::string obstacle = context.store.wait().obstacle; !obstacle.empty()) {
      result.risks.push_back(fmt::format("What is known: {}.", obstacle));
    }
  }
  if (!context.ledger.enrolled()) {
    const std::optional<ledger::Entry> latest = context.ledger.latest_published();
    result.risks.push_back(fmt::format(
        "Outcomes after ledger record {} ({}) that only absent replicas know would be forgotten in every center, and "
        "their IDs could "
        "be published again. When those replicas return, they or the others would stop with a different history.",
        context.ledger.position(),
        latest ? fmt::format("the latest solution here is {}", latest->record.published().snapshot())
               : "no solution is known here"));
  }
  if (!dry_run) {
    context.store.override_wait();
    context.ledger.override_wait();
  }
  return result;
}

}  // namespace tieline::node
