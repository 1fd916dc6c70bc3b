#include "store/proof.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

namespace tieline::store {
namespace {

std::size_t count_outside(const Indices& replicas, const Indices& excused) {
  return std::ranges::count_if(replicas, [&](std::uint32_t replica) { return !excused.contains(replica); });
}

/// The center may have grown. Its older replicas then go on among themselves until they hear of that, unless so many
/// of them have that the rest are no majority at the old size.
bool has_outgrown_smaller_sizes(const Indices& present, std::uint32_t size) {
  for (std::uint32_t smaller = size / 2 + 1; smaller < size; ++smaller) {
    const auto moved_on = static_cast<std::uint32_t>(std::distance(present.begin(), present.lower_bound(smaller)));
    if (2 * (smaller - moved_on) > smaller) {
      return false;
    }
  }
  return true;
}

std::string describe(const Record& record) {
  const std::optional<SnapshotId> snapshot = snapshot_of(record);
  return snapshot ? fmt::format("snapshot {}", raw(*snapshot)) : "a model";
}

}  // namespace

std::optional<std::vector<Indices>> Proof::timeout_report() const {
  // Any recovery that is decided after this boot has enrolled will do, a sibling's too.
  if (!declared_after_slot_ || context_.witness.recovered_slot() <= *declared_after_slot_) {
    return std::nullopt;
  }
  // The standbys of a takeover may be a majority, and none of them holds anything.
  Indices vacant;
  std::ranges::copy_if(std::views::iota(0U, context_.center.replicas), std::inserter(vacant, vacant.end()),
                       [this](std::uint32_t replica) { return context_.witness.is_vacant(replica); });
  std::vector<Indices> excuses(context_.center.replicas, vacant);
  for (std::uint32_t writer = 0; writer < context_.center.replicas; ++writer) {
    excuses[writer].merge(context_.witness.declared(writer).excused);
  }
  return excuses;
}

void Proof::begin_polls() {
  excuses_ = timeout_report();
  unproven_.clear();
  for (std::uint32_t replica = 0; replica < context_.center.replicas; ++replica) {
    if (!context_.witness.caught_up_once(replica)) {
      unproven_.insert(replica);
    }
  }
}

bool Proof::suffices(const Polled& polled) {
  const std::uint32_t majority = context_.center.majority();
  const auto rests_on = [this](Ground ground) {
    ground_ = ground;
    return true;
  };
  if (polled.replicas.size() == context_.center.replicas) {
    return rests_on(Ground::all_replicas);
  }
  if (polled.replicas.size() < majority) {
    return fails("too few of this center's replicas answer");
  }
  const auto is_accounted_for = [&](std::uint32_t replica) {
    return polled.replicas.contains(replica) || context_.witness.is_vacant(replica);
  };
  if (context_.witness.enrolled() &&
      std::ranges::all_of(std::views::iota(0U, context_.center.replicas), is_accounted_for)) {
    return rests_on(Ground::all_replicas);
  }
  if (overridden_) {
    return rests_on(Ground::operator_override);
  }
  if (context_.healthy) {  // It only copies old solutions, and has every record.
    return rests_on(Ground::healthy_majority);
  }
  // A takeover has shut the old process out, and no backup replica answers until its last lease is over.
  const bool succeeds_ousted = context_.witness.enrolled() && context_.witness.is_vacant(context_.self.index);
  if (polled.has_moved && !succeeds_ousted) {
    return fails(
        "it last ran on another machine or in another folder, and that process may still be serving with the absent "
        "replicas");
  }
  Indices intact = polled.healthy;
  intact.insert(polled.carrying_on.begin(), polled.carrying_on.end());
  if (context_.carries_on) {
    intact.insert(context_.self.index);
  }
  // If the center has grown, a majority of the new size that carries on leaves no majority of the old.
  if (intact.size() >= majority) {
    return rests_on(Ground::healthy_majority);
  }
  // Whoever has caught up at this size has seen to that, and the last replica is part of no smaller one.
  if (polled.healthy.empty() && !context_.witness.caught_up_once(context_.center.replicas - 1) &&
      !has_outgrown_smaller_sizes(polled.replicas, context_.center.replicas)) {
    return fails("if this center has grown, the absent replicas may still be serving as its old majority");
  }
  if (!timeout_report() && context_.witness.enrolled() && !context_.witness.declaring()) {
    declared_after_slot_ = context_.witness.position();
    context_.witness.declare({.excused = context_.witness.declared(context_.self.index).excused, .recovers = true});
  }
  if (!excuses_) {
    return fails("the other centers cannot say now whether anything was saved that only the absent replicas hold");
  }
  const auto covered = [&](const Indices& excused) {
    return count_outside(polled.replicas, excused) >= majority || count_outside(intact, excused) > 0;
  };
  only_unproven_ = intact.empty() && !covered(unproven_);
  return std::ranges::all_of(*excuses_, covered)
             ? rests_on(Ground::ledger)
             : fails(
                   "the center went on saving while a replica that is present now was away, so the absent "
                   "ones may be the only holders");
}

Proof::Holdings Proof::check_holdings() {
  // Whoever has caught up may have confirmed what the ledger does not name.
  const bool may_have_saved = has_history_ || unproven_.size() < context_.center.replicas;
  if (ground_ == Ground::ledger && only_unproven_ && may_have_saved) {
    fails("a replica that is present has not been known to catch up, so the absent ones may be the only holders");
    return Holdings::lacking;
  }
  if (ground_ != Ground::ledger || checked_slot_ >= context_.witness.recovered_slot()) {
    return Holdings::held;
  }
  const Witness::Holdings holdings = context_.witness.holdings(checked_slot_);
  has_history_ = has_history_ || !holdings.models.empty() || !holdings.solutions.empty();
  for (const Digest& model : holdings.models) {
    if (const Record record = catalog_.get(name_of(model));
        !record.has_content() && !record.lost() && lacks(describe(record))) {
      return Holdings::lacking;
    }
  }
  for (const Witness::Solution& solution : holdings.solutions) {
    if (const Record known = catalog_.get(name_of(solution.snapshot));
        known.lost() && lacks_seal(known, solution.seal)) {
      continue;
    }
    Record facts;
    facts.set_name(name_of(solution.snapshot));
    facts.mutable_content()->set_confirmed(solution.submission.bytes());
    facts.set_decided(true);
    facts.set_named_seal(solution.seal.bytes());
    const Record record = catalog_.learn(facts);
    if (lacks_seal(record, solution.seal) && lacks(describe(record))) {
      return Holdings::lacking;
    }
  }
  checked_slot_ = holdings.last_slot;
  return Holdings::more_to_check;
}

bool Proof::can_spare(const Want& want) {
  const bool is_final = ground_ == Ground::all_replicas || ground_ == Ground::operator_override;
  // Damage is noted without the records that refer to the blob, and any of them may be confirmed.
  if (want.record.empty()) {
    return is_final || fails("a stored file is damaged here, and no replica that is present holds a copy");
  }
  // Any other blob belongs to a write that was never confirmed.
  const Record record = catalog_.get(want.record);
  if (!is_saved(record, want.digest)) {
    return true;
  }
  if (!is_final) {
    return !lacks(describe(record));
  }
  Record loss;
  loss.set_name(want.record);
  loss.add_lost_blobs(want.digest.bytes());
  catalog_.learn(loss);
  return true;
}

void Proof::conclude() {
  if (ground_ == Ground::ledger || ground_ == Ground::operator_override) {
    // The absent replicas may be the only ones that know what has been read, but it is no more than this.
    catalog_.raise_position(context_.witness.published_slot());
    context_.count(ground_ == Ground::ledger ? "caught_up_by_witness" : "caught_up_by_override");
  }
}

bool Proof::lacks(const std::string& what) {
  return !fails(fmt::format("{} was saved, and no replica that is present holds all of it", what));
}

bool Proof::fails(std::string obstacle) {
  if (obstacle != obstacle_) {
    obstacle_ = std::move(obstacle);
    spdlog::warn("storage waits for absent replicas: {}", obstacle_);
  }
  return false;
}

}  // namespace tieline::store
