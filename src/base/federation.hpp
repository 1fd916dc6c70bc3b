#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <vector>

#include "base/digest.hpp"
#include "base/ids.hpp"

namespace tieline {

enum class SlackRule { shared, reference };

/// A stored solution is read back under the rules that it was solved by, and holds this number. See rules.hpp.
enum class Rules { of_0_1, of_0_4, of_0_5, of_0_8, of_0_9, of_0_10, current = of_0_10 };

struct Physics {
  SlackRule slack = SlackRule::shared;
  bool q_limits = true;
  Rules rules = Rules::current;
  bool settles = false;  ///< Each solved outage also gets the state after its taps, shunts and schemes have acted.
  /// Of a limit, from which a flow is a warning. It is each center's own, and changes no verdict, so it is not
  /// compared.
  std::uint32_t warning_percent = 90;
  /// Peers hear that a tie is overloaded also by a private limit at this center's end. It is not compared either.
  bool tells_end_limits = true;

  bool operator==(const Physics& other) const {
    return slack == other.slack && q_limits == other.q_limits && rules == other.rules && settles == other.settles;
  }
};

/// What all centers have agreed on. It is part of every pin.
struct Settings {
  Physics physics;
  std::chrono::milliseconds deadline = std::chrono::seconds(30);
  /// Measurement times of one snapshot may be this far apart.
  std::chrono::milliseconds cycle = std::chrono::seconds(30);
  /// Decides between centers whose loads or largest units are nearly equal. Those that it leaves out follow by ID.
  std::vector<CenterId> precedence;
};

struct Center {
  CenterId id{};
  std::string name;
  std::uint32_t replicas = 0;

  [[nodiscard]] std::uint32_t majority() const { return replicas / 2 + 1; }
};

/// An X-node that two centers' cards know by one public name.
struct Boundary {
  std::string name;
  TieId tie{};
  CenterId from{};
  CenterId to{};
  double base_kv = 0;

  bool operator==(const Boundary&) const = default;
};

struct Membership {
  std::vector<Center> centers;  ///< In order of ID.
  /// Those that have left. Old solutions name them, so their IDs stay taken. One may return under a new ID.
  std::vector<Center> former;
  /// How many amendments the ledger has adopted, and the digest of the last one's charter.
  std::uint64_t revision = 0;
  Digest charter;
  std::vector<Boundary> boundaries;  ///< In order of name.

  /// Null for a stranger.
  [[nodiscard]] const Center* find(CenterId id) const;
  [[nodiscard]] bool has(ReplicaId replica) const;
  [[nodiscard]] const Center& at(CenterId id) const;
  /// Of a present or a former member. A stranger gets one made of its ID.
  [[nodiscard]] std::string name_of(CenterId id) const;
  /// Such as "area-1/0".
  [[nodiscard]] std::string name_of(ReplicaId replica) const {
    return name_of(replica.center) + "/" + std::to_string(replica.index);
  }
  [[nodiscard]] std::vector<ReplicaId> replicas() const;
  [[nodiscard]] std::vector<ReplicaId> replicas_of(CenterId id) const;
};

}  // namespace tieline
