#pragma once

// What keeps snapshots, and attempts at one snapshot, apart.

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/federation.hpp"
#include "proto/intra_center.pb.h"

namespace tieline::round {

using Announcements = std::map<CenterId, peer::Announcement>;

/// Of all that centers must agree on before they solve together.
std::string settings_digest(const Membership& membership, const Settings& settings);

/// The stamp of the base case: the snapshot and its pin, which covers every announcement.
peer::Stamp pin_stamp(SnapshotId snapshot, const Announcements& announcements);

/// `stamp` without its attempt and base.
peer::Stamp pin_stamp(const peer::Stamp& stamp);

bool same(const peer::Stamp& left, const peer::Stamp& right);

/// Whether `left` names a base that replaces the one `right` names. Every replica moves to the best that it hears of.
bool better_base(const peer::Stamp& left, const peer::Stamp& right);

/// How many attempts have replaced one another, up to the one that `stamp` names.
std::uint64_t generation(const peer::Stamp& stamp);

/// The number of an attempt that follows the one that `stamp` names. Of two that follow the same one, that of the
/// replica with the higher rank prevails, since it took over last.
std::uint64_t next_attempt(const peer::Stamp& stamp, std::uint32_t rank);

/// All replicas in the order in which they take up a snapshot's duties. It differs from one snapshot to the next.
std::vector<ReplicaId> rendezvous_order(SnapshotId snapshot, const Membership& membership);

/// A request or a response, with its sender. Those from other centers have only their `common` part.
template <typename Message>
struct Received {
  ReplicaId from;
  Message message;
};

/// A message whose stamp has been compared with the receiver's own. The solver is given no other kind.
template <typename Message>
class Checked {
 public:
  static std::optional<Checked> against(const peer::Stamp& expected,
                                        std::shared_ptr<const Received<Message>> received) {
    if (!same(expected, received->message.common().stamp())) {
      return std::nullopt;
    }
    return Checked(std::move(received));
  }

  [[nodiscard]] ReplicaId from() const { return received_->from; }
  [[nodiscard]] const Received<Message>& received() const { return *received_; }
  const Message* operator->() const { return &received_->message; }

  /// Keeps one of the message's fields alive without copying it.
  template <typename Field>
  [[nodiscard]] std::shared_ptr<const Field> keep(const Field& field) const {
    return {received_, &field};
  }

 private:
  explicit Checked(std::shared_ptr<const Received<Message>> received) : received_(std::move(received)) {}

  std::shared_ptr<const Received<Message>> received_;
};

/// A request counts as being served for as long as a copy of it lives.
using Asked = std::shared_ptr<const Received<center::Request>>;
using Duty = Checked<center::Request>;
using Result = Checked<center::Response>;

}  // namespace tieline::round
