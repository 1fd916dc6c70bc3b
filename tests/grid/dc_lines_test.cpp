// DC lines, own halves and reference ranks in files, snapshots, outage lists and stored models.

#include "grid/formats/matpower/matpower.hpp"
#include "grid/model/outages.hpp"
#include "grid/model/snapshot.hpp"
#include "grid/samples.hpp"
#include "grid/split/split.hpp"
#include "grid/stored/encoding.hpp"

namespace tieline::grid::samples {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

Grid with(std::string_view tables) {
  return read_matpower(std::string(four_buses) + std::string(tables), "case.m");
}

/// Line 1 runs from area 2 to area 1, and line 2 inside area 2.
Grid with_two_lines() {
  return with("mpc.dcline = [30 2 1 10 0 0 0 1.01 1.02 0 20 -5 6 -7 Inf 1 0.1; 30 40 0 4 0 0 0 0 1 0 9 0 0 0 0 0 0];");
}

Snapshot snapshot_of(const Grid& grid, std::string_view rows) {
  return read_snapshot("table,element,field,value\n" + std::string(rows), "1.csv", grid, Coverage::study);
}

TEST(DcLines, WithSwappedLimitsAreNotPutInUseByASnapshot) {
  const Grid grid =
      with("mpc.dcline = [30 2 0 10 0 0 0 1 1 0 20 5 -5 -7 7 0 0; 30 40 1 4 0 0 0 1 0 0 9 0 0 5 -5 0 0];");
  EXPECT_THAT([&] { snapshot_of(grid, "dcline,1,status,1\n"); }, refuses_with("dcline 1's QMIN is above QMAX"));
  EXPECT_THAT([&] { snapshot_of(grid, "dcline,2,vt,1.02\n"); }, refuses_with("dcline 2's QMIN is above QMAX"));
  EXPECT_EQ(snapshot_of(grid, "dcline,1,pf,5\ndcline,2,vf,1.02\n").readings.size(), 2);
}

TEST(DcLines, KeepTheirControlsThroughASplitAFileAndTheStore) {
  Grid whole = with_two_lines();
  whole.buses[2].type = BusType::reference;
  auto models = split(whole, all_single_outages(whole));
  EXPECT_THAT(
      models.at(CenterId{1}).grid.dc_terminals,
      ElementsAre(FieldsAre(1, 1, 8, 0, true, CenterId{2}, DcEnd::to, 1.02, -7, HUGE_VAL, 1, 0.1, 0, 0, false, false)));
  Model& model = models.at(CenterId{2});
  EXPECT_EQ(model.grid.buses[0].reference_rank, 1);
  EXPECT_THAT(write_outages(model.outages, model.grid), testing::EndsWith("dcline-1,dcline,1\ndcline-2,dcline,2\n"));
  model.grid.ties[1].own_half = true;
  const Grid read = read_matpower(write_matpower(model.grid, ""), "model.m");
  const Model written{read, read_outages(write_outages(model.outages, read), "list.csv", read)};
  for (const Model& again : {written, decode_model(encode(model))}) {
    EXPECT_EQ(again.grid.dc_terminals, model.grid.dc_terminals);
    EXPECT_EQ(again.grid.ties, model.grid.ties);
    EXPECT_EQ(again.grid.buses, model.grid.buses);
    EXPECT_THAT(again.outages.back().dc_lines, ElementsAre(1));
  }
}

TEST(DcLines, ASnapshotSetsBothEnds) {
  const Grid whole = with_two_lines();
  const Snapshot snapshot = snapshot_of(whole, "dcline,2,status,1\ndcline,1,pf,20\ndcline,1,vf,1.05\n");
  const Grid after = with_snapshot(whole, decode_snapshot(encode(snapshot)));
  EXPECT_THAT(after.dc_terminals,
              ElementsAre(injects(1, 2, -20, 0), injects(1, 1, 17, 0), injects(2, 2, -4, 0), injects(2, 3, 4, 0)));
  EXPECT_EQ(after.dc_terminals[0].vm_pu, 1.05);
  EXPECT_EQ(after.dc_terminals[1].vm_pu, 1.02);

  const Grid part = split(whole, {}).at(CenterId{1}).grid;
  EXPECT_THAT(with_snapshot(part, split_snapshot(whole, snapshot, part)).dc_terminals,
              ElementsAre(injects(1, 1, 17, 0)));
  EXPECT_THAT([&] { snapshot_of(part, "dcline,1,vf,1.05\n"); }, refuses_with("an end that the model lacks"));
  EXPECT_THAT([&] { snapshot_of(whole, "dcline,1,pf,1\ndcline,1,pf,2\n"); }, refuses_with("in an earlier row"));
  EXPECT_THAT([&] { snapshot_of(whole, "dcline,1,vt,400\n"); }, refuses_with("between 0.5 and 2"));
}

TEST(DcLines, TerminalsThatMakeNoLineAreRefused) {
  const auto terminals = [](std::string_view rows) {
    return [rows] { with("mpc.dc_terminal = [" + std::string(rows) + "];"); };
  };
  EXPECT_THAT(terminals("1 2 -10 0 1 0 1 1 -5 5 0 0"), refuses_with("needs two terminals"));
  EXPECT_THAT(terminals("1 2 -10 0 1 3 -1 1 -5 5 0 0"), refuses_with("needs FROM_END"));
  EXPECT_THAT(terminals("1 2 -10 0 1 0 1 1 -5 5 0 0; 1 40 11 0 1 0 0 1 -5 5 0 0"), refuses_with("less the losses"));
  EXPECT_THAT(terminals("1 2 -10 0 1 3 1 1 5 -5 0 0"), refuses_with("QMIN is above QMAX"));
}

}  // namespace
}  // namespace tieline::grid::samples
