find_package(PkgConfig REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
pkg_check_modules(grpc REQUIRED IMPORTED_TARGET grpc++)
find_program(grpc_plugin grpc_cpp_plugin REQUIRED)

set(services ${PROJECT_BINARY_DIR}/proto/services)
add_custom_command(
  OUTPUT ${services}.pb.cc ${services}.pb.h ${services}.grpc.pb.cc ${services}.grpc.pb.h
  COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR} --cpp_out ${PROJECT_BINARY_DIR} --grpc_out ${PROJECT_BINARY_DIR}
          --plugin=protoc-gen-grpc=${grpc_plugin} ${PROJECT_SOURCE_DIR}/proto/services.proto
  DEPENDS ${PROJECT_SOURCE_DIR}/proto/services.proto)
add_library(tieline_services STATIC ${services}.pb.cc ${services}.grpc.pb.cc)
target_link_libraries(tieline_services PUBLIC tieline_proto PkgConfig::grpc)

tieline_library(node tieline_base tieline_services
  tieline_grid tieline_solver tieline_ledger
  tieline_store tieline_round
  PkgConfig::prometheus tomlplusplus::tomlplusplus)
