tieline_tests(study tieline_node tieline_study tieline_synth tieline_simulation)
target_sources(study_test PRIVATE ../round/connections.cpp ../round/federation.cpp ../round/federation_upgrade.cpp
  ../round/inputs.cpp)
