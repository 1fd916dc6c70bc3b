#pragma once

#include <map>
#include <memory>
#include <string>

#include "api/http.hpp"
#include "api/server.hpp"
#include "node/identity/audit_log.hpp"

namespace tieline::api {

/// No write may have a longer path and query, so the audit log has the whole of each.
inline constexpr std::size_t longest_write_target = 300;

/// The one way in for every call that is not a read. Its entry in the audit log is saved before it acts, and is then
/// completed with its result. It belongs to the protocol thread.
class WriteGate : public std::enable_shared_from_this<WriteGate> {
 public:
  struct Call {
    Caller caller;
    std::string_view method;
    std::string target;
  };
  /// See Request::lacks_room.
  using Serve = std::function<void(const Respond&, bool lacks_room)>;

  explicit WriteGate(const Server::Context& context);

  void pass(Call call, const Serve& serve, const Respond& respond);
  /// For a call that its token may make, but that is flawed.
  void refuse(const Call& call, const Response& refusal);
  /// For a call that was refused before it got here.
  void turn_away(Call call, unsigned status);

 private:
  /// One caller's refusals within a period.
  struct Refusals {
    int count = 0;
    Call last;
    unsigned last_status = 0;
  };

  void mend(const Call& call, const Serve& serve, const Respond& respond);
  void record_soon(const node::AuditLog::Entry& ended, Instant until, const store::ReplicatedStore::Done& done);
  void save(const Call& call, const Serve& serve, const Respond& respond);
  void act_once_recorded(const Call& call, const Serve& serve, const Respond& respond);

  /// As the calls understand it, and with no token in it.
  [[nodiscard]] std::string fit_for_the_log(std::string_view method, const std::string& target) const;
  /// A `status` of 0 is for a call that is about to be served.
  [[nodiscard]] node::AuditLog::Entry entry(const Call& call, const node::AuditLog::Place& place, unsigned status = 0,
                                            std::string_view result = "") const;
  void complete(
      const Call& call, const node::AuditLog::Place& place, const Response& response,
      store::ReplicatedStore::Done done = [](store::Saved) {});

  node::Access& access_;
  node::AuditLog& log_;
  const node::ClientService& service_;
  Runtime& runtime_;
  std::shared_ptr<const node::Tokens> own_tokens_;
  ReplicaId self_;
  std::map<std::string, Refusals> refusals_;  ///< By the token's name.
};

/// What follows /v1/.
std::string_view subject_of(std::string_view target);

}  // namespace tieline::api
