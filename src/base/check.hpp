#pragma once

#include <source_location>
#include <stdexcept>
#include <string_view>

namespace tieline {

/// A user's file or request is wrong. The message names the file, the line and the cause.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

[[noreturn]] void broken_invariant(std::string_view what, std::source_location where);

/// Stops the process, in release builds too: a stopped replica costs time, a confused one could cost an answer.
inline void check(bool holds, std::string_view what, std::source_location where = std::source_location::current()) {
  if (!holds) [[unlikely]] {
    broken_invariant(what, where);
  }
}

}  // namespace tieline
