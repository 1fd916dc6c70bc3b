// Cases as other tools, and people, write them.

#include <matio.h>

#include <array>
#include <cmath>
#include <filesystem>
#include <numbers>

#include "base/files.hpp"
#include "grid/formats/matpower/matlab.hpp"
#include "grid/formats/matpower/matpower.hpp"
#include "grid/model/outages.hpp"
#include "grid/model/snapshot.hpp"
#include "grid/samples.hpp"
#include "grid/stored/encoding.hpp"

namespace tieline::grid {
namespace {

using namespace samples;
using testing::ElementsAre;
using testing::EndsWith;

CaseFile read(const std::string& text, Physics physics = {}) {
  return read_case_text(text, "case.m", physics);
}

CaseFile read_with(std::string_view more) {
  return read(std::string(four_buses).append(more));
}

std::vector<double> cells(const std::string& row) {
  return read_table("kv = 2 * 200; lost = size(kv);\nx = [" + row + "];", "x.m", "x", nullptr).values;
}

TEST(Arithmetic, FollowsMatlabsPrecedenceAndSpacing) {
  EXPECT_THAT(cells("50/3 135/sqrt(3) kv/4 pi/2"),
              ElementsAre(50.0 / 3, 135 / std::sqrt(3), 100, std::numbers::pi / 2));
  EXPECT_THAT(cells("1 -2, 1 - 2, 1-2, (1 -2), 1 +2, 1- 2"), ElementsAre(1, -2, -1, -1, -1, 1, 2, -1));
  EXPECT_THAT(cells("-2^2 2^-1 2^3^2 8/4/2 8-4-2 1+2*3 2*-3"), ElementsAre(-4, 0.5, 64, 1, 2, 7, -6));
  EXPECT_THAT(cells("1 / 4 .5 1./8 2 .* 3 1e-1*10 -Inf 6 ...\n/ 2"), ElementsAre(0.25, 0.5, 0.125, 6, 1, -HUGE_VAL, 3));
}

TEST(Arithmetic, RefusesAllElseByLine) {
  for (const std::string& row :
       std::vector<std::string>{"1 /", "2i", "1:3", "rand", "lost", "kv(1)", "3 * [1]", "1.2.3", "5kv", "1e999",
                                std::string(100'000, '(') + "1" + std::string(100'000, ')')}) {
    EXPECT_THAT([&] { cells(row); }, refuses_with("x.m, line 2")) << row.substr(0, 20);
  }
  EXPECT_THAT([] { read(replaced(four_buses, "0.9;\n];", "0.9;\n] / 1e3;")); }, refuses_with("line 4"));
  EXPECT_EQ(
      read(replaced(replaced(four_buses, "= 100;", "= 1e8 / 1e6;"), "100 20", "mpc.baseMVA/4 20")).grid.buses[1].pd_mw,
      25);
}

TEST(CaseFields, ThoseWithNoEffectArePassedOverAndNamed) {
  const CaseFile file = read_with(
      "mpc.obj = 1.5; mpc.order.state = 'e'; mpc.bus_xy = [1 2; 3 4]; mpc.source = 'x';\n"
      "mpc.svc = []; mpc.branch_r_asym = [0 0 0 0]; mpc = toggle_dcline(mpc, 'on');");
  EXPECT_EQ(encode(Model{file.grid}), encode(Model{four_bus_grid()}));
  EXPECT_THAT(file.remarks, ElementsAre(EndsWith(": bus_xy, obj, source")));
}

TEST(CaseFields, ThoseWithAnEffectAreNeverPassedOver) {
  for (const std::string field : {"storage", "bus_dc", "svc", "branch_x_asym", "switches", "DCline", "ties"}) {
    EXPECT_THAT([&] { read_with("mpc." + field + " = [1 2];"); }, refuses_with("line 21: mpc." + field));
  }
  EXPECT_THAT([] { read_with("end\nmpc.tie = [];"); }, refuses_with("line 22: this statement follows the 'end'"));
}

TEST(CaseFields, IronLossesBelongToTheirBranch) {
  const Grid grid = read_with("mpc.branch_g = [0 0.02 0 0]; mpc.branch_b_asym = [0 -0.04 0 0];").grid;
  const Circuit& circuit = grid.branches[1].circuit;
  EXPECT_EQ(circuit.shunt_pu(true), std::complex(0.01, circuit.b_pu / 2));
  EXPECT_EQ(circuit.shunt_pu(false), std::complex(0.01, (circuit.b_pu - 0.04) / 2));
  EXPECT_EQ(grid.buses, read_with("").grid.buses);
  EXPECT_EQ(read(write_matpower(grid, "")).grid.branches, grid.branches);
}

TEST(CaseFields, AHeadingWithoutItsTableShowsACut) {
  const std::string heading = "\n%%-----  DC Line Data  -----%%\n% fbus tbus status\n";
  EXPECT_THAT([&] { read_with(heading); }, refuses_with("heading of mpc.dcline"));
  EXPECT_TRUE(read_with(heading + "end\n").closed);
}

TEST(UnusedValues, AreTakenUntilASnapshotPutsThemInUse) {
  constexpr Physics shared;
  constexpr Physics reference{.slack = SlackRule::reference};
  constexpr Physics unlimited{.q_limits = false};
  struct Example {
    std::string unit;
    Physics physics;
    std::string reading;
    std::string refusal;
  };
  for (const Example& example : std::vector<Example>{
           {"30 5 0 -40 40 1.01 100 0 80 10", shared, "gen,3,status,1", "gen 3's QMIN is above QMAX"},
           {"30 0 0 40 -40 1.01 100 1 80 90", shared, "gen,3,pg,5", "gen 3's PMIN is above PMAX"},
           {"30 5 0 40 -40 0 100 1 80 10", shared, "gen,2,status,0", "gen 3's VG is not"},
           {"30 5 0 -40 40 1.01 100 1 80 10", unlimited, "gen,3,pmin,90", "gen 3's PMIN"},
           {"30 5 0 40 -40 1.01 100 1 80 90", reference, "gen,3,qmin,50", "gen 3's QMIN"},
           {"40 5 0 -40 40 NaN 100 1 80 10", shared, "gen,3,pmax,6", "gen 3's PMIN"},
       }) {
    const Grid grid =
        read(replaced(four_buses, "30 0   0 40  -40  1.01 100 0 80  10", example.unit), example.physics).grid;
    const auto snapshot = [&](const std::string& rows) {
      return read_snapshot("table,element,field,value\n" + rows + "\n", "1.csv", grid, Coverage::study,
                           example.physics);
    };
    EXPECT_EQ(snapshot("gen,3,qg,1").readings.size(), 1);
    EXPECT_THAT([&] { snapshot(example.reading); }, refuses_with(example.refusal));
  }
  EXPECT_EQ(read(replaced(four_buses, "220 1 1.1 0.9", "220 1 0 0.9")).grid.buses[2].vmax_pu, 0);
}

TEST(OtherFormats, AreNamed) {
  using namespace std::string_literals;
  for (const auto& [text, format] : std::vector<std::pair<std::string, std::string>>{
           {"0, 100.0, 33, 0, 0, 50.0\n\n\n1,'A', 400.0, 3\n0 / END OF BUS DATA\n", "PSS/E RAW"},
           {"<?xml version=\"1.0\"?>\n<rdf:RDF xmlns:cim=\"cim\">", "CGMES"},
           {"##C 2007.05.01\n##N\n##ZDE\n", "UCTE"},
           {"\xEF\xBB\xBF {\"bus\": {\"1\": {}}}", "JSON"},
           {"PK\3\4\0\0xl/workbook.xml"s, "Excel"},
           {"\xD0\xCF\x11\xE0\0"s, "Excel"},
           {"PK\3\4\0\0grid_EQ.xml"s, "ZIP"},
       }) {
    const std::string& file = text;
    EXPECT_THAT([&] { read(file); }, refuses_with(format));
    EXPECT_THAT([&] { read_outages(file, "list", four_bus_grid()); }, refuses_with(format));
    EXPECT_THAT([&] { read_snapshot(file, "1.csv", four_bus_grid(), Coverage::whole); }, refuses_with(format));
  }
  EXPECT_THAT([] { read_matpower("title\n!\n", "West.EPC"); }, refuses_with("PSLF"));
  EXPECT_THAT([] { read_with("% END OF BUS DATA\nconvert"); }, refuses_with("line 22"));
}

class MatFile : public testing::TestWithParam<std::pair<mat_ft, matio_compression>> {
 protected:
  void SetUp() override {
    std::string name = testing::TempDir() + "case-XXXXXX";
    ASSERT_NE(::mkdtemp(name.data()), nullptr);
    file = std::filesystem::path(name) / "case.mat";
    const Structure tables = read_structure(four_buses, "", [](std::string_view field) { return field != "version"; });
    std::array<const char*, 5> names = {"version", "baseMVA", "bus", "gen", "branch"};
    std::array<std::size_t, 2> size = {1, 1};
    matvar_t* structure = Mat_VarCreateStruct("network", 2, size.data(), names.data(), names.size());
    std::string version = "2";
    Mat_VarSetStructFieldByName(structure, "version", 0,
                                Mat_VarCreate(nullptr, MAT_C_CHAR, MAT_T_UINT8, 2, size.data(), version.data(), 0));
    for (const auto& [field, matrix] : tables.fields) {
      size = {matrix.row_lines.size(), matrix.width};
      std::vector<double> by_column(matrix.values.size());
      for (std::size_t place = 0; place < by_column.size(); ++place) {
        by_column[place] = matrix.values[place % size[0] * size[1] + place / size[0]];
      }
      Mat_VarSetStructFieldByName(
          structure, field.c_str(), 0,
          Mat_VarCreate(nullptr, MAT_C_DOUBLE, MAT_T_DOUBLE, 2, size.data(), by_column.data(), 0));
    }
    mat_t* written = Mat_CreateVer(file.c_str(), nullptr, GetParam().first);
    EXPECT_EQ(Mat_VarWrite(written, structure, GetParam().second), 0);
    Mat_VarFree(structure);
    Mat_Close(written);
  }

  void TearDown() override { std::filesystem::remove_all(file.parent_path()); }

  std::filesystem::path file;
};

TEST_P(MatFile, GivesTheSameGridAsText) {
  EXPECT_EQ(encode(Model{read_case(file, {}).grid}), encode(Model{four_bus_grid()}));
  EXPECT_THAT([&] { read(read_file(file)); }, refuses_with("this is a MAT file"));
}

TEST_P(MatFile, IsRefusedIfCutOffAnywhere) {
  const std::string whole = read_file(file);
  for (std::size_t length = 0; length < whole.size(); length += 1 + whole.size() / 500) {
    write_file(file, whole.substr(0, length));
    EXPECT_THROW(read_case(file, {}), InputError) << length;
  }
}

using CompressedMatFile = MatFile;

TEST_P(CompressedMatFile, NeverGivesAnotherGridIfDamaged) {
  const std::string whole = read_file(file);
  for (std::size_t place = 128; place < whole.size(); ++place) {
    std::string bytes = whole;
    bytes[place] = static_cast<char>(bytes[place] ^ (1 << place % 8));
    write_file(file, bytes);
    try {
      EXPECT_TRUE(encode(Model{read_case(file, {}).grid}) == encode(Model{four_bus_grid()})) << place;
    } catch (const InputError& error) {
      EXPECT_THAT(error.what(), testing::StartsWith(file.string())) << place;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Version7, CompressedMatFile, testing::Values(std::pair(MAT_FT_MAT5, MAT_COMPRESSION_ZLIB)));

using MatFileWithoutChecksum = MatFile;

TEST_P(MatFileWithoutChecksum, NeverCrashesTheReaderIfDamaged) {
  const std::string whole = read_file(file);
  int refused = 0;
  for (std::size_t place = 128; place < 400; ++place) {
    std::string bytes = whole;
    bytes[place] = static_cast<char>(bytes[place] ^ 1);
    write_file(file, bytes);
    try {
      read_case(file, {});
    } catch (const InputError& error) {
      EXPECT_THAT(error.what(), testing::StartsWith(file.string()));
      ++refused;
    }
  }
  EXPECT_GT(refused, 10);
}

INSTANTIATE_TEST_SUITE_P(Version5, MatFileWithoutChecksum,
                         testing::Values(std::pair(MAT_FT_MAT5, MAT_COMPRESSION_NONE)));
INSTANTIATE_TEST_SUITE_P(Versions, MatFile,
                         testing::Values(std::pair(MAT_FT_MAT5, MAT_COMPRESSION_NONE),
                                         std::pair(MAT_FT_MAT5, MAT_COMPRESSION_ZLIB),
                                         std::pair(MAT_FT_MAT73, MAT_COMPRESSION_NONE)));

}  // namespace
}  // namespace tieline::grid
