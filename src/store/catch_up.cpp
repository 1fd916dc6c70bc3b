#include "store/catch_up.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

namespace tieline::store {
namespace {

constexpr Duration watch_interval = std::chrono::milliseconds(100);
constexpr std::size_t wants_per_survey = 512;
constexpr std::size_t copies_at_once = 8;

}  // namespace

CatchUp::CatchUp(const Context& context, Parts parts, Task done)
    : context_(context),
      parts_(parts),
      done_(std::move(done)),
      began_bare_(parts.catalog.head().change() == 0 && parts.catalog.position() == 0),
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
  if (!context_.healthy) {
    context_.runtime.after(watch_interval, [this] { watch(); });
  }
}

void CatchUp::poll(Stage stage) {
  stage_ = stage;
  for (Follower& follower : parts_.followers) {
    follower.refresh();
  }
  advance();
}

void CatchUp::begin_again() {
  context_.count("catch_up_repeated");
  context_.runtime.after(watch_interval, [this] { poll(Stage::first_poll); });
}

void CatchUp::advance() {
  if (stage_ != Stage::first_poll && stage_ != Stage::second_poll) {
    return;
  }
  const Witnesses present = witnesses();
  if (std::ranges::any_of(parts_.followers, [&](const Follower& follower) {
        return present.contains(follower.sibling()) && !follower.fresh();
      })) {
    return;
  }
  if (!suffice(present)) {
    if (!std::exchange(warned_, true)) {
      spdlog::warn("storage cannot catch up: it waits for a majority of this center's replicas that kept their disks");
    }
  } else if (stage_ == Stage::first_poll || present != witnesses_) {
    witnesses_ = present;
    poll(Stage::second_poll);
  } else {
    stage_ = Stage::copying;
    survey("");
  }
}

bool CatchUp::heard_lately(std::uint32_t sibling) const {
  return parts_.calls.contact(sibling).heard >= watched_at_;
}

CatchUp::Witnesses CatchUp::witnesses() const {
  Witnesses present;
  for (const std::uint32_t sibling : context_.siblings) {
    if (heard_lately(sibling) || silence_[sibling] < context_.grace) {
      present.emplace(sibling, parts_.calls.contact(sibling).boot);
    }
  }
  return present;
}

/// Without all siblings, an empty disk is no witness: it may have been one of the two that held a write. The exception
/// is a center that has yet to store anything.
bool CatchUp::suffice(const Witnesses& witnesses) const {
  std::size_t founded = parts_.catalog.head().founded() ? 1 : 0;
  bool bare = began_bare_;
  for (const Follower& follower : parts_.followers) {
    if (witnesses.contains(follower.sibling())) {
      founded += follower.founded() ? 1 : 0;
      bare = bare && follower.bare();
    }
  }
  return witnesses.size() == context_.siblings.size() ||
         (bare ? witnesses.size() + 1 : founded) >= context_.center.majority();
}

void CatchUp::survey(const std::string& after) {
  Wants wants = parts_.shelf.wants(after, wants_per_survey);
  if (wants.empty()) {
    finish();
    return;
  }
  Calls::Call call;
  std::ranges::copy(std::views::keys(witnesses_), std::back_inserter(call.targets));
  for (const Want& want : wants) {
    auto& asked = *call.request.mutable_survey()->add_wants();
    asked.set_record(want.record);
    asked.set_digest(want.digest.bytes());
  }
  call.done = [this, wants = std::move(wants)](const Replies& replies) {
    if (replies.size() < witnesses_.size()) {
      begin_again();
    } else {
      copy(scarce(wants, replies), wants.back().key());
    }
  };
  parts_.calls.start(std::move(call));
}

CatchUp::Wants CatchUp::scarce(const Wants& wants, const Replies& replies) const {
  Wants found;
  for (int place = 0; place < std::ssize(wants); ++place) {
    const auto holders = std::ranges::count_if(replies, [&](const auto& reply) { return reply.second.held(place); });
    if (holders < context_.center.majority() || !parts_.catalog.get(wants[place].record).decided()) {
      found.push_back(wants[place]);
    }
  }
  return found;
}

void CatchUp::copy(Wants wants, const std::string& survey_after) {
  if (wants.empty()) {
    survey(survey_after);
    return;
  }
  const std::size_t count = std::min(wants.size(), copies_at_once);
  const Wants batch(wants.end() - count, wants.end());
  wants.resize(wants.size() - count);
  const auto copied = after_all(count, [this, wants = std::move(wants), survey_after](bool settled) {
    if (settled) {
      copy(wants, survey_after);
    } else {
      begin_again();
    }
  });
  for (const Want& want : batch) {
    context_.count("blob_copied_before_healthy");
    // A blob that nobody has belongs to a write that was never confirmed.
    parts_.finder.copy(want, [this, copied](bool met, const std::set<std::uint32_t>& lacking) {
      copied(met || std::ranges::includes(lacking, std::views::keys(witnesses_)));
    });
  }
}

void CatchUp::finish() {
  if (witnesses() != witnesses_) {
    begin_again();
    return;
  }
  if (witnesses_.size() < context_.siblings.size()) {
    context_.count("grace_ran_out");
  }
  parts_.catalog.set_founded(true);
  parts_.rows.flush([this](bool synced) {
    if (synced) {
      done_();
    } else {
      context_.runtime.after(std::chrono::seconds(1), [this] { begin_again(); });
    }
  });
}

}  // namespace tieline::store
