#include "node/transport/hub.hpp"

#include <algorithm>

namespace tieline::node {
namespace {

using namespace std::chrono_literals;

/// A lone parcel leaves at once. Those that follow it within this time, for each crowd, leave together.
constexpr Duration release_gap = 4ms;
/// Others wait for a replica that has failed, and not for one that has started.
constexpr Duration loss_told_within = 20ms;
constexpr Duration gain_told_within = 100ms;

}  // namespace

Hub::Hub(RelayPorts ports, std::span<const ReplicaId> peers, int crowd) : ports_(std::move(ports)), crowd_(crowd) {
  for (const ReplicaId peer : peers) {
    spokes_[peer];
  }
}

Dispatch Hub::roster() const {
  wire::Relayed relayed;
  wire::Roster& roster = *relayed.mutable_roster();
  for (const auto& [peer, spoke] : spokes_) {
    if (spoke.reach != Reach::none) {
      (spoke.reach == Reach::near ? roster.mutable_near() : roster.mutable_far())->Add(wire_name(peer));
    }
  }
  return {serialise(relayed)};
}

void Hub::reach_changed(ReplicaId peer, Reach reach) {
  Spoke& spoke = spokes_.at(peer);
  roster_has_changed_ = true;
  if (reach == Reach::none) {
    spoke = {};
    announce_within(loss_told_within, loss_is_planned_);
  } else {
    spoke.reach = reach;
    ports_.send(peer, roster());
    announce_within(crowd_ * gain_told_within, gain_is_planned_);
  }
}

void Hub::announce_within(Duration delay, bool& is_planned) {
  if (std::exchange(is_planned, true)) {
    return;
  }
  ports_.after(delay, [this, &is_planned] {
    is_planned = false;
    if (!std::exchange(roster_has_changed_, false)) {
      return;
    }
    const Dispatch news = roster();
    for (const auto& [peer, spoke] : spokes_) {
      if (spoke.reach != Reach::none) {
        ports_.send(peer, news);
      }
    }
  });
}

void Hub::forward(ReplicaId from, wire::Parcel parcel) {
  Spoke& sender = spokes_.at(from);
  sender.last_sequence = std::max(sender.last_sequence, parcel.sequence());
  sender.awaits_receipt = true;
  if (parcel.to().empty() && held_.empty()) {  // The sender compares its hubs.
    confirm(from, sender);
    return;
  }
  if (!std::exchange(receipts_are_planned_, true)) {
    ports_.after(receipt_period, [this] { confirm_all(); });
  }
  wire::Relayed relayed;
  wire::Delivery& delivery = *relayed.mutable_delivery();
  delivery.set_from(wire_name(from));
  delivery.set_envelope(std::move(*parcel.mutable_envelope()));
  delivery.mutable_silent_hubs()->Swap(parcel.mutable_silent_hubs());
  const auto priority = std::min<std::uint32_t>(parcel.priority(), raw(CancellationLevel::background));
  const Dispatch dispatch{serialise(relayed), static_cast<CancellationLevel>(priority), SnapshotId{parcel.serves()}};
  for (const std::uint64_t name : parcel.to()) {
    if (const ReplicaId to = replica_named(name); spokes_.contains(to)) {
      held_.emplace_back(to, dispatch);
    }
  }
  if (!held_.empty() && !std::exchange(release_is_planned_, true)) {
    ports_.after({}, [this] { release(); });
  }
}

void Hub::release() {
  release_is_planned_ = !held_.empty();
  if (release_is_planned_) {
    send_held();
    ports_.after(crowd_ * release_gap, [this] { release(); });
  }
}

void Hub::send_held() {
  for (const auto& [to, dispatch] : std::exchange(held_, {})) {
    ports_.send(to, dispatch);
    confirm(to, spokes_.at(to));
  }
}

void Hub::confirm(ReplicaId peer, Spoke& spoke) const {
  if (std::exchange(spoke.awaits_receipt, false)) {
    wire::Relayed relayed;
    relayed.set_receipt(spoke.last_sequence);
    ports_.send(peer, {serialise(relayed)});
  }
}

// A sender forgets what is confirmed, so nothing may be held back then.
void Hub::confirm_all() {
  receipts_are_planned_ = false;
  send_held();
  for (auto& [peer, spoke] : spokes_) {
    confirm(peer, spoke);
  }
}

}  // namespace tieline::node
