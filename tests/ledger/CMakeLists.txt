tieline_tests(ledger tieline_ledger tieline_simulation)
add_subdirectory(${PROJECT_SOURCE_DIR}/spec spec)
