find_package(Eigen3 REQUIRED)
add_executable(compare_algebra EXCLUDE_FROM_ALL compare.cpp)
target_link_libraries(compare_algebra PRIVATE tieline_solver Eigen3::Eigen klu openblas)
