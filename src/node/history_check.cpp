#include "node/history_check.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace tieline::node {
namespace {

/// For each sibling. Callers repeat what is dropped.
constexpr std::size_t most_waiting = 64;
constexpr std::size_t fingerprint_bytes = 8;

/// Such a request changes no record, and its sender checks the reply. Answering it shows a sibling that is ahead that
/// this replica is present.
bool only_reads(const center::StoreRequest& request) {
  return request.has_pull() || request.has_survey() || request.has_get();
}

/// A full disk may stop this ledger for good, while reads still need a majority. They name only a solution's slot, and
/// one that this ledger has is the same in every history that goes on from here.
bool only_names_a_known_slot(const center::StoreMessage& message, const ledger::Ledger& ledger) {
  const center::StoreReply& reply = message.reply();
  const bool asks = message.request().has_raise_position();
  const bool answers = reply.position() > 0 && reply.records().empty();
  return !ledger.has_room() && (asks || answers) &&
         std::max(message.request().raise_position(), reply.position()) <= ledger.position();
}

}  // namespace

HistoryCheck::HistoryCheck(std::string_view center_key, Runtime& runtime, ledger::Ledger& ledger,
                           Link<center::StoreMessage>& link, Events events)
    : key_fingerprint_(Digest::keyed(center_key, "siblings").bytes().substr(0, fingerprint_bytes)),
      runtime_(runtime),
      ledger_(ledger),
      link_(link),
      events_(std::move(events)) {}

void HistoryCheck::send(std::span<const ReplicaId> to, center::StoreMessage message) {
  if (ledger_.is_ousted()) {  // At its position it would pass for its successor.
    return;
  }
  message.set_ledger_position(ledger_.position());
  message.set_ledger_chain(ledger_.chain().bytes());
  message.set_center_key(key_fingerprint_);
  link_.send(to, std::move(message));
}

void HistoryCheck::receive(ReplicaId from, center::StoreMessage message) {
  if (message.center_key() != key_fingerprint_) {
    if (other_keys_.insert(from).second) {
      spdlog::error(
          "event=other_center_key replica={}: its `center_key` file differs from this one's, so it is ignored",
          from.index);
    }
    return;
  }
  const ledger::Kinship kinship = ledger_.kinship(message.ledger_position(), message.ledger_chain());
  if (kinship == ledger::Kinship::other_history) {
    events_.counted("sibling_message_refused");
  } else if (kinship == ledger::Kinship::prefix || only_reads(message.request()) ||
             only_names_a_known_slot(message, ledger_)) {
    events_.deliver(from, message);
  } else {
    ledger_.follow(from, message.ledger_position());
    std::deque<center::StoreMessage>& waiting = waiting_[from];
    waiting.push_back(std::move(message));
    if (waiting.size() > most_waiting) {
      waiting.pop_front();
    }
  }
}

void HistoryCheck::ledger_advanced() {
  if (!waiting_.empty() && !std::exchange(release_due_, true)) {
    runtime_.after({}, [this] { release(); });
  }
}

void HistoryCheck::release() {
  release_due_ = false;
  for (auto& [from, messages] : std::exchange(waiting_, {})) {
    for (center::StoreMessage& message : messages) {
      if (message.ledger_position() > ledger_.position()) {
        waiting_[from].push_back(std::move(message));
      } else {
        receive(from, std::move(message));
      }
    }
  }
}

}  // namespace tieline::node
