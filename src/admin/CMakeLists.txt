pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib libssl)
ecvol_add_library(admin ecvol_controller ecvol_credentials nlohmann_json::nlohmann_json PkgConfig::httplib)
