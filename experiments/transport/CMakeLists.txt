foreach(name IN ITEMS behind_bulk transport_cost)
  add_executable(${name} EXCLUDE_FROM_ALL ${name}.cpp)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE tieline_node OpenSSL::SSL)
endforeach()

# The whole program, with this Transport::start in place of the library's.
add_executable(tieline_bare_tls EXCLUDE_FROM_ALL bare_tls_transport.cpp ${PROJECT_SOURCE_DIR}/src/cli/main.cpp)
target_compile_definitions(tieline_bare_tls PRIVATE TIELINE_VERSION="${PROJECT_VERSION}")
target_link_libraries(tieline_bare_tls PRIVATE tieline_cli OpenSSL::SSL)
