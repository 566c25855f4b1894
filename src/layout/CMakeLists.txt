ecvol_add_library(layout ecvol_base)
