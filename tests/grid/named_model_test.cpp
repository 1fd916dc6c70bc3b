#include <gmock/gmock.h>

#include "base/files.hpp"
#include "grid/diagnosis/review.hpp"
#include "grid/formats/matpower/matpower.hpp"
#include "grid/formats/named_text.hpp"
#include "grid/model/boundaries.hpp"
#include "grid/model/equipment.hpp"
#include "grid/model/names.hpp"
#include "grid/model/outages.hpp"
#include "grid/model/revision.hpp"
#include "grid/model/topology.hpp"
#include "grid/samples.hpp"
#include "grid/split/split.hpp"
#include "grid/stored/encoding.hpp"

namespace tieline::grid {
namespace {

using samples::refuses_with;
using samples::replaced;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::FieldsAre;

const std::string& two_stations() {
  static const std::string text = read_file(TIELINE_SOURCE_DIR "/tests/grid/two-stations.csv");
  return text;
}

Grid read(std::string_view text = two_stations()) {
  return read_matpower(text, "case.csv");
}

Snapshot snapshot_of(const Grid& model, const std::string& rows) {
  return read_snapshot("table,element,field,value\n" + rows, "1.csv", model, Coverage::study);
}

Grid at(const std::string& rows) {
  return with_snapshot(read(), snapshot_of(read(), rows));
}

std::vector<Outage> outages_of(const Grid& model, const std::string& rows) {
  return read_outages("id,kind,element\n" + rows, "list.csv", model);
}

TEST(NamedModel, IsTheSameAfterItsTextAndItsStoredForm) {
  const Model model{read(), outages_of(read(), "a,busbar,Vale B\na,switch,Coupler\nb,transformer,T3\n")};
  EXPECT_EQ(encode({read(write_named_text(model.grid)), model.outages}), encode(model));
  const Model stored = decode_model(encode(model));
  EXPECT_EQ(write_named_text(stored.grid), write_named_text(model.grid));
  EXPECT_EQ(write_outages(stored.outages, stored.grid),
            "id,kind,element\na,busbar,4\na,switch,2\nb,branch,3\nb,branch,4\nb,branch,5\n");
  EXPECT_EQ(label_at(stored.grid, Table::substation, 0), "Hill, upper");
  EXPECT_THAT(stored.grid.equipment->actions,
              ElementsAre(FieldsAre(0, "load", "Mill", "status", 0, Operation::set, false)));
}

TEST(NamedModel, ReadsTheSameAsASpreadsheetSavesIt) {
  std::string saved = "\xEF\xBB\xBFOur model;;;\r\n";
  bool is_quoted = false;
  for (const char letter : replaced(two_stations(), "[switch]", "[Switch]")) {
    is_quoted = is_quoted != (letter == '"');
    saved += letter == '\n'                ? ";;\r\n"
             : letter == ',' && !is_quoted ? ";"
                                           : std::string(1, letter == '.' ? ',' : letter);
  }
  EXPECT_EQ(encode({read(saved)}), encode({read()}));
}

TEST(NamedModel, APositionOfZeroMayHaveDecimals) {
  EXPECT_EQ(encode({read(replaced(two_stations(), "T3 middle,0,", "T3 middle,0.0,"))}), encode({read()}));
}

TEST(NamedModel, ALoadsShareThatLooksLikeAPercentageIsRemarkedOn) {
  const auto remark = Contains(::testing::ContainsRegex("share.*Town"));
  const auto with_share = [](const std::string& share) {
    return review(read(replaced(two_stations(), "Town,Vale A,200,40,", "Town,Vale A,200,40," + share)));
  };
  EXPECT_THAT(with_share("30"), remark);
  EXPECT_THAT(with_share("0.3"), ::testing::Not(remark));
}

TEST(NamedModel, EveryCutIsRefused) {
  for (std::size_t length = 0; length + 1 < two_stations().size(); ++length) {
    EXPECT_THROW(read(two_stations().substr(0, length)), InputError) << length;
  }
}

TEST(NamedModel, DamageIsRefusedOrGivesAModelThatCanBeStored) {
  int taken = 0;
  for (std::uint64_t seed = 0; seed < 5000; ++seed) {
    try {
      const Grid grid = read(samples::damaged(two_stations(), seed));
      ASSERT_EQ(write_named_text(decode_model(encode({grid})).grid), write_named_text(grid)) << seed;
      ++taken;
    } catch (const InputError& error) {
      ASSERT_THAT(error.what(), ::testing::StartsWith("case.csv"));
    }
  }
  EXPECT_GT(taken, 20);
}

TEST(NamedModel, AMistakeIsRefusedWithItsLineAndCause) {
  const auto refuses = [](std::string_view old_part, std::string_view new_part, const std::string& words) {
    EXPECT_THAT([&] { read(replaced(two_stations(), old_part, new_part)); }, refuses_with(words));
  };
  refuses("model,1", "model,2", "line 1: this version of Tieline reads");
  refuses("tieline model", "our model", "a named model begins with the row");
  refuses("[curve]", "[curves]", "there is no table 'curves'");
  refuses("[scheme]", "[shunt]", "the table [shunt] began on line");
  refuses("busbar,hidden", "busbar,quality", "line 15: the column 'quality' is unknown");
  refuses("Town,Vale A", "Town,Vale C", "bus is 'Vale C', and there is no such bus");
  refuses("Town,Vale A,200,", "Town,Vale A,200,5,", "cells do not fit the header of [load]");
  refuses("Mill,Vale B", "name,bus,p_mw,q_mvar,p_impedance,q_impedance\nMill,Vale B", "header of [load] is repeated");
  refuses("0.002,0.03,", "0.002,,", "x_pu is empty");
  refuses("Mill,Vale B", "Town,Vale B", "load 2 (Town): number 1 has that name too");
  refuses("Town,Vale A", "2,Vale A", "its name is the number of another row");
  refuses("Town,", "T\xF6wn,", "save the file as UTF-8");
  refuses("Vale A,Vale B,1", "Vale A,Vale 20,1", "line 27: switch 2 (Coupler): its ends differ in base_kv");
  refuses("T3 middle,0,", "T3 middle,7,", "tap 1 (T3 tap): the table of its steps has no position 7");
  refuses("Bank,2,25", "Bank,1,25", "an earlier row states the same point");
  refuses("from,A,250", "from,kA,250", "unit is 'kA'; it must be one of MVA, A, MW");
  refuses("load,Mill,status", "load,Mill,colour", "no snapshot has the field 'colour'");
  refuses("0.9,1.05", "1.06,1.05", "bus 3 (Vale A): VMIN is above VMAX");
}

TEST(NamedModel, WhatTheSolverLacksIsRefusedByName) {
  EXPECT_THAT([] { outages_of(read(), "a,scheme,2\n"); }, refuses_with("scheme 2"));
}

TEST(NamedModel, AUnitWithASlopeMustRegulateAlone) {
  const std::string text = replaced(two_stations(), "qg_mvar,pmax_mw,vg_pu", "qg_mvar,pmax_mw,slope_pu");
  const Grid alone = read(text);
  EXPECT_THAT([&] { snapshot_of(alone, "gen,Wind,regulates,1\n"); }, refuses_with("gen 1 (Wind): it has a slope"));
  EXPECT_NO_THROW(snapshot_of(alone, "gen,Wind,regulates,1\ngen,Unit 1,status,0\n"));
  EXPECT_THAT([&] { read(replaced(text, "0.7,0,", "0,1,")); }, refuses_with("gen 2 (Unit 1): it has a slope"));
}

TEST(Topology, NodesJoinedByClosedSwitchesAreOneBusWithTheTightestLimits) {
  const Grid grid = at("");
  ASSERT_EQ(grid.buses.size(), 5);
  EXPECT_EQ(grid.buses[0].number, 2) << "the busbar stands for its bus";
  EXPECT_EQ(grid.buses[0].type, BusType::reference);
  EXPECT_EQ(grid.buses[0].vmin_pu, 0.95);
  EXPECT_EQ(grid.buses[1].vmax_pu, 1.05);
  EXPECT_EQ(grid.buses[1].pd_mw, 250);

  const Grid split = at("switch,Coupler,status,0\nload,Mill,p,70\n");
  ASSERT_EQ(split.buses.size(), 6);
  EXPECT_EQ(split.buses[split.branches[0].to].pd_mw, 200);
  EXPECT_EQ(split.buses[split.branches[1].to].pd_mw, 70);
}

TEST(Topology, TablesAndCurvesAreReadAtTheSnapshot) {
  const Grid grid = at("tap,T3 tap,position,1\nshunt,Bank,position,2\ngen,Unit 1,pg,200\nlimit,South MW,value,9\n");
  EXPECT_DOUBLE_EQ(grid.branches[3].circuit.x_pu, 0.045);
  EXPECT_EQ(grid.branches[3].circuit.tap, 0.98);
  const Bus& works = grid.buses[grid.branches[3].to];
  EXPECT_THAT(std::tuple(works.pd_mw, works.qd_mvar, works.gs_mw, works.bs_mvar), FieldsAre(45, 10, 15, 25 - 10));
  EXPECT_EQ(grid.generators[1].qmax_mvar, 350);
  EXPECT_EQ(grid.limits[3].value, 9);
  EXPECT_EQ(at("gen,Unit 1,pg,800\n").generators[1].qmin_mvar, -100);
  EXPECT_EQ(at("gen,Unit 1,qmax,7\n").generators[1].qmax_mvar, 7);
  EXPECT_THAT([] { at("tap,T3 tap,position,2\n"); }, refuses_with("has no position 2"));
}

TEST(NamedModel, SnapshotsAndListsAreJudgedByName) {
  EXPECT_THAT([] { at("load,Twon,p,1\n"); }, refuses_with("line 2: the model has no load 'Twon'"));
  EXPECT_THAT([] { at("load,Town,p,1\nload,1,p,2\n"); }, refuses_with("p of load 1 (Town) is 2 here, but 1"));
  EXPECT_THAT([] { read_snapshot("table,element,field,value\nend,,,\n", "1.csv", read(), Coverage::whole); },
              refuses_with("pg of gen 1 (Wind), pg of gen 2 (Unit 1), p of load 1 (Town) and 5 more"));
  EXPECT_THAT([] { read_outages("a,branch,Spare 20\nid,kind,element\nb,branch,1\n", "list.csv", read()); },
              refuses_with("stands above the header"));
  EXPECT_THAT([] { outages_of(read(), "a,branch,T3"); }, refuses_with("could have named branch 'T3 high'"));
  const std::vector<Outage> all = all_single_outages(read());
  EXPECT_THAT(all, Contains(::testing::AllOf(::testing::Field(&Outage::id, "T3"),
                                             ::testing::Field(&Outage::branches, ElementsAre(2, 3, 4)))));
  EXPECT_EQ(all.size(), 7);
}

TEST(NamedModel, ASplitGivesEachCenterItsOwnNamesAndItsEndsLimits) {
  const Grid whole = read(replaced(two_stations(), "South line,400", "T3 low,400"));
  const auto models = split(whole, outages_of(whole, "a,switch,Coupler\na,branch,North line\n"));
  const std::string hill = write_named_text(models.at(CenterId{1}).grid);
  EXPECT_THAT(hill, ::testing::Not(::testing::ContainsRegex("Vale|T3|Town|Bank|South MW|Shed")));
  EXPECT_EQ(read(hill).limits.size(), 3);
  const Model& vale = models.at(CenterId{2});
  EXPECT_THAT(read(write_named_text(vale.grid)).limits,
              ElementsAre(FieldsAre(4, 6, false, FlowUnit::mw, 280, HUGE_VAL, false)));
  EXPECT_EQ(write_outages(vale.outages, vale.grid), "id,kind,element\na,branch,1\na,switch,2\n");

  const Grid across = read(replaced(two_stations(), "1,Vale 110,0.99", "1,Hill A,0.99"));
  EXPECT_THAT([&] { split(across, {}); }, refuses_with("tap 1 (T3 tap) watches or works equipment of another area"));
}

TEST(NamedModel, NoChosenBorderPartsASubstation) {
  Grid joined_by_scheme = read();
  EXPECT_THAT([&] { partition(joined_by_scheme, 2); }, refuses_with("tie the nodes into 1 groups"));
  Grid whole =
      read(replaced(two_stations(), "high\nShed mill,South line,400", "high,end\nShed mill,South line,400,to"));
  partition(whole, 2);
  EXPECT_EQ(whole.buses[0].area, whole.buses[1].area);
  EXPECT_NE(whole.buses[1].area, whole.buses[2].area);
  EXPECT_TRUE(std::all_of(whole.buses.begin() + 2, whole.buses.end(),
                          [&](const Bus& bus) { return bus.area == whole.buses[2].area; }));
  EXPECT_THAT([&] { partition(whole, 3); }, refuses_with("tie the nodes into 2 groups"));
}

TEST(NamedModel, ABorderPartsASubstationWhereThereAreTooFewOfThem) {
  Grid whole = read(
      "tieline model,1\nbase_mva,100\n[substation]\nname\nHill\n[voltage_level]\nname,substation\nHigh,Hill\nLow,Hill\n"
      "[bus]\nbase_kv,voltage_level,reference\n400,High,1\n110,Low,\n[branch]\nfrom_bus,to_bus,x_pu\n1,2,0.1\n"
      "[gen]\nbus,pmax_mw\n1,100\n[end]\n");
  partition(whole, 2);
  EXPECT_NE(whole.buses[0].area, whole.buses[1].area);
}

TEST(NamedModel, ARevisionIsComparedByName) {
  const Grid later = read(replaced(two_stations(), "Town,Vale A,200,40,,\nMill,Vale B,50", "Mill,Vale A,50"));
  const std::vector<TableRevision> tables = compare({read()}, {later});
  EXPECT_THAT(tables, Contains(FieldsAre("loads", 2, 0, 1, 1)));
  EXPECT_THAT(tables, Contains(FieldsAre("buses", 7, 0, 0, 0)));
}

TEST(Boundaries, ATieKeepsItsOhmsOnTheAgreedVoltageAndOneWithNoPartnerIsALoad) {
  const Grid own =
      read(replaced(two_stations(), "[end]",
                    "[tie]\nbus,base_kv,boundary,x_pu,b_pu,p_mw\n2,380,X1,0.1,0.2,5\n2,400,X2,0.1,0,30\n[end]"));
  const std::vector<Boundary> agreed = {{"X1", TieId{9}, CenterId{4}, CenterId{1}, 400}};
  const Grid grid = with_snapshot(decode_model(encode({with_boundaries(own, CenterId{1}, agreed)})).grid, {});
  ASSERT_EQ(grid.ties.size(), 1);
  const HalfTie& tie = grid.ties[0];
  EXPECT_THAT(std::tuple(tie.id, tie.peer, tie.from_end, tie.own_half, tie.base_kv),
              FieldsAre(TieId{9}, CenterId{4}, false, true, 400));
  EXPECT_DOUBLE_EQ(tie.circuit.x_pu * 400 * 400, 0.1 * 380 * 380);
  EXPECT_DOUBLE_EQ(tie.circuit.b_pu / 400 / 400, 0.2 / 380 / 380);
  EXPECT_DOUBLE_EQ(400 / tie.circuit.tap, 380);
  EXPECT_EQ(grid.buses[grid.branches.back().to].pd_mw, 30);
  EXPECT_TRUE(grid.buses[grid.branches.back().to].hidden);
}

TEST(BusNames, AreReadWrittenSplitAndUsed) {
  const Grid grid =
      read(std::string(samples::four_buses) + "mpc.bus_name = {'O''Hare  '; 'Twin' % one\n\"Twin\"; '2'};\n");
  EXPECT_EQ(name_at(read(write_matpower(grid, "")), Table::bus, 0), "O'Hare");
  EXPECT_EQ(name_at(decode_model(encode(split(grid, {}).at(CenterId{2}))).grid, Table::bus, 0), "Twin");
  EXPECT_THAT([&] { snapshot_of(grid, "bus,O'Hare,pd,5\nbus,2,pd,6\n"); }, refuses_with("the name of bus 40"));
  EXPECT_THAT(snapshot_of(grid, "bus,O'Hare,pd,5\nbus,+2,pd,6\n").readings,
              ElementsAre(FieldsAre(Field::bus_pd, 0, 5), FieldsAre(Field::bus_pd, 1, 6)));
  EXPECT_THAT([&] { snapshot_of(grid, "bus,Twin,pd,5\n"); }, refuses_with("more than one bus has the name 'Twin'"));
  EXPECT_THAT(read_case_text(std::string(samples::four_buses) + "mpc.bus_name = {'One'};\n", "case.m", {}).remarks,
              ElementsAre(::testing::HasSubstr("bus_name is passed over")));
}

TEST(BusNames, LettersThatAreNotUtf8AreRemarkedOn) {
  const std::string text = std::string(samples::four_buses) + "mpc.bus_name = {'K\xF6ln'; 'B'; 'C'; 'D'};\n";
  EXPECT_THAT(read_case_text(text, "case.m", {}).remarks, ElementsAre(::testing::HasSubstr("save the file as UTF-8")));
}

}  // namespace
}  // namespace tieline::grid
