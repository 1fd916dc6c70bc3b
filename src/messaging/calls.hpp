#pragma once

#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/scope.hpp"
#include "messaging/liveness.hpp"

namespace tieline::messaging {

/// Calls of one kind take about equally long, so one that takes much longer is worth a second try.
enum class CallKind {
  newton,
  question,
  batch,
  waiting,  ///< It ends when other work does, so its age says nothing.
};

/// Gets a response from some replica of a center, whatever is lost on the way.
///
/// A request goes to one replica. It is sent again only if that replica says that it does not have it, and to a
/// sibling if that replica is silent, declines, or is very late. So a queue of computations breeds no more work.
class Calls {
 public:
  struct Call {
    CenterId center{};
    /// If this replica is not trusted, every caller turns to the same next one. Unset, replicas take turns.
    std::optional<std::uint32_t> preferred;
    CallKind call_kind = CallKind::waiting;
    bool is_poll = false;      ///< It asks what the preferred replica knows, which that can say though it steps aside.
    bool is_due_soon = false;  ///< It waits for other work, but only briefly, so its probes do not thin out.
    center::Request request;
    std::function<void(const Result&)> done;
    /// A replica has lost what the request needs, and no other can serve it.
    Task lost;
  };

  Calls(const Context& context, Outbox& outbox, Liveness& liveness)
      : context_(context), outbox_(outbox), liveness_(liveness) {}

  /// The call ends with `scope`.
  void start(const Scope& scope, const peer::Stamp& stamp, Call call);
  /// Calls whose responses are all needed. Only the last few that are still open hold anything up, so only those are
  /// probed closely and hedged. Questions for centers that answer long before the slowest wait for others, and leave
  /// together.
  void gather(const Scope& scope, const peer::Stamp& stamp, std::vector<Call> calls);
  void receive(ReplicaId from, center::Response response);
  void probe_replied(ReplicaId from, const peer::Probe& reply);
  [[nodiscard]] bool is_idle() const { return running_.empty(); }
  [[nodiscard]] bool review_due() const;
  void tick();
  /// How long the slowest center has lately taken over a question about a path, and so how long such an exchange takes.
  [[nodiscard]] Duration longest_exchange() const;
  /// How long that center has lately taken over such calls. Zero if it has had none.
  [[nodiscard]] Duration usual_latency(CenterId center, CallKind call_kind) const;
  /// The centers whose response to a call with this stamp is still to come.
  [[nodiscard]] std::set<CenterId> awaited(const peer::Stamp& stamp) const;

 private:
  /// The request at one replica.
  struct Leg {
    ReplicaId to;
    Instant sent_at;
    Instant checked_at;
    peer::DeclineReason decline_reason = peer::DECLINE_REASON_NONE;
    bool leaving = false;  ///< The request is long, and still on its way out.
  };

  struct Running : Call {
    Scope::Alive alive;
    Instant started_at;
    std::vector<Leg> legs;
    std::optional<Instant> first_declined_at;
    std::shared_ptr<int> open;  ///< How many calls of its gather are, if it is of one.

    [[nodiscard]] bool is_among_many() const { return open && *open > few_centers; }
  };

  Running prepare(const Scope& scope, const peer::Stamp& stamp, Call call);
  void launch(Running call);
  void release_held();
  [[nodiscard]] ReplicaId partner_in(CenterId center) const;
  [[nodiscard]] bool suits(const Call& call, ReplicaId replica) const;
  [[nodiscard]] ReplicaId first_choice(const Call& call);
  [[nodiscard]] std::optional<ReplicaId> next_choice(const Running& call);
  [[nodiscard]] bool hopeless(const Running& call) const;
  [[nodiscard]] bool late(const Running& call);
  [[nodiscard]] bool is_overdue(const Running& call, Duration age) const;
  [[nodiscard]] bool probe_due(const Running& call, const Leg& leg, bool closely);
  [[nodiscard]] Duration pause_after_busy(const Running& call) const;
  void transmit(const Running& call, Leg& leg);
  void send(Running& call, ReplicaId to);
  void review(std::uint64_t nonce);
  void send_probes();

  const Context& context_;
  Outbox& outbox_;
  Liveness& liveness_;
  std::map<std::uint64_t, Running> running_;  ///< By nonce.
  std::map<CenterId, std::uint32_t> turns_;
  boost::container::flat_map<std::pair<CenterId, CallKind>, LatencyEstimate> latencies_;
  LatencyEstimate any_question_;
  double hedge_credit_ = 0;
  Instant reviewed_at_ = Instant::min();
  std::vector<Running> held_;
  std::vector<std::weak_ptr<int>> exchanges_;  ///< The gathers of questions from many centers.
  Scope scope_{context_.runtime};
};

}  // namespace tieline::messaging
