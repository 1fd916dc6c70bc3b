// The stream of outcomes.

#include <fmt/format.h>

#include "api/alarms/render_alarms.hpp"
#include "api/calls.hpp"
#include "api/constraints/render.hpp"
#include "api/event_id.hpp"
#include "api/render_solution.hpp"

namespace tieline::api {
namespace {

constexpr Duration heartbeat_period = std::chrono::seconds(5);
/// The desk takes in estimates once a second, and tells nobody.
constexpr Duration estimates_period = std::chrono::seconds(1);
/// For an event that a sibling has already sent.
constexpr Duration catching_up_wait = std::chrono::seconds(2);

/// With `summaries`, it ends before the first solution that they do not reach. It moves `last` to the last event's
/// slot.
std::string render_events(const std::vector<node::SnapshotState>& states,
                          const std::vector<std::shared_ptr<const AlarmSummary>>* summaries,
                          const Membership& membership, ledger::Slot& last) {
  std::string events;
  std::size_t solved = 0;
  for (const node::SnapshotState& state : states) {
    std::string data = render_state(state, membership);
    if (summaries != nullptr) {
      const bool is_solved = state.stage == node::SnapshotState::Stage::published;
      if (is_solved && solved == summaries->size()) {
        break;
      }
      JsonWriter json;
      write_summary(json, is_solved ? (*summaries)[solved++].get() : nullptr, membership);
      data.insert(data.size() - 1, ',' + json.take());
    }
    events += fmt::format("id: {}\ndata: {}\n\n", event_id(*state.slot, state.chain), data);
    last = *state.slot;
  }
  return events;
}

}  // namespace

void Calls::events(Request& request, const Respond& respond) {
  const ledger::Slot last = request.last_event_id ? slot_of_event(*request.last_event_id) : service_.position();
  const auto open = [=, self = shared_from_this(), given = request.last_event_id,
                     with_alarms = request.query.flag("alarms").value_or(false),
                     with_estimates = desk_ && request.query.flag("estimates").value_or(false),
                     wanted = request.wanted](const auto& /*outcomes*/) {
    // It may be of another history, or ahead in this one, and nothing tells which until the ledger has grown.
    if (const ledger::Slot position = self->service_.position(); last > position) {
      respond(failure({node::Obstacle::unavailable,
                       fmt::format("Last-Event-ID is of record {}, but this replica's ledger ends at {}; ask a "
                                   "sibling. If every center has been restored since, it is of another history",
                                   last, position)}));
      return;
    }
    const std::string id = event_id(last, last == 0 ? Digest() : self->service_.chain_at(last));
    if (given.value_or(id) != id) {
      respond(failure({node::Obstacle::conflict,
                       "Last-Event-ID is of another history, as after every center has been restored; begin afresh, "
                       "with 0 for all that this one has"}));
      return;
    }
    Stream stream{last, with_alarms, with_estimates ? std::optional<std::uint64_t>(0) : std::nullopt, wanted};
    // An id with no data fires no event, but a standard client resumes from it if the stream breaks before the first.
    std::string start = given ? "" : fmt::format("id: {}\n\n", id);
    start += !given && stream.turn ? self->estimate_events(*stream.turn) : "";
    respond(self->event_piece(std::move(start), stream));
  };
  service_.check_health([=, self = shared_from_this()](const auto& unready_reason) {
    if (unready_reason) {
      respond(failure({node::Obstacle::unavailable, unready_reason->message}));
    } else if (last > self->service_.position()) {
      self->service_.outcomes(last - 1, catching_up_wait, or_refuse<std::vector<node::SnapshotState>>(respond, open));
    } else {
      open(nullptr);
    }
  });
}

std::string Calls::estimate_events(std::uint64_t& turn) const {
  const AlarmBook& book = desk_->known_book();
  std::string events;
  const auto tell = [&](const AlarmSource& source) {
    if (source.has_study() && source.was_newest() && source.turn() > turn) {
      events += render_estimate_event(source, identity_.self.center, identity_.membership);
    }
  };
  // A new stream is told of the estimate that stands, and of no earlier one.
  if (turn == 0) {
    tell(book.has_unassessed() ? book.unassessed() : book.shown());
  } else {
    std::ranges::for_each(book.recent(), tell);
  }
  turn = std::max(turn, book.turn());
  return events;
}

void Calls::await_events(const Stream& stream, Instant heartbeat_at, const Respond& respond) {
  auto answer = [=, self = shared_from_this()](const std::vector<node::SnapshotState>& states) {
    std::vector<SnapshotId> solved;
    for (const node::SnapshotState& state : states) {
      if (stream.with_alarms && state.stage == node::SnapshotState::Stage::published) {
        solved.push_back(state.snapshot);
      }
    }
    self->summaries(std::move(solved), heartbeat_period, [=](const auto& summaries) {
      Stream next = stream;
      std::string events =
          render_events(states, next.with_alarms ? &summaries : nullptr, self->identity_.membership, next.last);
      events += next.turn ? self->estimate_events(*next.turn) : "";
      events.empty() && next.turn && self->runtime_.now() < heartbeat_at
          ? self->await_events(next, heartbeat_at, respond)
          : respond(self->event_piece(std::move(events), next));
    });
  };
  service_.outcomes(stream.last, stream.turn ? estimates_period : heartbeat_period,
                    or_refuse<std::vector<node::SnapshotState>>(respond, answer));
}

Response Calls::event_piece(std::string text, const Stream& stream) {
  auto more = [self = shared_from_this(), stream](const Respond& respond) {
    self->post_read(stream.wanted,
                    [=] { self->await_events(stream, self->runtime_.now() + heartbeat_period, respond); });
  };
  return {.content_type = "text/event-stream",
          .start = text.empty() ? ": no new outcome yet\n\n" : std::move(text),
          .headers = {{"X-Accel-Buffering", "no"}},  // Or nginx holds events back until its buffer is full.
          .more = std::move(more)};
}

}  // namespace tieline::api
