ecvol_add_library(disk_server ecvol_disk)
ecvol_add_program(ecvol-disk ecvol_disk_server CLI11::CLI11)
