#include "privacy/audit/changes.hpp"

#include <algorithm>
#include <functional>

#include "solver/codec/path_code.hpp"

namespace tieline::privacy {

std::optional<std::vector<peer::Move>> Changes::whole_moves(const peer::PathQuestion& question) {
  std::vector<peer::Move> moves(question.moves().begin(), question.moves().end());
  Values before;
  if (!question.has_start() && !moves.empty() && moves.front().has_rounded_voltages()) {
    const auto earlier = move_boundaries_.find(question.after());
    if (earlier == move_boundaries_.end()) {
      return std::nullopt;
    }
    before = earlier->second;
  }
  for (peer::Move& move : moves) {
    solver::restore(move, before);
    before.assign(move.boundary().begin(), move.boundary().end());
    move_boundaries_[move.id()] = before;
  }
  return moves;
}

std::optional<peer::PathAnswer> Changes::whole_answer(const peer::PathQuestion& question, peer::PathAnswer answer) {
  const auto known = path_answers_.find(question.known_flows());
  const bool is_known = known != path_answers_.end();
  if (answer.rounded_flows().are_changes() && !is_known) {
    return std::nullopt;
  }
  solver::restore(answer, answer.rounded_flows().flows().size(),
                  is_known ? known->second : peer::PathAnswer::default_instance());
  path_answers_[solver::digest_of_flows(answer)] = answer;
  return answer;
}

std::optional<Changes::Lists> Changes::whole_boundaries(const peer::BatchQuestion& question, Lists sent) const {
  return added(boundaries_, question, std::move(sent));
}

std::optional<Changes::Lists> Changes::whole_corrections(const peer::BatchQuestion& question, const Lists& boundaries,
                                                         std::uint64_t answer, Lists sent) {
  std::optional<Lists> whole = added(corrections_, question, std::move(sent));
  for (const auto& [key, counts] : boundaries) {
    boundaries_[{answer, key}] = counts;
  }
  for (const auto& [key, counts] : whole.value_or(Lists{})) {
    corrections_[{answer, key}] = counts;
  }
  return whole;
}

std::optional<Changes::Lists> Changes::added(const Answered& earlier, const peer::BatchQuestion& question, Lists sent) {
  if (!question.has_after()) {
    return sent;
  }
  for (auto& [key, counts] : sent) {
    const auto before = earlier.find({question.after(), key});
    if (before == earlier.end() || before->second.size() != counts.size()) {
      return std::nullopt;
    }
    std::ranges::transform(counts, before->second, counts.begin(), std::plus{});
  }
  return sent;
}

}  // namespace tieline::privacy
