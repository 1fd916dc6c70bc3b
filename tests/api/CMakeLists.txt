tieline_tests(api tieline_cli tieline_simulation)
target_sources(api_test PRIVATE ../round/connections.cpp ../round/federation.cpp ../round/federation_upgrade.cpp
  ../round/inputs.cpp)
