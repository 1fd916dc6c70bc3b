# Adds every folder under `parent` that has a CMakeLists.txt.
function(tieline_add_folders parent)
  file(GLOB lists CONFIGURE_DEPENDS ${parent}/*/CMakeLists.txt)
  foreach(list IN LISTS lists)
    cmake_path(GET list PARENT_PATH folder)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# The library tieline_NAME: every source under the current folder but main.cpp and operator_new.cpp, which
# belong to a program. Further arguments are linked.
function(tieline_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/(main|operator_new)\\.cpp$")
  add_library(tieline_${name} STATIC ${sources})
  target_include_directories(tieline_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(tieline_${name} PUBLIC ${ARGN})
endfunction()

# The GoogleTest program NAME_test: every source in the current folder. Further arguments are linked.
function(tieline_tests name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name}_test PRIVATE TIELINE_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES LABELS ${name})
endfunction()
