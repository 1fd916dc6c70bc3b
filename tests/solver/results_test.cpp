#include "solver/results/results.hpp"

#include <gtest/gtest.h>

namespace tieline::solver {
namespace {

std::string stored_states() {
  center::OutageStates states;
  for (const std::uint32_t key : {0, 5, 9}) {
    states.add_states()->set_key(key);
    states.mutable_states()->rbegin()->mutable_batch()->add_lines(100 + key);
  }
  return states.SerializeAsString();
}

TEST(StateIndex, FindsEachStoredOutageAndNoOther) {
  const StateIndex index(std::make_shared<const std::string>(stored_states()), {});
  for (const std::uint32_t key : {0, 5, 9}) {
    EXPECT_EQ(index.find(OutageKey{key}).value().at(0).batch().lines(0), 100 + key);
  }
  EXPECT_TRUE(index.find(OutageKey{7}).value().empty());
}

TEST(StateIndex, AStateThatIsCutShortIsAbsent) {
  std::string bytes = stored_states();
  bytes.pop_back();
  EXPECT_FALSE(StateIndex(std::make_shared<const std::string>(bytes), {}).find(OutageKey{9}));
}

}  // namespace
}  // namespace tieline::solver
