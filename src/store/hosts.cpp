#include "store/hosts.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace tieline::store {

Hosts::Hosts(const Context& context, Rows& rows) : context_(context), rows_(rows) {
  const auto stored = rows.read<center::KnownHosts>(Table::hosts, "");
  for (const auto& each : stored.hosts()) {
    known_.stays[each.replica()].insert({each.host(), each.tenure()});
  }
  known_.ended_tenures.insert(stored.ended_tenures().begin(), stored.ended_tenures().end());
}

bool Hosts::admit(std::uint32_t sibling, const center::StoreMessage& message) {
  const Request::Pull& pull = message.request().pull();
  // It names the boots, so that a poll which comes late cannot fence its own successor.
  for (const std::uint64_t boot : pull.supplants()) {
    fenced_boots_.erase(message.boot());
    if (boot != 0 && fenced_boots_.insert(boot).second) {
      context_.count("replaced_process_fenced");
      spdlog::warn("event=replica_moved replica={}: its earlier process is ignored from now on", sibling);
    }
  }
  if (fenced_boots_.contains(message.boot()) && !pull.starting()) {
    return false;
  }
  last_boots_[{sibling, message.host()}] = message.boot();
  if (message.request().has_pull()) {
    Known known = known_;
    // One that has caught up has had its predecessors fenced. Its earlier tenures on this host are kept for a move to
    // end, since a start that is told none takes a new one.
    if (!pull.starting()) {
      std::erase_if(known.stays[sibling], [&](const Stay& stay) {
        return stay.host != message.host() || stay.tenure == 0 || known.ended_tenures.contains(stay.tenure);
      });
    }
    known.stays[sibling].insert({message.host(), known.ended_tenures.contains(pull.tenure()) ? 0 : pull.tenure()});
    keep(std::move(known));
  }
  return true;
}

void Hosts::add_to(Reply& page, const Request::Pull& pull) const {
  *page.mutable_known_hosts() = listing();
  if (!pull.starting()) {
    page.mutable_known_hosts()->clear_hosts();
    return;
  }
  // The reader may have lost its disk, and may not be polled in its turn before this replica is cut off.
  auto& own = *page.mutable_known_hosts()->add_hosts();
  own.set_replica(context_.self.index);
  own.set_host(context_.host);
  own.set_tenure(tenure_);
}

std::set<std::uint64_t> Hosts::learn(const Reply& page) {
  Known known = known_;
  known.ended_tenures.insert(page.known_hosts().ended_tenures().begin(), page.known_hosts().ended_tenures().end());
  std::set<std::uint64_t> elsewhere;
  for (const auto& each : page.known_hosts().hosts()) {
    if (context_.healthy || known.ended_tenures.contains(each.tenure())) {
      continue;
    }
    if (each.replica() != context_.self.index) {
      known.stays[each.replica()].insert({each.host(), each.tenure()});
      continue;
    }
    const std::uint64_t host = each.host() == context_.former_host ? context_.host : each.host();
    own_stays_.insert({host, each.tenure()});
    if (host != context_.host) {
      elsewhere.insert(each.boot());
    }
  }
  keep(std::move(known));
  return elsewhere;
}

void Hosts::begin_tenure(bool all_siblings_answered) {
  const bool has_moved =
      std::ranges::any_of(own_stays_, [this](const Stay& stay) { return stay.host != context_.host; });
  Known known = known_;
  tenure_ = context_.boot;
  for (const Stay& stay : own_stays_) {
    if (stay.tenure == 0 || known.ended_tenures.contains(stay.tenure)) {
      continue;
    }
    if (!has_moved) {
      tenure_ = stay.tenure;
    } else if (all_siblings_answered && stay.host != context_.host) {
      known.ended_tenures.insert(stay.tenure);
    }
  }
  keep(std::move(known));
}

void Hosts::keep(Known known) {
  if (known != known_) {
    known_ = std::move(known);
    rows_.put(Table::hosts, "", listing().SerializeAsString());
  }
}

center::KnownHosts Hosts::listing() const {
  center::KnownHosts listed;
  for (const auto& [replica, stays] : known_.stays) {
    for (const Stay& stay : stays) {
      auto& each = *listed.add_hosts();
      each.set_replica(replica);
      each.set_host(stay.host);
      each.set_tenure(stay.tenure);
      const auto last = last_boots_.find({replica, stay.host});
      each.set_boot(last == last_boots_.end() ? 0 : last->second);
    }
  }
  listed.mutable_ended_tenures()->Add(known_.ended_tenures.begin(), known_.ended_tenures.end());
  return listed;
}

}  // namespace tieline::store
