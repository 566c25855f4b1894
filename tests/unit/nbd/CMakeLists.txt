pkg_check_modules(libnbd REQUIRED IMPORTED_TARGET libnbd)
ecvol_add_test(nbd ecvol_nbd PkgConfig::libnbd)
