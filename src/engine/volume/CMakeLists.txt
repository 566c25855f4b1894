ecvol_add_library(volume ecvol_lane)
