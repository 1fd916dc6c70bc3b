// Public cases against MATPOWER's solutions and the central solver. They are skipped where the files are absent.

#include <gmock/gmock.h>

#include <cstdlib>
#include <fstream>
#include <map>

#include "grid/formats/study.hpp"
#include "grid/model/outages.hpp"
#include "grid/split/split.hpp"
#include "solver_support/audit.hpp"
#include "solver_support/random_grids.hpp"

namespace tieline::solver::testing {
namespace {

constexpr Physics matpower_physics{.slack = SlackRule::reference, .q_limits = false};

class PublicCase : public ::testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    const char* shared = std::getenv("TIELINE_SHARED");
    folder_ = std::filesystem::path(shared != nullptr ? shared : TIELINE_SOURCE_DIR "/../shared") / "cases";
    if (!std::filesystem::exists(folder_ / (GetParam() + ".m"))) {
      GTEST_SKIP() << "no " << folder_;
    }
    grid = grid::read_case_file(folder_ / (GetParam() + ".m"));
  }

  /// By its own areas or zones, into 2, 5 and 14 by the partitioner, and twice at random.
  [[nodiscard]] std::vector<grid::Grid> cuts() const {
    std::vector<grid::Grid> grids{grid};
    for (grid::Bus& bus : grids.front().buses) {
      bus.area = bus.area > 0 ? bus.area : bus.zone + 1;
    }
    for (const int areas : {2, 5, 14}) {
      grid::partition(grids.emplace_back(grid), areas);
    }
    for (const int areas : {3, 9}) {
      cut_at_random(grids.emplace_back(grid), areas, areas);
    }
    return grids;
  }

  void expect_matpower_result(const Solve& run) const {
    ASSERT_EQ(run.base().refusal(), peer::REASON_NONE);
    std::map<std::int64_t, BusReport> buses;
    for (const BusReport& bus : run.report().buses) {
      buses[bus.bus] = bus;
    }
    std::ifstream file(folder_ / "matpower-results" / (GetParam() + ".csv"));
    std::string header;
    std::getline(file, header);
    std::size_t rows = 0;
    char comma = 0;
    for (BusReport row; file >> row.bus >> comma >> row.vm_pu >> comma >> row.va_deg; ++rows) {
      ASSERT_NEAR(buses.at(row.bus).vm_pu, row.vm_pu, 1e-5) << "bus " << row.bus;
      ASSERT_NEAR(buses.at(row.bus).va_deg, row.va_deg, 1e-3) << "bus " << row.bus;
    }
    EXPECT_EQ(rows, buses.size());
  }

  grid::Grid grid;

 private:
  std::filesystem::path folder_;
};

TEST_P(PublicCase, MatchesMatpowerHoweverItIsCut) {
  for (const grid::Grid& cut : cuts()) {
    expect_matpower_result(*Federation(cut, {}, {matpower_physics}).solve_base());
  }
}

TEST_P(PublicCase, MatchesMatpowerFromAFlatStart) {
  grid::partition(grid, 5);
  for (grid::Bus& bus : grid.buses) {
    bus.vm_pu = 1;
    bus.va_deg = bus.type == grid::BusType::reference ? bus.va_deg : 0;
  }
  expect_matpower_result(*Federation(grid, {}, {matpower_physics}).solve_base());
}

TEST_P(PublicCase, PassesTheAuditWithLimitsAndSharedSlack) {
  constexpr std::size_t outages_per_cut = 8;
  const std::vector<grid::Outage> all = grid::all_single_outages(grid);
  std::size_t first = 0;
  for (const grid::Grid& cut : cuts()) {
    std::vector<grid::Outage> outages;
    for (std::size_t place = first++; place < all.size(); place += all.size() / outages_per_cut) {
      outages.push_back(all[place]);
    }
    const Conditions conditions{.threads = 2, .lanes = first % 2 == 0};
    const Audit found = audit(*Federation(cut, outages, conditions).solve(), cut, outages, conditions);
    EXPECT_THAT(found.faults, ::testing::IsEmpty()) << "cut " << first;
    EXPECT_GT(found.both_solved, outages_per_cut / 2);
  }
}

INSTANTIATE_TEST_SUITE_P(Shared, PublicCase,
                         ::testing::Values("case14", "case30", "case39", "case118", "case300", "case_RTS_GMLC",
                                           "case1354pegase", "case_ACTIVSg2000", "case2869pegase", "case3375wp",
                                           "case6470rte", "case9241pegase"),
                         [](const auto& each) { return each.param; });

}  // namespace
}  // namespace tieline::solver::testing
