pkg_check_modules(gnutls REQUIRED IMPORTED_TARGET GLOBAL gnutls)
ecvol_add_library(credentials ecvol_process PkgConfig::gnutls)
