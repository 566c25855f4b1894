find_package(rapidcheck REQUIRED)
ecvol_add_test(metadata ecvol_metadata ecvol_io rapidcheck)
