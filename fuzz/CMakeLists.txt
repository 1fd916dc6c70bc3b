# A project of its own, because libFuzzer needs Clang and only the parsers need instrumenting. `make fuzz` runs it.
cmake_minimum_required(VERSION 3.25)
project(tieline_fuzz LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
find_package(absl REQUIRED)
find_package(CURL REQUIRED)
find_package(spdlog REQUIRED)
find_path(HDF5_HEADERS hdf5.h PATH_SUFFIXES hdf5/serial REQUIRED)

add_executable(fuzz parsers.cpp ../src/base/check.cpp ../src/base/federation.cpp ../src/base/files.cpp
               ../src/base/digest.cpp ../src/base/file.cpp ../src/base/malformed.cpp
               ../src/api/http.cpp ../src/api/json_writer.cpp)
file(GLOB_RECURSE parsers CONFIGURE_DEPENDS ../src/grid/formats/*.cpp)
target_sources(fuzz PRIVATE ${parsers} ../src/grid/diagnosis/review.cpp)
foreach(name actions dc_lines fields islands moves names numbering outages revision schema selection snapshot
             topology unit_limits validation)
  target_sources(fuzz PRIVATE ../src/grid/model/${name}.cpp)
endforeach()
target_include_directories(fuzz PRIVATE ../src ../build)
target_include_directories(fuzz SYSTEM PRIVATE ${HDF5_HEADERS})
target_compile_options(fuzz PRIVATE -O1 -g1 -fsanitize=fuzzer,address,undefined -fno-sanitize-recover=all)
target_compile_definitions(fuzz PRIVATE _GLIBCXX_ASSERTIONS)
target_link_options(fuzz PRIVATE -fsanitize=fuzzer,address,undefined)
target_link_libraries(fuzz PRIVATE absl::strings absl::time crypto CURL::libcurl matio spdlog::spdlog z)
