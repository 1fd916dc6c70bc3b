// A slip in a code, played by changing the flows in one center's answers on their way.

#include <numeric>

#include "round/federation.hpp"
#include "solver/codec/bit_stream.hpp"

namespace tieline::round::testing {
namespace {

constexpr CenterId misread{2};
/// A slip may be as large as it likes. One as small as this does not keep an outage from closing.
constexpr double slip_pu = 1e-5;

/// False if it has left the answer alone.
using Slip = std::function<bool(const peer::Question&, peer::Answer&)>;

bool slip_in_a_batch(const peer::Question& question, peer::Answer& answer) {
  if (!answer.has_batch() || answer.batch().lacks_earlier()) {
    return false;
  }
  std::vector<std::int64_t> counts(2 * question.batch().exponents().size());
  counts.front() = 1;
  solver::BitWriter slips;
  for (int outage = 0; outage < question.batch().keys_size(); ++outage) {
    slips.put_run(counts);
  }
  answer.mutable_batch()->set_corrections(
      solver::add_runs(answer.batch().corrections(), 1, slips.finish(), counts.size(), question.batch().keys_size()));
  return true;
}

bool slip_on_a_path(const peer::Question& question, peer::Answer& answer) {
  if (question.path().outage() == 0 || answer.path().flows().empty()) {
    return false;
  }
  peer::PathAnswer& path = *answer.mutable_path();
  path.set_flows(0, path.flows(0) + slip_pu);
  path.set_balanced_flows(0, path.balanced_flows(0) + slip_pu);
  return true;
}

class MisreadAnswer : public ::testing::TestWithParam<Slip> {
 protected:
  /// An outage that cuts off a whole center with the reference bus takes the general path.
  MisreadAnswer() {
    grid::Model model = federation.inputs().models().at(CenterId{1});
    model.grid.buses[model.grid.ties.front().bus].type = grid::BusType::reference;
    grid::Outage& outage = model.outages.back() = {.id = "all-ties"};
    outage.ties.resize(model.grid.ties.size());
    std::iota(outage.ties.begin(), outage.ties.end(), 0);
    federation.add_model(CenterId{1}, model);
  }

  /// For as long as `lasts` says so.
  void slip(std::function<bool()> lasts) {
    federation.peers().drop_if([this, lasts = std::move(lasts)](ReplicaId from, ReplicaId to, wire::PeerEnvelope sent) {
      if (sent.round().request().has_question()) {
        questions_[sent.round().request().nonce()] = sent.round().request().question();
      }
      if (from.center != misread || !sent.round().response().has_answer() || !lasts()) {
        return false;
      }
      peer::Response& response = *sent.mutable_round()->mutable_response();
      if (!GetParam()(questions_.at(response.nonce()), *response.mutable_answer())) {
        return false;
      }
      if (const peer::Question& question = questions_.at(response.nonce()); question.has_batch()) {
        has_slipped_in_a_batch = true;
      } else {
        slipped_outages.insert(question.path().outage());
      }
      federation.world().after(5ms, [=, this] { federation.peers().inject(from, to, sent); });
      return true;
    });
  }

  Federation federation{1, {.deadline = 2s}};
  bool has_slipped_in_a_batch = false;
  std::set<std::uint64_t> slipped_outages;  ///< On the general path.

 private:
  std::map<std::uint64_t, peer::Question> questions_;  ///< By nonce.
};

TEST_P(MisreadAnswer, IsSolvedAgain) {
  slip([this] { return federation.counted("answer_misread") == 0; });
  federation.publish(1);
  EXPECT_GT(federation.counted("batches_reopened"), 0);
}

// Shortly before the deadline a hard outage is given up, and then rests on no answer.
TEST_P(MisreadAnswer, IsNeverPublished) {
  slip([] { return true; });
  federation.submit_everywhere(1);
  const peer::Record outcome = federation.outcome(1);
  if (outcome.has_incomplete()) {
    return;
  }
  EXPECT_GT(federation.counted("answer_misread"), 0);
  EXPECT_FALSE(has_slipped_in_a_batch);
  federation.audit(1);
  std::set<std::uint64_t> undetermined;
  const peer::Assessment assessment = federation.assessment_at({misread, 0}, outcome.published());
  for (const peer::OutageResult& outage : assessment.outages()) {
    if (outage.no_solution() == peer::REASON_UNDETERMINED) {
      undetermined.insert(outage.key());
    }
  }
  EXPECT_EQ(undetermined, slipped_outages);
}

// Two manifests may have the same public results and rest on other answers, so equal assessments do not show this.
TEST(Seals, ThatRestOnAnotherManifestThanItsOwnersAreNeverPublished) {
  Federation federation(1, {.replicas = 1, .deadline = 2s});
  federation.peers().drop_if([&](ReplicaId from, ReplicaId to, wire::PeerEnvelope sent) {
    if (!sent.round().response().has_sealed()) {
      return false;
    }
    const auto& centers = federation.membership().centers;
    const auto owner = std::ranges::find(centers, to.center, &Center::id) - centers.begin();
    sent.mutable_round()->mutable_response()->mutable_sealed()->set_manifests(static_cast<int>(owner),
                                                                              Digest::of("another").bytes());
    federation.world().after(5ms, [=, &federation] { federation.peers().inject(from, to, sent); });
    return true;
  });
  federation.submit_everywhere(1);
  EXPECT_TRUE(federation.outcome(1).has_incomplete());
  EXPECT_GT(federation.counted("sealed_again"), 0);
}

INSTANTIATE_TEST_SUITE_P(Codes, MisreadAnswer, ::testing::Values(slip_in_a_batch, slip_on_a_path),
                         [](const auto& each) { return each.index == 0 ? "Batch" : "Path"; });

}  // namespace
}  // namespace tieline::round::testing
