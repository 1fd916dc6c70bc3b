// The calls that read one solution.

#include <fmt/format.h>

#include "api/calls.hpp"
#include "api/render_area.hpp"
#include "api/render_solution.hpp"

namespace tieline::api {
namespace {

using SharedSolution = std::shared_ptr<const node::Solution>;

/// Empty for the whole base case.
std::string name_of(const AreaChoice& choice) {
  if (!choice.outage && !choice.lists && choice.stage == Stage::instant) {
    return "";
  }
  return fmt::format("{}/{}/{}/{}", choice.outage ? std::to_string(raw(*choice.outage)) : "", choice.last_state,
                     static_cast<int>(choice.stage),
                     choice.lists ? fmt::format("={}", fmt::join(*choice.lists, ",")) : "");
}

}  // namespace

node::Refusal too_many_violations(std::size_t count) {
  return {node::Obstacle::too_large,
          fmt::format("this solution has {} violations here after outages, and one answer lists at most {}; check the "
                      "units of the ratings and voltage limits. Each outage's view lists its own, and the list "
                      "base_violations those of the base case",
                      count, node::most_listed_violations)};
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
         compute_in_turn(self->computed_reads_, wanted, std::move(done), [self, render](node::Answered<Text> rendered) {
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
         const auto build = [self, solution, choice](const node::Answered<Text>& loaded) {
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
         const auto load = [self, solution, build](const node::Answered<Text>& loaded) {
           within_memory<Text>(self->room_, SnapshotId{solution->record.snapshot()}, loaded, build);
         };
         const std::pair key(solution->digest, name_of(choice));
         auto& answers = key.second.empty() ? self->areas_ : self->chosen_areas_;
         const auto share_answer = [&answers, key, load](node::Answered<Text> loaded) {
           answers.get(key, load, std::move(loaded));
         };
         answers.has(key) ? share_answer(std::move(done))
                          : compute_in_turn(self->computed_reads_, wanted, std::move(done), share_answer);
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
         self->compute_part(
             *solution, wanted, std::move(answer), [self, solution, choice](const node::Answered<Text>& done) {
               auto render = [self, solution, choice, done](const node::AreaRead& area) {
                 auto work = [=] { return share(render_case(*solution, area, choice, self->identity_.membership)); };
                 node::compute_answer(self->runtime_, Urgency::read, std::move(work), done);
               };
               self->service_.area(solution, stored_key(choice.outage, choice.stage, solution->assessment),
                                   node::then<node::AreaRead>(done, std::move(render)));
             });
       });
}

}  // namespace tieline::api
