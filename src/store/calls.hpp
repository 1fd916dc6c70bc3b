#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "store/context.hpp"
#include "store/record.hpp"

namespace tieline::store {

/// By replica index.
using Replies = std::map<std::uint32_t, Reply>;
using Respond = std::function<void(Reply)>;

/// Requests and replies between the replicas of a center, over a link that loses messages.
class Calls {
 public:
  struct Call {
    std::vector<std::uint32_t> targets;  ///< May include this replica.
    Request request;
    /// Sent with the first transmission, and later only to a replica that asks for them.
    std::vector<Blob> blobs;
    bool blobs_only_if_asked = false;
    /// Asked after each reply. Without it, the call waits for every target.
    std::function<bool(const Replies&)> enough;
    /// Asked once there are enough replies, or all, and again after each reply and `review`. While it says so, the call
    /// stays open, so that the start of a sibling can still void that sibling's reply.
    std::function<bool(const Replies&)> goes_on;
    /// Optional, for a `get`: a long reply is on its way. The patience begins anew for as long as its sender says so.
    Task coming;
    /// Called once: when there are enough replies, or all, or the patience has run out.
    std::function<void(Replies)> done;
  };

  /// What the replies of a sibling have shown.
  struct Contact {
    std::uint64_t boot = 0;
    std::uint64_t starts_seen = 0;
    Instant heard;
  };

  using Serve = std::function<void(std::uint32_t from, const Request&, const std::vector<Blob>&, const Respond&)>;

  Calls(const Context& context, Link<center::StoreMessage>& link, Serve serve);

  /// A write goes on after `done`, until every target has replied or the patience has run out.
  void start(Call call);
  /// Calls every replica of the center.
  void start_all(Call call);
  void receive(std::uint32_t from, const center::StoreMessage& message);
  /// Asks `goes_on` again.
  void review();
  /// Voids what a replica has acknowledged in the open calls, or is about to, and asks it again.
  void fence(std::uint32_t sibling);
  /// Sends the siblings a hint, once.
  void tell_accepted(Record submission);

  [[nodiscard]] const Contact& contact(std::uint32_t sibling) const { return contacts_[sibling]; }
  [[nodiscard]] bool connected(std::uint32_t sibling) const;
  [[nodiscard]] bool stopped(std::uint32_t sibling) const;

 private:
  struct Open {
    Call call;
    Replies replies;
    Instant deadline;
    Instant latest_deadline;                            ///< However slowly its blobs leave.
    std::map<std::uint32_t, std::uint64_t> blobs_sent;  ///< By replica: the last transmission that answered its asking.
  };

  struct Crossing {
    Instant first_sent_at;
    Instant until;
  };

  void serve(std::uint32_t from, const center::StoreMessage& message);
  void take_reply(std::uint32_t from, const center::StoreMessage& message);
  [[nodiscard]] bool still_sending(std::uint32_t sibling) const;
  [[nodiscard]] bool is_crossing(std::uint32_t to, std::uint64_t id);
  void announce_long_reply(std::uint32_t to, std::uint64_t id);
  void await_long_reply(std::uint64_t id);
  void hear(std::uint32_t from, const center::StoreMessage& message);
  void conclude(std::uint64_t id);
  void transmit(std::uint64_t id, const std::vector<std::uint32_t>& to, bool with_blobs);
  void retry_after(std::uint64_t id, Duration delay);
  void finish(std::uint64_t id, bool close);
  [[nodiscard]] center::StoreMessage envelope(std::uint64_t id, std::uint64_t transmission) const;

  const Context& context_;
  Link<center::StoreMessage>& link_;
  Serve serve_;
  std::map<std::uint64_t, Open> open_;
  std::uint64_t last_id_;
  std::uint64_t transmissions_ = 0;
  std::map<std::pair<std::uint32_t, std::uint64_t>, Crossing> crossing_;  ///< Long replies, by sibling and call.
  std::vector<Contact> contacts_;
  std::set<std::uint64_t> starts_seen_;  ///< Boots.
  std::vector<std::uint64_t> fences_;    ///< The last transmission whose acknowledgement is void, by replica.
};

/// How many of the replies have this verdict.
std::size_t count_of(const Replies& replies, Reply::Verdict verdict);

}  // namespace tieline::store
