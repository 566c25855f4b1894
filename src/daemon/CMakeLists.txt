pkg_check_modules(daemon_libraries REQUIRED IMPORTED_TARGET libsystemd libxxhash prometheus-cpp-core)
ecvol_add_library(daemon ecvol_admin ecvol_attachment ecvol_configuration ecvol_system_disks ecvol_nbd ecvol_process
                  PkgConfig::daemon_libraries)
target_compile_definitions(ecvol_daemon PRIVATE ECVOL_VERSION="${PROJECT_VERSION}")
ecvol_add_program(ecvold ecvol_daemon CLI11::CLI11)
