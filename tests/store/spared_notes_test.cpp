#include "store/center.hpp"
#include "store/rows.hpp"

namespace tieline::store {
namespace {

Blob detail_of(std::uint64_t snapshot) {
  return bundle_of(snapshot).expiring.front();
}

/// All must keep the detail of three solutions, though it has expired. Later the first solution is erased.
class SparedNotes : public testing::Test {
 protected:
  static constexpr std::uint32_t upgraded = 2;

  void SetUp() override {
    ASSERT_TRUE(center.start_all());
    center::Note note;
    note.set_version(1);
    for (std::uint64_t snapshot = 1; snapshot <= 4; ++snapshot) {
      center.publish(snapshot);
      note.mutable_value()->append(snapshot < 4 ? detail_of(snapshot).digest.bytes() : "");
    }
    ASSERT_EQ(center.await<Saved>([&](const auto& done) { center.store(0).write_note("spared/all/1", note, done); }),
              Saved::yes);
    restart_all_with({.detail_bytes = 1});
    restart_all_with({.detail_bytes = 1, .solution_bytes = 3 * 400 + 100});
    ASSERT_EQ(center.holders(detail_of(1)), 0);
    ASSERT_EQ(center.holders(detail_of(2)), 3);
  }

  void restart_all_with(const Retention& retention) {
    center.world.run_for(5s);
    for (std::uint32_t index = 0; index < center.size(); ++index) {
      center.set_retention(index, retention);
      center.machine(index).restart();
    }
    center.world.run_for(10s);
  }

  /// It has the notes and the records, but never asked for the files.
  simulation::SimulatedDisk::Image as_0_7_left_it() {
    auto image = center.disk(upgraded).image();
    center::BlobState expired;
    expired.set_expired(true);
    for (const std::uint64_t snapshot : {2, 3}) {
      image.blobs.erase(detail_of(snapshot).digest);
      image.rows.at(full_key(Table::blob, detail_of(snapshot).digest.bytes())) = expired.SerializeAsString();
    }
    std::string& row = image.rows.at(full_key(Table::head, ""));
    auto head = parse_row<center::StoreHead>(row);
    head.clear_has_read_spared_notes();
    row = head.SerializeAsString();
    return image;
  }

  SimulatedCenter center{{}};
};

TEST_F(SparedNotes, ThatAnEarlierReleaseIgnoredAreHeededBeforeTheReplicaIsHealthy) {
  center.restart_with(upgraded, as_0_7_left_it());
  ASSERT_TRUE(center.await_healthy(upgraded, 10s));
  EXPECT_EQ(center.holders(detail_of(2)), 3);
  EXPECT_EQ(center.holders(detail_of(3)), 3);
}

TEST_F(SparedNotes, AskForNoDetailOfASolutionThatWasErasedSince) {
  const auto image = as_0_7_left_it();
  center.machine(0).crash();  // Or the others' word that they lack it would end the wait.
  center.restart_with(upgraded, image);
  center.world.run_for(10s);
  const auto row = center.disk(upgraded).image().rows.at(full_key(Table::blob, detail_of(1).digest.bytes()));
  EXPECT_FALSE(parse_row<center::BlobState>(row).spared());
  EXPECT_TRUE(center.healthy(upgraded));
  EXPECT_TRUE(center.disk(upgraded).holds(detail_of(2).digest));
}

}  // namespace
}  // namespace tieline::store
