pkg_check_modules(libnbd REQUIRED IMPORTED_TARGET libnbd)
ecvol_add_library(checker ecvol_admin ecvol_io ecvol_test_data PkgConfig::libnbd)
