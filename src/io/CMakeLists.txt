pkg_check_modules(uring REQUIRED IMPORTED_TARGET GLOBAL liburing)
ecvol_add_library(io ecvol_base PkgConfig::uring)
