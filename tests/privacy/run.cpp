#include "privacy/run.hpp"

#include <algorithm>

namespace tieline::privacy {
namespace {

using namespace std::chrono_literals;
using simulation::Machine;

constexpr std::uint32_t replicas = 3;
constexpr CenterId odd_one{3};

void scale_loads(grid::Snapshot& readings, double factor) {
  for (grid::Reading& reading : readings.readings) {
    reading.value *= reading.field == grid::Field::bus_pd ? factor : 1;
  }
}

}  // namespace

TappedRun::TappedRun(const MarkedStudy& study, std::uint64_t seed, Duration one_way)
    : study_(study),
      audit_(study.marks(), PublicSizes::of(study.models(), replicas)),
      federation_(seed, {.centers = static_cast<int>(study.models().size()),
                         .replicas = replicas,
                         .buses = std::max(150, 15 * static_cast<int>(study.models().size())),
                         .settles = study.has_devices()}) {
  federation_.peers().tap([this](ReplicaId from, ReplicaId to, const wire::PeerEnvelope& envelope) {
    if (from.center != to.center) {
      audit_.inspect(traffic_.emplace_back(envelope));
    }
  });
  federation_.world().conditions().between_centers = {one_way, one_way + 1ms};
}

void TappedRun::submit(CenterId center, const Edit& edit, Duration measured_ago) {
  grid::Model model = study_.models().at(center);
  grid::Snapshot readings = study_.readings(center, 1 + snapshot_ % MarkedStudy::snapshots);
  if (edit) {
    edit(model, readings);
  }
  federation_.add_model(center, model);
  const std::string key = round::testing::center_key(center);
  const SnapshotId id{static_cast<std::uint64_t>(snapshot_)};
  const Blob submission = round::submission_blob(key, id, round::model_blob(key, model).digest,
                                                 WallTime(snapshot_ * 30s) - measured_ago, snapshot_ == 1, readings);
  const auto saved = std::make_shared<bool>(false);
  federation_.replica({center, 0})->store().submit(id, submission, [saved](store::Saved) { *saved = true; });
  EXPECT_TRUE(federation_.world().run_until([&] { return *saved; }, 60s));
}

void TappedRun::submit_everywhere(const Edit& edit, Duration measured_ago) {
  ++snapshot_;
  for (const auto& [center, model] : study_.models()) {
    center == odd_one ? submit(center, edit, measured_ago) : submit(center, {}, {});
  }
}

void TappedRun::expect(peer::Reason refusal) {
  const peer::Record record = federation_.outcome(snapshot_);
  EXPECT_TRUE(refusal == peer::REASON_NONE ? record.has_published() : record.incomplete().reason() == refusal)
      << "expected " << peer::Reason_Name(refusal) << " for " << snapshot_ << ": " << record.ShortDebugString();
  federation_.world().run_for(1s);
}

void TappedRun::publish() {
  submit_everywhere();
  expect(peer::REASON_NONE);
}

std::string TappedRun::other_readings(CenterId center) const {
  return grid::write_snapshot(study_.readings(center, 1 + (snapshot_ + 1) % MarkedStudy::snapshots),
                              study_.models().at(center).grid, grid::Coverage::study);
}

void TappedRun::expect_done(CenterId asker, center::StudyOrder order) {
  study::Studies& studies = federation_.replica({asker, 0})->studies();
  order.set_snapshot(snapshot_);
  order.set_deadline_ms(60'000);
  studies.start(std::move(order), [](auto) {});
  federation_.world().run_until([&] { return studies.newest_first().front().outcome != nullptr; }, 61s);
  EXPECT_TRUE(studies.newest_first().front().is_done());
}

void TappedRun::study_changes(bool all_outages) {
  center::StudyOrder order;
  order.set_changes(other_readings(odd_one));
  order.set_all_outages(all_outages);
  const peer::Assessment published =
      federation_.assessment_at({odd_one, 0}, federation_.outcome(snapshot_).published());
  for (const peer::OutageResult& outage : published.outages()) {
    if (!all_outages && CenterId{outage.center()} == odd_one && order.outages_size() < 2) {
      order.add_outages(outage.key());
    }
  }
  expect_done(odd_one, std::move(order));
}

void TappedRun::share_studies() {
  const peer::Assessment published =
      federation_.assessment_at({odd_one, 0}, federation_.outcome(snapshot_).published());
  center::StudyOrder order;
  order.set_title("A planned outage");
  for (const CenterId asker : {odd_one, CenterId{1}}) {
    order.set_changes(other_readings(asker));
    order.clear_outages();
    for (const peer::OutageResult& outage : published.outages()) {
      if (CenterId{outage.center()} != asker) {
        order.add_outages(outage.key());
      }
    }
    expect_done(asker, order);
    const study::Study done = federation_.replica({asker, 0})->studies().newest_first().front();
    order.set_with(raw(done.id()));
    *order.mutable_layers() = done.outcome->inputs().layers();
  }
}

void TappedRun::relieve() {
  const peer::Assessment published =
      federation_.assessment_at({odd_one, 0}, federation_.outcome(snapshot_).published());
  const auto outage = std::ranges::find_if(published.outages(), [](const peer::OutageResult& each) {
    return CenterId{each.center()} == odd_one && each.no_solution() == peer::REASON_NONE;
  });
  const grid::Grid& model = study_.models().at(odd_one).grid;
  center::StudyOrder order;
  order.set_title("Help");
  order.add_outages(outage->key());
  order.mutable_relieve()->mutable_state()->set_outage(outage->key());
  order.mutable_relieve()->set_wants_plan(true);
  for (std::int32_t branch = 0; branch < 4; ++branch) {
    order.set_changes(
        grid::write_snapshot({{{grid::Field::branch_rate_c, branch, 0.1}}}, model, grid::Coverage::study));
    order.mutable_relieve()->set_element(std::to_string(model.branches[branch].element));
    expect_done(odd_one, order);
  }
  EXPECT_GT(federation_.counted("plan_tried"), 0);
}

void TappedRun::look_ahead_and_advise() {
  const WallTime time = federation_.machine({odd_one, 0}).wall_time() + 1h;
  for (const auto& [center, model] : study_.models()) {
    study::Studies& studies = federation_.replica({center, 0})->studies();
    studies.set_forecast(time, other_readings(center), [](auto) {});
    studies.set_advisories(true, [](auto) {});
  }
  federation_.world().run_for(1s);
  center::StudyOrder order;
  order.set_forecast_for_us(microseconds_of(time));
  order.set_all_outages(true);
  expect_done(odd_one, std::move(order));

  const auto measure_every_line = [](grid::Model& model, grid::Snapshot& snapshot) {
    for (std::int32_t row = 0; std::cmp_less(row, model.grid.branches.size() + model.grid.ties.size()); ++row) {
      snapshot.readings.push_back({grid::Field::branch_p_measured, row, 20});
    }
  };
  // The first center forgets the equivalent. Unless it is one of the keepers, it must fetch that from another.
  submit_everywhere();
  EXPECT_TRUE(federation_.outcome(snapshot_).has_published());
  federation_.each_replica_of(CenterId{1}, &Machine::restart);
  EXPECT_TRUE(federation_.await_ready(60s));
  federation_.each_replica_of(odd_one, &Machine::crash);
  ++snapshot_;
  for (const auto& [center, model] : study_.models()) {
    if (center != odd_one) {
      submit(center, measure_every_line, {});
    }
  }
  expect(peer::REASON_UNREACHABLE);
}

void TappedRun::reverse_loads() {
  submit_everywhere([](grid::Model& model, grid::Snapshot& readings) {
    model.outages.clear();
    scale_loads(readings, -0.01);
  });
  federation_.outcome(snapshot_);
}

void TappedRun::strain() {
  double factor = 3;
  do {
    factor *= 1.03;
    submit_everywhere([factor](grid::Model&, grid::Snapshot& readings) { scale_loads(readings, factor); });
  } while (federation_.outcome(snapshot_).has_published());
}

void TappedRun::split_and_lose_reference() {
  submit_everywhere([](grid::Model& model, grid::Snapshot& readings) {
    std::erase_if(readings.readings, [](const auto& each) { return each.field == grid::Field::branch_status; });
    for (grid::HalfTie& tie : model.grid.ties) {
      tie.circuit.in_service = false;
    }
  });
  expect(peer::REASON_NONE);

  submit_everywhere([](grid::Model& model, grid::Snapshot&) {
    model.grid.buses[model.grid.ties.front().bus].type = grid::BusType::isolated;
  });
  expect(peer::REASON_NONE);

  ++snapshot_;
  const Edit demote = [](grid::Model& model, grid::Snapshot&) {
    for (grid::Bus& bus : model.grid.buses) {
      bus.type = bus.type == grid::BusType::reference ? grid::BusType::pv : bus.type;
    }
  };
  for (const auto& [center, model] : study_.models()) {
    submit(center, demote, {});
  }
  expect(peer::REASON_NONE);
}

void TappedRun::overload() {
  submit_everywhere([](grid::Model&, grid::Snapshot& readings) { scale_loads(readings, 6); });
  expect(peer::REASON_SHORTFALL);
}

void TappedRun::refuse() {
  submit_everywhere([](grid::Model& model, grid::Snapshot&) { model.grid.ties.front().base_kv *= 2; });
  expect(peer::REASON_TIE_DISAGREEMENT);
  submit_everywhere({}, 31s);
  expect(peer::REASON_MEASUREMENTS_APART);
  submit_everywhere([](grid::Model&, grid::Snapshot& readings) { scale_loads(readings, 30); });
  EXPECT_TRUE(federation_.outcome(snapshot_).has_incomplete());

  ++snapshot_;
  submit(odd_one, {}, {});
  expect(peer::REASON_LATE);

  submit_everywhere();
  federation_.cut_off(odd_one);
  expect(peer::REASON_UNREACHABLE);
  federation_.world().heal();

  ++snapshot_;
  publish();
  snapshot_ -= 2;
  submit_everywhere();
  expect(peer::REASON_SUPERSEDED);
  ++snapshot_;
}

void TappedRun::lose_and_dispute_dc_lines() {
  submit_everywhere([](grid::Model& model, grid::Snapshot&) {
    model.grid.buses[model.grid.dc_terminals.front().bus].type = grid::BusType::isolated;
  });
  expect(peer::REASON_NONE);
  submit_everywhere([](grid::Model& model, grid::Snapshot&) {
    for (grid::DcTerminal& terminal : model.grid.dc_terminals) {
      terminal.set_flow(2 * terminal.flow_mw());
    }
  });
  expect(peer::REASON_TIE_DISAGREEMENT);
}

void TappedRun::survive_faults() {
  simulation::World& world = federation_.world();
  world.conditions().loss = world.conditions().duplication = 0.02;
  for (std::uint32_t index = 0; index < replicas; ++index) {
    submit_everywhere();
    world.run_for(world.random().between(0ms, 500ms));
    for (const auto& [center, model] : study_.models()) {
      federation_.lose_disk({center, index});
    }
    EXPECT_NE(federation_.outcome(snapshot_).kind_case(), peer::Record::KIND_NOT_SET);
    for (const auto& [center, model] : study_.models()) {
      federation_.machine({center, index}).start();
    }
    EXPECT_TRUE(federation_.await_ready(120s));
  }
  submit_everywhere();
  world.run_for(300ms);
  for (const auto action : {&Machine::crash, &Machine::start}) {
    for (const auto& [center, model] : study_.models()) {
      federation_.each_replica_of(center, action);
    }
  }
  EXPECT_TRUE(federation_.await_ready(120s));
  world.conditions().loss = 0;
  publish();
}

}  // namespace tieline::privacy
