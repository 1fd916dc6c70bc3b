#include "round/paths.hpp"

#include <algorithm>
#include <utility>

namespace tieline::round {
namespace {

/// Many paths end with their first move.
constexpr int least_moves = 2;

}  // namespace

std::optional<peer::NewtonQuestion> SentPath::abridge(const peer::NewtonQuestion& question) {
  std::vector<std::string> moves;
  moves.reserve(question.path_size());
  for (const peer::Move& move : question.path()) {
    moves.push_back(move.SerializeAsString());
  }
  const auto shared = static_cast<int>(std::ranges::mismatch(moves, moves_).in1 - moves.begin());
  const bool kept = std::ssize(std::exchange(moves_, std::move(moves))) >= least_moves;
  if (!kept) {
    return std::nullopt;
  }
  peer::NewtonQuestion abridged = question;
  abridged.mutable_path()->DeleteSubrange(0, shared);
  abridged.set_continues(answer_);
  abridged.set_omitted_moves(shared);
  return abridged;
}

std::shared_ptr<const peer::Question> HeardPaths::complete(const peer::Question& question, std::uint64_t answer) {
  auto whole = std::make_shared<peer::Question>(question);
  peer::NewtonQuestion& newton = *whole->mutable_newton();
  if (newton.has_continues()) {
    const auto earlier = by_answer_.extract(newton.continues());
    if (!earlier || std::cmp_less(earlier.mapped()->newton().path_size(), newton.omitted_moves())) {
      return nullptr;
    }
    const auto& moves = earlier.mapped()->newton().path();
    newton.mutable_path()->Assign(moves.begin(), moves.begin() + static_cast<int>(newton.omitted_moves()));
    newton.mutable_path()->MergeFrom(question.newton().path());
    newton.clear_continues();
    newton.clear_omitted_moves();
  }
  if (newton.path_size() >= least_moves) {
    by_answer_[answer] = whole;
  }
  return whole;
}

}  // namespace tieline::round
