#include "cli/hand_over.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "cli/processes.hpp"
#include "ledger/quorum.hpp"

namespace tieline::cli {

std::filesystem::path previous_program() {
  return library_folder() / fmt::format("protocol-{}/tieline", ledger::own_protocol() - 1);
}

HandOver::HandOver(node::Node& node, bool is_handed_back, Task hand_over)
    : node_(node),
      hand_over_(std::move(hand_over)),
      heeds_greetings_from_(node.runtime().now() + (is_handed_back ? patience() : Duration())) {
  node_.on_incompatible([this](const wire::Greeting& greeting) {
    const ledger::Protocol theirs = std::max(greeting.protocol(), greeting.active_protocol());
    if (theirs >= ledger::first_protocol && theirs < ledger::own_protocol() &&
        node_.runtime().now() >= heeds_greetings_from_) {
      found_earlier();
    }
  });
  watch(node_.replica().ledger().position());
}

/// Time for all replicas to start, if they do so together, or for one to give this the activation.
Duration HandOver::patience() const {
  return ledger::crowd_of(node_.config().federation.membership.replicas().size()) * std::chrono::seconds(10);
}

// If all have stopped and one stays away, nobody greets with the earlier version, and only that can go on.
void HandOver::watch(ledger::Slot position) {
  node_.runtime().after(patience(), [this, position] {
    const ledger::Ledger& ledger = node_.replica().ledger();
    if (ledger.protocol() > 0 && ledger.position() == position) {
      found_earlier();
    }
    if (node_.awaits_own_protocol()) {
      watch(ledger.position());
    }
  });
}

void HandOver::found_earlier() {
  if (!node_.suits_earlier_program()) {
    return;
  }
  if (hand_over_) {
    hand_over_();
  } else if (!std::exchange(is_waiting_, true)) {
    spdlog::warn("event=awaiting_protocol cause={:?}", *warning());
  }
}

std::optional<std::string> HandOver::warning() const {
  if (!is_waiting_ || !node_.awaits_own_protocol()) {
    return std::nullopt;
  }
  return fmt::format(
      "the federation has yet to activate protocol version {}, the only one that this program speaks, so it waits "
      "until "
      "every replica has started with this release. To serve meanwhile, it needs the previous release's program at {}, "
      "which the packages have and `make previous` builds, and a restart",
      ledger::own_protocol(), previous_program().string());
}

}  // namespace tieline::cli
