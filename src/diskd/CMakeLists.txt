pkg_check_modules(diskd_libraries REQUIRED IMPORTED_TARGET libsystemd)
ecvol_add_library(diskd ecvol_block_device ecvol_checkpoint ecvol_configuration ecvol_disk_service
                  PkgConfig::diskd_libraries)
ecvol_add_program(ecvol-diskd ecvol_diskd)
