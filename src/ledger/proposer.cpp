#include "ledger/proposer.hpp"

#include <algorithm>
#include <utility>

namespace tieline::ledger {
namespace {

using namespace std::chrono_literals;

/// For this long after `prepare`, phase 1 is run again in each new slot.
constexpr Duration expectation = 5s;
/// Lets answers that are under way arrive, so that one record seats more boots and no cold ballot begins needlessly.
constexpr Duration gathering = 20ms;
constexpr Duration turn_per_rival = 8ms;
constexpr int max_backoff_doublings = 10;
constexpr Duration max_backoff = 2s;
/// Enough for both phases of the farthest proposer. One that cannot succeed gets at most half of the time.
constexpr Duration right_of_way = 1s;
/// Under overload replicas excuse each other without end. After so many such slots a refusal is as urgent as they.
/// Sooner it would only duel with a collector that is about to leave it a slot.
constexpr int most_declarations_let_pass = 8;

}  // namespace

Proposer::Proposer(Context& context, Survey& survey, const Follower& follower, const Declarations& declarations,
                   const VersionGate& gate, Chosen chosen)
    : context_(context),
      survey_(survey),
      follower_(follower),
      declarations_(declarations),
      gate_(gate),
      chosen_(std::move(chosen)),
      backlog_(context) {
  const peer::Ballot& promised = context_.log.votes().promised();
  contest(kind_of(promised)).highest = promised;
  wake();
}

void Proposer::prepare() {
  expecting_until_ = context_.runtime.now() + expectation;
  slot_.preparing_ahead = true;
  wake();
}

void Proposer::propose(peer::Record record, Instant until) {
  if (record.has_published()) {
    expecting_until_ = {};
  }
  backlog_.add(std::move(record), until);
  handed_over_at_.reset();
  wake();
}

void Proposer::declared() {
  handed_over_at_.reset();
  wake();
}

void Proposer::finish_slot() {
  if (!std::exchange(slot_.finishing, true)) {
    context_.count("ledger_slot_stalled");
    wake();
  }
}

void Proposer::receive_vote(ReplicaId from, const peer::LedgerMessage& message) {
  if (message.has_outranked() && message.outranked().slot() == context_.log.open_slot()) {
    notice(message.outranked().ballot());
  } else if (slot_.attempt && message.has_promised()) {
    slot_.attempt->promised(from, BootId{message.boot()}, message.promised());
    step();
  } else if (slot_.attempt && message.has_accepted()) {
    slot_.attempt->accepted(from, BootId{message.boot()}, message.accepted());
    step();
  }
}

void Proposer::notice(const peer::Ballot& ballot) {
  const Kind kind = kind_of(ballot);
  peer::Ballot& highest = contest(kind).highest;
  if (rank(ballot) <= rank(highest)) {
    return;
  }
  highest = ballot;
  if (const ReplicaId rival = replica_of(ballot.proposer());
      context_.membership.has(rival) && std::exchange(last_proposer_, rival) != rival) {
    handed_over_at_.reset();
  }
  // A cold ballot may have reached only a few acceptors, so an ordinary attempt carries on beside it.
  if (slot_.attempt && slot_.attempt->ballot().cold() == ballot.cold() && !std::exchange(slot_.outranked, true)) {
    context_.count("ledger_ballot_outranked");
  }
  slot_.preparing_ahead = false;
  // The rival gets time for both phases. The random part doubles with each rival, until a duel has a winner.
  const Duration both_phases = 2 * context_.round_trip;
  const int doublings = std::min(contest(kind).rivals++, max_backoff_doublings);
  hold_back(kind,
            both_phases + context_.jitter(std::min(both_phases * (1 << doublings), context_.crowd() * max_backoff)));
  wake();
}

// A proposer that is far from the quorum is always too late for a slot that a near one wants, so this outlasts the
// slot.
void Proposer::give_way(const peer::Ballot& ballot, Slot slot) {
  const Instant now = context_.runtime.now();
  if (is_urgent(ballot) && !ballot.cold() && slot > last_urgent_slot_ && now - right_of_way >= giving_way_until_) {
    giving_way_until_ = now + right_of_way;
  }
}

void Proposer::count_overtaking(const peer::Record& decided) {
  const peer::Record* next = backlog_.next();
  if (decided.has_incomplete() || next == nullptr || next->has_model_registered()) {
    declarations_let_pass_ = 0;
  } else if (decided.has_absences()) {
    ++declarations_let_pass_;
  }
}

void Proposer::slot_filled(const Entry& entry) {
  if (!can_wait(entry.record)) {
    last_urgent_slot_ = entry.slot;
    giving_way_until_ = Instant::min();
  }
  count_overtaking(entry.record);
  const bool won = slot_.attempt && slot_.attempt->phase() == BallotAttempt::Phase::chosen;
  const bool contested = slot_.ordinary.rivals > 1 || slot_.outranked;
  slot_ = {};
  slot_.preparing_ahead = context_.runtime.now() < expecting_until_;
  if (!won && has_wish()) {
    // All who waited for the slot hear of it at once.
    hold_back(Kind::ordinary, context_.jitter((contested ? 4 : 1) * context_.round_trip));
  } else if (context_.crowd() > 1 && entry.record.has_absences() && backlog_.next() == nullptr &&
             !slot_.preparing_ahead) {
    // A collector hears of its slot's end first, and would take the next from all who have waited for it.
    hold_back(Kind::ordinary, 2 * context_.round_trip);
  }
  wake();
}

// The last slot may have been decided before the links filled up, and then all would lose patience at once.
void Proposer::time_the_links() {
  const ReplicaId anyone = context_.everyone[context_.runtime.random() % context_.everyone.size()];
  timed_round_trip_ = {};
  timed_ = anyone;
  peer::LedgerMessage message;
  message.mutable_hello()->set_asks(true);
  context_.send(anyone, std::move(message));
}

void Proposer::answered(ReplicaId from) {
  if (handed_over_at_ && timed_ == from) {
    timed_.reset();
    timed_round_trip_ = context_.runtime.now() - *handed_over_at_;
  }
}

// Every ballot costs a message to all. If the collector fails, the first to lose patience becomes the next.
bool Proposer::hands_over() {
  constexpr int round_trips_for_two_slots = 8;
  const peer::Record* next = backlog_.next();
  if (context_.crowd() == 1 || last_proposer_ == context_.self || !context_.seated() || slot_.finishing ||
      slot_.preparing_ahead || (next != nullptr && !next->has_model_registered())) {
    return false;
  }
  if (!handed_over_at_) {
    handed_over_at_ = context_.runtime.now();
    context_.count("ledger_wish_handed_over");
    time_the_links();
    peer::LedgerMessage message;
    if (const peer::Absence* own = declarations_.own()) {
      *message.mutable_absence() = *own;
      context_.send(last_proposer_, message);
    }
    if (next != nullptr) {
      *message.mutable_models() = backlog_.models();
      context_.send(last_proposer_, message);
    }
  }
  const int round_trips = (context_.link.connected(last_proposer_) ? round_trips_for_two_slots : 0) +
                          context_.turn_of(context_.self, raw(last_proposer_.center));
  const Duration timed =
      std::min(timed_ ? context_.runtime.now() - *handed_over_at_ : timed_round_trip_, context_.longest_round_trip());
  const Instant own_turn = *handed_over_at_ + round_trips * std::max({context_.round_trip, gathering, timed});
  if (context_.runtime.now() >= own_turn) {
    return false;
  }
  wake_at(own_turn);
  return true;
}

void Proposer::hold_back(Kind kind, Duration delay) {
  contest(kind).not_before = std::max(contest(kind).not_before, context_.runtime.now() + delay);
}

void Proposer::wake_at(Instant when) {
  if (alarm_ && *alarm_ <= when) {
    return;
  }
  alarm_ = when;
  context_.runtime.after(when - context_.runtime.now(), [this, when] {
    if (alarm_ == when) {
      alarm_.reset();
      step();
    }
  });
}

bool Proposer::has_collected() const {
  return context_.crowd() > 1 && last_proposer_ == context_.self && declarations_.any_waits();
}

bool Proposer::has_wish() {
  return !context_.seated() || slot_.finishing || declarations_.own() != nullptr || backlog_.next() != nullptr ||
         has_collected();
}

bool Proposer::has_urgent_wish() {
  const peer::Record* next = backlog_.next();
  return !context_.seated() || declarations_.own() != nullptr ||
         (next != nullptr && (!can_wait(*next) || declarations_let_pass_ >= most_declarations_let_pass));
}

Instant Proposer::next_turn(Kind kind) {
  const Contest& current = contest(kind);
  if (kind == Kind::cold) {
    return current.not_before;
  }
  if (!has_urgent_wish()) {
    return std::max(current.not_before, giving_way_until_);
  }
  // Only once in a slot, or a proposer that reaches no quorum would keep all others from theirs.
  const bool passes = current.rivals > 0 && !is_urgent(current.highest) && !slot_.hurried;
  return passes ? Instant::min() : current.not_before;
}

std::optional<peer::Record> Proposer::wish() {
  if (!context_.seated()) {
    return gate_.joining();
  }
  if (declarations_.own() != nullptr || (backlog_.next() == nullptr && has_collected())) {
    peer::Record record;
    *record.mutable_absences() = declarations_.waiting();
    return record;
  }
  if (std::optional<peer::Record> next = backlog_.next_proposal()) {
    gate_.activate_with(*next);
    return next;
  }
  return slot_.finishing ? std::optional(context_.log.votes().accepted().record()) : std::nullopt;
}

std::optional<Proposer::Kind> Proposer::possible_kind() const {
  if (!context_.seated() && follower_.behind()) {
    return std::nullopt;  // An old list of seats would hide the running quorum.
  }
  if (context_.is_before_its_protocol() && !gate_.joining()) {
    return std::nullopt;
  }
  if (!context_.seated() && !survey_.is_asking_all()) {
    return std::nullopt;
  }
  const bool running = context_.seated() || survey_.finds_running_quorum();
  // A cold promise shuts out ordinary ballots for the slot, so none is asked for unless it can succeed.
  if ((!running || slot_.cold.highest.cold()) && survey_.finds_cold_quorum()) {
    return Kind::cold;
  }
  return running ? std::optional(Kind::ordinary) : std::nullopt;
}

void Proposer::step() {
  if (!context_.in_force()) {
    survey_.set_polling(false);
    return;
  }
  BallotAttempt* attempt = slot_.attempt.get();
  if (attempt != nullptr && attempt->ballot().cold()) {
    attempt->tally();  // The grace may have ended since the last vote.
  }
  if (attempt != nullptr && attempt->phase() == BallotAttempt::Phase::chosen) {
    chosen_(*attempt->record(), attempt->holders());
    return;
  }
  slot_.preparing_ahead = slot_.preparing_ahead && context_.runtime.now() < expecting_until_;
  const bool wishing = has_wish();
  survey_.set_polling(!context_.seated() || (wishing && slot_.cold.highest.cold()));
  const std::optional<Kind> kind = wishing || slot_.preparing_ahead ? possible_kind() : std::nullopt;
  if (!kind) {
    // Phase 2 needs only majorities, so it goes on when a cold quorum has broken up.
    if (wishing && attempt != nullptr && attempt->phase() != BallotAttempt::Phase::preparing) {
      drive(*attempt);
    }
    return;
  }
  if (attempt != nullptr && is_worth_continuing(*attempt, *kind)) {
    drive(*attempt);
    return;
  }
  if (hands_over()) {
    return;
  }
  if (!context_.seated() && !std::exchange(slot_.gathered, true)) {
    // All find the quorum at once, and every ballot costs each of them a sync.
    const Duration turn = context_.crowd() > 1 ? context_.jitter((1 + survey_.rivals()) * turn_per_rival) : Duration();
    hold_back(Kind::ordinary, gathering + turn);
    hold_back(Kind::cold, gathering + turn);
  }
  if (const Instant turn = next_turn(*kind); context_.runtime.now() < turn) {
    wake_at(turn);
  } else {
    begin(*kind);
  }
}

bool Proposer::is_worth_continuing(const BallotAttempt& attempt, Kind kind) const {
  const bool superseded = attempt.outdated() && context_.runtime.now() >= slot_.cold.not_before;
  return kind_of(attempt.ballot()) == kind && !slot_.outranked && !superseded;
}

void Proposer::begin(Kind kind) {
  peer::Ballot& ballot = contest(kind).highest;
  ballot.set_cold(kind == Kind::cold);
  ballot.set_round(ballot.round() + 1);
  if (kind == Kind::ordinary) {
    const bool urgent = has_urgent_wish();
    ballot.set_round(ballot.round() + (is_urgent(ballot) == urgent ? 0 : 1));
    slot_.hurried = slot_.hurried || urgent;
  }
  *ballot.mutable_proposer() = encode_boot(context_.self, context_.boot);
  context_.count(kind == Kind::cold ? "ledger_cold_ballot" : "ledger_ballot");
  slot_.attempt = std::make_unique<BallotAttempt>(context_, survey_, ballot);
  slot_.outranked = false;
  last_proposer_ = context_.self;
  if (kind == Kind::cold) {
    hold_back(kind, gathering + 4 * context_.round_trip);  // It gets this long even if it is soon outdated.
  }
  drive(*slot_.attempt);
}

void Proposer::drive(BallotAttempt& attempt) {
  if (attempt.phase() == BallotAttempt::Phase::prepared) {
    if (attempt.record() != nullptr) {
      attempt.offer(*attempt.record());
    } else if (const std::optional<peer::Record> record = wish()) {
      if (const std::optional<Instant> until = gate_.holds_solutions_until(); until && record->has_published()) {
        wake_at(*until);
        return;
      }
      attempt.offer(*record);
    } else {
      return;
    }
  }
  wake_at(attempt.remind());
}

}  // namespace tieline::ledger
