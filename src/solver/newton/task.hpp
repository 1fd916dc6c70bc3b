#pragma once

// The ladder is a long chain of "try this, else that", each part of which waits for answers. Coroutines let it be
// written in that order while a conductor still only takes answers and returns questions.

#include <coroutine>
#include <optional>
#include <utility>

#include "base/check.hpp"
#include "solver/solver.hpp"

namespace tieline::solver {

/// Starts when it is awaited, and resumes its caller when it returns.
template <typename Value>
class [[nodiscard]] Task {
 public:
  struct Promise;
  using promise_type = Promise;
  using Handle = std::coroutine_handle<Promise>;

  struct ResumeCaller : std::suspend_always {
    std::coroutine_handle<> await_suspend(Handle done) noexcept { return done.promise().caller; }
  };

  struct Promise {
    std::optional<Value> value;
    std::coroutine_handle<> caller = std::noop_coroutine();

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

  [[nodiscard]] Handle handle() const { return handle_; }

  bool await_ready() { return false; }
  Handle await_suspend(std::coroutine_handle<> caller) {
    handle_.promise().caller = caller;
    return handle_;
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

  Wait exchange() { return {this}; }
};

/// A conductor whose whole work is one coroutine, which returns the last step.
class ScriptedConductor : public Conductor {
 public:
  Step advance(const PerCenter<peer::Answer>& answers, AnswerId own_id) final {
    if (!script_) {
      channel_.waiting = script_.emplace(script(channel_)).handle();
    }
    check(!script_->handle().done(), "a finished conductor is left alone");
    channel_.answers = &answers;
    channel_.own_id = own_id;
    channel_.waiting.resume();
    return script_->handle().done() ? script_->await_resume() : Step{std::exchange(channel_.questions, {})};
  }

 private:
  virtual Task<Step> script(Channel& channel) = 0;

  Channel channel_;
  std::optional<Task<Step>> script_;
};

}  // namespace tieline::solver
