add_executable(transport_cost EXCLUDE_FROM_ALL transport_cost.cpp)
target_include_directories(transport_cost PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(transport_cost PRIVATE tieline_node OpenSSL::SSL)
