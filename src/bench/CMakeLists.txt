ecvol_add_library(bench ecvol_campaign ecvol_cluster ecvol_load CLI11::CLI11)
ecvol_add_program(ecvol-bench ecvol_bench)
