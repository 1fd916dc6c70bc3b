#include "api/constraints/sources.hpp"

#include <algorithm>

#include "api/constraints/listing.hpp"
#include "api/constraints/notes.hpp"
#include "api/studies/render.hpp"
#include "node/replica.hpp"
#include "node/service/study_service.hpp"
#include "proto/stored.pb.h"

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

void set_inputs(AlarmSource& source, const google::protobuf::RepeatedPtrField<peer::SealedArea>& areas,
                CenterId center) {
  if (const auto own = std::ranges::find(areas, raw(center), &peer::SealedArea::center); own != areas.end()) {
    source.set_measured_at_us(own->measured_at_us());
    source.set_model(own->model());
  }
}

Digest digest_in(const std::string& bytes) {
  return Digest::from_bytes(bytes).value_or(Digest());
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
  if (raw(listed.snapshot) <= taken.snapshot() && !is_of_another_history) {
    return false;
  }
  leaves_a_gap = found.size() == longest_backlog || (!book->has_solution() && !found.empty() &&
                                                     listed.measured_at < found.back().measured_at - first_span);
  if (leaves_a_gap) {
    return false;
  }
  found.push_front(listed);
  return true;
}

std::deque<AlarmSource> Sources::with_estimates(const Search& search) const {
  std::deque<AlarmSource> all;
  if (const AlarmSource& unread = search.book->unassessed();
      unread.lack() == AlarmSource::UNREADABLE && readable_turn_ == unread.turn()) {
    all.push_back(unread);
  }
  const std::vector<AlarmSource> estimates = new_estimates(*search.book);
  auto next = estimates.begin();
  for (const node::ListedSolution& listed : search.found) {
    AlarmSource source = source_of(listed.snapshot);
    source.set_follows_a_gap(search.leaves_a_gap && &listed == &search.found.front());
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
  const Membership& membership = replica_.setup().membership;
  const auto is_lost = [&](CenterId center) {
    const std::vector<ReplicaId> replicas = membership.replicas_of(center);
    return 2 * std::ranges::count_if(replicas, std::bind_front(&node::Replica::connected, &replica_)) <=
           std::ssize(replicas);
  };
  // The book is the whole center's, so this replica's own links are not enough to go by.
  const auto is_down = [&](std::uint32_t center) {
    return is_lost(CenterId{center}) && replica_.studies().is_down(CenterId{center});
  };
  // If it has also lost all that made the estimate, it may never have asked its siblings, whose silence says nothing.
  const auto is_cut_off = [&] {
    std::vector<CenterId> partners;
    for (const Center& center : membership.centers) {
      if (center.id != replica_.setup().self.center && std::ranges::count(estimate.absent(), raw(center.id)) == 0) {
        partners.push_back(center.id);
      }
    }
    return !partners.empty() && std::ranges::all_of(partners, is_lost);
  };
  return replica_.store().has_refused(snapshot) || (std::ranges::any_of(estimate.absent(), is_down) && !is_cut_off());
}

std::vector<AlarmSource> Sources::new_estimates(const AlarmBook& book) const {
  std::vector<AlarmSource> found;
  for (const study::Study& study : replica_.studies().newest_first()) {
    if (!study.order->automatic() || !study.outcome) {
      continue;
    }
    AlarmSource source;
    source.set_snapshot(study.order->snapshot());
    source.set_measured_at_us(study.order->asked_at_us());
    set_inputs(source, study.outcome->inputs().areas(), replica_.setup().self.center);
    source.set_study(raw(study.id()));
    *source.mutable_absent() = study.order->absent();
    const bool is_of_use = study.is_done() || source.snapshot() > book.solution().snapshot();
    if (is_of_use && is_older(book.forgotten(), source) && !has_taken(book, source) &&
        stands_in_for_a_solution(source)) {
      if (study.has_failed()) {
        set_lack(source, AlarmSource::FAILED, describe_lack(study, replica_.setup().membership));
      }
      found.push_back(std::move(source));
    }
  }
  std::ranges::sort(found, {}, [](const AlarmSource& each) {
    return std::tuple(each.measured_at_us(), each.snapshot(), -each.absent_size(), each.study());
  });
  return found;
}

void Sources::try_again(const AlarmBook& book) {
  const AlarmSource& unread = book.unassessed();
  if (unread.lack() == AlarmSource::UNREADABLE && !unread.has_study() && !std::exchange(is_trying_again_, true)) {
    constraints(unread, {}, [self = shared_from_this(), turn = unread.turn()](const auto& answer) {
      self->readable_turn_ = std::holds_alternative<Refusal>(answer) ? std::nullopt : std::optional(turn);
      self->is_trying_again_ = false;
    });
  }
}

AlarmSource Sources::source_of(SnapshotId solution) const {
  AlarmSource source;
  source.set_snapshot(raw(solution));
  if (const std::optional<ledger::Entry> entry = replica_.ledger().outcome(solution)) {
    source.set_digest(entry->chain.bytes());
    source.set_slot(entry->slot);
    set_inputs(source, entry->record.published().areas(), replica_.setup().self.center);
  }
  return source;
}

void Sources::date(AlarmSource failed, std::function<void(AlarmSource)> done) {
  const std::optional<Digest> digest = replica_.store().submission_of(SnapshotId{failed.snapshot()});
  if (!digest) {
    done(std::move(failed));
    return;
  }
  replica_.store().fetch(*digest, [failed = std::move(failed), done = std::move(done)](const auto& fetched) {
    AlarmSource dated = failed;
    if (center::Submission submission; fetched.blob && submission.ParseFromString(*fetched.blob->content)) {
      dated.set_measured_at_us(submission.measured_at_us());
    }
    done(std::move(dated));
  });
}

bool Sources::has_ids(const std::string& model) const {
  return replica_.store().note(ids_key(model)).version() > 0;
}

void Sources::inherit_ids(const std::string& model, const std::string& earlier,
                          const Answered<center::InheritedIds>& done) {
  using Solver = Shared<solver::AreaSolver>;
  if (earlier.empty() || earlier == model) {
    done(center::InheritedIds());
    return;
  }
  const auto inherit = [self = shared_from_this(), model, earlier, done](const Solver& before, const Solver& now) {
    auto work = [=, note = self->replica_.store().note(ids_key(earlier))] {
      const grid::Grid& grid = before->model().grid;
      return api::inherit_ids(grid, ElementIds(grid, parsed<center::InheritedIds>(note)), now->model().grid, model);
    };
    now ? node::compute_answer(self->runtime_, Urgency::read, std::move(work), done)
        : done(Refusal{Obstacle::unavailable, "no replica in reach has its model now"});
  };
  round::ModelCache& models = replica_.model_cache();
  models.load_to_read(digest_in(earlier), [&models, model, inherit, done](const Solver& before) {
    before ? models.load_to_read(digest_in(model), std::bind_front(inherit, before)) : done(center::InheritedIds());
  });
}

void Sources::constraints(const AlarmSource& source, std::optional<Stage> stage,
                          const Answered<Shared<Constraints>>& done) {
  const SnapshotId snapshot{source.snapshot()};
  const center::Note ids = replica_.store().note(ids_key(source.model()));
  const auto load = [&](const Answered<Shared<Constraints>>& loaded) {
    const auto build = then<Constraints::Inputs>(loaded, [=, self = shared_from_this()](Constraints::Inputs inputs) {
      inputs.stage = stage;
      auto work = [ids, inputs = std::move(inputs), &membership = self->replica_.setup().membership] {
        return std::make_shared<const Constraints>(inputs, parsed<center::InheritedIds>(ids), membership);
      };
      node::compute_answer(self->runtime_, Urgency::read, std::move(work), loaded);
    });
    source.has_study() ? read_estimate(source.study(), build) : read_solution(snapshot, build);
  };
  const Digest name =
      source.has_study() ? Digest::of(node::study_name(study::StudyId{source.study()})) : digest_in(source.digest());
  !source.has_study() && service_.has_expired(snapshot) ? load(done)
                                                        : constraints_.get({name, stage, ids.version()}, load, done);
}

void Sources::read_solution(SnapshotId snapshot, const Answered<Constraints::Inputs>& done) {
  auto read_area = [self = shared_from_this(), done](const node::SolutionRead& read) {
    self->service_.area(read.solution, std::nullopt,
                        then<node::AreaRead>(done, [done, solution = read.solution](node::AreaRead area) {
                          done(Constraints::Inputs{solution, std::move(area)});
                        }));
  };
  service_.solution(snapshot, true, then<node::SolutionRead>(done, std::move(read_area)));
}

void Sources::read_estimate(std::uint64_t id, const Answered<Constraints::Inputs>& done) {
  using SharedResult = node::StudyService::SharedResult;
  const auto gather = [done](const SharedResult& result, node::AreaRead area) {
    Constraints::Inputs inputs{{result, &result->solution}, std::move(area)};
    for (const center::InheritedOutage& outage : result->study.outcome->inherited()) {
      inputs.owners_keys[solver::OutageKey{outage.key()}] =
          solver::OutageKey{study::inherited_key(outage.key(), result->solver->center())};
    }
    done(std::move(inputs));
  };
  const auto read = [self = shared_from_this(), gather, done](const SharedResult& result) {
    self->studies_.area(result, {}, {}, then<node::AreaRead>(done, std::bind_front(gather, result)));
  };
  const auto found = [self = shared_from_this(), read, done](const study::Study& study) {
    study.is_done() ? self->studies_.result(study, then<SharedResult>(done, read))
                    : done(Refusal{Obstacle::unavailable, "this replica lacks its results"});
  };
  studies_.find(study::StudyId{id}, results_awaited_for, then<study::Study>(done, found));
}

}  // namespace tieline::api
