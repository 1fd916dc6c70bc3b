#include "grid/model/revision.hpp"

#include "grid/samples.hpp"

namespace tieline::grid {
namespace {

using namespace samples;
using testing::ElementsAre;
using testing::FieldsAre;

const std::string whole_list = "id,kind,element\ntower,branch,1\nunit,generator,2\ntower,branch,2\nlast,branch,120\n";

Model in_force() {
  Model model{four_bus_grid()};
  model.grid.branches[2].element = 12;
  model.grid.branches[3].element = 120;
  model.outages = read_outages(whole_list, "", model.grid);
  return model;
}

bool is_beginning(const std::string& text, const Grid& grid = in_force().grid) {
  return is_beginning_of(read_outage_list(text, "", grid), grid, in_force());
}

TEST(Revision, EveryCutOfTheListInForceShows) {
  int readable = 0;
  for (std::size_t length = 0; length + 1 < whole_list.size(); ++length) {
    try {
      EXPECT_TRUE(is_beginning(whole_list.substr(0, length))) << length;
      ++readable;
    } catch (const InputError&) {
      continue;
    }
  }
  EXPECT_EQ(readable, 10);
}

TEST(Revision, AnEditedListIsNoCut) {
  for (const std::string& text : {whole_list, whole_list.substr(0, whole_list.size() - 1), whole_list + "more,gen,1\n",
                                  replaced(whole_list, "unit,generator,2\n", ""), replaced(whole_list, "120", "12"),
                                  replaced(whole_list, "last,branch,120", "other,branch,12")}) {
    EXPECT_FALSE(is_beginning(text)) << text;
  }
  Grid smaller = in_force().grid;
  smaller.branches.pop_back();
  EXPECT_FALSE(is_beginning(replaced(whole_list, "last,branch,120\n", ""), smaller));
}

TEST(Revision, ACaseCutBeforeAnOptionalTableShows) {
  const auto read = [](const std::string& more) { return read_case_text(std::string(four_buses) + more, "", {}); };
  const std::string tie = "mpc.tie = [900 6 4 40 0 400 0.01 0.1 0.2 500 0 0 0 0 1];";
  for (const auto& [table, rows] : std::vector<std::pair<std::string, std::string>>{
           {"tie", tie},
           {"dcline", "mpc.dcline = [2 40 1 10 10 0 0 1 1 0 20 0 0 0 0 1 0];"},
           {"dc_terminal", "mpc.dc_terminal = [1 2 10 0 1];"},
           {"branch_g", "mpc.branch_g = [0 0.1 0 0];"},
           {"branch_g_asym", "mpc.branch_g_asym = [0 0.1 0 0];"},
           {"branch_b_asym", "mpc.branch_b_asym = [0 0.1 0 0];"},
           {"reference_rank", "mpc.reference_rank = [1 2];"},
           {"gen_id", "mpc.gen_id = [4 9 70];"},
           {"branch_id", "mpc.branch_id = [1 2 3 5];"}}) {
    EXPECT_EQ(lost_table(read(""), read(rows).grid), table);
    EXPECT_EQ(lost_table(read(rows), read(rows).grid), "");
    EXPECT_EQ(lost_table(read("end"), read(rows).grid), "");
  }
  EXPECT_EQ(lost_table(read("mpc.tie = [];"), read(tie).grid), "");
}

TEST(Revision, CountsRowsByTheirNamesAndNotTheirPlaces) {
  Model later{
      read_matpower(replaced(four_buses, "mpc.bus = [\n", "mpc.bus = [\n 7 1 0 0 0 0 1 1 0 400 1 1.1 0.9\n"), "")};
  later.grid.generators[1].pmax_mw += 1;
  later.outages = read_outages("id,kind,element\nunit,generator,2\ntower,branch,1\n", "", later.grid);
  EXPECT_THAT(compare(in_force(), later),
              ElementsAre(FieldsAre("buses", 5, 1, 0, 0), FieldsAre("generators", 3, 0, 0, 1),
                          FieldsAre("branches", 4, 2, 2, 0), FieldsAre("ties", 0, 0, 0, 0),
                          FieldsAre("dc_terminals", 0, 0, 0, 0), FieldsAre("outages", 2, 0, 1, 1)));
}

}  // namespace
}  // namespace tieline::grid
