find_package(hwy REQUIRED)
add_library(older_processor MODULE older_processor.cpp)
target_link_libraries(older_processor PRIVATE hwy::hwy)
set_target_properties(older_processor PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
