// The codes that only areas with many ties use.

#include <gmock/gmock.h>

#include "privacy/run.hpp"

namespace tieline::privacy {
namespace {

TEST(Traffic, HoldsNoMarkInRoundedJacobiansNorTheirChanges) {
  const MarkedStudy study(600, 0, 36);
  TappedRun run(study, 1);
  run.publish();
  run.publish();
  run.strain();
  EXPECT_THAT(run.audit().findings(), ::testing::IsEmpty());
  for (const char* field : {"Jacobian.rounded", "Jacobian.changed_from", "OutageResult.last_share"}) {
    EXPECT_TRUE(run.audit().seen().contains(field)) << field << " never crossed";
  }
}

}  // namespace
}  // namespace tieline::privacy
