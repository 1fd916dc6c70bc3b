#include "solver_support/bill.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace tieline::solver::testing {

void Bill::add_step(std::optional<CenterId> asker, double cpu_ms) {
  const std::scoped_lock lock(mutex_);
  (asker ? owners_[*asker] : base_.emplace_back()).cpu_ms += cpu_ms;
}

void Bill::add_answer(std::optional<CenterId> asker, CenterId answerer, const peer::Question& question,
                      const peer::Answer& answer, double cpu_ms) {
  const auto add_to = [&](Account& account) {
    ++account.messages;
    account.question_bytes += question.ByteSizeLong();
    account.answer_bytes += answer.ByteSizeLong();
    account.longest_answer_ms = std::max(account.longest_answer_ms, cpu_ms);
  };
  const std::scoped_lock lock(mutex_);
  add_to(asker ? owners_[*asker] : base_.back());
  if (asker) {
    add_to(answerers_[answerer]);
    answerers_[answerer].cpu_ms += cpu_ms;
  }
}

void Bill::add_reduction(CenterId owner, double cpu_ms) {
  const std::scoped_lock lock(mutex_);
  reductions_ms_[owner] += cpu_ms;
}

void Bill::print() const {
  constexpr std::size_t most_answerers = 5;
  const auto print_line = [](std::string_view name, const Account& account) {
    fmt::print("    {:<32} {:9.1f} ms CPU {:6} questions {:8.3f} MB, answered with {:8.3f} MB in at most {:7.1f} ms\n",
               name, account.cpu_ms, account.messages, static_cast<double>(account.question_bytes) / 1e6,
               static_cast<double>(account.answer_bytes) / 1e6, account.longest_answer_ms);
  };
  const std::scoped_lock lock(mutex_);
  for (std::size_t step = 0; step < base_.size(); ++step) {
    print_line(fmt::format("combiner's step {}", step + 1), base_[step]);
  }
  for (const auto& [center, account] : owners_) {
    print_line(fmt::format("owner {}, after {:.0f} ms to reduce", raw(center), reductions_ms_.at(center)), account);
  }
  std::vector<std::pair<CenterId, Account>> busiest(answerers_.begin(), answerers_.end());
  std::ranges::sort(busiest, std::greater{}, [](const auto& each) { return each.second.cpu_ms; });
  for (const auto& [center, account] : std::span(busiest).first(std::min(busiest.size(), most_answerers))) {
    print_line(fmt::format("answerer {}", raw(center)), account);
  }
}

}  // namespace tieline::solver::testing
