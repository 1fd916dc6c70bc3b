#include "store/excuses.hpp"

#include <algorithm>

namespace tieline::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration tick_interval = 1s;
/// The machines of a center do not lose their power in the same instant, and the last should not excuse the others.
constexpr int ticks_until_excused = 2;
/// A sibling that runs answers a poll every 3 s.
constexpr Duration longest_silence = 4s;

}  // namespace

Excuses::Excuses(const Context& context, Rows& rows, Catalog& catalog, const Calls& calls)
    : context_(context), rows_(rows), catalog_(catalog), calls_(calls), replicas_(context.center.replicas) {}

void Excuses::start() {
  inherit();
  introduce();
  context_.runtime.after(tick_interval, [this] { tick(); });
}

void Excuses::inherit() {
  for (Absentee& replica : replicas_) {
    replica.lacks_up_to = catalog_.head().change();
    replica.caught_up = false;
  }
}

void Excuses::inherit_after_a_takeover() {
  for (const std::uint32_t sibling : context_.siblings) {
    if (const std::uint64_t slot = context_.witness.ousted_slot(sibling); slot > takeover_slot_) {
      takeover_slot_ = slot;
      inherit();
    }
  }
}

void Excuses::introduce() {
  if (!context_.witness.caught_up_once(context_.self.index)) {
    context_.witness.declare({.excused = excused()});
  }
}

bool Excuses::expected(std::uint32_t replica) const {
  return (replica == context_.self.index || (calls_.connected(replica) && !context_.seems_silent(replica))) &&
         has_answered(replica);
}

bool Excuses::has_answered(std::uint32_t replica) const {
  return calls_.contact(replica).heard > replicas_[replica].given_up_at;
}

void Excuses::give_up_on(const Indices& replicas) {
  for (const std::uint32_t replica : replicas) {
    replicas_[replica].caught_up = false;
    replicas_[replica].given_up_at = context_.runtime.now();
  }
}

bool Excuses::confirm_without(const Indices& missing, const Record& fact) {
  give_up_on(missing);
  // A withdrawal counts from the moment that it is proposed.
  const std::optional<Witness::Declaration> next = context_.witness.declaring();
  if (!context_.witness.enrolled() || !std::ranges::includes(excused(), missing) ||
      (next && !std::ranges::includes(next->excused, missing))) {
    excuse(missing);
    return false;
  }
  context_.count("confirmed_without_excused");
  catalog_.learn(fact);
  for (const std::uint32_t replica : missing) {
    replicas_[replica].lacks_up_to = catalog_.head().change();
  }
  return true;
}

bool Excuses::polled(std::uint32_t sibling, const Request::Pull& pull) {
  if (!context_.healthy || !excused().contains(sibling)) {
    return false;
  }
  inherit_after_a_takeover();
  // A record that changes moves to the end of the log, so only a reader that has reached an end has skipped none.
  const center::LogCursor& cursor = pull.cursor();
  if (!pull.starting() && pull.synced() && !catalog_.went_back_since(cursor) &&
      cursor.change() == cursor.head_change() && cursor.change() >= replicas_[sibling].lacks_up_to &&
      has_answered(sibling)) {
    replicas_[sibling].caught_up = true;
    withdraw();
  }
  return true;
}

void Excuses::excuse(const Indices& replicas) {
  Indices all = excused();
  if (!std::ranges::includes(all, replicas)) {
    all.insert(replicas.begin(), replicas.end());
    context_.witness.declare({.excused = std::move(all)});
  }
}

void Excuses::excuse_minority(const Indices& away) {
  if (context_.center.replicas - away.size() >= context_.center.majority()) {
    give_up_on(away);
    excuse(away);
  }
}

void Excuses::excuse_disconnected() {
  Indices away;
  std::ranges::copy_if(context_.siblings, std::inserter(away, away.end()),
                       [this](std::uint32_t sibling) { return !calls_.connected(sibling); });
  excuse_minority(away);
}

void Excuses::withdraw() {
  inherit_after_a_takeover();
  Indices rest = excused();
  if (std::erase_if(rest, [this](std::uint32_t replica) {
        return replica < replicas_.size() && replicas_[replica].caught_up;
      }) > 0) {
    context_.count("excuse_withdrawn");
    context_.witness.declare({.excused = std::move(rest)});
  }
}

/// A sibling that is away is excused before a write needs that, so that no snapshot waits for the ledger, and so that
/// the center can go on confirming if it is then cut off from the others.
void Excuses::tick() {
  Indices away;
  for (const std::uint32_t sibling : context_.siblings) {
    Absentee& replica = replicas_[sibling];
    const bool silent =
        !calls_.connected(sibling) || context_.runtime.now() - calls_.contact(sibling).heard > longest_silence;
    replica.silent_ticks = silent ? std::min(replica.silent_ticks + 1, ticks_until_excused) : 0;
    if (replica.silent_ticks == ticks_until_excused) {
      away.insert(sibling);
    }
  }
  excuse_minority(away);
  if (const std::uint32_t self = context_.self.index; excused().contains(self)) {
    rows_.flush([this, self, change = catalog_.head().change()](bool synced) {
      replicas_[self].caught_up = synced && change >= replicas_[self].lacks_up_to;
      withdraw();
    });
  }
  context_.runtime.after(tick_interval, [this] { tick(); });
}

}  // namespace tieline::store
