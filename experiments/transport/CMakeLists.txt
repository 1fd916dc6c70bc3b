# grpc/ is not built here. journal/decisions/network/transport-between-replicas.md names the commit at which it was the node's transport.
add_executable(behind_bulk EXCLUDE_FROM_ALL behind_bulk.cpp)
target_include_directories(behind_bulk PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(behind_bulk PRIVATE tieline_node)
