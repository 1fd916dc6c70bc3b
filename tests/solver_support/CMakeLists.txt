find_library(KLU_LIBRARY klu REQUIRED)
tieline_library(solver_support tieline_solver ${KLU_LIBRARY} Threads::Threads)
target_include_directories(tieline_solver_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)

find_package(CLI11 REQUIRED)
add_executable(solve_study main.cpp)
target_link_libraries(solve_study PRIVATE tieline_solver_support CLI11::CLI11)
# With the node's heap, its profile is a node's. The sanitizers need to see every block.
if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  set(heap ${PROJECT_SOURCE_DIR}/src/node/runtime)
  target_sources(solve_study PRIVATE ${PROJECT_SOURCE_DIR}/src/cli/operator_new.cpp
    ${heap}/small_blocks.cpp ${heap}/block_cache.cpp ${heap}/large_blocks.cpp ${heap}/huge_pages.cpp)
endif()
