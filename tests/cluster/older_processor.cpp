// Preloaded, this has a replica choose its kernels as on a processor without AVX2.

#include <hwy/targets.h>

namespace {

[[gnu::constructor]] void hide_wide_vectors() {
  // The wider targets have the lower bits.
  hwy::DisableTargets(HWY_AVX2 | (HWY_AVX2 - 1));
}

}  // namespace
