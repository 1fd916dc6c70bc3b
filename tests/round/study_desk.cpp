#include "round/study_desk.hpp"

#include <algorithm>
#include <ranges>

namespace tieline::round::testing {
namespace {

using study::Study;
using study::StudyId;
using List = std::optional<std::vector<Study>>;

center::StudyOrder of_all_outages(int snapshot, std::chrono::milliseconds deadline) {
  center::StudyOrder order;
  order.set_snapshot(snapshot);
  order.set_all_outages(true);
  order.set_deadline_ms(deadline.count());
  return order;
}

}  // namespace

StudyDesk::StudyDesk(Federation& federation)
    : federation_(federation),
      forecast_for_(federation.machine(federation.membership().replicas().front()).wall_time() + 2h) {
  for (const Center& center : federation.membership().centers) {
    studies_at({center.id, 0}).set_advisories(true, [](study::Kept) {});
    forecast({center.id, 0});
  }
  read();
}

void StudyDesk::order(ReplicaId at, int snapshot, std::chrono::milliseconds deadline) {
  center::StudyOrder order = of_all_outages(snapshot, deadline);
  if (world_.random().chance(0.4)) {
    order.set_forecast_for_us(microseconds_of(forecast_for_));
  }
  if (++orders_ % 2 == 0) {
    share(at, order);
  }
  start(at, order);
}

// Its changes change nothing, so it must still equal the solution.
void StudyDesk::share(ReplicaId at, center::StudyOrder& order) {
  order.set_title("Title");
  order.set_changes("table,element,field,value\n");
  for (const Seen& seen : seen_[at.center] | std::views::values) {
    const Study& other = seen.study;
    if (other.is_done() && other.order->has_title() && other.order->snapshot() == order.snapshot() &&
        other.outcome->inputs().layers_size() > order.layers_size()) {
      order.set_with(raw(other.id()));
      *order.mutable_layers() = other.outcome->inputs().layers();
    }
  }
}

void StudyDesk::start(ReplicaId at, const center::StudyOrder& order) {
  if (!federation_.serves(at)) {
    return;
  }
  std::map<ReplicaId, std::uint64_t> lives;
  for (const ReplicaId id : federation_.membership().replicas()) {
    lives[id] = federation_.machine(id).life();
  }
  studies_at(at).start(order, [this, at, lives, least = confirmed_forecasts_](std::optional<StudyId> id) {
    if (id) {
      Seen& seen = seen_[at.center][*id];
      seen.lives = lives;
      seen.least_forecasts = least;
    }
  });
}

void StudyDesk::forecast(ReplicaId at) {
  if (!federation_.serves(at)) {
    return;
  }
  const std::uint64_t rank = ++last_rank_;
  const Inputs& inputs = federation_.inputs();
  const std::string rows = grid::write_snapshot(inputs.readings(at.center, 1 + static_cast<int>(rank % 3)),
                                                inputs.models().at(at.center).grid, grid::Coverage::study);
  studies_at(at).set_forecast(forecast_for_, rows, {.rank = rank}, [this, at, rank](study::Kept kept) {
    if (kept == study::Kept::yes) {
      confirmed_forecasts_[at.center] = std::max(confirmed_forecasts_[at.center], rank);
    }
  });
}

void StudyDesk::read() {
  world_.after(world_.random().between(10ms, 200ms), [this] { read(); });
  const ReplicaId at = world_.random().pick(federation_.membership().replicas());
  if (!federation_.serves(at)) {
    return;
  }
  std::map<StudyId, Seen>& own = seen_[at.center];
  std::set<StudyId> ended;
  for (const auto& [id, seen] : own) {
    if (seen.study.outcome) {
      ended.insert(id);
    }
  }
  if (world_.random().chance(0.2)) {
    studies_at(at).list([this, at, ended](const List& all) {
      for (const Study& study : all.value_or(std::vector<Study>())) {
        take(at.center, study, ended.contains(study.id()));
      }
    });
  }
  for (auto& [id, seen] : own) {
    if (const bool had_ended = ended.contains(id); world_.random().chance(had_ended ? 0.2 : 1)) {
      studies_at(at).find(id, {}, [this, at, had_ended, &seen](const Study& study, bool all_answered) {
        seen.is_gone = !study.order && (all_answered || seen.is_gone);
        if (study.order) {
          take(at.center, study, had_ended);
        }
      });
    }
  }
}

void StudyDesk::take(CenterId center, const Study& study, bool had_ended) {
  Seen& seen = seen_[center][study.id()];
  if (!study.outcome) {
    EXPECT_FALSE(had_ended) << "a study that had ended is pending again";
  } else if (seen.study.outcome) {
    EXPECT_EQ(study.outcome->tag(), seen.study.outcome->tag()) << "a study has two ends";
  } else {
    seen.study = study;
    if (study.order->has_title()) {
      EXPECT_EQ(shared_ends_.try_emplace(study.id(), study.outcome->tag()).first->second, study.outcome->tag())
          << "a shared study has another end at another center";
    }
    world_.count(peer::StudyFailure_Name(study.outcome->failure()));
    if (study.is_done() && study.is_advisory()) {
      world_.count("advisory study done");
    }
    if (study.is_done() && study.order->has_asker()) {
      world_.count(study.order->has_with() ? "study with another received" : "shared study received");
    }
    check_forecasts(seen);
  }
}

void StudyDesk::check_forecasts(const Seen& seen) const {
  if (!seen.study.is_done() || !seen.study.order->has_forecast_for_us() || may_lose_forecasts_) {
    return;
  }
  const auto& used = seen.study.outcome->inputs().forecasts_given_at_us();
  for (const auto& [center, least] : seen.least_forecasts) {
    world_.count("forecast checked");
    EXPECT_GE(used.contains(raw(center)) ? used.at(raw(center)) : 0, least) << "P6: a confirmed forecast was not used";
  }
}

bool StudyDesk::await_ends(Duration limit) {
  const auto has_ended = [](const Seen& seen) { return seen.study.outcome || seen.is_gone; };
  const auto all_have = [&](const auto& own) {
    return std::ranges::all_of(own.second | std::views::values, has_ended);
  };
  return world_.run_until([&] { return std::ranges::all_of(seen_, all_have); }, limit);
}

void StudyDesk::check_flows(const Study& study) {
  const peer::Record record = federation_.outcome(static_cast<int>(study.order->snapshot()), {});
  if (!record.has_published() || study.is_advisory() || study.order->has_forecast_for_us()) {
    return;
  }
  world_.count("study checked");
  const peer::Assessment solution =
      federation_.assessment_at(federation_.membership().replicas().front(), record.published());
  peer::Assessment studied;
  ASSERT_TRUE(studied.ParseFromString(study.outcome->assessment()));
  ASSERT_EQ(studied.ties_size(), solution.ties_size());
  EXPECT_EQ(studied.outages_size(), solution.outages_size());
  for (int tie = 0; tie < solution.ties_size(); ++tie) {
    EXPECT_NEAR(studied.ties(tie).p_from_mw(), solution.ties(tie).p_from_mw(), 0.02) << "a study of other inputs";
  }
}

void StudyDesk::check_lists(const Center& center) {
  std::set<std::vector<StudyId>> lists;
  for (const ReplicaId id : federation_.membership().replicas_of(center.id)) {
    const auto all = std::make_shared<List>();
    studies_at(id).list([all](List given) { *all = std::move(given); });
    EXPECT_TRUE(world_.run_until([&] { return all->has_value(); }, 20s)) << "a replica lists no studies";
    std::vector<StudyId> ids;
    std::ranges::transform(all->value_or(std::vector<Study>()), std::back_inserter(ids), &Study::id);
    lists.insert(ids);
  }
  EXPECT_EQ(lists.size(), 1) << "siblings list different studies: " << ::testing::PrintToString(lists);
  for (const auto& [asker, studies] : seen_) {
    for (const auto& [id, seen] : studies) {
      if (asker == center.id || (seen.study.is_done() && seen.study.order->has_title())) {
        EXPECT_TRUE(std::ranges::count(*lists.begin(), id) == 1 || may_have_lost(center, seen))
            << (asker == center.id ? "a study has vanished" : "a center lacks a shared study");
      }
    }
  }
}

bool StudyDesk::may_have_lost(const Center& center, const Seen& seen) const {
  const auto has_restarted = [&](const auto& each) {
    return each.first.center == center.id && federation_.machine(each.first).life() != each.second;
  };
  return seen.lives.empty() || std::ranges::count_if(seen.lives, has_restarted) >= center.majority();
}

void StudyDesk::check_at_rest(int snapshot) {
  EXPECT_TRUE(await_ends(3min)) << "a study has no end";
  world_.run_for(3s);
  for (const Center& center : federation_.membership().centers) {
    check_lists(center);
    for (const Seen& seen : seen_[center.id] | std::views::values) {
      if (seen.study.is_done()) {
        check_flows(seen.study);
      }
    }
  }
  center::StudyOrder order = of_all_outages(snapshot, 10s);
  if (!may_lose_forecasts_) {
    order.set_forecast_for_us(microseconds_of(forecast_for_));
  }
  const auto done = [this] { return world_.counted(peer::StudyFailure_Name(peer::STUDY_FAILURE_NONE)); };
  start(world_.random().pick(federation_.membership().replicas()), order);
  EXPECT_TRUE(world_.run_until([&, before = done()] { return done() > before; }, 20s)) << "a study fails at rest";
  world_.run_for(1s);
  EXPECT_TRUE(await_ends(20s));
}

void StudyDesk::expect_all_done() const {
  for (const auto& [center, own] : seen_) {
    for (const Seen& seen : own | std::views::values) {
      EXPECT_TRUE(seen.study.is_done() || seen.lives.empty())
          << "a study of center " << raw(center) << " ended as "
          << (seen.study.outcome ? seen.study.outcome->ShortDebugString() + seen.study.order->ShortDebugString()
                                 : "gone");
    }
  }
}

}  // namespace tieline::round::testing
