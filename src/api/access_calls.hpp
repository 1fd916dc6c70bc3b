#pragma once

#include <memory>
#include <string>

#include "api/http.hpp"
#include "api/server.hpp"
#include "node/identity/audit_log.hpp"

namespace tieline::api {

/// The calls for named tokens and the audit log, on the protocol thread.
class AccessCalls : public std::enable_shared_from_this<AccessCalls> {
 public:
  explicit AccessCalls(const Server::Context& context);

  void list_tokens(Request& request, const Respond& respond);
  void add_token(Request& request, const Respond& respond);
  void withdraw_token(Request& request, const Respond& respond);
  void audit(Request& request, const Respond& respond);

  struct Call {
    Caller caller;
    std::string_view method;
    std::string target;
  };
  /// A call is answered as a success only once the audit log has it.
  void serve_and_record(const Call& call, const std::function<void(const Respond&)>& serve, const Respond& respond);

 private:
  /// `response` is null for a call that is about to be served.
  void record(const Call& call, const node::AuditLog::Place& place, const Response* response,
              store::ReplicatedStore::Done done);
  /// Runs `next` once this replica has all that a majority knows of the tokens.
  void when_in_step(const Respond& respond, Task next);

  node::Access& access_;
  const node::ClientService& service_;
  Runtime& runtime_;
  std::shared_ptr<const node::Tokens> own_tokens_;
  Membership membership_;
  ReplicaId self_;
};

}  // namespace tieline::api
