#pragma once

// Plain loops over the columns of a matrix, compiled for each instruction set and chosen at run time.

#include <hwy/detect_compiler_arch.h>

namespace tieline::solver {

int widest_vector_bytes();

#if HWY_ARCH_X86
template <typename Loops>
[[gnu::target("avx2,fma,avx512f,avx512vl,avx512dq,avx512bw"), gnu::flatten]] void run_with_avx512(const Loops& loops) {
  loops();
}

template <typename Loops>
[[gnu::target("avx2,fma"), gnu::flatten]] void run_with_avx2(const Loops& loops) {
  loops();
}
#endif

/// Calls `loops`, with all that it calls inlined and vectorised for this processor.
template <typename Loops>
void run_wide(const Loops& loops) {
#if HWY_ARCH_X86
  if (const int bytes = widest_vector_bytes(); bytes >= 32) {
    bytes == 32 ? run_with_avx2(loops) : run_with_avx512(loops);
    return;
  }
#endif
  loops();
}

}  // namespace tieline::solver
