# A project of its own, because libFuzzer needs Clang and only the parsers need instrumenting. Whatever else they call
# comes from the libraries in ../build. `make fuzz` runs it.
cmake_minimum_required(VERSION 3.25)
project(tieline_fuzz LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
find_program(CMAKE_CXX_COMPILER_LAUNCHER ccache REQUIRED)
foreach(package absl CURL Eigen3 hwy Protobuf spdlog tomlplusplus)
  find_package(${package} REQUIRED)
endforeach()
find_path(HDF5_HEADERS hdf5.h PATH_SUFFIXES hdf5/serial REQUIRED)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp ../src/base/*.cpp ../src/grid/formats/*.cpp ../src/grid/model/*.cpp
     ../src/grid/stored/*.cpp ../src/solver/codec/*.cpp)
add_executable(fuzz ${sources} ../src/grid/diagnosis/review.cpp ../src/api/event_id.cpp ../src/api/http.cpp
               ../src/api/constraints/elements.cpp ../src/api/constraints/request.cpp
               ../src/api/json_reader.cpp ../src/api/json_writer.cpp ../src/api/studies/request.cpp
               ../src/node/settings/shared_settings.cpp ../src/node/settings/toml_table.cpp)
target_include_directories(fuzz PRIVATE ../src ../build)
target_include_directories(fuzz SYSTEM PRIVATE ${HDF5_HEADERS})
target_compile_options(fuzz PRIVATE -O1 -g1 -fsanitize=fuzzer,address,undefined -fno-sanitize-recover=all)
target_compile_definitions(fuzz PRIVATE _GLIBCXX_ASSERTIONS SEEDS="${PROJECT_SOURCE_DIR}/seeds")
target_link_options(fuzz PRIVATE -fsanitize=fuzzer,address,undefined)
target_link_directories(fuzz PRIVATE ../build/src/solver ../build/proto)
target_link_libraries(fuzz PRIVATE tieline_solver tieline_proto absl::flat_hash_map absl::strings absl::time crypto
                      CURL::libcurl Eigen3::Eigen hwy::hwy matio protobuf::libprotobuf spdlog::spdlog
                      tomlplusplus::tomlplusplus z)
