#include "solver/results/packed_results.hpp"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include "solver/results/results.hpp"

namespace tieline::solver {
namespace {

template <typename Message>
Message from_text(const std::string& text) {
  Message message;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message));
  return message;
}

const std::string ties = R"(
    ties { id: 3 from_center: 2 to_center: 1 p_from_mw: 100.51234567890123 q_from_mvar: -3 p_to_mw: -100 q_to_mvar: 2.25
           mismatch_pu: 6.251234567890123e-7 from_closed: true to_closed: true energised: true base_limit_mva: 120.1
           outage_limit_mva: 150.3 }
    ties { id: 9 from_center: 1 to_center: 2 to_closed: true })";

peer::Assessment an_assessment() {
  return from_text<peer::Assessment>(ties + R"(
    snapshot: 7 max_tie_mismatch_pu: 1e-7 islands { members { center: 1 } ties: [3, 9] }
    outages { key: 40 center: 1 islanding: true connected: false max_tie_mismatch_pu: 1.234567e-5 rotation_rad: 0.1 }
    outages { key: 50 center: 1 no_solution: REASON_COLLAPSE margin: 0.7 rotation_rad: -0.3 }
    outages { key: 0 center: 2 connected: true }
    outages { key: 30 center: 2 overloaded_ties: 3 rotations { island: 1 rotation_rad: 0.2 } })");
}

TEST(PackedResults, AnAssessmentComesBackWithTheRotationsFromTheStates) {
  std::string states = from_text<center::OutageStates>("states { key: 40 island: 1 }").SerializeAsString();
  const auto [stored, roster] = pack(an_assessment(), states);
  EXPECT_EQ(roster_of(*stored.content), roster.digest.bytes());
  peer::Assessment back;
  unpack(*stored.content, *roster.content, back);
  const StateIndex index(std::make_shared<const std::string>(states), back.outages());
  for (int position = 0; position < back.outages_size(); ++position) {
    *back.mutable_outages(position) = index.with_rotation(back, position);
  }
  EXPECT_EQ(back.DebugString(), an_assessment().DebugString());
  EXPECT_EQ(index.find(OutageKey{40})->size(), 1);
  EXPECT_EQ(index.find(OutageKey{0})->size(), 0);
  EXPECT_THROW(unpack(*stored.content, "", back), std::runtime_error);
}

TEST(PackedResults, SolutionsWithTheSameOutagesShareTheirRoster) {
  peer::Assessment next = an_assessment();
  next.set_snapshot(8);
  next.mutable_outages(0)->set_no_solution(peer::REASON_SHORTFALL);
  std::string states;
  EXPECT_EQ(pack(next, states).roster.digest, pack(an_assessment(), states).roster.digest);
}

TEST(PackedResults, AnAreasResultsComeBackWithTheTiesFromTheAssessment) {
  auto results = from_text<center::AreaResults>(R"(
    islands { buses: 0 state { vm: [1.04, 0.99] va: [-1.2345678901234567e-9, 0.3] modes: "\001" slack: 0.1 } }
    islands { island: 5 buses: 1 }
    islands { island: 6 buses: 2 state { vm: 1.01 va: 0 } }
    findings: "kept as it is")");
  results.set_base_result(
      stable_bytes(from_text<peer::BaseResult>(ties + "islands { members { center: 1 pieces: 0 } ties: [3, 9] }")));
  center::AreaResults back;
  unpack(*pack(results).content, an_assessment(), back);
  EXPECT_EQ(back.DebugString(), results.DebugString());
}

}  // namespace
}  // namespace tieline::solver
