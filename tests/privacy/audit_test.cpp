// The audit finds what it is meant to find.

#include "privacy/audit/audit.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <bit>
#include <cmath>

#include "solver/codec/bit_stream.hpp"
#include "solver/codec/boundary_code.hpp"
#include "solver/codec/path_code.hpp"

namespace tieline::privacy {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

template <typename Word>
std::string bytes_of(Word word) {
  const auto bytes = std::bit_cast<std::array<char, sizeof word>>(word);
  return {bytes.begin(), bytes.end()};
}

class Forged : public ::testing::Test {
 protected:
  Forged() {
    marks.plant_value(load_mw);
    marks.plant_value(x_pu);
  }

  std::set<std::string> findings() {
    Audit audit(marks, {.centers = 3, .replicas = 3, .ties = 4, .halves = 2, .outages = 2});
    wire::PeerEnvelope asking;
    asking.mutable_round()->mutable_request()->mutable_question()->mutable_batch()->set_exponents("\x14");
    asking.mutable_round()->mutable_request()->mutable_question()->mutable_batch()->add_keys(1);
    audit.inspect(asking);
    for (const wire::PeerEnvelope& each : earlier) {
      audit.inspect(each);
    }
    audit.inspect(envelope);
    return audit.findings();
  }

  peer::Question& ask() { return *earlier.emplace_back().mutable_round()->mutable_request()->mutable_question(); }

  std::vector<wire::PeerEnvelope> earlier;
  Marks marks;
  std::int32_t bus = marks.plant_integer(1'717'000'042);
  double load_mw = 37;
  double x_pu = 0.02;
  wire::PeerEnvelope envelope;
  peer::Response& response = *envelope.mutable_round()->mutable_response();
};

TEST_F(Forged, NumbersOfEveryType) {
  peer::Equivalent& equivalent = *response.mutable_equivalent();
  equivalent.add_flows(-load_mw / 100);
  equivalent.add_voltages(bus);
  equivalent.add_admittances_pu(static_cast<float>(x_pu));
  equivalent.add_admittances_pu(static_cast<float>(load_mw));
  equivalent.mutable_scope()->add_dead_ties(bus);
  equivalent.mutable_jacobian()->set_id(std::bit_cast<std::uint64_t>(x_pu));
  EXPECT_THAT(findings(), ElementsAre("Equivalent.admittances_pu: a marked value", "Equivalent.flows: a marked value",
                                      "Equivalent.voltages: a marked value", "Jacobian.id: a marked value",
                                      "Scope.dead_ties: a marked value"));
}

TEST_F(Forged, AUnitsHeadroomOverItsPmax) {
  grid::Generator unit{.pg_mw = 122, .pmax_mw = 212};
  marks.plant_value(unit.pg_mw);
  marks.plant_value(unit.pmax_mw);
  marks.derive_from(unit);
  const double share = (unit.pmax_mw - unit.pg_mw) / unit.pmax_mw;
  peer::Equivalent& equivalent = *response.mutable_equivalent();
  equivalent.mutable_slack_range()->set_most(0.25);
  EXPECT_THAT(findings(), ElementsAre());
  equivalent.set_slack(share);
  equivalent.mutable_slack_range()->set_most(static_cast<float>(share));
  EXPECT_THAT(findings(), ElementsAre("Equivalent.slack: a marked value", HasSubstr("slack_range: more bits")));
}

TEST_F(Forged, ACloseEndOfTheSlackThatNobodyAskedFor) {
  peer::SlackRange& range = *response.mutable_answer()->mutable_path()->mutable_slack_range();
  range.set_most(0.3125);
  EXPECT_THAT(findings(), ElementsAre(HasSubstr("PathAnswer.slack_range: more bits")));
  ask().mutable_path()->set_slack_end(0.25);
  EXPECT_THAT(findings(), ElementsAre());
  range.set_most(0.3);
  EXPECT_THAT(findings(), ElementsAre(HasSubstr("PathAnswer.slack_range: more bits")));
}

TEST_F(Forged, ACloseBoundOnAnExport) {
  ask().mutable_path()->set_export_bound_pu(-63.0 / 16);
  EXPECT_THAT(findings(), ElementsAre());
  ask().mutable_path()->set_export_bound_pu(-65.0 / 16);
  EXPECT_THAT(findings(), ElementsAre(HasSubstr("PathQuestion.export_bound_pu: more bits")));
}

TEST_F(Forged, MarksInsideADigest) {
  peer::Scope varint;
  varint.set_whole_island(bus);
  for (const std::string& hidden : {std::string("MARKED-7"), std::to_string(bus), fmt::format("{:.4f}", load_mw),
                                    bytes_of(x_pu), bytes_of(bus) + bytes_of(bus), varint.SerializeAsString()}) {
    response.mutable_sealed()->set_seal(fmt::format("xyz{}{}", hidden, std::string(29 - hidden.size(), 'x')));
    EXPECT_THAT(findings(), ElementsAre("Sealed.seal: a marked value")) << hidden;
  }
}

TEST_F(Forged, BytesThatNothingExplains) {
  solver::BitWriter writer;
  writer.put_run(std::array<std::int64_t, 2>{5, -3});
  response.mutable_answer()->mutable_batch()->set_corrections(writer.finish());
  EXPECT_THAT(findings(), ElementsAre());
  response.mutable_answer()->mutable_batch()->mutable_corrections()->push_back('x');
  response.mutable_stamp()->set_pin("short");
  peer::Response::GetReflection()->MutableUnknownFields(&response)->AddVarint(1000, 1);
  EXPECT_THAT(findings(),
              ElementsAre(HasSubstr("not tie flows"), HasSubstr("no digest"), HasSubstr("outside the schema")));
}

TEST_F(Forged, BytesInAQuestionThatIsPutAgain) {
  peer::BatchQuestion& batch =
      *envelope.mutable_round()->mutable_request()->add_repeats()->mutable_question()->mutable_batch();
  batch.set_exponents("\x14");
  EXPECT_THAT(findings(), ElementsAre());
  batch.set_boundaries("MARKED-7");
  batch.add_assumed()->set_flows(std::string(100, 'x'));
  EXPECT_THAT(findings(), ElementsAre(HasSubstr("belong to no outage"), HasSubstr("not tie flows")));
}

TEST_F(Forged, RoundedLists) {
  peer::RoundedFlows& flows = *response.mutable_answer()->mutable_path()->mutable_rounded_flows();
  *flows.mutable_flows() = solver::round_to(-30, std::array{0.5, 0.25});
  *flows.mutable_balancing() = *flows.mutable_by_slack() = flows.flows();
  EXPECT_THAT(findings(), ElementsAre());
  flows.mutable_flows()->mutable_counts()->push_back('x');
  *flows.mutable_balancing() = solver::round_to(-30, std::array{load_mw / 100, -load_mw / 100});
  *flows.mutable_by_slack() = solver::round_to(-30, std::vector<double>(5));
  EXPECT_THAT(findings(),
              ElementsAre(HasSubstr("unlike lengths"), HasSubstr("balancing: a marked value"),
                          HasSubstr("by_slack: more entries"), HasSubstr("flows: bytes that are not counts")));
}

TEST_F(Forged, PathFlowsThatAddUpToMarks) {
  const std::array before{0.5, 0.25};
  peer::PathAnswer& answer = *response.mutable_answer()->mutable_path();
  peer::RoundedFlows& flows = *answer.mutable_rounded_flows();
  *flows.mutable_flows() = *flows.mutable_balancing() = *flows.mutable_by_slack() = solver::round_to(-30, before);
  earlier.push_back(envelope);
  peer::PathAnswer known = answer;
  solver::restore(known, before.size(), {});

  flows.set_are_changes(true);
  *flows.mutable_flows() = solver::round_to(-30, std::array{load_mw / 100, -load_mw / 100}, before);
  EXPECT_THAT(findings(), ElementsAre(HasSubstr("has not crossed")));
  ask().mutable_path()->set_known_flows(solver::digest_of_flows(known));
  EXPECT_THAT(findings(), ElementsAre("RoundedFlows.flows: a marked value"));
}

TEST_F(Forged, MovesThatAddUpToMarks) {
  const std::array before{0.5, 0.25};
  const auto add_move = [](peer::PathQuestion& question, const peer::Rounded& voltages) {
    peer::Move& move = *question.add_moves();
    move.set_id(question.after() + 1);
    move.mutable_boundary()->Resize(2, 0);
    *move.mutable_rounded_voltages() = voltages;
  };
  peer::PathQuestion& first = *ask().mutable_path();
  first.mutable_start();
  add_move(first, solver::round_to(-30, before));
  EXPECT_THAT(findings(), ElementsAre());
  peer::PathQuestion& second = *ask().mutable_path();
  second.set_after(1);
  add_move(second, solver::round_to(-30, std::array{load_mw / 100, -load_mw / 100}, before));
  EXPECT_THAT(findings(), ElementsAre("Move.rounded_voltages: a marked value"));
}

TEST_F(Forged, ABatchWhoseChangesAddUpToMarks) {
  const auto exchange = [&](std::int64_t count) -> peer::BatchQuestion& {
    peer::BatchQuestion& question = *ask().mutable_batch();
    question.set_exponents("\x28");
    question.add_keys(1);
    const std::vector<double> boundary{std::ldexp(static_cast<double>(count), -0x28), 0, 0};
    question.set_boundaries(solver::BoundaryGrid(question.exponents()).pack(boundary));
    question.add_sizes(question.boundaries().size());
    solver::BitWriter writer;
    writer.put_run(std::array<std::int64_t, 2>{count, 0});
    response.mutable_answer()->set_id(7);
    response.mutable_answer()->mutable_batch()->set_corrections(writer.finish());
    return question;
  };
  exchange(1000);
  EXPECT_THAT(findings(), ElementsAre());
  earlier.push_back(envelope);
  exchange(bus - 1000).set_after(7);
  EXPECT_THAT(findings(),
              ElementsAre("BatchAnswer.corrections: a marked value", "BatchQuestion.boundaries: a marked value"));
}

TEST_F(Forged, AListThatOutgrowsTheTies) {
  response.mutable_equivalent()->mutable_voltages()->Resize(5, 1);
  EXPECT_THAT(findings(), ElementsAre(HasSubstr("Equivalent.voltages: more entries")));
}

}  // namespace
}  // namespace tieline::privacy
