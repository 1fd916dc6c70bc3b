// The audit finds what it is meant to find.

#include "privacy/audit/audit.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <bit>

#include "solver/continuation/path_code.hpp"
#include "solver/lanes/bit_stream.hpp"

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
    audit.inspect(envelope);
    return audit.findings();
  }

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

TEST_F(Forged, RoundedLists) {
  peer::RoundedFlows& flows = *response.mutable_answer()->mutable_path()->mutable_rounded_flows();
  *flows.mutable_flows() = solver::round_to(-30, std::array{0.5, 0.25});
  EXPECT_THAT(findings(), ElementsAre());
  flows.mutable_flows()->mutable_counts()->push_back('x');
  *flows.mutable_balancing() = solver::round_to(-30, std::array{load_mw / 100, -load_mw / 100});
  *flows.mutable_by_slack() = solver::round_to(-30, std::vector<double>(7));
  EXPECT_THAT(findings(), ElementsAre(HasSubstr("balancing: a marked value"), HasSubstr("by_slack: more entries"),
                                      HasSubstr("flows: bytes that are not counts")));
}

TEST_F(Forged, AListThatOutgrowsTheTies) {
  response.mutable_equivalent()->mutable_voltages()->Resize(5, 1);
  EXPECT_THAT(findings(), ElementsAre(HasSubstr("Equivalent.voltages: more entries")));
}

}  // namespace
}  // namespace tieline::privacy
