#include "node/transport/framing.hpp"

#include <gmock/gmock.h>

namespace tieline::node {
namespace {

using testing::ElementsAre;

bool push(Outbox& outbox, std::string text, Instant now = {}) {
  return outbox.push(std::make_shared<const std::string>(std::move(text)), now);
}

std::vector<std::string> drain(Outbox& outbox) {
  Inbox inbox;
  std::vector<std::string> all;
  while (!outbox.empty()) {
    std::ranges::move(*inbox.take(outbox.next_frame()), std::back_inserter(all));
  }
  return all;
}

std::string long_text(char letter) {
  return std::string(3 * piece_bytes, letter) + "end";
}

TEST(Framing, ShortEnvelopesShareAFrameAndPassLongOnes) {
  Outbox outbox;
  push(outbox, long_text('a'));
  push(outbox, "first");
  push(outbox, long_text('b'));
  push(outbox, "second");
  EXPECT_EQ(Outbox(outbox).next_frame().envelopes_size(), 2);
  EXPECT_THAT(drain(outbox), ElementsAre("first", "second", long_text('a'), long_text('b')));
}

TEST(Framing, ANewStreamRepeatsTheShortEnvelopesThatMayBeLost) {
  Outbox outbox;
  outbox.keep_from_now();
  push(outbox, "arrived");
  drain(outbox);
  outbox.keep_from_now();
  push(outbox, "first");
  push(outbox, long_text('a'));
  push(outbox, "second");
  drain(outbox);
  push(outbox, "waiting");
  outbox.repeat_kept();
  EXPECT_THAT(drain(outbox), ElementsAre("first", "second", "waiting"));
}

TEST(Framing, ShortEnvelopesThatSmallFramesBeganAreFinishedByLargeOnes) {
  Outbox outbox;
  Inbox inbox;
  push(outbox, std::string(5000, 't'));
  EXPECT_TRUE(inbox.take(outbox.next_frame(3000))->empty());
  outbox.push(std::make_shared<const std::string>(5000, 'h'), {}, CancellationLevel::hasty);
  EXPECT_TRUE(inbox.take(outbox.next_frame(3000))->empty());
  push(outbox, "next");
  EXPECT_THAT(*inbox.take(outbox.next_frame()), ElementsAre(std::string(5000, 'h')));
  EXPECT_THAT(*inbox.take(outbox.next_frame()), ElementsAre(std::string(5000, 't')));
  EXPECT_THAT(*inbox.take(outbox.next_frame()), ElementsAre("next"));
  EXPECT_TRUE(outbox.empty());
}

TEST(Framing, ADecidedSnapshotsEnvelopesAreDroppedUnlessTheyHaveBegunToLeave) {
  Outbox outbox;
  Inbox inbox;
  const auto push_for = [&](std::uint64_t snapshot, std::string text) {
    return outbox.push(std::make_shared<const std::string>(std::move(text)), {}, CancellationLevel::in_turn,
                       SnapshotId{snapshot});
  };
  push_for(1, long_text('a'));
  EXPECT_TRUE(inbox.take(outbox.next_frame())->empty());
  push_for(1, long_text('b'));
  push_for(2, long_text('c'));
  push(outbox, "vote");
  while (push_for(1, std::string(piece_bytes, 'q'))) {
  }
  outbox.drop_serving(SnapshotId{1});
  EXPECT_TRUE(push_for(2, "question"));
  std::vector<std::string> all;
  while (!outbox.empty()) {
    std::ranges::move(*inbox.take(outbox.next_frame()), std::back_inserter(all));
  }
  EXPECT_THAT(all, ElementsAre("vote", "question", long_text('a'), long_text('c')));
}

TEST(Framing, SmallFramesTakeHastyEnvelopesFirstAndPatientOnesLast) {
  Outbox outbox;
  outbox.push(std::make_shared<const std::string>(5000, 'p'), {}, CancellationLevel::patient);
  EXPECT_GT(outbox.turn(), Instant());
  push(outbox, std::string(5000, 't'));
  outbox.push(std::make_shared<const std::string>("hasty"), {}, CancellationLevel::hasty);
  Inbox inbox;
  std::vector<std::vector<std::string>> frames;
  while (!outbox.empty()) {
    frames.push_back(*inbox.take(outbox.next_frame(3000)));
  }
  EXPECT_EQ(frames, (decltype(frames){{"hasty"}, {}, {std::string(5000, 't')}, {}, {std::string(5000, 'p')}}));
}

TEST(Framing, OtherLanesPassAHalfSentEnvelope) {
  Outbox outbox;
  Inbox inbox;
  std::vector<std::string> arrived;
  const auto pass_frame = [&] { std::ranges::move(*inbox.take(outbox.next_frame(3000)), std::back_inserter(arrived)); };
  for (const auto& [letter, cancellation] : {std::pair('b', CancellationLevel::background),
                                             {'p', CancellationLevel::patient},
                                             {'t', CancellationLevel::in_turn}}) {
    outbox.push(std::make_shared<const std::string>(5000, letter), {}, cancellation);
    pass_frame();
  }
  while (!outbox.empty()) {
    pass_frame();
  }
  EXPECT_EQ(arrived, (std::vector{std::string(5000, 't'), std::string(5000, 'p'), std::string(5000, 'b')}));
}

TEST(Framing, ALongEnvelopeIsNotQueuedTwice) {
  Outbox outbox;
  push(outbox, long_text('a'));
  push(outbox, long_text('a'));
  EXPECT_THAT(drain(outbox), ElementsAre(long_text('a')));
}

TEST(Framing, ANewStreamGetsAHalfSentEnvelopeFromItsStart) {
  Outbox outbox;
  push(outbox, long_text('a'));
  outbox.next_frame();
  outbox.rewind();
  EXPECT_THAT(drain(outbox), ElementsAre(long_text('a')));
}

TEST(Framing, DroppingAHalfSentEnvelopeLeavesTheNextWhole) {
  const Instant later = Instant{} + std::chrono::seconds(5);
  Outbox outbox;
  push(outbox, long_text('a'));
  outbox.next_frame();
  push(outbox, "old");
  push(outbox, long_text('b'), later);
  EXPECT_EQ(outbox.drop_older(later), 2);
  EXPECT_THAT(drain(outbox), ElementsAre(long_text('b')));
}

TEST(Framing, APeerThatTakesNothingCostsBoundedMemory) {
  Outbox outbox;
  std::size_t kept = 0;
  for (std::size_t offered = 0; offered < 2 * Outbox::short_limit_bytes; offered += piece_bytes) {
    kept += push(outbox, std::string(piece_bytes, 's')) ? piece_bytes : 0;
  }
  EXPECT_EQ(kept, Outbox::short_limit_bytes);
  EXPECT_TRUE(push(outbox, std::string(Outbox::long_limit_bytes, 'a')));
  EXPECT_FALSE(push(outbox, long_text('b')));
  outbox.next_frame();
  EXPECT_TRUE(push(outbox, "room again"));
}

TEST(Framing, APatientEnvelopeWaitsBehindALongOne) {
  Outbox outbox;
  Inbox inbox;
  push(outbox, long_text('a'));
  outbox.push(std::make_shared<const std::string>("patient"), {}, CancellationLevel::patient);
  push(outbox, "hasty");
  std::vector<std::string> arrived;
  while (!outbox.empty()) {
    std::ranges::copy(inbox.take(outbox.next_frame()).value_or(std::vector<std::string>()),
                      std::back_inserter(arrived));
  }
  EXPECT_EQ(arrived, (std::vector<std::string>{"hasty", long_text('a'), "patient"}));
}

}  // namespace
}  // namespace tieline::node
