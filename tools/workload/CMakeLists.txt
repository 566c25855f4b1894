ecvol_add_library(workload ecvol_nbd)
