#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>

#include "base/ports.hpp"
#include "ledger/ledger.hpp"
#include "proto/replication.pb.h"

namespace tieline::node {

/// Stands between a replica's store and its siblings, so that the store takes nothing from another history, or
/// from under another center key.
///
/// Every message names the end of its sender's ledger, and counts only once this replica's ledger has that very entry.
/// One from a sibling that is ahead waits for that, which the store cannot tell from a slow network.
class HistoryCheck final : public Link<center::StoreMessage> {
 public:
  struct Events {
    std::function<void(ReplicaId from, const center::StoreMessage&)> deliver;
    std::function<void(std::string_view what)> counted;
  };

  HistoryCheck(std::string_view center_key, Runtime& runtime, ledger::Ledger& ledger, Link<center::StoreMessage>& link,
               Events events);

  void send(std::span<const ReplicaId> to, center::StoreMessage message) override;
  [[nodiscard]] bool connected(ReplicaId replica) const override { return link_.connected(replica); }
  [[nodiscard]] bool stopped(ReplicaId sibling) const override { return link_.stopped(sibling); }
  [[nodiscard]] bool untried(ReplicaId replica) const override { return link_.untried(replica); }
  [[nodiscard]] bool still_sending(ReplicaId replica) const override { return link_.still_sending(replica); }
  [[nodiscard]] bool reaches_far() const override { return link_.reaches_far(); }

  void receive(ReplicaId from, center::StoreMessage message);
  /// May be called from within the ledger.
  void ledger_advanced();

 private:
  void release();

  std::string key_fingerprint_;
  std::set<ReplicaId> other_keys_;  ///< Those that have been logged.
  Runtime& runtime_;
  ledger::Ledger& ledger_;
  Link<center::StoreMessage>& link_;
  Events events_;
  std::map<ReplicaId, std::deque<center::StoreMessage>> waiting_;
  bool release_due_ = false;
};

}  // namespace tieline::node
