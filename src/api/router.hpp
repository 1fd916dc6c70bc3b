#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "api/access_calls.hpp"
#include "api/calls.hpp"
#include "api/charter_calls.hpp"
#include "api/http.hpp"
#include "api/server.hpp"
#include "api/studies/calls.hpp"

namespace tieline::api {

struct Route {
  template <typename Owner>
  using Call = void (Owner::*)(Request&, const Respond&);

  std::string_view method;
  std::string_view path;           ///< {id} stands for one segment.
  std::optional<node::Role> role;  ///< Absent if it needs no token.
  std::vector<std::string_view> parameters;
  std::size_t most_body_bytes = 0;
  std::variant<Call<Calls>, Call<CharterCalls>, Call<StudyCalls>, Call<AccessCalls>>
      call;                                       ///< It runs on the protocol thread.
  std::optional<CallKind> kind = CallKind::read;  ///< As in Service::Admitted.
  /// Throws InputError for parameters that the call would refuse. Such a write need not wait for the audit log.
  std::function<void(const Request&)> check = [](const Request&) {};
};

const std::vector<Route>& routes();

/// Finds each request's call or file, and checks its token.
std::shared_ptr<Service> make_router(const Server::Context& context);

}  // namespace tieline::api
