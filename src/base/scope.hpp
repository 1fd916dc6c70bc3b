#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/abandonment.hpp"
#include "base/malformed.hpp"
#include "base/ports.hpp"

namespace tieline {

/// Ties timers, computations and callbacks to the life of their owner. Once the scope is gone, queued work is skipped,
/// running work ends at its next long loop, and no callback runs.
class Scope {
 public:
  using Alive = std::shared_ptr<const std::atomic<bool>>;

  /// Hears why a computation could not use what it was given.
  using Refused = std::function<void(const std::string& flaw)>;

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

  /// Hands the result of `work` to `done`. `work` may outlive the scope, so it must own all that it uses. If it finds
  /// a message or a blob malformed, `refused` is called instead.
  template <typename Work, typename Done>
  void compute(Urgency urgency, Work work, Done done, Refused refused) const {
    struct Outcome {
      std::optional<std::invoke_result_t<Work>> result;
      std::optional<std::string> flaw;
    };
    auto outcome = std::make_shared<Outcome>();
    runtime_.compute(
        urgency,
        [alive = alive(), outcome, work = std::move(work)]() mutable {
          run_while_wanted(alive.get(), [&] { outcome->flaw = flaw_in([&] { outcome->result.emplace(work()); }); });
        },
        guard([outcome, done = std::move(done), refused = std::move(refused)]() mutable {
          outcome->flaw ? refused(*outcome->flaw) : done(std::move(*outcome->result));
        }));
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

}  // namespace tieline
