#include "solver/islands/head_start.hpp"

namespace tieline::solver {

class HeadStart::Early final : public SolveDriver {
 public:
  Early(std::shared_ptr<SolveDriver> outage, std::shared_ptr<const std::atomic<bool>> is_solved)
      : outage_(std::move(outage)), is_solved_(std::move(is_solved)) {}

  Step advance(const PerCenter<peer::Answer>& answers, AnswerId own_id) override {
    return *is_solved_ ? Step() : outage_->advance(answers, own_id);
  }

  [[nodiscard]] bool can_give_up() const override { return outage_->can_give_up(); }
  void give_up() override { outage_->give_up(); }

 private:
  std::shared_ptr<SolveDriver> outage_;
  std::shared_ptr<const std::atomic<bool>> is_solved_;
};

class HeadStart::Watched final : public SolveDriver {
 public:
  Watched(std::shared_ptr<SolveDriver> fast_path, std::shared_ptr<HeadStart> head_start)
      : fast_path_(std::move(fast_path)), head_start_(std::move(head_start)) {}

  Step advance(const PerCenter<peer::Answer>& answers, AnswerId own_id) override {
    Step step = fast_path_->advance(answers, own_id);
    auto& begun = head_start_->is_solved_;
    for (const peer::OutageResult& outage : step.finished.outages()) {
      if (const auto found = begun.find(OutageKey{outage.key()}); found != begun.end()) {
        found->second = true;
      }
    }
    for (std::shared_ptr<SolveDriver>& task : std::exchange(step.hard_tasks, {})) {
      if (const auto* outage = dynamic_cast<const OutageDriver*>(task.get()); outage == nullptr) {
        step.hard_tasks.push_back(head_start_->watch(std::move(task)));
      } else if (!begun.contains(outage->key())) {
        step.hard_tasks.push_back(std::move(task));
      }
    }
    return step;
  }

 private:
  std::shared_ptr<SolveDriver> fast_path_;
  std::shared_ptr<HeadStart> head_start_;
};

std::shared_ptr<SolveDriver> HeadStart::begin(std::shared_ptr<OutageDriver> outage) {
  std::shared_ptr<const std::atomic<bool>> is_solved(shared_from_this(), &is_solved_[outage->key()]);
  return std::make_shared<Early>(std::move(outage), std::move(is_solved));
}

std::shared_ptr<SolveDriver> HeadStart::watch(std::shared_ptr<SolveDriver> fast_path) {
  return std::make_shared<Watched>(std::move(fast_path), shared_from_this());
}

}  // namespace tieline::solver
