#pragma once

#include <gmock/gmock.h>

#include <memory>
#include <vector>

#include "round/federation.hpp"

namespace tieline::study::testing {

using namespace std::chrono_literals;
using simulation::Machine;

inline constexpr CenterId first{1};
inline constexpr CenterId second{2};
inline constexpr CenterId third{3};
inline constexpr ReplicaId asker{first, 0};

inline center::StudyOrder of_all_outages(int snapshot, const std::vector<CenterId>& absent = {}) {
  center::StudyOrder order;
  order.set_snapshot(snapshot);
  order.set_all_outages(true);
  order.set_deadline_ms(usual_deadline.count());
  for (const CenterId center : absent) {
    order.add_absent(raw(center));
  }
  return order;
}

inline peer::Assessment assessment_of(const Study& study) {
  peer::Assessment assessment;
  EXPECT_TRUE(study.is_done() && assessment.ParseFromString(study.outcome->assessment()))
      << (study.outcome ? peer::StudyFailure_Name(study.outcome->failure()) : "pending");
  return assessment;
}

/// Centers that are 40 ms apart, and have published snapshot 1.
class StudiedFederation : public round::testing::Federation {
 public:
  explicit StudiedFederation(std::uint64_t seed = 1, Shape shape = {}) : Federation(seed, std::move(shape)) {
    world().conditions().between_centers = {20ms, 21ms};
    publish(1);
    world().run_for(1s);
  }

  Studies& at(ReplicaId id) { return replica(id)->studies(); }

  /// Runs the world until `call` has been answered.
  template <typename Value, typename Call>
  Value await(const Call& call) {
    const auto value = std::make_shared<std::optional<Value>>();
    call([value](Value given, auto... /*more*/) { value->emplace(std::move(given)); });
    EXPECT_TRUE(world().run_until([&] { return value->has_value(); }, 1h));
    return value->value_or(Value());
  }

  StudyId start(ReplicaId id, const center::StudyOrder& order) {
    return await<std::optional<StudyId>>([&](const auto& done) { at(id).start(order, done); }).value_or(StudyId());
  }
  Study ended(ReplicaId id, StudyId study) {
    return await<Study>([&](const auto& done) { at(id).find(study, 10min, done); });
  }
  Study run(const center::StudyOrder& order) { return ended(asker, start(asker, order)); }
  Turn next_turn(ReplicaId id, std::optional<WallTime> forecast_for) {
    return {await<std::optional<std::uint64_t>>([&](const auto& done) { at(id).next_rank(forecast_for, done); })};
  }
  /// With the readings of that snapshot.
  void set_forecast(ReplicaId id, WallTime time, int snapshot) {
    const std::string rows = grid::write_snapshot(inputs().readings(id.center, snapshot),
                                                  inputs().models().at(id.center).grid, grid::Coverage::study);
    const Turn turn = next_turn(id, time);
    EXPECT_EQ(await<Studies::Kept>([&](const auto& done) { at(id).set_forecast(time, rows, turn, done); }),
              Studies::Kept::yes);
  }
  Studies::Kept set_advisories(ReplicaId id, bool wanted) {
    const Turn turn = next_turn(id, std::nullopt);
    return await<Studies::Kept>([&](const auto& done) { at(id).set_advisories(wanted, turn, done); });
  }

  peer::Assessment published(int snapshot, ReplicaId reader = asker) {
    return assessment_at(reader, outcome(snapshot).published());
  }
};

}  // namespace tieline::study::testing
