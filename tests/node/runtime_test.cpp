#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <future>
#include <latch>
#include <set>

#include "node/runtime/threaded_runtime.hpp"

namespace tieline::node {
namespace {

using testing::ElementsAre;

TEST(ThreadedRuntime, WaitingWorkStartsInOrderOfUrgencyAndEndsOnTheProtocolThread) {
  ThreadedRuntime runtime(1);
  std::promise<void> all_queued;
  runtime.compute(Urgency::critical, [&] { all_queued.get_future().wait(); }, [] {});
  std::vector<Urgency> order;
  int finished = 0;
  const auto protocol_thread = std::this_thread::get_id();
  for (const Urgency urgency : {Urgency::background, Urgency::batch, Urgency::read, Urgency::critical}) {
    runtime.compute(
        urgency, [&, urgency] { order.push_back(urgency); },
        [&] {
          EXPECT_EQ(std::this_thread::get_id(), protocol_thread);
          if (++finished == 4) {
            runtime.stop();
          }
        });
  }
  all_queued.set_value();
  runtime.run();
  EXPECT_THAT(order, ElementsAre(Urgency::critical, Urgency::batch, Urgency::read, Urgency::background));
}

TEST(ThreadedRuntime, IdleWorkersShareALoopAndBusyOnesAreNotWaitedFor) {
  ThreadedRuntime runtime(3, [] { return CoreUse{8, 1}; });
  std::promise<void> finished;
  runtime.compute(Urgency::critical, [&] { finished.get_future().wait(); }, [] {});
  std::set<std::thread::id> helpers;
  const auto loop_until_helped = [&] {
    while (helpers.size() < 2) {
      std::array<std::atomic<int>, 20> calls{};
      std::array<std::thread::id, 20> threads;
      for_each_index(calls.size(), [&](int index) {
        for_each_index(3, [&](int) { ++calls.at(index); });
        threads.at(index) = std::this_thread::get_id();
        std::this_thread::yield();
      });
      EXPECT_EQ(std::ranges::count_if(calls, [](int count) { return count == 3; }), calls.size());
      helpers.insert(threads.begin(), threads.end());
    }
    finished.set_value();
  };
  runtime.compute(Urgency::batch, loop_until_helped, [&] { runtime.stop(); });
  runtime.run();
  EXPECT_EQ(helpers.size(), 2);
}

TEST(ThreadedRuntime, NoWorkerHelpsWhileTheMachineHasNoIdleCore) {
  ThreadedRuntime runtime(3, [] { return CoreUse{8, 8}; });
  const auto loop = [] {
    for_each_index(50, [caller = std::this_thread::get_id()](int) {
      EXPECT_EQ(std::this_thread::get_id(), caller);
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    });
  };
  runtime.compute(Urgency::batch, loop, [&] { runtime.stop(); });
  runtime.run();
  EXPECT_GT(core_use().runnable_threads, 0) << "this thread runs";
}

TEST(ThreadedRuntime, ALoopThatBeganOnABusyMachineGetsHelpOnceCoresAreIdle) {
  std::atomic<int> runnable = 8;
  std::atomic<bool> is_helped = false;
  ThreadedRuntime runtime(3, [&] { return CoreUse{8, runnable}; });
  const auto loop = [&] {
    for_each_index(20'000, [&, caller = std::this_thread::get_id()](int) {
      runnable = 1;
      if (std::this_thread::get_id() != caller) {
        is_helped = true;
      } else if (!is_helped) {
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
      }
    });
  };
  runtime.compute(Urgency::batch, loop, [&] { runtime.stop(); });
  runtime.run();
  EXPECT_TRUE(is_helped);
}

TEST(ThreadedRuntime, AThirdOfTheWorkersTakeReadsBeforeBatches) {
  ThreadedRuntime runtime(3);
  std::array<std::promise<void>, 3> gates;
  for (auto& gate : gates) {
    runtime.compute(Urgency::critical, [&gate] { gate.get_future().wait(); }, [] {});
  }
  // The first read keeps its worker and frees another, which must take the batch before the second read.
  std::vector<Urgency> order;
  std::promise<void> solving;
  const auto first_read = [&] {
    order.push_back(Urgency::read);
    gates[1].set_value();
    EXPECT_EQ(solving.get_future().wait_for(std::chrono::seconds(30)), std::future_status::ready);
    gates[2].set_value();
  };
  runtime.compute(Urgency::batch, [&] { order.push_back(Urgency::batch); }, [] {});
  runtime.compute(Urgency::read, first_read, [&] { runtime.stop(); });
  runtime.compute(
      Urgency::read,
      [&] {
        order.push_back(Urgency::read);
        solving.set_value();
      },
      [] {});
  gates[0].set_value();
  runtime.run();
  EXPECT_THAT(order, ElementsAre(Urgency::read, Urgency::batch, Urgency::read));
}

TEST(ThreadedRuntime, ReadsLeaveAWorkerForTheSnapshot) {
  ThreadedRuntime runtime(2);
  std::promise<void> solving;
  const auto solved = solving.get_future().share();
  std::atomic<int> reading = 0;
  int reads = 0;
  const auto read = [&] {
    ++reading;
    EXPECT_EQ(solved.wait_for(std::chrono::seconds(30)), std::future_status::ready);
  };
  const auto done = [&] {
    if (++reads == 2) {
      runtime.stop();
    }
  };
  runtime.compute(Urgency::read, read, done);
  runtime.compute(Urgency::read, read, done);
  runtime.after(std::chrono::milliseconds(50), [&] {
    EXPECT_LE(reading, 1);
    runtime.compute(Urgency::batch, [&] { solving.set_value(); }, [] {});
  });
  runtime.run();
  EXPECT_EQ(reading, 2);
}

TEST(ThreadedRuntimeDeathTest, ProtocolCodeOnAnotherThreadIsStopped) {
  const auto set_a_timer_from_a_worker = [] {
    ThreadedRuntime runtime(1);
    const Task set_a_timer = [&] { runtime.after(std::chrono::seconds(1), [] {}); };
    runtime.post([&] { runtime.compute(Urgency::read, set_a_timer, [&] { runtime.stop(); }); });
    runtime.run();
  };
  EXPECT_DEATH(set_a_timer_from_a_worker(), "protocol code runs on the protocol thread");
}

TEST(ThreadedRuntime, ATimerNeverFiresEarlyOrBeforeTheCallReturns) {
  ThreadedRuntime runtime(1);
  const Instant began = runtime.now();
  std::vector<int> order;
  runtime.after({}, [&] {
    runtime.after({}, [&] { order.push_back(2); });
    runtime.after(std::chrono::milliseconds(20), [&] { runtime.post([&] { runtime.stop(); }); });
    order.push_back(1);
  });
  runtime.run();
  EXPECT_THAT(order, ElementsAre(1, 2));
  EXPECT_GE(runtime.now() - began, std::chrono::milliseconds(20));
}

TEST(ThreadedRuntime, ALongChainPassesOnlyTheBatchesThatCameShortlyBefore) {
  ThreadedRuntime runtime(1);
  std::promise<void> all_queued;
  std::string order;
  runtime.compute(Urgency::critical, [&] { all_queued.get_future().wait(); }, [] {});
  runtime.compute(Urgency::batch, [&] { order += "old "; }, [] {});
  runtime.after(std::chrono::milliseconds(200), [&] {
    runtime.compute(Urgency::batch, [&] { order += "new"; }, [&] { runtime.stop(); });
    runtime.compute(Urgency::long_chain, [&] { order += "chain "; }, [] {});
    all_queued.set_value();
  });
  runtime.run();
  EXPECT_EQ(order, "old chain new");
}

TEST(ThreadedRuntime, IntakeWaitsForNoOtherWork) {
  ThreadedRuntime runtime(1);
  std::promise<void> intake_has_run;
  std::atomic<bool> first_has_ended = false;
  const auto first = [&] {
    EXPECT_EQ(intake_has_run.get_future().wait_for(std::chrono::seconds(20)), std::future_status::ready);
    first_has_ended = true;
  };
  runtime.compute(Urgency::critical, first, [] {});
  runtime.compute(Urgency::critical, [&] { EXPECT_TRUE(first_has_ended); }, [&] { runtime.stop(); });
  runtime.after(std::chrono::milliseconds(20),
                [&] { runtime.compute(Urgency::intake, [&] { intake_has_run.set_value(); }, [] {}); });
  runtime.run();
}

TEST(ThreadedRuntime, ReservedWorkerTakesALongChainButNoBatch) {
  ThreadedRuntime runtime(1, core_use, 1);
  std::promise<void> chain_has_run;
  std::atomic<bool> first_has_ended = false;
  const auto first = [&] {
    chain_has_run.get_future().wait();
    first_has_ended = true;
  };
  runtime.compute(Urgency::batch, first, [] {});
  runtime.compute(Urgency::batch, [&] { EXPECT_TRUE(first_has_ended); }, [&] { runtime.stop(); });
  runtime.after(std::chrono::milliseconds(20),
                [&] { runtime.compute(Urgency::long_chain, [&] { chain_has_run.set_value(); }, [] {}); });
  runtime.run();
}

TEST(ThreadedRuntime, FurtherWorkersTakeBatchesWhileCoresAreIdle) {
  ThreadedRuntime runtime(1, [] { return CoreUse{8, 1}; }, 0, 3);
  std::latch all_have_begun(4);
  for (int batch = 0; batch < 4; ++batch) {
    runtime.compute(Urgency::batch, [&] { all_have_begun.arrive_and_wait(); }, [&] { runtime.stop(); });
  }
  runtime.run();
  EXPECT_TRUE(all_have_begun.try_wait());
}

TEST(ThreadedRuntime, FurtherWorkersRestOnABusyMachine) {
  ThreadedRuntime runtime(1, [] { return CoreUse{8, 9}; }, 0, 3);
  std::atomic<bool> first_has_ended = false;
  const auto first = [&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    first_has_ended = true;
  };
  runtime.compute(Urgency::batch, first, [] {});
  runtime.compute(Urgency::batch, [&] { EXPECT_TRUE(first_has_ended); }, [&] { runtime.stop(); });
  runtime.run();
}

}  // namespace
}  // namespace tieline::node
