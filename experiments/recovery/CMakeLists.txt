set(simulated ${PROJECT_SOURCE_DIR}/tests)
add_executable(recovery_latency EXCLUDE_FROM_ALL recovery_latency.cpp ${simulated}/round/connections.cpp ${simulated}/round/federation.cpp
                                                 ${simulated}/round/inputs.cpp)
target_include_directories(recovery_latency PRIVATE ${simulated})
target_link_libraries(recovery_latency PRIVATE tieline_node tieline_round tieline_synth tieline_simulation GTest::gmock)
