#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>
#include <fstream>
#include <numeric>
#include <sstream>

#include "grid/split/split.hpp"
#include "solver/results/report.hpp"
#include "solver_support/federation.hpp"
#include "solver_support/kept_case.hpp"

namespace tieline::solver::testing {
namespace {

const std::filesystem::path folder = TIELINE_SOURCE_DIR "/tests/solver";

template <typename Value>
Value next(std::istream& words) {
  Value value{};
  words >> value;
  return value;
}

template <typename Message>
Message next_message(std::istream& words) {
  Message message;
  EXPECT_TRUE(message.ParseFromString(boost::algorithm::unhex(next<std::string>(words))));
  return message;
}

std::shared_ptr<const AreaSolver> solver_of(const std::string& kept_case, CenterId center) {
  const RandomStudy study = read_kept_case(folder / "cases" / kept_case).study;
  grid::Model model = grid::split(study.grid, {}).at(center);
  return AreaSolver::create(center, std::move(model), {}, study.conditions.physics);
}

void expect_as_read_then(const AreaReport& report, std::istream& words) {
  for (const BusReport& bus : report.buses) {
    EXPECT_NEAR(bus.vm_pu, next<double>(words), 5e-5) << "bus " << bus.bus;
    EXPECT_NEAR(bus.va_deg, next<double>(words), 5e-3) << "bus " << bus.bus;
  }
  for (const TieReport& tie : report.ties) {
    EXPECT_NEAR(tie.power_mva.real(), next<double>(words), 0.02) << "tie " << raw(tie.id);
    EXPECT_NEAR(tie.power_mva.imag(), next<double>(words), 0.02) << "tie " << raw(tie.id);
  }
}

// Among them are all the kinds that 0.3.0 could read only by replaying its solver.
TEST(StoredStates, OfTheLastReleaseReadAsTheyDidThen) {
  std::ifstream file(folder / "states-0.3.0.txt");
  std::shared_ptr<const AreaSolver> solver;
  center::AreaResults results;
  std::string kept_case;
  int count = 0;
  for (std::string line; std::getline(file, line);) {
    std::istringstream words(line);
    if (const auto kind = next<std::string>(words); kind == "area") {
      words >> kept_case;
      solver = solver_of(kept_case, CenterId{next<std::uint16_t>(words)});
      results = next_message<center::AreaResults>(words);
    } else if (kind == "outage") {
      SCOPED_TRACE(kept_case + ", " + next<std::string>(words));
      const auto result = next_message<peer::OutageResult>(words);
      const auto state = next_message<center::OutageState>(words);
      EXPECT_NO_THROW(expect_as_read_then(report_outage(*solver, {}, results, result, std::span(&state, 1)), words));
      ++count;
    }
  }
  EXPECT_GT(count, 100);
}

/// The voltages of the buses that gave way were noted when the state was solved. Gives how many there are.
int expect_last_state(const Solve::Center& center, const peer::OutageResult& collapse) {
  const std::vector<center::OutageState> states = center.states_after(OutageKey{collapse.key()});
  AreaReport report;
  EXPECT_NO_THROW(report = report_outage(*center.solver, center.snapshot, center.record.results, collapse, states));
  const std::vector<WeakBusReport>& weak_buses = report.gave_way[OutageKey{collapse.key()}];
  for (const WeakBusReport& weak : weak_buses) {
    EXPECT_NEAR(std::ranges::find(report.buses, weak.bus, &BusReport::bus)->vm_pu, weak.vm_pu, 1e-4);
  }
  return static_cast<int>(weak_buses.size());
}

TEST(StoredStates, OfACollapseReadAsTheLastStateThatHeld) {
  int count = 0;
  std::vector<int> seeds(60);
  std::iota(seeds.begin(), seeds.end(), 0);
  seeds.insert(seeds.end(), {425, 810});  // Their last states are not quite on the curve.
  for (const int seed : seeds) {
    const auto [grid, outages, conditions] = random_study(seed);
    const auto run = Federation(grid, outages, conditions).solve();
    for (const grid::Outage& outage : outages) {
      if (run->base().refusal() == peer::REASON_NONE && run->outage(outage.id).no_solution() == peer::REASON_COLLAPSE) {
        SCOPED_TRACE(std::to_string(seed) + ", " + outage.id);
        for (const auto& [id, center] : run->centers()) {
          count += expect_last_state(center, run->outage(outage.id));
        }
      }
    }
  }
  EXPECT_GT(count, 20);
}

}  // namespace
}  // namespace tieline::solver::testing
