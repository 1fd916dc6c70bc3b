#include "study/lookup.hpp"

#include <algorithm>
#include <ranges>
#include <set>

namespace tieline::study {
namespace {

using namespace std::chrono_literals;

constexpr Duration first_pause = 10ms;
/// A sibling that stays away for longer is asked again with the next study or list.
constexpr Duration longest_pause = 1min;
constexpr Duration first_pause_for_a_sibling = 1s;
constexpr Duration end_awaited_for = 5s;

}  // namespace

void Lookup::find(StudyId id, const Found& done) {
  const bool was_known = jobs_.knows(id);
  const auto answer = [this, id, done, was_known](std::size_t answered) {
    const auto tell = [this, id, done, was_known, answered](bool is_sure) {
      if (is_sure && was_known && !jobs_.knows(id)) {
        find(id, done);  // It has gone meanwhile, and no sibling has been asked yet.
        return;
      }
      done(is_sure ? jobs_.study(id) : Study(), is_sure && answered == host_.outbox.siblings().size());
    };
    confirm({id}, [this, id, tell](bool is_sure) {
      is_sure&& jobs_.is_overdue(id) ? await_ends({id}, {}, tell) : tell(is_sure);
    });
  };
  was_known ? answer(0) : fetch({id}, host_.outbox.siblings().size(), answer);
}

void Lookup::list(const Listed& done) {
  catch_up([this, done](std::size_t answered) {
    if (answered + 1 < host_.center().majority()) {
      done(std::nullopt);
      return;
    }
    list_confirmed(true, done);
  });
}

void Lookup::list_confirmed(bool with_doubtful, const Listed& done) {
  std::vector<StudyId> ids;
  for (const Study& study : jobs_.newest_first()) {
    if (with_doubtful || !context_.is_in_doubt(study)) {
      ids.push_back(study.id());
    }
  }
  confirm(ids, [this, done, with_doubtful, confirmed = std::set(ids.begin(), ids.end())](bool is_sure) {
    std::vector<Study> all = jobs_.newest_first();
    std::erase_if(all, [&](const Study& study) { return !study.outcome && !confirmed.contains(study.id()); });
    if (!is_sure && with_doubtful && std::ranges::any_of(all, context_.is_in_doubt)) {
      list_confirmed(false, done);
    } else {
      done(is_sure ? std::optional(std::move(all)) : std::nullopt);
    }
  });
}

void Lookup::confirm(std::vector<StudyId> ids, const std::function<void(bool)>& done) {
  std::erase_if(ids, [this](StudyId id) { return !jobs_.is_pending(id); });
  if (ids.empty()) {
    done(true);
    return;
  }
  const auto ordered_after = [this](StudyId id) { return jobs_.study(id).order->after_slot(); };
  ends_.refresh(scope_, std::ranges::min(ids | std::views::transform(ordered_after)),
                [this, ids, done](bool is_fresh) mutable {
                  std::erase_if(ids, [this](StudyId id) { return !ends_.is_written(id); });
                  is_fresh ? await_ends(std::move(ids), {}, done) : done(false);
                });
}

void Lookup::await_ends(std::vector<StudyId> ids, Duration waited, const std::function<void(bool)>& done) {
  std::erase_if(ids, [this](StudyId id) { return !jobs_.is_pending(id); });
  if (ids.empty() || waited >= end_awaited_for) {
    done(ids.empty());
    return;
  }
  const Duration pause = first_pause + waited / 8;
  scope_.after(pause, [this, ids, waited, pause, done] { await_ends(ids, waited + pause, done); });
}

void Lookup::catch_up_soon() {
  has_missed_more_ = true;
  if (!std::exchange(is_catching_up_, true)) {
    catch_up_after(first_pause);
  }
}

void Lookup::catch_up_after(Duration pause) {
  scope_.after(pause, [this, pause] {
    if (!context_.store.ready()) {
      catch_up_after(pause);
      return;
    }
    has_missed_more_ = false;
    catch_up([this, pause](std::size_t answered) {
      const bool is_whole = answered == host_.outbox.siblings().size();
      if (!is_whole && pause < longest_pause) {
        catch_up_after(std::max(2 * pause, first_pause_for_a_sibling));
      } else if (has_missed_more_) {
        catch_up_after(first_pause);
      } else {
        is_catching_up_ = false;
      }
    });
  });
}

void Lookup::catch_up(const Counted& done) {
  center::SiblingStudyRequest request;
  request.set_list(true);
  ask_siblings(host_, scope_, request, [this, done](const std::vector<Result>& replies) {
    std::set<std::pair<std::uint64_t, StudyId>> missed;
    for (const Result& reply : replies) {
      for (const center::ListedStudy& listed : reply->study().listed()) {
        if (jobs_.compare(listed)) {
          missed.emplace(listed.rank(), StudyId{listed.id()});
        }
      }
    }
    const auto ids = missed | std::views::values;
    fetch({ids.begin(), ids.end()}, replies.size(), done);
  });
}

void Lookup::fetch(std::vector<StudyId> ids, std::size_t answered, const Counted& done) {
  while (!ids.empty() && jobs_.study(ids.back()).outcome) {
    ids.pop_back();
  }
  if (ids.empty()) {
    done(answered);
    return;
  }
  center::SiblingStudyRequest request;
  request.set_find_order(raw(ids.back()));
  ids.pop_back();
  const auto has_end = [](const std::vector<Result>& replies) {
    return std::ranges::any_of(replies, [](const Result& reply) { return reply->study().has_outcome(); });
  };
  const auto take = [this, ids = std::move(ids), answered, done, has_end](const std::vector<Result>& replies) {
    jobs_.learn(replies);
    fetch(ids, has_end(replies) ? answered : std::min(answered, replies.size()), done);
  };
  ask_siblings(host_, scope_, request, take, has_end);
}

}  // namespace tieline::study
