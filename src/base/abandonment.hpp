#pragma once

// Lets a long computation end early once nobody wants its result.

#include <atomic>
#include <functional>

namespace tieline {

/// Runs `work` on this thread. False if `wanted` became false and `stop_if_abandoned` cut it short. Null is wanted.
bool run_while_wanted(const std::atomic<bool>* wanted, const std::function<void()>& work);
/// That of this thread's innermost `run_while_wanted`, or null.
const std::atomic<bool>* wanted_here();
/// Throws, back to `run_while_wanted`. So whatever computations share must take in only finished values.
void stop_if_abandoned();

}  // namespace tieline
