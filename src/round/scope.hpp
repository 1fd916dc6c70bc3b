#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/abandonment.hpp"
#include "base/ports.hpp"

namespace tieline::round {

/// Ties timers, computations and callbacks to the life of their owner. Once the scope is gone, queued work is skipped,
/// running work ends at its next long loop, and no callback runs.
class Scope {
 public:
  using Alive = std::shared_ptr<const std::atomic<bool>>;

  explicit Scope(Runtime& runtime) : runtime_(runtime) {}
  Scope(const Scope&) = delete;
  Scope& operator=(const Scope&) = delete;
  ~Scope() { *alive_ = false; }

  [[nodiscard]] Alive alive() const { return alive_; }

  template <typename Callback>
  [[nodiscard]] auto guard(Callback callback) const {
    return [alive = alive(), callback = std::move(callback)](auto&&... arguments) mutable {
      if (*alive) {
        callback(std::forward<decltype(arguments)>(arguments)...);
      }
    };
  }

  void after(Duration delay, Task task) const { runtime_.after(delay, guard(std::move(task))); }

  /// Hands the result of `work` to `done`. `work` may outlive the scope, so it must own all that it uses.
  template <typename Work, typename Done>
  void compute(Urgency urgency, Work work, Done done) const {
    auto result = std::make_shared<std::optional<std::invoke_result_t<Work>>>();
    runtime_.compute(
        urgency,
        [alive = alive(), result, work = std::move(work)]() mutable {
          run_while_wanted(alive.get(), [&] { result->emplace(work()); });
        },
        guard([result, done = std::move(done)]() mutable { done(std::move(**result)); }));
  }

 private:
  Runtime& runtime_;
  std::shared_ptr<std::atomic<bool>> alive_ = std::make_shared<std::atomic<bool>>(true);
};

/// A value that will be known later. The first one given stays.
template <typename Value>
class Later {
 public:
  using Pointer = std::shared_ptr<const Value>;
  using Waiter = std::function<void(const Pointer&)>;

  /// Null until it is known.
  [[nodiscard]] const Pointer& get() const { return value_; }
  Pointer release() { return std::move(value_); }

  /// True the first time only: the caller then starts whatever gives the value.
  bool claim() { return !std::exchange(claimed_, true) && !value_; }

  void when(Waiter waiter) {
    if (value_) {
      waiter(value_);
    } else {
      waiters_.push_back(std::move(waiter));
    }
  }

  void set(Pointer value) {
    if (value_ || !value) {
      return;
    }
    value_ = std::move(value);
    for (const Waiter& waiter : std::exchange(waiters_, {})) {
      waiter(value_);
    }
  }

 private:
  Pointer value_;
  std::vector<Waiter> waiters_;
  bool claimed_ = false;
};

template <typename Value>
std::shared_ptr<const Value> share(Value value) {
  return std::make_shared<const Value>(std::move(value));
}

}  // namespace tieline::round
