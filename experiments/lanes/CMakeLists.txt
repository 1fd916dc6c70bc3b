# The patches are not built here. The journal names the commit to which each applies.
add_executable(stored_states EXCLUDE_FROM_ALL stored_states.cpp)
target_link_libraries(stored_states PRIVATE tieline_solver_support tieline_store)
