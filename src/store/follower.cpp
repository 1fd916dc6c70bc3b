#include "store/follower.hpp"

#include <algorithm>
#include <utility>

namespace tieline::store {
namespace {

using namespace std::chrono_literals;

/// Writes reach every replica directly. This only bounds the lag when a writer has died or given up.
constexpr Duration idle_interval = 3s;
/// While starting, so that a sibling that is up never looks absent. While excused, so that the excuse soon ends.
constexpr Duration urgent_interval = 200ms;

}  // namespace

Follower::Follower(const Context& context, std::uint32_t sibling, Rows& rows, Catalog& catalog, Hosts& hosts,
                   Calls& calls, Task advanced)
    : context_(context),
      sibling_(sibling),
      rows_(rows),
      catalog_(catalog),
      hosts_(hosts),
      calls_(calls),
      advanced_(std::move(advanced)),
      cursor_(rows.read<center::LogCursor>(Table::cursor, sortable(sibling))) {}

std::uint64_t Follower::refresh() {
  required_ = sent_ + 1;
  if (!pulling_) {
    pull();
  }
  return required_;
}

void Follower::pull() {
  pulling_ = true;
  ++sent_;
  Calls::Call call{.targets = {sibling_}};
  *call.request.mutable_pull()->mutable_cursor() = cursor_;
  call.request.mutable_pull()->set_starting(!context_.healthy);
  call.request.mutable_pull()->set_tenure(hosts_.tenure());
  if (!context_.healthy) {
    call.request.mutable_pull()->mutable_supplants()->Add(supplanted_.begin(), supplanted_.end());
  }
  call.request.mutable_pull()->set_synced(rows_.synced(Table::cursor, sortable(sibling_)));
  call.done = [this](const Replies& replies) {
    if (replies.empty()) {
      pull();
    } else if (rows_.overflowing()) {
      rest();
    } else {
      take(replies.at(sibling_));
    }
  };
  calls_.start(std::move(call));
}

void Follower::take(const Reply& page) {
  for (const std::uint64_t boot : hosts_.learn(page)) {
    if (supplanted_.insert(boot).second) {
      required_ = sent_ + 1;
    }
  }
  for (const Record& record : page.records()) {
    catalog_.learn(record);
  }
  catalog_.raise_position(page.position());
  if (page.cursor().SerializeAsString() != cursor_.SerializeAsString()) {
    cursor_ = page.cursor();
    rows_.put(Table::cursor, sortable(sibling_), cursor_.SerializeAsString(), rows_.after_all_others());
  }
  if (cursor_.change() < cursor_.head_change()) {
    rows_.flush([this](bool) { pull(); });
    return;
  }
  finished_ = sent_;
  healthy_ = page.healthy();
  carries_on_ = page.carries_on();
  if (healthy_) {
    owes_history_ = page.owes_history();
    told_at_slot_ = context_.witness.position();
  }
  excused_ = page.excused();
  if (excused_) {
    rows_.flush([](bool) {});
  }
  if (fresh()) {
    rest();
    advanced_();
  } else {
    pull();
  }
}

void Follower::rest() {
  pulling_ = false;
  const bool is_idle = context_.healthy && !context_.owes_history && !excused_;
  context_.runtime.after(is_idle ? idle_interval : urgent_interval, [this, sent = sent_] {
    if (sent == sent_) {
      pull();
    }
  });
}

Polls::Polls(std::deque<Follower>& followers) {
  for (Follower& follower : followers) {
    awaited_.emplace_back(&follower, follower.refresh());
  }
}

std::size_t Polls::finished() const {
  return std::ranges::count_if(awaited_, [](const auto& poll) { return poll.first->has_finished(poll.second); });
}

std::size_t Polls::finished_while_healthy() const {
  return std::ranges::count_if(
      awaited_, [](const auto& poll) { return poll.first->has_finished(poll.second) && poll.first->healthy(); });
}

}  // namespace tieline::store
