add_subdirectory(audit)

tieline_tests(privacy tieline_privacy_audit tieline_node tieline_simulation)
target_sources(privacy_test PRIVATE ../round/connections.cpp ../round/federation.cpp ../round/federation_upgrade.cpp
  ../round/inputs.cpp)

# The product, with one call redirected by the linker: Transport::start.
set(start _ZN7tieline4node9Transport5startERKNS0_10NodeConfigERNS0_7MetricsENS1_8DeliveryE)
add_executable(recording_tieline recorder/recorder.cpp ${PROJECT_SOURCE_DIR}/src/cli/main.cpp)
target_compile_definitions(recording_tieline PRIVATE TIELINE_VERSION="${PROJECT_VERSION}" START="${start}")
target_link_options(recording_tieline PRIVATE -Wl,--wrap=${start})
target_link_libraries(recording_tieline PRIVATE tieline_cli)
