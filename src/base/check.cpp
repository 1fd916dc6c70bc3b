#include "base/check.hpp"

#include <fmt/core.h>

#include <cstdio>
#include <cstdlib>

namespace tieline {

void broken_invariant(std::string_view what, std::source_location where) {
  fmt::print(stderr, "{}:{}: broken invariant: {}\n", where.file_name(), where.line(), what);
  std::abort();
}

}  // namespace tieline
