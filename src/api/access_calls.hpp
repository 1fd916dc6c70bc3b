#pragma once

#include <memory>
#include <string>

#include "api/http.hpp"
#include "api/read_queue.hpp"
#include "api/server.hpp"
#include "proto/access.pb.h"

namespace tieline::api {

/// The calls for named tokens and the audit log, on the protocol thread.
class AccessCalls : public std::enable_shared_from_this<AccessCalls> {
 public:
  explicit AccessCalls(const Server::Context& context);

  void list_tokens(Request& request, const Respond& respond);
  void add_token(Request& request, const Respond& respond);
  void withdraw_token(Request& request, const Respond& respond);
  void audit(Request& request, const Respond& respond);

 private:
  /// Runs `next` once this replica has all that a majority knows of the tokens.
  /// With a `name`, see Access::look_for_name.
  void when_in_step(const std::optional<std::string>& name, const Respond& respond, Task next);
  /// Confirms a token unless another call has given its name away meanwhile. It is then withdrawn if it `may_end`.
  void confirm_alone(const center::NamedToken& token, const std::function<bool()>& may_end, int tries,
                     const Respond& respond);
  /// `by_majority` says whether the list that they come from was in step.
  void withdraw(center::NamedTokens tokens, bool by_majority, const Respond& respond);

  node::Access& access_;
  Runtime& runtime_;
  std::shared_ptr<const node::Tokens> own_tokens_;
  Membership membership_;
  std::shared_ptr<ReadQueue> searches_;
};

}  // namespace tieline::api
