// The calls for alarms, their causes, past solutions and trends.

#include "api/calls.hpp"

#include <fmt/format.h>

#include <cmath>

#include "api/alarms/causes.hpp"
#include "api/alarms/render_alarms.hpp"
#include "api/names.hpp"

namespace tieline::api {
namespace {

template <typename Value>
using Shared = std::shared_ptr<const Value>;
using Listed = std::vector<node::ListedSolution>;

constexpr std::uint64_t usual_page = 100;
constexpr std::uint64_t longest_page = 1000;
/// A page that needs each solution read back ends after this, so that a view fills as it is read.
constexpr Duration page_time = std::chrono::milliseconds(200);
constexpr Duration longest_summary = std::chrono::seconds(10);
/// A scrape must not wait for busy compute threads.
constexpr Duration longest_scrape = std::chrono::milliseconds(500);

/// It asks for one more than the page, which shows whether the list goes on.
node::SolutionRange read_range(const Query& query) {
  const std::uint64_t limit = query.bounded_count("limit", usual_page, longest_page);
  const std::optional<std::uint64_t> before = query.count("before");
  return {.before = before ? std::optional(SnapshotId{*before}) : std::nullopt,
          .until = query.time("until"),
          .limit = limit + 1,
          .allow_stale = query.flag("allow_stale").value_or(false)};
}

std::vector<SnapshotId> page_of(const Listed& listed, const node::SolutionRange& range) {
  std::vector<SnapshotId> snapshots;
  for (std::size_t at = 0; at < std::min(listed.size(), range.limit - 1); ++at) {
    snapshots.push_back(listed[at].snapshot);
  }
  return snapshots;
}

/// The first `count` of `listed`, and where the next page begins.
template <typename Fields>
void write_page(JsonWriter& json, std::string_view name, const Listed& listed, std::size_t count,
                const Fields& fields) {
  json.objects(name, std::span(listed).first(count), [&](const node::ListedSolution& each) {
    json.field("snapshot", raw(each.snapshot)).field("measured_at", format_time(each.measured_at));
    fields(&each - listed.data());
  });
  json.field("next", count < listed.size() ? std::optional(raw(listed[count - 1].snapshot)) : std::nullopt);
}

/// Reads a value for each of the first snapshots, one at a time, until the page's time is up. One that cannot be read
/// is null.
template <typename Value>
struct Gathering : std::enable_shared_from_this<Gathering<Value>> {
  using Values = std::vector<Shared<Value>>;

  void step() {
    if (values.size() == snapshots.size() || (!values.empty() && runtime->now() >= until)) {
      done(std::move(values));
      return;
    }
    load(snapshots[values.size()], [self = this->shared_from_this()](const node::Answer<Shared<Value>>& answer) {
      const auto* value = std::get_if<Shared<Value>>(&answer);
      self->values.push_back(value != nullptr ? *value : nullptr);
      self->runtime->after({}, [self] { self->step(); });
    });
  }

  static void start(Runtime& runtime, std::vector<SnapshotId> snapshots, auto load, std::function<void(Values)> done) {
    const auto self = std::make_shared<Gathering>();
    self->runtime = &runtime;
    self->until = runtime.now() + page_time;
    self->snapshots = std::move(snapshots);
    self->load = std::move(load);
    self->done = std::move(done);
    self->step();
  }

  Runtime* runtime = nullptr;
  Instant until;
  std::vector<SnapshotId> snapshots;
  std::function<void(SnapshotId, node::Answered<Shared<Value>>)> load;
  std::function<void(Values)> done;
  Values values;
};

/// Answers with null, unless the answer has come. A wait for the room does not count, nor does the span in which it
/// ends.
void give_up_after(Runtime& runtime, Duration patience, const std::weak_ptr<ReadRoom>& room,
                   const std::shared_ptr<node::Answered<Shared<AlarmSummary>>>& unanswered, bool was_full) {
  runtime.after(patience, [&runtime, patience, room, unanswered, was_full] {
    const auto held = room.lock();
    if (!*unanswered || !held) {
      return;
    }
    if (was_full || held->is_full()) {
      give_up_after(runtime, patience, room, unanswered, held->is_full());
    } else {
      std::exchange(*unanswered, nullptr)(Shared<AlarmSummary>());
    }
  });
}

struct TrendChoice {
  grid::Table table{};
  std::string element;
  bool is_first_page = false;
};

node::Answer<Text> render_trend(const Listed& listed, const std::vector<Shared<Profile>>& profiles,
                                const Profile* numbering, const TrendChoice& choice, const Membership& membership) {
  const bool is_branch = choice.table == grid::Table::branch;
  const auto samples = trend_of(choice.table, choice.element, numbering, profiles);
  const bool is_known = std::ranges::any_of(samples, [](const auto& sample) { return sample.has_value(); });
  const bool is_read = std::ranges::any_of(profiles, [](const auto& profile) { return profile != nullptr; });
  if (choice.is_first_page && profiles.size() == listed.size() && is_read && !is_known) {
    return node::Refusal{node::Obstacle::not_found,
                         fmt::format("this center has no {} \"{}\"", is_branch ? "branch" : "bus", choice.element)};
  }
  JsonWriter json;
  json.object([&] {
    json.field("unit", is_branch ? "percent" : "pu");
    write_page(json, "points", listed, profiles.size(), [&](std::size_t at) {
      const Profile::Sample sample = samples[at].value_or(Profile::Sample());
      const auto if_violated = [&](std::string text) {
        return std::isnan(sample.after_outage) ? std::nullopt : std::optional(std::move(text));
      };
      json.field("read", profiles[at] != nullptr)
          .field("in_model", profiles[at] ? std::optional(samples[at].has_value()) : std::nullopt)
          .field("value", sample.value)
          .field("after_outage", sample.after_outage)
          .field("contingency", if_violated(key_name(raw(sample.outage))))
          .field("stage", if_violated(sample.stage == Stage::settled ? "settled" : "instant"))
          .field("center", if_violated(membership.name_of(sample.owner)));
    });
  });
  return share(json.take());
}

}  // namespace

void Calls::alarms(Request& request, const Respond& respond) {
  const AlarmChoice choice = read_alarm_choice(request.query);
  const Stage stage = read_stage(request.query);
  const std::optional<std::string> given = request.query.text("since");
  const auto since = given ? std::optional(parse_snapshot_id(*given)) : std::nullopt;
  read(request, respond, [=, self = shared_from_this(), wanted = request.wanted](const auto& solution, auto answer) {
    self->compute_part(*solution, wanted, std::move(answer), [=](const node::Answered<Text>& done) {
      auto render = [=](const Shared<Comparison>& comparison) {
        auto work = [=] { return share(render_alarms(*comparison, choice, self->identity_.membership)); };
        node::compute_answer(self->runtime_, Urgency::read, std::move(work), done);
      };
      self->history_->comparison(solution, since, stage, node::then<Shared<Comparison>>(done, std::move(render)));
    });
  });
}

void Calls::causes(Request& request, const Respond& respond) {
  const CauseChoice choice = read_cause_choice(request.query, identity_.membership);
  read(request, respond, [=, self = shared_from_this(), wanted = request.wanted](const auto& solution, auto answer) {
    self->compute_part(*solution, wanted, std::move(answer), [=](const node::Answered<Text>& done) {
      auto render = [=](const Shared<Findings>& findings) {
        if (findings->report().unlisted_violations > 0) {
          done(too_many_violations(findings->report().unlisted_violations));
          return;
        }
        auto work = [=] { return share(render_causes(*findings, choice, self->identity_.membership)); };
        node::compute_answer(self->runtime_, Urgency::read, std::move(work), done);
      };
      self->history_->findings(solution, choice.stage, node::then<Shared<Findings>>(done, std::move(render)));
    });
  });
}

void Calls::summaries(std::vector<SnapshotId> snapshots, Duration patience,
                      std::function<void(std::vector<Shared<AlarmSummary>>)> done) {
  const auto load = [self = shared_from_this(), patience](SnapshotId snapshot, const auto& loaded) {
    const auto unanswered = std::make_shared<node::Answered<Shared<AlarmSummary>>>(loaded);
    give_up_after(self->runtime_, patience, self->room_, unanswered, false);
    self->history_->summary(snapshot, [unanswered](const node::Answer<Shared<AlarmSummary>>& answer) {
      if (*unanswered) {
        std::exchange(*unanswered, nullptr)(answer);
      }
    });
  };
  Gathering<AlarmSummary>::start(runtime_, std::move(snapshots), load, std::move(done));
}

void Calls::list_solutions(Request& request, const Respond& respond) {
  const node::SolutionRange range = read_range(request.query);
  const bool with_alarms = request.query.flag("alarms").value_or(false);
  auto answer = [=, self = shared_from_this(), wanted = request.wanted](const Listed& listed) {
    const auto render = [=](const std::vector<Shared<AlarmSummary>>& summaries) {
      JsonWriter json;
      json.object([&] {
        write_page(json, "solutions", listed, summaries.size(), [&](std::size_t at) {
          const node::ListedSolution& each = listed[at];
          const std::chrono::duration<double> age = self->runtime_.wall_time() - each.measured_at;
          json.field("age_s", std::max(0.0, age.count()))
              .field("digest", each.digest.hex())
              .field("model_version", each.model_version)
              .field("partial", each.partial);
          if (with_alarms) {
            write_summary(json, summaries[at].get(), self->identity_.membership);
          }
        });
      });
      return share(json.take());
    };
    const std::vector<SnapshotId> page = page_of(listed, range);
    const auto send = or_refuse<Text>(respond, [respond](Text text) { respond({.rest = std::move(text)}); });
    if (!with_alarms) {
      send(render(std::vector<Shared<AlarmSummary>>(page.size())));
      return;
    }
    compute_in_turn(self->computed_reads_, wanted, send, [=](const node::Answered<Text>& done) {
      self->summaries(page, longest_summary, [=](const auto& summaries) { done(render(summaries)); });
    });
  };
  service_.list_solutions(range, or_refuse<Listed>(respond, std::move(answer)));
}

void Calls::trend(Request& request, const Respond& respond) {
  const node::SolutionRange range = read_range(request.query);
  const std::optional<std::string> branch = request.query.text("branch");
  const std::optional<std::string> bus = request.query.text("bus");
  if (branch.has_value() == bus.has_value()) {
    throw InputError("a trend needs either branch or bus, by its number or name");
  }
  const TrendChoice choice{branch ? grid::Table::branch : grid::Table::bus, branch ? *branch : *bus, !range.before};
  const auto answer = [=, self = shared_from_this(), wanted = request.wanted](
                          const Listed& listed, const std::vector<SnapshotId>& numbered_as) {
    const auto send = or_refuse<Text>(respond, [respond](Text text) { respond({.rest = std::move(text)}); });
    const auto gather = [self](std::vector<SnapshotId> snapshots, auto done) {
      Gathering<Profile>::start(self->runtime_, std::move(snapshots),
                                std::bind_front(&History::profile, self->history_), std::move(done));
    };
    compute_in_turn(self->computed_reads_, wanted, send, [=](const node::Answered<Text>& done) {
      gather(numbered_as, [=](const std::vector<Shared<Profile>>& named) {
        gather(page_of(listed, range), [=](const std::vector<Shared<Profile>>& profiles) {
          auto work = [=] {
            return render_trend(listed, profiles, named.empty() ? nullptr : named.front().get(), choice,
                                self->identity_.membership);
          };
          node::compute_answer(self->runtime_, Urgency::read, std::move(work), done);
        });
      });
    });
  };
  // Every page of a trend must take a number for the same element.
  auto find_numbering = [=, self = shared_from_this(),
                         given = request.query.count("numbered_as")](const Listed& listed) {
    if (given) {
      answer(listed, {SnapshotId{*given}});
      return;
    }
    const node::SolutionRange newest{.limit = 2, .allow_stale = true};
    self->service_.list_solutions(
        newest, or_refuse<Listed>(respond, [=](const Listed& found) { answer(listed, page_of(found, newest)); }));
  };
  service_.list_solutions(range, or_refuse<Listed>(respond, std::move(find_numbering)));
}

void Calls::alarm_metrics(const node::Solution& newest, std::function<void(std::string)> done) {
  const auto render = [history = history_, done = std::move(done)](std::optional<bool> /*is_counted*/) {
    const Shared<AlarmSummary> summary = history->newest_summary();
    done(summary ? render_alarm_metrics(*summary, history->totals()) : "");
  };
  history_->count_up_to(SnapshotId{newest.record.snapshot()},
                        std::bind_front(node::or_nothing_after<bool>(runtime_, longest_scrape, render), true));
}

}  // namespace tieline::api
