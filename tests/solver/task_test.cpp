#include "solver/task.hpp"

#include <gtest/gtest.h>

#include <set>

namespace tieline::solver {
namespace {

/// Calls many tasks, most of which return at once, and notes how deep in the stack they run.
class BusyDriver final : public ScriptedDriver {
 public:
  static constexpr int calls = 3000;
  static constexpr int calls_per_exchange = 1000;

  std::set<const void*> frames;
  int sum = 0;

 private:
  [[gnu::noinline]] void note_frame() { frames.insert(__builtin_frame_address(0)); }

  Task<int> nested(Channel& channel, int depth, bool asks) {
    note_frame();
    if (depth > 0) {
      co_return 1 + co_await nested(channel, depth - 1, asks);
    }
    if (asks) {
      channel.questions[CenterId{1}] = {};
    }
    co_await channel.exchange();
    co_return 0;
  }

  Task<Step> script(Channel& channel) override {
    for (int call = 0; call < calls; ++call) {
      sum += co_await nested(channel, 2, call % calls_per_exchange == 0);
    }
    co_return Step{};
  }
};

TEST(Task, CallsAndReturnsDoNotDeepenTheStack) {
  BusyDriver driver;
  int advances = 0;
  for (bool asks = true; asks; ++advances) {
    asks = !driver.advance({}, {}).questions.empty();
  }
  EXPECT_EQ(advances, 1 + BusyDriver::calls / BusyDriver::calls_per_exchange);
  EXPECT_EQ(driver.sum, 2 * BusyDriver::calls);
  EXPECT_LE(std::ssize(driver.frames), advances);
}

}  // namespace
}  // namespace tieline::solver
