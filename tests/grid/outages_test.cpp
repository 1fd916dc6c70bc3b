#include "grid/model/outages.hpp"

#include "grid/samples.hpp"
#include "grid/split/split.hpp"

namespace tieline::grid {
namespace {

using namespace samples;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

std::vector<Outage> read_rows(const std::string& rows) {
  return read_outages("id,kind,element\n" + rows, "contingencies.csv", four_bus_grid());
}

std::vector<std::string> ids(const std::vector<Outage>& outages) {
  std::vector<std::string> found(outages.size());
  std::ranges::transform(outages, found.begin(), &Outage::id);
  return found;
}

TEST(Outages, RowsThatShareAnIdAreLostTogether) {
  EXPECT_THAT(read_rows("tower,branch,4\n007,Generator,2\ntower,BRANCH,1\ntower,branch,4\n"),
              ElementsAre(FieldsAre("tower", ElementsAre(3, 0), IsEmpty(), IsEmpty(), IsEmpty(), IsEmpty(), IsEmpty()),
                          FieldsAre("007", IsEmpty(), IsEmpty(), ElementsAre(1), IsEmpty(), IsEmpty(), IsEmpty())));
}

TEST(Outages, AThousandsSeparatorNeverNamesAnotherElement) {
  for (const std::string row : {"North,branch,1,234,\n", "North,branch,1,234\n"}) {
    EXPECT_THAT([&] { read_outages("id,kind,element,comment\n" + row, "contingencies.csv", four_bus_grid()); },
                refuses_with("line 2: '1,234' could be one number"));
  }
}

TEST(Outages, AnEmptyListMustBeClosed) {
  EXPECT_THAT([] { read_rows(""); }, refuses_with("no outage"));
  EXPECT_THAT([] { read_rows("end"); }, refuses_with("line 2"));
  EXPECT_THAT(read_rows("End,,"), IsEmpty());
  EXPECT_THAT(read_outages(write_outages({}, {}), "", {}), IsEmpty());
  EXPECT_THAT(ids(read_rows("end,,\nend,branch,1\n")), ElementsAre("end"));
}

TEST(Outages, AChangeTableIsAList) {
  const std::string table = R"(function changes = contab
define_constants;
% label prob table row col chgtype newval
changes = [
  7  0.01 CT_TBRCH 4 BR_STATUS  CT_REP 0;
  12 1/3  CT_TGEN  2 GEN_STATUS CT_REL 0;
  7  0.01 3        1 11         1      0;
];
)";
  const Grid grid = four_bus_grid();
  const auto read = [&](const std::string& text) { return write_outages(read_outages(text, "list", grid), grid); };
  EXPECT_EQ(read(table), "id,kind,element\n7,branch,4\n7,branch,1\n12,generator,2\n");
  for (const auto& [good, bad, words] : std::vector<std::array<std::string, 3>>{
           {"GEN_STATUS", "PMAX", "line 6: this change is no outage"},
           {"CT_REP 0", "CT_REP 1", "line 5: this change is no outage"},
           {"CT_TGEN ", "CT_TAREAGEN", "line 6: this change is no outage"},
           {"CT_TBRCH 4", "CT_TBRCH 0", "line 5: row is 0"},
           {"CT_TBRCH 4", "CT_TBRCH 5", "line 5: the model has no branch 5"},
           {"];\n", "", "may be cut off"},
           {"];\n", "];\nchanges(2, :) = [];", "line 9"},
       }) {
    EXPECT_THAT([&] { read(replaced(table, good, bad)); }, refuses_with(words));
  }
}

TEST(Outages, NamesStayText) {
  const std::vector<Outage> outages = {{.id = "Öl, \"east\"; 2", .branches = {0}}, {.id = "=1+1", .generators = {0}}};
  const Grid grid = four_bus_grid();
  EXPECT_EQ(ids(read_outages(write_outages(outages, grid), "", grid)), ids(outages));
}

TEST(Outages, NamesTheLineAndCauseOfABadRow) {
  for (const auto& [rows, words] : std::vector<std::pair<std::string, std::string>>{
           {"a,branch,1\nb,branch,5", "contingencies.csv, line 3: the model has no branch 5"},
           {"a,generator,0", "no generator 0"},
           {"a,bus,1", "kind is 'bus'"},
           {",branch,1", "needs an id"},
           {"a,branch", "element is ''"},
           {"M\xFChle,branch,1", "'M\\xfchle' is not one line of UTF-8"},
       }) {
    EXPECT_THAT([&] { read_rows(rows); }, refuses_with(words));
  }
}

TEST(Outages, ACutInsideARowNeverNamesAnotherElement) {
  Grid grid = four_bus_grid();
  grid.branches[2].element = 12;
  grid.branches[3].element = 120;
  const std::string before = "id,kind,element\nbranch-2,branch,2\n";
  const std::string last = "branch-120,branch,120";
  for (std::size_t kept = 1; kept < last.size(); ++kept) {
    EXPECT_THAT([&] { read_outages(before + last.substr(0, kept), "", grid); }, refuses_with("line 3")) << kept;
  }
  EXPECT_EQ(read_outages(before + last, "", grid).back().branches, std::vector{3});
  EXPECT_EQ(read_outages(before + "branch-120,branch,12\n", "", grid).back().branches, std::vector{2});
}

TEST(Outages, ALastCellThatCouldBeTheBeginningOfAnotherNeedsALineEnd) {
  Grid grid = four_bus_grid();
  grid.branches[3].element = 12;
  for (const auto& [text, rival] : std::vector<std::pair<std::string, std::string>>{
           {"id,kind,element\nTower 40,branch,1", "branch 12"},
           {"id,kind,element\nTower 7,branch,2\nTower 1,branch,1", "branch 12"},
           {"kind,element,id\nbranch,1,Tower 40\nbranch,2,Tower 4", "the outage 'Tower 40'"},
           {"kind,element,id\nbranch,1,c1\nbranch,2,c9\nbranch,3,c1", "a new outage"},
       }) {
    EXPECT_THAT([&] { read_outages(text, "", grid); }, refuses_with("could have named " + rival)) << text;
    EXPECT_NO_THROW(read_outages(text + "\n", "", grid));
  }
  for (const std::string text :
       {"id,kind,element\nNorth,branch,2\nbranch-1,branch,1", "id,kind,element\nNorth,branch,12",
        "id,kind,element\nNorth,generator,1", "kind,element,id\nbranch,1,Tower 40\nbranch,2,Tower 40"}) {
    EXPECT_NO_THROW(read_outages(text, "", grid)) << text;
  }
}

TEST(Outages, ACommaInAnIdNeverJoinsTwoOutages) {
  const auto read = [](const std::string& rows) {
    return ids(read_outages("kind,element,id,comment\n" + rows, "", four_bus_grid()));
  };
  EXPECT_THAT([&] { read("branch,1,Line 4, circuit 1\nbranch,2,Line 4, circuit 2\n"); },
              refuses_with("line 3: the id 'Line 4' of several rows could go on"));
  EXPECT_THAT(read("branch,1,Tower,circuit 1\nbranch,2,Tower,circuit 2\n"), ElementsAre("Tower"));
  EXPECT_THAT(read("branch,1,\"Tower\", circuit 1\nbranch,2,\"Tower\", circuit 2\n"), ElementsAre("Tower"));
}

TEST(Outages, ATypedListNeedsNoLastLineEnd) {
  EXPECT_THAT(ids(read_rows("c9,branch,2\nc10,branch,1")), ElementsAre("c9", "c10"));
  EXPECT_THAT(ids(read_rows("branch-2,branch,2\nNorth,branch,1")), ElementsAre("branch-2", "North"));
}

TEST(Outages, CentersListEachSingleOutageOnceBetweenThem) {
  const Grid whole = four_bus_grid();
  EXPECT_THAT(ids(all_single_outages(whole)),
              ElementsAre("branch-1", "branch-2", "branch-3", "branch-4", "generator-1", "generator-2", "generator-3"));
  for (const auto& [center, model] : split(whole, all_single_outages(whole))) {
    EXPECT_THAT(ids(all_single_outages(model.grid)), testing::UnorderedElementsAreArray(ids(model.outages)));
  }
}

TEST(Outages, BelongToTheCenterThatHoldsThemAll) {
  const auto models = split(four_bus_grid(), read_rows("first,branch,2\nfirst,branch,4\n"
                                                       "second,branch,4\nsecond,branch,2\n"
                                                       "unit,branch,2\nunit,generator,2\n"));
  EXPECT_THAT(models.at(CenterId{1}).outages, ElementsAre(FieldsAre("first", IsEmpty(), ElementsAre(0, 1), IsEmpty(),
                                                                    IsEmpty(), IsEmpty(), IsEmpty())));
  EXPECT_THAT(
      models.at(CenterId{2}).outages,
      ElementsAre(FieldsAre("second", IsEmpty(), ElementsAre(1, 0), IsEmpty(), IsEmpty(), IsEmpty(), IsEmpty()),
                  FieldsAre("unit", IsEmpty(), ElementsAre(0), ElementsAre(0), IsEmpty(), IsEmpty(), IsEmpty())));
  EXPECT_THAT([] { split(four_bus_grid(), read_rows("wide,branch,1\nwide,branch,3")); }, refuses_with("outage 'wide'"));
}

}  // namespace
}  // namespace tieline::grid
