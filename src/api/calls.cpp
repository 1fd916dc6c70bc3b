#include "api/calls.hpp"

#include <fmt/format.h>

#include "api/connection_table.hpp"
#include "api/constraints/desk.hpp"
#include "api/json_writer.hpp"
#include "api/render_solution.hpp"
#include "api/verdicts.hpp"
#include "node/runtime/limits.hpp"
#include "node/service/unready_reason.hpp"

namespace tieline::api {
namespace {

/// Reads under way beyond one for each thread, since some wait for the disk or a sibling.
constexpr std::size_t spare_reads = 2;

}  // namespace

Calls::Queues::Queues(const Server::Context& context)
    : reader_tasks(std::make_shared<ReadQueue>(context.runtime, 1)),
      computed_reads(std::make_shared<ReadQueue>(context.runtime, context.config.threads + spare_reads)),
      large_models(std::make_shared<ReadQueue>(context.runtime, 1)),
      room(std::make_shared<ReadRoom>(context.service, context.runtime, context.config.threads + spare_reads,
                                      std::min(most_held_bytes, node::available_bytes() / 4))) {}

Calls::Calls(const Server::Context& context, const Queues& queues)
    : service_(context.service),
      runtime_(context.runtime),
      post_(context.post),
      metrics_(context.metrics),
      certificates_(context.certificates),
      machine_warnings_(context.machine_warnings),
      disk_(context.disk),
      disputes_(context.disputes),
      identity_(identity_of(context.config)),
      config_(context.config),
      reader_tasks_(queues.reader_tasks),
      computed_reads_(queues.computed_reads),
      large_models_(queues.large_models),
      room_(queues.room),
      solutions_(runtime_, 3),
      areas_(runtime_, 1),
      chosen_areas_(runtime_, 1),
      live_lists_(runtime_, 3),
      desk_(context.replica != nullptr ? Desk::start(*context.replica, service_, *context.studies) : nullptr) {}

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

void compute_in_turn(const std::weak_ptr<ReadQueue>& reads, node::Wanted wanted, node::Answered<Text> done,
                     std::function<void(node::Answered<Text>)> compute) {
  const auto queue = reads.lock();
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

void Calls::compute_part(const node::Solution& solution, node::Wanted wanted, node::Answered<Text> done,
                         ReadRoom::Compute<Text> compute) {
  const SnapshotId snapshot{solution.record.snapshot()};
  compute_in_turn(computed_reads_, std::move(wanted), std::move(done),
                  [room = room_, snapshot, compute = std::move(compute)](const node::Answered<Text>& computed) {
                    within_memory<Text>(room, snapshot, computed, compute);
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

void Calls::metrics(Request& /*request*/, const Respond& respond) {
  service_.check_health([self = shared_from_this(), respond](const std::optional<node::UnreadyReason>& unready_reason) {
    self->service_.newest_known(
        [self, respond, healthy = !unready_reason](const node::Answer<node::SolutionRead>& answer) {
          // The rules take the worst of all replicas, so one that is left behind would keep an alert firing.
          const auto* read = healthy ? std::get_if<node::SolutionRead>(&answer) : nullptr;
          const std::string verdicts = read != nullptr ? render_verdict_metrics(read->solution->assessment) : "";
          const auto send = [=, first = std::make_shared<std::optional<std::string>>()](const std::string& part) {
            if (const std::optional<std::string> other = std::exchange(*first, part)) {
              respond({.content_type = "text/plain; version=0.0.4; charset=utf-8",
                       .start = self->metrics_(healthy) + verdicts + *other + part});
            }
          };
          read != nullptr ? self->alarm_metrics(*read->solution, send) : send("");
          healthy ? self->constraint_metrics(send) : send("");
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

node::SnapshotFile submission_in(const Request& request) {
  const SnapshotId snapshot = parse_snapshot_id(request.id);
  const std::optional<WallTime> measured_at = request.query.time("measured_at");
  if (!measured_at) {
    throw InputError("measured_at is required: when the readings were taken, such as 2026-01-31T12:00:00Z");
  }
  return {.snapshot = snapshot,
          .measured_at = *measured_at,
          .model_version = request.query.text("model_version"),
          .partial = request.query.flag("partial").value_or(false)};
}

void Calls::submit(Request& request, const Respond& respond) {
  node::SnapshotFile file = submission_in(request);
  const SnapshotId snapshot = file.snapshot;
  file.text = std::move(request.body);
  file.lacks_room = request.lacks_room;
  service_.submit(std::move(file), or_refuse<std::string>(respond, [respond, snapshot](const std::string& version) {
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

}  // namespace tieline::api
