find_package(absl REQUIRED)
find_library(METIS_LIBRARY metis REQUIRED)
find_library(MATIO_LIBRARY matio REQUIRED)
find_path(HDF5_HEADERS hdf5.h PATH_SUFFIXES hdf5/serial REQUIRED)
find_package(Eigen3 REQUIRED)
find_package(ZLIB REQUIRED)
tieline_library(grid tieline_base tieline_proto absl::strings ${METIS_LIBRARY} ${MATIO_LIBRARY} ZLIB::ZLIB)
target_link_libraries(tieline_grid PRIVATE Eigen3::Eigen)
set_source_files_properties(formats/matpower/hdf5_paths.cpp PROPERTIES COMPILE_OPTIONS "-isystem;${HDF5_HEADERS}")
# As in synth, with which it shares Eigen's templates.
set_source_files_properties(model/resonance.cpp diagnosis/dc_loading.cpp PROPERTIES
  COMPILE_DEFINITIONS EIGEN_DONT_VECTORIZE COMPILE_OPTIONS -ffp-contract=off)
