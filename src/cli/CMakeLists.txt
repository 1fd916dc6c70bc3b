find_package(absl REQUIRED)
find_package(CLI11 REQUIRED)
find_package(CURL REQUIRED)
find_package(nlohmann_json REQUIRED)

tieline_library(cli tieline_node tieline_api tieline_synth
  absl::strings absl::time CLI11::CLI11 CURL::libcurl nlohmann_json::nlohmann_json)

add_executable(tieline main.cpp)
target_compile_definitions(tieline PRIVATE TIELINE_VERSION="${PROJECT_VERSION}")
target_link_libraries(tieline PRIVATE tieline_cli)
# The sanitizers need to see every block.
if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  target_sources(tieline PRIVATE operator_new.cpp)
endif()
