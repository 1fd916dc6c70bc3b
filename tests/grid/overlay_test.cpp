#include "grid/model/overlay.hpp"

#include <gmock/gmock.h>

#include "grid/formats/named_text.hpp"

namespace tieline::grid {
namespace {

using testing::Pair;

/// Of a plant that the model has at 5 MVAr, with no range.
std::pair<double, double> limits_after(const std::string& snapshot, const std::string& changes) {
  const std::string header = "table,element,field,value\n";
  const Grid model = read_named_text(
      "tieline model,1\nbase_mva,100\n[bus]\nname,base_kv,reference\nHill,110,1\n"
      "[gen]\nbus,pg_mw,pmax_mw,qg_mvar,qmin_mvar,qmax_mvar\nHill,0,90,5,5,5\n[end]\n",
      "case.csv", {});
  const Snapshot readings = laid_over(model, read_snapshot(header + snapshot, "1.csv", model, Coverage::study),
                                      read_changes(header + changes, "changes", model));
  const Generator unit = with_readings(model, readings).generators.front();
  return {unit.qmin_mvar, unit.qmax_mvar};
}

TEST(ClosedRange, FollowsTheOutputOfASnapshotAndOfAStudy) {
  EXPECT_THAT(limits_after("gen,1,qg,7\n", ""), Pair(7, 7));
  EXPECT_THAT(limits_after("gen,1,qg,7\n", "gen,1,qg,-20\n"), Pair(-20, -20));
  EXPECT_THAT(limits_after("gen,1,qg,7\ngen,1,qmin,7\ngen,1,qmax,7\n", "gen,1,qg,-20\n"), Pair(-20, -20));
}

TEST(ClosedRange, YieldsToStatedLimits) {
  EXPECT_THAT(limits_after("gen,1,qg,7\ngen,1,qmin,-9\ngen,1,qmax,9\n", "gen,1,qg,-20\n"), Pair(-9, 9));
  EXPECT_THAT(limits_after("gen,1,qg,7\n", "gen,1,qmin,0\ngen,1,qmax,0\n"), Pair(0, 0));
  EXPECT_THAT(limits_after("gen,1,qg,7\ngen,1,qmin,0\ngen,1,qmax,0\n", "gen,1,qg,-20\n"), Pair(0, 0));
}

}  // namespace
}  // namespace tieline::grid
