ecvol_add_library(local ecvol_cli ecvol_cluster ecvol_workload)
ecvol_add_program(ecvol-local ecvol_local)
# `ecvol cluster`, `ecvol demo` and `ecvol completion` execute it.
add_dependencies(ecvol ecvol-local)
