#include "study/first_write.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <memory>
#include <utility>

namespace tieline::study {
namespace {

using namespace std::chrono_literals;

constexpr Duration pause = 20ms;
/// A rival that runs withdraws or writes within a few round trips.
constexpr Duration longest_wait = 3s;
constexpr std::uint64_t standing = 1;
constexpr std::uint64_t withdrawn = 2;

class Claim final : public std::enable_shared_from_this<Claim> {
 public:
  Claim(Runtime& runtime, store::ReplicatedStore& store, FirstWrite write, std::function<void(Kept)> done)
      : runtime_(runtime), store_(store), write_(std::move(write)), done_(std::move(done)) {}

  void make() {
    center::Note claim;
    claim.set_version(standing);
    claim.set_value(write_.meaning.bytes());
    store_.write_note(key_, std::move(claim), [self = shared_from_this()](store::Saved saved) {
      saved == store::Saved::yes ? self->look() : self->withdraw(kept_as(saved));
    });
  }

 private:
  void look() {
    store_.sync_with_siblings([self = shared_from_this()](store::Saved synced) {
      synced == store::Saved::unavailable ? self->withdraw(Kept::no_majority) : self->judge();
    });
  }

  void judge() {
    const auto claims = store_.notes(prefix_, prefix_ + '\xff', std::numeric_limits<std::uint32_t>::max());
    const auto first_rival = std::ranges::find_if(claims, [this](const store::KeyedNote& each) {
      return each.second.version() == standing && each.second.value() != write_.meaning.bytes();
    });
    if (first_rival == claims.end()) {
      write_.may_act() ? done_(Kept::yes) : withdraw(Kept::given_up);
    } else if (first_rival->first < key_ || store_.note(write_.key).version() > 0 || runtime_.now() >= give_up_at_) {
      withdraw(Kept::needs_rank);
    } else {
      runtime_.after(pause, [self = shared_from_this()] { self->look(); });
    }
  }

  void withdraw(Kept why) {
    center::Note claim;
    claim.set_version(withdrawn);
    store_.write_note(key_, std::move(claim), [](store::Saved) {});
    done_(why);
  }

  Runtime& runtime_;
  store::ReplicatedStore& store_;
  FirstWrite write_;
  std::function<void(Kept)> done_;
  std::string prefix_ = fmt::format("claim/{}/", write_.key);
  /// Claims sort as their writes began.
  std::string key_ = fmt::format("{}{:016x}{:016x}", prefix_, write_.version, runtime_.random());
  Instant give_up_at_ = runtime_.now() + longest_wait;
};

}  // namespace

void claim_first_write(Runtime& runtime, store::ReplicatedStore& store, FirstWrite write,
                       std::function<void(Kept)> done) {
  std::make_shared<Claim>(runtime, store, std::move(write), std::move(done))->make();
}

Kept kept_as(store::Saved saved) {
  if (saved == store::Saved::yes) {
    return Kept::yes;
  }
  return saved == store::Saved::disk_full ? Kept::disk_full : Kept::no_majority;
}

}  // namespace tieline::study
