// Attempts at a study that are lost to cuts, and messages that outlive their attempt.

#include "solver/side_by_side.hpp"
#include "study/studied_federation.hpp"

namespace tieline::study::testing {
namespace {

TEST(LostAttempt, PassesTheStudyOnFromAReplicaThatReachesOnlyAMinorityOfACenter) {
  StudiedFederation federation;
  const ReplicaId lone{third, 0};
  federation.world().partition(std::span(&asker, 1), std::vector<ReplicaId>{{second, 0}, {third, 1}, {third, 2}});
  federation.world().partition(std::span(&lone, 1), std::vector<ReplicaId>{{second, 1}, {second, 2}});
  EXPECT_TRUE(federation.run(of_all_outages(1)).is_done());
}

TEST(ABoundOnAnExport, IsRefusedInAStudy) {
  StudiedFederation federation;
  federation.allow_malformed();
  bool has_forged = false;
  federation.peers().drop_if([&](ReplicaId from, ReplicaId to, wire::PeerEnvelope envelope) {
    if (!has_forged && to.center == second && envelope.round().request().study().has_question()) {
      has_forged = true;
      peer::Request& request = *envelope.mutable_round()->mutable_request();
      request.set_nonce(request.nonce() + 1000);
      solver::for_each_question(*request.mutable_study()->mutable_question(), [](peer::Question& each) {
        if (each.has_path()) {
          each.mutable_path()->set_export_bound_pu(1);
        }
      });
      federation.peers().inject(from, to, envelope);
    }
    return false;
  });
  federation.run(of_all_outages(1));
  EXPECT_EQ(federation.counted("malformed_refused"), 1);
}

/// A study is done, and a hub delivers some of its requests to one delegate again.
class RepeatedRequests : public ::testing::Test {
 protected:
  static constexpr ReplicaId delegate{second, 1};

  RepeatedRequests() {
    federation.peers().drop_if([this](ReplicaId from, ReplicaId to, const wire::PeerEnvelope& envelope) {
      if (from == asker && to == delegate) {
        sent_.try_emplace(envelope.round().request().study().kind_case(), envelope);
      }
      return false;
    });
    EXPECT_TRUE(federation.run(of_all_outages(1)).is_done());
    federation.world().run_for(1s);
  }

  void repeat(peer::StudyRequest::KindCase kind) {
    federation.peers().inject(asker, delegate, sent_.at(kind));
    federation.world().run_for(30ms);
  }

  StudiedFederation federation;

 private:
  std::map<peer::StudyRequest::KindCase, wire::PeerEnvelope> sent_;
};

TEST_F(RepeatedRequests, DoNotMakeADelegateReadItsInputsTwice) {
  const std::uint64_t joined = federation.counted("study_joined");
  repeat(peer::StudyRequest::kJoin);
  EXPECT_EQ(federation.counted("study_joined"), joined);
}

TEST_F(RepeatedRequests, AreNotCalledMalformedAfterARestart) {
  federation.machine(delegate).crash();
  federation.machine(delegate).start();
  ASSERT_TRUE(federation.await_ready(30s));
  repeat(peer::StudyRequest::kJoin);
  repeat(peer::StudyRequest::kBase);
  EXPECT_EQ(federation.counted("malformed_refused"), 0);
}

}  // namespace
}  // namespace tieline::study::testing
