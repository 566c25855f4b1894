pkg_check_modules(gnutls REQUIRED IMPORTED_TARGET GLOBAL gnutls)
ecvol_add_library(nbd ecvol_admission ecvol_io nlohmann_json::nlohmann_json PkgConfig::gnutls)
