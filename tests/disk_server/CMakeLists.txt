ecvol_add_test(disk_server ecvol_disk_server)

add_executable(disk_benchmark disk_benchmark.cc)
set_target_properties(disk_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)
target_link_libraries(disk_benchmark PRIVATE ecvol_disk CLI11::CLI11)
