#include "store/center.hpp"

namespace tieline::store {
namespace {

TEST(DiskFault, OneThatRefusesRowsIsAnAilmentUnlessItIsFull) {
  SimulatedCenter center({});
  ASSERT_TRUE(center.start_all());
  center.disk(1).set_full(true);
  center.disk(2).set_failing(true);
  for (const std::uint32_t index : {1, 2}) {
    center.store(index).settle(SnapshotId{1}, std::nullopt);
  }
  center.world.run_for(3s);
  EXPECT_FALSE(center.store(1).ailment());
  EXPECT_NE(center.store(2).ailment().value_or("").find("refuses writes"), std::string::npos);
  center.disk(2).set_failing(false);
  center.world.run_for(3s);
  EXPECT_FALSE(center.store(2).ailment());
}

}  // namespace
}  // namespace tieline::store
