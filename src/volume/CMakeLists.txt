ecvol_add_library(volume ecvol_cache)
