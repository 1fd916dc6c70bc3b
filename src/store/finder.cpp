#include "store/finder.hpp"

#include <algorithm>
#include <utility>

#include "base/malformed.hpp"

namespace tieline::store {
namespace {

constexpr Duration hedge_delay = std::chrono::milliseconds(100);
constexpr Duration reader_patience = std::chrono::seconds(2);
/// More than a start or a repair tries before it gives up.
constexpr std::size_t most_refused_blobs = 32;
constexpr std::size_t most_refused_bytes = std::size_t{64} << 20;

}  // namespace

struct Finder::Search {
  Digest digest;
  Done done;  ///< Empty once called.
  Found found;
  std::vector<std::uint32_t> unasked;
  std::set<std::uint32_t> awaited;
  bool is_coming = false;  ///< From the last sibling that was asked.
  bool can_wait = false;
  bool own_disk_awaited = true;
  bool own_disk_lacks = false;
  bool overdue = false;         ///< The siblings were asked before this disk had answered.
  bool marked_expired = false;  ///< By a sibling.
  std::size_t unneeded_at = 0;  ///< How many siblings said so.

  void finish() {
    if (done) {
      std::exchange(done, nullptr)(found);
      found.blob.reset();  // A disk that hangs keeps the search.
    }
  }
};

void Finder::find(const Digest& digest, Purpose purpose, Done done) {
  const auto search = std::make_shared<Search>(Search{digest, std::move(done)});
  blob_index_.read(digest, [this, search, purpose](Disk::Read read) {
    search->own_disk_awaited = false;
    overdue_reads_ -= search->overdue ? 1 : 0;
    if (read.blob) {
      search->found = {{std::move(read.blob)}};
      search->finish();
    } else {
      search->own_disk_lacks =
          read.source == Disk::Read::Source::data_folder || read.source == Disk::Read::Source::archive;
      search->overdue ? ask_next(search) : ask_siblings(search, purpose);
    }
  });
  if (purpose == Purpose::read) {
    unless_finished(search, overdue_reads_ > 0 ? hedge_delay : reader_patience,
                    [this](const auto& slow) { pass_own_disk(slow); });
  }
}

/// A disk that hangs never answers. One that is merely slow may have the only copy, so it gets some more time.
void Finder::pass_own_disk(const std::shared_ptr<Search>& search) {
  if (!search->own_disk_awaited) {
    return;
  }
  context_.count("own_disk_overdue");
  search->overdue = true;
  ++overdue_reads_;
  ask_siblings(search, Purpose::read);
  unless_finished(search, context_.patience, [this](const auto& slow) {
    slow->own_disk_awaited = false;
    ask_next(slow);
  });
}

void Finder::ask_siblings(const std::shared_ptr<Search>& search, Purpose purpose) {
  search->can_wait = purpose == Purpose::upkeep;
  review_expiry(*search);
  std::ranges::copy_if(order_, std::back_inserter(search->unasked), [&](std::uint32_t sibling) {
    return purpose == Purpose::read ? !calls_.stopped(sibling) : calls_.connected(sibling);
  });
  ask_next(search);
  if (purpose == Purpose::read && search->done) {
    unless_finished(search, hedge_delay, [this](const auto& slow) { expect_signs_of_life(slow); });
  }
}

void Finder::copy(const Want& want, std::function<void(bool, const Found&)> done) {
  if (blob_index_.close(want)) {
    done(true, {});
    return;
  }
  if (!context_.siblings.empty() && blob_index_.must_wait_for_room(want)) {
    blob_index_.read(want.digest, [this, want, done = std::move(done)](const Disk::Read& read) {
      if (read.blob && !blob_index_.close(want)) {
        store(want, *read.blob, done);  // It has a file here already.
        return;
      }
      Found outcome;
      outcome.waits_for_room = !blob_index_.close(want);
      done(!outcome.waits_for_room, outcome);
    });
    return;
  }
  if (const auto kept = std::ranges::find(refused_, want.digest, &Blob::digest); kept != refused_.end()) {
    store(want, *kept, std::move(done));
    return;
  }
  find(want.digest, Purpose::upkeep, [this, want, done = std::move(done)](const Found& found) {
    if (found.blob && !blob_index_.close(want)) {
      store(want, *found.blob, done);
    } else {
      done(blob_index_.close(want) || (found.lost && blob_index_.let_expire(want)), found);
    }
  });
}

void Finder::store(const Want& want, const Blob& blob, std::function<void(bool, const Found&)> done) {
  blob_index_.store(blob, [this, want, blob, done = std::move(done)](bool synced) {
    refused_.remove_if([&](const Blob& kept) { return kept.digest == blob.digest; });
    if (!synced) {
      keep_refused(blob);
    }
    Found outcome;
    outcome.refused = !synced;
    done(blob_index_.close(want), outcome);
  });
}

void Finder::keep_refused(const Blob& blob) {
  std::size_t count = 1;
  std::size_t bytes = blob.content->size();
  refused_.remove_if([&](const Blob& older) {
    bytes += older.content->size();
    return ++count > most_refused_blobs || bytes > most_refused_bytes;
  });
  refused_.push_front(blob);
}

void Finder::ask_next(const std::shared_ptr<Search>& search) {
  if (!search->done || search->unasked.empty()) {
    if (search->awaited.empty() && !search->own_disk_awaited) {
      Found& found = search->found;
      // While replicas start or lag, a mark of expiry is not yet proven, but neither is a loss. Only the sparing of a
      // file outweighs it.
      const bool may_have_expired = blob_index_.expired(search->digest) ||
                                    (search->marked_expired && !blob_index_.state(search->digest).spared());
      found.lost = search->own_disk_lacks && !found.expired && !may_have_expired &&
                   found.lacking.size() == context_.siblings.size();
      search->finish();
    }
    return;
  }
  const std::uint32_t sibling = search->unasked.front();
  search->unasked.erase(search->unasked.begin());
  search->awaited.insert(sibling);
  Calls::Call call{.targets = {sibling}};
  call.request.set_get(search->digest.bytes());
  search->is_coming = false;
  call.coming = [search] { search->is_coming = true; };
  call.done = [this, search, sibling](Replies replies) {
    search->awaited.erase(sibling);
    if (!replies.empty()) {
      take(*search, sibling, replies.at(sibling));
    }
    ask_next(search);
  };
  calls_.start(std::move(call));
  unless_finished(search, hedge_delay, [this](const auto& slow) {
    // A second copy would halve a slow link, which only a reader's haste is worth.
    if (!slow->is_coming || !slow->can_wait) {
      ask_next(slow);
    }
  });
}

/// A large blob may take long to cross, but the reply to an empty survey passes it.
void Finder::expect_signs_of_life(const std::shared_ptr<Search>& search) {
  Calls::Call call{.targets = context_.siblings};
  call.request.mutable_survey();
  calls_.start(std::move(call));
  unless_finished(search, reader_patience - hedge_delay, [this, asked_at = context_.runtime.now()](const auto& slow) {
    std::erase_if(slow->awaited, [&](std::uint32_t sibling) { return calls_.contact(sibling).heard < asked_at; });
    ask_next(slow);
  });
}

// The timer must not keep a found blob in memory.
void Finder::unless_finished(const std::shared_ptr<Search>& search, Duration delay, Step step) {
  context_.runtime.after(delay, [weak = std::weak_ptr(search), step = std::move(step)] {
    if (const auto slow = weak.lock(); slow && slow->done) {
      step(slow);
    }
  });
}

void Finder::take(Search& search, std::uint32_t sibling, Reply& reply) {
  Found& found = search.found;
  if (reply.verdict() == Reply::YES && Digest::of(reply.content()) != search.digest) {
    report_malformed("a sibling's copy of a blob", "it does not match its digest");
    context_.count(malformed_event);
    reply.set_verdict(Reply::OUT_OF_REACH);  // Its file may be sound.
  }
  if (reply.verdict() == Reply::YES) {
    context_.count("blob_from_sibling");
    std::iter_swap(order_.begin(), std::ranges::find(order_, sibling));
    found.blob = Blob{search.digest, std::make_shared<const std::string>(std::move(*reply.mutable_content()))};
    found.expired = false;
    search.finish();
    return;
  }
  (reply.verdict() == Reply::OUT_OF_REACH ? found.out_of_reach : found.lacking).insert(sibling);
  found.archived_at += reply.archived() ? 1 : 0;
  search.marked_expired |= reply.verdict() == Reply::EXPIRED;
  search.unneeded_at += reply.unneeded() ? 1 : 0;
  review_expiry(search);
  if (found.expired) {
    search.finish();
  }
}

// One replica's mark is not enough: a newer snapshot that it has missed may share the blob. But that snapshot's record
// would be on a majority.
void Finder::review_expiry(Search& search) const {
  const center::BlobState own = blob_index_.state(search.digest);
  search.found.expired = own.references() == 0 && (own.expired() || search.marked_expired) &&
                         search.unneeded_at + (context_.healthy ? 1 : 0) >= context_.center.majority();
}

}  // namespace tieline::store
