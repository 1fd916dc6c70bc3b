find_package(Boost REQUIRED)
find_package(Eigen3 REQUIRED)
tieline_library(synth tieline_grid)
target_link_libraries(tieline_synth PRIVATE Boost::headers Eigen3::Eigen)
# A seed must give the same files on every processor, with or without fused multiply-add.
target_compile_options(tieline_synth PRIVATE -ffp-contract=off)
target_compile_definitions(tieline_synth PRIVATE EIGEN_DONT_VECTORIZE)
