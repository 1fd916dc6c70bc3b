#include "grid/formats/matpower/matpower.hpp"

#include <cmath>
#include <filesystem>
#include <regex>

#include "grid/diagnosis/review.hpp"
#include "grid/formats/study.hpp"
#include "grid/samples.hpp"
#include "grid/stored/encoding.hpp"

namespace tieline::grid {
namespace {

using namespace samples;
using testing::ElementsAre;
using testing::EndsWith;
using testing::FieldsAre;

Grid read(const std::string& text) {
  return read_matpower(text, "case.m");
}

std::string appended(std::string_view more) {
  return std::string(four_buses).append(more);
}

TEST(Matpower, ReadsEveryColumn) {
  const Grid grid = four_bus_grid();
  EXPECT_EQ(grid.base_mva, 100);
  EXPECT_EQ(grid.buses[3], (Bus{40, BusType::pq, 50, 0, 0, 5, 2, 1, 0, 400, 1, 1.1, 0.9, 0, false, 0}));
  EXPECT_EQ(grid.generators[0], (Generator{1, 0, 100, 0, HUGE_VAL, -HUGE_VAL, 1.02, true, 300, 0, true}));
  EXPECT_EQ(grid.generators[2], (Generator{3, 2, 0, 0, 40, -40, 1.01, false, 80, 10, true}));
  EXPECT_THAT(
      grid.branches[0],
      FieldsAre(1, 0, 1, FieldsAre(0.01, 0.1, 0.02, FieldsAre(100, 110, 120), 1, 0, true, 0, 0, 0, false, false)));
  EXPECT_THAT(grid.branches[1],
              FieldsAre(2, 1, 2, FieldsAre(0, 0.2, 0, FieldsAre(200, 0, 0), 1.05, 10, true, 0, 0, 0, false, false)));
}

TEST(Matpower, OtherSpellingsGiveTheSameGrid) {
  const std::string clean(four_buses);
  const auto all = [&](const char* pattern, const char* by) {
    return std::regex_replace(clean, std::regex(pattern), by);
  };
  for (const std::string& text : {
           all("\n", "\r\n"),
           all("\n", "\r"),
           all(" ", "\xC2\xA0"),
           all(";\n", "\n"),
           all(";\n", "; % it's [a remark\n"),
           all("([0-9f]) +", "$1, "),
           all("mpc", "network"),
           "\xEF\xBB\xBF" + clean,
           replaced(clean, "function mpc = four_buses\n", ""),
           replaced(clean, "1.02 100", "+1.02e0 ... a remark\n NaN"),
           replaced(clean, "mpc.gen = [", "%{\nmpc.bus = [];\n%}\nmpc.gen = ["),
           appended("mpc.gencost = [2 0 0 1/3];\nmpc.gencost(:, 1) = 1;\nend\n"),
           appended("mpc.owner = {\n 'O''Neill } % east';\n \"west\";\n};\n"),
           appended("fixed = 0;\nif fixed\n mpc.gen(:, 2) = 0;\nend\n"),
           appended("if 0\n mpc.gen(:, 2) = 0;\nendif\nendfunction\n"),
           replaced(clean, "mpc.gen = [",
                    "mpc.gen = [\n#{\n1 9 0 9 -9 1 100 1 9 0;\n#{\n%}\n1 9 0 9 -9 1 100 1 9 0;\n#}"),
       }) {
    EXPECT_EQ(encode(Model{read(text)}), encode(Model{four_bus_grid()})) << text;
  }
}

TEST(Matpower, RefusesCodeAndWhatIsNotModelled) {
  for (const auto& [more, words] : std::vector<std::pair<std::string, std::string>>{
           {"scale = 1e3;\nmpc.bus(:, 3) = mpc.bus(:, 3) / scale;", "line 22: 'mpc.bus(:, 3)"},
           {"mpc = scale_load(2, mpc);", "line 21: 'mpc = scale_load"},
           {"[mpc, ok] = runpf(mpc);", "line 21: '[mpc, ok]"},
           {"convert_units", "line 21: 'convert_units' is code"},
           {"mpc.('baseMVA') = 10;", "line 21"},
           {"fixed = 0; fixed = 1;\nif fixed\n mpc.gen(:, 2) = 0;\nend", "line 22: 'if fixed'"},
           {"fixed = 0;\nif fixed\nelse\n mpc.gen(:, 2) = 0;\nend", "line 22: 'if fixed'"},
           {"if 0\n x = 1;\nendif\nmpc.bus(:, 3) = 2 * mpc.bus(:, 3);\nend", "line 24: 'mpc.bus(:, 3)"},
           {"if 0\n parfor k = 1:2\n end\n mpc.dcline = [];\nend", "line 21: 'if 0'"},
           {"#{\nmpc.dcline = [];", "a block comment is never closed"},
           {"if 0\n x = 1 end\nmpc.bus(:, 3) = 0;\nend", "line 21: 'if 0'"},
           {"a = b.'; mpc.bus(1, 3) = 5; c = b.';", "line 21: 'mpc.bus(1, 3)"},
           {R"(a = "\""; mpc.bus(1, 3) = 5; c = "\"";)", "use single quotes"},
           {"mpc.dcline = {1 2 1};", "mpc.dcline is a cell array"},
           {"mpc.gencost = [1]'; mpc.bus(1, 3) = 5; % '", "line 21: 'mpc.bus(1, 3)"},
           {"mpc.baseMVA = 10;", "line 21: mpc.baseMVA was set on line 3"},
           {"mpc.busdc = [1 2 3];", "line 21: mpc.busdc is not modelled"},
       }) {
    EXPECT_THAT([&] { read(appended(more)); }, refuses_with(words));
  }
}

TEST(Matpower, NamesTheLineAndCauseOfNonsense) {
  for (const auto& [good, bad, words] : std::vector<std::array<std::string, 3>>{
           {"100 20", "NaN 20", "case.m, line 6: row 2 of mpc.bus: PD is nan"},
           {"100 20", "Inf 20", "line 6: row 2 of mpc.bus: PD is inf"},
           {"100 20", "100", "line 6: this row of mpc.bus has 12 values"},
           {"100 20", "100/n 20", "line 6: '100/n'"},
           {"100 20",
            "100 \xE2\x88\x92"
            "20",
            "line 6: '\\xe2\\x88\\x9220'"},
           {"40 1 50", "2 1 50", "line 8: row 4 of mpc.bus: an earlier bus has the number 2"},
           {"40 1 50", "40 5 50", "BUS_TYPE is 5"},
           {"40 1 50", "40.5 1 50", "BUS_I is 40.5"},
           {"220 1 1.1 0.9", "220 1 0.9 1.1", "VMIN is above VMAX"},
           {"30 50  0 40  -40", "31 50 0 40 -40", "line 12: row 2 of mpc.gen: GEN_BUS is 31"},
           {"30 50  0 40  -40", "30 50 0 -40 40", "QMIN is above QMAX"},
           {"1.02", "408", "VG is not a voltage"},
           {"1.05 10", "-1 10", "TAP is -1"},
           {"110 120", "-110 120", "RATE_B is -110"},
           {"= 100;", "= 0;", "line 3: mpc.baseMVA"},
           {"'2'", "'1'", "line 2: mpc.version"},
           {"function mpc", "function [baseMVA, bus, gen, branch]", "version 1"},
       }) {
    EXPECT_THAT([&] { read(replaced(four_buses, good, bad)); }, refuses_with(words));
  }
}

TEST(Matpower, RefusesAModelCutOffAnywhere) {
  Grid grid = random_grid(1, 12);
  grid.ties.push_back({.id = TieId{7}, .element = 90, .peer = CenterId{2}});
  const std::string text = write_matpower(grid, "");
  for (std::size_t length = 0; length <= text.rfind(']'); ++length) {
    EXPECT_THROW(read(text.substr(0, length)), InputError) << length;
  }
}

TEST(Matpower, ADcLineIsTwoInjectionsLessItsLosses) {
  const Grid grid = read(appended("mpc.dcline = [2 40 1 10 99 3 -4 1 1 0 20 -Inf Inf -Inf Inf 1 0.05];"));
  EXPECT_THAT(grid.dc_terminals, ElementsAre(injects(1, 1, -10, 3), injects(1, 3, 8.5, -4)));
}

TEST(Matpower, ACenterDeclaresItsTiesAlone) {
  const std::string model = appended(R"(mpc.tie = [
    900 6 4 40 0 400 0.01 0.1 0.2 500 0 0 0 0 1;
    800 5 3 2  1 220 0    0.1 0   500 0 0 1.1 5 0;
  ];)");
  EXPECT_THAT(
      read(model).ties,
      ElementsAre(FieldsAre(TieId{800}, 5, CenterId{3}, 1, true, 220,
                            FieldsAre(0, 0.1, 0, FieldsAre(500, 0, 0), 1.1, 5, false, 0, 0, 0, false, false), false),
                  FieldsAre(TieId{900}, 6, CenterId{4}, 3, false, 400, testing::_, false)));
  EXPECT_THAT([&] { read(replaced(model, "900 6", "900 4")); }, refuses_with("line 22: row 1 of mpc.tie: BRANCH_ID 4"));
  EXPECT_THAT([&] { read(replaced(model, "900 6", "800 6")); }, refuses_with("TIE_ID 800"));
  EXPECT_THAT([&] { read(replaced(model, "3 2  1", "3 2 0")); }, refuses_with("TAP and SHIFT"));
}

TEST(Matpower, ACenterMayNumberItsRows) {
  EXPECT_EQ(read(appended("mpc.gen_id = [4; 9; 70];")).generators[2].element, 70);
  EXPECT_EQ(read(appended("mpc.gen_id = [4 9 70];")).generators[2].element, 70);
  EXPECT_THAT([] { read(appended("mpc.gen_id = [4; 9];")); }, refuses_with("3 numbers"));
  EXPECT_THAT([] { read(appended("mpc.gen_id = [4; 9; 9];")); }, refuses_with("must rise"));
  EXPECT_THAT([] { read(appended("mpc.gen_id = [9; 4; 70];")); }, refuses_with("must rise"));
}

TEST(Matpower, ReadsBackExactlyWhatItWrote) {
  for (int seed = 1; seed <= 50; ++seed) {
    const Grid grid = random_grid(seed, seed);
    EXPECT_EQ(encode(Model{read(write_matpower(grid, "Two\nlines\rmore"))}), encode(Model{grid})) << seed;
  }
}

TEST(Matpower, DamagedTextIsRefusedOrGivesASoundGrid) {
  int refused = 0;
  for (int seed = 0; seed < 5000; ++seed) {
    std::optional<Grid> grid;
    try {
      grid = read(damaged(four_buses, seed));
    } catch (const InputError& error) {
      EXPECT_THAT(error.what(), testing::StartsWith("case.m"));
      ++refused;
      continue;
    }
    EXPECT_EQ(encode(Model{read(write_matpower(*grid, ""))}), encode(Model{*grid})) << seed;
  }
  EXPECT_GT(refused, 1000);
  EXPECT_LT(refused, 5000);
}

TEST(Matpower, ReadsPublishedCases) {
  const auto cases = std::filesystem::path(TIELINE_SOURCE_DIR) / "../shared/cases";
  if (!std::filesystem::exists(cases)) {
    GTEST_SKIP() << "no " << cases;
  }
  for (const auto& [name, buses] : std::vector<std::pair<std::string, int>>{
           {"case300.m", 300}, {"case3375wp.m", 3374}, {"case9241pegase.m", 9241}, {"case_ACTIVSg2000.m", 2000}}) {
    EXPECT_EQ(read_case_file(cases / name).buses.size(), buses);
  }
  EXPECT_EQ(read_case_file(cases / "case_RTS_GMLC.m").dc_terminals.size(), 2);
  EXPECT_THAT([&] { read_case_file(cases / "case69.m"); }, refuses_with("line 209"));
}

TEST(Review, NamesWhatMayNotBeMeant) {
  Grid grid = four_bus_grid();
  EXPECT_THAT(review(grid), ElementsAre(EndsWith("cannot be found: 3")));
  grid.branches[1].circuit.in_service = grid.branches[2].circuit.in_service = false;
  grid.generators[2].in_service = true;
  grid.generators[2].vg_pu = 1.03;
  EXPECT_THAT(review(grid), ElementsAre(EndsWith("their bus: 3"), EndsWith("PMAX: 3")));
  grid.generators[1].in_service = grid.generators[2].in_service = false;
  EXPECT_THAT(review(grid), ElementsAre(EndsWith("de-energised: 30")));
  grid.ties.push_back({.element = 9, .bus = 2});
  grid.generators[0].in_service = false;
  EXPECT_THAT(review(grid), testing::IsSupersetOf({EndsWith("de-energised: 1, 2, 40"), EndsWith("here: 9")}));
  grid.dc_terminals = {{.element = 7, .bus = 0}, {.element = 7, .bus = 1}, {.element = 8, .in_service = false}};
  EXPECT_THAT(review(grid), testing::Contains(EndsWith("is dark: 7")));
}

}  // namespace
}  // namespace tieline::grid
