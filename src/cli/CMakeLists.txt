pkg_check_modules(blkid REQUIRED IMPORTED_TARGET blkid)
ecvol_add_library(cli ecvol_admin ecvol_backup ecvol_controller ecvol_fleet ecvol_system_disks ecvol_nbd
                  ecvol_command_line PkgConfig::blkid)
ecvol_add_program(ecvol ecvol_cli)
