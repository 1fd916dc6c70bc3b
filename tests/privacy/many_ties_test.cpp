// What crosses only among many ties, or many centers.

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

TEST(Traffic, HoldsNoMarkInWhatDelegatesPassOn) {
  const MarkedStudy study(660, 0, 66, 33);
  TappedRun run(study, 1, std::chrono::milliseconds(1));
  run.publish();
  run.publish();
  EXPECT_THAT(run.audit().findings(), ::testing::IsEmpty());
  for (const char* field : {"RegionQuestions.common", "MergedQuestions.questions", "BatchQuestion.boundaries",
                            "BatchAnswer.corrections", "MembersEquivalents.each", "NamedManifests.each"}) {
    EXPECT_TRUE(run.audit().seen().contains(field)) << field << " never crossed";
  }
}

}  // namespace
}  // namespace tieline::privacy
