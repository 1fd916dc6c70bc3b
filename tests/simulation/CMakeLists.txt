tieline_library(simulation tieline_base)
target_include_directories(tieline_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
