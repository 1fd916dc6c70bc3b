#include "store/hosts.hpp"

#include <spdlog/spdlog.h>

#include <utility>

namespace tieline::store {

Hosts::Hosts(const Context& context, Rows& rows) : context_(context), rows_(rows) {
  const auto stored = rows.read<center::KnownHosts>(Table::hosts, "");
  for (const auto& each : stored.hosts()) {
    known_[each.replica()].insert(each.host());
  }
}

bool Hosts::admit(std::uint32_t sibling, const center::VaultMessage& message) {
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
    // One that has caught up has had its predecessors fenced.
    if (!pull.starting()) {
      known.erase(sibling);
    }
    known[sibling].insert(message.host());
    keep(std::move(known));
  }
  return true;
}

void Hosts::add_to(Reply& page) const {
  for (const auto& [replica, hosts] : known_) {
    for (const std::uint64_t host : hosts) {
      auto& each = *page.mutable_known_hosts()->add_hosts();
      each.set_replica(replica);
      each.set_host(host);
      const auto last = last_boots_.find({replica, host});
      each.set_boot(last == last_boots_.end() ? 0 : last->second);
    }
  }
}

std::set<std::uint64_t> Hosts::learn(const Reply& page) {
  if (context_.healthy) {
    return {};
  }
  std::set<std::uint64_t> elsewhere;
  Known known = known_;
  for (const auto& each : page.known_hosts().hosts()) {
    if (each.replica() != context_.self.index) {
      known[each.replica()].insert(each.host());
    } else if (each.host() != context_.host) {
      elsewhere.insert(each.boot());
    }
  }
  keep(std::move(known));
  return elsewhere;
}

void Hosts::keep(Known known) {
  if (known != known_) {
    known_ = std::move(known);
    Reply page;
    add_to(page);
    rows_.put(Table::hosts, "", page.known_hosts().SerializeAsString());
  }
}

}  // namespace tieline::store
