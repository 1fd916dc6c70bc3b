#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "store/disk/database.hpp"
#include "store/real_disk.hpp"

namespace tieline::store {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr std::size_t large_bytes = 60'000;

std::size_t bytes_read_by_this_thread() {
  std::string label;
  std::size_t bytes = 0;
  std::ifstream("/proc/thread-self/io") >> label >> bytes;
  return bytes;
}

using LargeValues = RealDisk;

TEST_F(LargeValues, LastAndAreCopiedLikeSmallOnes) {
  const std::string large = noise(large_bytes);
  ASSERT_TRUE(commit({{"a", large}, {"b", "1"}, {"c", large}, {"d", large}, {"e", "1"}}));
  ASSERT_TRUE(commit({{"b", large + "b"}, {"c", "small"}, {"d", std::nullopt}, {"e", std::nullopt}}));
  reopen();
  const auto expected = ElementsAre(Pair("a", large), Pair("b", large + "b"), Pair("c", "small"));
  EXPECT_THAT(disk->scan("", "z", 10), expected);
  Database(folder / "rows.db", Database::Access::read).copy_to(root / "copy.db");
  Database copy(root / "copy.db", Database::Access::read);
  copy.verify();
  EXPECT_THAT(copy.scan("", "z", 10), expected);
}

TEST_F(LargeValues, ALookupReadsNoOtherOne) {
  std::vector<Disk::Write> writes;
  for (int slot = 100; slot < 400; ++slot) {
    writes.push_back({fmt::format("slot/{}", slot), noise(large_bytes + slot)});
  }
  ASSERT_TRUE(commit(writes));
  disk.reset();
  Database rows(folder / "rows.db", Database::Access::read);
  const std::size_t before = bytes_read_by_this_thread();
  EXPECT_EQ(rows.get("slot/234"), noise(large_bytes + 234));
  EXPECT_THAT(bytes_read_by_this_thread() - before,
              testing::AllOf(testing::Gt(large_bytes), testing::Lt(2 * large_bytes)));
}

TEST_F(LargeValues, GiveTheirRoomBack) {
  for (std::size_t turn = 0; turn < 30; ++turn) {
    const std::string large = noise(large_bytes + turn);
    ASSERT_TRUE(commit({{"replaced", large}, {"erased", large}, {"erased", std::nullopt}}));
  }
  reopen();
  EXPECT_LT(fs::file_size(folder / "rows.db"), 5 * large_bytes);
}

TEST_F(LargeValues, AFlippedBitIsDamage) {
  const std::string large = noise(large_bytes);
  ASSERT_TRUE(commit({{"key", large}}));
  reopen();
  disk.reset();
  flip_bit(folder / "rows.db", content_of(folder / "rows.db").find(large.substr(0, 16)));
  EXPECT_THROW(Database(folder / "rows.db", Database::Access::read).verify(), Damaged);
  EXPECT_THROW(std::ignore = Database(folder / "rows.db", Database::Access::read).get("key"), Damaged);
}

}  // namespace
}  // namespace tieline::store
