#include "store/majority.hpp"

#include <algorithm>
#include <map>
#include <memory>
#include <ranges>
#include <set>
#include <utility>

namespace tieline::store {
namespace {

/// How much longer than a majority a replica may take, beside that majority's own time, before it is excused. One that
/// is found silent meanwhile is excused at the next review.
constexpr Duration patience_with_the_last = std::chrono::milliseconds(200);
constexpr Duration review_interval = std::chrono::milliseconds(10);
/// Before votes are asked for again.
constexpr Duration shortest_pause = std::chrono::milliseconds(2);
constexpr Duration longest_pause = std::chrono::milliseconds(250);

std::uint64_t highest(const Replies& replies, std::uint64_t (Reply::*field)() const) {
  std::uint64_t found = 0;
  for (const auto& [replica, reply] : replies) {
    found = std::max(found, (reply.*field)());
  }
  return found;
}

bool ended_unconfirmed(const Record& record) {
  return record.decided() && record.content().confirmed().empty();
}

bool is_contested(const Replies& replies) {
  return count_of(replies, Reply::NO) + count_of(replies, Reply::MAY_CHANGE) + count_of(replies, Reply::TIED) > 0;
}

std::vector<Record> merged_models(const Replies& replies, const ModelList& askers) {
  std::map<std::string, Record> merged;
  const auto add = [&merged](const Record& model) {
    merge(merged.try_emplace(model.name(), model).first->second, model, 0);
  };
  for (const Reply& reply : replies | std::views::values) {
    std::ranges::for_each(reply.records(), add);
  }
  if (std::ranges::any_of(replies | std::views::values, &Reply::has_same_models)) {
    std::ranges::for_each(askers.records, add);
  }
  const auto records = merged | std::views::values;
  return {records.begin(), records.end()};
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

void Majority::write_content(const std::string& name, Blob content, ReplicatedStore::Done done, bool repeat) {
  write_until_final({name, std::move(content), std::move(done), context_.runtime.now()}, repeat);
}

void Majority::write_model(Blob model, Placing placing, ReplicatedStore::Done done) {
  const std::string name = name_of(model.digest);
  write_until_final({name, std::move(model), std::move(done), context_.runtime.now(), placing}, false);
}

void Majority::write_rank(const Digest& model, std::uint64_t rank, ReplicatedStore::Done done) {
  Record fact;
  fact.set_name(name_of(model));
  fact.mutable_content()->set_confirmed(model.bytes());
  fact.set_rank(rank);
  write_to_all(fact, {}, fact, [done = std::move(done)](Saved saved, const Replies&) { done(saved); });
}

void Majority::write_note(const Record& note, ReplicatedStore::Done done, std::optional<Instant> began_at) {
  write_to_all(note, {}, note,
               [this, note, done = std::move(done), began = began_at.value_or(context_.runtime.now())](Saved saved,
                                                                                                       const Replies&) {
                 // A sibling's recovery cancels the writes that are under way.
                 if (saved == Saved::unwitnessed && context_.runtime.now() - began < context_.patience / 2) {
                   context_.runtime.after(shortest_pause, [=, this] { write_note(note, done, began); });
                 } else {
                   done(saved);
                 }
               });
}

void Majority::write_until_final(const ContentWrite& content, bool repeat) {
  write_once(content, repeat, [this, content](Saved saved, const Replies& replies) {
    const Duration waited = context_.runtime.now() - content.began_at;
    if (is_final(saved, replies)) {
      content.done(saved);
    } else if (waited >= context_.patience / 2) {
      content.done(saved == Saved::unwitnessed ? saved : Saved::unavailable);
    } else {
      context_.count("votes_asked_again");
      context_.runtime.after(std::min(waited / 2, longest_pause) + shortest_pause,
                             [this, content] { write_until_final(content, true); });
    }
  });
}

bool Majority::is_final(Saved saved, const Replies& replies) const {
  if (saved != Saved::conflict) {
    return saved != Saved::unwitnessed && (saved != Saved::unavailable || !is_contested(replies));
  }
  // A bare majority's votes for a rival can be lost with a disk, until that is confirmed.
  if (count_of(replies, Reply::OVERRULED) > 0 || count_of(replies, Reply::NO) == context_.center.replicas) {
    return true;
  }
  // One that has not called it a tie may hold earlier votes, and with an excuse it can confirm them.
  return count_of(replies, Reply::TIED) > spare() &&
         std::ranges::all_of(std::views::iota(0U, context_.center.replicas), [&](std::uint32_t replica) {
           return (replies.contains(replica) && replies.at(replica).verdict() == Reply::TIED) ||
                  context_.witness.declared(replica).excused.empty();
         });
}

void Majority::write_once(const ContentWrite& content, bool repeat, Written done) {
  Record fact;
  fact.set_name(content.name);
  fact.set_content_bytes(content.blob.content->size());
  Record proposal = fact;
  proposal.mutable_content()->add_seen(content.blob.digest.bytes());
  fact.mutable_content()->set_confirmed(content.blob.digest.bytes());
  fact.set_rank(content.placing.rank);
  fact.set_confirmed_after_slot(snapshot_of(fact) ? context_.witness.position() : 0);
  fact.set_first_offered_at(content.placing.offered_at);
  fact.set_last_offered_at(content.placing.offered_at);
  write_to_all(std::move(proposal), {.blobs = {content.blob}, .blobs_only_if_asked = repeat}, fact,
               [this, fact, done = std::move(done)](Saved saved, const Replies& replies) {
                 saved == Saved::yes ? write_to_all(fact, {}, fact, done) : done(saved, replies);
               });
}

void Majority::write_mark(SnapshotId snapshot, const std::optional<Bundle>& bundle, ReplicatedStore::Done done) {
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
  const auto confirm = [this, news](Record vote, Calls::Call voting, ReplicatedStore::Done confirmed) {
    write_to_all(std::move(vote), std::move(voting), news,
                 [this, news, confirmed = std::move(confirmed)](Saved saved, const Replies&) {
                   if (saved == Saved::yes) {
                     write(news, {}, [](Saved, const Replies&) {});
                   }
                   confirmed(saved);
                 });
  };
  if (!bundle) {
    confirm(std::move(proposal), {}, std::move(done));
    return;
  }
  Record mark = proposal;
  mark.clear_attempts();
  write(std::move(proposal), std::move(call), [confirm, mark, done = std::move(done)](Saved saved, const Replies& all) {
    // Only a contested seal needs the news, and it would cost a sync while the ledger waits for its own.
    if (saved == Saved::yes && count_of(all, Reply::YES) < all.size()) {
      confirm(mark, {}, [](Saved) {});
    }
    done(saved);
  });
}

void Majority::rank_models(std::function<void(std::optional<RankedModels>)> done) {
  Request request;
  const std::shared_ptr<const ModelList> own = catalog_.model_list();
  request.set_list_models(own->digest.bytes());
  ask(std::move(request), [this, own, done = std::move(done)](const Replies& replies) {
    if (replies.empty()) {
      done(std::nullopt);
      return;
    }
    RankedModels models = std::ranges::all_of(replies | std::views::values, &Reply::has_same_models)
                              ? own->order
                              : order_models(merged_models(replies, *own), 0);
    const auto clock = context_.runtime.wall_time().time_since_epoch() / std::chrono::microseconds(1);
    models.next_rank = std::max<std::uint64_t>(models.next_rank, clock);
    done(std::move(models));
  });
}

void Majority::find_refusals(std::vector<SnapshotId> snapshots, bool or_decided,
                             std::function<void(std::optional<std::set<SnapshotId>>)> done) {
  Request request;
  Request::Names& names = *request.mutable_refusals();
  for (const SnapshotId snapshot : snapshots) {
    names.add_records(name_of(snapshot));
  }
  ask(std::move(request),
      [snapshots = std::move(snapshots), or_decided, done = std::move(done)](const Replies& replies) {
        std::set<SnapshotId> found;
        for (const auto& [replica, reply] : replies) {
          for (int place = 0; place < reply.held_size() && place < std::ssize(snapshots); ++place) {
            if (reply.held(place) || (or_decided && place < reply.decided_size() && reply.decided(place))) {
              found.insert(snapshots[place]);
            }
          }
        }
        done(replies.empty() ? std::nullopt : std::optional(std::move(found)));
      });
}

void Majority::find_decision(SnapshotId snapshot, std::function<void(std::optional<Share>)> done) {
  Request request;
  request.mutable_refusals()->add_records(name_of(snapshot));
  ask(std::move(request), [done = std::move(done)](const Replies& replies) {
    std::set<bool> told;
    for (const auto& [replica, reply] : replies) {
      told.insert(reply.decided().begin(), reply.decided().end());
    }
    const Share short_of_all = told.contains(true) ? Share::some : Share::none;
    done(replies.empty() ? std::nullopt : std::optional(told == std::set{true} ? Share::all : short_of_all));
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
    // Rivals that split the votes beside a full minority settle without it.
    const bool needs_room = count_of(replies, Reply::DISK_FULL) > 0 && !is_contested(replies);
    done(result_of(replies).value_or(needs_room ? Saved::disk_full : Saved::unavailable), replies);
  };
  calls_.start_all(std::move(call));
}

struct Majority::Confirmation {
  Instant began_at;
  std::uint64_t began_after_slot = 0;
  Record fact;
  bool is_submissions_vote = false;
  std::optional<Instant> patient_until;  ///< Set once a majority has said yes.
  bool confirmed = false;
};

void Majority::write_to_all(Record proposal, Calls::Call call, Record fact, Written done) {
  const bool is_vote = !proposal.content().seen().empty();
  const auto confirmation =
      std::make_shared<Confirmation>(Confirmation{.began_at = context_.runtime.now(),
                                                  .began_after_slot = context_.witness.position(),
                                                  .fact = std::move(fact),
                                                  .is_submissions_vote = is_vote && snapshot_of(proposal)});
  const auto overtaken = [this, confirmation] {
    return context_.witness.recovered_slot() > confirmation->began_after_slot;
  };
  // Those that have voted may since have told a client that the ID is tied. They would not if this writer had an excuse
  // by then, and its own record shows whether it has said so itself.
  const auto may_be_tied = [this, excused = context_.witness.declared(context_.self.index).excused](const Record& own) {
    if (is_tied(own) || context_.witness.declared(context_.self.index).excused == excused) {
      return is_tied(own);
    }
    // The store may hear of a decision later than of the excuse that follows it in the ledger.
    const std::optional<SnapshotId> snapshot = snapshot_of(own);
    return own.content().confirmed().empty() &&
           (own.decided() || (snapshot && context_.witness.has_decided(*snapshot)));
  };
  call.goes_on = [=, this, name = proposal.name()](const Replies& replies) {
    const Record own = is_vote ? catalog_.get(name) : Record();
    if (result_of(replies) == Saved::conflict) {
      // Nobody takes a rival over once its ID is decided, so only the last reply can make this final.
      return ended_unconfirmed(own) && !is_final(Saved::conflict, replies) &&
             replies.size() < context_.center.replicas && count_of(replies, Reply::NO) == replies.size();
    }
    // A sibling that has recovered without this replica may have lost what it acknowledged before.
    if (result_of(replies) != Saved::yes ||
        (count_of(replies, Reply::YES) < context_.center.replicas && (overtaken() || may_be_tied(own)))) {
      return false;
    }
    confirmation->confirmed = confirms(*confirmation, replies);
    return !confirmation->confirmed;
  };
  write(std::move(proposal), std::move(call),
        [confirmation, done = std::move(done)](Saved saved, const Replies& replies) {
          done(saved == Saved::yes && !confirmation->confirmed ? Saved::unwitnessed : saved, replies);
        });
}

bool Majority::confirms(Confirmation& confirmation, const Replies& replies) {
  const Instant now = context_.runtime.now();
  Indices missing;
  bool expecting = false;
  for (std::uint32_t replica = 0; replica < context_.center.replicas; ++replica) {
    const auto reply = replies.find(replica);
    if (reply == replies.end() || reply->second.verdict() != Reply::YES) {
      missing.insert(replica);
      expecting = expecting || (reply == replies.end() && excuses_.expected(replica));
    }
  }
  if (!confirmation.patient_until) {
    confirmation.patient_until = now + (now - confirmation.began_at) + patience_with_the_last;
    if (confirmation.is_submissions_vote) {
      accepted_(confirmation.fact);
      calls_.tell_accepted(confirmation.fact);
    }
  }
  if (!expecting || now >= *confirmation.patient_until) {
    return missing.empty() || excuses_.confirm_without(missing, confirmation.fact);
  }
  if (!std::exchange(review_due_, true)) {
    context_.runtime.after(review_interval, [this] {
      review_due_ = false;
      calls_.review();
    });
  }
  return false;
}

std::optional<Saved> Majority::result_of(const Replies& replies) const {
  if (count_of(replies, Reply::YES) + count_of(replies, Reply::CHANGED_TO_YES) >= context_.center.majority()) {
    return Saved::yes;
  }
  if (count_of(replies, Reply::OVERRULED) > 0 || count_of(replies, Reply::NO) > spare() ||
      count_of(replies, Reply::TIED) > spare()) {
    return Saved::conflict;
  }
  if (count_of(replies, Reply::DISK_FULL) > spare()) {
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
