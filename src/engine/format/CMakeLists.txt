pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
ecvol_add_library(format ecvol_base PkgConfig::xxhash)
