#include "ledger/ledger.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "ledger/acceptor.hpp"
#include "ledger/context.hpp"
#include "ledger/declarations.hpp"
#include "ledger/follower.hpp"
#include "ledger/forks.hpp"
#include "ledger/incumbents.hpp"
#include "ledger/offers.hpp"
#include "ledger/position_check.hpp"
#include "ledger/proposer.hpp"
#include "ledger/relay.hpp"
#include "ledger/site_lease.hpp"
#include "ledger/survey.hpp"
#include "ledger/tally.hpp"
#include "ledger/version_gate.hpp"

namespace tieline::ledger {
namespace {

constexpr Duration tick_interval = std::chrono::seconds(1);
/// A replica that lacks a lease asks everybody for one at every second tick.
constexpr Duration heard_lately = 3 * tick_interval;

/// Routes messages to the ledger's parts, and learns what is decided.
class Replica final : public Ledger {
 public:
  Replica(ReplicaId self, Membership membership, Duration grace, Runtime& runtime, Disk& disk,
          Link<peer::LedgerMessage>& link, Events events, Provenance provenance, Protocols protocols)
      : events_(std::move(events)),
        context_{.self = self,
                 .boot = BootId{runtime.random() | 1},
                 .everyone = membership.replicas(),
                 .membership = std::move(membership),
                 .protocols = protocols,
                 .runtime = runtime,
                 .link = link,
                 .log = Log(runtime, disk, protocols.spoken, [this] { synced(); }),
                 .counted = events_.counted},
        survey_(context_, grace, [this] { proposer_.wake(); }),
        follower_(context_),
        forks_(context_, provenance, [this] { histories_compared(); }),
        proposer_(context_, survey_, follower_, declarations_, gate_,
                  [this](peer::Record record, const auto& holders) { announce(std::move(record), holders); }) {
    runtime.after(context_.jitter(tick_interval), [this] { tick(); });
    if (context_.standing() == Standing::superseded) {
      context_.log.sync();
    }
  }

  void receive(ReplicaId from, const peer::LedgerMessage& message) override {
    if (context_.ended || !is_intelligible(from, message)) {
      return;
    }
    forks_.hear(from, message);
    // Only entries that extend this log can show that a replica which is ahead has come back to this history.
    if (forks_.differs(from) && !message.has_entries()) {
      if (!forks_.differs(from, BootId{message.boot()})) {
        follower_.hear(from, message.position());
      }
      return;
    }
    survey_.hear(from, message);
    if (message.hello().answers()) {
      proposer_.answered(from);
    }
    gate_.connected(from);
    switch (message.body_case()) {
      case peer::LedgerMessage::kFetch:
        answer_fetch(from, message);
        break;
      case peer::LedgerMessage::kEntries:
        if (!message.entries().records().empty()) {
          learn_batch(from, message);
        } else if (!forks_.differs(from) && take_decision(message)) {
          return;
        }
        break;
      case peer::LedgerMessage::kChallenge:
      case peer::LedgerMessage::kChallengeMet:
        incumbents_.hear(from, message);
        break;
      case peer::LedgerMessage::kLeaseWanted:
      case peer::LedgerMessage::kLease:
        lease_.hear(from, message, enrolled());
        break;
      case peer::LedgerMessage::kRollCall:
      case peer::LedgerMessage::kPresent:
        gate_.hear_roll_call(from, message);
        position_check_.hear(from, message);
        proposer_.wake();
        break;
      default:
        take_part(from, message);
    }
    if (!forks_.differs(from)) {
      follower_.hear(from, message.position());
    }
  }

  void prepare() override { proposer_.prepare(); }
  void propose(peer::Record record, Instant until) override {
    gate_.expect(record, until);
    proposer_.propose(std::move(record), until);
  }
  void declare(peer::Absence absence) override {
    if (enrolled()) {
      absence.mutable_backups()->Assign(context_.backups.begin(), context_.backups.end());
      declarations_.declare(std::move(absence));
      proposer_.wake();
    }
  }
  void override_wait() override { context_.override_given = true; }
  void inherit_seat(BootId holder) override { context_.heir_of = holder; }
  void withhold_offer(bool withholds) override { context_.withholds_offer = withholds; }
  void come_from_a_backup() override { context_.from_a_backup = true; }
  [[nodiscard]] bool is_from_a_backup() const override { return context_.from_a_backup; }
  void descend_from(Lineage lineage) override {
    lineage_ = std::move(lineage);
    if (!lineage_.boots.empty()) {
      lineage_.boots.push_back(raw(context_.boot));
    }
  }
  void place_at(Place place) override {
    context_.backups = std::move(place.backups);
    context_.machine_seated_at = place.seated_at;
    if (is_ousted()) {
      context_.ended = true;
      context_.runtime.after({}, events_.displaced ? events_.displaced : [] {});
    }
  }
  void catch_up() override { follower_.ask_around(); }
  void follow(ReplicaId replica, Slot position) override {
    if (context_.membership.has(replica) && !forks_.differs(replica)) {
      follower_.hear(replica, position);
    }
  }
  void confirm_position(std::function<void(bool)> done) override { position_check_.ask(std::move(done)); }
  void hear_of_protocol(ReplicaId replica, Protocol active) override {
    gate_.hear(replica, active);
    stop_if_too_old();
  }
  Rivalry judge(ReplicaId replica, SeatClaim claim) override {
    return enrolled() ? incumbents_.judge(replica, claim) : Rivalry::none;
  }
  void displace() override {
    if (!std::exchange(context_.ended, true) && events_.displaced) {
      events_.displaced();
    }
  }

  [[nodiscard]] bool enrolled() const override { return enrolled_ && context_.in_force(); }
  [[nodiscard]] bool bequeaths_seat() const override { return was_seated_ && !context_.ended && !context_.forked; }
  [[nodiscard]] Lineage lineage() const override { return lineage_; }
  [[nodiscard]] SeatClaim seat_claim() const override {
    const Slot seated_at = std::max(lineage_.since, context_.log.own_seat_slot());
    const Log::Seat seat = context_.log.seat(context_.self);
    return {raw(context_.boot), seated_at, seat.since == seated_at ? raw(seat.boot) : 0};
  }
  [[nodiscard]] Protocol protocol() const override { return context_.log.protocol(); }
  [[nodiscard]] ProtocolStatus protocol_status() const override { return gate_.status(); }
  [[nodiscard]] Instant awake_since() const override {
    return context_.runtime.now() - ticked_at_ > 2 * tick_interval ? context_.runtime.now() : awake_since_;
  }
  [[nodiscard]] bool has_room() const override { return context_.log.has_room(); }
  [[nodiscard]] std::vector<ReplicaId> absent() const override { return survey_.absent(); }
  [[nodiscard]] bool hears(ReplicaId replica) const override {
    return survey_.is_heard_since(replica, context_.runtime.now() - heard_lately);
  }
  [[nodiscard]] std::vector<ReplicaId> other_histories() const override { return forks_.differing(); }
  [[nodiscard]] bool forked() const override { return context_.forked; }
  [[nodiscard]] bool corroborated() const override {
    return !context_.forked && (enrolled_ || context_.seated() || forks_.agrees_with_quorum());
  }
  [[nodiscard]] bool superseded() const override { return context_.standing() == Standing::superseded; }
  [[nodiscard]] Kinship kinship(Slot other, std::string_view chain) const override {
    if (other > position()) {
      return Kinship::ahead;
    }
    return context_.log.chain_at(other).bytes() == chain ? Kinship::prefix : Kinship::other_history;
  }
  [[nodiscard]] Slot position() const override { return context_.log.position(); }
  [[nodiscard]] Slot synced_position() const override { return context_.log.synced_position(); }
  [[nodiscard]] const Digest& chain() const override { return context_.log.chain(); }
  [[nodiscard]] std::vector<Entry> entries(Slot after, std::size_t limit) const override {
    return context_.log.entries(after, limit);
  }
  [[nodiscard]] std::optional<Entry> outcome(SnapshotId snapshot) const override {
    return context_.log.outcome(snapshot);
  }
  [[nodiscard]] std::optional<Entry> latest_published() const override { return context_.log.latest_published(); }
  [[nodiscard]] const peer::Absence& declared(ReplicaId replica) const override {
    return context_.log.declared(replica).absence();
  }
  [[nodiscard]] bool caught_up_once(ReplicaId replica) const override {
    return context_.log.declared(replica).caught_up_once();
  }
  [[nodiscard]] const peer::Absence* declaring() const override { return declarations_.own(); }
  [[nodiscard]] Slot recovered_slot(CenterId center) const override { return context_.log.recovered_slot(center); }
  [[nodiscard]] bool admits(const peer::Record& record) const override { return context_.log.admits(record); }
  [[nodiscard]] const std::vector<std::uint32_t>& backups() const override { return context_.backups; }
  [[nodiscard]] Slot ousted_slot(ReplicaId replica) const override {
    return context_.log.declared(replica).ousted_slot();
  }
  [[nodiscard]] bool is_ousted() const override {
    const Slot seated_at = std::max(seat_claim().seated_at, context_.machine_seated_at);
    return seated_at > 0 && seated_at < ousted_slot(context_.self);
  }
  [[nodiscard]] bool holds_lease() const override { return lease_.is_held(); }
  [[nodiscard]] Duration lease_end() const override { return lease_.end(); }
  [[nodiscard]] bool counts(ReplicaId sibling, Slot at) const override { return lease_.counts(sibling, at); }
  [[nodiscard]] std::optional<peer::Amendment> amendment() const override {
    return context_.log.amended_slot() > 0 ? std::optional(context_.log.amendment()) : std::nullopt;
  }
  [[nodiscard]] std::vector<peer::Approval> approvals_by(CenterId center) const override {
    return context_.log.approvals_by(center);
  }
  [[nodiscard]] std::vector<CenterId> awaited(const peer::Amendment& amendment) const override {
    return context_.log.awaited(amendment);
  }

 private:
  struct Request {
    ReplicaId from;
    peer::LedgerMessage message;
  };

  bool is_intelligible(ReplicaId from, const peer::LedgerMessage& message) {
    // The transport connects only those that speak one version.
    if (!context_.membership.has(from) || message.protocol() != context_.protocols.spoken) {
      context_.count("ledger_message_refused");
      return false;
    }
    if (message.format() != wire_format) {
      context_.count("ledger_message_refused");
      if (refused_.insert(from).second) {
        spdlog::error("ignoring replica {} of center {}: it speaks ledger format {}, not {}", from.index,
                      raw(from.center), message.format(), wire_format);
      }
      return false;
    }
    return true;
  }

  void stop_if_too_old() {
    const std::optional<std::string> objection = gate_.objection();
    if (objection && !std::exchange(context_.ended, true) && events_.unsupported) {
      events_.unsupported(*objection);
    }
  }

  void take_part(ReplicaId from, const peer::LedgerMessage& message) {
    if (message.has_absence()) {
      declarations_.hear(from, message.absence());
    } else if (message.has_models()) {
      for (const peer::ModelRegistered& model : message.models().each()) {
        peer::Record record;
        *record.mutable_model_registered() = model;
        proposer_.propose(std::move(record), Instant::max());
      }
    } else if (message.has_prepare() || message.has_accept()) {
      answer_request(from, message);
    } else {
      proposer_.receive_vote(from, message);
      if (message.has_accepted() && message.accepted().slot() == context_.log.open_slot()) {
        vote_heard_at_ = context_.runtime.now();
      }
      if (message.has_accepted() && context_.crowd() > 1) {
        relay_.gather(from, message.accepted());
      } else if (message.has_accepted() && tally_.count(from, message.accepted()) && context_.log.has_room()) {
        learn_from_votes();
      }
    }
  }

  void answer_fetch(ReplicaId from, const peer::LedgerMessage& fetch) {
    if (fetch.position() >= position()) {
      return;
    }
    if (corroborated() || (from.center == context_.self.center && !context_.forked && forks_.agrees_with_center())) {
      follower_.serve(from, fetch.position());
    } else {
      context_.count("ledger_entries_withheld");
    }
  }

  void answer_request(ReplicaId from, const peer::LedgerMessage& message) {
    proposer_.give_way(message.has_prepare() ? message.prepare() : message.accept().ballot(), message.position() + 1);
    if (message.position() < position()) {
      context_.send(from, {});
    } else if (message.position() > position()) {
      early_request_ = {from, message};
    } else if (message.has_prepare()) {
      proposer_.notice(message.prepare());
      answer_prepare(context_, from, message.prepare(), message.known());
    } else {
      proposer_.notice(message.accept().ballot());
      answer_accept(context_, relay_.pass_on(from, message), message.accept());
      accepted_at_ = context_.runtime.now();
      offers_.offered(message.accept());
      learn_if_matched();
    }
  }

  /// A quorum has the record on disk, so it is final before any replica writes it down as decided.
  void announce(peer::Record record, const std::vector<ReplicaId>& holders) {
    if (record.has_refusals()) {
      context_.count("ledger_refusals_shared_a_ballot");
    } else if (record.has_registrations()) {
      context_.count("ledger_models_shared_a_ballot");
    }
    const std::vector<Entry> entries = context_.log.append_chosen(std::move(record));
    peer::LedgerMessage decision;
    decision.mutable_entries()->set_first_slot(entries.front().slot);
    decision.mutable_entries()->set_last_chain(entries.back().chain.bytes());
    if (context_.crowd() > 1) {
      for (const ReplicaId holder : holders) {
        *decision.mutable_entries()->add_holders() = encode_boot(holder, {});
      }
    }
    context_.send(context_.others(), std::move(decision));
    accepted_at_.reset();
    for (const Entry& entry : entries) {
      report(entry);
    }
    learned();
  }

  void learn_from_votes() {
    context_.count("ledger_learnt_from_votes");
    if (accepted_at_) {
      context_.observe_round_trip(2 * (context_.runtime.now() - *std::exchange(accepted_at_, std::nullopt)));
    }
    learn_chosen(context_.log.votes().accepted().record());
  }

  void learn_chosen(peer::Record record) {
    for (const Entry& entry : context_.log.append_chosen(std::move(record))) {
      report(entry);
    }
    learned();
  }

  /// False if the record is to be fetched from the sender. In a crowd it is likely still on its way down the tree.
  bool take_decision(const peer::LedgerMessage& message) {
    if (message.entries().first_slot() != context_.log.open_slot()) {
      return false;
    }
    offers_.decided(message.entries().last_chain());
    if (learn_if_matched()) {
      return true;
    }
    context_.count("ledger_decision_before_its_record");
    const std::vector<ReplicaId> holders = context_.members_among(message.entries().holders());
    if (holders.empty()) {
      return false;
    }
    context_.runtime.after(2 * context_.round_trip, [this, holder = holders[context_.runtime.random() % holders.size()],
                                                     last = message.position()] { follow(holder, last); });
    return true;
  }

  bool learn_if_matched() {
    std::optional<peer::Record> record = context_.log.has_room() ? offers_.match() : std::nullopt;
    if (!record) {
      return false;
    }
    observe_pace();
    learn_chosen(std::move(*record));
    return true;
  }

  /// Replicas that never propose learn the pace of the network from how long a decision takes.
  void observe_pace() {
    if (accepted_at_) {
      context_.observe_round_trip(context_.runtime.now() - *std::exchange(accepted_at_, std::nullopt));
    }
  }

  void learn_batch(ReplicaId from, const peer::LedgerMessage& message) {
    const peer::LedgerMessage::Entries& batch = message.entries();
    const Slot open = context_.log.open_slot();
    if (batch.first_slot() > open || open - batch.first_slot() >= batch.records_size() || !context_.log.has_room()) {
      return;
    }
    // This replica would take the next slot for open, and vote in it.
    if (batch.records().rbegin()->continues()) {
      context_.count("ledger_message_refused");
      return;
    }
    const auto fresh =
        std::ranges::subrange(batch.records().begin() + (open - batch.first_slot()), batch.records().end());
    Digest chain = context_.log.chain();
    for (const peer::Record& record : fresh) {
      chain = extend_chain(chain, record);
    }
    const bool same = chain.bytes() == batch.last_chain();
    forks_.compared(from, BootId{message.boot()}, same);
    if (!same) {
      return;
    }
    observe_pace();
    for (const peer::Record& record : fresh) {
      report(context_.log.append(record));
    }
    learned();
  }

  void report(const Entry& entry) {
    stop_if_too_old();
    watch_seat();
    lease_.decided(entry.record);
    gate_.decided(entry.record);
    offers_.slot_filled();
    proposer_.slot_filled(entry);
    events_.decided(entry);
  }

  /// A boot takes a seat only after it has seen the holder take it. So the two have run at the same time.
  void watch_seat() {
    const Log::Seat seat = context_.log.seat(context_.self);
    const bool has_a_successor = !lineage_.boots.empty() && seat.boot != BootId{} && seat.since > lineage_.since &&
                                 std::ranges::count(lineage_.boots, raw(seat.boot)) == 0;
    if (!is_ousted() && seat.boot == context_.boot) {
      was_seated_ = true;
      lineage_ = {{raw(seat.boot)}, seat.since};
      context_.log.note_own_seat(seat.since);
      // After every center was restored, the machine's earlier slot may lie beyond the next takeover's.
      context_.machine_seated_at = seat.since;
    } else if (is_ousted() || has_a_successor) {
      displace();
    }
  }

  void learned() {
    declarations_.forget_outdated();
    position_check_.review();
    if (early_request_ && early_request_->message.position() <= position()) {
      const Request request = *std::exchange(early_request_, std::nullopt);
      context_.count("ledger_request_overtook_entry");
      receive(request.from, request.message);
    }
    context_.log.sync();
    follower_.pursue();
  }

  void synced() {
    follower_.pursue();
    // Until its disk has the entries, a replica has not made up for what it may have lost.
    if (!enrolled_ && context_.in_force() && context_.seated() &&
        context_.log.synced_position() >= context_.log.seat(context_.self).since) {
      enrolled_ = true;
      events_.enrolled();
    }
    // Runs under the new charter cannot decide the amendment's slot again, so none may start before a disk has it.
    const Slot needed = context_.is_past_its_protocol() ? position() : context_.log.amended_slot();
    if (superseded() && context_.log.synced_position() >= needed && events_.superseded && !context_.ended) {
      std::exchange(events_.superseded, nullptr)();
    }
  }

  void histories_compared() {
    proposer_.wake();
    if (events_.histories_compared) {
      events_.histories_compared();
    }
  }

  // A decision that is merely slow must not make proposers of all who wait for it.
  [[nodiscard]] bool slot_is_stalled() const {
    if (!accepted_at_ || !context_.log.votes().has_accepted()) {
      return false;
    }
    const Duration waited = context_.runtime.now() - std::max(*accepted_at_, vote_heard_at_);
    if (context_.crowd() == 1) {
      return waited >= tick_interval;
    }
    const int turns = 1 + context_.turn_of(context_.self, position());
    return waited >=
           turns * (tick_interval + context_.round_trip) + time_down_a_tree(context_, context_.log.votes().accepted());
  }

  void tick() {
    awake_since_ = awake_since();
    ticked_at_ = context_.runtime.now();
    follower_.gossip();
    lease_.tick(enrolled());
    if (const peer::Absence& last = declared(context_.self);
        caught_up_once(context_.self) && !std::ranges::equal(last.backups(), context_.backups)) {
      peer::Absence next;
      *next.mutable_excused() = last.excused();
      declare(std::move(next));
    }
    // The record may be chosen, and even reported by its proposer, with no running replica knowing.
    if (slot_is_stalled()) {
      proposer_.finish_slot();
    }
    context_.runtime.after(tick_interval, [this] { tick(); });
  }

  Events events_;
  Context context_;
  Survey survey_;
  Follower follower_;
  Declarations declarations_{context_};
  VersionGate gate_{context_, survey_};
  Incumbents incumbents_{context_, survey_};
  SiteLease lease_{context_, survey_};
  PositionCheck position_check_{context_};
  Forks forks_;
  Proposer proposer_;
  Tally tally_{context_};
  Relay relay_{context_};
  Offers offers_{context_};
  bool enrolled_ = false;
  bool was_seated_ = false;
  Lineage lineage_;
  Instant ticked_at_ = context_.runtime.now();
  Instant awake_since_ = ticked_at_;
  std::optional<Request> early_request_;  ///< For a slot that is not open here yet.
  std::optional<Instant> accepted_at_;
  Instant vote_heard_at_ = Instant::min();
  std::set<ReplicaId> refused_;
};

}  // namespace

std::unique_ptr<Ledger> Ledger::create(ReplicaId self, Membership membership, Duration cold_start_grace,
                                       Runtime& runtime, Disk& disk, Link<peer::LedgerMessage>& link, Events events,
                                       Provenance provenance, Protocols protocols) {
  return std::make_unique<Replica>(self, std::move(membership), cold_start_grace, runtime, disk, link,
                                   std::move(events), provenance, protocols);
}

}  // namespace tieline::ledger
