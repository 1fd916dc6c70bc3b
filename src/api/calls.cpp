#include "api/calls.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "api/alarms/render_alarms.hpp"
#include "api/event_id.hpp"
#include "api/json_writer.hpp"
#include "api/render_area.hpp"
#include "api/render_solution.hpp"
#include "api/verdicts.hpp"
#include "node/identity/endorsements.hpp"
#include "node/service/unready_reason.hpp"
#include "node/settings/charter.hpp"

namespace tieline::api {
namespace {

using SharedSolution = std::shared_ptr<const node::Solution>;

constexpr std::chrono::seconds longest_wait(600);
constexpr Duration heartbeat_period = std::chrono::seconds(5);
/// For an event that a sibling has already sent.
constexpr Duration catching_up_wait = std::chrono::seconds(2);
/// Reads under way beyond one for each thread, since some wait for the disk or a sibling.
constexpr std::size_t spare_reads = 2;

node::ModelFiles read_model_files(const std::string& body) {
  using Json = nlohmann::json;
  constexpr const char* form = R"(the body must be JSON of the form {"case": TEXT, "contingencies": TEXT})";
  const auto flat = [&](int depth, Json::parse_event_t event, Json& /*parsed*/) {
    if (event == Json::parse_event_t::array_start || (event == Json::parse_event_t::object_start && depth > 0)) {
      throw InputError(form);
    }
    return true;
  };
  Json json = Json::parse(body, flat, false);
  if (!json.is_object() || !json.contains("case")) {
    throw InputError(form);
  }
  node::ModelFiles files;
  for (const auto& [name, value] : json.items()) {
    std::string* text = name == "case"                 ? &files.case_text
                        : name == "case_name"          ? &files.case_name
                        : name == "contingencies"      ? &files.outages_text.emplace()
                        : name == "contingencies_name" ? &files.outages_name
                                                       : nullptr;
    if (text == nullptr || !value.is_string()) {
      throw InputError(fmt::format("{}, but \"{}\" is {}", form, name, text == nullptr ? "unknown" : "not text"));
    }
    *text = std::move(value.get_ref<std::string&>());
  }
  return files;
}

std::map<std::string, std::uint64_t> read_ranks(const std::string& body) {
  using Json = nlohmann::json;
  constexpr const char* form = R"(the body must be JSON of the form {"ranks": {VERSION: RANK}})";
  const auto shallow = [&](int depth, Json::parse_event_t /*event*/, Json& /*parsed*/) {
    if (depth > 2) {
      throw InputError(form);
    }
    return true;
  };
  const Json json = Json::parse(body, shallow, false);
  if (!json.contains("ranks") || json.size() != 1 || !json["ranks"].is_object() ||
      !std::all_of(json["ranks"].begin(), json["ranks"].end(), std::mem_fn(&Json::is_number_unsigned))) {
    throw InputError(form);
  }
  return json["ranks"];
}

std::optional<peer::Amendment> lawful_amendment(const node::FederationConfig& present,
                                                const node::FederationConfig& next) {
  try {
    return node::move_to(present, next).amendment;
  } catch (const InputError&) {
    return std::nullopt;
  }
}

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

node::Refusal too_many_violations(std::size_t count) {
  return {node::Obstacle::too_large,
          fmt::format("this solution has {} violations here after outages, and one answer lists at most {}; check the "
                      "units of the ratings and voltage limits. Each outage's view lists its own, and the list "
                      "base_violations those of the base case",
                      count, node::most_listed_violations)};
}

Calls::Queues::Queues(const Server::Context& context)
    : reader_tasks(std::make_shared<ReadQueue>(context.runtime, 1)),
      computed_reads(std::make_shared<ReadQueue>(context.runtime, context.config.threads + spare_reads)) {}

Calls::Calls(const Server::Context& context, const Queues& queues)
    : service_(context.service),
      runtime_(context.runtime),
      post_(context.post),
      metrics_(context.metrics),
      certificates_(context.certificates),
      machine_warnings_(context.machine_warnings),
      disk_(context.disk),
      disputes_(context.disputes),
      trust_if_pending_(context.trust_if_pending),
      identity_(identity_of(context.config)),
      config_(context.config),
      reader_tasks_(queues.reader_tasks),
      computed_reads_(queues.computed_reads),
      solutions_(runtime_, 3),
      areas_(runtime_, 1) {}

void Calls::post_read(node::Wanted wanted, Task task) {
  post_([tasks = reader_tasks_, wanted = std::move(wanted), task = std::move(task)] {
    if (const auto queue = tasks.lock()) {
      queue->add(wanted, [task](const Task& finished) {
        task();
        finished();
      });
    }
  });
}

void Calls::in_turn(node::Wanted wanted, node::Answered<Text> done, std::function<void(node::Answered<Text>)> compute) {
  const auto queue = computed_reads_.lock();
  if (!queue) {
    return;
  }
  queue->add(std::move(wanted), [done = std::move(done), compute = std::move(compute)](const Task& finished) {
    compute([done, finished](node::Answer<Text> answer) {
      done(std::move(answer));
      finished();
    });
  });
}

void Calls::health(Request& request, const Respond& respond) {
  const auto check = request.query.flag("synced").value_or(false) ? &node::ClientService::check_synced
                                                                  : &node::ClientService::check_health;
  (service_.*check)([self = shared_from_this(), respond](std::optional<node::UnreadyReason> unready_reason) {
    Response response;
    if (unready_reason) {
      response = failure(node::not_caught_up());
      for (const std::string& dispute : self->disputes_()) {
        unready_reason->message = fmt::format("{}; {}", dispute, unready_reason->message);
      }
    }
    response.start = render_health(unready_reason, self->service_.position(), self->identity_.membership);
    respond(std::move(response));
  });
}

void Calls::recover(Request& request, const Respond& respond) {
  const bool accepted = request.query.flag("accept_loss").value_or(false);
  or_refuse<node::Override>(respond, [&](const node::Override& result) {
    if (accepted) {
      certificates_.vouch_for_all();
      spdlog::warn("event=override passed_over={}", node::names_of(result.passed_over, identity_.membership));
    }
    respond({.start = render_override(result, accepted, identity_)});
  })(service_.override_wait(!accepted, certificates_.kept_waiting()));
}

void Calls::metrics(Request& /*request*/, const Respond& respond) {
  service_.check_health([self = shared_from_this(), respond](const std::optional<node::UnreadyReason>& unready_reason) {
    self->service_.newest_known(
        [self, respond, healthy = !unready_reason](const node::Answer<node::SolutionRead>& answer) {
          const auto* read = std::get_if<node::SolutionRead>(&answer);
          const std::string verdicts = read != nullptr ? render_verdict_metrics(read->solution->assessment) : "";
          const auto send = [=](const std::string& alarms) {
            respond({.content_type = "text/plain; version=0.0.4; charset=utf-8",
                     .start = self->metrics_(healthy) + verdicts + alarms});
          };
          read != nullptr ? self->alarm_metrics(*read->solution, send) : send("");
        });
  });
}

void Calls::status(Request& /*request*/, const Respond& respond) {
  service_.overview([self = shared_from_this(), respond](const node::Overview& overview) {
    self->config_.certificate_pem = self->certificates_.own();
    self->identity_.certificate_ends = node::expiry(self->config_.certificate_pem);
    self->identity_.certificate_due = node::renewal_due(self->config_.certificate_pem);
    std::vector<std::string> warnings = self->disputes_();
    std::ranges::move(self->machine_warnings_(), std::back_inserter(warnings));
    respond({.status = overview.healthy ? 200U : 503U,
             .start = render_status(overview, self->identity_, self->runtime_.wall_time(), warnings, self->disk_())});
  });
}

void Calls::model_ranks(Request& /*request*/, const Respond& respond) {
  service_.model_ranks(or_refuse<store::RankedModels>(
      respond, [respond](const store::RankedModels& models) { respond({.start = render_ranks(models)}); }));
}

void Calls::raise_ranks(Request& request, const Respond& respond) {
  service_.raise_ranks(read_ranks(request.body),
                       or_refuse<store::RankedModels>(respond, [respond](const store::RankedModels& models) {
                         respond({.start = render_ranks(models)});
                       }));
}

void Calls::register_model(Request& request, const Respond& respond) {
  auto answer = [respond](const node::Registration& saved) { respond({.start = render_registration(saved)}); };
  auto save = [self = shared_from_this(), respond, answer, wanted = request.wanted,
               rank = request.query.count("rank")](node::ModelFiles files) {
    files.rank = rank;
    files.wanted = wanted;
    self->service_.register_model(std::move(files), or_refuse<node::Registration>(respond, answer));
  };
  node::compute_answer(
      runtime_, Urgency::read, [body = std::move(request.body)] { return read_model_files(body); },
      or_refuse<node::ModelFiles>(respond, std::move(save)));
}

void Calls::approve(Request& request, const Respond& respond) {
  const bool dry_run = request.query.flag("dry_run").value_or(false);
  const node::FederationConfig next = node::parse_federation(request.body, "the amendment");
  const Membership& present = federation_.membership;
  // Only then is this replica's charter known to be the ledger's.
  if (!service_.healthy()) {
    // The centers that it waits for may have their certificates from the very authorities that this brings.
    if (const auto amendment = lawful_amendment(federation_, next); amendment && !dry_run) {
      trust_if_pending_(*amendment);
    }
    respond(failure(node::not_caught_up()));
    return;
  }
  if (node::charter_text(next) == node::charter_text(federation_)) {
    respond({.start = render_approval(present.revision, {}, {}, present)});
    return;
  }
  const node::Motion motion = node::move_to(federation_, next);
  certificates_.require_valid_under(next);
  const CenterId own = identity_.self.center;
  const Center* after = next.membership.find(own);
  const bool grows = after != nullptr && after->replicas > present.at(own).replicas;
  service_.approve({.amendment = motion.amendment,
                    .endorsement = node::endorse(config_, next),
                    .grows_here = grows,
                    .dry_run = dry_run,
                    .physics = next.settings.physics},
                   or_refuse<std::vector<CenterId>>(respond, [respond, motion, present](const auto& awaited) {
                     respond({.start = render_approval(motion.amendment.revision(), motion.changes, awaited, present)});
                   }));
}

void Calls::charter(Request& /*request*/, const Respond& respond) {
  if (!service_.healthy()) {
    respond(failure(node::not_caught_up()));
    return;
  }
  JsonWriter json;
  respond({.start = json.object([&] { json.field("charter", node::charter_text(federation_)); }).take()});
}

void Calls::retire(Request& request, const Respond& respond) {
  const std::optional<node::Certified> certified = node::identify(federation_, request.body);
  const bool is_own = certified && certified->replica.center == identity_.self.center;
  const auto standing = is_own ? certificates_.note(request.body) : std::nullopt;
  if (!standing) {
    throw InputError("the body must be a replica's certificate from this center's authority, and valid by now");
  }
  if (standing->retired) {
    respond(failure({node::Obstacle::conflict, "this certificate is retired itself, by a more recent one"}));
    return;
  }
  JsonWriter json;
  respond({.start = json.object([&] { json.field("replica", standing->replica.index); }).take()});
}

void Calls::extend(Request& request, const Respond& respond) {
  // One for a newer key would retire this replica's own.
  if (!node::key_matches({request.body, config_.private_key_pem})) {
    respond(failure(
        {node::Obstacle::conflict,
         "the body is no certificate for the key that this replica runs with; give it its new keys, and restart it"}));
    return;
  }
  if (!certificates_.note(request.body)) {
    throw InputError("the body must be a certificate from this center's authority");
  }
  JsonWriter json;
  respond(
      {.start =
           json.object([&] { json.field("valid_until", format_time(*node::expiry(certificates_.own()))); }).take()});
}

void Calls::submit(Request& request, const Respond& respond) {
  const SnapshotId snapshot = parse_snapshot_id(request.id);
  const std::optional<WallTime> measured_at = request.query.time("measured_at");
  if (!measured_at) {
    throw InputError("measured_at is required: when the readings were taken, such as 2026-01-31T12:00:00Z");
  }
  service_.submit({.snapshot = snapshot,
                   .measured_at = *measured_at,
                   .model_version = request.query.text("model_version"),
                   .partial = request.query.flag("partial").value_or(false),
                   .text = std::move(request.body)},
                  or_refuse<std::string>(respond, [respond, snapshot](const std::string& version) {
                    JsonWriter json;
                    json.object([&] { json.field("snapshot", raw(snapshot)).field("model_version", version); });
                    respond({.start = json.take()});
                  }));
}

void Calls::snapshot(Request& request, const Respond& respond) {
  service_.snapshot(parse_snapshot_id(request.id),
                    request.query.seconds("wait", longest_wait).value_or(Duration::zero()), request.wanted,
                    or_refuse<node::SnapshotState>(respond, [self = shared_from_this(), respond](const auto& state) {
                      respond({.start = render_state(state, self->identity_.membership)});
                    }));
}

void Calls::read(const Request& request, const Respond& respond, Render render) {
  const bool allow_stale = request.query.flag("allow_stale").value_or(false);
  auto answer = [self = shared_from_this(), respond, render = std::move(render)](const node::SolutionRead& read) {
    render(
        read.solution, or_refuse<Text>(respond, [self, respond, read](Text members) {
          JsonWriter json;
          json.field("age_s", self->service_.age_s(read.solution->record)).field("possibly_stale", read.possibly_stale);
          respond({.start = fmt::format("{{{},", json.take()), .rest = std::move(members)});
        }));
  };
  if (request.id == "latest") {
    service_.latest(allow_stale, or_refuse<node::SolutionRead>(respond, std::move(answer)));
  } else {
    service_.solution(parse_snapshot_id(request.id), allow_stale,
                      or_refuse<node::SolutionRead>(respond, std::move(answer)));
  }
}

void Calls::solution(Request& request, const Respond& respond) {
  // Publish latency ends with this answer. It takes under a millisecond, so it does not queue for a compute thread.
  read(request, respond, [self = shared_from_this()](const SharedSolution& solution, node::Answered<Text> done) {
    const auto render = [&](const node::Answered<Text>& rendered) {
      rendered(share(render_solution(*solution, self->identity_.membership)));
    };
    self->solutions_.get(solution->digest, render, std::move(done));
  });
}

void Calls::contingencies(Request& request, const Respond& respond) {
  const OutageFilter filter = read_outage_filter(request.query, identity_.membership);
  read(request, respond,
       [self = shared_from_this(), filter, wanted = request.wanted](const SharedSolution& solution,
                                                                    node::Answered<Text> done) {
         if (auto lack = lack_of(filter.stage, *solution)) {
           done(std::move(*lack));
           return;
         }
         auto render = [self, solution, filter] {
           return share(render_contingencies(*solution, filter, self->identity_.membership));
         };
         self->in_turn(wanted, std::move(done), [self, render](node::Answered<Text> rendered) {
           node::compute_answer(self->runtime_, Urgency::read, render, std::move(rendered));
         });
       });
}

void Calls::area(Request& request, const Respond& respond) {
  const AreaChoice choice = read_area_choice(request.query);
  read(request, respond,
       [self = shared_from_this(), choice, wanted = request.wanted](const SharedSolution& solution,
                                                                    node::Answered<Text> done) {
         if (auto lack = lack_of(choice.stage, *solution)) {
           done(std::move(*lack));
           return;
         }
         const auto load = [self, solution, choice](const node::Answered<Text>& loaded) {
           auto render = [self, solution, choice, loaded](const node::AreaRead& area) {
             if (area.report->unlisted_violations > 0 && choice.has("violations")) {
               loaded(too_many_violations(area.report->unlisted_violations));
               return;
             }
             auto work = [=] { return share(render_area(*solution, area, choice, self->identity_.membership)); };
             node::compute_answer(self->runtime_, Urgency::read, std::move(work), loaded);
           };
           auto next = node::then<node::AreaRead>(loaded, std::move(render));
           const auto key = stored_key(choice.outage, choice.stage, solution->assessment);
           key&& choice.last_state ? self->service_.last_state(solution, *key, std::move(next))
                                   : self->service_.area(solution, key, std::move(next));
         };
         // Everyone reads the whole base case; other choices seldom repeat.
         if (choice.outage || choice.lists || choice.stage == Stage::settled) {
           self->in_turn(wanted, std::move(done), load);
         } else if (self->areas_.has(solution->digest)) {
           self->areas_.get(solution->digest, load, std::move(done));
         } else {
           self->in_turn(wanted, std::move(done), [self, solution, load](node::Answered<Text> loaded) {
             self->areas_.get(solution->digest, load, std::move(loaded));
           });
         }
       });
}

void Calls::area_case(Request& request, const Respond& respond) {
  const AreaChoice choice = read_area_choice(request.query);
  read(request, respond,
       [self = shared_from_this(), choice, wanted = request.wanted](const SharedSolution& solution,
                                                                    node::Answered<Text> answer) {
         if (auto lack = lack_of(choice.stage, *solution)) {
           answer(std::move(*lack));
           return;
         }
         self->in_turn(wanted, std::move(answer), [self, solution, choice](const node::Answered<Text>& done) {
           auto render = [self, solution, choice, done](const node::AreaRead& area) {
             auto work = [=] { return share(render_case(*solution, area, choice, self->identity_.membership)); };
             node::compute_answer(self->runtime_, Urgency::read, std::move(work), done);
           };
           self->service_.area(solution, stored_key(choice.outage, choice.stage, solution->assessment),
                               node::then<node::AreaRead>(done, std::move(render)));
         });
       });
}

void Calls::events(Request& request, const Respond& respond) {
  const ledger::Slot last = request.last_event_id ? slot_of_event(*request.last_event_id) : service_.position();
  const auto open = [=, self = shared_from_this(), given = request.last_event_id,
                     with_alarms = request.query.flag("alarms").value_or(false),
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
    // An id with no data fires no event, but a standard client resumes from it if the stream breaks before the first.
    respond(self->event_piece(given ? "" : fmt::format("id: {}\n\n", id), last, with_alarms, wanted));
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

Response Calls::event_piece(std::string text, ledger::Slot last, bool with_alarms, const node::Wanted& wanted) {
  auto more = [self = shared_from_this(), last, with_alarms, wanted](const Respond& respond) {
    auto answer = [=](const std::vector<node::SnapshotState>& states) {
      std::vector<SnapshotId> solved;
      for (const node::SnapshotState& state : states) {
        if (with_alarms && state.stage == node::SnapshotState::Stage::published) {
          solved.push_back(state.snapshot);
        }
      }
      self->summaries(std::move(solved), heartbeat_period, [=](const auto& summaries) {
        ledger::Slot sent = last;
        std::string events =
            render_events(states, with_alarms ? &summaries : nullptr, self->identity_.membership, sent);
        respond(self->event_piece(std::move(events), sent, with_alarms, wanted));
      });
    };
    self->post_read(wanted, [=] {
      self->service_.outcomes(last, heartbeat_period, or_refuse<std::vector<node::SnapshotState>>(respond, answer));
    });
  };
  return {.content_type = "text/event-stream",
          .start = text.empty() ? ": no new outcome yet\n\n" : std::move(text),
          .headers = {{"X-Accel-Buffering", "no"}},  // Or nginx holds events back until its buffer is full.
          .more = std::move(more)};
}

}  // namespace tieline::api
