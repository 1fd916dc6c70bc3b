#include "store/regained.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "store/vouching.hpp"

namespace tieline::store {
namespace {

constexpr Duration scarce_interval = std::chrono::milliseconds(200);
constexpr Duration idle_interval = std::chrono::seconds(1);
constexpr std::size_t wants_per_survey = 256;

}  // namespace

void Regained::changed(const Record& before, const Record& after) {
  if (after.lost()) {
    const std::set<Digest> known = before.lost() ? references_of(before).live : std::set<Digest>();
    for (const Digest& digest : references_of(after).live) {
      if (!known.contains(digest)) {
        watch({after.name(), digest}, true);
      }
    }
  }
  for (const std::string& blob : after.lost_blobs()) {
    if (std::ranges::count(before.lost_blobs(), blob) == 0) {
      watch({after.name(), to_digest(blob)}, blob_index_.at_hand(to_digest(blob)));
    }
  }
}

void Regained::watch_lost_blobs(const Record& record) {
  for (const std::string& blob : record.lost_blobs()) {
    watch({record.name(), to_digest(blob)}, false);
  }
}

void Regained::watch(const Want& want, bool has_come_back) {
  if (context_.siblings.empty()) {
    return;
  }
  watched_.emplace(want.key(), want);
  if (has_come_back) {
    scarce_.insert(want.key());
  }
  if (!std::exchange(counting_, true)) {
    context_.runtime.after({}, [this] { count_after(""); });
  }
}

void Regained::count_after(const std::string& key) {
  Calls::Call call;
  std::vector<Want> wants;
  for (auto next = watched_.upper_bound(key); next != watched_.end() && wants.size() < wants_per_survey; ++next) {
    wants.push_back(next->second);
  }
  if (wants.empty()) {
    counting_ = !watched_.empty();
    if (counting_) {
      context_.runtime.after(scarce_.empty() ? idle_interval : scarce_interval, [this] { count_after(""); });
    }
    return;
  }
  std::ranges::copy_if(context_.siblings, std::back_inserter(call.targets),
                       [this](std::uint32_t sibling) { return calls_.connected(sibling); });
  if (call.targets.empty()) {
    judge(wants, {});
    return;
  }
  *call.request.mutable_survey() = survey_of(wants);
  call.enough = [this, wants](const Replies& replies) {
    return std::ranges::all_of(std::views::iota(0, static_cast<int>(wants.size())),
                               [&](int place) { return holders(wants, place, replies) >= context_.center.majority(); });
  };
  call.done = [this, wants](const Replies& replies) { judge(wants, replies); };
  calls_.start(std::move(call));
}

std::size_t Regained::holders(const std::vector<Want>& wants, int place, const Replies& replies) const {
  return std::ranges::count_if(replies, [&](const auto& reply) { return reply.second.held(place); }) +
         (blob_index_.state(wants[place].digest).held() ? 1 : 0);
}

void Regained::judge(const std::vector<Want>& wants, const Replies& replies) {
  const auto judged = after_all(wants.size(), [this, last = wants.back().key()](bool) {
    context_.runtime.after({}, [this, last] { count_after(last); });
  });
  for (int place = 0; place < std::ssize(wants); ++place) {
    const Want& want = wants[place];
    const std::size_t count = holders(wants, place, replies);
    if (count >= context_.center.majority() || !references_of(catalog_.get(want.record)).live.contains(want.digest)) {
      watched_.erase(want.key());
      scarce_.erase(want.key());
    } else if (count > 0) {
      scarce_.insert(want.key());
    } else if (scarce_.contains(want.key())) {
      // A file in an archive is served before its replica has noted that it holds it.
      finder_.find(want.digest, Finder::Purpose::upkeep, [this, judged, key = want.key()](const Finder::Found& found) {
        if (!found.blob) {
          scarce_.erase(key);
        }
        judged(true);
      });
      continue;
    }
    judged(true);
  }
}

}  // namespace tieline::store
