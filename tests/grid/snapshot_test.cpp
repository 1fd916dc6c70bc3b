#include "grid/model/snapshot.hpp"

#include <cmath>

#include "grid/samples.hpp"
#include "grid/split/split.hpp"
#include "grid/stored/encoding.hpp"

namespace tieline::grid {
namespace {

using namespace samples;
using testing::ElementsAre;
using testing::FieldsAre;

constexpr std::string_view header = "table,element,field,value\n";
constexpr std::string_view whole_export = R"(table,element,field,value
bus,2,pd,101.25
bus,2,qd,20
bus,40,pd,50
bus,40,qd,0
gen,1,pg,100
gen,2,pg,51.25
branch,3,status,0
end,,,
)";

Snapshot read(std::string_view text, Coverage coverage = Coverage::study) {
  static const Grid grid = four_bus_grid();
  return read_snapshot(text, "1.csv", grid, coverage);
}

Snapshot read_rows(std::string_view rows) {
  return read(std::string(header).append(rows).append("\n"));
}

TEST(Snapshot, EveryFieldReachesItsPlace) {
  const Grid grid = with_snapshot(four_bus_grid(), read_rows(R"(bus,30,pd,1
bus,30,qd,2
bus,30,gs,3
bus,30,bs,4
gen,3,pg,5
gen,3,qg,6
gen,3,vg,1.07
gen,3,status,1
gen,3,pmax,Inf
gen,3,pmin,8
gen,3,qmax,9
gen,3,qmin,-10
branch,2,status,0
branch,2,tap,0
branch,2,shift,11
branch,2,rate_a,12
branch,2,rate_b,13
branch,2,rate_c,14)"));
  EXPECT_EQ(grid.buses[2], (Bus{30, BusType::pv, 1, 2, 3, 4, 2, 1, 0, 220, 1, 1.1, 0.9, 0, false, 0}));
  EXPECT_EQ(grid.generators[2], (Generator{3, 2, 5, 6, 9, -10, 1.07, true, HUGE_VAL, 8, true}));
  EXPECT_THAT(grid.branches[1].circuit,
              FieldsAre(0, 0.2, 0, FieldsAre(12, 13, 14), 1, 11, false, 0, 0, 0, false, false));
}

TEST(Snapshot, FilesAsPeopleSaveThemReadAlike) {
  for (const std::string_view text : {
           "table,element,field,value\nbus,2,pd,1.5\ngen,1,pg,0\nend,,,",
           "\xEF\xBB\xBFtable,element,field,value\r\nbus,2,pd,1.5\r\ngen,1,pg,-0\r\nend,,,\r\n,,,\r\n",
           "table,element,field,value\rbus,2,pd,1.5\rgen,1,pg,0\rend\r",
           "sep=;\ntable;element;field;value\nbus;2;pd;1,500\ngen;1;pg;0\nend;;;\n",
           "table;element;field;value\nbus;2;pd;1.5\ngen;1;pg;\u22120\nend;;;\n",
           "table\telement\tfield\tvalue\nbus\t2\tpd\t1,5\ngen\t1\tpg\t0\nend\t\t\t\n",
           "Export 7, 12:00\n\n Value , FIELD,Element,Table\n0,PG,1.0,Generator\n\n+15E-1,Pd,2,BUS\n,,,END\n",
           "\"table\",\"element\",\"field\",\"value\"\n\"bus\",\"2\",\"pd\",\"1,5\"\ngen,1,pg,0\nend,,,\n",
           ",table,element,field,value,comment,\n0,bus,2,pd,1.5,\"a, \"\"b\"\"\nc\",\n1,gen,1,pg,0,,\n2,end,,,,\n",
           "table,element,field,value,name\ngen,1,pg,0,17\nbus,2,pd,1.5,18\nend,,,,\n",
           "table,element,field,value\nbus,2E+00,pd,1.5E+00\ngen,1E+00,pg,0E+00\nend,,,\n",
           "table,element,field,value\nbus,2.000000,pd,1.500000\ngen,1.00e+00,pg,0.00e+00\nend,,,\n",
           "table,element,field,value\nbus,2,pd,1.5\ntable,element,field,value\ngen,1,pg,0\nbus,2,pd,1.50\nend,,,\n",
       }) {
    const Snapshot snapshot = read(text, Coverage::partial);
    EXPECT_THAT(snapshot.readings, ElementsAre(FieldsAre(Field::bus_pd, 1, 1.5), FieldsAre(Field::gen_pg, 0, 0)))
        << text;
    EXPECT_EQ(encode(snapshot), encode(read_rows("gen,1,pg,0\nbus,2,pd,1.5")));
  }
}

TEST(Snapshot, NamesTheLineAndCauseOfABadRow) {
  for (const auto& [rows, words] : std::vector<std::pair<std::string, std::string>>{
           {"\nbus,3,pd,1", "1.csv, line 3: the model has no bus 3"},
           {"load,2,pd,1", "table is 'load'"},
           {"bus,2,pg,1", "field is 'pg'; a bus has pd, qd, gs, bs"},
           {"bus,2.5,pd,1", "element is '2.5'"},
           {"gen,1.000,pg,1", "element is '1.000'"},
           {"bus,4.0E+02,pd,1", "element is '4.0E+02'"},
           {"bus,4E+01,pd,1", "element is '4E+01'"},
           {"bus,2,pd,", "value is ''"},
           {"bus,2,pd,NaN", "value is 'NaN'"},
           {"bus,2,pd,1e999", "value is '1e999'"},
           {"bus,2,pd,5 MW", "value is '5 MW'"},
           {"bus,2,pd,Inf", "must be a finite number"},
           {"bus,2,pd,1,5", "the cell '5' is under no column"},
           {"bus,2,pd,\"1,234.5\"", "value is '1,234.5'"},
           {"bus,2,pd,\"1,234\"", "line 2: the ',' in '1,234' could mark decimals or thousands"},
           {"bus,2,qd,0.5\nbus,2,pd,\"1,234\"", "different decimal marks"},
           {"bus,2,pd,\"1\nbus,2,qd,1", "line 2: a quoted cell is not closed"},
           {"bus,2,pd,1\nbus,2,pd,2", "line 3: pd of bus 2 is 2 here, but 1"},
           {"branch,1,status,2", "must be 0 or 1"},
           {"branch,1,tap,-3", "must be a ratio"},
           {"branch,1,rate_a,-1", "must be positive"},
           {"gen,2,qmin,50", "gen 2's QMIN is above QMAX"},
           {"gen,2,vg,222", "gen 2's VG"},
           {"end,,,\nbus,2,pd,1", "line 3: a row follows"},
       }) {
    EXPECT_THAT([&] { read_rows(rows); }, refuses_with(words));
  }
}

TEST(Snapshot, RefusesWhatItCouldOnlyGuessAt) {
  for (const auto& [text, words] : std::vector<std::pair<std::string, std::string>>{
           {"", "the header row 'table,element,field,value' is missing"},
           {"table,element,value\n", "lacks the column 'field'"},
           {"table,element,field,value,unit\nbus,2,pd,1,kW\n", "the column 'unit'"},
           {"table,element,field,value,comment\nbus,2,pd,101,25,\n", "line 2: '101,25' could be one number"},
           {"table,element,field,value,value\n", "the column 'value'"},
           {"bus,2,pd,1\ntable,element,field,value\n", "line 1: this row of data stands above the header"},
           {"bus,2.0,pd,1\ntable,element,field,value\n", "line 1: this row of data stands above the header"},
           {"bus;2,00;pd;1\ntable;element;field;value\n", "line 1: this row of data stands above the header"},
           {"table;element;field;value\nbus;2;pd;1.234\n", "decimals or thousands"},
           {std::string("\xFF\xFEt\0a\0", 6), "UTF-16"},
       }) {
    EXPECT_THAT([&] { read(text); }, refuses_with(words));
  }
}

TEST(Snapshot, NoRowOfDataIsTakenForATitle) {
  for (const std::string text : {
           "table;element;field;value\nbranch;3;status;0\ntable,element,field,value\nbus,2,pd,1\n",
           "Export\r\n\"branch\"\t3\t\"status\"\t0\r\ntable;element;field;value\r\n",
           "Export\nbranch,3,status,0\n,table,element,field,value\n",
           "\"Export\nbranch,3,status,0\nof Monday\"\ntable,element,field,value\n",
       }) {
    EXPECT_THAT([&] { read(text); }, refuses_with("line 2: this row of data stands above the header")) << text;
  }
  EXPECT_EQ(read("Loads of bus 2, Monday, 12\nbus,4\ntable,element,field,value\nbus,2,pd,1\n").readings.size(), 1);
}

TEST(Snapshot, NoRowOfDataIsTakenForPartOfARemark) {
  for (const std::string text : {
           "table,element,field,value,note\nbranch,1,status,0,\"\nbranch,3,status,0,\"\n",
           "table;element;field;value;note\rbranch;1;status;0;\"for now\rbranch;3;status;0;pipe 12\"\r",
           "note,table,element,field,value\r\n\",branch,1,status,0\r\n\",branch,3,status,0\r\n",
           "table,element,note,field,value\nbranch,1,\",status,0\nbranch,3,\",status,0\n",
       }) {
    EXPECT_THAT([&] { read(text); }, refuses_with("line 2: a quote opens here and takes in line 3")) << text;
  }
  EXPECT_EQ(read("table,element,field,value,note\nbus,2,pd,1,\"moved from\nbus 1, at 12\"\n").readings.size(), 1);
}

TEST(Snapshot, ARepeatedHeaderBringsNoUnknownColumn) {
  const std::string first = "table,element,field,value,comment\nbus,2,qd,1,\n";
  EXPECT_THAT([&] { read(first + "table,element,field,value,unit\nbus,2,pd,300,kW\n"); },
              refuses_with("line 3: the column 'unit'"));
  EXPECT_EQ(read(first + "table,element,field,value\nbus,2,pd,3\n").readings.size(), 2);
}

TEST(Snapshot, AStudysLastNumberNeedsALineEndIfItCouldGoOn) {
  Grid grid = four_bus_grid();
  grid.buses[0].number = 3;
  const auto read_study = [&](const std::string& text) { return read_snapshot(text, "1.csv", grid, Coverage::study); };
  for (const std::string text : {"table,element,field,value\nbus,2,pd,15", "table,field,value,element\nbus,pd,1,3"}) {
    EXPECT_THAT([&] { read_study(text); }, refuses_with("end the line")) << text;
    EXPECT_EQ(read_study(text + "\n").readings.size(), 1);
  }
  for (const std::string text :
       {"table,element,field,value\nbranch,1,status,0", "table,element,field,value\ngen,2,qmax,Inf",
        "table,element,field,value\nbus,2,pd,\"15\"", "table,element,field,value,note\nbus,2,pd,15,North",
        "table,element,field,value\nbus,2,pd,15\nend", "table,field,value,element\nbus,pd,1,2"}) {
    EXPECT_EQ(read_study(text).readings.size(), 1) << text;
  }
}

TEST(Snapshot, ANumberThatACommaHasSplitIntoTheRemarksIsRefused) {
  const std::string header = "table,element,field,value,comment\n";
  for (const std::string& text : {
           header + "bus,2,pd,1,104.00,\nbus,2,qd,20.5,\n",
           header + "bus,2,pd,-1,104,\nbus,2,qd,20.5,\n",
           header + "bus,2,pd,101,25,\nbus,2,qd,20.5,\n",
           header + "bus,2,pd,1,104.00\nbus,2,qd,20.5\n",
           header + "bus,2,qd,20.5,\nbus,2,pd,1,104.00\n",
           header + "bus,2,qd,20.5,7\nbus,2,pd,1,104.00\n",
           header + "bus,2,pd,1,25E+02\nbus,2,qd,2,00E+00\n",
           header + "bus,2,pd,1,104\nbus,2,qd,20.5,checked\n",
           header + "bus,2,pd,1,104\nbus,2,qd,20.5,104\n",
           std::string("table,element,field,value,name,note\nbus,2,pd,1,104.00,North\nbus,2,qd,20.5,North\n"),
           std::string("table,field,element,value,comment\nbus,pd,2,345,50.0,\n"),
       }) {
    EXPECT_THAT([&] { read(text); }, refuses_with("could be one number")) << text;
  }
}

TEST(Snapshot, RemarksMayBeNumbersWhereNoCommaCanHaveSplitOne) {
  for (const char* rows : {"bus,2,pd,1,1040\nbus,2,qd,20.5,1040\n", "bus,2,pd,1,\"104\"\nbus,2,qd,20.5\n",
                           "bus,2,pd,1.0,104\nbus,2,qd,20.5\n"}) {
    const Snapshot snapshot = read(std::string("table,element,field,value,name\n") + rows);
    EXPECT_EQ(encode(snapshot), encode(read("table,element,field,value\nbus,2,pd,1\nbus,2,qd,20.5\n"))) << rows;
  }
}

TEST(Snapshot, ATruncatedExportIsRefusedWhereverItStops) {
  EXPECT_EQ(read(whole_export, Coverage::whole).readings.size(), 7);
  for (const Coverage coverage : {Coverage::whole, Coverage::partial}) {
    for (std::size_t length = header.size() - 1; length < whole_export.rfind("end") + 3; ++length) {
      EXPECT_THAT([&] { read(whole_export.substr(0, length), coverage); },
                  refuses_with("without its last row 'end,,,'"))
          << length;
    }
  }
  EXPECT_THAT([] { read(header, Coverage::whole); }, refuses_with("pd of bus 2, qd of bus 2, pd of bus 40 and 3 more"));
}

TEST(Snapshot, AForgottenEndRowIsAllThatIsNamed) {
  EXPECT_THAT([] { read(replaced(whole_export, "branch,3,status,0\nend,,,\n", ""), Coverage::whole); },
              testing::ThrowsMessage<InputError>(testing::EndsWith("so it may be cut off")));
}

TEST(Snapshot, AWholeOneStatesEveryLoadAndRunningUnit) {
  const auto read_changed = [](std::string_view row, std::string_view by, Coverage coverage = Coverage::whole) {
    return read(replaced(whole_export, row, by), coverage).readings.size();
  };
  EXPECT_THAT([&] { read_changed("bus,40,qd,0", ""); }, refuses_with("lacks qd of bus 40;"));
  EXPECT_THAT([&] { read_changed("gen,2,pg,51.25", ""); }, refuses_with("lacks pg of gen 2;"));
  EXPECT_THAT([&] { read_changed("branch,3,status,0", "gen,3,status,1"); }, refuses_with("lacks pg of gen 3;"));
  EXPECT_EQ(read_changed("gen,2,pg,51.25", "gen,2,status,0"), 7);
  EXPECT_EQ(read_changed("gen,2,pg,51.25", "", Coverage::partial), 6);
}

TEST(Snapshot, ACenterOpensItsOwnHalfButLeavesTheFarTapAlone) {
  const Grid part = split(four_bus_grid(), {}).at(CenterId{2}).grid;
  const auto read_row = [&](const std::string& row) {
    return read_snapshot(std::string(header) + row + "\nend,,,", "1.csv", part, Coverage::partial);
  };
  EXPECT_FALSE(with_snapshot(part, read_row("branch,2,status,0")).ties[0].circuit.in_service);
  EXPECT_EQ(with_snapshot(part, read_row("branch,4,tap,1.1")).ties[1].circuit.tap, 1.1);
  EXPECT_THAT([&] { read_row("branch,2,tap,1.1"); }, refuses_with("the center at its from end"));
  EXPECT_THAT([&] { read_row("branch,1,status,0"); }, refuses_with("no branch 1"));
}

TEST(Snapshot, DamagedTextIsRefusedOrGivesASoundSnapshot) {
  int refused = 0;
  for (int seed = 0; seed < 20000; ++seed) {
    Snapshot snapshot;
    try {
      snapshot = read(damaged(whole_export, seed));
    } catch (const InputError& error) {
      EXPECT_THAT(error.what(), testing::StartsWith("1.csv"));
      ++refused;
      continue;
    }
    EXPECT_EQ(encode(read(write_snapshot(snapshot, four_bus_grid(), Coverage::study))), encode(snapshot)) << seed;
  }
  EXPECT_GT(refused, 1000);
  EXPECT_LT(refused, 20000);
}

TEST(Encoding, RefusesOtherBytesAndOtherFormats) {
  const std::string snapshot = encode(read(whole_export));
  const std::string model = encode(Model{four_bus_grid()});
  EXPECT_EQ(write_snapshot(decode_snapshot(snapshot), four_bus_grid(), Coverage::whole),
            write_snapshot(read(whole_export), four_bus_grid(), Coverage::whole));
  EXPECT_THROW(decode_model(snapshot), std::runtime_error);
  EXPECT_THROW(decode_snapshot(model), std::runtime_error);
  EXPECT_THROW(decode_snapshot(snapshot.substr(0, snapshot.size() - 1)), std::runtime_error);
  EXPECT_THROW(decode_model(encode(Model{four_bus_grid(), {{.id = "x", .branches = {4}}}})), std::runtime_error);
  EXPECT_THAT([&] { decode_model("\x08\x07" + model.substr(2)); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("has format 7")));
}

}  // namespace
}  // namespace tieline::grid
