#include "api/alarms/history.hpp"

#include <fmt/core.h>

namespace tieline::api {
namespace {

using node::then;

/// A day's, with a snapshot every 30 s.
constexpr std::size_t most_summaries = 2880;
/// Of the solutions between two scrapes.
constexpr int most_counted = 300;
/// An hour and a half of an area of 5,000 buses.
constexpr std::size_t most_profile_bytes = 64 << 20;
/// Long enough for an operator to go from one element's trend to the next.
constexpr Duration profile_lifetime = std::chrono::minutes(10);

node::Refusal expiry_of(SnapshotId snapshot) {
  return {node::Obstacle::expired,
          fmt::format("solution {} has expired under this center's retention limits", raw(snapshot))};
}

}  // namespace

History::History(node::ClientService& service, Runtime& runtime, Membership membership, std::weak_ptr<ReadRoom> room)
    : service_(service),
      runtime_(runtime),
      membership_(std::move(membership)),
      room_(std::move(room)),
      findings_(runtime, 3),
      recent_summaries_(runtime, 1) {}

void History::findings(const Shared<node::Solution>& solution, Stage stage, node::Answered<Shared<Findings>> done) {
  if (auto lack = lack_of(stage, *solution)) {
    done(std::move(*lack));
    return;
  }
  const auto load = [&](const node::Answered<Shared<Findings>>& loaded) {
    auto index = [self = shared_from_this(), solution, stage, loaded](const node::AreaRead& area) {
      node::compute_answer(
          self->runtime_, Urgency::read, [=] { return std::make_shared<const Findings>(solution, area, stage); },
          loaded);
    };
    service_.area(solution, std::nullopt, then<node::AreaRead>(loaded, std::move(index)));
  };
  findings_.get({solution->digest, stage}, load, std::move(done));
}

void History::findings_of(SnapshotId snapshot, Stage stage, const node::Answered<Shared<Findings>>& done) {
  // What was read a moment ago is still in memory here, but not at the siblings.
  if (service_.has_expired(snapshot)) {
    done(expiry_of(snapshot));
    return;
  }
  service_.solution(snapshot, true,
                    then<node::SolutionRead>(done, [self = shared_from_this(), stage, done](const auto& read) {
                      self->findings(read.solution, stage, done);
                    }));
}

void History::findings_before(SnapshotId snapshot, Stage stage, const node::Answered<Shared<Findings>>& done) {
  using Listed = std::vector<node::ListedSolution>;
  const auto list = [self = shared_from_this(), snapshot, done](auto next) {
    self->service_.list_solutions({.before = snapshot, .allow_stale = true}, then<Listed>(done, std::move(next)));
  };
  const auto none = [done](const Listed& /*listed*/) { done(Shared<Findings>()); };
  const auto none_if_serving = [list, none](const node::Refusal& /*why*/) { list(none); };
  list([=, self = shared_from_this()](const Listed& listed) {
    listed.empty() ? none(listed)
                   : self->findings_of(listed.front().snapshot, stage, then<Shared<Findings>>(none_if_serving, done));
  });
}

void History::comparison(const Shared<node::Solution>& solution, std::optional<SnapshotId> since, Stage stage,
                         const node::Answered<Shared<Comparison>>& done) {
  auto with_earlier = [self = shared_from_this(), since, stage, done](const Shared<Findings>& now) {
    const auto finish = [=](const Shared<Findings>& before) {
      node::compute_answer(
          self->runtime_, Urgency::read,
          [=] { return std::make_shared<const Comparison>(compare(now, before, self->membership_)); }, done);
    };
    since ? self->findings_of(*since, stage, then<Shared<Findings>>(done, finish))
          : self->findings_before(SnapshotId{now->solution().record.snapshot()}, stage,
                                  then<Shared<Findings>>(done, finish));
  };
  findings(solution, stage, then<Shared<Findings>>(done, std::move(with_earlier)));
}

void History::summary(SnapshotId snapshot, const node::Answered<Shared<AlarmSummary>>& done) {
  if (service_.has_expired(snapshot)) {
    done(expiry_of(snapshot));
    return;
  }
  const auto kept = summaries_.find(snapshot);
  const bool is_outdated = kept != summaries_.end() && service_.has_expired(kept->second->compared_with.value());
  if (kept != summaries_.end() && !is_outdated) {
    done(kept->second);
    return;
  }
  const auto load = [&](const node::Answered<Shared<AlarmSummary>>& loaded) {
    within_memory<Shared<AlarmSummary>>(room_, snapshot, loaded,
                                        std::bind_front(&History::make_summary, shared_from_this(), snapshot));
  };
  is_outdated ? load(done) : recent_summaries_.get(snapshot, load, done);
}

void History::make_summary(SnapshotId snapshot, const node::Answered<Shared<AlarmSummary>>& done) {
  const auto finish = [self = shared_from_this(), done](const Shared<Comparison>& comparison) {
    const auto summary = std::make_shared<const AlarmSummary>(comparison->summary);
    self->keep(summary);
    done(summary);
  };
  service_.solution(
      snapshot, true, then<node::SolutionRead>(done, [self = shared_from_this(), done, finish](const auto& read) {
        self->comparison(read.solution, std::nullopt, Stage::instant, then<Shared<Comparison>>(done, finish));
      }));
}

void History::count_up_to(SnapshotId newest, const Task& done) {
  summary(newest, [self = shared_from_this(), newest, done](const node::Answer<Shared<AlarmSummary>>& answer) {
    if (std::holds_alternative<node::Refusal>(answer) || self->counted_ >= newest) {
      done();
    } else {
      self->count_back(newest, std::exchange(self->counted_, newest), most_counted, done);
    }
  });
}

void History::count_back(SnapshotId snapshot, std::optional<SnapshotId> counted, int most, const Task& done) {
  auto add = [=, self = shared_from_this()](const Shared<AlarmSummary>& found) {
    self->totals_.new_elements += found->new_elements;
    self->totals_.new_losses += found->new_losses;
    if (const auto earlier = found->compared_with; earlier && counted && *earlier > *counted && most > 1) {
      self->runtime_.after({}, [=] { self->count_back(*earlier, counted, most - 1, done); });
    } else {
      done();
    }
  };
  summary(snapshot, then<Shared<AlarmSummary>>([done](const node::Refusal& /*why*/) { done(); }, std::move(add)));
}

void History::profile(SnapshotId snapshot, const node::Answered<Shared<Profile>>& done) {
  if (const auto kept = profiles_.find(snapshot); kept != profiles_.end() && !service_.has_expired(snapshot)) {
    done(kept->second);
    return;
  }
  within_memory<Shared<Profile>>(room_, snapshot, done,
                                 std::bind_front(&History::make_profile, shared_from_this(), snapshot));
}

void History::make_profile(SnapshotId snapshot, const node::Answered<Shared<Profile>>& done) {
  auto reduce = [self = shared_from_this(), snapshot, done](const Shared<Findings>& findings) {
    std::erase_if(self->models_, [](const auto& entry) { return entry.second.expired(); });
    const Shared<grid::Grid> model = self->models_[findings->model_digest()].lock();
    node::compute_answer(
        self->runtime_, Urgency::read, [findings, model] { return std::make_shared<const Profile>(*findings, model); },
        then<Shared<Profile>>(done, [=](const Shared<Profile>& profile) {
          self->models_[findings->model_digest()] = profile->model();
          self->keep(snapshot, profile);
          done(profile);
        }));
  };
  findings_of(snapshot, Stage::instant, then<Shared<Findings>>(done, std::move(reduce)));
}

void History::keep(const Shared<AlarmSummary>& summary) {
  if (!newest_summary_ || summary->snapshot >= newest_summary_->snapshot) {
    newest_summary_ = summary;
  }
  if (summary->compared_with) {
    summaries_[summary->snapshot] = summary;
  }
  if (summaries_.size() > most_summaries) {
    summaries_.erase(summaries_.begin());
  }
}

void History::keep(SnapshotId snapshot, const Shared<Profile>& profile) {
  const auto forget = [self = shared_from_this()](SnapshotId old) {
    if (const auto entry = self->profiles_.extract(old)) {
      self->profile_bytes_ -= entry.mapped()->bytes();
    }
  };
  if (profiles_.emplace(snapshot, profile).second) {
    profile_bytes_ += profile->bytes();
    runtime_.after(profile_lifetime, [forget, snapshot] { forget(snapshot); });
  }
  // The oldest solution goes, not the least recently used: a trend that is longer than the room would evict all of
  // itself.
  while (profile_bytes_ > most_profile_bytes) {
    forget(profiles_.begin()->first);
  }
}

}  // namespace tieline::api
