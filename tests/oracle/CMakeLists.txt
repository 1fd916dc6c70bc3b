find_package(CLI11 REQUIRED)
add_executable(central_states main.cpp)
target_link_libraries(central_states PRIVATE tieline_solver_support CLI11::CLI11)
