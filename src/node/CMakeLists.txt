find_package(PkgConfig REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)

tieline_library(node tieline_base tieline_proto
  tieline_grid tieline_solver tieline_ledger
  tieline_store tieline_round tieline_study
  OpenSSL::SSL PkgConfig::prometheus tomlplusplus::tomlplusplus)
