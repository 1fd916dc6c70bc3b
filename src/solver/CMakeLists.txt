find_package(hwy REQUIRED)
find_library(CAMD_LIBRARY camd REQUIRED)
tieline_library(solver tieline_base tieline_proto tieline_grid hwy::hwy ${CAMD_LIBRARY})
# Complex products need no recovery from NaN: a NaN fails every test of convergence anyway.
target_compile_options(tieline_solver PRIVATE -fcx-limited-range)
