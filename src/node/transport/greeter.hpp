#pragma once

#include <optional>
#include <string>

#include "base/ids.hpp"
#include "proto/frame.pb.h"

namespace tieline::node {

/// The part of a greeting that takes a ledger. This one has none, and objects to nobody.
class Greeter {
 public:
  struct Objection {
    std::string cause;
    bool replaced = false;
  };

  virtual ~Greeter() = default;

  virtual void introduce(wire::Greeting& /*own*/) const {}
  virtual void add_endorsements(wire::Greeting& /*own*/) {}
  /// Whether a replica of that center is known to have served.
  [[nodiscard]] virtual bool has_taken_part(CenterId /*center*/) const { return true; }
  /// Why a caller, whose certificate and settings are in order, gets no connection.
  virtual std::optional<Objection> examine(ReplicaId /*caller*/, const wire::Greeting& /*greeting*/) {
    return std::nullopt;
  }
  /// A peer has no protocol version in common with this replica.
  virtual void found_incompatible(ReplicaId /*peer*/, const wire::Greeting& /*greeting*/) {}
  /// A peer has refused this replica as replaced.
  virtual void replaced() {}
};

}  // namespace tieline::node
