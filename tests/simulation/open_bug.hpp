#pragma once

#include <gtest/gtest.h>

#include <string_view>

namespace tieline::simulation {

/// Ends the test of a bug that is still open, which is expected to break that promise. The test fails if it is kept, so
/// that a cure shows. A cure puts an ordinary expectation here, and removes the bug's line in the README.
inline void open_bug(std::string_view name, bool is_promise_kept) {
  EXPECT_FALSE(is_promise_kept) << "the open bug " << name << " does not show";
}

}  // namespace tieline::simulation
