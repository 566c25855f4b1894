ecvol_add_library(simulator ecvol_admission ecvol_attachment ecvol_test_data)
target_include_directories(ecvol_simulator PUBLIC ${PROJECT_SOURCE_DIR}/tests)

add_executable(ecvol-simulate main.cc)
target_link_libraries(ecvol-simulate PRIVATE ecvol_simulator CLI11::CLI11 nlohmann_json::nlohmann_json)

ecvol_add_test(simulator ecvol_simulator)
if(ECVOL_USE_MIMALLOC)
  target_link_libraries(ecvol-simulate PRIVATE mimalloc)
  target_link_libraries(simulator_test PRIVATE mimalloc)
endif()
