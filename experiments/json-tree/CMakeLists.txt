find_package(nlohmann_json REQUIRED)
add_executable(json_tree EXCLUDE_FROM_ALL json_tree.cpp)
target_link_libraries(json_tree PRIVATE tieline_api nlohmann_json::nlohmann_json)
