find_package(rapidcheck REQUIRED)
ecvol_add_test(format ecvol_format rapidcheck)
