// Blobs that take longer to cross than a call's usual patience.

#include "store/center.hpp"

namespace tieline::store {
namespace {

constexpr std::int64_t bytes_per_s = 100'000;

Blob crossing_in(std::chrono::seconds time, char letter) {
  return Blob::of(std::string(time.count() * bytes_per_s, letter));
}

TEST(SlowLink, AnEmptyDiskGetsEachBlobOnce) {
  SimulatedCenter center({});
  ASSERT_TRUE(center.start_all());
  const std::vector blobs{crossing_in(15s, 'a'), crossing_in(15s, 'b'), crossing_in(15s, 'c')};
  for (std::size_t place = 0; place < blobs.size(); ++place) {
    ASSERT_EQ(center.submit(0, place + 1, blobs[place]), Saved::yes);
  }
  center.world.run_for(1s);
  center.network.throttle(SimulatedCenter::id(0), bytes_per_s);
  center.network.throttle(SimulatedCenter::id(1), bytes_per_s);
  std::size_t copies = 0;
  center.network.tap([&](ReplicaId, ReplicaId, const auto& sent) { copies += sent.reply().content().empty() ? 0 : 1; });
  center.restart_with(2, {});
  EXPECT_TRUE(center.await_healthy(2, 50s));
  EXPECT_EQ(copies, blobs.size());
}

TEST(SlowLink, AnEmptyDiskGetsEachPageOfTheLogOnce) {
  SimulatedCenter center({});
  ASSERT_TRUE(center.start_all());
  constexpr int snapshots = 600;
  for (int snapshot = 1; snapshot <= snapshots; ++snapshot) {
    center.publish(snapshot);
  }
  center.world.run_for(5s);
  center.network.throttle(SimulatedCenter::id(0), bytes_per_s / 4);
  center.network.throttle(SimulatedCenter::id(1), bytes_per_s / 4);
  int records = 0;
  center.network.tap([&](ReplicaId from, ReplicaId to, const auto& sent) {
    records += from.index == 0 && to.index == 2 ? sent.reply().records_size() : 0;
  });
  center.restart_with(2, {});
  EXPECT_TRUE(center.await_healthy(2, 30s));
  EXPECT_LT(records, 3 * snapshots / 2);
}

TEST(SlowLink, AnEmptyDiskStopsCopyingForASiblingThatWasOnlySilent) {
  SimulatedCenter center({});
  ASSERT_TRUE(center.start_all());
  constexpr int snapshots = 100;
  for (int snapshot = 1; snapshot <= snapshots; ++snapshot) {
    center.publish(snapshot);
  }
  center.world.run_for(5s);
  center.machine(1).pause();
  center.restart_with(2, {});
  const auto copied = [&] { return center.world.counted("blob_copied_before_healthy"); };
  center.world.conditions().within_center = {50ms, 51ms};
  ASSERT_TRUE(center.world.run_until([&] { return copied() > 0; }, 20s));
  center.machine(1).resume();
  EXPECT_TRUE(center.await_healthy(2, 20s));
  EXPECT_LT(copied(), snapshots / 2);
}

TEST(SlowLink, AnEmptyDiskStopsCopyingBeforeItHasReadTheWholeLogOfThatSibling) {
  SimulatedCenter center({});
  ASSERT_TRUE(center.start_all());
  constexpr int snapshots = 1200;
  for (int snapshot = 1; snapshot <= snapshots; ++snapshot) {
    center.publish(snapshot);
  }
  center.world.run_for(5s);
  center.machine(1).pause();
  center.restart_with(2, {});
  const auto copied = [&] { return center.world.counted("blob_copied_before_healthy"); };
  center.world.conditions().within_center = {50ms, 51ms};
  ASSERT_TRUE(center.world.run_until([&] { return copied() > 0; }, 20s));
  center.network.throttle(SimulatedCenter::id(1), bytes_per_s / 2);
  center.machine(1).resume();
  EXPECT_TRUE(center.await_healthy(2, 60s));
  EXPECT_LT(copied(), snapshots / 2);
}

TEST(SlowLink, ALongReplyThatIsLostIsSentAgain) {
  SimulatedCenter center({});
  ASSERT_TRUE(center.start_all());
  ASSERT_EQ(center.submit(0, 1, crossing_in(2s, 'a')), Saved::yes);
  center.world.run_for(1s);
  center.machine(1).crash();
  center.world.run_for(1s);
  int copies = 0;
  center.network.drop_if(
      [&](ReplicaId, ReplicaId, const auto& sent) { return !sent.reply().content().empty() && ++copies == 1; });
  center.restart_with(2, {});
  EXPECT_TRUE(center.await_healthy(2, 30s));
  EXPECT_EQ(copies, 2);
}

TEST(SlowLink, AModelIsSaved) {
  SimulatedCenter center({});
  ASSERT_TRUE(center.start_all());
  center.machine(2).crash();
  center.world.run_for(1s);
  center.network.throttle(SimulatedCenter::id(0), bytes_per_s);
  center.network.drop_if([](ReplicaId, ReplicaId to, const auto& sent) {
    return to == SimulatedCenter::id(2) || (sent.request().has_write() && sent.request().blobs().empty() &&
                                            sent.request().write().content().confirmed().empty());
  });  // As on the wire, where a repeated write does not pass its blob.
  EXPECT_EQ(center.add_model(0, crossing_in(15s, 'm')), Saved::yes);
}

}  // namespace
}  // namespace tieline::store
