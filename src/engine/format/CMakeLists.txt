ecvol_add_library(format ecvol_base)
