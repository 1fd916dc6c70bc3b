#pragma once

// Every request and response has a stamp, which says what it is about.

#include <memory>
#include <optional>

#include "base/ids.hpp"
#include "proto/intra_center.pb.h"

namespace tieline::messaging {

inline bool same(const peer::Stamp& left, const peer::Stamp& right) {
  return left.snapshot() == right.snapshot() && left.pin() == right.pin() && left.attempt() == right.attempt() &&
         left.base() == right.base();
}

/// Studies' calls have none. They wait whenever snapshots are solved, so they say nothing of progress or of a stall.
inline bool has_snapshot(const peer::Stamp& stamp) {
  return stamp.snapshot() != 0;
}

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

}  // namespace tieline::messaging
