find_package(rapidcheck REQUIRED)
ecvol_add_test(layout ecvol_layout rapidcheck)
