#include "round/paths.hpp"

#include <gtest/gtest.h>

#include <initializer_list>

namespace tieline::round {
namespace {

peer::Question question_with(std::initializer_list<double> slacks) {
  peer::Question question;
  for (const double slack : slacks) {
    question.mutable_newton()->add_path()->set_slack(slack);
  }
  return question;
}

peer::Question as_sent(SentPath& sent, const peer::Question& whole) {
  return sent.abridge(whole).value_or(whole);
}

TEST(Paths, OnlyNewMovesTravelAlsoAfterAStepBack) {
  SentPath sent;
  HeardPaths heard;
  std::uint64_t answer = 0;
  std::vector<int> moves_sent;
  for (const peer::Question& whole : {question_with({1, 2, 3, 4}), question_with({1, 2, 3, 4, 5}),
                                      question_with({1, 2, 3, 6, 7}), question_with({8}), question_with({8, 9})}) {
    const peer::Question question = as_sent(sent, whole);
    moves_sent.push_back(question.newton().path_size());
    const auto completed = heard.complete(question, ++answer);
    ASSERT_NE(completed, nullptr);
    EXPECT_EQ(completed->SerializeAsString(), whole.SerializeAsString());
    sent.answered(answer);
  }
  EXPECT_EQ(moves_sent, (std::vector{4, 1, 2, 1, 2}));
}

TEST(Paths, EachDrawContinuesItsOwnPath) {
  const auto draws = [](std::initializer_list<std::initializer_list<double>> paths) {
    peer::Question question;
    for (const auto& slacks : paths) {
      *question.mutable_draws()->add_draws() = question_with(slacks).newton();
    }
    return question;
  };
  SentPath sent;
  HeardPaths heard;
  std::uint64_t answer = 0;
  std::vector<int> moves_sent;
  for (const peer::Question& whole :
       {question_with({1, 2}), draws({{1, 2, 3}, {1, 4}}), draws({{1, 2, 5}, {1, 4, 6, 7}}),
        draws({{}, {1, 4, 6, 7, 8}}), question_with({1, 4, 6, 7, 8, 9})}) {
    const peer::Question question = as_sent(sent, whole);
    for (const peer::NewtonQuestion& draw : question.draws().draws()) {
      moves_sent.push_back(draw.path_size());
    }
    const auto completed = heard.complete(question, ++answer);
    ASSERT_NE(completed, nullptr);
    EXPECT_EQ(completed->SerializeAsString(), whole.SerializeAsString());
    sent.answered(answer);
  }
  EXPECT_EQ(moves_sent, (std::vector{3, 2, 1, 2, 0, 1}));
}

TEST(Paths, AReplicaThatLacksTheEarlierMovesDoesNotAnswer) {
  SentPath sent;
  HeardPaths heard;
  heard.complete(question_with({5, 6, 7, 8}), 2);
  as_sent(sent, question_with({1, 2, 3, 4}));
  sent.answered(1);
  EXPECT_EQ(heard.complete(as_sent(sent, question_with({1, 2, 3, 4, 5})), 3), nullptr);
}

}  // namespace
}  // namespace tieline::round
