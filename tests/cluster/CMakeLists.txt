find_package(hwy REQUIRED)
add_library(older_processor MODULE older_processor.cpp)
target_link_libraries(older_processor PRIVATE hwy::hwy)
set_target_properties(older_processor PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})

# The product with a later protocol version. The linker redirects three calls: own_protocol, and serialise and
# parse of a PeerEnvelope.
set(protocol _ZN7tieline6ledger12own_protocolEv)
set(serialise _ZN7tieline4node9serialiseB5cxx11ERKNS_4wire12PeerEnvelopeEb)
set(parse _ZN7tieline4node5parseERKNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEEERNS_4wire12PeerEnvelopeE)
add_executable(next_tieline next_protocol.cpp ${PROJECT_SOURCE_DIR}/src/cli/main.cpp)
target_compile_definitions(next_tieline PRIVATE TIELINE_VERSION="${PROJECT_VERSION}"
  PROTOCOL_SYMBOL="${protocol}" SERIALISE_SYMBOL="${serialise}" PARSE_SYMBOL="${parse}")
target_link_options(next_tieline PRIVATE -Wl,--wrap=${protocol},--wrap=${serialise},--wrap=${parse})
target_link_libraries(next_tieline PRIVATE tieline_cli)
