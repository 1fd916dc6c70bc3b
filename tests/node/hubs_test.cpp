#include <gmock/gmock.h>

#include <map>
#include <set>

#include "node/transport/hub.hpp"
#include "node/transport/router.hpp"

namespace tieline::node {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr ReplicaId replica(std::uint32_t center, std::uint32_t index = 0) {
  return {CenterId{center}, index};
}

constexpr std::array hubs{replica(1), replica(2), replica(3)};
constexpr ReplicaId anna = replica(4);
constexpr ReplicaId annas_sibling = replica(4, 1);
constexpr ReplicaId bert = replica(5);
constexpr std::uint32_t centers = 24;

/// Routers and hubs in virtual time. Only the hubs' connections are open, and each takes a millisecond.
class Hubs : public testing::Test {
 protected:
  struct Station {
    std::optional<Hub> hub;
    std::optional<Router> router;
    std::vector<std::pair<ReplicaId, std::string>> mail;
    std::set<Instant> woken_at;
    std::set<ReplicaId> wanted;
    int silent_hubs = 0;
    Duration delay = 1ms;  ///< Of what it is sent.
  };

  Hubs() {
    for (std::uint32_t center = 1; center <= centers; ++center) {
      membership.centers.push_back({CenterId{center}, "", CenterId{center} == anna.center ? 2U : 1U});
    }
    everyone = membership.replicas();
    std::ranges::for_each(everyone, [this](ReplicaId each) { start(each); });
    for (const ReplicaId hub : hubs) {
      for (const ReplicaId each : everyone) {
        if (hub < each) {
          link(hub, each, Reach::near);
        }
      }
    }
    run_for(500ms);
  }

  void start(ReplicaId self) {
    Station& station = at[self];
    const RelayPorts ports{
        .send = [this, self](ReplicaId to, const Dispatch& dispatch) { carry(self, to, dispatch); },
        .after = [this](Duration delay, Task task) { agenda.emplace(now + delay, std::move(task)); },
        .count = [&station](std::string_view event) { station.silent_hubs += event == "silent_hub" ? 1 : 0; }};
    std::vector<ReplicaId> peers = everyone;
    std::vector<ReplicaId> other_hubs(hubs.begin(), hubs.end());
    std::erase(peers, self);
    if (std::erase(other_hubs, self) > 0) {
      station.hub.emplace(ports, peers, 1);
    }
    station.router.emplace(
        ports,
        Router::Events{.received = [&station](ReplicaId from,
                                              std::string text) { station.mail.emplace_back(from, std::move(text)); },
                       .reach_changed = [](ReplicaId) {},
                       .connection_wanted = [&station](ReplicaId peer) { station.wanted.insert(peer); }},
        self, membership, other_hubs);
  }

  void carry(ReplicaId from, ReplicaId to, const Dispatch& dispatch) {
    agenda.emplace(now + at[to].delay, [this, from, to, dispatch] {
      if (!open.contains({from, to})) {
        return;
      }
      at[to].woken_at.insert(now);
      wire::Relayed relayed = parse_relayed(*dispatch.bytes).value();
      if (relayed.has_parcel()) {
        at[to].hub->forward(from, relayed.parcel());
      } else {
        EXPECT_TRUE(at[to].router->receive(from, std::move(relayed)));
      }
    });
  }

  void link(ReplicaId one, ReplicaId other, Reach reach) {
    for (const auto& [from, to] : {std::pair(one, other), {other, one}}) {
      reach == Reach::none ? void(open.erase({from, to})) : void(open.emplace(from, to));
      at[from].router->reach_changed(to, reach);
      if (at[from].hub) {
        at[from].hub->reach_changed(to, reach);
      }
    }
  }

  /// Its connections stay open.
  void pause(ReplicaId paused) {
    std::erase_if(open, [paused](const auto& way) { return way.first == paused || way.second == paused; });
  }

  void run_for(Duration time) {
    const Instant end = now + time;
    while (agenda.begin()->first <= end) {
      const auto next = agenda.extract(agenda.begin());
      now = next.key();
      next.mapped()();
    }
    now = end;
  }

  void send(ReplicaId from, ReplicaId to, std::string text) {
    at[from].router->send(std::span(&to, 1), {std::make_shared<const std::string>(std::move(text))});
  }

  Membership membership;
  std::vector<ReplicaId> everyone;
  std::map<ReplicaId, Station> at;
  std::set<std::pair<ReplicaId, ReplicaId>> open;  ///< From and to.
  std::multimap<Instant, Task> agenda;
  Instant now;
};

TEST_F(Hubs, CarryAMessageOnceAndNobodyWantsAConnection) {
  send(anna, bert, "hello");
  run_for(1min);
  EXPECT_THAT(at[bert].mail, ElementsAre(Pair(anna, "hello")));
  for (const auto& [id, station] : at) {
    EXPECT_EQ(station.silent_hubs, 0);
    EXPECT_THAT(station.wanted, IsEmpty());
  }
}

TEST_F(Hubs, WakeAReplicaOnceForWhatManySendIt) {
  at[bert].woken_at.clear();
  for (std::uint32_t center = raw(bert.center) + 1; center <= centers; ++center) {
    send(replica(center), bert, "question");
    run_for(100us);
  }
  run_for(50ms);
  EXPECT_EQ(at[bert].mail.size(), centers - raw(bert.center));
  EXPECT_EQ(at[bert].woken_at.size(), 2) << "the first leaves at once";
}

TEST_F(Hubs, WhatAKilledHubHeldGoesThroughTheNextAtOnce) {
  send(anna, bert, "hello");
  link(anna, hubs[0], Reach::none);
  run_for(5ms);
  EXPECT_THAT(at[bert].mail, ElementsAre(Pair(anna, "hello")));
}

TEST_F(Hubs, TwoPausedHubsCostUnderASecondAndOnlyOnce) {
  pause(hubs[0]);
  pause(hubs[1]);
  send(anna, bert, "first");
  run_for(900ms);
  EXPECT_THAT(at[bert].mail, ElementsAre(Pair(anna, "first")));
  send(bert, anna, "reply");
  run_for(10ms);
  EXPECT_THAT(at[anna].mail, ElementsAre(Pair(bert, "reply")));
}

// As when its snapshot is decided while it waits in the queue.
TEST_F(Hubs, AParcelThatNeverLeftDoesNotMakeItsHubSilent) {
  open.erase({anna, hubs[0]});
  send(anna, bert, "dropped");
  run_for(2ms);
  open.emplace(anna, hubs[0]);
  run_for(5s);
  EXPECT_EQ(at[anna].silent_hubs, 0);
  EXPECT_EQ(at[anna].router->first_hub(), hubs[0]);
}

TEST_F(Hubs, AListenerThatAHubNoLongerReachesHasOthersSendAnotherWay) {
  open.erase({hubs[0], bert});
  run_for(3s);
  send(anna, bert, "hello");
  run_for(5ms);
  EXPECT_THAT(at[bert].mail, ElementsAre(Pair(anna, "hello")));
  EXPECT_EQ(at[anna].silent_hubs, 0);
}

TEST_F(Hubs, TwoThatHaveEachLostAnotherHubMeetAtTheThird) {
  open.erase({hubs[0], anna});
  open.erase({hubs[1], bert});
  run_for(4500ms);
  send(bert, anna, "there");
  run_for(1s);
  send(anna, bert, "back");
  run_for(100ms);
  EXPECT_THAT(at[anna].mail, testing::Contains(Pair(bert, "there")));
  EXPECT_THAT(at[bert].mail, ElementsAre(Pair(anna, "back")));
}

TEST_F(Hubs, AReplicaThatHasStoppedIsSoonKnownToBeOutOfReach) {
  for (const ReplicaId hub : hubs) {
    EXPECT_TRUE(at[anna].router->reaches(bert));
    link(hub, bert, Reach::none);
    run_for(25ms);
  }
  EXPECT_FALSE(at[anna].router->reaches(bert));
  run_for(1min);
  EXPECT_THAT(at[anna].wanted, IsEmpty()) << "only the hubs dial it";
}

TEST_F(Hubs, AReplicaWantsConnectionsForAsLongAsTheyGiveItNoQuorum) {
  link(anna, hubs[0], Reach::none);
  pause(hubs[1]);
  pause(hubs[2]);
  run_for(5s);
  EXPECT_TRUE(at[anna].wanted.contains(bert));
  link(anna, hubs[0], Reach::near);
  run_for(10ms);
  EXPECT_FALSE(at[anna].router->wants_connection(bert));
}

TEST_F(Hubs, ALongDetourIsUsedOnlyUntilThereIsAConnection) {
  for (const ReplicaId hub : hubs) {
    link(hub, bert, Reach::far);
  }
  run_for(1s);
  EXPECT_THAT(at[replica(centers)].wanted, ElementsAre(bert));
  EXPECT_TRUE(at[bert].wanted.contains(anna));
  send(anna, bert, "meanwhile");
  run_for(5ms);
  EXPECT_EQ(at[bert].mail.size(), 1);
}

TEST_F(Hubs, BothEndsOfHeavyTrafficWantAConnectionButNotOfATrickle) {
  const ReplicaId other = replica(centers);
  const std::string text(10'000, 'x');
  for (int second = 0; second < 100; ++second) {
    send(other, bert, text);
    run_for(1s);
  }
  EXPECT_THAT(at[other].wanted, IsEmpty());
  for (int count = 0; count < 100; ++count) {
    send(other, bert, text);
  }
  run_for(10ms);
  EXPECT_THAT(at[other].wanted, ElementsAre(bert));
  EXPECT_THAT(at[bert].wanted, ElementsAre(other));
}

TEST_F(Hubs, HubsThatAreAllSlowHaveLittleSentTwice) {
  constexpr int letters = 600;
  for (const ReplicaId hub : hubs) {
    at[hub].delay = 700ms;
  }
  for (int number = 0; number < letters; ++number) {
    send(anna, bert, std::to_string(number));
    run_for(100ms);
  }
  run_for(2s);
  EXPECT_EQ(std::set(at[bert].mail.begin(), at[bert].mail.end()).size(), letters);
  EXPECT_LT(at[bert].mail.size(), letters * 21 / 20);
  EXPECT_LE(at[bert].silent_hubs, 3);
  EXPECT_THAT(at[bert].wanted, IsEmpty());
}

TEST_F(Hubs, AnIdleHubThatHangsDoesNotKeepAStoppedReplicaInReach) {
  pause(hubs[2]);
  link(hubs[0], bert, Reach::none);
  link(hubs[1], bert, Reach::none);
  run_for(700ms);
  EXPECT_FALSE(at[anna].router->reaches(bert));
  EXPECT_FALSE(at[anna].router->is_untried(bert));
  EXPECT_TRUE(at[anna].router->reaches(replica(centers)));
}

TEST_F(Hubs, AKnockIsAnsweredForAWhileThoughTheHubsGiveAQuorum) {
  at[anna].router->knocked(bert);
  EXPECT_THAT(at[anna].wanted, ElementsAre(bert));
  EXPECT_TRUE(at[anna].router->wants_connection(bert));
  run_for(1min);
  EXPECT_FALSE(at[anna].router->wants_connection(bert));
}

TEST_F(Hubs, APeerIsUntriedFromTheirFailureUntilThereWasTimeToConnect) {
  EXPECT_FALSE(at[anna].router->is_untried(bert));
  std::ranges::for_each(hubs, [this](ReplicaId hub) { pause(hub); });
  send(anna, bert, "probe");
  run_for(250ms);
  for (; !at[anna].wanted.contains(bert); run_for(50ms)) {
    ASSERT_TRUE(at[anna].router->is_untried(bert));
    ASSERT_FALSE(at[anna].router->is_untried(hubs[0]));
  }
  run_for(1s);
  EXPECT_TRUE(at[anna].router->is_untried(bert));
  run_for(2s);
  EXPECT_FALSE(at[anna].router->is_untried(bert));
}

TEST_F(Hubs, OneThatIsSlowButNeverSilentIsPassedOverUntilItIsWell) {
  constexpr int letters = 600;
  at[hubs[0]].delay = 280ms;
  int late = 0;
  for (int number = 0; number < letters; ++number) {
    send(anna, bert, std::to_string(number));
    run_for(100ms);
    late += std::ranges::count(at[bert].mail, std::pair(anna, std::to_string(number))) == 0 ? 1 : 0;
  }
  EXPECT_LT(late, letters / 20);
  at[hubs[0]].delay = 1ms;
  run_for(10min);
  EXPECT_EQ(at[anna].router->first_hub(), hubs[0]);
}

TEST_F(Hubs, OnlyAHubSpeaksForOthersAndNoneForASibling) {
  wire::Relayed relayed;
  relayed.mutable_delivery()->set_envelope("forged");
  for (const auto& [carrier, author] : {std::pair(replica(centers), bert),
                                        {hubs[0], annas_sibling},
                                        {hubs[0], anna},
                                        {hubs[0], replica(centers + 1)}}) {
    relayed.mutable_delivery()->set_from(wire_name(author));
    EXPECT_FALSE(at[anna].router->receive(carrier, relayed));
  }
  EXPECT_THAT(at[anna].mail, IsEmpty());
  EXPECT_FALSE(at[anna].router->reaches(annas_sibling));
}

}  // namespace
}  // namespace tieline::node
