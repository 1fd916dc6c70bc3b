// What a takeover's record does to the excuses of its center.

#include <gmock/gmock.h>

#include "ledger/log.hpp"
#include "simulation/world.hpp"

namespace tieline::ledger {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr CenterId home{1};

class TakeoverRecord : public ::testing::Test {
 protected:
  TakeoverRecord() {
    excuse(0, {1, 3, 4});
    excuse(4, {3});
    record_.mutable_takeover()->set_center(raw(home));
    for (const std::uint32_t index : {0, 1, 2}) {
      record_.mutable_takeover()->add_ousted(index);
    }
  }

  void excuse(std::uint32_t writer, const std::vector<std::uint32_t>& excused) {
    peer::Record record;
    peer::Absence& absence = *record.mutable_absences()->add_declared();
    absence.set_center(raw(home));
    absence.set_replica(writer);
    absence.mutable_excused()->Assign(excused.begin(), excused.end());
    log_.append(record);
  }

  [[nodiscard]] const auto& excused_by(std::uint32_t writer) const {
    return log_.declared({home, writer}).absence().excused();
  }

  simulation::World world_{1};
  simulation::Machine machine_{world_, {home, 3}};
  Log log_{machine_, machine_.disk(), own_protocol(), [] {}};
  peer::Record record_;
};

TEST_F(TakeoverRecord, EndsTheTakersExcusesAndPassesTheOthersToIt) {
  record_.mutable_takeover()->set_taker(3);
  log_.append(record_);
  EXPECT_THAT(excused_by(0), IsEmpty());
  EXPECT_THAT(excused_by(4), IsEmpty());
  EXPECT_THAT(excused_by(3), ElementsAre(4));
  EXPECT_EQ(log_.last_word({home, 3}), log_.position());
}

TEST_F(TakeoverRecord, WithoutATakerReplaysAsInTheReleaseThatWroteIt) {
  log_.append(record_);
  EXPECT_THAT(excused_by(0), IsEmpty());
  EXPECT_THAT(excused_by(3), IsEmpty());
  EXPECT_THAT(excused_by(4), ElementsAre(3));
  EXPECT_EQ(log_.last_word({home, 3}), 0);
}

}  // namespace
}  // namespace tieline::ledger
