#include "node/service/site_takeover.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "node/service/answers.hpp"
#include "node/service/unready_reason.hpp"

namespace tieline::node {
namespace {

constexpr Duration decision_limit = std::chrono::seconds(10);
constexpr Duration standby_remembered = std::chrono::seconds(15);

std::string missed_writes(std::string_view cause, std::string_view verb) {
  return fmt::format(
      "{}. Any {} that it has missed {} lost, like all that the other site still confirms. A second content or outcome "
      "could then be given for such an ID.",
      cause, kinds_of_writes, verb);
}

std::string lost_parts(const std::vector<SnapshotId>& lacking, std::string_view verb) {
  return lacking.size() == 1 ? fmt::format("This center's part of solution {} {} lost.", raw(lacking.front()), verb)
                             : fmt::format("This center's part of {} recent solutions {} lost, from {} to {}.",
                                           lacking.size(), verb, raw(lacking.front()), raw(lacking.back()));
}

}  // namespace

Answer<SiteTakeover> BackupSite::places() const {
  const std::vector<std::uint32_t>& backups = context_.ledger.backups();
  if (std::ranges::count(backups, context_.self.index) == 0) {
    return Refusal{Obstacle::conflict, "this replica is not among the backup_replicas of its settings"};
  }
  if (context_.membership.centers.size() < 3) {
    return Refusal{Obstacle::conflict, "a takeover needs three centers or more, so that the others can record it"};
  }
  if (!context_.ledger.enrolled()) {
    return Refusal{Obstacle::unavailable,
                   "a takeover needs most of the other centers, and this replica has not joined them"};
  }
  SiteTakeover takeover{.taker = context_.self};
  for (const ReplicaId replica : context_.membership.replicas_of(context_.self.center)) {
    if (std::ranges::count(backups, replica.index) == 0) {
      takeover.shuts_out.push_back(replica);
      if (context_.ledger.ousted_slot(replica) > 0 && !context_.ledger.caught_up_once(replica)) {
        takeover.vacant.push_back(replica);
      }
    }
  }
  return takeover;
}

Answer<SiteTakeover> BackupSite::hear_standby(std::uint64_t replica) {
  const ReplicaId place{context_.self.center, static_cast<std::uint32_t>(replica)};
  if (replica < context_.membership.at(place.center).replicas) {
    standbys_[place.index] = context_.runtime.now();
  }
  Answer<SiteTakeover> answer = places();
  if (auto* takeover = std::get_if<SiteTakeover>(&answer)) {
    takeover->losses = {"Nothing is assessed for a standby."};
    if (std::ranges::count(takeover->vacant, place) > 0) {
      standbys_.erase(place.index);  // It starts now, and stands by no more.
    }
  }
  return answer;
}

std::optional<Refusal> BackupSite::obstacle_to(const SiteTakeover& takeover) const {
  const std::size_t majority = context_.membership.at(context_.self.center).majority();
  std::vector<ReplicaId> heedless = takeover.shuts_out;
  std::erase_if(heedless, [&](ReplicaId replica) {
    return std::ranges::count(takeover.vacant, replica) > 0 ||
           std::ranges::count(context_.ledger.declared(replica).backups(), context_.self.index) > 0;
  });
  if (heedless.size() >= majority) {
    return Refusal{Obstacle::conflict,
                   fmt::format("{} have not run with this replica among their backup_replicas, so nothing would stop "
                               "them from serving on",
                               names_of(heedless, context_.membership))};
  }
  std::vector<ReplicaId> unmanned;
  std::vector<ReplicaId> away;
  const std::vector<ReplicaId> replicas = context_.membership.replicas_of(context_.self.center);
  for (const ReplicaId replica : replicas) {
    const auto standby = standbys_.find(replica.index);
    if (std::ranges::count(takeover.shuts_out, replica) == 0) {
      if (replica != context_.self && !context_.connected(replica)) {
        away.push_back(replica);
      }
    } else if (standby == standbys_.end() || context_.runtime.now() >= standby->second + standby_remembered) {
      unmanned.push_back(replica);
    }
  }
  if (replicas.size() - unmanned.size() - away.size() < majority) {
    return Refusal{
        Obstacle::conflict,
        fmt::format("no standby waits for {}{}, so the backup site would have no majority. Start one, or pack "
                    "one anew",
                    names_of(unmanned, context_.membership),
                    away.empty() ? "" : fmt::format(", and {} is away", names_of(away, context_.membership)))};
  }
  return std::nullopt;
}

// A write is confirmed without this replica only once that is excused, and a seal once the ledger names it. So with an
// up-to-date ledger, a replica that has caught up knows of everything. It then has to hold what it knows of.
std::vector<std::string> BackupSite::losses(const store::Lack& lack) const {
  std::vector<std::string> found;
  if (!context_.store.serves()) {
    found.push_back(
        missed_writes("This replica has restarted since, and cannot show that its disk has everything", "would be"));
    found.emplace_back(
        "If it has moved, and its old machine still runs beside the other site, they would go on giving an old "
        "solution "
        "as the latest.");
  } else if (std::ranges::any_of(context_.membership.replicas_of(context_.self.center), [this](ReplicaId writer) {
               return std::ranges::count(context_.ledger.declared(writer).excused(), context_.self.index) > 0;
             })) {
    found.push_back(missed_writes("The center has gone on without this replica", "would be"));
  }
  if (!lack.models.empty()) {
    found.push_back(fmt::format("This replica has yet to copy model {}, which would be lost.",
                                fmt::join(lack.models | std::views::transform(round::model_version), ", ")));
  }
  if (const std::vector<SnapshotId> lacking = held_.lacking(lack.models); !lacking.empty()) {
    found.push_back(lost_parts(lacking, "would be"));
  }
  if (lack.files) {
    found.emplace_back(
        "This replica has yet to copy some saved files. They would be lost, with any solution that needs them.");
  }
  if (lack.archive) {
    found.emplace_back(
        "This replica's archive is out of reach. Every solution in it would be lost, unless it returns.");
  }
  if (const std::optional<std::string> ailment = context_.store.ailment()) {
    found.push_back(fmt::format("Anything may be lost, since {}.", *ailment));
  }
  if (context_.store.serves() && context_.has_every_token && !context_.has_every_token()) {
    found.emplace_back("This replica has yet to copy a named token, which would be lost.");
  }
  return found;
}

// The record has ended the excuses by which the losses were known.
SiteTakeover BackupSite::as_recorded(SiteTakeover done) const {
  const ledger::Slot slot = context_.ledger.ousted_slot(done.shuts_out.front());
  const peer::Takeover record = context_.ledger.entries(slot - 1, 1).at(0).record.takeover();
  done.taker.index = record.has_taker() ? record.taker() : done.taker.index;
  if (!record.has_taker()) {
    done.losses.push_back(missed_writes("The record does not say whether it was in step", "is"));
  } else if (record.gives_up()) {
    done.losses.push_back(missed_writes("It was not shown to be in step, and that was accepted", "is"));
    const std::vector<SnapshotId> lacking = done.taker == context_.self ? held_.lacking({}) : std::vector<SnapshotId>();
    if (!lacking.empty()) {
      done.losses.push_back(lost_parts(lacking, "is"));
    }
    done.losses.emplace_back("So is any solution of which it lacks a file.");
  }
  return done;
}

Answer<SiteTakeover> BackupSite::judge(const store::Lack& lack) const {
  Answer<SiteTakeover> answer = places();
  auto* takeover = std::get_if<SiteTakeover>(&answer);
  if (takeover == nullptr) {
    return answer;
  }
  if (takeover->is_done()) {
    return as_recorded(*takeover);
  }
  if (std::optional<Refusal> obstacle = obstacle_to(*takeover)) {
    return *obstacle;
  }
  takeover->losses = losses(lack);
  return answer;
}

void BackupSite::assess(const Answered<SiteTakeover>& done) {
  const Answer<SiteTakeover> known = places();
  if (const auto* takeover = std::get_if<SiteTakeover>(&known); takeover == nullptr || takeover->is_done()) {
    done(judge({}));
    return;
  }
  context_.ledger.confirm_position([this, done](bool is_confirmed) {
    if (is_confirmed) {
      context_.store.find_lack([this, done](const store::Lack& lack) { done(judge(lack)); });
    } else {
      done(Refusal{Obstacle::unavailable,
                   "most centers do not answer, so this replica cannot know what it lacks, and nobody could record a "
                   "takeover"});
    }
  });
}

void BackupSite::propose(SiteTakeover takeover, const Answered<SiteTakeover>& done) {
  peer::Record record;
  peer::Takeover& proposed = *record.mutable_takeover();
  proposed.set_center(raw(context_.self.center));
  proposed.set_after_slot(context_.ledger.position());
  proposed.set_taker(context_.self.index);
  proposed.set_gives_up(!takeover.losses.empty());
  for (const ReplicaId replica : takeover.shuts_out) {
    proposed.add_ousted(replica.index);
  }
  context_.ledger.propose(record, context_.runtime.now() + decision_limit);
  const auto conclude = [this, done, record, takeover = std::move(takeover)]() mutable {
    const ledger::Slot slot = context_.ledger.ousted_slot(takeover.shuts_out.front());
    takeover.vacant = takeover.shuts_out;
    if (slot <= record.takeover().after_slot()) {
      done(Refusal{Obstacle::unavailable,
                   "the other centers have not recorded the takeover, though they still may: most are out of "
                   "reach, or the other site is still at work with them. Ask again"});
    } else if (context_.ledger.entries(slot - 1, 1).at(0).record.takeover().SerializeAsString() ==
               record.takeover().SerializeAsString()) {
      done(std::move(takeover));
    } else {  // Another call's record came first.
      takeover.losses.clear();
      done(as_recorded(std::move(takeover)));
    }
  };
  watermark_.hold(decision_limit, [this, record] { return !context_.ledger.admits(record); }, conclude);
}

void BackupSite::take_over(bool accepts_loss, const Answered<SiteTakeover>& done) {
  const auto go_on = [=, this](const std::optional<std::uint64_t>& has_majority) {
    assess([=, this](const Answer<SiteTakeover>& assessed) {
      const auto* takeover = std::get_if<SiteTakeover>(&assessed);
      const bool is_open = takeover != nullptr && !takeover->is_done();
      if (is_open && has_majority) {
        done(Refusal{Obstacle::conflict, "most of this center's replicas answer, so there is nothing to take over"});
      } else if (is_open && (takeover->losses.empty() || accepts_loss)) {
        propose(*takeover, done);
      } else {
        done(assessed);
      }
    });
  };
  context_.store.read_position(0, or_nothing_after<std::uint64_t>(context_.runtime, std::chrono::seconds(2), go_on));
}

}  // namespace tieline::node
