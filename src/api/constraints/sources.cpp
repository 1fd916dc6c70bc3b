#include "api/constraints/sources.hpp"

#include <algorithm>

#include "node/replica.hpp"
#include "node/service/study_service.hpp"

namespace tieline::api {
namespace {

using namespace std::chrono_literals;
using node::Answered;
using node::Obstacle;
using node::Refusal;
using node::then;

/// A sibling may have taken an estimate a moment before this replica gets its results.
constexpr Duration results_awaited_for = 2s;
/// Longer than a cycle, since every acknowledgement and every scrape reads the latest again.
constexpr Duration constraints_kept_for = 100s;
/// A center's first book reaches back so far.
constexpr Duration first_span = 10min;
constexpr std::size_t longest_backlog = 2880;

std::int64_t measured_at_us(const google::protobuf::RepeatedPtrField<peer::SealedArea>& areas, CenterId center) {
  const auto own = std::ranges::find(areas, raw(center), &peer::SealedArea::center);
  return own == areas.end() ? 0 : own->measured_at_us();
}

}  // namespace

Sources::Sources(node::Replica& replica, node::ClientService& service, node::StudyService& studies)
    : replica_(replica),
      service_(service),
      studies_(studies),
      runtime_(replica.runtime()),
      constraints_(runtime_, 2, constraints_kept_for) {}

void Sources::find_new(Shared<AlarmBook> book, bool allow_stale, Answered<std::deque<AlarmSource>> done) {
  go_on(std::make_shared<Search>(Search{std::move(book), allow_stale, std::move(done)}));
}

void Sources::go_on(const std::shared_ptr<Search>& search) {
  using Listed = std::vector<node::ListedSolution>;
  const auto& found = search->found;
  const node::SolutionRange range{.before = found.empty() ? std::nullopt : std::optional(found.front().snapshot),
                                  .limit = found.size() + 2,
                                  .allow_stale = search->allows_stale || !found.empty()};
  service_.list_solutions(
      range, then<Listed>(search->done, [self = shared_from_this(), search, range](const Listed& listed) {
        const bool are_new = std::ranges::all_of(listed, std::bind_front(&Search::keep_if_new, search));
        are_new&& listed.size() == range.limit ? self->go_on(search) : search->done(self->with_estimates(*search));
      }));
}

bool Sources::Search::keep_if_new(const node::ListedSolution& listed) {
  const AlarmSource& taken = book->solution();
  // After a restore of every center, the book may be of a history that is lost.
  const bool is_of_another_history = found.empty() && !allows_stale && listed.digest.bytes() != taken.digest();
  const bool is_too_old =
      found.size() == longest_backlog ||
      (!book->has_solution() && !found.empty() && listed.measured_at < found.back().measured_at - first_span);
  if ((raw(listed.snapshot) <= taken.snapshot() && !is_of_another_history) || is_too_old) {
    return false;
  }
  found.push_front(listed);
  return true;
}

std::deque<AlarmSource> Sources::with_estimates(const Search& search) const {
  std::deque<AlarmSource> all;
  const std::vector<AlarmSource> estimates = new_estimates(*search.book);
  auto next = estimates.begin();
  for (const node::ListedSolution& listed : search.found) {
    AlarmSource source;
    source.set_snapshot(raw(listed.snapshot));
    source.set_digest(listed.digest.bytes());
    source.set_measured_at_us(measured_at_us(replica_.ledger().outcome(listed.snapshot)->record.published().areas(),
                                             replica_.setup().self.center));
    for (; next != estimates.end() && is_older(*next, source); ++next) {
      all.push_back(*next);
    }
    all.push_back(std::move(source));
  }
  all.insert(all.end(), next, estimates.end());
  return all;
}

// A feed that is only late may still bring a solution, and then its estimate should have raised nothing.
bool Sources::stands_in_for_a_solution(const AlarmSource& estimate) const {
  const SnapshotId snapshot{estimate.snapshot()};
  if (const std::optional<ledger::Entry> outcome = replica_.ledger().outcome(snapshot)) {
    return outcome->record.has_incomplete();
  }
  const auto is_down = [this](std::uint32_t center) {
    const std::vector<ReplicaId> replicas = replica_.setup().membership.replicas_of(CenterId{center});
    return 2 * std::ranges::count_if(replicas, std::bind_front(&node::Replica::connected, &replica_)) <=
           std::ssize(replicas);
  };
  return replica_.store().has_refused(snapshot) || std::ranges::any_of(estimate.absent(), is_down);
}

std::vector<AlarmSource> Sources::new_estimates(const AlarmBook& book) const {
  std::vector<AlarmSource> found;
  for (const study::Study& study : replica_.studies().newest_first()) {
    if (!study.order->automatic() || !study.is_done()) {
      continue;
    }
    AlarmSource source;
    source.set_snapshot(study.order->snapshot());
    source.set_measured_at_us(measured_at_us(study.outcome->inputs().areas(), replica_.setup().self.center));
    source.set_study(raw(study.id()));
    *source.mutable_absent() = study.order->absent();
    if (!has_taken(book, source) && stands_in_for_a_solution(source)) {
      found.push_back(std::move(source));
    }
  }
  std::ranges::sort(found, {}, [](const AlarmSource& each) {
    return std::tuple(each.measured_at_us(), each.snapshot(), -each.absent_size(), each.study());
  });
  return found;
}

void Sources::constraints(const Shared<node::Solution>& solution, std::optional<Stage> stage,
                          const Answered<Shared<Constraints>>& done) {
  const auto load = [&](const Answered<Shared<Constraints>>& loaded) {
    auto build = [self = shared_from_this(), solution, stage, loaded](const node::AreaRead& area) {
      auto work = [=, &membership = self->replica_.setup().membership] {
        return std::make_shared<const Constraints>(solution, area, stage, membership);
      };
      node::compute_answer(self->runtime_, Urgency::read, std::move(work), loaded);
    };
    service_.area(solution, std::nullopt, then<node::AreaRead>(loaded, std::move(build)));
  };
  service_.has_expired(SnapshotId{solution->record.snapshot()})
      ? load(done)
      : constraints_.get({solution->digest, stage}, load, done);
}

void Sources::constraints(const AlarmSource& source, const Answered<Shared<Constraints>>& done) {
  if (source.has_study()) {
    constraints_.get(
        {Digest::of(node::study_name(study::StudyId{source.study()})), std::nullopt},
        [&](const auto& loaded) { load_estimate(source, loaded); }, done);
    return;
  }
  const std::pair key(Digest::from_bytes(source.digest()).value_or(Digest()), std::optional<Stage>());
  if (constraints_.has(key)) {
    constraints_.get(key, {}, done);
    return;
  }
  service_.solution(SnapshotId{source.snapshot()}, true,
                    then<node::SolutionRead>(done, [self = shared_from_this(), done](const node::SolutionRead& read) {
                      self->constraints(read.solution, std::nullopt, done);
                    }));
}

void Sources::load_estimate(const AlarmSource& source, const Answered<Shared<Constraints>>& done) {
  using SharedResult = node::StudyService::SharedResult;
  const auto build = [self = shared_from_this(), done](const SharedResult& result, const node::AreaRead& area) {
    auto work = [result, area, &membership = self->replica_.setup().membership] {
      return std::make_shared<const Constraints>(Shared<node::Solution>(result, &result->solution), area, std::nullopt,
                                                 membership);
    };
    node::compute_answer(self->runtime_, Urgency::read, std::move(work), done);
  };
  const auto read = [self = shared_from_this(), build, done](const SharedResult& result) {
    self->studies_.area(result, {}, {}, then<node::AreaRead>(done, std::bind_front(build, result)));
  };
  const auto found = [self = shared_from_this(), read, done](const study::Study& study) {
    study.is_done() ? self->studies_.result(study, then<SharedResult>(done, read))
                    : done(Refusal{Obstacle::unavailable, "this replica lacks the latest estimate; ask a sibling"});
  };
  studies_.find(study::StudyId{source.study()}, results_awaited_for, then<study::Study>(done, found));
}

}  // namespace tieline::api
