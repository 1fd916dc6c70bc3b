// The calls for constraints, their alarms and a shift's handover.

#include "api/calls.hpp"

#include <fmt/format.h>

#include "api/constraints/render.hpp"
#include "api/constraints/request.hpp"
#include "base/microseconds.hpp"

namespace tieline::api {
namespace {

using Result = AcknowledgementResult;

/// A scrape must not wait for busy compute threads.
constexpr Duration longest_scrape = std::chrono::milliseconds(500);
/// It then gets what an earlier one made, but not of a list that is long past.
constexpr Duration metrics_kept_for = std::chrono::seconds(90);

}  // namespace

Desk* Calls::desk_or_refuse(const Respond& respond) const {
  if (!desk_) {
    respond(failure({node::Obstacle::unavailable, "this server was started without that call"}));
  }
  return desk_.get();
}

void Calls::constraints(Request& request, const Respond& respond) {
  const auto stage = request.query.text("stage") ? std::optional(read_stage(request.query)) : std::nullopt;
  const std::uint64_t limit = request.query.count("limit").value_or(UINT64_MAX);
  if (desk_or_refuse(respond) == nullptr) {
    return;
  }
  read(request, respond, [=, self = shared_from_this(), wanted = request.wanted](const auto& solution, auto answer) {
    if (auto lack = lack_of(stage.value_or(Stage::instant), *solution)) {
      answer(std::move(*lack));
      return;
    }
    self->compute_part(*solution, wanted, std::move(answer), [=](const node::Answered<Text>& done) {
      auto render = [=](const std::shared_ptr<const Constraints>& found) {
        auto work = [=] { return share(render_constraints(*found, limit, self->identity_.membership)); };
        node::compute_answer(self->runtime_, Urgency::read, std::move(work), done);
      };
      self->desk_->constraints(SnapshotId{solution->record.snapshot()}, stage,
                               node::then<std::shared_ptr<const Constraints>>(done, std::move(render)));
    });
  });
}

void Calls::live_list(Request& request, const Respond& respond) {
  const std::uint64_t limit = request.query.count("limit").value_or(UINT64_MAX);
  const bool allow_stale = request.query.flag("allow_stale").value_or(false);
  auto answer = [self = shared_from_this(), respond, limit](const LiveList& list) {
    const auto render = [&](const node::Answered<Text>& rendered) {
      auto work = [=] {
        return share(render_live_list(list, limit, self->identity_.self.center, self->identity_.membership));
      };
      // A console asks for the head alone, to see whether anything has changed, and must not wait for a solve.
      limit == 0 ? rendered(work())
                 : node::compute_answer(self->runtime_, limit == UINT64_MAX ? alarm_urgency : Urgency::read,
                                        std::move(work), rendered);
    };
    self->live_lists_.get(
        {list.revision, limit}, render, or_refuse<Text>(respond, [=](Text members) {
          const std::chrono::duration<double> age =
              self->runtime_.wall_time() - time_at(list.book->shown().oldest_measured_at_us());
          JsonWriter json;
          json.field("age_s", std::max(0.0, age.count())).field("possibly_stale", list.possibly_stale);
          respond({.start = fmt::format("{{{},", json.take()), .rest = std::move(members)});
        }));
  };
  if (Desk* desk = desk_or_refuse(respond)) {
    desk->live(allow_stale, or_refuse<LiveList>(respond, std::move(answer)));
  }
}

void Calls::acknowledge(Request& request, const Respond& respond) {
  const AcknowledgementRequest asked = read_acknowledgement(request);
  auto answer = [respond, asked, id = request.id](const Acknowledged& saved) {
    if (id.empty() || saved.results.front() == Result::saved) {
      respond({.start = render_acknowledged(asked, saved)});
    } else if (saved.results.front() == Result::no_alarm) {
      respond(failure({node::Obstacle::not_found, fmt::format("constraint {} has no alarm, or that has ended", id)}));
    } else {
      respond(failure({node::Obstacle::conflict,
                       fmt::format("the alarm of constraint {} has been raised since snapshot {}, so it was not "
                                   "acknowledged; look at it again in snapshot {}, and give that list's turn too",
                                   id, raw(asked.seen.snapshot), saved.book->shown().snapshot())}));
    }
  };
  if (Desk* desk = desk_or_refuse(respond)) {
    desk->acknowledge(asked, or_refuse<Acknowledged>(respond, std::move(answer)));
  }
}

void Calls::handover(Request& request, const Respond& respond) {
  const std::optional<WallTime> since = request.query.time("since");
  if (!since) {
    throw InputError("since is required: when the shift began, such as 2026-01-31T06:00:00Z");
  }
  if (desk_or_refuse(respond) == nullptr) {
    return;
  }
  const auto send = or_refuse<Text>(respond, [respond](Text text) { respond({.rest = std::move(text)}); });
  compute_in_turn(computed_reads_, request.wanted, send, [self = shared_from_this(), since](const auto& done) {
    auto render = [=](const std::shared_ptr<const Handover>& found) {
      auto work = [self, since, found] {
        return share(render_handover(*found, *since, self->identity_.self.center, self->identity_.membership));
      };
      node::compute_answer(self->runtime_, Urgency::read, std::move(work), done);
    };
    self->desk_->handover(*since, node::then<std::shared_ptr<const Handover>>(done, std::move(render)));
  });
}

void Calls::constraint_metrics(std::function<void(std::string)> done) {
  if (!desk_) {
    done("");
    return;
  }
  const auto self = shared_from_this();
  const auto tell =
      node::or_nothing_after<bool>(runtime_, longest_scrape, [self, done = std::move(done)](std::optional<bool>) {
        done(self->runtime_.now() < self->constraint_metrics_until_ ? self->constraint_metrics_ : "");
      });
  desk_->live(false, [self, tell](const node::Answer<LiveList>& answer) {
    const auto* list = std::get_if<LiveList>(&answer);
    self->constraint_metrics_ = list != nullptr ? render_constraint_metrics(*list, self->identity_.membership) : "";
    self->constraint_metrics_until_ = self->runtime_.now() + metrics_kept_for;
    tell(true);
  });
}

}  // namespace tieline::api
