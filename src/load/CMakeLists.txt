ecvol_add_library(load ecvol_nbd)
