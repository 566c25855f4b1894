ecvol_add_library(bench ecvol_campaign ecvol_load CLI11::CLI11 nlohmann_json::nlohmann_json)
ecvol_add_program(ecvol-bench ecvol_bench)
