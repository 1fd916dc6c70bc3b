#include "api/studies/calls.hpp"

#include <fmt/format.h>

#include <ranges>

#include "api/calls.hpp"
#include "api/render_area.hpp"
#include "api/render_solution.hpp"
#include "api/studies/differences.hpp"
#include "api/studies/relief.hpp"
#include "api/studies/render.hpp"
#include "api/studies/request.hpp"
#include "node/service/area_read.hpp"

namespace tieline::api {
namespace {

constexpr std::uint64_t usually_listed = 100;

WallTime forecast_time(const Request& request) {
  const std::optional<WallTime> time = request.query.time("for");
  if (!time) {
    throw InputError("for is required: the time that the readings are forecast for, such as 2026-01-31T18:00:00Z");
  }
  return *time;
}

study::Turn turn_of(const Request& request) {
  return {request.query.count("rank"), request.allowed};
}

/// Other centers see it, and must not be able to confirm a guess at the changes.
study::StudyId id_of_call(const std::string& center_key, const std::string& key, const std::string& body) {
  const Digest digest = Digest::keyed(center_key, "study " + Digest::of(body).bytes() + key);
  return parse_study_id(digest.hex().substr(0, 2 * sizeof(study::StudyId)));
}

node::Answered<std::uint64_t> tell_rank(const Respond& respond) {
  return or_refuse<std::uint64_t>(respond, [respond](std::uint64_t rank) { respond(with_only("next_rank", rank)); });
}

}  // namespace

StudyCalls::StudyCalls(const Server::Context& context, std::weak_ptr<ReadQueue> computed_reads,
                       std::weak_ptr<ReadRoom> room)
    : studies_(*context.studies),
      service_(context.service),
      runtime_(context.runtime),
      center_(context.config.self.center),
      center_key_(context.config.center_key),
      membership_(context.config.federation.membership),
      computed_reads_(std::move(computed_reads)),
      room_(std::move(room)) {}

void StudyCalls::start(Request& request, const Respond& respond) {
  auto answer = [self = shared_from_this(), respond](const study::Study& study) {
    JsonWriter json;
    json.object(
        [&] { write_study(json, study, nullptr, self->runtime_.wall_time(), self->center_, self->membership_); });
    respond({.start = json.take()});
  };
  auto start = [self = shared_from_this(), respond, answer](node::StudyRequest asked) {
    self->studies_.start(std::move(asked), or_refuse<study::Study>(respond, answer));
  };
  node::compute_answer(
      runtime_, Urgency::read,
      [self = shared_from_this(), body = std::move(request.body), key = request.query.text("key"),
       wanted = request.wanted]() -> node::Answer<node::StudyRequest> {
        if (!wanted()) {
          return node::given_up();
        }
        node::StudyRequest asked = read_study_request(body, self->membership_, self->center_);
        if (key) {
          asked.id = id_of_call(self->center_key_, *key, body);
        }
        return asked;
      },
      or_refuse<node::StudyRequest>(respond, std::move(start)));
}

void StudyCalls::list(Request& request, const Respond& respond) {
  const auto is_wanted = [snapshot = request.query.count("snapshot"), advisory = request.query.flag("advisory"),
                          shared = request.query.flag("shared")](const study::Study& study) {
    return (!snapshot || *snapshot == study.order->snapshot()) && (!advisory || *advisory == study.is_advisory()) &&
           (!shared || *shared == study.order->has_title());
  };
  const std::uint64_t limit = request.query.count("limit").value_or(usually_listed);
  const auto answer = [self = shared_from_this(), respond, is_wanted, limit](const std::vector<study::Study>& all) {
    JsonWriter json;
    json.object([&] {
      json.objects("studies", all | std::views::filter(is_wanted) | std::views::take(limit),
                   [&](const study::Study& study) {
                     write_study(json, study, nullptr, self->runtime_.wall_time(), self->center_, self->membership_);
                   });
    });
    respond({.start = json.take()});
  };
  studies_.list(or_refuse<std::vector<study::Study>>(respond, answer));
}

void StudyCalls::state(Request& request, const Respond& respond) {
  const auto answer = [self = shared_from_this(), respond](const study::Study& study, const SharedResult& result) {
    JsonWriter json;
    json.object(
        [&] { write_study(json, study, result.get(), self->runtime_.wall_time(), self->center_, self->membership_); });
    respond({.start = json.take()});
  };
  const auto found = [self = shared_from_this(), respond, answer](const study::Study& study) {
    study.is_done() ? self->studies_.result(study, or_refuse<SharedResult>(respond, std::bind_front(answer, study)))
                    : answer(study, nullptr);
  };
  studies_.find(parse_study_id(request.id), request.query.seconds("wait", longest_wait).value_or(Duration()),
                or_refuse<study::Study>(respond, found));
}

void StudyCalls::read(const Request& request, const Respond& respond, const Render& render) {
  const auto in_turn = [self = shared_from_this(), respond, render,
                        wanted = request.wanted](const study::Study& study) {
    const auto answer = or_refuse<Text>(respond, [self, respond, study](Text members) {
      JsonWriter json;
      write_study_marks(json, study, self->runtime_.wall_time(), self->center_, self->membership_);
      json.field("possibly_stale", false);
      respond({.start = fmt::format("{{{},", json.take()), .rest = std::move(members)});
    });
    compute_in_turn(self->computed_reads_, wanted, answer, [self, study, render](const node::Answered<Text>& done) {
      self->studies_.result(study, node::then<SharedResult>(done, [self, render, done](const SharedResult& result) {
                              within_memory<Text>(self->room_, node::bytes_to_read(*result->solver, result->results),
                                                  done, std::bind_front(render, result));
                            }));
    });
  };
  const auto found = [self = shared_from_this(), respond, in_turn](const study::Study& study) {
    if (!study.is_done()) {
      respond(failure({study.has_failed() ? node::Obstacle::conflict : node::Obstacle::unavailable,
                       fmt::format("study {} has no results: {}", node::study_name(study.id()),
                                   describe_lack(study, self->membership_))}));
    } else {
      in_turn(study);
    }
  };
  studies_.find(parse_study_id(request.id), study::end_heard_within, or_refuse<study::Study>(respond, found));
}

void StudyCalls::compute(std::function<std::string()> text, const node::Answered<Text>& done) {
  node::compute_answer(runtime_, Urgency::read, [text = std::move(text)] { return share(text()); }, done);
}

void StudyCalls::contingencies(Request& request, const Respond& respond) {
  const OutageFilter filter = read_outage_filter(request.query, membership_, Provenance::advisory);
  read(request, respond, [self = shared_from_this(), filter](const SharedResult& result, const auto& done) {
    if (auto lack = lack_of(filter.stage, result->solution)) {
      done(std::move(*lack));
      return;
    }
    self->compute(
        [=] { return render_contingencies(result->solution, filter, self->membership_, provenance_of(result->study)); },
        done);
  });
}

void StudyCalls::area(Request& request, const Respond& respond) {
  const AreaChoice asked = read_area_choice(request.query);
  read(request, respond, [self = shared_from_this(), asked](const SharedResult& result, const auto& done) {
    if (auto lack = lack_of(asked.stage, result->solution)) {
      done(std::move(*lack));
      return;
    }
    AreaChoice choice = asked;
    choice.provenance = provenance_of(result->study);
    choice.is_as_measured = !study::has_changes(*result->study.order) && !result->study.order->has_forecast_for_us();
    const auto render = [self, result, choice, done](const node::AreaRead& area) {
      if (area.report->unlisted_violations > 0 && choice.has("violations")) {
        done(node::Refusal{
            node::Obstacle::too_large,
            fmt::format("this study has {} violations here, and one answer lists at most {}; each "
                        "outage's view lists its own, and the list base_violations those of the base case",
                        area.report->unlisted_violations, node::most_listed_violations)});
      } else {
        self->compute([=] { return render_area(result->solution, area, choice, self->membership_); }, done);
      }
    };
    self->studies_.area(result, stored_key(choice.outage, choice.stage, result->solution.assessment),
                        choice.last_state ? peer::REASON_COLLAPSE : peer::REASON_NONE,
                        node::then<node::AreaRead>(done, render));
  });
}

void StudyCalls::solution_to_compare(std::optional<SnapshotId> chosen, SnapshotId snapshot,
                                     const node::Answered<node::SolutionRead>& done) {
  service_.solution(chosen.value_or(snapshot), false, [self = shared_from_this(), chosen, done](auto answer) {
    const auto* refusal = std::get_if<node::Refusal>(&answer);
    const bool is_unpublished = !chosen && refusal != nullptr && refusal->obstacle == node::Obstacle::not_found;
    is_unpublished ? self->service_.latest(false, done) : done(std::move(answer));
  });
}

void StudyCalls::differences(Request& request, const Respond& respond) {
  const Stage stage = read_stage(request.query);
  const std::uint64_t limit = request.query.count("limit").value_or(usually_listed);
  const std::optional<std::string> named = request.query.text("solution");
  const auto chosen = named ? std::optional(parse_snapshot_id(*named)) : std::nullopt;
  read(request, respond, [=, self = shared_from_this()](const SharedResult& result, const node::Answered<Text>& done) {
    const auto compare = [=](const node::SolutionRead& published, const node::AreaRead& before,
                             const node::AreaRead& now) {
      const auto render = [=] {
        const std::shared_ptr<const node::Solution> studied(result, &result->solution);
        return render_differences(std::make_shared<const Findings>(studied, now, stage),
                                  std::make_shared<const Findings>(published.solution, before, stage),
                                  provenance_of(result->study), limit, self->membership_);
      };
      self->compute(render, done);
    };
    const auto read_studied = [=](const node::SolutionRead& published, const node::AreaRead& before) {
      self->studies_.area(result, {}, {},
                          node::then<node::AreaRead>(done, std::bind_front(compare, published, before)));
    };
    const auto read_published = [=](const node::SolutionRead& published) {
      for (const node::Solution* each : {&result->solution, published.solution.get()}) {
        if (auto lack = lack_of(stage, *each)) {
          done(std::move(*lack));
          return;
        }
      }
      self->service_.area(published.solution, {},
                          node::then<node::AreaRead>(done, std::bind_front(read_studied, published)));
    };
    self->solution_to_compare(chosen, SnapshotId{result->study.order->snapshot()},
                              node::then<node::SolutionRead>(done, read_published));
  });
}

void StudyCalls::relief(Request& request, const Respond& respond) {
  read(request, respond, [self = shared_from_this()](const SharedResult& result, const node::Answered<Text>& done) {
    node::compute_answer(
        self->runtime_, Urgency::read, [self, result] { return render_relief(*result, self->membership_); }, done);
  });
}

void StudyCalls::set_forecast(Request& request, const Respond& respond) {
  const WallTime time = forecast_time(request);
  studies_.set_forecast(time, std::move(request.body), turn_of(request),
                        or_refuse<std::monostate>(
                            respond, [respond, time](auto) { respond(with_only("forecast_for", format_time(time))); }));
}

void StudyCalls::forecast_rank(Request& request, const Respond& respond) {
  studies_.next_rank(forecast_time(request), tell_rank(respond));
}

void StudyCalls::advisory_rank(Request& /*request*/, const Respond& respond) {
  studies_.next_rank(std::nullopt, tell_rank(respond));
}

void StudyCalls::advisories(Request& /*request*/, const Respond& respond) {
  studies_.advisories(or_refuse<bool>(respond, [respond](bool wanted) { respond(with_only("every_cycle", wanted)); }));
}

void StudyCalls::set_advisories(Request& request, const Respond& respond) {
  const bool wanted = read_advisory_setting(request.body);
  studies_.set_advisories(wanted, turn_of(request), or_refuse<std::monostate>(respond, [respond, wanted](auto) {
                            respond(with_only("every_cycle", wanted));
                          }));
}

}  // namespace tieline::api
