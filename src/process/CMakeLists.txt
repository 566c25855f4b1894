ecvol_add_library(process ecvol_io)
