#include "node/transport/admission.hpp"

#include <spdlog/spdlog.h>

#include <utility>

#include "ledger/quorum.hpp"
#include "node/replace_file.hpp"

namespace tieline::node {
namespace {

/// A peer that hangs is as good as out of reach.
constexpr Duration longest_first_try = std::chrono::seconds(3);

}  // namespace

Admission::Admission(const NodeConfig& config, std::function<bool(ReplicaId)> connected)
    : config_(config),
      connected_(std::move(connected)),
      mark_(config.data_dir / "has-left"),
      crowd_(ledger::crowd_of(config.federation.membership.replicas().size())),
      dismissed_(!read_file_if_there(mark_).empty()) {
  for (const ReplicaId peer : config.federation.membership.replicas()) {
    if (peer.center != config.self.center) {
      untried_.insert(peer);
    }
  }
}

void Admission::dismissed_by(ReplicaId peer) {
  if (has_quorum() || std::exchange(dismissed_, true)) {
    return;
  }
  const std::string name = config_.federation.name_of(peer);
  spdlog::warn("event=left_federation says={}", name);
  try {
    replace_file(mark_, name + "\n");
  } catch (const std::exception& error) {
    spdlog::warn("event=leaving_not_saved cause={:?}", error.what());
  }
}

void Admission::connected(ReplicaId peer) {
  tried(peer);
  if (peer.center != config_.self.center) {
    let_in_at_ = std::chrono::steady_clock::now();
  }
  if (dismissed_ && has_quorum()) {
    dismissed_ = false;
    std::error_code stays;
    std::filesystem::remove(mark_, stays);
  }
}

bool Admission::has_quorum() const {
  return ledger::is_quorum(config_.federation.membership, connected_);
}

bool Admission::is_being_let_in() const {
  return std::chrono::steady_clock::now() - (crowd_ - 1) * std::chrono::seconds(1) < let_in_at_;
}

Welcome Admission::welcome() const {
  if (dismissed_) {
    return Welcome::withdrawn;
  }
  const bool asking = !untried_.empty() && std::chrono::steady_clock::now() - began_at_ < longest_first_try;
  return asking && !has_quorum() ? Welcome::not_known_yet : Welcome::presumed;
}

}  // namespace tieline::node
