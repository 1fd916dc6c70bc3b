tieline_tests(malformed tieline_node tieline_synth tieline_simulation tieline_solver_support)
target_sources(malformed_test PRIVATE ../round/connections.cpp ../round/federation.cpp ../round/federation_upgrade.cpp
  ../round/inputs.cpp)
