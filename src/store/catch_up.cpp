#include "store/catch_up.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "store/vouching.hpp"

namespace tieline::store {
namespace {

constexpr Duration watch_interval = std::chrono::milliseconds(100);
/// A sibling that has been silent for this long is not polled. That is no evidence of anything.
constexpr Duration absent_after = std::chrono::seconds(2);
constexpr Duration retry_interval = std::chrono::milliseconds(500);
constexpr Duration spared_retry_interval = std::chrono::seconds(2);
/// In all of a start, since a sibling whose disk hangs is heard too.
constexpr Duration longest_wait_for_logs = std::chrono::seconds(10);
constexpr std::size_t wants_per_survey = 512;
constexpr std::size_t copies_at_once = 8;
/// The snapshot in flight needs the link too.
constexpr std::size_t copies_while_voting = 2;
/// The ledger takes a newcomer for caught up once it votes, so this row tells its next start that it had not finished.
constexpr std::string_view newcomer_key = "newcomer";

/// A model or a submission that is not confirmed, and can be only by new votes. Disks that fill one after another leave
/// such blobs on a minority, and a start that waited for room for them would never get as far as erasing anything.
bool is_left_over(const Record& record, const Digest& blob) {
  return record.named_seal().empty() && std::ranges::count(record.content().seen(), blob.bytes()) > 0;
}

}  // namespace

CatchUp::CatchUp(const Context& context, Parts parts, Done done)
    : context_(context),
      parts_(parts),
      done_(std::move(done)),
      proof_(context, parts.catalog),
      silence_(context.center.replicas),
      watched_at_(context.runtime.now()) {}

void CatchUp::start() {
  poll(Stage::first_poll);
  watch();
}

/// Silence is counted in calls of this, not by the clock: while this replica is paused or busy, it hears nobody.
void CatchUp::watch() {
  for (const std::uint32_t sibling : context_.siblings) {
    silence_[sibling] = heard_lately(sibling) ? Duration() : silence_[sibling] + watch_interval;
  }
  watched_at_ = context_.runtime.now();
  advance();
  if (!context_.healthy || context_.owes_history) {
    context_.runtime.after(watch_interval, [this] { watch(); });
  }
}

void CatchUp::poll(Stage stage) {
  stage_ = stage;
  if (stage == Stage::first_poll) {
    proof_.begin_polls();
    awaits_spared_ = false;
  }
  for (Follower& follower : parts_.followers) {
    follower.refresh();
  }
  advance();
}

void CatchUp::begin_again(Duration delay) {
  context_.count("catch_up_repeated");
  context_.runtime.after(delay, [this] { poll(Stage::first_poll); });
}

void CatchUp::advance() {
  if (stage_ != Stage::first_poll && stage_ != Stage::second_poll) {
    return;
  }
  const Present now = present();
  if (std::ranges::any_of(parts_.followers, [&](const Follower& follower) {
        return now.contains(follower.sibling()) && !follower.fresh();
      })) {
    return;
  }
  if (!proof_.suffices(polled())) {
    if (proof_.outdated()) {
      poll(Stage::first_poll);
    }
  } else if (stage_ == Stage::first_poll || now != present_) {
    present_ = now;
    poll(Stage::second_poll);
  } else {
    stage_ = Stage::copying;
    check_holdings();
  }
}

Wait CatchUp::wait() const {
  Wait wait{.needs_room = lacks_room_ || parts_.rows.refused()};
  const Present now = present();
  for (const std::uint32_t sibling : context_.siblings) {
    if (!now.contains(sibling) || now.at(sibling) == 0) {
      wait.absent.insert(sibling);
    }
  }
  wait.obstacle = wait.absent.empty() ? "" : proof_.obstacle();
  return wait;
}

bool CatchUp::heard_lately(std::uint32_t sibling) const {
  return parts_.calls.contact(sibling).heard >= watched_at_;
}

CatchUp::Present CatchUp::present() const {
  Present boots;
  for (const std::uint32_t sibling : context_.siblings) {
    if (heard_lately(sibling) || silence_[sibling] < absent_after) {
      boots.emplace(sibling, parts_.calls.contact(sibling).boot);
    }
  }
  return boots;
}

/// Only an answered poll counts. One whose disk hangs still hands out blobs, and new polls would wait for it in vain.
bool CatchUp::a_sibling_has_returned() const {
  const Present now = present();
  return std::ranges::any_of(parts_.followers, [&](const Follower& follower) {
    return !present_.contains(follower.sibling()) && now.contains(follower.sibling()) && follower.fresh();
  });
}

Proof::Polled CatchUp::polled() const {
  const Present now = present();
  Proof::Polled polled{.replicas = {context_.self.index}};
  for (const Follower& follower : parts_.followers) {
    polled.has_moved = polled.has_moved || follower.saw_a_move();
    if (now.contains(follower.sibling())) {
      polled.replicas.insert(follower.sibling());
      if (follower.healthy()) {
        polled.healthy.insert(follower.sibling());
      }
      if (follower.carries_on()) {
        polled.carrying_on.insert(follower.sibling());
      }
    }
  }
  return polled;
}

void CatchUp::check_holdings() {
  switch (proof_.check_holdings()) {
    case Proof::Holdings::held:
      return survey("");
    case Proof::Holdings::lacking:
      return begin_again(retry_interval);
    case Proof::Holdings::more_to_check:
      return context_.runtime.after({}, [this] { check_holdings(); });
  }
}

void CatchUp::survey(const std::string& after) {
  Wants wants = parts_.blob_index.wants(after, wants_per_survey);
  if (wants.empty()) {
    finish();
    return;
  }
  const std::string last = wants.back().key();
  std::erase_if(wants, [this](const Want& want) { return defers_history_ && is_history(want); });
  if (wants.empty()) {
    context_.runtime.after({}, [this, last] { survey(last); });
    return;
  }
  Calls::Call call;
  std::ranges::copy(std::views::keys(present_), std::back_inserter(call.targets));
  *call.request.mutable_survey() = survey_of(wants);
  call.done = [this, last, wants = std::move(wants)](const Replies& replies) {
    if (replies.size() < present_.size()) {
      begin_again(watch_interval);
      return;
    }
    Wants needed = scarce(wants, replies);
    const auto is_decided = std::bind_front(&CatchUp::is_history, this);
    if (is_newcomer() && 2 * std::ranges::count_if(needed, is_decided) > std::ranges::count_if(wants, is_decided)) {
      context_.count("history_deferred");
      defers_history_ = true;
      std::erase_if(needed, is_decided);
    }
    copy(std::move(needed), last);
  };
  parts_.calls.start(std::move(call));
}

CatchUp::Wants CatchUp::scarce(const Wants& wants, const Replies& replies) const {
  Wants found;
  for (int place = 0; place < std::ssize(wants); ++place) {
    const auto holders = std::ranges::count_if(replies, [&](const auto& reply) { return reply.second.held(place); });
    if (holders < context_.center.majority() || !is_history(wants[place])) {
      found.push_back(wants[place]);
    }
  }
  return found;
}

bool CatchUp::is_history(const Want& want) const {
  return parts_.catalog.get(want.record).decided() || is_only_spared(parts_.blob_index.state(want.digest));
}

bool CatchUp::is_newcomer() const {
  return !context_.healthy &&
         (!context_.witness.caught_up_once(context_.self.index) || parts_.rows.get(Table::position, newcomer_key));
}

void CatchUp::copy(Wants wants, const std::string& survey_after) {
  if (wants.empty()) {
    survey(survey_after);
    return;
  }
  // All that a silent sibling holds has looked scarce, and on a slow link a sibling is often silent for a while.
  if (a_sibling_has_returned()) {
    begin_again(watch_interval);
    return;
  }
  // One that is heard again needs the link for its log.
  const Present now = present();
  const auto is_new = [this](std::uint32_t sibling) { return !present_.contains(sibling); };
  if (waited_for_logs_ < longest_wait_for_logs && std::ranges::any_of(std::views::keys(now), is_new)) {
    waited_for_logs_ += watch_interval;
    context_.runtime.after(watch_interval,
                           [this, wants = std::move(wants), survey_after] { copy(wants, survey_after); });
    return;
  }
  const std::size_t count = std::min(wants.size(), context_.healthy ? copies_while_voting : copies_at_once);
  const Wants batch(wants.end() - count, wants.end());
  wants.resize(wants.size() - count);
  const auto copied = after_all(count, [this, wants = std::move(wants), survey_after](bool settled) {
    if (settled) {
      copy(wants, survey_after);
    } else {
      begin_again(context_.healthy && lacks_room_ ? spared_retry_interval : watch_interval);
    }
  });
  for (const Want& want : batch) {
    context_.count("blob_copied_before_healthy");
    parts_.finder.copy(want, [this, copied, want](bool met, const Finder::Found& found) {
      lacks_room_ = lacks_room_ && !met;
      copied(met || can_go_without(want, found));
    });
  }
}

// A copy that cannot be read now may yet be the last, so it is waited for. If a majority have archived one, none
// rests on this. A file that cannot be read is no such evidence: a crash may have torn it.
bool CatchUp::can_go_without(const Want& want, const Finder::Found& found) {
  if (is_only_spared(parts_.blob_index.state(want.digest))) {
    // No vote rests on it, so the replica serves. But the next disk to be replaced may have the last copy.
    awaits_spared_ = awaits_spared_ || found.lacking.size() < context_.siblings.size();
    lacks_room_ = lacks_room_ || found.refused || found.waits_for_room;
    return !found.refused || !context_.healthy;  // A full disk need not fetch all the others too.
  }
  if (found.refused || found.waits_for_room) {
    if (is_left_over(parts_.catalog.get(want.record), want.digest)) {
      return true;
    }
    // Its center may need it to read, and to erase. So it serves like a newcomer, and is healthy once it has had room.
    lacks_room_ = true;
    defers_history_ = !context_.healthy;
    return defers_history_;
  }
  if (found.archived_at >= context_.center.majority()) {
    return true;
  }
  if (!found.out_of_reach.empty() && !std::exchange(told_of_reach_, true)) {
    spdlog::warn("storage waits for a blob that replica {} cannot read, or has in an archive that is out of reach",
                 *found.out_of_reach.begin());
  }
  return std::ranges::includes(found.lacking, std::views::keys(present_)) && proof_.can_spare(want);
}

void CatchUp::finish() {
  if (!std::ranges::includes(present(), present_) || a_sibling_has_returned()) {
    begin_again(watch_interval);
    return;
  }
  proof_.conclude();
  const bool was_marked = parts_.rows.get(Table::position, newcomer_key).has_value();
  if (defers_history_) {
    parts_.rows.put(Table::position, newcomer_key);
  } else if (was_marked) {
    parts_.rows.erase(Table::position, newcomer_key);
  }
  parts_.rows.flush([this, was_marked](bool synced) {
    if (!synced) {
      // The disk may have room for all by the next try, and a refused row would still be read.
      if (std::exchange(defers_history_, false) && !was_marked) {
        parts_.rows.erase(Table::position, newcomer_key);
      }
      begin_again(std::chrono::seconds(1));
      return;
    }
    done_(defers_history_ || awaits_spared_);
    if (std::exchange(defers_history_, false)) {
      poll(Stage::first_poll);
    } else if (awaits_spared_) {
      begin_again(spared_retry_interval);
    }
  });
}

}  // namespace tieline::store
