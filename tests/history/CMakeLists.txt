add_executable(delay_packets delay_packets.cpp)
target_link_libraries(delay_packets PRIVATE Threads::Threads)
