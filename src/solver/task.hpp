#pragma once

// The ladder is a long chain of "try this, else that", each part of which waits for answers. Coroutines let it be
// written in that order while a driver still only takes answers and returns questions.

#include <coroutine>
#include <optional>
#include <utility>

#include "base/check.hpp"
#include "solver/solver.hpp"

namespace tieline::solver {

/// Starts when it is awaited, and its caller goes on when it returns. Neither resumes the other: each names the one
/// that is next and returns to the loop in `Script`. Symmetric transfer would need tail calls, which
/// sanitizers and unoptimised builds do not make, and then the stack grows with every call.
template <typename Value>
class [[nodiscard]] Task {
 public:
  struct Promise;
  using promise_type = Promise;
  using Handle = std::coroutine_handle<Promise>;

  struct ResumeCaller : std::suspend_always {
    void await_suspend(Handle done) noexcept { *done.promise().next = done.promise().caller; }
  };

  struct Promise {
    std::optional<Value> value;
    std::coroutine_handle<> caller;
    std::coroutine_handle<>* next = nullptr;

    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    ResumeCaller final_suspend() noexcept { return {}; }
    void return_value(Value result) { value = std::move(result); }
    void unhandled_exception() { throw; }
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&&) = delete;
  ~Task() {
    if (handle_) {
      handle_.destroy();
    }
  }

  [[nodiscard]] bool is_done() const { return handle_.done(); }
  /// Makes it the `next` to run.
  void start(std::coroutine_handle<>& next) {
    next = handle_;
    handle_.promise().next = &next;
  }

  bool await_ready() { return false; }
  template <typename CallersPromise>
  void await_suspend(std::coroutine_handle<CallersPromise> caller) {
    handle_.promise().caller = caller;
    start(*caller.promise().next);
  }
  Value await_resume() { return std::move(*handle_.promise().value); }

 private:
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

/// Awaiting it sends `questions` and comes back with `answers`, which last until it is awaited again.
struct Channel {
  PerCenter<peer::Question> questions;
  const PerCenter<peer::Answer>* answers = nullptr;
  AnswerId own_id{};
  std::coroutine_handle<> waiting;

  struct Wait {
    Channel* channel;

    [[nodiscard]] bool await_ready() const { return channel->questions.empty(); }
    void await_suspend(std::coroutine_handle<> caller) const { channel->waiting = caller; }
    void await_resume() const {}
  };

  struct Pause : Wait {
    [[nodiscard]] static bool await_ready() { return false; }
  };

  Wait exchange() { return {this}; }
  /// Lets one exchange of the jobs beside this one pass. If none of them asks, it never comes back.
  Pause pause() { return {{this}}; }
};

/// Runs a coroutine from one exchange on its channel to the next.
template <typename Value>
class Script {
 public:
  Channel channel;

  /// `make_task` is called the first time. Afterwards there is a result, or the channel has questions.
  template <typename MakeTask>
  std::optional<Value> advance(const PerCenter<peer::Answer>& answers, MakeTask make_task) {
    if (task_) {
      check(!task_->is_done(), "a finished script is left alone");
      next_ = channel.waiting;
    } else {
      task_.emplace(make_task()).start(next_);
    }
    channel.answers = &answers;
    while (next_) {
      std::exchange(next_, {}).resume();
    }
    return task_->is_done() ? std::optional(task_->await_resume()) : std::nullopt;
  }

 private:
  std::coroutine_handle<> next_;
  std::optional<Task<Value>> task_;
};

/// A driver whose whole work is one coroutine, which returns the last step.
class ScriptedDriver : public SolveDriver {
 public:
  Step advance(const PerCenter<peer::Answer>& answers, AnswerId own_id) final {
    script_.channel.own_id = own_id;
    std::optional<Step> last = script_.advance(answers, [this] { return script(script_.channel); });
    return last ? std::move(*last) : Step{std::exchange(script_.channel.questions, {})};
  }

 private:
  virtual Task<Step> script(Channel& channel) = 0;

  Script<Step> script_;
};

}  // namespace tieline::solver
