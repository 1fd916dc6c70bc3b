#include <gmock/gmock.h>

#include "store/center.hpp"

namespace tieline::store {
namespace {

class StoredNotes : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(center.start_all());
    center.world.run_for(2s);
  }

  Saved write(std::uint32_t at, const std::string& key, std::uint64_t version, const std::string& value) {
    center::Note note;
    note.set_version(version);
    note.set_value(value);
    return center.await<Saved>([&](const auto& done) { center.store(at).write_note(key, note, done); });
  }

  std::optional<std::string> read(std::uint32_t at, const std::string& key) {
    const auto synced = center.await<Saved>([&](const auto& done) { center.store(at).sync_with_siblings(done); });
    return synced == Saved::yes ? std::optional(center.store(at).note(key).value()) : std::nullopt;
  }

  SimulatedCenter center{{}};
};

TEST_F(StoredNotes, AreNotReadFromAReplicaThatMissedOneAndAnotherThatLostIt) {
  ASSERT_EQ(write(0, "key", 1, "old"), Saved::yes);
  center.network.drop_if([](ReplicaId from, ReplicaId to, const auto&) { return from.index == 2 || to.index == 2; });
  ASSERT_EQ(write(0, "key", 2, "new"), Saved::yes);
  center.machine(0).pause();
  center.restart_with(1, {});
  center.network.drop_if({});
  EXPECT_EQ(read(2, "key"), std::nullopt);
  EXPECT_EQ(read(1, "key"), std::nullopt);
  center.machine(0).resume();
  EXPECT_EQ(read(2, "key"), "new");
}

TEST_F(StoredNotes, ReachAnEmptyDiskBeforeItCountsAndInPagesOfBoundedSize) {
  const std::string large(600'000, 'x');
  for (int number = 0; number < 10; ++number) {
    ASSERT_EQ(write(0, "key/" + std::to_string(number), 1, large), Saved::yes);
  }
  std::size_t longest = 0;
  center.network.drop_if([&](ReplicaId, ReplicaId, const auto& message) {
    longest = std::max(longest, message.ByteSizeLong());
    return false;
  });
  center.restart_with(1, {});
  ASSERT_TRUE(center.await_healthy(1, 1min));
  EXPECT_THAT(center.store(1).notes("key/", "key0", 20), testing::SizeIs(10));
  EXPECT_THAT(center.store(1).notes("key/2", "key/5", 20), testing::SizeIs(2));
  EXPECT_LT(longest, 3 * large.size());
}

TEST_F(StoredNotes, KeepTheirVersionAndTheSiblingsValueWhenOneIsDropped) {
  ASSERT_EQ(write(0, "key", 2, "new"), Saved::yes);
  center.world.run_for(10s);
  center.store(0).drop_note_value("key");
  ASSERT_EQ(write(1, "key", 1, "old"), Saved::yes);
  EXPECT_EQ(read(0, "key"), "");
  EXPECT_EQ(read(1, "key"), "new");
}

TEST_F(StoredNotes, ThatCouldNotBeConfirmedSpreadLater) {
  center.machine(1).crash();
  center.machine(2).crash();
  center.machine(0).restart();
  center.world.run_for(1s);
  EXPECT_EQ(write(0, "key", 1, "alone"), Saved::unavailable);
  center.machine(0).crash();
  ASSERT_TRUE(center.start_all(10s));
  EXPECT_EQ(center.store(2).note("key").value(), "alone");
}

}  // namespace
}  // namespace tieline::store
