#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <deque>
#include <string>
#include <vector>

#include "base/federation.hpp"
#include "node/transport/relay.hpp"

namespace tieline::node {

/// Reaches other centers' replicas through hubs, and says with which of them a connection is wanted after all.
///
/// Both directions between two replicas take the first hub that both hear. What a hub has not confirmed goes through
/// the next one when that hub falls silent. One that is much slower than another is passed over for a while. A replica
/// to which the hubs give no quorum connects with all that they do not reach, so the ledger needs no hub.
class Router {
 public:
  struct Events {
    std::function<void(ReplicaId from, std::string envelope)> received;
    /// `reaches` has changed.
    std::function<void(ReplicaId)> reach_changed;
    /// Again and again, for as long as `wants_connection` holds and there is none.
    std::function<void(ReplicaId)> connection_wanted;
  };

  /// `hubs` are at most 64, without this replica, in the order in which all prefer them. `membership` must outlive it.
  Router(RelayPorts ports, Events events, ReplicaId self, const Membership& membership,
         std::span<const ReplicaId> hubs);

  /// Of this replica's own connection with the peer.
  void reach_changed(ReplicaId peer, Reach reach);
  /// The peer wants a connection, which only this replica can open.
  void knocked(ReplicaId peer);
  /// What no hub can take waits for a connection.
  void send(std::span<const ReplicaId> to, const Dispatch& dispatch);
  /// Anything but a parcel. False if its sender had no right to it.
  bool receive(ReplicaId from, wire::Relayed relayed);

  /// Some hub says that it does. A silent one is believed only while there is nothing better.
  [[nodiscard]] bool reaches(ReplicaId peer) const { return peers_.at(peer).is_reached; }
  /// See Link::untried.
  [[nodiscard]] bool is_untried(ReplicaId id) const;
  /// The detour is long, or would carry much, or there is none and the hubs have long given no quorum. Or the peer has
  /// knocked.
  [[nodiscard]] bool wants_connection(ReplicaId peer) const { return wants_connection(peers_.at(peer)); }
  /// How long the first hub has owed a receipt, unless it is far.
  [[nodiscard]] Duration backlog() const;
  /// The one that carries most of this replica's traffic.
  [[nodiscard]] std::optional<ReplicaId> first_hub() const;

 private:
  /// A bit for each hub, the first lowest.
  using HubSet = std::uint64_t;

  struct Peer {
    bool is_connected = false;
    std::uint64_t connected_at_review = 0;
    bool is_reached = false;
    bool is_dropped = false;  ///< The last that a hub said of it was that it had lost it.
    std::uint64_t knock_holds_until_review = 0;
    bool is_heavy = false;
    std::size_t recent_bytes = 0;  ///< Both ways.
    HubSet listed_by = 0;
    HubSet far_from = 0;
    HubSet finds_silent = 0;
  };

  struct Unconfirmed {
    std::uint64_t sequence = 0;
    std::vector<ReplicaId> to;
    Dispatch dispatch;
    std::int64_t sent_at_tick = 0;
  };

  struct HubLink {
    ReplicaId id;
    std::uint64_t last_sequence = 0;
    std::deque<Unconfirmed> unconfirmed;
    /// Since it was last heard, while a receipt is due. Ticks, unlike a clock, stop while this replica is paused.
    int quiet_ticks = 0;
    bool heard_since_review = false;
    bool is_compared = false;  ///< It has been asked for a receipt since the last review, because another was late.
    std::optional<std::int64_t> prompt_at_tick;           ///< When it last gave a receipt without delay.
    std::array<std::uint64_t, 2> sequences_at_reviews{};  ///< The last two, the older first.
    bool is_behind = false;                               ///< Its last receipt was for a parcel from before the older.
    bool has_worked = false;                              ///< Since the last review.
    int reviews_behind = 0;  ///< In a row, of those in which it worked. The end of a pause takes one or two.
    std::uint64_t starved_until_review = 0;
    std::uint64_t slow_until_review = 0;
    std::uint64_t reviews_passed_over = 0;  ///< The last time that it was slow.
  };

  [[nodiscard]] HubSet bit_of(ReplicaId hub) const;
  [[nodiscard]] HubSet heard() const { return connected_ & ~silent_; }
  [[nodiscard]] HubSet usable_for(const Peer& peer) const { return peer.listed_by & ~silent_ & ~peer.finds_silent; }
  [[nodiscard]] HubSet near_for(const Peer& peer) const { return usable_for(peer) & ~far_ & ~peer.far_from; }
  [[nodiscard]] HubSet best_for(const Peer& peer) const;
  [[nodiscard]] bool wants_connection(const Peer& peer) const;
  void send_through(HubLink& hub, std::vector<ReplicaId> to, const Dispatch& dispatch);
  void note_traffic(ReplicaId id, Peer& peer, std::size_t bytes) const;
  void update_reach();
  void question_rosters();
  void ask_for_receipts(HubSet hubs);
  void pass_over_if_outrun(HubLink& hub);
  void take_roster(HubSet hub, const wire::Roster& roster);
  bool take_delivery(wire::Delivery delivery);
  void take_receipt(HubLink& hub, std::uint64_t sequence);
  void send_again(HubLink& hub);
  void give_up_on(HubLink& hub);
  void tick();
  void review_quorum();
  void tell_of_silent_hubs();
  void retell_of_silent_hubs();
  void look_for_starvation(HubLink& hub) const;
  void review();

  RelayPorts ports_;
  Events events_;
  const Membership& membership_;
  CenterId home_;
  int crowd_;
  boost::container::flat_map<ReplicaId, Peer> peers_;
  std::vector<HubLink> hubs_;
  HubSet connected_ = 0;
  HubSet far_ = 0;
  HubSet silent_ = 0;
  HubSet slow_ = 0;
  std::int64_t ticks_ = 0;
  int patience_ticks_;
  int most_patience_ticks_;
  bool is_ticking_ = false;
  bool is_changing_hubs_ = false;  ///< One has fallen silent, and no other has been heard since.
  HubSet told_silent_ = 0;
  HubSet retold_through_ = 0;
  int reviews_since_telling_ = 0;
  int reviews_without_quorum_ = 0;
  bool has_had_quorum_ = false;
  int reviews_since_connecting_ =
      0;  ///< While it does without hubs: since that began, or a connection was last opened.
  bool does_without_hubs_ = false;
  std::uint64_t reviews_ = 0;
  int reached_ = 0;
  int most_reached_ = 0;  ///< At any review.
};

}  // namespace tieline::node
