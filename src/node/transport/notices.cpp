#include "node/transport/notices.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "ledger/quorum.hpp"
#include "node/transport/relay.hpp"

namespace tieline::node {
namespace {

/// Siblings are asked at every tick. The many other replicas take turns.
constexpr std::uint64_t ticks_per_round = 12;
constexpr int certificates_per_notice = 16;
constexpr int others_per_notice = 48;

std::vector<ReplicaId> strangers_to(ReplicaId self, const std::map<ReplicaId, PeerChannel>& channels) {
  std::vector<ReplicaId> found;
  std::ranges::copy_if(channels | std::views::keys, std::back_inserter(found),
                       [self](ReplicaId peer) { return peer.center != self.center; });
  return found;
}

}  // namespace

Notices::Notices(ReplicaId self, std::map<ReplicaId, PeerChannel>& channels, AgreedClock& clock,
                 KnownCertificates& certificates, Detours& detours, Metrics& metrics)
    : self_(self),
      channels_(channels),
      clock_(clock),
      clocks_(
          clock, strangers_to(self, channels), [&channels](ReplicaId peer) { return channels.at(peer).connected(); },
          std::chrono::steady_clock::now()),
      certificates_(certificates),
      detours_(detours),
      metrics_(metrics) {
  certificates_.subscribe([this](ReplicaId certified) { pass_on(certified); });
}

wire::Notice Notices::own_certificates() const {
  wire::Notice notice;
  for (std::string& pem : certificates_.of([this](ReplicaId replica) { return replica.center == self_.center; })) {
    notice.add_certificates(std::move(pem));
  }
  return notice;
}

bool Notices::concerns(ReplicaId peer, ReplicaId certified) const {
  return certified.center != self_.center && certified != peer &&
         (peer.center == self_.center || peer.center == certified.center);
}

void Notices::pass_on(ReplicaId certified) {
  const std::string pem = certificates_.of(certified).value();
  for (auto& [peer, untold] : untold_) {
    if (concerns(peer, certified)) {
      untold.certificates.push_back(pem);
    } else if (untold.wants_all) {
      untold.others.push_back(certified);
    } else {
      continue;
    }
    if (!untold.awaits_answer) {
      tell(peer, {});
    }
  }
}

void Notices::tell(ReplicaId peer, wire::Notice notice) {
  Untold& untold = untold_.at(peer);
  for (; !untold.certificates.empty() && notice.certificates_size() < certificates_per_notice;
       untold.certificates.pop_back()) {
    notice.add_certificates(std::move(untold.certificates.back()));
  }
  for (; !untold.others.empty() && notice.others_certificates_size() < others_per_notice; untold.others.pop_back()) {
    if (std::optional<std::string> pem = certificates_.of(untold.others.back())) {
      (*notice.mutable_others_certificates())[wire_name(untold.others.back())] = std::move(*pem);
    }
  }
  untold.awaits_answer = notice.certificates_size() + notice.others_certificates_size() > 0;
  if (untold.awaits_answer) {
    notice.MergeFrom(clocks_.question({}));
    channels_.at(peer).notify(notice);
  }
}

void Notices::connection_changed(ReplicaId peer, bool connected) {
  detours_.connection_changed(peer, connected);
  if (connected) {
    untold_[peer] = {certificates_.of([&](ReplicaId certified) { return concerns(peer, certified); })};
    tell(peer, own_certificates());
  } else {
    untold_.erase(peer);
    clock_.note_disconnected(peer);
  }
}

void Notices::sibling_connection_changed(ReplicaId sibling, PeerChannel& channel) {
  if (channel.connected()) {
    channel.notify(clocks_.question({}));
  } else if (!channels_.at(sibling).connected()) {
    clock_.note_disconnected(sibling);
  }
}

void Notices::receive(ReplicaId from, PeerChannel& channel, const wire::Notice& notice) {
  detours_.receive(from, notice);
  if (notice.clock_answer_us() != 0) {
    clocks_.read(from, notice, {});
    if (untold_.contains(from)) {
      tell(from, {});
    }
  }
  if (notice.clock_question_us() != 0) {
    channel.notify(clocks_.answer(notice, {}));
  }
  for (const std::string& pem : notice.certificates()) {
    certificates_.note(pem);
  }
  for (const auto& [name, pem] : notice.others_certificates()) {
    certificates_.note_unchecked(replica_named(name), pem);
  }
  const auto untold = notice.wants_all_certificates() ? untold_.find(from) : untold_.end();
  if (untold != untold_.end() && !std::exchange(untold->second.wants_all, true)) {
    std::ranges::copy(channels_ | std::views::keys, std::back_inserter(untold->second.others));
    if (!untold->second.awaits_answer) {
      tell(from, {});
    }
  }
}

void Notices::ask_for_all_certificates(ReplicaId hub) {
  if (!std::exchange(untold_.at(hub).is_asked_for_all, true)) {
    wire::Notice notice;
    notice.set_wants_all_certificates(true);
    channels_.at(hub).notify(notice);
  }
}

void Notices::ask_for_others_clocks(ReplicaId hub, const std::function<bool(ReplicaId)>& reached) {
  const wire::Notice question = clocks_.question_for_a_hub(reached, std::exchange(others_clocks_are_due_, false), {});
  if (!question.clocks_wanted().empty()) {
    channels_.at(hub).notify(question);
  }
}

void Notices::announce_certificates() {
  const wire::Notice notice = own_certificates();
  for (auto& [peer, channel] : channels_) {
    channel.notify(notice);
  }
}

void Notices::tick() {
  const std::uint64_t round = ticks_per_round * ledger::crowd_of(channels_.size());
  std::uint64_t turn = ticks_++;
  others_clocks_are_due_ = others_clocks_are_due_ || (turn + raw(self_.center)) % round == 0;
  for (auto& [peer, channel] : channels_) {
    if (++turn % round == 0 || peer.center == self_.center) {
      channel.notify(clocks_.question({}));
    }
  }
  report_clock();
}

void Notices::report_clock() {
  metrics_.clock_offset_s.Set(std::chrono::duration<double>(clock_.offset({})).count());
  const std::optional<std::string> warning = clock_.warning({});
  if (warning && !clock_is_wrong_) {
    spdlog::warn("event=clock_is_wrong cause={:?}", *warning);
  } else if (!warning && clock_is_wrong_) {
    spdlog::info("event=clock_is_right");
  }
  clock_is_wrong_ = warning.has_value();
}

}  // namespace tieline::node
