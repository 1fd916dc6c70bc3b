#include "store/server.hpp"

#include <algorithm>

namespace tieline::store {
namespace {

Reply with_verdict(Reply::Verdict verdict) {
  Reply reply;
  reply.set_verdict(verdict);
  return reply;
}

Disk::Synced respond_once_synced(Reply reply, Respond respond) {
  return [reply = std::move(reply), respond = std::move(respond)](bool synced) {
    respond(synced ? reply : with_verdict(Reply::DISK_FULL));
  };
}

/// The blobs that a vote for `proposal` vouches for. Passing on a confirmed value needs none.
std::set<Digest> blobs_of(const Record& proposal) {
  return proposal.content().confirmed().empty() ? references_of(proposal).live : std::set<Digest>();
}

Reply::Verdict judge(const Record& record, const Record& proposal, std::uint64_t boot) {
  if (is_tied(record) && !proposal.content().seen().empty()) {
    return Reply::TIED;
  }
  const auto verdict = proposal.has_mark() ? store::judge(record.mark(), proposal.mark(), boot)
                                           : store::judge(record.content(), proposal.content(), boot);
  const bool unused = record.decided() && std::ranges::any_of(proposal.attempts(), [&](const auto& attempt) {
                        return attempt.seal() != record.named_seal();
                      });
  return verdict == Reply::YES && unused ? Reply::ABSTAINED : verdict;
}

}  // namespace

void Server::serve(std::uint32_t from, const Request& request, const std::vector<Blob>& blobs, const Respond& respond) {
  if (disk_hangs() && !request.has_get()) {
    // Each would wait for the disk in memory, with its blobs.
    context_.count("request_while_disk_hangs");
  } else if (request.has_pull()) {
    pull(request.pull(), respond);
  } else if (request.has_survey()) {
    vouching_.answer(request.survey(), respond);
  } else if (request.has_get()) {
    get(to_digest(request.get()), respond);
  } else if (!context_.healthy) {
    context_.count("request_before_caught_up");
  } else if (request.has_write()) {
    write(from, request.write(), blobs, respond);
  } else if (request.has_release()) {
    respond(with_verdict(split_votes_.release(request.release(), from) ? Reply::YES : Reply::NO));
  } else if (request.has_raise_position()) {
    raise_position(request.raise_position(), respond);
  } else if (request.has_list_models()) {
    list_models(request.list_models(), respond);
  } else if (request.has_refusals()) {
    list_refusals(request.refusals(), respond);
  }
}

void Server::write(std::uint32_t from, const Record& proposal, const std::vector<Blob>& blobs, const Respond& respond) {
  if (needs_free_room(proposal) && !rows_.has_room(proposal.note().value().size())) {
    respond(with_verdict(Reply::DISK_FULL));
    return;
  }
  if (!rows_.refused()) {
    accept(from, proposal, blobs, respond);
    return;
  }
  // No new vote piles up in memory until the disk has shown that it has room again.
  rows_.flush([this, from, proposal, blobs, respond](bool synced) {
    if (synced) {
      accept(from, proposal, blobs, respond);
    } else {
      respond(with_verdict(Reply::DISK_FULL));
    }
  });
}

void Server::accept(std::uint32_t from, const Record& proposal, const std::vector<Blob>& blobs,
                    const Respond& respond) {
  const Record own = catalog_.get(proposal.name());
  Reply reply = with_verdict(split_votes_.qualify(proposal, judge(own, proposal, context_.boot)));
  if (reply.verdict() != Reply::YES && reply.verdict() != Reply::CHANGED_TO_YES) {
    context_.count(reply.verdict() == Reply::ABSTAINED ? "abstained" : "voted_against");
    rows_.flush(respond_once_synced(std::move(reply), respond));
    return;
  }
  std::set<Digest> needed = blobs_of(proposal);
  if (blobs.empty() &&
      !std::ranges::all_of(needed, [this](const Digest& digest) { return blob_index_.at_hand(digest); })) {
    respond(with_verdict(Reply::SEND_BLOBS));
    return;
  }
  const References references = references_of(catalog_.learn(proposal));
  split_votes_.given(proposal, from);
  std::erase_if(needed, [&](const Digest& digest) { return !references.live.contains(digest); });
  // The record and its blobs sync side by side. A record that outlives its blobs in a crash merely wants them.
  const auto synced = after_all(needed.size() + 1, respond_once_synced(std::move(reply), respond));
  for (const Digest& digest : needed) {
    if (const auto blob = std::ranges::find(blobs, digest, &Blob::digest); blob != blobs.end()) {
      blob_index_.store(*blob, synced);
    } else {
      blob_index_.await(digest, synced);
    }
  }
  needs_free_room(proposal) ? rows_.flush_all(synced) : rows_.flush(synced);
}

void Server::raise_position(std::uint64_t known, const Respond& respond) {
  catalog_.raise_position(known);
  Reply reply = with_verdict(Reply::YES);
  reply.set_position(catalog_.position());
  if (rows_.synced(Table::position, "")) {
    respond(std::move(reply));
  } else {
    rows_.flush(respond_once_synced(std::move(reply), respond));
  }
}

void Server::list_models(const std::string& askers_digest, const Respond& respond) const {
  Reply reply = with_verdict(Reply::YES);
  if (const auto own = catalog_.model_list(); own->digest.bytes() == askers_digest) {
    reply.set_has_same_models(true);
  } else {
    reply.mutable_records()->Add(own->records.begin(), own->records.end());
  }
  respond(std::move(reply));
}

void Server::list_refusals(const Request::Names& asked, const Respond& respond) const {
  Reply reply = with_verdict(Reply::YES);
  for (const std::string& name : asked.records()) {
    const Record record = catalog_.get(name);
    const center::WriteOnce& mark = record.mark();
    // The store has no record of a refusal that came while this center was away, or while its disks were full.
    const std::optional<SnapshotId> snapshot = snapshot_of(record);
    reply.add_decided(record.decided() || (snapshot && context_.witness.has_decided(*snapshot)));
    reply.add_held(mark.confirmed() == "refused" || std::ranges::count(mark.seen(), "refused") > 0);
  }
  respond(std::move(reply));
}

void Server::pull(const Request::Pull& pull, const Respond& respond) {
  const bool went_back = catalog_.went_back_since(pull.cursor());
  if (went_back) {
    context_.count("log_went_back");
  }
  Reply page = catalog_.page_after(pull.cursor());
  page.set_carries_on(context_.carries_on);
  hosts_.add_to(page, pull);
  if (page.records().empty() && !went_back) {
    respond(std::move(page));
    return;
  }
  // The facts are true in any case. But a crash that lost them would void the cursor, and cost a whole new reading.
  rows_.flush([page = std::move(page), respond](bool /*synced*/) { respond(page); });
}

void Server::get(const Digest& digest, const Respond& respond) {
  blob_index_.read(digest, [this, digest, respond](const Disk::Read& read) {
    const center::BlobState state = blob_index_.state(digest);
    Reply reply = with_verdict(blob_index_.expired(digest) ? Reply::EXPIRED : Reply::NO);
    reply.set_disk_hangs(disk_hangs());
    reply.set_unneeded(context_.healthy && state.references() == 0);
    if (read.blob) {
      reply.set_verdict(Reply::YES);
      reply.set_content(*read.blob->content);
    } else if (read.source == Disk::Read::Source::unreadable ||
               (read.source == Disk::Read::Source::out_of_reach && state.held())) {
      reply.set_verdict(Reply::OUT_OF_REACH);
      reply.set_archived(read.source == Disk::Read::Source::out_of_reach);
    }
    respond(std::move(reply));
  });
}

}  // namespace tieline::store
