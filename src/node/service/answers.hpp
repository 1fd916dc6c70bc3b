#pragma once

// Chaining, computing and caching answers on the protocol thread.

#include <algorithm>
#include <exception>
#include <list>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "node/service/client_service.hpp"

namespace tieline::node {

/// A callback that passes a refusal on to `done`, and a value to `next`.
template <typename Value, typename Done, typename Next>
Answered<Value> then(Done done, Next next) {
  return [done = std::move(done), next = std::move(next)](Answer<Value> answer) mutable {
    if (auto* refusal = std::get_if<Refusal>(&answer)) {
      done(std::move(*refusal));
    } else {
      next(std::get<Value>(std::move(answer)));
    }
  };
}

/// A callback that passes its value on to `done`, unless `limit` passes first and `done` has got nothing instead.
template <typename Value>
std::function<void(std::optional<Value>)> or_nothing_after(Runtime& runtime, Duration limit,
                                                           std::function<void(std::optional<Value>)> done) {
  auto once = [unanswered = std::make_shared<decltype(done)>(std::move(done))](std::optional<Value> value) {
    if (*unanswered) {
      std::exchange(*unanswered, nullptr)(std::move(value));
    }
  };
  runtime.after(limit, [once] { once(std::nullopt); });
  return once;
}

/// What `work` gives, or the refusal for what it throws.
template <typename Value, typename Work>
Answer<Value> attempt(const Work& work) {
  try {
    return work();
  } catch (const InputError& error) {
    return Refusal{Obstacle::bad_input, error.what()};
  } catch (const std::exception& error) {
    return Refusal{Obstacle::broken, error.what()};
  }
}

template <typename Value, typename Work>
void compute_answer(Runtime& runtime, Urgency urgency, Work work, Answered<Value> done) {
  auto answer = std::make_shared<Answer<Value>>();
  runtime.compute(
      urgency, [answer, work = std::move(work)] { *answer = attempt<Value>(work); },
      [answer, done = std::move(done)] { done(std::move(*answer)); });
}

/// A few recent values. Callers that ask for one key at the same time share one load, and a refusal is not kept.
template <typename Key, typename Value>
class AnswerCache {
 public:
  using Shared = std::shared_ptr<const Value>;

  /// Short, so that an idle replica holds nothing, and what has expired on the disk does not live on here.
  static constexpr Duration usual_lifetime = std::chrono::seconds(10);

  AnswerCache(Runtime& runtime, std::size_t capacity, Duration lifetime = usual_lifetime)
      : runtime_(runtime), state_(std::make_shared<State>()) {
    state_->capacity = capacity;
    state_->lifetime = lifetime;
  }

  /// Whether `get` would do without a load of its own.
  [[nodiscard]] bool has(const Key& key) const {
    const auto is_loading = [&](const auto& each) { return each.first == key && !each.second.expired(); };
    return std::ranges::any_of(state_->loading, is_loading) || std::ranges::count(state_->kept, key, &Kept::first) > 0;
  }

  void get(const Key& key, const std::function<void(Answered<Shared>)>& load, Answered<Shared> done) {
    if (auto kept = std::ranges::find(state_->kept, key, &Kept::first); kept != state_->kept.end()) {
      state_->kept.splice(state_->kept.begin(), state_->kept, kept);
      done(kept->second);
      return;
    }
    if (const auto waiting = state_->loading[key].lock()) {
      waiting->push_back(std::move(done));
      return;
    }
    const auto waiting = std::make_shared<Callers>();
    waiting->push_back(std::move(done));
    state_->loading[key] = waiting;
    load([state = state_, &runtime = runtime_, key, waiting](const Answer<Shared>& answer) {
      state->loading.erase(key);
      if (const auto* value = std::get_if<Shared>(&answer)) {
        keep(state, runtime, key, *value);
      }
      for (const auto& caller : std::exchange(*waiting, {})) {
        caller(answer);
      }
    });
  }

 private:
  using Kept = std::pair<Key, Shared>;
  using Callers = std::vector<Answered<Shared>>;

  struct State {
    std::size_t capacity = 0;
    Duration lifetime{};
    std::list<Kept> kept;  ///< Most recently used first.
    /// A load owns its callers, since they may own this cache and a stop drops the load unanswered.
    std::map<Key, std::weak_ptr<Callers>> loading;
  };

  static void keep(const std::shared_ptr<State>& state, Runtime& runtime, const Key& key, Shared value) {
    state->kept.emplace_front(key, std::move(value));
    if (state->kept.size() > state->capacity) {
      state->kept.pop_back();
    }
    runtime.after(state->lifetime,
                  [state, key] { state->kept.remove_if([&](const Kept& kept) { return kept.first == key; }); });
  }

  Runtime& runtime_;
  std::shared_ptr<State> state_;
};

}  // namespace tieline::node
