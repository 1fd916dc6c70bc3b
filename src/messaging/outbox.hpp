#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "messaging/context.hpp"
#include "messaging/stamped.hpp"

namespace tieline::messaging {

/// Shorter messages, probes among them, may pass one of this size on the way out.
inline constexpr std::int64_t overtaken_bytes = 60'000;

peer::RoundMessage about(SnapshotId snapshot);

/// The one way out of a replica's rounds. It sees to it that only `peer` messages leave the center, and it knows
/// which requests are being served.
class Outbox {
 public:
  explicit Outbox(const Context& context);

  [[nodiscard]] bool connected(ReplicaId replica) const;
  /// See Link::still_sending.
  [[nodiscard]] bool still_sending(ReplicaId replica) const;
  /// The other replicas of this center.
  [[nodiscard]] std::span<const ReplicaId> siblings() const { return siblings_; }
  void count(std::string_view what) const;
  /// Every message to another center carries this list. One that is new among the `urgent` is worth a message to them
  /// all, but not within `gap` of the last.
  void report_silent(std::vector<std::uint32_t> siblings, const std::vector<std::uint32_t>& urgent, Duration gap);

  void send(std::span<const ReplicaId> to, peer::RoundMessage message);
  void send(ReplicaId to, peer::RoundMessage message) { send(std::span(&to, 1), std::move(message)); }
  /// To every other replica.
  void broadcast(peer::RoundMessage message);
  void send(ReplicaId to, center::Request request);
  void tell(std::span<const ReplicaId> siblings, center::IntraCenterMessage message);

  /// Null for a copy of a request that is being served.
  Asked take(ReplicaId from, center::Request request);
  [[nodiscard]] bool serving(ReplicaId from, std::uint64_t nonce) const;
  /// How many of that replica's questions wait here for their answers.
  [[nodiscard]] int open_questions(ReplicaId from) const;
  void respond(const Duty& duty, center::Response response);
  void decline(const Received<center::Request>& asked, peer::DeclineReason decline_reason);
  void decline_all(const peer::Stamp& stamp, peer::DeclineReason decline_reason);
  void forget_abandoned();

  void note_progress() { progressed_at_ = context_.runtime.now(); }
  void note_progress_elsewhere(Instant at) { progressed_elsewhere_at_ = std::max(at, progressed_elsewhere_at_); }
  [[nodiscard]] bool has_progressed() const { return progressed_at_ != Instant::min(); }
  /// The time since this replica last gave or got a result, but at most the time since `start`.
  [[nodiscard]] Duration idle_since(Instant start) const {
    return context_.runtime.now() - std::max(start, progressed_at_);
  }
  /// The same for any replica, as far as replies to probes have spread the word.
  [[nodiscard]] Duration stalled_since(Instant start) const {
    return idle_since(std::max(start, progressed_elsewhere_at_));
  }

 private:
  struct Service {
    Asked::weak_type request;
    Instant in_transit_until = Instant::min();
    bool is_leaving = false;  ///< The response is long, and may still wait for its turn on the link.
  };

  [[nodiscard]] bool active(const Service& service) const;
  void send_far(std::span<const ReplicaId> to, peer::RoundMessage message);
  void respond(const Received<center::Request>& asked, center::Response response);
  [[nodiscard]] bool inside(ReplicaId replica) const { return replica.center == context_.self.center; }

  const Context& context_;
  std::vector<ReplicaId> siblings_;
  std::vector<std::uint32_t> silent_siblings_;
  std::vector<std::uint32_t> reported_;  ///< Those of them that all have been told of.
  Instant next_report_at_ = Instant::min();
  Instant progressed_at_ = Instant::min();
  Instant progressed_elsewhere_at_ = Instant::min();
  std::map<std::pair<ReplicaId, std::uint64_t>, Service> serving_;
};

}  // namespace tieline::messaging
