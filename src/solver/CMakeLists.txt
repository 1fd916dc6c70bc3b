find_package(hwy REQUIRED)
find_library(CAMD_LIBRARY camd REQUIRED)
tieline_library(solver tieline_base tieline_proto tieline_grid hwy::hwy ${CAMD_LIBRARY})
find_package(Eigen3 REQUIRED)
target_link_libraries(tieline_solver PRIVATE Eigen3::Eigen)
find_package(PkgConfig REQUIRED)
pkg_check_modules(CLP REQUIRED clp)
target_link_libraries(tieline_solver PRIVATE ${CLP_LINK_LIBRARIES})
list(TRANSFORM CLP_INCLUDE_DIRS PREPEND -isystem)
set_source_files_properties(relief/linear_program.cpp PROPERTIES COMPILE_OPTIONS "${CLP_INCLUDE_DIRS}")
# As in synth, with which it shares Eigen's templates.
set_source_files_properties(algebra/quadratic_form.cpp algebra/reversed_modes.cpp PROPERTIES
  COMPILE_DEFINITIONS EIGEN_DONT_VECTORIZE COMPILE_OPTIONS -ffp-contract=off)
# Complex products need no recovery from NaN: a NaN fails every test of convergence anyway.
target_compile_options(tieline_solver PRIVATE -fcx-limited-range)
# Unless asked, GCC at -O2 vectorises only the loops whose length it knows.
target_compile_options(tieline_solver PRIVATE -ftree-vectorize)
# A sanitizer's checks of every pointer and temporary in the unrolled kernels take many minutes to compile. Each
# access is still checked against its allocation.
if(CMAKE_CXX_FLAGS MATCHES "sanitize=.*(address|undefined)")
  set_source_files_properties(batch/kernels.cpp PROPERTIES COMPILE_OPTIONS
    "-fno-sanitize=null,alignment,pointer-overflow,object-size,bounds;-fno-sanitize-address-use-after-scope")
  # Eigen would align these files' blocks by hand, and they share its templates with files that take malloc's.
  set_source_files_properties(area/opposed_plants.cpp batch/correction.cpp PROPERTIES
    COMPILE_DEFINITIONS EIGEN_MALLOC_ALREADY_ALIGNED=1)
endif()
