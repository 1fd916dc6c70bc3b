find_package(SQLite3 REQUIRED)
find_package(zstd REQUIRED)
tieline_library(store tieline_base tieline_proto SQLite::SQLite3 zstd::libzstd_shared)
