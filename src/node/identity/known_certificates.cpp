#include "node/identity/known_certificates.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "node/replace_file.hpp"
#include "node/settings/layout.hpp"

namespace tieline::node {

KnownCertificates::KnownCertificates(const NodeConfig& config) : config_(config) {
  for (const std::string& pem : certificates_in(read_file_if_there(peers_file(config_.keys_dir, config_.self.index)))) {
    const auto named = config_.federation.hubs.empty() ? std::nullopt : replica_claimed_by(pem);
    named ? note_unchecked(*named, pem) : void(note(pem));
  }
  unsaved_ = false;
  note(config_.certificate_pem);
  loading_ = false;
}

std::optional<KnownCertificates::Standing> KnownCertificates::note(const std::string& certificate_pem) {
  for (const auto& [replica, known] : newest_) {
    if (known.pem == certificate_pem) {
      return Standing{replica, known.has_lapsed};
    }
  }
  std::optional<Certified> certified = identify(config_.federation, certificate_pem);
  for (auto charter = approved_.begin(); !certified && charter != approved_.end(); ++charter) {
    certified = identify(*charter, certificate_pem);
  }
  if (!certified || !config_.federation.membership.has(certified->replica) ||
      certified->recency.valid_from > std::chrono::system_clock::now()) {
    return std::nullopt;
  }
  const ReplicaId replica = certified->replica;
  if (const auto earlier = unchecked_.extract(replica); earlier && earlier.mapped() != certified->pem) {
    note(earlier.mapped());
  }
  const auto before = newest_.find(replica);
  const bool is_known = before != newest_.end();
  const bool renewed = is_known && certified->recency > before->second.recency;
  const std::optional<WallTime> lapses_at = short_lifetime(certified->pem) ? expiry(certified->pem) : std::nullopt;
  if (is_known &&
      std::tie(certified->recency, lapses_at) <= std::tie(before->second.recency, before->second.lapses_at)) {
    return Standing{replica, certified->recency < before->second.recency || before->second.has_lapsed};
  }
  newest_[replica] = {certified->pem, certified->recency, lapses_at};
  unsaved_ = true;
  if (!loading_ && (renewed || replica.center == config_.self.center)) {
    save();
  }
  if (!loading_ && renewed) {
    spdlog::info("event=certificate_retired peer={}", config_.federation.name_of(replica));
  }
  for (const auto& changed : subscribers_) {
    changed(replica);
  }
  return Standing{replica};
}

void KnownCertificates::note_unchecked(ReplicaId replica, const std::string& certificate_pem) {
  constexpr std::size_t longest_bytes = 4096;
  if (config_.federation.membership.has(replica) && replica.center != config_.self.center &&
      !newest_.contains(replica) && certificate_pem.size() <= longest_bytes) {
    const auto [held, is_new] = unchecked_.try_emplace(replica, certificate_pem);
    unsaved_ = unsaved_ || is_new;
    if (held->second == certificate_pem) {
      return;
    }
  }
  note(certificate_pem);
}

bool KnownCertificates::retire_absent(const std::function<bool(ReplicaId)>& is_absent) {
  std::uint32_t up_to_date = 0;
  bool is_one_spared = false;
  std::vector<std::string> absent;
  for (const ReplicaId replica : config_.federation.membership.replicas_of(config_.self.center)) {
    const auto on_file = config_.center_certificates.find(replica.index);
    std::string pem = on_file == config_.center_certificates.end() ? "" : on_file->second;
    const std::optional<Certified> filed = identify(config_.federation, pem);
    const auto known = newest_.find(replica);
    if (known != newest_.end() && (!filed || filed->recency <= known->second.recency)) {
      up_to_date += filed ? 1 : 0;
    } else if (filed && is_absent(replica)) {
      absent.push_back(std::move(pem));
    } else if (filed) {
      is_one_spared = true;
    }
  }
  if (up_to_date >= config_.center().majority()) {
    std::ranges::for_each(absent, [this](const std::string& pem) { note(pem); });
  }
  return is_one_spared;
}

void KnownCertificates::hear(ReplicaId peer, const std::vector<std::string>& certificates) {
  std::ranges::for_each(certificates, [this](const std::string& pem) { note(pem); });
  last_heard_[peer] = std::chrono::steady_clock::now();
}

bool KnownCertificates::is_vouched_for(ReplicaId peer) const {
  // `retire` fails unless it reaches a sibling, so one that has no other cannot have missed it.
  return all_vouched_for_ || peer.center != config_.self.center || config_.center().replicas <= 2 ||
         last_heard_.size() > last_heard_.count(peer);
}

std::vector<ReplicaId> KnownCertificates::kept_waiting() const {
  constexpr auto lately = std::chrono::seconds(3);
  std::vector<ReplicaId> waiting;
  for (const auto& [peer, heard] : last_heard_) {
    if (!is_vouched_for(peer) && std::chrono::steady_clock::now() - heard < lately) {
      waiting.push_back(peer);
    }
  }
  return waiting;
}

void KnownCertificates::review_lifetimes() {
  for (auto& [replica, known] : newest_) {
    const bool has_lapsed = known.lapses_at && *known.lapses_at < std::chrono::system_clock::now();
    if (!std::exchange(known.has_lapsed, has_lapsed) && has_lapsed) {
      spdlog::warn("event=certificate_lapsed peer={}", config_.federation.name_of(replica));
      for (const auto& changed : subscribers_) {
        changed(replica);
      }
    }
  }
}

std::string KnownCertificates::own() const {
  return longest_extension({config_.certificate_pem, config_.private_key_pem}, of(config_.self).value_or(""));
}

void KnownCertificates::save() {
  if (!unsaved_) {
    return;
  }
  std::string text;
  for (const auto& [replica, known] : newest_) {
    text += known.pem;
  }
  for (const auto& [replica, pem] : unchecked_) {  // Last, since a reader stops at one that is garbled.
    text += pem;
  }
  try {
    replace_file(peers_file(config_.keys_dir, config_.self.index), text);
    unsaved_ = false;
    save_failure_.clear();
  } catch (const std::exception& error) {
    if (std::exchange(save_failure_, error.what()).empty()) {
      spdlog::warn("event=certificates_not_saved cause={:?}", save_failure_);
    }
  }
}

std::vector<std::string> KnownCertificates::of(const std::function<bool(ReplicaId)>& wanted) const {
  std::vector<std::string> found;
  for (const auto& [replica, known] : newest_) {
    if (wanted(replica)) {
      found.push_back(known.pem);
    }
  }
  for (const auto& [replica, pem] : unchecked_) {
    if (wanted(replica)) {
      found.push_back(pem);
    }
  }
  return found;
}

std::optional<std::string> KnownCertificates::of(ReplicaId replica) const {
  if (const auto known = newest_.find(replica); known != newest_.end()) {
    return known->second.pem;
  }
  const auto held = unchecked_.find(replica);
  return held == unchecked_.end() ? std::nullopt : std::optional(held->second);
}

void KnownCertificates::require_valid_under(const FederationConfig& next) const {
  for (const auto& [replica, known] : newest_) {
    if (replica.center == config_.self.center && next.cards.contains(replica.center) && !identify(next, known.pem)) {
      throw InputError(fmt::format("{} still has a certificate from the authority that this drops; renew it first",
                                   config_.federation.name_of(replica)));
    }
  }
}

std::vector<std::string> KnownCertificates::warnings() const {
  std::vector<std::string> found;
  const std::optional<Certified> own = identify(config_.federation, config_.certificate_pem);
  if (const auto known = newest_.find(config_.self);
      own && known != newest_.end() && own->recency < known->second.recency) {
    found.emplace_back("this replica's certificate is retired; give it the newer one, and restart it");
  }
  if (!save_failure_.empty()) {
    found.push_back("a restart would forget which certificates are retired: " + save_failure_);
  }
  return found;
}

}  // namespace tieline::node
