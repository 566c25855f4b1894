ecvol_add_library(cli ecvol_admin ecvol_cluster CLI11::CLI11)
ecvol_add_program(ecvol ecvol_cli)
