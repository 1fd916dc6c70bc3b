#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "api/http.hpp"
#include "api/server.hpp"

namespace tieline::api {

/// The calls for the charter and its amendments, on the protocol thread.
///
/// A center that would have no majority without its new replicas holds its approval until they run. That is a note in
/// the store, so it outlasts restarts, and whichever replica sees them first gives it.
class CharterCalls : public std::enable_shared_from_this<CharterCalls> {
 public:
  explicit CharterCalls(const Server::Context& context);
  /// Once, before any call.
  void follow_held_approvals();

  void approve(Request& request, const Respond& respond);
  void charter(Request& request, const Respond& respond);

 private:
  struct Held {
    std::string charter;
    node::ApprovalRequest request;
    std::shared_ptr<const std::atomic<bool>> newcomers_run;
  };

  void approve_charter(const node::FederationConfig& next, bool dry_run, const Respond& respond);
  /// Throws InputError unless `next` may follow the present charter.
  [[nodiscard]] node::ApprovalRequest request_for(const node::FederationConfig& next) const;
  /// An empty `charter` ends the hold.
  void save_held(const std::string& charter, const Respond& respond, const Task& next);
  void hold(const std::string& charter);
  void approve_once_they_run(const std::weak_ptr<Held>& approval);

  node::ClientService& service_;
  Runtime& runtime_;
  store::ReplicatedStore* store_;
  node::KnownCertificates& certificates_;
  std::function<void(const peer::Amendment&)> trust_if_pending_;
  node::NodeConfig config_;
  const node::FederationConfig& federation_ = config_.federation;
  std::shared_ptr<Held> held_;
};

}  // namespace tieline::api
