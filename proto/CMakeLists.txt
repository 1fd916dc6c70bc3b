file(GLOB schemas CONFIGURE_DEPENDS *.proto)
set(sources)
foreach(schema IN LISTS schemas)
  cmake_path(GET schema STEM name)
  add_custom_command(
    OUTPUT ${name}.pb.cc ${name}.pb.h
    COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR} --cpp_out ${PROJECT_BINARY_DIR} ${schema}
    DEPENDS ${schema})
  list(APPEND sources ${name}.pb.cc)
endforeach()
add_library(tieline_proto STATIC ${sources})
target_include_directories(tieline_proto SYSTEM PUBLIC ${PROJECT_BINARY_DIR})
target_link_libraries(tieline_proto PUBLIC protobuf::libprotobuf)
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize=thread")
  # Where Protobuf's headers see this macro, a map field has another layout than in the installed library.
  target_compile_options(tieline_proto PUBLIC -U__SANITIZE_THREAD__ -D_GLIBCXX_TSAN=1)
endif()
