ecvol_add_library(cli ecvol_admin ecvol_cluster ecvol_controller ecvol_disk ecvol_io ecvol_load CLI11::CLI11)
ecvol_add_program(ecvol ecvol_cli)
