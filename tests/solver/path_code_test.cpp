// What an outage of a large island sends, and the budget for it.

#include "solver/codec/path_code.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <numeric>
#include <random>

#include "base/malformed.hpp"
#include "solver/area/jacobian.hpp"
#include "solver/continuation/coordinator.hpp"
#include "solver_support/federation.hpp"
#include "synth/synth.hpp"

namespace tieline::solver::testing {
namespace {

using ::testing::DoubleNear;
using ::testing::Pointwise;

constexpr int rows = 200;

/// The same for each `moved`, but for up to that much.
peer::PathAnswer answer_after(double moved) {
  std::minstd_rand random;  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto next = [&] { return std::uniform_real_distribution(-1.0, 1.0)(random); };
  peer::PathAnswer answer;
  for (int row = 0; row < rows; ++row) {
    const double flow = 5 * next();
    answer.add_flows(flow + moved * next());
    answer.add_balanced_flows(answer.flows(row) + 1e-7 * next());
    answer.add_by_slack(static_cast<float>(30 * next() * (1 + moved)));
  }
  return answer;
}

/// Gives its bytes. The area has answered `areas_last` before, and the driver `held` is replaced.
std::size_t send(peer::PathAnswer answer, const peer::PathAnswer& areas_last, peer::PathAnswer& held) {
  shorten(answer, areas_last, digest_of_flows(held));
  const std::size_t bytes = answer.ByteSizeLong();
  restore(answer, rows, held);
  held = answer;
  return bytes;
}

TEST(PathCode, RefusesASizeThatItsCodeCannotHoldBeforeItTakesTheMemory) {
  const std::vector<double> zeros(rows);
  peer::PathQuestion question;
  *question.mutable_rounded_tangent() = round_to(0, zeros);
  EXPECT_EQ(restore(question.rounded_tangent(), rows), zeros);
  question.mutable_rounded_tangent()->set_size(1 << 20);
  EXPECT_THROW(restore(question), Malformed);
}

TEST(PathCode, RefusesCountsThatAreCutShort) {
  const peer::Rounded sound = round_to(0, std::vector(rows, 1000.0));
  peer::Rounded cut = sound;
  cut.mutable_counts()->pop_back();
  EXPECT_THROW(restore(cut, rows), Malformed);
}

TEST(PathCode, AnAnswerReadsTheSameWhateverEitherSideHeldBefore) {
  const peer::PathAnswer first = answer_after(0);
  const peer::PathAnswer second = answer_after(1e-4);
  peer::PathAnswer whole;
  const std::size_t whole_bytes = send(second, {}, whole);
  EXPECT_THAT(whole.flows(), Pointwise(DoubleNear(1e-9), second.flows()));
  EXPECT_THAT(whole.balanced_flows(), Pointwise(DoubleNear(1e-9), second.balanced_flows()));

  peer::PathAnswer held;
  send(first, {}, held);
  peer::PathAnswer from_sibling = held;
  EXPECT_LT(send(second, first, held), 0.6 * static_cast<double>(whole_bytes));
  EXPECT_EQ(held.SerializeAsString(), whole.SerializeAsString());
  send(second, answer_after(1e-8), from_sibling);
  EXPECT_EQ(from_sibling.SerializeAsString(), whole.SerializeAsString());
}

TEST(PathCode, WildValuesTravelAsTheyAre) {
  for (const double wild : {1e300, std::numeric_limits<double>::infinity(), std::nan("")}) {
    peer::PathAnswer answer = answer_after(0);
    answer.set_flows(3, wild);
    peer::PathAnswer held;
    send(answer, {}, held);
    EXPECT_EQ(held.SerializeAsString(), answer.SerializeAsString());
    send(answer_after(0), answer, held);
    EXPECT_THAT(held.flows(), Pointwise(DoubleNear(1e-9), answer_after(0).flows()));

    const std::vector<double> before{wild, 1, 0, 0};
    const std::vector<double> boundary{0.25, 1.5, 0.1, 0.3};
    peer::Move move;
    move.mutable_boundary()->Assign(boundary.begin(), boundary.end());
    shorten(move, -30, before);
    restore(move, before);
    EXPECT_THAT(move.boundary(), ::testing::ElementsAreArray(boundary));
  }
}

TEST(PathCode, AnExchangeTakesHalfTheBytesOfItsVoltagesAndFlowsAsDoubles) {
  synth::Options options;
  options.areas = 4;
  options.buses = 2000;
  options.ties = 200;
  options.contingencies = 20;
  const synth::Study study = synth::make_study(options);
  std::size_t branch_test_bytes = 0;  // These are Jacobians.
  std::size_t asked_rows = 0;
  const Tap tap = [&](CenterId, const peer::Question& question, const peer::Answer& answer) {
    for (int index = 0; index < answer.several().each_size(); ++index) {
      tap({}, question.several().each(index), answer.several().each(index));
    }
    for (const peer::Blend& blend : answer.path().blends()) {
      branch_test_bytes += question.path().outage() != 0 ? blend.ByteSizeLong() : 0;
    }
    branch_test_bytes += question.path().outage() != 0 ? answer.path().ends().ByteSizeLong() : 0;
    const bool is_point = question.path().outage() != 0 && !question.path().tests_branch();
    asked_rows += is_point ? answer.path().rounded_flows().flows().size() : 0;
  };
  const auto run = Federation(study.grid, study.outages, {.lanes = false, .tap = &tap}).solve();
  Cost sum;
  for (const auto& [id, cost] : run->hard_outages) {
    sum += cost;
  }
  // Each row of a point has a voltage, a flow, a balanced flow and a slope. The links' bytes must fit in as well.
  EXPECT_LT(sum.bytes - branch_test_bytes, asked_rows * 4 * sizeof(double) / 2);
}

/// Of two areas that are stiff sources at every X-node, to a driver that would go on asking.
std::int64_t bytes_until_spent(std::int64_t most_bytes) {
  Parties::Party party{.x_nodes = std::vector<int>(rows / 2)};
  std::iota(party.x_nodes.begin(), party.x_nodes.end(), 0);
  Parties parties{.others = {party, party}, .x_count = rows / 2};
  parties.others[1].center = CenterId{1};
  const auto shared = std::make_shared<const Parties>(parties);
  const auto unknown = std::make_shared<const Equivalent>();
  const Position start{.boundary = std::vector<double>(rows + 2, 1),
                       .condition = std::make_shared<const Equivalents>(shared, EquivalentList(2, unknown), nullptr)};
  Script<bool> script;
  const Work most{.cpu_us = std::numeric_limits<std::int64_t>::max(), .bytes = most_bytes};
  Coordinator coordinator(script.channel, shared, OutageKey{1}, most);
  coordinator.set_budget(1000);
  const auto ask_on = [&]() -> Task<bool> {
    CheckedPoint last = co_await coordinator.check(start);
    while (coordinator.has_budget()) {
      last = co_await coordinator.check(last->at);
    }
    const CheckedPoint refused = co_await coordinator.check(last->at);
    const CheckedPoint concluded = co_await coordinator.conclude(last);
    co_return !refused && concluded && coordinator.was_cut_short();
  };
  std::int64_t bytes = 0;
  PerCenter<peer::Answer> answers;
  std::optional<bool> has_concluded;
  while (!(has_concluded = script.advance(answers, std::cref(ask_on)))) {
    for (const auto& [center, question] : std::exchange(script.channel.questions, {})) {
      peer::PathAnswer& answer = *answers[center].mutable_path() = answer_after(0);
      if (question.path().known_jacobian() == 0) {
        Matrix jacobian(rows, rows + 1);
        for (int row = 0; row < rows; ++row) {
          jacobian[row][row] = 1;
        }
        *answer.mutable_jacobian() = pack(jacobian);
      }
      bytes += static_cast<std::int64_t>(question.ByteSizeLong() + answers[center].ByteSizeLong());
    }
  }
  EXPECT_TRUE(*has_concluded);
  return bytes;
}

TEST(Budget, ACoordinatorStopsAtItsOutagesBytesAndStillConcludes) {
  EXPECT_THAT(bytes_until_spent(1'000'000), ::testing::AllOf(::testing::Gt(1'000'000), ::testing::Le(1'050'000)));
}

}  // namespace
}  // namespace tieline::solver::testing
