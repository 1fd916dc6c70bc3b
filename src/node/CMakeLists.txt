find_package(PkgConfig REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)

tieline_library(node tieline_base tieline_proto
  $<TARGET_NAME_IF_EXISTS:tieline_grid> $<TARGET_NAME_IF_EXISTS:tieline_solver> $<TARGET_NAME_IF_EXISTS:tieline_ledger>
  $<TARGET_NAME_IF_EXISTS:tieline_store> $<TARGET_NAME_IF_EXISTS:tieline_round>
  PkgConfig::prometheus tomlplusplus::tomlplusplus)
