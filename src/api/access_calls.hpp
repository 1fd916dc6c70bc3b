#pragma once

#include <memory>
#include <string>

#include "api/http.hpp"
#include "api/server.hpp"

namespace tieline::api {

/// The calls for named tokens and the audit log, on the protocol thread.
class AccessCalls : public std::enable_shared_from_this<AccessCalls> {
 public:
  explicit AccessCalls(const Server::Context& context);

  void list_tokens(Request& request, const Respond& respond);
  void add_token(Request& request, const Respond& respond);
  void withdraw_token(Request& request, const Respond& respond);
  void audit(Request& request, const Respond& respond);

  /// Passes a call's answer on, and then records the call.
  Respond recording(const Caller& caller, std::string_view method, const std::string& target, Respond respond);

 private:
  /// Runs `next` once this replica has all that a majority knows of the tokens.
  void when_in_step(const Respond& respond, Task next);

  node::Access& access_;
  Runtime& runtime_;
  std::shared_ptr<const node::Tokens> own_tokens_;
  Membership membership_;
  ReplicaId self_;
};

}  // namespace tieline::api
