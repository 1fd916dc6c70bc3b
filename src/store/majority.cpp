#include "store/majority.hpp"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

namespace tieline::store {
namespace {

std::uint64_t highest(const Replies& replies, std::uint64_t (Reply::*field)() const) {
  std::uint64_t found = 0;
  for (const auto& [replica, reply] : replies) {
    found = std::max(found, (reply.*field)());
  }
  return found;
}

center::StoredAttempt describe(const Bundle& bundle) {
  center::StoredAttempt attempt;
  attempt.set_seal(bundle.seal.digest.bytes());
  attempt.set_kept_bytes(bundle.seal.content->size());
  for (const Blob& blob : bundle.kept) {
    attempt.add_kept(blob.digest.bytes());
    attempt.set_kept_bytes(attempt.kept_bytes() + blob.content->size());
  }
  for (const Blob& blob : bundle.expiring) {
    attempt.add_expiring(blob.digest.bytes());
    attempt.set_expiring_bytes(attempt.expiring_bytes() + blob.content->size());
  }
  return attempt;
}

}  // namespace

std::vector<Blob> blobs_of(const Bundle& bundle) {
  std::vector<Blob> blobs = {bundle.seal};
  blobs.insert(blobs.end(), bundle.kept.begin(), bundle.kept.end());
  blobs.insert(blobs.end(), bundle.expiring.begin(), bundle.expiring.end());
  return blobs;
}

void Majority::write_content(const std::string& name, Blob content, Vault::Done done, bool repeat) {
  Record news;
  news.set_name(name);
  news.set_content_bytes(content.content->size());
  Record proposal = news;
  proposal.mutable_content()->add_seen(content.digest.bytes());
  news.mutable_content()->set_confirmed(content.digest.bytes());
  write(std::move(proposal), {.blobs = {std::move(content)}, .blobs_only_if_asked = repeat},
        [this, news, done = std::move(done)](Saved saved, const Replies& replies) mutable {
          if (saved != Saved::yes) {
            done(saved);
            return;
          }
          if (!snapshot_of(news)) {
            news.set_rank(highest(replies, &Reply::highest_rank) + 1);
          }
          write(std::move(news), {}, [done = std::move(done)](Saved told, const Replies&) { done(told); });
        });
}

void Majority::write_mark(SnapshotId snapshot, const std::optional<Bundle>& bundle, Vault::Done done) {
  Record proposal;
  proposal.set_name(name_of(snapshot));
  proposal.mutable_mark()->add_seen(bundle ? "sealed" : "refused");
  Calls::Call call;
  if (bundle) {
    *proposal.add_attempts() = describe(*bundle);
    call = {.blobs = blobs_of(*bundle), .blobs_only_if_asked = bundle->rebuilt};
  }
  Record news;
  news.set_name(proposal.name());
  news.mutable_mark()->set_confirmed(proposal.mark().seen(0));
  write(std::move(proposal), std::move(call), [this, news, done = std::move(done)](Saved saved, const Replies& all) {
    // Only a contested mark needs the news, and it would cost a sync while the ledger waits for its own.
    if (saved == Saved::yes && (news.mark().confirmed() == "refused" || count_of(all, Reply::YES) < all.size())) {
      write(news, {}, [](Saved, const Replies&) {});
    }
    done(saved);
  });
}

void Majority::list_models(std::function<void(std::optional<std::vector<Digest>>)> done) {
  Request request;
  request.set_list_models(true);
  ask(std::move(request), [done = std::move(done)](const Replies& replies) {
    std::set<std::pair<std::uint64_t, Digest>> by_rank;
    for (const auto& [replica, reply] : replies) {
      for (const Record& model : reply.records()) {
        by_rank.emplace(model.rank(), to_digest(model.content().confirmed()));
      }
    }
    std::vector<Digest> models;
    std::set<Digest> listed;
    std::ranges::copy_if(std::views::values(by_rank), std::back_inserter(models),
                         [&](const Digest& model) { return listed.insert(model).second; });
    done(replies.empty() ? std::nullopt : std::optional(std::move(models)));
  });
}

void Majority::read_position(std::uint64_t known, Position done) {
  Request request;
  request.set_raise_position(known);
  ask(request, [this, request, done = std::move(done)](const Replies& replies) mutable {
    const std::uint64_t position = highest(replies, &Reply::position);
    const auto answer = [done, position](const Replies& holders) {
      done(holders.empty() ? std::nullopt : std::optional(position));
    };
    if (std::ranges::all_of(replies, [&](const auto& reply) { return reply.second.position() == position; })) {
      answer(replies);
      return;
    }
    context_.count("position_written_back");
    request.set_raise_position(position);
    ask(std::move(request), answer);
  });
}

void Majority::write(Record proposal, Calls::Call call, Written done) {
  *call.request.mutable_write() = std::move(proposal);
  call.enough = [this](const Replies& replies) { return result_of(replies).has_value(); };
  call.done = [this, done = std::move(done)](const Replies& replies) {
    const Saved undecided = count_of(replies, Reply::DISK_FULL) > 0 ? Saved::disk_full : Saved::unavailable;
    done(result_of(replies).value_or(undecided), replies);
  };
  calls_.start_all(std::move(call));
}

std::optional<Saved> Majority::result_of(const Replies& replies) const {
  const std::size_t spare = context_.center.replicas - context_.center.majority();
  if (count_of(replies, Reply::YES) >= context_.center.majority()) {
    return Saved::yes;
  }
  if (count_of(replies, Reply::OVERRULED) > 0 || count_of(replies, Reply::NO) > spare) {
    return Saved::conflict;
  }
  if (count_of(replies, Reply::TIED) > spare) {
    return Saved::tied;
  }
  if (count_of(replies, Reply::DISK_FULL) > spare) {
    return Saved::disk_full;
  }
  return std::nullopt;
}

void Majority::ask(Request request, std::function<void(const Replies&)> done) {
  Calls::Call call{.request = std::move(request)};
  call.enough = [this](const Replies& replies) { return result_of(replies).has_value(); };
  call.done = [this, done = std::move(done)](Replies replies) {
    std::erase_if(replies, [](const auto& reply) { return reply.second.verdict() != Reply::YES; });
    done(result_of(replies) ? replies : Replies());
  };
  calls_.start_all(std::move(call));
}

}  // namespace tieline::store
