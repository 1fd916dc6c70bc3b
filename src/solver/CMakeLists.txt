find_package(hwy REQUIRED)
find_library(CAMD_LIBRARY camd REQUIRED)
tieline_library(solver tieline_base tieline_proto tieline_grid hwy::hwy ${CAMD_LIBRARY})
