find_package(rapidcheck REQUIRED)
ecvol_add_test(base ecvol_io rapidcheck)
