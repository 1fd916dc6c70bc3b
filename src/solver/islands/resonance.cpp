#include "solver/islands/resonance.hpp"

#include <algorithm>
#include <map>

#include "base/malformed.hpp"

namespace tieline::solver {
namespace {

using grid::LoopIteration;
using Phasors = LoopIteration::Phasors;
using Numbers = google::protobuf::RepeatedField<double>;

void append(std::span<const std::complex<double>> phasors, Numbers& numbers) {
  for (const std::complex<double> phasor : phasors) {
    numbers.Add(phasor.real());
    numbers.Add(phasor.imag());
  }
}

Phasors phasors_of(const Numbers& numbers, std::size_t count) {
  require(numbers.size() == 2 * count, "a step of the search for loops has a phasor for every half");
  Phasors phasors;
  for (int index = 0; index < numbers.size(); index += 2) {
    phasors.emplace_back(numbers[index], numbers[index + 1]);
  }
  return phasors;
}

PerCenter<std::vector<int>> x_nodes_of(const PerCenter<peer::Outline>& outlines) {
  std::map<std::uint32_t, int> of_tie;
  PerCenter<std::vector<int>> x_nodes;
  for (const auto& [center, outline] : outlines) {
    std::vector<int>& own = x_nodes[center];
    for (const peer::Half& half : outline.halves()) {
      own.push_back(of_tie.try_emplace(half.id(), of_tie.size()).first->second);
    }
  }
  return x_nodes;
}

}  // namespace

peer::LoopAnswer answer_loop(const LoopIteration& iteration, int halves, const peer::LoopQuestion& question) {
  require(question.steps() <= LoopIteration::most_steps, "the search for loops has few steps");
  const int steps = static_cast<int>(question.steps());
  const LoopIteration::Progress progress = iteration.after(steps, phasors_of(question.voltages(), steps * halves));
  peer::LoopAnswer answer;
  if (steps == 0) {
    append(iteration.reduced_admittances(), *answer.mutable_admittances());
  }
  append(progress.injections, *answer.mutable_injections());
  answer.set_has_faded(progress.has_faded);
  answer.set_resonates(steps == LoopIteration::most_steps && progress.resonates);
  return answer;
}

Task<std::vector<CenterId>> find_resonance(Channel& channel, const PerCenter<peer::Outline>& outlines) {
  std::vector<CenterId> found;
  if (std::ranges::none_of(outlines, [](const auto& each) { return each.second.may_resonate(); })) {
    co_return found;
  }
  const PerCenter<std::vector<int>> x_nodes = x_nodes_of(outlines);
  grid::JoinedAreas joined;
  PerCenter<peer::LoopQuestion> questions;
  for (int step = 0;; ++step) {
    for (const auto& [center, own] : x_nodes) {
      questions[center].set_steps(step);
      *channel.questions[center].mutable_loop() = questions[center];
    }
    co_await channel.exchange();
    bool have_all_faded = true;
    for (const auto& [center, own] : x_nodes) {
      const peer::LoopAnswer& answer = channel.answers->at(center).loop();
      if (step == 0) {
        joined.add_admittances(own, phasors_of(answer.admittances(), own.size() * own.size()));
      }
      joined.inject(own, phasors_of(answer.injections(), own.size()));
      have_all_faded = have_all_faded && answer.has_faded();
      if (answer.resonates() && outlines.at(center).may_resonate()) {
        found.push_back(center);
      }
    }
    if (have_all_faded || step == LoopIteration::most_steps) {
      co_return found;
    }
    const Phasors voltages = joined.solve();
    for (const auto& [center, own] : x_nodes) {
      for (const int node : own) {
        append({&voltages[node], 1}, *questions[center].mutable_voltages());
      }
    }
  }
}

}  // namespace tieline::solver
