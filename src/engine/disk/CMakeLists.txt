ecvol_add_library(disk ecvol_base ecvol_format)
